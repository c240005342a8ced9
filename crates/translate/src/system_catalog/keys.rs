//! The keys of the one map that holds both the catalog's rows and the index of what they mention.
//!
//! ```text
//! a row        catalog         owner    second part   third part   →  the packed row
//! a mention    128 + catalog   number   owner         second part  →  nothing
//! ```

use std::ops::RangeInclusive;

use super::packed_map::Key;
use super::rows::{RowKey, SystemTable};
use crate::pgoutput::Oid;

const MENTION: u8 = 128;

pub(super) fn of_row(row: RowKey) -> Key {
    join(row.table as u8, row.parts)
}

pub(super) fn of_owners(table: SystemTable, owners: RangeInclusive<Oid>) -> RangeInclusive<Key> {
    join(table as u8, [*owners.start(), 0, 0])..=join(table as u8, [*owners.end(), u32::MAX, u32::MAX])
}

pub(super) fn of_all_rows() -> RangeInclusive<Key> {
    join(0, [0; 3])..=join(MENTION - 1, [u32::MAX; 3])
}

pub(super) fn of_mention(number: u32, row: RowKey) -> Key {
    assert_eq!(row.parts[2], 0, "a mention has room for two parts of a key");
    join(MENTION + row.table as u8, [number, row.parts[0], row.parts[1]])
}

pub(super) fn of_mentions(table: SystemTable, number: u32) -> RangeInclusive<Key> {
    join(MENTION + table as u8, [number, 0, 0])..=join(MENTION + table as u8, [number, u32::MAX, u32::MAX])
}

pub(super) fn to_row_key(key: Key) -> RowKey {
    RowKey { table: SystemTable::ALL[usize::from(key[0])], parts: parts(key) }
}

/// The row that a mention is of.
pub(super) fn to_mentioner(key: Key) -> RowKey {
    RowKey::new(SystemTable::ALL[usize::from(key[0] - MENTION)], &parts(key)[1..])
}

fn join(space: u8, parts: [u32; 3]) -> Key {
    let mut key = [space; 13];
    key[1..].copy_from_slice(parts.map(u32::to_be_bytes).as_flattened());
    key
}

fn parts(key: Key) -> [u32; 3] {
    let (words, _) = key[1..].as_chunks();
    [0, 1, 2].map(|at| u32::from_be_bytes(words[at]))
}
