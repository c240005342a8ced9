//! The spool table lists the large transactions that a node holds a spool for, and how each has ended.
//!
//! Invariant: every transaction that is open at `received` is listed. So one that began before
//! `received` and is not listed has ended, and a late chunk of it is discarded. The bulk lane may
//! also run ahead, and list a transaction before its `Begin` arrives.
//!
//! Invariant: every transaction that committed after `floor` is listed.

use std::collections::{BTreeMap, VecDeque, vec_deque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_types::{Located, Lsn, Progress, Xid};
use tokio::time::Instant;

use crate::Spool;

/// How long a finished spool may exceed the cap for a connected follower that is still fetching it.
const GRACE: Duration = Duration::from_secs(60);
/// The least that a spool counts for against the cap, which bounds their number.
const SPOOL_BYTES_MIN: u64 = 64 << 10;
/// What a spool takes of the memory beside its index, with its part of a checkpoint.
pub(crate) const SPOOL_MEMORY_BYTES: u64 = 1 << 10;
/// Finished spools have this part of the node's memory,
const MEMORY_SHARE: u64 = 16;
/// or this much. Only a simulation's budget is small enough for that.
const MEMORY_BYTES_MIN: u64 = 4_000_000;

/// A feed that has missed more appends looks at every open spool.
const APPENDS_KEPT: usize = 4096;

/// What finished spools may take. Twice as much is allowed for a reader that is behind.
pub(crate) fn memory_cap(node_memory_bytes: u64) -> u64 {
    (node_memory_bytes / MEMORY_SHARE).max(MEMORY_BYTES_MIN)
}

pub(crate) struct SpoolTable {
    /// The end of the commit log.
    pub received: Lsn,
    pub floor: Lsn,
    pub open: BTreeMap<Xid, Arc<Spool>>,
    /// In commit order.
    pub committed: VecDeque<Committed>,
    /// Aborted or dropped, and waiting for a checkpoint that no longer lists them.
    pub discarded: Vec<Arc<Spool>>,
    /// How many appends there have been, and whose spools had the latest.
    appends: u64,
    appended: VecDeque<Xid>,
    /// See [`SpoolTable::spooled`].
    spooled: Completeness,
    /// See [`SpoolTable::synced`].
    synced: Completeness,
}

/// How far the open transactions' spools are known to be complete, by the commit log's `Running` records.
#[derive(Default)]
struct Completeness {
    through: Lsn,
    /// A later record: its position, and how far it says that each spool goes.
    awaited: Option<(Lsn, BTreeMap<Xid, Lsn>)>,
}

impl Completeness {
    /// `held` says how far a spool goes here.
    fn advance(mut self, table: &SpoolTable, held: impl Fn(&Spool) -> Lsn) -> Completeness {
        if let Some((at, logged)) = &self.awaited
            && table.unfinished(*at).all(|it| logged.get(&it.xid()).is_none_or(|&end| held(it) >= end))
        {
            (self.through, self.awaited) = (*at, None);
        }
        self
    }
}

#[derive(Clone)]
pub(crate) struct Committed {
    pub at: Lsn,
    pub last: Progress,
    pub spool: Arc<Spool>,
    pub since: Instant,
}

impl Committed {
    pub fn is_whole(&self) -> bool {
        self.spool.progress().through >= self.last.through
    }

    fn charge(&self) -> u64 {
        self.spool.stored_bytes().max(SPOOL_BYTES_MIN)
    }

    pub fn memory_bytes(&self) -> u64 {
        SPOOL_MEMORY_BYTES + self.spool.index_bytes()
    }
}

/// Who still needs finished spools. Each needs those that committed after its position.
pub(crate) struct Needs {
    /// This node's own recovery. Never overruled.
    pub own: Lsn,
    /// The slowest connected follower.
    pub followers: Lsn,
    /// The start of the commit log: nobody before it can be served anyway.
    pub log_start: Lsn,
}

impl SpoolTable {
    pub fn new(received: Lsn, floor: Lsn) -> SpoolTable {
        let (open, committed, discarded, spooled, synced) = Default::default();
        SpoolTable {
            received,
            floor,
            open,
            committed,
            discarded,
            appends: 0,
            appended: VecDeque::new(),
            spooled,
            synced,
        }
    }

    /// Call this after each append to a spool.
    pub fn note_append(&mut self, xid: Xid) {
        self.appends += 1;
        self.appended.push_back(xid);
        self.appended.drain(..self.appended.len().saturating_sub(APPENDS_KEPT));
    }

    /// The transactions whose spools may have grown since the last call with this `seen`, which begins as `None`.
    pub fn grown_since(&self, seen: &mut Option<u64>) -> Vec<Xid> {
        let missed = seen.replace(self.appends).map(|seen| (self.appends - seen) as usize);
        match missed.filter(|&missed| missed <= self.appended.len()) {
            Some(missed) => self.appended.iter().rev().take(missed).copied().collect(),
            None => self.open.keys().copied().collect(),
        }
    }

    /// The transaction's spool, which is made if it is new. `None` if it has ended and is gone.
    pub fn spool(&mut self, xid: Xid, make: impl FnOnce() -> Spool) -> Option<Arc<Spool>> {
        if xid.0 >= self.received {
            return Some(self.open.entry(xid).or_insert_with(|| Arc::new(make())).clone());
        }
        let committed = || self.committed_after(xid.0).map(|entry| &entry.spool).rfind(|spool| spool.xid() == xid);
        self.open.get(&xid).or_else(committed).cloned()
    }

    /// Returns false if the transaction is not open.
    pub fn commit(&mut self, xid: Xid, at: Lsn, last: Progress) -> bool {
        let Some(spool) = self.open.remove(&xid) else { return false };
        assert!(self.committed.back().is_none_or(|before| before.at <= at), "commits are listed in their order");
        spool.commit.get_or_init(|| (at, last));
        self.committed.push_back(Committed { at, last, spool, since: Instant::now() });
        true
    }

    /// Notes that an open transaction is part of a table's copy.
    pub fn note_copy(&self, xid: Xid) {
        self.open.get(&xid).inspect(|spool| spool.is_copy.store(true, Relaxed));
    }

    pub fn abort(&mut self, xid: Xid) {
        self.discarded.extend(self.open.remove(&xid));
    }

    pub fn abort_ruled_out(&mut self, by: &Located) {
        self.discarded.extend(self.open.extract_if(.., |&xid, _| by.rules_out(xid)).map(|(_, spool)| spool));
    }

    pub fn note_running(&mut self, at: Lsn, open: &[(Xid, Progress)]) {
        // A spool that has no record yet is never synced.
        let written = || open.iter().filter(|(xid, logged)| logged.through > xid.0);
        for Completeness { awaited, .. } in [&mut self.spooled, &mut self.synced] {
            awaited.get_or_insert_with(|| (at, written().map(|(xid, logged)| (*xid, logged.through)).collect()));
        }
    }

    /// A position at which the spools of all open transactions are known to have been complete.
    pub fn spooled(&mut self) -> Lsn {
        self.spooled = std::mem::take(&mut self.spooled).advance(self, |spool| spool.progress().through);
        self.spooled.through
    }

    /// A position up to which the spools of all open transactions are on the disk.
    pub fn synced(&mut self) -> Lsn {
        self.synced = std::mem::take(&mut self.synced).advance(self, Spool::synced);
        self.synced.through
    }

    /// How far the commit log goes before a commit whose spool is still arriving.
    pub fn whole(&self) -> Lsn {
        let partial = self.committed.iter().find(|committed| !committed.is_whole());
        partial.map_or(self.received, |committed| Lsn(committed.at.0 - 1))
    }

    pub fn committed_after(&self, lsn: Lsn) -> vec_deque::Iter<'_, Committed> {
        self.committed.range(self.committed.partition_point(|entry| entry.at <= lsn)..)
    }

    /// The spools of the transactions that have not ended by `lsn`, as far as we know.
    pub fn unfinished(&self, lsn: Lsn) -> impl Iterator<Item = &Arc<Spool>> {
        self.committed_after(lsn).map(|entry| &entry.spool).chain(self.open.values())
    }

    pub fn finished_bytes(&self) -> u64 {
        self.committed.iter().map(Committed::charge).sum()
    }

    /// Drops the oldest finished spools, and then the oldest part of the next, down to `cap` bytes and to their share of the
    /// node's memory. A follower that is behind by more spools than twice that share could list is not waited for.
    pub fn retain(&mut self, cap: u64, node_memory_bytes: u64, needs: &Needs) {
        let memory_cap = memory_cap(node_memory_bytes);
        let (mut bytes, mut memory) =
            (self.finished_bytes(), self.committed.iter().map(Committed::memory_bytes).sum::<u64>());
        while let Some(oldest) = self.committed.front() {
            let is_crowded = self.committed.len() as u64 * SPOOL_MEMORY_BYTES > 2 * memory_cap;
            let awaited = oldest.at > needs.followers && oldest.since.elapsed() < GRACE && !is_crowded;
            let must_go = oldest.at <= needs.log_start || memory > memory_cap;
            if oldest.at > needs.own || awaited || !oldest.is_whole() || (bytes <= cap && !must_go) {
                return;
            }
            (bytes, memory) = (bytes - oldest.charge(), memory - oldest.memory_bytes());
            if !must_go && bytes + SPOOL_BYTES_MIN <= cap {
                return oldest.spool.trim_to(cap - bytes);
            }
            self.floor = self.floor.max(oldest.at);
            self.discarded.extend(self.committed.pop_front().map(|entry| entry.spool));
        }
    }
}
