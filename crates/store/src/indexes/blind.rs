//! A trial: the entries of the engine's rows as further rows of the engine, written blindly.
//!
//! ```text
//! key    ff.. (8)  table (8)  index (16)  told (1)  entry  row's key        value    the entry's length
//! ```
//!
//! It has no backfill and removes no entry, so it serves only tables that were empty when their
//! indexes were first asked for, and its costs are lower bounds.

use freshet_types::index::{Entries, IndexId};
use freshet_types::{Change, KeyRange, TableId, key};

use super::coverage::KeptIndex;
use super::inputs::storable_entries_of;
use crate::engine::Batch;
use crate::layout::Span;

fn prefix(table: TableId, index: IndexId, is_told: bool) -> [u8; 33] {
    let mut prefix = [0xff; 33];
    prefix[8..16].copy_from_slice(&table.0.to_be_bytes());
    prefix[16..32].copy_from_slice(&index.0.to_be_bytes());
    prefix[32] = is_told.into();
    prefix
}

/// Adds a version's entries to a batch.
pub fn put(batch: &mut Batch, kept: &KeptIndex, change: &Change, entries: &mut Entries) {
    if storable_entries_of(&*kept.index, change.op, change.row, entries).is_err() {
        return batch.put(&[&prefix(change.table, kept.id, false), change.key], &[&[0; 2]]);
    }
    for entry in entries.iter() {
        let length = (entry.bytes.len() as u16).to_le_bytes();
        batch.put(&[&prefix(change.table, kept.id, true), entry.bytes, change.key], &[&length]);
    }
}

/// Where a range's entries are, or with no range the untold keys.
pub fn span(table: TableId, index: IndexId, range: Option<&KeyRange>) -> Span {
    let prefix = prefix(table, index, range.is_some());
    let end = range.and_then(|range| range.end.as_ref()).map(|end| [&prefix[..], end].concat());
    [&prefix[..], range.map_or(&[], |range| &range.start)].concat()..end.or(key::successor(&prefix)).unwrap_or_default()
}

/// The entry and the row's key.
pub fn decode<'a>((key, value): (&'a [u8], &[u8])) -> (&'a [u8], &'a [u8]) {
    key[33..].split_at(u16::from_le_bytes([value[0], value[1]]).into())
}
