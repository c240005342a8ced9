//! Notices when migrations commit faster than the decoder can follow them one by one.
//!
//! Some definitions are sent whole at each change: all roles, a parent with all its partitions, and the list of
//! namesakes. A script that adds thousands, each in a commit, so costs by the square of their number. A session that
//! has no checkpoint reads the catalog once, and takes them all as one change. So the session and its checkpoints are ended.
//!
//! Other migrations send little, but take longer to judge than to run. If those go on without end, so would the lag.
//! So a session also ends once it has long spent most of its time on migrations, and has fallen further behind.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

use crate::{Interruption, Result};

/// A stream that is less late than this is left to catch up.
const LAG_MIN: Duration = Duration::from_secs(2);
/// Definitions are held against the WAL that has caused them whenever they come to so many bytes.
const WEIGHED_BYTES: u64 = 2 << 20;
const BYTES_PER_WAL_BYTE_MAX: u64 = 2;
/// Fewer changes of the catalog are no flood, however large the rows that came between them.
const CHANGES_MIN: u64 = 64;
/// The distance from the source's end is compared over this time.
const TREND_PERIOD: Duration = Duration::from_secs(15);

/// A step of the translator that has changed the catalog.
pub(super) struct Migrating {
    pub changes: u64,
    pub sent_bytes: u64,
    pub during: Range<Instant>,
    /// How much more WAL the source is known to have.
    pub behind_bytes: u64,
}

/// The steps that have changed the catalog since some moment at which the stream was late.
struct Trend {
    since: Instant,
    behind_bytes: u64,
    took: Duration,
    changes: u64,
}

/// What has been translated since the stream was last current, or last weighed.
pub(super) struct FloodWatch {
    current_at: Instant,
    wal_bytes: u64,
    sent_bytes: u64,
    changes: u64,
    trend: Option<Trend>,
}

impl FloodWatch {
    /// For a stream that has every commit from before this moment.
    pub fn since(current_at: Instant) -> FloodWatch {
        FloodWatch { current_at, wal_bytes: 0, sent_bytes: 0, changes: 0, trend: None }
    }

    /// The stream now has every commit from before this moment.
    pub fn note_current(&mut self, at: Instant) {
        self.current_at = at;
        if at.elapsed() < LAG_MIN {
            *self = FloodWatch::since(at);
        }
    }

    /// The translator has been given so much more WAL.
    pub fn note_wal(&mut self, bytes: usize) {
        self.wal_bytes += bytes as u64;
    }

    /// Notes a step. Fails amid a flood.
    pub fn check(&mut self, step: Migrating) -> Result<()> {
        let is_late = step.during.end.saturating_duration_since(self.current_at) > LAG_MIN;
        let (sends_too_much, falls_behind) = (self.weigh(&step), is_late && self.falls_behind(&step));
        match is_late && sends_too_much || falls_behind {
            true => Err(Interruption::Reconnect(
                "its migrations come too fast to follow one by one, so its catalog is read anew".into(),
            )),
            false => Ok(()),
        }
    }

    /// Whether the definitions have proved to be far larger than the WAL that has caused them.
    fn weigh(&mut self, step: &Migrating) -> bool {
        (self.changes, self.sent_bytes) = (self.changes + step.changes, self.sent_bytes + step.sent_bytes);
        if self.sent_bytes < WEIGHED_BYTES || self.changes < CHANGES_MIN {
            return false;
        }
        let is_too_much = self.sent_bytes > BYTES_PER_WAL_BYTE_MAX * self.wal_bytes;
        (self.wal_bytes, self.sent_bytes, self.changes) = (0, 0, 0);
        is_too_much
    }

    /// Whether a period has just ended that migrations have mostly filled, and in which the source has drawn ahead.
    fn falls_behind(&mut self, &Migrating { changes, ref during, behind_bytes, .. }: &Migrating) -> bool {
        let first = Trend { since: during.end, behind_bytes, took: Duration::ZERO, changes: 0 };
        let Some(trend) = &mut self.trend else {
            self.trend = Some(first);
            return false;
        };
        (trend.took, trend.changes) = (trend.took + (during.end - during.start), trend.changes + changes);
        let lasted = during.end - trend.since;
        if lasted < TREND_PERIOD {
            return false;
        }
        let trend = std::mem::replace(trend, first);
        trend.took > lasted / 2 && trend.changes >= CHANGES_MIN && behind_bytes > trend.behind_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays a minute of ten steps a second that send almost nothing. Returns the second in which the session ends.
    fn ends_at(step_ms: u64, behind_bytes: impl Fn(u64) -> u64) -> Option<u64> {
        let start = Instant::now();
        let (mut watch, at) = (FloodWatch::since(start), |ms| start + Duration::from_millis(ms));
        let step = |n: u64| Migrating {
            changes: 10,
            sent_bytes: 100,
            during: at(n * 100)..at(n * 100 + step_ms),
            behind_bytes: behind_bytes(n),
        };
        (0..600).find(|&n| watch.check(step(n)).is_err()).map(|n| n / 10)
    }

    #[test]
    fn migrations_that_fill_the_time_while_the_source_draws_ahead_end_the_session() {
        assert_eq!(ends_at(90, |n| n * 1000), Some(17));
    }

    #[test]
    fn a_backlog_that_shrinks_or_that_rows_have_caused_is_left_to_the_session() {
        assert_eq!([ends_at(90, |n| 600_000 - n * 1000), ends_at(10, |n| n * 1000)], [None, None]);
    }
}
