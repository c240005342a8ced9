//! The values of settings, from their text and back.

use std::borrow::Cow;

use freshet_sql::namespace::SearchPath;
use freshet_sql::scalar::Threshold;
use freshet_sql::setting::{duration, duration_text, invalid};
use freshet_types::database::Isolation;
use freshet_types::{SqlError, SqlResult, SqlState};
use freshet_value::locale::{Conventions, Encoding};

use crate::client::Severity;

pub fn on_or_off(on: bool) -> &'static str {
    if on { "on" } else { "off" }
}

/// No client may ask for this level, but it may be a source's default.
pub const SERIALIZABLE: &str = "serializable";

const LEVELS: [(&str, Isolation); 3] = [
    ("read committed", Isolation::ReadCommitted),
    ("read uncommitted", Isolation::ReadCommitted),
    ("repeatable read", Isolation::RepeatableRead),
];

fn level(value: &str) -> SqlResult<(&'static str, Isolation)> {
    LEVELS.into_iter().find(|(name, _)| name.eq_ignore_ascii_case(value)).ok_or_else(|| {
        if value.eq_ignore_ascii_case(SERIALIZABLE) {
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

pub fn date_style(value: &str, present: &str) -> SqlResult<String> {
    let (mut style, mut order) = present.split_once(", ").unwrap_or(("ISO", "MDY"));
    let lower = value.to_ascii_lowercase();
    if lower.contains("german") {
        order = "DMY";
    }
    for word in lower.split(',').map(str::trim) {
        match word {
            "iso" => style = "ISO",
            "sql" | "postgres" | "german" => style = "",
            "mdy" | "us" | "noneuro" | "noneuropean" => order = "MDY",
            "dmy" | "euro" | "european" => order = "DMY",
            "ymd" => order = "YMD",
            _ => return Err(invalid(value, "parameter \"DateStyle\"")),
        }
    }
    match style {
        "ISO" => Ok(format!("{style}, {order}")),
        _ => Err(SqlError::unsupported(format_args!("setting DateStyle to \"{value}\"")).with_hint("Use ISO.")),
    }
}

pub fn interval_style(value: &str) -> SqlResult<String> {
    let known = ["postgres", "iso_8601"].into_iter().find(|known| known.eq_ignore_ascii_case(value));
    known.map(str::to_owned).ok_or_else(|| {
        SqlError::unsupported(format_args!("setting IntervalStyle to \"{value}\""))
            .with_hint("It can be postgres or iso_8601.")
    })
}

pub fn bytea_output(value: &str) -> SqlResult<String> {
    let known = ["hex", "escape"].into_iter().find(|known| known.eq_ignore_ascii_case(value));
    known.map(str::to_owned).ok_or_else(|| invalid(value, "parameter \"bytea_output\""))
}

/// Any positive value asks for the shortest exact digits.
pub fn float_digits(value: &str) -> SqlResult<String> {
    let digits = value.trim().parse::<i8>().ok().filter(|digits| (-15..=3).contains(digits));
    digits.map(|digits| digits.to_string()).ok_or_else(|| invalid(value, "parameter \"extra_float_digits\""))
}

/// A duration, or -1 for none.
pub fn least_duration(value: &str) -> SqlResult<String> {
    if matches!(value.trim(), "-1" | "-1ms") { Ok("-1".to_owned()) } else { duration(value).map(duration_text) }
}

pub fn message_level(value: &str) -> SqlResult<Severity> {
    match value.to_ascii_lowercase().trim_end_matches(['1', '2', '3', '4', '5']) {
        "debug" | "log" | "info" | "notice" => Ok(Severity::Notice),
        "warning" => Ok(Severity::Warning),
        "error" | "fatal" | "panic" => Ok(Severity::Error),
        _ => Err(invalid(value, "a level of messages")),
    }
}

pub fn conventions<'a>(setting: impl Fn(&str) -> &'a str, encoding: Encoding) -> Conventions {
    let language = |name| setting(name).split('.').next().unwrap_or_default();
    Conventions {
        encoding,
        quotes_all_names: setting("quote_all_identifiers") == "on",
        has_iso_intervals: setting("IntervalStyle").eq_ignore_ascii_case("iso_8601"),
        rounds_floats: setting("extra_float_digits").parse().ok().filter(|&digits| digits <= 0),
        major_version: setting("server_version_num").parse().map_or(0, |number: u32| number / 10_000),
        is_day_first: [("MDY", false), ("DMY", true)]
            .into_iter()
            .find(|it| setting("DateStyle").ends_with(it.0))
            .map(|it| it.1),
        has_english_numbers: matches!(language("lc_numeric"), "C" | "POSIX" | "en_US" | "en_GB"),
        currency: match language("lc_monetary") {
            "C" | "POSIX" => Some(" "),
            "en_US" => Some("$"),
            _ => None,
        },
    }
}

/// The value of a setting with a dot in its name, which is in lower case. Only the thresholds of `pg_trgm` have bounds.
pub fn custom_value<'a>(name: &str, value: &'a str) -> SqlResult<Cow<'a, str>> {
    if !Threshold::is_named(name) {
        return Ok(value.into());
    }
    let message = match value.trim().parse::<f64>() {
        Ok(number @ 0.0..=1.0) => return Ok(number.to_string().into()),
        Ok(_) => format!("{value} is outside the valid range for parameter \"{name}\" (0 .. 1)"),
        Err(_) => format!("invalid value for parameter \"{name}\": \"{value}\""),
    };
    Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message))
}
