//! What a PostgreSQL source's answers depend on besides its tables: the settings that its sessions start with, its time
//! zones and its collations. They are the rows of a reserved table, so they reach every replica in the stream.
//!
//! A database of Freshet's own has no such rows. It is in UTC, and its text is in the order of its bytes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::database::View;
use crate::roles::{self, SourceRoles};
use crate::{Change, Format, KeyRange, Malformed, Op, SqlResult, TableId, crc32c};

/// What a user is told of a default search path that the decoder cannot learn.
pub const HIDDEN_SEARCH_PATH: &str = "the source's default for search_path is hidden by that of the decoder's own user, so \
    what depends on it is refused until the session sets it. Or set it on the source, with ALTER DATABASE.";

/// The setting by which slow statements are logged. Replicas take it from the source, although it changes no answer.
pub const LOG_MIN_DURATION: &str = "log_min_duration_statement";

const UNREADABLE: Malformed = Malformed("the source's settings do not decode");

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseSettings {
    /// What a new session starts with, by the names that SHOW uses. `None` if the source would not say.
    pub defaults: BTreeMap<String, Option<String>>,
    /// By name. Each is a row of its own, and all else is one row.
    #[serde(skip)]
    pub zones: BTreeMap<String, ZoneHistory>,
    /// The database's own is among them, as [`CollationDefinition::DEFAULT`].
    pub collations: Vec<CollationDefinition>,
    pub identity: SourceIdentity,
    /// The roles are a row of their own too.
    #[serde(skip)]
    pub roles: SourceRoles,
    /// Names of roles, past or present, that replicas may not have a row for yet.
    #[serde(skip)]
    pub new_role_names: Vec<String>,
    /// If set, all else is unknown, and replicas are told only that their [roles are overdue](SourceRoles::are_overdue).
    #[serde(skip)]
    pub are_roles_overdue: bool,
}

/// What a replica calls itself. Tools choose their queries of the catalog by the version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceIdentity {
    pub database: String,
    /// As `server_version_num`.
    pub version: u32,
}

impl DatabaseSettings {
    pub const TABLE: TableId = roles::SETTINGS_TABLE;
    /// Of the main row, which changes whenever a zone does. A zone's key is its name.
    pub const KEY: &[u8] = &[0];
    /// Of the two rows of the [`Overrides`](crate::overrides::Overrides).
    pub(crate) const OVERRIDES_KEY: &[u8] = &[1];
    pub(crate) const DIGEST_KEY: &[u8] = &[2];
    /// Of what the stream keeps off the replicas. They only hold it, for a decoder that has lost its own.
    pub const PROTECTIONS_KEY: &[u8] = &[3];
    /// The settings that change what a query means, or how its answer is written.
    pub const FOLLOWED: [&str; 14] = [
        "DateStyle",
        "IntervalStyle",
        "TimeZone",
        "array_nulls",
        "bytea_output",
        "default_table_access_method",
        "default_text_search_config",
        "extra_float_digits",
        "lc_monetary",
        "lc_numeric",
        "search_path",
        "standard_conforming_strings",
        "timezone_abbreviations",
        "transform_null_equals",
    ];

    /// The other settings that a replica's sessions take from the source. The decoder cannot work under every value of these.
    pub const SESSION_DEFAULTS: [&str; 10] = [
        "client_min_messages",
        "default_transaction_isolation",
        "default_transaction_read_only",
        "idle_in_transaction_session_timeout",
        "idle_session_timeout",
        "lock_timeout",
        "quote_all_identifiers",
        "row_security",
        "statement_timeout",
        "transaction_timeout",
    ];

    /// Why a session that has this value for one of the source's defaults cannot be answered, if it cannot. `None` is a value that the
    /// source would not tell.
    pub fn problem(name: &str, value: Option<&str>) -> Option<String> {
        let Some(value) = value else {
            // Only `to_char` asks about the locales, and it refuses what it does not know. The others change no answer.
            let others = [
                "client_min_messages",
                "default_text_search_config",
                "default_transaction_read_only",
                "row_security",
                LOG_MIN_DURATION,
            ];
            if name.starts_with("lc_") || name.ends_with("_timeout") || others.contains(&name) {
                return None;
            }
            if name == "search_path" {
                return Some(HIDDEN_SEARCH_PATH.to_owned());
            }
            return Some(format!(
                "the source's default for {name} is hidden by that of the decoder's own user, so queries are refused until \
                 their session sets it. Or set it on the source, with ALTER DATABASE."
            ));
        };
        let supported = match name {
            "DateStyle" if !value.to_ascii_uppercase().starts_with("ISO") => "ISO",
            "IntervalStyle" if !value.eq_ignore_ascii_case("iso_8601") => "postgres",
            "array_nulls" | "standard_conforming_strings" => "on",
            "timezone_abbreviations" => "Default",
            "transform_null_equals" => "off",
            "default_transaction_isolation" if value.eq_ignore_ascii_case("serializable") => "repeatable read",
            _ => value,
        };
        (!value.eq_ignore_ascii_case(supported)).then(|| DatabaseSettings::unsupported(name, value, supported))
    }

