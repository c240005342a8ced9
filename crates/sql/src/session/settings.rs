//! What SET and SHOW reach. A value that we would not act on is refused, never ignored.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_types::database::Isolation;
use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};
use pgwire::messages::startup::ParameterStatus;

use crate::client::Severity;
use crate::format::parse_text;
use crate::namespace::SearchPath;
use crate::statement::User;

/// Clients choose their SQL by the first number.
const SERVER_VERSION: &str = concat!("15.0 (Freshet ", env!("CARGO_PKG_VERSION"), ")");

enum Accepts {
    Nothing,
    /// Spellings, in lower case and without spaces, of the one value that there is.
    Only(&'static [&'static str]),
    /// Gives the value as SHOW prints it.
    Checked(fn(&str) -> SqlResult<String>),
}

use Accepts::{Checked, Nothing, Only};

struct Setting {
    name: &'static str,
    default: &'static str,
    /// The client is told of it at login, and whenever it changes.
    reported: bool,
    accepts: Accepts,
}

const fn setting(name: &'static str, default: &'static str, accepts: Accepts) -> Setting {
    Setting { name, default, reported: false, accepts }
}

const fn reported(name: &'static str, default: &'static str, accepts: Accepts) -> Setting {
    Setting { reported: true, ..setting(name, default, accepts) }
}

const ON: Accepts = Only(&["on", "true", "yes", "1"]);
const NO_TIMEOUT: Accepts = Only(&["0", "0ms", "0s"]);
const ANY_DURATION: Accepts = Checked(|value| duration(value).map(duration_text));
const ANY_SWITCH: Accepts = Checked(|value| Ok(on_or_off(switch(value)?).to_owned()));

static SETTINGS: &[Setting] = &[
    reported("application_name", "", Checked(|value| Ok(value.chars().take(63).collect()))),
    setting("bytea_output", "hex", Only(&["hex"])),
    reported("client_encoding", "UTF8", Checked(encoding)),
    setting("client_min_messages", "notice", Checked(|value| message_level(value).map(|_| value.to_ascii_lowercase()))),
    reported("DateStyle", "ISO, MDY", Only(&["iso", "iso,mdy", "iso,us"])),
    setting(
        "default_transaction_isolation",
        "read committed",
        Checked(|value| isolation_level(value).map(str::to_owned)),
    ),
    reported("default_transaction_read_only", "off", ANY_SWITCH),
    setting("extra_float_digits", "1", Checked(float_digits)),
    setting("idle_in_transaction_session_timeout", "0", ANY_DURATION),
    setting("idle_session_timeout", "0", NO_TIMEOUT),
    reported("in_hot_standby", "off", Nothing),
    reported("integer_datetimes", "on", Nothing),
    reported("IntervalStyle", "postgres", Only(&["postgres"])),
    reported("is_superuser", "on", Nothing),
    setting("lc_collate", "C", Nothing),
    setting("lock_timeout", "0", NO_TIMEOUT),
    setting("max_staleness", "0", ANY_DURATION),
    setting("row_security", "on", ANY_SWITCH),
    setting("search_path", "public", Checked(|value| search_path(value, "").map(|_| value.to_owned()))),
    reported("server_encoding", "UTF8", Nothing),
    reported("server_version", SERVER_VERSION, Nothing),
    setting("server_version_num", "150000", Nothing),
    reported("session_authorization", "", Nothing),
    reported("standard_conforming_strings", "on", ON),
    setting("statement_timeout", "0", ANY_DURATION),
    setting("synchronous_commit", "on", ON),
    reported("TimeZone", "UTC", Only(&["utc", "etc/utc", "gmt", "etc/gmt", "zulu", "0", "+00", "+00:00"])),
    // These two belong to the transaction, which answers for them.
    setting("transaction_isolation", "", Nothing),
    setting("transaction_read_only", "", Nothing),
];

/// A value for every setting. Cheap to clone, as each savepoint does.
#[derive(Clone, Default)]
pub struct Settings(Arc<Values>);

