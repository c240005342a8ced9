//! Lets a read of a hot row stop at the memtables.
//!
//! A hot row has versions in every file, and a seek pays for each. But versions are written in any
//! order, so one in a memtable is not always the newest. It is if its position is above the
//! *flush boundary*: the highest position that had been written when the last flush began.

use std::sync::atomic::{AtomicU64, Ordering};

use freshet_types::Lsn;

#[derive(Default)]
pub struct FlushBoundary {
    written: AtomicU64,
    level: AtomicU64,
}

impl FlushBoundary {
    pub fn before_write(&self, highest: Lsn) {
        self.written.fetch_max(highest.0, Ordering::SeqCst);
    }

    pub fn before_flush(&self) {
        self.level.fetch_max(self.written.load(Ordering::SeqCst), Ordering::SeqCst);
    }

    /// The memtables of any cursor opened before this call hold every version above it.
    pub fn level(&self) -> Lsn {
        Lsn(self.level.load(Ordering::SeqCst))
    }
}
