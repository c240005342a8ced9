//! How a replica knows that it has all the rows of a table with a key.
//!
//! Writes are blind, so two rows that a broken index has let in under one key become one on a
//! replica, and a delete of either takes both. But a table's rows must add up: those that were
//! copied, plus inserts, less deletes. That sum is the table's *balance*, and a replica that has
//! folded two rows has fewer.
//!
//! A replica sums the changes of small commits by itself. For all else the decoder sends
//! [entries](Entry), in small commits of their own:
//!
//! ```text
//! Open ─ copied rows: Add ─ Copied ─ a small commit ─ a job's commit: Add ─ Close
//!   0                 500     500       +2 −1   501                +9000  9501
//! ```
//!
//! Invariant: a job's entries are the very next record after its commit, and no snapshot is
//! published between the two.

use serde::{Deserialize, Serialize};

use crate::wire::Cursor;
use crate::{Change, Format, KeyRange, Malformed, Op, SourcePosition, TableId};

/// The reserved table in which a store has its balances.
pub const TABLE: TableId = SourcePosition::TABLE;
// The first bytes of keys. The source position and the decoder's catalog have the lower ones.
const BALANCE: u8 = 5;
const ENTRIES: u8 = 6;

/// What a decoder says of one table's balance. All but `Open` and `Reopen` mean nothing for a table that has
/// none, such as one that format 9 copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    /// The balance is zero. If the table `is_filling`, it need not add up until it is `Copied`.
    Open { is_filling: bool },
    /// The table has gained so many rows that no small commit shows.
    Add(i64),
    /// All the table's copied rows have been committed. If it `is_hidden`, readers are about to be
    /// switched to it from an older table that still answers.
    Copied { is_hidden: bool },
    /// The index of the table's key has been altered or rebuilt, perhaps to end repeated keys.
    Recount,
    /// The table's id is no longer in use.
    Close,
    /// The balance is zero, and need not add up until `Compare`. That follows in the same commit.
    Reopen,
    /// The balance has the source's count, against which the table is to be counted next.
    Compare,
}

/// By how many rows a change makes a table with a key grow.
#[inline]
pub fn net_of(op: Op) -> i64 {
    match op {
        Op::Insert | Op::Moved => 1,
        Op::Delete => -1,
        _ => 0,
    }
}

/// The changes of a small commit that carries these entries.
pub fn to_changes(entries: &[(TableId, Entry)]) -> Vec<u8> {
    let mut changes = Vec::new();
    Change { op: Op::Update, table: TABLE, key: &[ENTRIES], row: &Format::NEW.encode(&entries) }.encode(&mut changes);
    changes
}

/// The entries that a small commit carries. `None` for any other commit.
#[inline]
pub fn entries_in(changes: &[u8]) -> Result<Option<Vec<(TableId, Entry)>>, Malformed> {
    match Change::decode(&mut Cursor(changes)) {
        Ok(first) if has_entries(&first) => {
            Format::NEW.decode(first.row).map(Some).ok_or(Malformed("the entries of tables' balances do not decode"))
        }
        _ => Ok(None),
    }
}

/// Whether [`to_changes`] has made this change.
#[inline]
pub fn has_entries(change: &Change) -> bool {
    change.table == TABLE && change.key == [ENTRIES]
}

/// The key under which a store has the table's balance.
pub fn key(table: TableId) -> Vec<u8> {
    [&[BALANCE][..], &table.0.to_be_bytes()].concat()
}

/// The keys of all balances.
pub fn keys() -> KeyRange {
    KeyRange { start: vec![BALANCE], end: Some(vec![BALANCE + 1]) }
}

/// The table whose balance has this [`key`].
pub fn table_of(key: &[u8]) -> Option<TableId> {
    Some(TableId(u64::from_be_bytes(key.strip_prefix(&[BALANCE])?.try_into().ok()?)))
}
