//! The large transactions that are open in the store. A version there names only an id; this is how
//! a locker that meets one finds out whom to wait for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use freshet_net::status::TransactionStatus;
use freshet_types::{Lsn, TableId, Xid};
use parking_lot::{Mutex, RwLock};

use crate::footprints::Extents;
use crate::locks::Locker;
use crate::watermark::Watermark;

pub struct Large {
    pub xid: Xid,
    pub locker: Arc<Locker>,
    /// The end of its last cut that the store has applied. Closed once the store knows how it ended.
    pub freed: Watermark,
    /// Where `freed` is bound to get without its session's doing any more.
    freeing: Mutex<Lsn>,
    pub extents: Mutex<Extents>,
    pub status: Mutex<TransactionStatus>,
}

impl Large {
    /// Its session has logged a cut that ends `at`, or (with `Lsn::MAX`) the transaction's end.
    pub fn let_go(&self, at: Lsn) {
        *self.freeing.lock() = at;
    }

    /// Whether it may have let go of a row since the store had `applied` that much, even if the store
    /// does not show that yet.
    pub fn has_let_go_since(&self, applied: Lsn) -> bool {
        *self.freeing.lock() > applied
    }

    pub async fn frees_after(&self, applied: Lsn) {
        let _ = self.freed.reached(applied + 1).await;
    }
}

#[derive(Default)]
pub struct LargeTransactions {
    open: RwLock<BTreeMap<Xid, Arc<Large>>>,
    /// The end of the last one to end, which stands for the extents of all that have.
    last_end: AtomicU64,
}

impl LargeTransactions {
    pub fn insert(&self, xid: Xid, locker: Arc<Locker>) -> Arc<Large> {
        let status = Mutex::new(TransactionStatus::begun(xid));
        let (freed, freeing) = (Watermark::new(Lsn::ZERO), Mutex::new(Lsn::ZERO));
        let large = Arc::new(Large { xid, locker, freed, freeing, extents: Mutex::default(), status });
        self.open.write().insert(xid, large.clone());
        large
    }

    pub fn get(&self, xid: Xid) -> Option<Arc<Large>> {
        self.open.read().get(&xid).cloned()
    }

    pub fn note_cut(&self, xid: Xid, end: Lsn) {
        self.get(xid).expect("a cut comes before its transaction's end").freed.advance(end);
    }

    /// Whether the store may have a large transaction's version between two keys that a locker would
    /// have to heed, though its view at `seen` showed it the rows as they are.
    pub fn may_have_touched(&self, table: TableId, keys: [&[u8]; 2], seen: Lsn, own: Option<Xid>) -> bool {
        let overlaps = |large: &Arc<Large>| {
            let extents = large.extents.lock();
            let extent = if Some(large.xid) == own { &extents.added_or_removed } else { &extents.changed };
            extent.overlaps(table, keys)
        };
        let is_open_there = self.open.read().values().any(overlaps);
        is_open_there || self.last_end.load(Ordering::SeqCst) > seen.0
    }

    pub fn note_end(&self, xid: Xid, end: Lsn) {
        self.last_end.store(end.0, Ordering::SeqCst);
        let large = self.open.write().remove(&xid);
        large.expect("a transaction ends once").freed.close();
    }

    pub fn status(&self) -> Vec<TransactionStatus> {
        self.open.read().values().map(|large| *large.status.lock()).collect()
    }
}
