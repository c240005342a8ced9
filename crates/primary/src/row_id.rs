//! A row's name in the lock tables and in write sets.

use std::hash::{BuildHasher, Hash, Hasher};

use freshet_types::{Change, TableId};
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

/// A table and a key, hashed once for all the maps that they are looked up in.
#[derive(Clone, PartialEq, Eq)]
pub struct RowId {
    pub hash: u64,
    pub table: TableId,
    pub key: SmallVec<[u8; 16]>,
}

impl RowId {
    pub fn new(table: TableId, key: &[u8]) -> RowId {
        RowId { hash: FxBuildHasher.hash_one((table, key)), table, key: SmallVec::from_slice(key) }
    }

    /// What each copy of it takes beyond its own size.
    pub fn heap_bytes(&self) -> usize {
        if self.key.spilled() { self.key.len() } else { 0 }
    }

    pub fn of(change: &Change) -> RowId {
        RowId::new(change.table, change.key)
    }
}

impl Hash for RowId {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u64(self.hash);
    }
}
