//! A session's settings as a statement sees them, and switches and durations as they write them.

use std::time::Duration;

use freshet_types::settings::DatabaseSettings;
use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::format::parse_text;
use freshet_value::locale::Locale;

/// Whether a setting changes how values are computed or printed, or whose rights count.
pub fn bears_on_answers(name: &str) -> bool {
    const UNFOLLOWED: [&str; 5] =
        ["lc_time", "quote_all_identifiers", "restrict_nonsystem_relation_kind", "role", "session_authorization"];
    DatabaseSettings::FOLLOWED.iter().chain(&UNFOLLOWED).any(|it| it.eq_ignore_ascii_case(name))
}

pub trait SettingValues: Send + Sync {
    /// Each name, and its value as SHOW prints it.
    fn all(&self) -> Vec<(String, String)>;

    /// The value of one setting, as SHOW prints it.
    fn get(&self, name: &str) -> Option<&str>;

    /// Whether the source's server may give this setting a value that replicas are not told.
    fn is_withheld(&self, name: &str) -> bool;

    /// Notes that a function or `set_config` has set this name, which has a dot. As in PostgreSQL it is empty from then on, and not missing.
    fn note_set(&self, name: &str) -> SqlResult<()>;

    /// What SHOW would print after a SET. With no value, after a RESET.
    fn checked(&self, name: &str, value: Option<&str>) -> SqlResult<String>;
}

/// What a call of `set_config` has asked for. The session makes the change when the statement has ended.
#[derive(PartialEq)]
pub struct SettingChange {
    pub name: String,
    pub value: Option<String>,
    pub is_local: bool,
}

pub fn invalid(value: &str, expected: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("invalid value \"{value}\" for {expected}"))
}

pub fn switch(value: &str) -> SqlResult<bool> {
    parse_text(value, Type::Bool, Locale::c())
        .map(|on| on == Value::Bool(true))
        .map_err(|_| invalid(value, "a Boolean parameter"))
}

const UNIT_MILLIS: [(&str, u64); 5] = [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];

pub fn duration(value: &str) -> SqlResult<Duration> {
    let (number, unit) = value.split_at(value.find(char::is_alphabetic).unwrap_or(value.len()));
    let unit =
        UNIT_MILLIS.iter().find(|(name, _)| *name == unit.trim()).map(|unit| unit.1).or(unit.is_empty().then_some(1));
    let millis = number.trim().parse::<f64>().ok().zip(unit).map(|(number, unit)| (number * unit as f64).round());
    let millis = millis.filter(|millis| (0.0..=f64::from(i32::MAX)).contains(millis));
    millis.map(|millis| Duration::from_millis(millis as u64)).ok_or_else(|| invalid(value, "a duration"))
}

pub fn duration_text(duration: Duration) -> String {
    let millis = duration.as_millis() as u64;
    let unit = UNIT_MILLIS.iter().find(|(_, unit)| millis > 0 && millis.is_multiple_of(*unit));
    unit.map_or("0".to_owned(), |(name, unit)| format!("{}{name}", millis / unit))
}

/// A size as `SHOW` prints it: `65536` is `64MB` of `work_mem`. `None` unless the setting is a size and the value a whole one.
pub fn size_text(name: &str, value: &str) -> Option<String> {
    const UNIT_KB: [(&str, u64); 4] = [("TB", 1 << 30), ("GB", 1 << 20), ("MB", 1 << 10), ("kB", 1)];
    let own_unit = match name {
        "maintenance_work_mem" | "work_mem" => 1,
        "effective_cache_size" | "temp_buffers" => 8,
        _ => return None,
    };
    let (number, unit) = value.split_at(value.find(char::is_alphabetic).unwrap_or(value.len()));
    let unit = if unit.is_empty() { own_unit } else { UNIT_KB.iter().find(|(name, _)| *name == unit.trim())?.1 };
    // PostgreSQL reads a number that begins with a zero as octal.
    let number: u64 = Some(number.trim()).filter(|it| !it.starts_with('0'))?.parse().ok()?;
    let kilobytes = number.checked_mul(unit).filter(|it| it.is_multiple_of(own_unit))?;
    let (name, unit) = UNIT_KB.iter().find(|(_, unit)| kilobytes.is_multiple_of(*unit))?;
    Some(format!("{}{name}", kilobytes / unit))
}
