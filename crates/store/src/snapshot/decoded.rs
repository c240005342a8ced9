//! One decoded copy of each table definition, so that old snapshots and listings of the catalog keep none of their own.

use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock, Weak};

use freshet_types::{Malformed, Table};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// The definitions that are in use anywhere in this process, by their catalog rows.
#[derive(Default)]
struct Decoded {
    /// By a digest, since a row holds all the labels of its enums, which the decoded versions of a table share.
    by_row: FxHashMap<[u64; 2], Weak<Table>>,
    /// Its key is secret, so nobody can make two rows collide.
    hasher: RandomState,
    /// The unused entries are dropped when there are more than this many in all.
    entries_max: usize,
}

/// The definition in a catalog row. It is decoded only if nobody holds it already.
pub fn decode_shared(row: &[u8]) -> Result<Arc<Table>, Malformed> {
    static DECODED: LazyLock<Mutex<Decoded>> = LazyLock::new(Mutex::default);
    let Decoded { by_row, hasher, entries_max } = &mut *DECODED.lock();
    let digest = [0_u8, 1].map(|half| hasher.hash_one((half, row)));
    if let Some(table) = by_row.get(&digest).and_then(Weak::upgrade) {
        return Ok(table);
    }
    let table = Arc::new(Table::from_catalog_row(row)?);
    by_row.insert(digest, Arc::downgrade(&table));
    if by_row.len() > *entries_max {
        by_row.retain(|_, table| table.strong_count() > 0);
        *entries_max = 2 * by_row.len();
    }
    Ok(table)
}
