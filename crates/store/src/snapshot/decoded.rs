//! One decoded copy of each table definition, so that old snapshots and listings of the catalog keep none of their own.

use std::sync::{Arc, LazyLock, Weak};

use freshet_types::{Malformed, Table};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// The definitions that are in use anywhere in this process, by their catalog rows.
#[derive(Default)]
struct Decoded {
    by_row: FxHashMap<Box<[u8]>, Weak<Table>>,
    /// The bytes of rows that may be added before the unused ones are dropped.
    bytes_left: usize,
}

/// The definition in a catalog row. It is decoded only if nobody holds it already.
pub fn decode_shared(row: &[u8]) -> Result<Arc<Table>, Malformed> {
    static DECODED: LazyLock<Mutex<Decoded>> = LazyLock::new(Mutex::default);
    let Decoded { by_row, bytes_left } = &mut *DECODED.lock();
    if let Some(table) = by_row.get(row).and_then(Weak::upgrade) {
        return Ok(table);
    }
    let table = Arc::new(Table::from_catalog_row(row)?);
    by_row.insert(row.into(), Arc::downgrade(&table));
    *bytes_left = bytes_left.checked_sub(row.len()).unwrap_or_else(|| {
        by_row.retain(|_, table| table.strong_count() > 0);
        by_row.keys().map(|row| row.len()).sum()
    });
    Ok(table)
}
