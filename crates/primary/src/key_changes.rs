//! Whether any transaction has changed a row's key lately. If none has, no locker needs to follow a row to a new key.

use std::sync::atomic::{AtomicU64, Ordering};

use freshet_types::Lsn;

#[derive(Default)]
pub struct KeyChanges {
    open_transactions: AtomicU64,
    /// At or after the commit of every such transaction that has ended.
    last_end: AtomicU64,
}

impl KeyChanges {
    pub fn note_begun(&self) {
        self.open_transactions.fetch_add(1, Ordering::SeqCst);
    }

    pub fn note_ended(&self, wal_end: Lsn) {
        self.last_end.fetch_max(wal_end.0, Ordering::SeqCst);
        self.open_transactions.fetch_sub(1, Ordering::SeqCst);
    }

    /// Whether such a transaction is open, or has ended at a position that `is_unseen`.
    pub fn any_after(&self, is_unseen: impl FnOnce(Lsn) -> bool) -> bool {
        self.open_transactions.load(Ordering::SeqCst) > 0 || is_unseen(Lsn(self.last_end.load(Ordering::SeqCst)))
    }
}
