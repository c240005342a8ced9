//! Where the wide rows are. A row's size is otherwise known only once it has been read, and that is too late to
//! wait for memory.
//!
//! The answers err only on the high side. A key stays wide when its row is replaced or deleted, keys that begin
//! alike are not told apart, and once the list is full its nearest entries are joined, with all that lies between.

use serde::{Deserialize, Serialize};

use crate::{KeyRange, TableId};

/// A row that is longer than this is wide.
pub const ORDINARY_ROW_BYTES_MAX: usize = 256 << 10;
const ENTRIES_MAX: usize = 1024;

/// Memory that is given back when this is dropped.
pub type RowClaim = Box<dyn Send + Sync>;

/// Where a reader that cannot wait gets memory for a wide row.
pub trait RowMemory: Send + Sync {
    /// Room for a row of so many bytes, and for the copies that reading it makes. `None` if there is none now.
    fn try_for_row(&self, row_bytes: usize) -> Option<RowClaim>;
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WideRows {
    /// Ascending, and disjoint.
    entries: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Entry {
    first: Place,
    last: Place,
    row_bytes: usize,
}

/// A table, and the first sixteen bytes of a key.
type Place = (u64, u128);

fn place(table: TableId, key: &[u8]) -> Place {
    (table.0, u128::from_be_bytes(std::array::from_fn(|index| key.get(index).copied().unwrap_or(0))))
}

impl WideRows {
    /// The most that a version of this row may weigh, or zero if all are ordinary.
    pub fn at(&self, table: TableId, key: &[u8]) -> usize {
        self.between(place(table, key), place(table, key))
    }

    /// The same for any row in `ranges`.
    pub fn within(&self, table: TableId, ranges: &[KeyRange]) -> usize {
        let last = |range: &KeyRange| match range.end.as_deref().map(|end| (place(table, end), end)) {
            // No key before such an end has the same place.
            Some(((table, point), end)) if end.len() <= 16 && end.last() > Some(&0) => (table, point - 1),
            Some((place, _)) => place,
            None => (table.0, u128::MAX),
        };
        ranges.iter().map(|range| self.between(place(table, &range.start), last(range))).max().unwrap_or(0)
    }

    pub fn add(&mut self, table: TableId, key: &[u8], row_bytes: usize) {
        let place = place(table, key);
        let index = self.entries.partition_point(|entry| entry.last < place);
        match self.entries.get_mut(index).filter(|entry| entry.first <= place) {
            Some(entry) => entry.row_bytes = entry.row_bytes.max(row_bytes),
            None => self.entries.insert(index, Entry { first: place, last: place, row_bytes }),
        }
        if self.entries.len() > ENTRIES_MAX {
            self.join_nearest();
        }
    }

    fn between(&self, first: Place, last: Place) -> usize {
        let from = &self.entries[self.entries.partition_point(|entry| entry.last < first)..];
        from.iter().take_while(|entry| entry.first <= last).map(|entry| entry.row_bytes).max().unwrap_or(0)
    }

    fn join_nearest(&mut self) {
        let gap = |&index: &usize| {
            let (before, after) = (self.entries[index - 1].last, self.entries[index].first);
            (after.0 - before.0, after.1.abs_diff(before.1))
        };
        let index = (1..self.entries.len()).min_by_key(gap).expect("the list is full");
        let (after, before) = (self.entries.remove(index), &mut self.entries[index - 1]);
        (before.last, before.row_bytes) = (after.last, before.row_bytes.max(after.row_bytes));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE: TableId = TableId(7);

    fn keys(keys: std::ops::Range<u64>) -> [KeyRange; 1] {
        [KeyRange { start: keys.start.to_be_bytes().into(), end: Some(keys.end.to_be_bytes().into()) }]
    }

    #[test]
    fn a_wide_rows_neighbours_stay_ordinary() {
        let mut wide = WideRows::default();
        [900, 700].into_iter().for_each(|bytes| wide.add(TABLE, &5_u64.to_be_bytes(), bytes));
        assert_eq!([4, 5, 6].map(|key: u64| wide.at(TABLE, &key.to_be_bytes())), [0, 900, 0]);
        assert_eq!([0..5, 5..6, 6..9].map(|range| wide.within(TABLE, &keys(range))), [0, 900, 0]);
        assert_eq!([6, 7, 8].map(|table| wide.within(TableId(table), &[KeyRange::default()])), [0, 900, 0]);
    }

    #[test]
    fn a_full_list_forgets_no_row() {
        let (mut wide, rows) = (WideRows::default(), (1..3000_u64).map(|row| (row * 7907 % 100_003, row as usize)));
        wide.add(TableId(9), b"lone", 1);
        rows.clone().for_each(|(key, bytes)| wide.add(TABLE, &key.to_be_bytes(), bytes));
        assert_eq!(wide.entries.len(), ENTRIES_MAX);
        assert!(rows.clone().all(|(key, bytes)| wide.at(TABLE, &key.to_be_bytes()) >= bytes));
        assert_eq!(wide.within(TableId(8), &[KeyRange::default()]), 0);
    }
}
