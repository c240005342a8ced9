//! Notices that a collation of a table's key orders text otherwise than it did.
//!
//! That comes with a new C library or ICU on the source. An index that was built under the former
//! order then misses rows, and lets their keys in again, while the catalog shows no change. So each
//! table remembers a digest of each of its key's collations, as the decoder first found it.

use std::collections::BTreeMap;

use freshet_types::Format;
use freshet_types::settings::{CollationDefinition, CollationProvider};
use freshet_value::locale::probe;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::catalog::Replicated;
use crate::pgoutput::Oid;

/// How one collation has ordered text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyOrder {
    collation: Oid,
    /// A digest of the words that were sorted. Another release may have other words.
    words: u64,
    /// A digest of their order, and of the library's version.
    order: u64,
}

/// The source's collations as they were last read, but for those that no library can change.
#[derive(Default)]
pub(super) struct Orders(BTreeMap<Oid, KeyOrder>);

impl Orders {
    pub fn of(collations: &[CollationDefinition]) -> Orders {
        let words = xxh3_64(&Format::NEW.encode(&probe::words()));
        let order = |it: &CollationDefinition| {
            let has_library = it.provider != CollationProvider::Builtin && !["C", "POSIX"].contains(&&*it.locale);
            let probe = it.probe.as_ref().filter(|_| has_library)?;
            let order = xxh3_64(&Format::NEW.encode(&(&it.version, probe.order)));
            Some((it.oid, KeyOrder { collation: it.oid, words, order }))
        };
        Orders(collations.iter().filter_map(order).collect())
    }

    /// What the table is to remember from now on. It keeps what it has of a collation that could not be read.
    pub fn for_table(&self, table: &Replicated) -> Vec<KeyOrder> {
        let known = |collation| table.key_orders.iter().find(|known| known.collation == collation);
        let collations = table.schema.key_history.collations.iter();
        collations.filter_map(|&collation| self.0.get(&collation).or(known(collation)).copied()).collect()
    }

    /// Whether a collation of the table's key is no longer as the table remembers it.
    pub fn have_changed_for(&self, table: &Replicated) -> bool {
        let has_changed = |then: &KeyOrder| {
            self.0.get(&then.collation).is_some_and(|now| now.words == then.words && now.order != then.order)
        };
        table.key_orders.iter().any(has_changed)
    }
}
