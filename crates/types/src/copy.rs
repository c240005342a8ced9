//! How a store knows that a table is being copied, while that table's changes keep streaming.
//!
//! ```text
//! one commit         the table's new id in the catalog, and `begin`
//! any transaction    changes to the table, as usual
//! for each range     a small commit with `begin_range`, then a large transaction: `Op::Copied` rows, and `end_range`
//! one commit         `end`
//! ```
//!
//! `begin` and `begin_range` each put a row in [`TableId::COPIES`], and the table is whole once none is left. A range
//! deletes its own row, so a snapshot sees either that row or all the copied ones. A copied row ranks below every other
//! version, so the outcome does not depend on when a range commits, and a replica that has not staged it by then may go
//! on, and commit it later. The row of a range that has aborted counts for nothing.

use crate::wire::Cursor;
use crate::{Change, KeyRange, Lsn, Malformed, Op, TableId, Xid};

/// Begins the key of a range's row. No table's id begins with this byte, so no key is a prefix of another.
const RANGE: u8 = 0xFF;
/// The other six bits of a [rank](range_rank) are enough for the exponent of any distance.
const RANK_FRACTION_BITS: u32 = 26;

/// What a row of [`TableId::COPIES`] says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Copying {
    /// The table lacks rows. Format 7 copied it in the one transaction `by`, which deletes this row.
    Table { table: TableId, by: Option<Xid> },
    /// A transaction brings some of the table's rows, unless it aborts.
    Range { table: TableId, by: Xid },
}

/// The change which says that the table is being copied.
pub fn begin(table: TableId) -> Vec<u8> {
    change(Op::Insert, &table.0.to_be_bytes())
}

/// The change which says that no more ranges of the table will begin.
pub fn end(table: TableId) -> Vec<u8> {
    change(Op::Delete, &table.0.to_be_bytes())
}

/// The change which says that transaction `xid` brings copied rows of the table, and may be committed late.
pub fn begin_range(table: TableId, xid: Xid) -> Vec<u8> {
    change(Op::Insert, &range_key(table, xid))
}

/// The change that undoes [`begin_range`]. It belongs in the range's own transaction, or after its abort.
pub fn end_range(table: TableId, xid: Xid) -> Vec<u8> {
    change(Op::Delete, &range_key(table, xid))
}

/// Reads a row of [`TableId::COPIES`].
pub fn decode(key: &[u8], row: &[u8]) -> Result<Copying, Malformed> {
    let number = |bytes: &[u8]| bytes.try_into().map(u64::from_be_bytes).map_err(|_| Malformed("a copy's row is bad"));
    let xid = |bytes| number(bytes).map(|start| Xid(Lsn(start)));
    if let Some((table, by)) = key.strip_prefix(&[RANGE]).and_then(|key| key.split_at_checked(size_of::<u64>())) {
        return Ok(Copying::Range { table: TableId(number(table)?), by: xid(by)? });
    }
    Ok(Copying::Table { table: TableId(number(key)?), by: (!row.is_empty()).then(|| xid(row)).transpose()? })
}

/// The transaction of the range, if the first of a commit's changes is a [`begin_range`].
pub fn range_begun_by(changes: &[u8]) -> Option<Xid> {
    let first =
        Change::decode(&mut Cursor(changes)).ok().filter(|it| it.table == TableId::COPIES && it.op == Op::Insert)?;
    if let Ok(Copying::Range { by, .. }) = decode(first.key, first.row) { Some(by) } else { None }
}

/// A number below 2^32 - 2 for the range that transaction `xid` brings. It is how far that began after the table got
/// its id, as a floating-point number. So it grows from one range to the next, if they keep their [`range_spacing`].
#[inline]
pub fn range_rank(table: TableId, xid: Xid) -> u64 {
    let (distance, exponent) = (xid.0.0.saturating_sub(table.0), range_spacing(table, xid.0).ilog2());
    (u64::from(exponent) << RANK_FRACTION_BITS) + (distance >> exponent)
}

/// By how many positions a range of the table must begin after any that began before `position`. It is 1 for the
/// first 128 MB of a copy, and 128 kB after 10 TB.
#[inline]
pub fn range_spacing(table: TableId, position: Lsn) -> u64 {
    1 << (position.0.saturating_sub(table.0) >> RANK_FRACTION_BITS).max(1).ilog2()
}

/// The keys of the rows that [`begin`] writes. Each is its table's id.
pub fn table_keys() -> KeyRange {
    KeyRange { start: Vec::new(), end: Some(vec![RANGE]) }
}

/// The keys of the rows that [`begin_range`] writes.
pub fn range_keys() -> KeyRange {
    KeyRange { start: vec![RANGE], end: None }
}

fn range_key(table: TableId, xid: Xid) -> Vec<u8> {
    [&[RANGE][..], &table.0.to_be_bytes(), &xid.0.0.to_be_bytes()].concat()
}

fn change(op: Op, key: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    Change { op, table: TableId::COPIES, key, row: &[] }.encode(&mut bytes);
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_of_both_kinds_and_of_format_7_decode() {
        let (table, by) = (TableId(70_000), Xid(Lsn(80_000)));
        let decoded = |bytes: Vec<u8>| Change::decode(&mut Cursor(&bytes)).and_then(|it| decode(it.key, it.row));
        assert_eq!(decoded(begin(table)), Ok(Copying::Table { table, by: None }));
        assert_eq!(decoded(begin_range(table, by)), Ok(Copying::Range { table, by }));
        assert_eq!(decode(&table.0.to_be_bytes(), &by.0.0.to_be_bytes()), Ok(Copying::Table { table, by: Some(by) }));
    }
}
