//! Finds a savepoint that `pgoutput` streams as if it were a transaction of its own.
//!
//! The sender learns a savepoint's parent from its first record. A `pg_switch_wal()` that has nothing to do counts as that record, and
//! writes none. The savepoint's blocks then go out under its own id, and no commit ever comes for them.
//!
//! A snapshot lists only whole transactions. So a stream that some reading has listed is sound. Any other counts as ended for the first
//! reading that has seen a later id end, and is an *orphan* if the sender passes that reading and leaves it open.
//!
//! Until then, a commit of an earlier id may be its parent's, and replicas do not show that. This is for one reading at most, and only
//! beside a job that was too short to be listed. A standby lists nothing. So before such a commit it is asked whether the stream's id has
//! committed, as an orphan's has by then. Either way, replicas go on as soon as the stream's own commit comes.
//!
//! The doubt is stored with the stream's tables, since the next session's sender may start past the parent's commit.

use std::collections::{BTreeSet, VecDeque};

use freshet_types::Lsn;
use rustc_hash::FxHashSet;

use crate::catalog::Catalog;
use crate::pgoutput::{Oid, SourceXid};
use crate::sequencer::Sequencer;
use crate::snapshot::{SourceSnapshot, precedes};

/// Beyond so many ids in all, every other sighting is dropped.
const IDS_MAX: usize = 64 << 10;

/// The transactions as one reading has found them.
pub struct Sighting {
    /// On a standby it ends at the oldest transaction that may be open.
    pub snapshot: SourceSnapshot,
    /// Those that had ended for it have their last records before this place in the source's WAL.
    pub until: Lsn,
    pub is_of_standby: bool,
}

/// Those that the stream has yet to pass, in order, and always the latest.
#[derive(Default)]
pub struct Sightings {
    queue: VecDeque<Sighting>,
    ids: usize,
}

/// The open streams that no reading has listed.
#[derive(Default)]
pub(crate) struct Unlisted(Vec<Stream>);

#[derive(Default)]
struct Stream {
    xid: SourceXid,
    /// Of the first sighting for which it had ended.
    ended_by: Option<Lsn>,
    holds_commits: bool,
    /// A standby has said that it has committed, by `ended_by`.
    has_committed: bool,
    /// A standby has said that it has not, since the messages in hand came.
    is_open: bool,
    /// No reading will ever list it.
    is_in_doubt: bool,
    /// The tables that name it among their [writers](crate::Replicated::unlisted_writers).
    marked: BTreeSet<Oid>,
    written_when_marked: usize,
}

impl Stream {
    fn unmark(&self, log: &mut Sequencer) {
        for &oid in &self.marked {
            log.table_mut(oid).into_iter().for_each(|table| table.unlisted_writers.retain(|&xid| xid != self.xid));
        }
    }
}

impl Sighting {
    fn ids(&self) -> usize {
        1 + self.snapshot.running.len()
    }
}

impl Sightings {
    pub fn push(&mut self, next: Sighting) {
        if self.queue.back().is_some_and(|last| last.snapshot.next == next.snapshot.next) {
            return;
        }
        if self.ids > IDS_MAX {
            self.queue = std::mem::take(&mut self.queue).into_iter().skip(1).step_by(2).collect();
            self.ids = self.queue.iter().map(Sighting::ids).sum();
        }
        self.ids += next.ids();
        self.queue.push_back(next);
    }

    pub(crate) fn take_from(&mut self, newer: &mut Sightings) {
        std::mem::take(newer).queue.into_iter().for_each(|sighting| self.push(sighting));
    }

    pub(crate) fn forget_until(&mut self, passed: Lsn) {
        while self.queue.get(1).is_some_and(|second| second.until <= passed) {
            self.ids -= self.queue.pop_front().map_or(0, |first| first.ids());
        }
    }

    fn are_of_standby(&self) -> bool {
        self.queue.back().is_some_and(|it| it.is_of_standby)
    }

    /// The first that can tell of this id.
    fn first_beyond(&self, xid: SourceXid) -> Option<&Sighting> {
        self.queue.get(self.queue.partition_point(|it| !precedes(xid, it.snapshot.next as SourceXid)))
    }
}

impl Unlisted {
    /// Those that an earlier session has left in doubt. One that is sound will be sent again, or has aborted.
    pub fn recall(catalog: &Catalog) -> Unlisted {
        let mut unlisted = Unlisted::default();
        for (&oid, table) in catalog.tables.iter() {
            table.unlisted_writers.iter().for_each(|&xid| _ = unlisted.add(xid).marked.insert(oid));
        }
        unlisted
    }

