//! Compresses runs of changes, and the catalog's small parts, with zstd.
//!
//! Each thread keeps its contexts. To make one asks the processor for its features, which in a
//! virtual machine takes many times as long as to decompress a table's columns.

use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};

const LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(LEVEL).expect("zstd accepts this level"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// One frame, which says how much it holds.
pub fn compress(plain: &[u8]) -> Vec<u8> {
    COMPRESSOR.with_borrow_mut(|it| it.compress(plain)).expect("compression into memory")
}

/// `None` if the bytes are damaged, or hold more than `plain_bytes`.
pub fn decompress(compressed: &[u8], plain_bytes: usize) -> Option<Vec<u8>> {
    DECOMPRESSOR.with_borrow_mut(|it| it.decompress(compressed, plain_bytes)).ok()
}
