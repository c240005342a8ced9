//! What a PostgreSQL source's answers depend on besides its tables: the settings that its sessions start with, its time
//! zone and its collations. They are one reserved row, so they reach every replica in the stream.
//!
//! A database of Freshet's own has no such row. It is in UTC, and its text is in the order of its bytes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Change, Malformed, Op, TableId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseSettings {
    /// What a new session starts with, by the names that SHOW uses. `None` if the source would not say.
    pub defaults: BTreeMap<String, Option<String>>,
    /// The default time zone as the source has it, whose rules may be newer or older than a replica's.
    pub zone_history: ZoneHistory,
    /// The database's own is among them, as [`CollationDefinition::DEFAULT`].
    pub collations: Vec<CollationDefinition>,
}

impl DatabaseSettings {
    pub const TABLE: TableId = TableId(3);
    pub const KEY: &[u8] = &[0];
    /// The settings that change what a query means, or how its answer is written.
    pub const FOLLOWED: [&str; 10] = [
        "DateStyle",
        "IntervalStyle",
        "TimeZone",
        "array_nulls",
        "bytea_output",
        "extra_float_digits",
        "search_path",
        "standard_conforming_strings",
        "timezone_abbreviations",
        "transform_null_equals",
    ];

    pub fn to_changes(&self) -> Vec<u8> {
        let (mut changes, row) = (Vec::new(), &postcard::to_stdvec(self).expect("settings are plain data"));
        Change { op: Op::Update, table: DatabaseSettings::TABLE, key: DatabaseSettings::KEY, row }.encode(&mut changes);
        changes
    }

    pub fn from_row(row: &[u8]) -> Result<DatabaseSettings, Malformed> {
        postcard::from_bytes(row).map_err(|_| Malformed("the source's settings do not decode"))
    }
}

/// Times are seconds since 1970, and offsets are seconds east of UTC.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZoneHistory {
    /// When each offset came into force, in order. The first also holds for all earlier times.
    pub offsets: Vec<(i64, i32)>,
    /// Nothing is known from this time on.
    pub end: i64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollationDefinition {
    /// With its schema and a dot before it, unless that is `pg_catalog`.
    pub name: String,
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
