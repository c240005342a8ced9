//! The subtransactions whose first records a session's cursor has not taken.
//!
//! Only the first record of a subtransaction names its transaction (`XLogRecordAssemble`), and any
//! later one may change the catalog. So a checkpoint lists those that were open.

use rustc_hash::FxHashMap;

use crate::pgoutput::SourceXid;

#[derive(Default)]
pub(super) struct Subtransactions {
    tops: FxHashMap<SourceXid, SourceXid>,
    by_top: FxHashMap<SourceXid, Vec<SourceXid>>,
}

impl Subtransactions {
    pub fn add(&mut self, subxid: SourceXid, top: SourceXid) {
        if self.tops.insert(subxid, top).is_none() {
            self.by_top.entry(top).or_default().push(subxid);
        }
    }

    pub fn top_of(&self, subxid: SourceXid) -> Option<SourceXid> {
        self.tops.get(&subxid).copied()
    }

    /// Each subtransaction, with its transaction.
    pub fn iter(&self) -> impl Iterator<Item = (SourceXid, SourceXid)> {
        self.tops.iter().map(|(&subxid, &top)| (subxid, top))
    }

    /// Forgets those of a transaction that has ended.
    #[inline]
    pub fn end(&mut self, top: SourceXid) {
        if !self.by_top.is_empty() {
            self.by_top.remove(&top).iter().flatten().for_each(|subxid| _ = self.tops.remove(subxid));
        }
    }

    /// Forgets those of the transactions for which `is_lost` holds.
    pub fn end_all(&mut self, is_lost: impl Fn(SourceXid) -> bool) {
        self.tops.retain(|_, top| !is_lost(*top));
        self.by_top.retain(|&top, _| !is_lost(top));
    }
}
