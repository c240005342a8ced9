//! What a checkpoint of the catalog must know of the judge that it was taken with.

use freshet_types::DISK_VERSION;
use xxhash_rust::xxh3::xxh3_64;

use super::{Judge, ServerFacts};
use crate::characters::Encoding;

impl Judge {
    /// Two judges with the same digest read the same rows, and make the same tables of them.
    pub(crate) fn digest(&self) -> u64 {
        let (rules, ServerFacts { major_version, database, user, money_locale, amounts, .. }) =
            (&self.rules, &self.facts);
        let release = (env!("SOURCES_DIGEST"), DISK_VERSION);
        let flags = (&rules.choices, &rules.lifted_tables, &rules.lifted_columns);
        xxh3_64(
            format!("{release:?} {flags:?} {:?}", (major_version, database, user, money_locale, amounts)).as_bytes(),
        )
    }

    /// The encoding of the source's database.
    pub(crate) fn encoding(&self) -> &Encoding {
        &self.facts.encoding
    }

    /// The `lc_monetary` that tables are judged by.
    pub fn money_locale(&self) -> &str {
        &self.facts.money_locale
    }
}
