//! Notices that appending to the commit log is slow, as on a disk that stalls. Commits are then
//! late by this node's own doing, and its followers would do better elsewhere.

use std::time::Duration;

use tokio::time::Instant;

/// An append that takes this long has stalled.
const STALL_MIN: Duration = Duration::from_millis(250);
/// A disk that stalls again and again lets a little through in between.
const REMEMBERED_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Stalls {
    under_way_since: Option<Instant>,
    last_ended_at: Option<Instant>,
}

impl Stalls {
    pub fn begin_append(&mut self, now: Instant) {
        self.under_way_since = Some(now);
    }

    pub fn end_append(&mut self, now: Instant) {
        if self.under_way_since.take().is_some_and(|since| now - since >= STALL_MIN) {
            self.last_ended_at = Some(now);
        }
    }

    /// Whether an append is stalling, or one has just now.
    pub fn are_current(&self, now: Instant) -> bool {
        self.under_way_since.is_some_and(|since| now - since >= STALL_MIN)
            || self.last_ended_at.is_some_and(|at| now - at < REMEMBERED_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_counts_while_it_lasts_and_through_the_quick_appends_that_follow() {
        let (mut stalls, start) = (Stalls::default(), Instant::now());
        let mut append = |from, to| {
            let [from, to] = [from, to].map(|milliseconds| start + Duration::from_millis(milliseconds));
            stalls.begin_append(from);
            let during = stalls.are_current(to);
            stalls.end_append(to);
            [during, stalls.are_current(to)]
        };
        assert_eq!([append(0, 100), append(100, 600)], [[false; 2], [true; 2]]);
        assert_eq!([append(600, 601), append(2700, 2701)], [[true; 2], [false; 2]]);
    }
}
