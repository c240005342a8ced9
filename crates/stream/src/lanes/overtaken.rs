//! Finds the commits that the bulk lane has overtaken on their way to a follower.
//!
//! Two connections that both have more to send share a full link equally, however short its queue.
//! Commits that need over half of it then fall behind without end, and no round trip shows why. So
//! each receipt says how far the follower has the commit log, and this tells since when the next
//! commit has been on its way.

use std::collections::VecDeque;

use freshet_types::Lsn;
use tokio::time::Instant;

/// With more, later commits count from a later moment than they might.
const MARKS_MAX: usize = 4096;

/// The commits that have been released, and that the follower is not known to have.
#[derive(Default)]
pub(super) struct CommitsUnderWay {
    /// Positions, each with a moment by which it had been released. Both ascend.
    marks: VecDeque<(Lsn, Instant)>,
}

impl CommitsUnderWay {
    pub fn note_released(&mut self, end: Lsn, now: Instant) {
        if self.marks.len() < MARKS_MAX && self.marks.back().is_none_or(|&(last, _)| last < end) {
            self.marks.push_back((end, now));
        }
    }

    /// Takes a receipt's position, which is `None` if the follower has no room for commits. Returns a
    /// moment by which the first commit that it waits for had been released, if there is one.
    pub fn awaited_since(&mut self, received: Option<Lsn>) -> Option<Instant> {
        let arrived = self.marks.partition_point(|&(end, _)| received.is_none_or(|received| end <= received));
        self.marks.drain(..arrived);
        self.marks.front().map(|&(_, at)| at)
    }
}