    /// A stream has begun with this id.
    pub fn begin(&mut self, log: &mut Sequencer, xid: SourceXid, sightings: &Sightings) {
        self.add(xid);
        self.look(log, sightings);
    }

    fn add(&mut self, xid: SourceXid) -> &mut Stream {
        let place = self.0.iter().position(|stream| stream.xid == xid).unwrap_or_else(|| {
            self.0.push(Stream { xid, ..Stream::default() });
            self.0.len() - 1
        });
        &mut self.0[place]
    }

    /// Call this whenever there are new sightings.
    pub fn look(&mut self, log: &mut Sequencer, sightings: &Sightings) {
        let is_of_standby = sightings.are_of_standby();
        let is_listed = |stream: &mut Stream| {
            stream.is_in_doubt |= is_of_standby;
            let sighting = stream.ended_by.is_none().then(|| sightings.first_beyond(stream.xid)).flatten();
            sighting.is_some_and(|sighting| {
                (stream.ended_by, stream.holds_commits) = (Some(sighting.until), !sighting.is_of_standby);
                stream.is_in_doubt = true;
                !sighting.snapshot.has_ended(stream.xid)
            })
        };
        self.0.extract_if(.., is_listed).for_each(|stream| stream.unmark(log));
    }

    /// Has the tables remember the streams in doubt that have `written` them, for the next session. Call this before the source
    /// position moves, since it may pass a parent's commit that is never sent.
    pub fn mark<'a>(&mut self, log: &mut Sequencer, written: impl Fn(SourceXid) -> Option<&'a FxHashSet<Oid>>) {
        for stream in self.0.iter_mut().filter(|stream| stream.is_in_doubt) {
            let Some(written) = written(stream.xid).filter(|it| it.len() > stream.written_when_marked) else {
                continue;
            };
            stream.written_when_marked = written.len();
            for &oid in written.iter().filter(|&&oid| stream.marked.insert(oid)) {
                log.table_mut(oid).into_iter().for_each(|table| table.unlisted_writers.push(stream.xid));
            }
        }
    }

    /// Forgets a stream, and returns the tables that had been marked for it.
    pub fn remove(&mut self, log: &mut Sequencer, xid: SourceXid) -> BTreeSet<Oid> {
        let Some(stream) = self.0.extract_if(.., |stream| stream.xid == xid).next() else { return BTreeSet::new() };
        stream.unmark(log);
        stream.marked
    }

    /// One that the sender should have ended, now that it has come to `lsn`.
    pub fn overdue(&self, lsn: Lsn) -> Option<SourceXid> {
        self.0.iter().find(|stream| stream.ended_by.is_some_and(|end| end <= lsn)).map(|stream| stream.xid)
    }

    /// The streams whose parent this committing transaction may be, and about which a standby must first be asked.
    pub fn to_ask_about(&self, xid: SourceXid, sightings: &Sightings) -> Vec<SourceXid> {
        let unknown =
            self.0.iter().filter(|stream| precedes(xid, stream.xid) && !stream.has_committed && !stream.is_open);
        if sightings.are_of_standby() { unknown.map(|stream| stream.xid).collect() } else { Vec::new() }
    }

    /// Of the streams that were `asked` about, these had `committed` by a place in the source's WAL.
    pub fn learn_commits(&mut self, asked: &[SourceXid], committed: &[SourceXid], by: Lsn) {
        for stream in self.0.iter_mut().filter(|stream| asked.contains(&stream.xid)) {
            stream.is_open = !committed.contains(&stream.xid);
            if !stream.is_open {
                (stream.ended_by, stream.has_committed, stream.holds_commits) = (Some(by), true, true);
            }
        }
    }

    /// Call this whenever more messages have arrived.
    pub fn forget_open(&mut self) {
        self.0.iter_mut().for_each(|stream| stream.is_open = false);
    }

    /// The streams whose parent this commit may be, each with the place by which that will be known. Each comes once.
    pub fn doubt_commit(&mut self, xid: SourceXid) -> Vec<(SourceXid, Lsn)> {
        let children = self.0.iter_mut().filter(|stream| stream.holds_commits && precedes(xid, stream.xid));
        let take = |stream: &mut Stream| {
            stream.holds_commits = false;
            Some((stream.xid, stream.ended_by?))
        };
        children.filter_map(take).collect()
    }
}