    /// What a user is told of a default that replicas do not follow.
    pub fn unsupported(name: &str, value: &str, supported: &str) -> String {
        format!(
            "the source's default for {name} is {value}, which is not supported, so queries are refused until their \
             session runs SET {name} = '{supported}'."
        )
    }

    /// One for each row.
    pub fn to_changes(&self) -> Vec<Vec<u8>> {
        let change = |key: &[u8], row: &[u8]| {
            let mut change = Vec::new();
            Change { op: Op::Update, table: DatabaseSettings::TABLE, key, row }.encode(&mut change);
            change
        };
        let overdue = change(roles::OVERDUE_KEY, &Format::NEW.encode(&self.are_roles_overdue));
        if self.are_roles_overdue {
            return vec![overdue];
        }
        let zones = self.zones.iter().map(|(name, history)| change(name.as_bytes(), &Format::ZONE.encode(history)));
        let mut changes: Vec<_> = zones.chain([overdue]).collect();
        changes.push(change(roles::LIST_KEY, &Format::NEW.encode(&self.roles)));
        changes.extend(self.new_role_names.iter().map(|name| change(&roles::name_key(name), &[])));
        changes.push(change(DatabaseSettings::KEY, &Format::SETTINGS.encode(&(self, crc32c(&[&changes.concat()])))));
        changes
    }

    /// The result has no zones and no roles.
    pub fn from_main_row(row: &[u8]) -> Result<DatabaseSettings, Malformed> {
        Format::SETTINGS.decode(row).map(|(settings, _): (_, u32)| settings).ok_or(UNREADABLE)
    }

    pub fn read_zones(view: &dyn View) -> SqlResult<BTreeMap<String, ZoneHistory>> {
        let (mut scan, mut zones) = (view.scan(DatabaseSettings::TABLE, &KeyRange::default())?, BTreeMap::new());
        while let Some((key, row)) = scan.next()? {
            // Every other row has a key that begins with a control character.
            if key.first().is_some_and(|first| !first.is_ascii_control()) {
                zones.insert(String::from_utf8_lossy(key).into(), Format::ZONE.decode(row).ok_or(UNREADABLE)?);
            }
        }
        Ok(zones)
    }
}

/// Times are seconds since 1970, and offsets are seconds east of UTC.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ZoneHistory {
    /// When each offset came into force, in order. The first also holds for all earlier times.
    pub offsets: Vec<(i64, i32)>,
}

impl ZoneHistory {
    /// 2 March 2100. Later years are taken to follow the rule of the last twelve.
    pub const END: i64 = 4_107_628_800;
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollationDefinition {
    /// With its schema and a dot before it, unless that is `pg_catalog`.
    pub name: String,
    pub oid: u32,
    pub provider: CollationProvider,
    /// The locale that orders text.
    pub locale: String,
    /// The locale that knows case and classes of characters. It can differ from the other only in the C library.
    pub ctype: String,
    /// ICU's changes to the locale's order.
    pub rules: Option<String>,
    /// Strings that differ in their bytes may still be equal.
    pub is_nondeterministic: bool,
    /// Of the provider's library on the source, if it has one.
    pub version: Option<String>,
    /// What the source made of the probes. `None` if it could not run them.
    pub probe: Option<CollationProbe>,
    /// The collation that the operator has asked replicas to use instead, unchecked.
    pub stand_in: Option<String>,
}

impl CollationDefinition {
    pub const DEFAULT: &str = "default";
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CollationProvider {
    #[default]
    Libc,
    Icu,
    Builtin,
}

/// Digests of a collation's work on fixed samples of text.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollationProbe {
    /// Of a list of words, sorted.
    pub order: u32,
    /// Of each block of characters that has case, in upper and in lower case.
    pub case: Vec<u32>,
    /// How many characters are letters. It is counted only where no version tells which edition of Unicode is in use.
    pub letters: Option<u32>,
}
