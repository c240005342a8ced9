//! Every setting that there is, and which values each accepts.

use freshet_sql::lacking_settings::no_such_setting;
use freshet_sql::setting::{duration, duration_text, size_text, switch};
use freshet_sql::system::SERVER_VERSION;
use freshet_types::settings::LOG_MIN_DURATION;
use freshet_types::{SqlError, SqlResult, SqlState};
use freshet_value::locale::TimeZone;

use super::values::{
    bytea_output, date_style, encoding, float_digits, interval_style, isolation_level, least_duration, message_level,
    on_or_off, search_path,
};

enum Accepts {
    Nothing,
    /// Spellings, in lower case and without spaces, of the one value that there is.
    Only(&'static [&'static str]),
    /// Gives the value as SHOW prints it.
    Checked(fn(&str) -> SqlResult<String>),
    /// The same for a value that may change only a part of the present one, which is the second argument.
    Amended(fn(&str, &str) -> SqlResult<String>),
    /// A time zone of the database's.
    Zone,
}

use Accepts::{Amended, Checked, Nothing, Only, Zone};

pub struct Setting {
    pub name: &'static str,
    pub default: &'static str,
    /// The client is told of it at login, and whenever it changes.
    pub reported: bool,
    accepts: Accepts,
}

const fn setting(name: &'static str, default: &'static str, accepts: Accepts) -> Setting {
    Setting { name, default, reported: false, accepts }
}

const fn reported(name: &'static str, default: &'static str, accepts: Accepts) -> Setting {
    Setting { reported: true, ..setting(name, default, accepts) }
}

const ON: Accepts = Only(&["on", "true", "yes", "1"]);
const OFF: Accepts = Only(&["off", "false", "no", "0"]);
const NO_TIMEOUT: Accepts = Only(&["0", "0ms", "0s"]);
const ANY_DURATION: Accepts = Checked(|value| duration(value).map(duration_text));
const ANY_SWITCH: Accepts = Checked(|value| Ok(on_or_off(switch(value)?).to_owned()));
/// For PostgreSQL's planner or its memory. It changes nothing, and any value but a size is kept as it is written.
const TUNING: Accepts = Checked(|value| Ok(value.chars().take(63).collect()));

pub static SETTINGS: &[Setting] = &[
    reported("application_name", "", Checked(|value| Ok(value.chars().take(63).collect()))),
    setting("array_nulls", "on", ON),
    setting("block_size", "8192", Nothing),
    setting("bytea_output", "hex", Checked(bytea_output)),
    setting("check_function_bodies", "on", ANY_SWITCH),
    reported("client_encoding", "UTF8", Checked(encoding)),
    setting("client_min_messages", "notice", Checked(|value| message_level(value).map(|_| value.to_ascii_lowercase()))),
    setting("confirm_waits", "on", ANY_SWITCH),
    setting("cursor_tuple_fraction", "0.1", TUNING),
    reported("DateStyle", "ISO, MDY", Amended(date_style)),
    setting("default_table_access_method", "lsm", Nothing),
    setting("default_text_search_config", "", Checked(|value| Ok(value.chars().take(127).collect()))),
    setting(
        "default_transaction_isolation",
        "read committed",
        Checked(|value| isolation_level(value).map(str::to_owned)),
    ),
    reported("default_transaction_read_only", "off", ANY_SWITCH),
    setting("effective_cache_size", "4GB", TUNING),
    setting("enable_bitmapscan", "on", ANY_SWITCH),
    setting("enable_hashagg", "on", ANY_SWITCH),
    setting("enable_hashjoin", "on", ANY_SWITCH),
    setting("enable_indexonlyscan", "on", ANY_SWITCH),
    setting("enable_indexscan", "on", ANY_SWITCH),
    setting("enable_material", "on", ANY_SWITCH),
    setting("enable_memoize", "on", ANY_SWITCH),
    setting("enable_mergejoin", "on", ANY_SWITCH),
    setting("enable_nestloop", "on", ANY_SWITCH),
    setting("enable_seqscan", "on", ANY_SWITCH),
    setting("enable_sort", "on", ANY_SWITCH),
    setting("extra_float_digits", "1", Checked(float_digits)),
    setting("from_collapse_limit", "8", TUNING),
    setting("geqo", "on", ANY_SWITCH),
    setting("hash_mem_multiplier", "2", TUNING),
    setting("idle_in_transaction_session_timeout", "0", ANY_DURATION),
    setting("idle_session_timeout", "0", ANY_DURATION),
    reported("in_hot_standby", "off", Nothing),
    reported("integer_datetimes", "on", Nothing),
    reported("IntervalStyle", "postgres", Checked(interval_style)),
    reported("is_superuser", "on", Nothing),
    setting("jit", "on", ANY_SWITCH),
    setting("join_collapse_limit", "8", TUNING),
    setting("lc_collate", "C", Nothing),
    setting("lc_monetary", "C", Nothing),
    setting("lc_numeric", "C", Nothing),
    setting("lock_timeout", "0", NO_TIMEOUT),
    setting(LOG_MIN_DURATION, "-1", Checked(least_duration)),
    setting("maintenance_work_mem", "64MB", TUNING),
    setting("max_connections", "0", Nothing),
    setting("max_identifier_length", "63", Nothing),
    setting("max_index_keys", "32", Nothing),
    setting("max_parallel_workers_per_gather", "2", TUNING),
    setting("max_source_silence", "0", ANY_DURATION),
    setting("max_staleness", "0", ANY_DURATION),
    setting("plan_cache_mode", "auto", TUNING),
    setting("quote_all_identifiers", "off", ANY_SWITCH),
    setting("random_page_cost", "4", TUNING),
    setting("role", "none", Nothing),
    setting("row_security", "on", ANY_SWITCH),
    setting("search_path", "public", Checked(|value| search_path(value, "").map(|_| value.to_owned()))),
    setting("seq_page_cost", "1", TUNING),
    reported("server_encoding", "UTF8", Nothing),
    reported("server_version", SERVER_VERSION, Nothing),
    setting("server_version_num", "150000", Nothing),
    reported("session_authorization", "", Nothing),
    reported("standard_conforming_strings", "on", ON),
    setting("statement_timeout", "0", ANY_DURATION),
    setting("superuser_reserved_connections", "0", Nothing),
    setting("synchronize_seqscans", "on", ANY_SWITCH),
    setting("synchronous_commit", "on", ON),
    setting("temp_buffers", "8MB", TUNING),
    reported("TimeZone", "UTC", Zone),
    setting("timezone_abbreviations", "Default", Only(&["default"])),
    setting("track_io_timing", "off", OFF),
    setting("track_wal_io_timing", "off", OFF),
    // These two belong to the transaction, which answers for them.
    setting("transaction_isolation", "", Nothing),
    setting("transaction_read_only", "", Nothing),
    setting("transaction_timeout", "0", ANY_DURATION),
    setting("transform_null_equals", "off", OFF),
    setting("work_mem", "4MB", TUNING),
    setting("xmloption", "content", Only(&["content"])),
];

pub fn find(name: &str) -> SqlResult<&'static Setting> {
    SETTINGS.iter().find(|setting| setting.name.eq_ignore_ascii_case(name)).ok_or_else(|| no_such_setting(name))
}

impl Setting {
    pub fn check(&self, value: &str, present: &str, zone: &TimeZone) -> SqlResult<String> {
        let Setting { name, default, .. } = *self;
        match self.accepts {
            Checked(check) => size_text(name, value).map_or_else(|| check(value), Ok),
            Amended(amend) => amend(value, present),
            Zone => Ok(zone.for_session(value)?.name().to_owned()),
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
