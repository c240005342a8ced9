//! Rows in memory, for the logs of regions and for what their images hold.

use std::sync::Arc;

use freshet_types::cell::Cell;
use freshet_types::row::tag;

use crate::segments::Grant;

/// Keys and rows, back to back, each with a `T`.
pub struct KeyedRows<T> {
    bytes: Vec<u8>,
    entries: Vec<Entry<T>>,
}

struct Entry<T> {
    key_start: u32,
    row_start: u32,
    row_end: u32,
    note: T,
}

/// Whole rows that are in no segment's columns, in key order.
pub struct HeldRows {
    pub rows: KeyedRows<()>,
    /// Only the values at these places have been kept.
    pub(super) places: Arc<[usize]>,
    pub(super) _memory: Grant,
}

impl<T> Default for KeyedRows<T> {
    fn default() -> KeyedRows<T> {
        KeyedRows { bytes: Vec::new(), entries: Vec::new() }
    }
}

impl<T: Copy> KeyedRows<T> {
    /// How many rows there are.
    pub fn count(&self) -> u32 {
        self.entries.len() as u32
    }

    /// The memory that has been allocated for them.
    pub fn memory_bytes(&self) -> usize {
        self.bytes.capacity() + self.entries.capacity() * size_of::<Entry<T>>()
    }

    /// Gives back the memory that is not in use.
    pub fn shrink(&mut self) {
        self.bytes.shrink_to_fit();
        self.entries.shrink_to_fit();
    }

    /// The key, row and note with this number.
    #[inline]
    pub fn get(&self, number: u32) -> (&[u8], &[u8], T) {
        let Entry { key_start, row_start, row_end, note } = self.entries[number as usize];
        let [key_start, row_start, row_end] = [key_start, row_start, row_end].map(|offset| offset as usize);
        (&self.bytes[key_start..row_start], &self.bytes[row_start..row_end], note)
    }

    /// Each key, row and note, in the order in which they were pushed.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8], T)> {
        (0..self.count()).map(|number| self.get(number))
    }

    /// How many rows have lower keys, if the rows are in key order.
    pub fn count_below(&self, key: &[u8]) -> u32 {
        self.entries.partition_point(|entry| self.bytes[entry.key_start as usize..entry.row_start as usize] < *key)
            as u32
    }

    /// The numbers of the rows with this key, if the rows are in key order.
    pub fn find(&self, key: &[u8]) -> impl Iterator<Item = u32> {
        (self.count_below(key)..self.count()).take_while(move |&number| self.get(number).0 == key)
    }

    /// Adds a row.
    #[inline]
    pub fn push(&mut self, key: &[u8], row: &[u8], note: T) {
        self.push_with(key, note, |bytes| bytes.extend_from_slice(row));
    }

    /// Adds the values that `row` has at `places`, which ascend, with NULL between them.
    pub fn push_places(&mut self, key: &[u8], mut row: &[u8], places: &[usize], note: T) {
        self.push_with(key, note, |bytes| {
            let mut next = 0;
            for &wanted in places {
                for place in next..=wanted {
                    let before = row;
                    // What is no value is kept as it is, for a reader to report.
                    if Cell::take(&mut row).is_none() {
                        return bytes.extend_from_slice(row);
                    }
                    let value = if place == wanted { &before[..before.len() - row.len()] } else { &[tag::NULL] };
                    bytes.extend_from_slice(value);
                }
                next = wanted + 1;
            }
        });
    }

    #[inline]
    fn push_with(&mut self, key: &[u8], note: T, put_row: impl FnOnce(&mut Vec<u8>)) {
        let offset = |bytes: &Vec<u8>| u32::try_from(bytes.len()).expect("a region's rows are bounded");
        let key_start = offset(&self.bytes);
        self.bytes.extend_from_slice(key);
        let row_start = offset(&self.bytes);
        put_row(&mut self.bytes);
        self.entries.push(Entry { key_start, row_start, row_end: offset(&self.bytes), note });
    }
}
