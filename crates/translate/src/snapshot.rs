//! Which of the source's transactions a query or a copy has seen.

use std::ops::RangeInclusive;

use freshet_types::Lsn;
use serde::Deserialize;

use super::pgoutput::SourceXid;

/// Which of the source's transactions a query could see.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct SourceSnapshot {
    /// No transaction with this id or a later one had ended.
    pub next: u64,
    pub running: Vec<u64>,
}

impl SourceSnapshot {
    /// The stream has only the low half of an id.
    pub fn has_ended(&self, xid: SourceXid) -> bool {
        precedes(xid, self.next as SourceXid) && self.running.iter().all(|&running| running as SourceXid != xid)
    }

    /// Whether every transaction that had ended for the other has ended for this one too.
    pub fn sees_all_of(&self, other: &SourceSnapshot) -> bool {
        self.next >= other.next && self.running.iter().all(|xid| *xid >= other.next || other.running.contains(xid))
    }
}

/// The transaction ids from `start` on and before `end`.
#[derive(Clone, Copy, Debug, Default)]
pub struct XidRange {
    pub start: u64,
    pub end: u64,
}

impl XidRange {
    /// The catalog has only the low half of an id, so one from before a wraparound may be taken for these.
    pub(crate) fn contains(self, xid: SourceXid) -> bool {
        u64::from(xid.wrapping_sub(self.start as SourceXid)) < self.end.saturating_sub(self.start)
    }
}

/// Which transactions a copy sees.
#[derive(Clone)]
pub enum CopySnapshot {
    OnPrimary(SourceSnapshot),
    /// A standby does not list those that are running. But it shows commits in the order of the WAL, and its replay
    /// was between these two places.
    OnStandby {
        before: Lsn,
        after: Lsn,
        /// All earlier transactions had ended.
        oldest: SourceXid,
        /// Neither this one had, nor any later.
        next: SourceXid,
    },
}

impl CopySnapshot {
    /// All earlier transactions had ended.
    pub(crate) fn oldest(&self) -> SourceXid {
        match *self {
            CopySnapshot::OnPrimary(ref it) => it.running.iter().copied().fold(it.next, u64::min) as SourceXid,
            CopySnapshot::OnStandby { oldest, .. } => oldest,
        }
    }

    /// `None` if that cannot be told. The transaction's commit record starts somewhere in this part of the source's WAL.
    pub fn sees(&self, xid: SourceXid, commit_start: RangeInclusive<Lsn>) -> Option<bool> {
        let (before, after, oldest, next) = match *self {
            CopySnapshot::OnPrimary(ref snapshot) => return Some(snapshot.has_ended(xid)),
            CopySnapshot::OnStandby { before, after, oldest, next } => (before, after, oldest, next),
        };
        let is_seen = precedes(xid, oldest) || *commit_start.end() < before;
        let is_unseen = !precedes(xid, next) || *commit_start.start() > after;
        (is_seen != is_unseen).then_some(is_seen)
    }
}

/// The transaction that began last, of two or of one.
pub(super) fn later(one: Option<SourceXid>, other: SourceXid) -> SourceXid {
    one.filter(|&one| precedes(other, one)).unwrap_or(other)
}

/// Whether one transaction began before the other. Ids wrap around.
pub(super) fn precedes(xid: SourceXid, other: SourceXid) -> bool {
    (xid.wrapping_sub(other) as i32) < 0
}
