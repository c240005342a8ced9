//! Keeps position order equal to commit order for every key, which the store relies on.
//!
//! PostgreSQL logs an inserted row before it checks that the key is free. Meanwhile another transaction
//! can delete the key's old row and commit. That delete is logged later but commits first; given the
//! higher position, it would hide the insert for ever.
//!
//! For a statement that inserts row by row, the translator prevents this: it never places a transaction's
//! latest change, and by the time that another follows, the deleter's commit has been sent. COPY, however,
//! logs up to a thousand rows before it checks any. So the keys of the last inserts that were placed are
//! kept here. If one is deleted, the session ends with the deleter's commit, and the next receives the
//! inserter again, above it.
//!
//! The sender tells of a rollback late or never, and others may insert and delete its keys meanwhile. So the
//! source is asked first. A COPY that has really been overtaken is still its transaction's latest statement, so
//! there is nothing to send again if the latest has been rolled back.

use freshet_types::change::positioned;
use freshet_types::{Lsn, Op};
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::pgoutput::SourceXid;

/// No fewer than the rows that COPY buffers.
const UNCHECKED_ROWS_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Races {
    /// For each open transaction, two generations of hashes. The older is full.
    inserts: FxHashMap<SourceXid, [FxHashSet<u64>; 2]>,
    /// Pairs of a deleter and the inserter that it has overtaken.
    overtakings: FxHashSet<(SourceXid, SourceXid)>,
}

impl Races {
    /// The changes are being placed.
    pub fn note_inserts(&mut self, inserter: SourceXid, changes: &[u8]) {
        for key in keys(changes, Op::Insert) {
            let [newer, older] = self.inserts.entry(inserter).or_default();
            if newer.len() == UNCHECKED_ROWS_MAX {
                std::mem::swap(newer, older);
                newer.clear();
            }
            newer.insert(key);
        }
    }

    /// The changes are being placed.
    pub fn note_deletes(&mut self, deleter: SourceXid, changes: &[u8]) {
        let overtaken = self.overtaken_by(deleter, changes);
        self.overtakings.extend(overtaken.into_iter().map(|inserter| (deleter, inserter)));
    }

    /// The inserters that it seems to have overtaken, with these changes or those that have been placed.
    pub fn overtaken_by(&self, deleter: SourceXid, changes: &[u8]) -> FxHashSet<SourceXid> {
        let mut overtaken: FxHashSet<_> =
            self.overtakings.iter().filter(|&&(by, _)| by == deleter).map(|&(_, inserter)| inserter).collect();
        let others = || self.inserts.iter().filter(|&(&inserter, _)| inserter != deleter);
        if others().next().is_some() {
            for key in keys(changes, Op::Delete) {
                let holders = others().filter(|(_, recent)| recent.iter().any(|keys| keys.contains(&key)));
                overtaken.extend(holders.map(|(&inserter, _)| inserter));
            }
        }
        overtaken
    }

    /// Its latest statement has been rolled back.
    pub fn forget_inserts(&mut self, inserter: SourceXid) {
        self.inserts.remove(&inserter);
        self.overtakings.retain(|&(_, overtaken)| overtaken != inserter);
    }

    /// Forgets a transaction that has ended, and returns whether it overtook one that is still open.
    pub fn end(&mut self, ended: SourceXid) -> bool {
        self.inserts.remove(&ended);
        let has_overtaken = self.overtakings.iter().any(|&(deleter, _)| deleter == ended);
        self.overtakings.retain(|&(deleter, inserter)| deleter != ended && inserter != ended);
        has_overtaken
    }
}

fn keys(changes: &[u8], op: Op) -> impl Iterator<Item = u64> {
    let changes = positioned(Lsn::ZERO, changes).flatten().map(|(_, change)| change);
    changes.filter(move |change| change.op == op).map(|change| xxh3_64_with_seed(change.key, change.table.0))
}
