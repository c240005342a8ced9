//! What a checkpoint of the catalog must know of the judge that it was taken with.

use freshet_types::DISK_VERSION;
use xxhash_rust::xxh3::xxh3_64;

use super::{Judge, ServerFacts};
use crate::characters::Encoding;
use crate::system_catalog::SystemTable;

impl Judge {
    /// Two judges with the same digest read the same rows, and make the same tables of them.
    pub(crate) fn digest(&self) -> u64 {
        let (rules, ServerFacts { major_version, database, user, money_locale, amounts, .. }) =
            (&self.rules, &self.facts);
        let columns = Vec::from_iter(SystemTable::ALL.iter().flat_map(|table| table.columns()).map(|it| it.name));
        let release = (env!("CARGO_PKG_VERSION"), DISK_VERSION, columns);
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
