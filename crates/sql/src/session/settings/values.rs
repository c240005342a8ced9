//! The values of settings, from their text and back.

use std::time::Duration;

use freshet_types::database::Isolation;
use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};

use crate::client::Severity;
use crate::format::parse_text;
use crate::namespace::SearchPath;

fn invalid(value: &str, expected: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("invalid value \"{value}\" for {expected}"))
}

pub fn on_or_off(on: bool) -> &'static str {
    if on { "on" } else { "off" }
}

pub fn switch(value: &str) -> SqlResult<bool> {
    parse_text(value, Type::Bool).map(|on| on == Value::Bool(true)).map_err(|_| invalid(value, "a Boolean parameter"))
}

const LEVELS: [(&str, Isolation); 3] = [
    ("read committed", Isolation::ReadCommitted),
    ("read uncommitted", Isolation::ReadCommitted),
    ("repeatable read", Isolation::RepeatableRead),
];

fn level(value: &str) -> SqlResult<(&'static str, Isolation)> {
    LEVELS.into_iter().find(|(name, _)| name.eq_ignore_ascii_case(value)).ok_or_else(|| {
        if value.eq_ignore_ascii_case("serializable") {
            SqlError::unsupported("SERIALIZABLE").with_hint("Use REPEATABLE READ, and FOR UPDATE where needed.")
        } else {
            invalid(value, "an isolation level")
        }
    })
}

pub fn isolation_level(value: &str) -> SqlResult<&'static str> {
    level(value).map(|(name, _)| name)
}

pub fn isolation_of(value: &str) -> SqlResult<Isolation> {
    level(value).map(|(_, isolation)| isolation)
}

pub fn search_path(value: &str, user: &str) -> SqlResult<SearchPath> {
    SearchPath::parse(value, user).ok_or_else(|| invalid(value, "a list of schemas"))
}

/// SQL_ASCII asks for no conversion, which is what UTF8 gets too.
pub fn encoding(value: &str) -> SqlResult<String> {
    match value.to_ascii_uppercase().replace(['-', '_', '\''], "").as_str() {
        "UTF8" | "UNICODE" => Ok("UTF8".to_owned()),
        "SQLASCII" => Ok("SQL_ASCII".to_owned()),
        _ => Err(SqlError::unsupported(format_args!("the client encoding \"{value}\"")).with_hint("Use UTF8.")),
    }
}

/// Any positive value asks for the shortest exact digits.
pub fn float_digits(value: &str) -> SqlResult<String> {
    match value {
        "1" | "2" | "3" => Ok(value.to_owned()),
        _ => Err(SqlError::unsupported(format_args!("setting extra_float_digits to \"{value}\""))),
    }
}

pub fn message_level(value: &str) -> SqlResult<Severity> {
    match value.to_ascii_lowercase().trim_end_matches(['1', '2', '3', '4', '5']) {
        "debug" | "log" | "info" | "notice" => Ok(Severity::Notice),
        "warning" => Ok(Severity::Warning),
        "error" => Ok(Severity::Error),
        _ => Err(invalid(value, "a level of messages")),
    }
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
