//! How much may wait to be applied.
//!
//! Nothing is applied while a base backup is copied, and the upstream does not keep its log for us. So all that arrives
//! meanwhile is kept, as far as disk and memory allow, and the limit counts from there. It comes down with the backlog, so
//! that a replica which is catching up never stops its lanes, and one that is falling behind does.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[derive(Default)]
pub(crate) struct BacklogLimit {
    /// The least that has waited since the copy.
    excused_bytes: AtomicU64,
}

impl BacklogLimit {
    pub fn excuse(&self, backlog_bytes: u64) {
        self.excused_bytes.store(backlog_bytes, Relaxed);
    }

    pub fn admits(&self, backlog_bytes: u64, bytes_max: u64) -> bool {
        backlog_bytes.saturating_sub(self.excused_bytes.fetch_min(backlog_bytes, Relaxed)) < bytes_max
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lanes_stay_open_after_a_copy_for_as_long_as_the_backlog_shrinks() {
        let limit = BacklogLimit::default();
        assert!(!limit.admits(10, 10));
        limit.excuse(100);
        let story = [(109, true), (110, false), (50, true), (60, false), (0, true), (10, false)];
        assert_eq!(story.map(|(backlog, _)| (backlog, limit.admits(backlog, 10))), story);
    }
}
