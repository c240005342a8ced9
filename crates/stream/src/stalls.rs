//! Notices that appending to the commit log is slow, as on a disk that stalls. Commits are then
//! late by this node's own doing, and its followers would do better elsewhere.

use std::time::Duration;

use tokio::time::Instant;

/// An append that takes this long has stalled. So have shorter ones that leave hardly any time between them, since Linux
/// holds back a writer for at most 200 ms at a time.
const STALL_MIN: Duration = Duration::from_millis(250);
/// A pause between two appends makes up for this many times its length.
const PAUSE_WORTH: u32 = 4;
/// A disk that stalls again and again lets a little through in between.
const REMEMBERED_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Stalls {
    /// Put back by what was `owed` when the append began.
    under_way_since: Option<Instant>,
    /// The time in appends that no pause had made up for, and when.
    owed: Option<(Duration, Instant)>,
    last_ended_at: Option<Instant>,
}

impl Stalls {
    pub fn begin_append(&mut self, now: Instant) {
        let owed = self.owed.map_or(Duration::ZERO, |(owed, at)| owed.saturating_sub((now - at) * PAUSE_WORTH));
        self.under_way_since = Some(now - owed);
    }

    pub fn end_append(&mut self, now: Instant) {
        let owed = self.under_way_since.take().map_or(Duration::ZERO, |since| now - since);
        self.owed = (owed < STALL_MIN).then_some((owed, now));
        if owed >= STALL_MIN {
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

    #[test]
    fn many_slow_appends_are_a_stall_and_a_busy_log_is_not() {
        let is_stall = |append, pause| {
            let (mut stalls, mut now) = (Stalls::default(), Instant::now());
            for _ in 0..1000 {
                stalls.begin_append(now);
                stalls.end_append(now + Duration::from_millis(append));
                now += Duration::from_millis(append + pause);
            }
            stalls.are_current(now)
        };
        assert_eq!([is_stall(200, 1), is_stall(20, 1), is_stall(3, 1), is_stall(200, 100)], [true, true, false, false]);
    }
}
