//! Finds a savepoint that `pgoutput` streams as if it were a transaction of its own.
//!
//! The sender learns a savepoint's parent from its first record. A `pg_switch_wal()` that has nothing to do counts as that record, and
//! writes none. The savepoint's blocks then go out under its own id, and no commit ever comes for them.
//!
//! A snapshot lists only whole transactions. So a stream that some reading has listed is sound. Any other counts as ended for the first
//! reading that has seen a later id end, and is an *orphan* if the sender passes that reading and leaves it open.
//!
//! Until then, a commit of an earlier id may be its parent's, and replicas do not show that. This is for one reading at most, and only
//! beside a job that was too short to be listed. A standby lists nothing, so behind one the parent's commit can show for a moment.

use std::collections::VecDeque;

use freshet_types::Lsn;

use crate::pgoutput::SourceXid;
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

struct Stream {
    xid: SourceXid,
    /// Of the first sighting for which it had ended.
    ended_by: Option<Lsn>,
    holds_commits: bool,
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

    /// The first that can tell of this id.
    fn first_beyond(&self, xid: SourceXid) -> Option<&Sighting> {
        self.queue.get(self.queue.partition_point(|it| !precedes(xid, it.snapshot.next as SourceXid)))
    }
}

impl Unlisted {
    /// A stream has begun with this id.
    pub fn add(&mut self, xid: SourceXid, sightings: &Sightings) {
        self.0.push(Stream { xid, ended_by: None, holds_commits: false });
        self.look(sightings);
    }

    /// Call this whenever there are new sightings.
    pub fn look(&mut self, sightings: &Sightings) {
        self.0.retain_mut(|stream| {
            let Some(sighting) = stream.ended_by.is_none().then(|| sightings.first_beyond(stream.xid)).flatten() else {
                return true;
            };
            (stream.ended_by, stream.holds_commits) = (Some(sighting.until), !sighting.is_of_standby);
            sighting.snapshot.has_ended(stream.xid)
        });
    }

    pub fn remove(&mut self, xid: SourceXid) {
        self.0.retain(|stream| stream.xid != xid);
    }

    /// One that the sender should have ended, now that it has come to `lsn`.
    pub fn overdue(&self, lsn: Lsn) -> Option<SourceXid> {
        self.0.iter().find(|stream| stream.ended_by.is_some_and(|end| end <= lsn)).map(|stream| stream.xid)
    }

    /// If this commit may be that of a stream's parent, the place by which that will be known. Each stream gives it once.
    pub fn doubt_commit(&mut self, xid: SourceXid) -> Option<Lsn> {
        let children = self.0.iter_mut().filter(|stream| stream.holds_commits && precedes(xid, stream.xid));
        children.filter_map(|stream| stream.ended_by.filter(|_| std::mem::take(&mut stream.holds_commits))).max()
    }
}