#[derive(Clone, Default)]
struct Values {
    changed: BTreeMap<&'static str, String>,
    /// What RESET goes back to, where that is not the default.
    at_login: BTreeMap<&'static str, String>,
    // What every statement asks for, read out of `changed`.
    statement_timeout: Duration,
    max_staleness: Duration,
    idle_timeout: Duration,
    default_isolation: &'static str,
    default_read_only: bool,
    least_message: Option<Severity>,
    search_path: Arc<SearchPath>,
}

impl Settings {
    pub fn at_login(user: &User, is_replica: bool, requested: &[(String, String)]) -> SqlResult<Settings> {
        let mut changed = BTreeMap::new();
        changed.insert("session_authorization", user.name.to_string());
        changed.insert("is_superuser", on_or_off(user.may_write).to_owned());
        changed.insert("default_transaction_read_only", on_or_off(!user.may_write).to_owned());
        changed.insert("in_hot_standby", on_or_off(is_replica).to_owned());
        for (name, value) in requested {
            let setting = find(name)?;
            changed.insert(setting.name, setting.check(value)?);
        }
        Ok(Settings::new(changed.clone(), changed))
    }

    fn new(changed: BTreeMap<&'static str, String>, at_login: BTreeMap<&'static str, String>) -> Settings {
        const CHECKED: &str = "a setting was checked when it was set";
        let texts = Settings(Arc::new(Values { changed, at_login, ..Values::default() }));
        Settings(Arc::new(Values {
            statement_timeout: duration(texts.get("statement_timeout")).expect(CHECKED),
            idle_timeout: duration(texts.get("idle_in_transaction_session_timeout")).expect(CHECKED),
            max_staleness: duration(texts.get("max_staleness")).expect(CHECKED),
            default_isolation: isolation_level(texts.get("default_transaction_isolation")).expect(CHECKED),
            default_read_only: switch(texts.get("default_transaction_read_only")).expect(CHECKED),
            least_message: Some(message_level(texts.get("client_min_messages")).expect(CHECKED)),
            search_path: search_path(texts.get("search_path"), texts.get("session_authorization"))
                .expect(CHECKED)
                .into(),
            ..Arc::unwrap_or_clone(texts.0)
        }))
    }

    /// With no value, the setting is as it was at login.
    fn with(&self, name: &str, value: Option<&str>) -> SqlResult<Settings> {
        let setting = find(name)?;
        let value =
            setting.check(value.unwrap_or(self.0.at_login.get(setting.name).map_or(setting.default, |value| value)))?;
        let mut changed = self.0.changed.clone();
        changed.insert(setting.name, value);
        Ok(Settings::new(changed, self.0.at_login.clone()))
    }

    pub fn names() -> impl Iterator<Item = &'static str> {
        SETTINGS.iter().map(|setting| setting.name)
    }

    pub fn proper_name(name: &str) -> SqlResult<&'static str> {
        find(name).map(|setting| setting.name)
    }

    /// The setting must exist.
    pub fn get(&self, name: &str) -> &str {
        let setting = find(name).expect("the caller knows the setting");
        self.0.changed.get(setting.name).map_or(setting.default, |value| value)
    }

    pub fn reported(&self) -> impl Iterator<Item = ParameterStatus> {
        let reported = SETTINGS.iter().filter(|setting| setting.reported);
        reported.map(|setting| ParameterStatus::new(setting.name.to_owned(), self.get(setting.name).to_owned()))
    }

    /// False may still mean equal values.
    pub fn is_same(&self, other: &Settings) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub fn statement_timeout(&self) -> Option<Duration> {
        Some(self.0.statement_timeout).filter(|timeout| !timeout.is_zero())
    }

    pub fn idle_in_transaction_timeout(&self) -> Option<Duration> {
        Some(self.0.idle_timeout).filter(|timeout| !timeout.is_zero())
    }

    pub fn max_staleness(&self) -> Option<Duration> {
        Some(self.0.max_staleness).filter(|bound| !bound.is_zero())
    }

    pub fn default_isolation(&self) -> &'static str {
        self.0.default_isolation
    }

    pub fn default_read_only(&self) -> bool {
        self.0.default_read_only
    }

    pub fn search_path(&self) -> &Arc<SearchPath> {
        &self.0.search_path
    }

    pub fn wants(&self, severity: Severity) -> bool {
        Some(severity) >= self.0.least_message
    }

    pub fn wants_notices(&self) -> bool {
        self.wants(Severity::Notice)
    }
}

