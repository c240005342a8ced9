//! Tells whether a node's disk holds up its commit log. A write goes only to the cache, but the system makes it wait while the disk stalls.
//!
//! Time within a write adds to a debt, and all time pays some of it off. So one long write shows, and so do many slow ones
//! with little else between them. A node that catches up as fast as its link allows spends far less of its time there.

use std::time::Duration;

use tokio::time::Instant;

/// The debt grows while writes take more than this part of the time.
const BUSY_SHARE: f64 = 0.8;
/// One write of a quarter of a second comes to this much.
const STALLED_DEBT: Duration = Duration::from_millis(50);
/// A stall is forgotten within a second of its end.
const DEBT_MAX: Duration = Duration::from_millis(800);

pub(crate) struct LogWrites {
    is_writing: bool,
    debt: Duration,
    as_of: Instant,
}

impl LogWrites {
    pub fn new(now: Instant) -> LogWrites {
        LogWrites { is_writing: false, debt: Duration::ZERO, as_of: now }
    }

    /// A write begins, or ends.
    pub fn note(&mut self, is_writing: bool, now: Instant) {
        *self = LogWrites { is_writing, debt: self.debt_at(now), as_of: now };
    }

    pub fn are_stalled(&self, now: Instant) -> bool {
        self.debt_at(now) > STALLED_DEBT
    }

    fn debt_at(&self, now: Instant) -> Duration {
        let elapsed = now.saturating_duration_since(self.as_of);
        let added = if self.is_writing { elapsed } else { Duration::ZERO };
        (self.debt + added).saturating_sub(elapsed.mul_f64(BUSY_SHARE)).min(DEBT_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each write and the pause after it, in milliseconds.
    fn is_stalled_after(writes: &[(u64, u64)]) -> bool {
        let mut now = Instant::now();
        let mut log = LogWrites::new(now);
        for (is_writing, milliseconds) in writes.iter().flat_map(|&(write, pause)| [(true, write), (false, pause)]) {
            log.note(is_writing, now);
            now += Duration::from_millis(milliseconds);
        }
        log.are_stalled(now)
    }

    #[test]
    fn one_long_write_or_many_slow_ones_are_a_stall_and_a_busy_log_is_not() {
        assert!(is_stalled_after(&[(300, 0)]) && is_stalled_after(&[(20, 1); 50]));
        assert!(!is_stalled_after(&[(100, 0)]) && !is_stalled_after(&[(2, 1); 5000]));
        assert!(is_stalled_after(&[(60_000, 500)]) && !is_stalled_after(&[(60_000, 1000)]));
    }
}
