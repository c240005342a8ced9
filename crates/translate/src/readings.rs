//! What has been read of the source's catalog, and where that lies in the stream.
//!
//! The catalog can be read only as it is now, and the stream is always behind. So each reading is kept with the
//! moment at which it was taken. When two readings differ, the DDL lies somewhere between their moments.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::ops::RangeInclusive;
use std::sync::Arc;

use freshet_types::Lsn;
use freshet_types::overrides::Overrides;
use serde::Deserialize;

use super::access_paths::AccessPaths;
use super::lineage::Landmark;
use super::pgoutput::{Oid, SourceXid};
use super::schema::TableSchema;

/// Beyond this many, further changes are merged into the last, which proves less.
const CHANGES_QUEUED_MAX: usize = 256;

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

/// Which transactions a copy sees.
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

fn precedes(xid: SourceXid, other: SourceXid) -> bool {
    (xid.wrapping_sub(other) as i32) < 0
}

/// When a reading was taken. The default is before everything.
#[derive(Clone, Debug, Default)]
pub struct Moment {
    /// Counts the readings of this session.
    pub number: u64,
    /// The end of the source's WAL just before the snapshot, or less if a standby that must have it does not.
    pub flushed: Lsn,
    pub snapshot: SourceSnapshot,
}

impl Moment {
    /// Whether the reading shows all that came before this commit, and what the transaction did itself. A commit
    /// is sent a little before other sessions can see it.
    pub fn follows(&self, xid: SourceXid, commit_start: Lsn) -> bool {
        commit_start < self.flushed && self.snapshot.has_ended(xid)
    }
}

pub struct SchemaChange {
    /// The last reading that lacked it.
    pub since: Moment,
    /// Every transaction that had a part in it has committed by this place in the source's WAL.
    pub until: Lsn,
    /// Between them and that place, unless nothing is known to have changed.
    pub landmark: Option<Landmark>,
    /// `None` for a table that has been dropped, or is no longer chosen.
    pub schemas: BTreeMap<Oid, Option<TableSchema>>,
    pub overrides: Option<OverridesChange>,
    pub access_paths: BTreeMap<Oid, Arc<AccessPaths>>,
    /// Nothing but `access_paths` has changed, so no query need wait.
    pub is_of_paths_alone: bool,
}

/// A part of the source's WAL, between two readings, in which the catalog may have been unlike either.
#[derive(Clone)]
pub struct Stretch {
    /// The first of the two.
    pub since: Moment,
    /// The second saw no commit from here on.
    pub until: Lsn,
    pub seen: Seen,
    pub sign: Sign,
}

/// That the catalog has changed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sign {
    /// There was word of a change, but no trace of one that bears on replicas.
    Faint,
    Clear,
}

#[derive(Clone)]
pub enum Seen {
    OnPrimary(SourceSnapshot),
    /// Its replay, which shows commits in order, was between these places. Of the transactions that had ended, this one had
    /// begun last.
    OnStandby(RangeInclusive<Lsn>, SourceXid),
}

impl Stretch {
    /// Whether the second reading saw this commit, if that is known.
    pub fn ends_after(&self, xid: SourceXid, commit_start: Lsn) -> Option<bool> {
        match self.seen {
            Seen::OnPrimary(ref snapshot) => Some(snapshot.has_ended(xid)),
            Seen::OnStandby(ref replay, _) if !replay.contains(&commit_start) => Some(commit_start < *replay.start()),
            Seen::OnStandby(_, latest) => (!precedes(xid, latest)).then_some(xid == latest),
        }
    }
}

pub struct OverridesChange {
    /// All that any reading has found in the course of the change.
    pub seen: Overrides,
    pub last: Overrides,
}

impl OverridesChange {
    pub fn to(overrides: Overrides) -> OverridesChange {
        OverridesChange { seen: overrides.clone(), last: overrides }
    }
}

#[derive(Default)]
pub struct Readings {
    /// Those that the stream has yet to come to, in order.
    pub changes: VecDeque<SchemaChange>,
    /// The same. Each change lies in one.
    pub stretches: VecDeque<Stretch>,
    /// With the physical WAL this may be of a mere glance, which vouches for the catalog only up to the next commit that
    /// changes it.
    pub latest: Moment,
    /// Never of a glance.
    pub latest_whole: Moment,
    /// For a change of which only the physical WAL tells.
    pub up_to_latest_whole: Option<Stretch>,
    /// Its history has all the WAL that the readings have come to.
    pub timeline: Option<u32>,
    /// Whether any of the source's row types may hold what is kept off the replicas.
    pub may_have_private_rows: bool,
}

impl Readings {
    pub fn push(&mut self, change: SchemaChange) {
        let is_full = self.changes.len() >= CHANGES_QUEUED_MAX;
        match self.changes.back_mut().filter(|_| is_full) {
            Some(last) => {
                last.until = change.until;
                last.landmark = change.landmark.or(last.landmark.take());
                last.schemas.extend(change.schemas);
                last.access_paths.extend(change.access_paths);
                last.is_of_paths_alone &= change.is_of_paths_alone;
                if let Some(mut later) = change.overrides {
                    last.overrides.take().into_iter().for_each(|earlier| later.seen.extend(earlier.seen));
                    last.overrides = Some(later);
                }
            }
            None => self.changes.push_back(change),
        }
    }

    pub fn push_stretch(&mut self, stretch: Stretch) {
        let is_full = self.stretches.len() >= CHANGES_QUEUED_MAX;
        match self.stretches.back_mut().filter(|_| is_full) {
            Some(last) => {
                *last = Stretch { since: take(&mut last.since), sign: last.sign.max(stretch.sign), ..stretch }
            }
            None => self.stretches.push_back(stretch),
        }
    }

    pub fn take_from(&mut self, newer: &mut Readings) {
        newer.stretches.drain(..).for_each(|stretch| self.push_stretch(stretch));
        self.up_to_latest_whole = newer.up_to_latest_whole.take().or(self.up_to_latest_whole.take());
        newer.changes.drain(..).for_each(|change| self.push(change));
        self.latest.clone_from(&newer.latest);
        self.latest_whole.clone_from(&newer.latest_whole);
        self.timeline = newer.timeline;
        self.may_have_private_rows = newer.may_have_private_rows;
    }
}