/// The session's settings, and over them those that last until the transaction ends.
#[derive(Clone)]
pub struct Scoped {
    session: Settings,
    local: Option<Settings>,
}

impl Scoped {
    pub fn new(session: Settings) -> Scoped {
        Scoped { session, local: None }
    }

    pub fn now(&self) -> &Settings {
        self.local.as_ref().unwrap_or(&self.session)
    }

    pub fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> SqlResult<()> {
        if local || self.local.is_some() {
            self.local = Some(self.now().with(name, value)?);
        }
        if !local {
            self.session = self.session.with(name, value)?;
        }
        Ok(())
    }

    pub fn reset_all(&mut self) {
        let at_login = &self.session.0.at_login;
        *self = Scoped::new(Settings::new(at_login.clone(), at_login.clone()));
    }

    pub fn end_local(&mut self) {
        self.local = None;
    }
}

fn find(name: &str) -> SqlResult<&'static Setting> {
    SETTINGS.iter().find(|setting| setting.name.eq_ignore_ascii_case(name)).ok_or_else(|| {
        SqlError::new(SqlState::UNDEFINED_OBJECT, format!("unrecognized configuration parameter \"{name}\""))
            .with_hint("SHOW ALL lists those that Freshet has.")
    })
}

impl Setting {
    fn check(&self, value: &str) -> SqlResult<String> {
        let Setting { name, default, .. } = *self;
        match self.accepts {
            Checked(check) => check(value),
            Only(spellings) if spellings.contains(&&*value.to_ascii_lowercase().replace(' ', "")) => Ok(default.into()),
            Only(_) => Err(SqlError::unsupported(format_args!("setting {name} to \"{value}\""))
                .with_hint(format!("It is always \"{default}\"."))),
            Nothing => Err(SqlError::new(
                SqlState::CANT_CHANGE_RUNTIME_PARAM,
                format!("parameter \"{name}\" cannot be changed"),
            )),
        }
    }
}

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

fn search_path(value: &str, user: &str) -> SqlResult<SearchPath> {
    SearchPath::parse(value, user).ok_or_else(|| invalid(value, "a list of schemas"))
}

/// SQL_ASCII asks for no conversion, which is what UTF8 gets too.
fn encoding(value: &str) -> SqlResult<String> {
    match value.to_ascii_uppercase().replace(['-', '_', '\''], "").as_str() {
        "UTF8" | "UNICODE" => Ok("UTF8".to_owned()),
        "SQLASCII" => Ok("SQL_ASCII".to_owned()),
        _ => Err(SqlError::unsupported(format_args!("the client encoding \"{value}\"")).with_hint("Use UTF8.")),
    }
}

/// Any positive value asks for the shortest exact digits.
fn float_digits(value: &str) -> SqlResult<String> {
    match value {
        "1" | "2" | "3" => Ok(value.to_owned()),
        _ => Err(SqlError::unsupported(format_args!("setting extra_float_digits to \"{value}\""))),
    }
}

fn message_level(value: &str) -> SqlResult<Severity> {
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

fn duration_text(duration: Duration) -> String {
    let millis = duration.as_millis() as u64;
    let unit = UNIT_MILLIS.iter().find(|(_, unit)| millis > 0 && millis.is_multiple_of(*unit));
    unit.map_or("0".to_owned(), |(name, unit)| format!("{}{name}", millis / unit))
}
