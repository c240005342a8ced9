//! Ranges of keys in which the store has nothing that the overlay does not.
//!
//! New keys mostly ascend, through a whole table or under each of some prefixes, as a branch's orders do. So they fall
//! into a few gaps, and can be inserted with no look at the store. A row is in the store, and then outside every gap,
//! before it leaves the overlay. So whoever misses a row in the overlay, and then finds it in a gap, knows that it has
//! never been written.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_store::Store;
use freshet_types::{Fault, TableId};
use parking_lot::RwLock;
use smallvec::SmallVec;

/// With more, all are forgotten, and those in use are found again.
const GAPS_MAX: usize = 4096;
/// Finding a gap costs as much as a few lookups, and with keys in random order it is never used.
const MISSES_FOR_A_SEARCH: u64 = 32;

type Key = SmallVec<[u8; 32]>;

#[derive(Default)]
pub struct Gaps {
    /// In key order, and no two overlap.
    tables: RwLock<BTreeMap<TableId, Vec<Gap>>>,
    misses: AtomicU64,
}

/// Neither end belongs to it.
struct Gap {
    after: Key,
    before: Option<Key>,
    /// Until this search ends, the gap excludes only what has left the overlay since it began.
    search: Option<u64>,
}

impl Gaps {
    pub fn contain(&self, table: TableId, key: &[u8]) -> bool {
        let tables = self.tables.read();
        tables.get(&table).is_some_and(|gaps| find(gaps, key).is_ok_and(|index| gaps[index].search.is_none()))
    }

    /// The store had no version of this key. Now and then, looks for the gap that follows it.
    pub fn note_miss(&self, table: TableId, key: &[u8], store: &Store) -> Result<(), Fault> {
        let search = self.misses.fetch_add(1, Relaxed);
        // It starts to note the rows that leave, and only then asks the store for those that left before.
        if search.is_multiple_of(MISSES_FOR_A_SEARCH) && self.begin_search(table, key, search) {
            self.end_search(table, search, store.key_after(table, key)?.as_deref());
        }
        Ok(())
    }

    /// The rows must be in the store. A gap that has one of them keeps what lies above it.
    pub fn exclude<'a>(&self, rows: impl Iterator<Item = (TableId, &'a [u8])>) {
        let inside: Vec<_> = {
            let tables = self.tables.read();
            rows.filter(|(table, key)| tables.get(table).is_some_and(|gaps| find(gaps, key).is_ok())).collect()
        };
        if inside.is_empty() {
            return;
        }
        let mut tables = self.tables.write();
        // Rows often ascend, and then the last makes the others needless.
        for (table, key) in inside.into_iter().rev() {
            if let Some(gaps) = tables.get_mut(&table)
                && let Ok(index) = find(gaps, key)
            {
                gaps[index].after = Key::from_slice(key);
            }
        }
    }

    fn begin_search(&self, table: TableId, key: &[u8], search: u64) -> bool {
        let mut tables = self.tables.write();
        if tables.values().map(|gaps| gaps.len().max(1)).sum::<usize>() >= GAPS_MAX {
            tables.clear();
        }
        let gaps = tables.entry(table).or_default();
        let Err(index) = find(gaps, key) else { return false };
        let before = gaps.get(index).map(|next| next.after.clone());
        if before.as_deref() == Some(key) {
            return false;
        }
        gaps.insert(index, Gap { after: Key::from_slice(key), before, search: Some(search) });
        true
    }

    /// `next` is the store's first key after the one that the search began at.
    fn end_search(&self, table: TableId, search: u64, next: Option<&[u8]>) {
        let mut tables = self.tables.write();
        let Some(gaps) = tables.get_mut(&table) else { return };
        let Some(index) = gaps.iter().position(|gap| gap.search == Some(search)) else { return };
        let gap = &mut gaps[index];
        (gap.before, gap.search) = (gap.before.take().into_iter().chain(next.map(Key::from_slice)).min(), None);
        if gap.before.as_ref().is_some_and(|before| *before <= gap.after) {
            gaps.remove(index);
        }
    }
}

/// The gap that has the key, or else how many begin below it.
fn find(gaps: &[Gap], key: &[u8]) -> Result<usize, usize> {
    let below = gaps.partition_point(|gap| *gap.after < *key);
    below.checked_sub(1).filter(|&last| gaps[last].before.as_deref().is_none_or(|before| key < before)).ok_or(below)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE: TableId = TableId(100);

    fn contained(gaps: &Gaps) -> Vec<u8> {
        (0..10).filter(|&key| gaps.contain(TABLE, &[key])).collect()
    }

    #[test]
    fn a_gap_ends_at_the_next_stored_key_and_gives_up_what_leaves_the_overlay() {
        let gaps = Gaps::default();
        assert!(gaps.begin_search(TABLE, &[6], 1) && gaps.begin_search(TABLE, &[0], 2));
        assert_eq!(contained(&gaps), [0; 0], "the store has not answered");
        gaps.end_search(TABLE, 1, None);
        gaps.end_search(TABLE, 2, Some(&[4]));
        assert_eq!(contained(&gaps), [1, 2, 3, 7, 8, 9]);
        gaps.exclude([&[2][..], &[1], &[5], &[7]].into_iter().map(|key| (TABLE, key)));
        assert_eq!(contained(&gaps), [3, 8, 9]);
    }

    #[test]
    fn a_row_that_leaves_during_a_search_is_in_no_gap_whatever_the_store_had_said() {
        for (next, expected) in [(8, vec![6, 7]), (3, vec![])] {
            let gaps = Gaps::default();
            assert!(gaps.begin_search(TABLE, &[0], 1));
            gaps.exclude([(TABLE, &[5][..])].into_iter());
            gaps.end_search(TABLE, 1, Some(&[next]));
            assert_eq!(contained(&gaps), expected);
        }
    }
}
