//! Tells a setting that only PostgreSQL has from one that does not exist.

use freshet_types::{SqlError, SqlState};

/// The settings of PostgreSQL 14 to 19 that Freshet does not have.
const LACKING: &str = include_str!("lacking_settings.txt");

/// The error for a name that is none of the session's settings. Only what PostgreSQL lacks too is called unknown.
pub fn no_such_setting(name: &str) -> SqlError {
    let error = match LACKING.split_whitespace().any(|lacking| lacking.eq_ignore_ascii_case(name)) {
        true => SqlError::unsupported(format_args!("the setting {name}")),
        false => SqlError::new(SqlState::UNDEFINED_OBJECT, format!("unrecognized configuration parameter \"{name}\"")),
    };
    // Only a name with a dot is sure to be none that a later PostgreSQL has.
    let error = if name.contains('.') { error.certain() } else { error };
    error.with_hint("SHOW ALL lists those that Freshet has. Give one of your own a value with SET.")
}
