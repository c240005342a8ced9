//! The newest versions of rows that small transactions have committed lately.
//!
//! A version must stay until the store has it. It stays longer, as room allows, since a row that has
//! just been written is the likeliest to be locked next, and finding it here costs a fraction of a seek.
//!
//! There are two generations. Commits go to the young one; when that is full, the old one is dropped
//! whole and the young one takes its place. So a row allocates nothing, and has no list to move in.

use bytes::Bytes;
use freshet_types::{Change, Lsn, Op};
use rustc_hash::FxHashMap;

use crate::row_id::RowId;

/// An entry of the index, which is between half and seven eighths full.
const SLOT_BYTES: usize = 2 * size_of::<(RowId, Slot)>();

/// A row's state as some transaction committed it.
#[derive(Clone)]
pub struct Committed {
    pub at: Lsn,
    pub position: Lsn,
    pub op: Op,
    pub row: Bytes,
}

#[derive(Default)]
pub struct Recent {
    young: Generation,
    old: Generation,
}

#[derive(Default)]
struct Generation {
    slots: FxHashMap<RowId, Slot>,
    rows: Vec<u8>,
    /// What it has taken since it was empty, keys and index included.
    bytes: usize,
    last_commit: Lsn,
}

#[derive(Clone, Copy)]
struct Slot {
    at: Lsn,
    position: Lsn,
    op: Op,
    offset: u32,
    length: u32,
}

impl Recent {
    pub fn get(&self, row: &RowId) -> Option<Committed> {
        self.young.get(row).or_else(|| self.old.get(row))
    }

    pub fn put(&mut self, row: &RowId, at: Lsn, position: Lsn, change: &Change) {
        let Generation { slots, rows, bytes, last_commit } = &mut self.young;
        *last_commit = at.max(*last_commit);
        let length = change.row.len() as u32;
        if let Some(slot) = slots.get_mut(row).filter(|slot| slot.length >= length) {
            rows[slot.offset as usize..][..change.row.len()].copy_from_slice(change.row);
            *slot = Slot { at, position, op: change.op, offset: slot.offset, length };
            return;
        }
        slots.insert(row.clone(), Slot { at, position, op: change.op, offset: rows.len() as u32, length });
        rows.extend_from_slice(change.row);
        *bytes += SLOT_BYTES + row.key.len() + change.row.len();
    }

    /// The store must have the row's newest commit.
    pub fn forget(&mut self, row: &RowId) {
        self.young.slots.remove(row);
        self.old.slots.remove(row);
    }

    pub fn is_over(&self, bytes_max: usize) -> bool {
        self.young.bytes > bytes_max / 2 || self.old.bytes > bytes_max
    }

    /// Drops the old generation if the store has all of it, and first shows `leaving` its rows.
    pub fn age(&mut self, applied: Lsn, leaving: impl FnOnce(&mut dyn Iterator<Item = &RowId>)) {
        if self.old.last_commit <= applied {
            leaving(&mut self.old.slots.keys());
            self.old = std::mem::take(&mut self.young);
            self.old.rows.shrink_to_fit();
        }
    }
}

impl Generation {
    fn get(&self, row: &RowId) -> Option<Committed> {
        let &Slot { at, position, op, offset, length } = self.slots.get(row)?;
        let row = Bytes::copy_from_slice(&self.rows[offset as usize..][..length as usize]);
        Some(Committed { at, position, op, row })
    }
}

#[cfg(test)]
mod tests {
    use freshet_types::TableId;

    use super::*;

    fn put(recent: &mut Recent, key: &[u8], at: u64, row: &[u8]) {
        let change = Change { op: Op::Update, table: TableId(2), key, row };
        recent.put(&RowId::of(&change), Lsn(at), Lsn(at - 1), &change);
    }

    fn row(recent: &Recent, key: &[u8]) -> Option<Bytes> {
        recent.get(&RowId::new(TableId(2), key)).map(|committed| committed.row)
    }

    #[test]
    fn a_version_leaves_only_once_the_store_has_it() {
        let mut recent = Recent::default();
        put(&mut recent, b"a", 10, b"first");
        recent.age(Lsn(5), |_| {});
        recent.age(Lsn(5), |_| panic!("the commit is not applied"));
        assert_eq!(row(&recent, b"a").unwrap(), "first");

        recent.age(Lsn(10), |rows| assert_eq!(rows.count(), 1));
        assert_eq!(row(&recent, b"a"), None);
    }

    #[test]
    fn an_older_version_never_comes_back() {
        let mut recent = Recent::default();
        put(&mut recent, b"a", 10, b"old");
        recent.age(Lsn(10), |_| {});
        put(&mut recent, b"b", 20, b"neighbour");
        for (at, newest) in [(30, "longer"), (40, "tiny"), (50, "longer still")] {
            put(&mut recent, b"a", at, newest.as_bytes());
            assert_eq!(row(&recent, b"a").unwrap(), newest);
        }
        recent.forget(&RowId::new(TableId(2), b"a"));
        assert_eq!(row(&recent, b"a"), None);
        assert_eq!(row(&recent, b"b").unwrap(), "neighbour");
    }
}
