//! The large transactions that are open in the store. A version there names only an id; this is how
//! a locker that meets one finds out whom to wait for.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_types::status::TransactionStatus;
use freshet_types::{Lsn, Xid};
use parking_lot::{Mutex, RwLock};

use crate::locks::Locker;
use crate::watermark::Watermark;

pub struct Large {
    pub xid: Xid,
    pub locker: Arc<Locker>,
    /// The end of its last cut that the store has applied. Closed once the store has its fate.
    pub freed: Watermark,
    pub status: Mutex<TransactionStatus>,
}

impl Large {
    /// Whether it may have let go of a row since the store had `applied` that much.
    pub fn has_freed_since(&self, applied: Lsn) -> bool {
        self.freed.get() > applied || self.freed.is_closed()
    }

    pub async fn frees_after(&self, applied: Lsn) {
        let _ = self.freed.reached(applied + 1).await;
    }
}

#[derive(Default)]
pub struct LargeTransactions(RwLock<BTreeMap<Xid, Arc<Large>>>);

impl LargeTransactions {
    pub fn insert(&self, xid: Xid, locker: Arc<Locker>) -> Arc<Large> {
        let status = Mutex::new(TransactionStatus { xid, received_bytes: 0, staged_bytes: 0, cut_bytes: 0 });
        let large = Arc::new(Large { xid, locker, freed: Watermark::new(Lsn::ZERO), status });
        self.0.write().insert(xid, large.clone());
        large
    }

    pub fn get(&self, xid: Xid) -> Option<Arc<Large>> {
        self.0.read().get(&xid).cloned()
    }

    pub fn note_cut(&self, xid: Xid, end: Lsn) {
        self.get(xid).expect("a cut comes before its transaction's end").freed.advance(end);
    }

    pub fn note_end(&self, xid: Xid) {
        let large = self.0.write().remove(&xid);
        large.expect("a transaction ends once").freed.close();
    }

    pub fn status(&self) -> Vec<TransactionStatus> {
        self.0.read().values().map(|large| *large.status.lock()).collect()
    }
}
