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

use crate::pgoutput::Oid;

/// How one collation has ordered text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyOrder {
    pub(crate) collation: Oid,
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

    /// What to remember of a key's collations from now on. One that could not be read stays as it is `remembered`.
    pub fn for_key(&self, collations: &[Oid], remembered: &[KeyOrder]) -> Vec<KeyOrder> {
        let known = |collation| remembered.iter().find(|known| known.collation == collation);
        collations.iter().filter_map(|&collation| self.0.get(&collation).or(known(collation)).copied()).collect()
    }

    /// Whether a collation is no longer as it is `remembered`.
    pub fn differ_from(&self, remembered: &[KeyOrder]) -> bool {
        let has_changed = |then: &KeyOrder| {
            self.0.get(&then.collation).is_some_and(|now| now.words == then.words && now.order != then.order)
        };
        remembered.iter().any(has_changed)
    }
}
