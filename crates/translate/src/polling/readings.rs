//! What has been read of the source's catalog, and where that lies in the stream.
//!
//! The catalog can be read only as it is now, and the stream is always behind. So each reading is kept with the
//! moment at which it was taken. When two readings differ, the DDL lies somewhere between their moments.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::ops::RangeInclusive;
use std::sync::Arc;

use freshet_types::Lsn;
use freshet_types::overrides::Overrides;
use freshet_types::rights::RightsChange;

use super::orphans::Sightings;
use crate::access_paths::AccessPaths;
use crate::catalog::Replicated;
use crate::catalog_change::OverridesChange;
use crate::lineage::Landmark;
use crate::pgoutput::{Oid, SourceXid};
use crate::schema::TableSchema;
use crate::snapshot::{SourceSnapshot, precedes};

/// Beyond this many, further changes are merged into the last, which proves less.
const CHANGES_QUEUED_MAX: usize = 256;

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

/// How two readings differ. It becomes a [`CatalogChange`](crate::CatalogChange) when the stream comes to it.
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
    pub rights: RightsChange,
    pub access_paths: BTreeMap<Oid, Arc<AccessPaths>>,
    /// Nothing but `access_paths` has changed, so no query need wait.
    pub is_of_paths_alone: bool,
    pub circumstances: Circumstances,
}

/// What the schemas of a change do not say, and [the doubts](super::doubts) about `pgoutput` rest on.
#[derive(Default)]
pub struct Circumstances {
    /// No transaction that had a part in it began before this place in the source's WAL.
    pub began_after: Lsn,
    /// Those of its tables whose row type some column holds.
    pub held_row_types: BTreeSet<Oid>,
    /// Those for which, or for whose ancestor, a listing may have come and gone.
    pub may_be_overridden: BTreeSet<Oid>,
    /// Each transaction that was open across it has a lower id.
    pub open_before: u64,
    /// The reading came so late that whole migrations may have come and gone before it.
    pub has_been_away: bool,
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

/// A reading of only those overrides that the physical WAL does not give.
pub struct OverridesReading {
    /// From the reading before it. Replicas pass over it only from a commit that may have changed them.
    pub stretch: Stretch,
    /// `None` if they are as before. Of the relations it has only the list of large objects.
    pub overrides: Option<Overrides>,
}

#[derive(Default)]
pub struct Readings {
    /// These take the place of changes and stretches once the catalog comes from the WAL.
    pub of_overrides: Vec<OverridesReading>,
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
    /// Only with `pgoutput`.
    pub sightings: Sightings,
    /// Its history has all the WAL that the readings have come to.
    pub timeline: Option<u32>,
    /// Whether any of the source's row types may hold what is kept off the replicas.
    pub may_have_private_rows: bool,
    /// Stretch after stretch has kept them from showing anything. This alone goes back to the poller.
    pub are_replicas_stuck: bool,
}

impl Readings {
    /// Whether the stream has come to every change that the reading with this number showed.
    pub fn has_reached(&self, reading: u64) -> bool {
        let Readings { changes, latest, .. } = self;
        latest.number >= reading && changes.front().is_none_or(|change| change.since.number >= reading)
    }

    /// Every schema of the table that is known, the likeliest for the stream's next row first.
    pub fn schemas<'a>(&'a self, table: &'a Replicated) -> Vec<&'a TableSchema> {
        let earlier = table.transition.as_ref().and_then(|transition| transition.from.as_ref());
        let later = self.changes.iter().filter_map(|change| change.schemas.get(&table.schema.oid)?.as_ref());
        [&table.schema].into_iter().chain(earlier).chain(later).collect()
    }

    pub fn push(&mut self, change: SchemaChange) {
        let is_full = self.changes.len() >= CHANGES_QUEUED_MAX;
        match self.changes.back_mut().filter(|_| is_full) {
            Some(last) => {
                last.until = change.until;
                last.landmark = change.landmark.or(last.landmark.take());
                last.schemas.extend(change.schemas);
                last.rights.extend(change.rights);
                last.access_paths.extend(change.access_paths);
                last.is_of_paths_alone &= change.is_of_paths_alone;
                let (merged, later) = (&mut last.circumstances, change.circumstances);
                merged.began_after = merged.began_after.min(later.began_after);
                merged.open_before = later.open_before;
                merged.has_been_away |= later.has_been_away;
                merged.held_row_types.extend(later.held_row_types);
                merged.may_be_overridden.extend(later.may_be_overridden);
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
        self.sightings.take_from(&mut newer.sightings);
        self.timeline = newer.timeline;
        self.may_have_private_rows = newer.may_have_private_rows;
        newer.are_replicas_stuck = self.are_replicas_stuck;
    }
}
