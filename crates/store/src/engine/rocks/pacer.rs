//! Pauses all compactions, or holds them together to a rate, by having their threads sleep. RocksDB's own limiter is set
//! for good when the store opens, and would slow flushes too, which every writer needs.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "RocksDB is never simulated")]

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A version costs about as much as this many more bytes of it would.
pub const VERSION_WORK: usize = 256;
/// About half a millisecond's.
pub const PORTION_WORK: usize = 256 << 10;
/// Time that was not used stays good for this long.
const CREDIT_MAX: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Pacer {
    /// The most work a second, and when what has been done is paid for.
    pace: Mutex<Option<(f64, Instant)>>,
    paused_until: Mutex<Option<Instant>>,
}

impl Pacer {
    pub fn set(&self, rate_max: Option<f64>) {
        let mut pace = self.pace.lock();
        *pace = rate_max.map(|rate| (rate, pace.map_or_else(Instant::now, |(_, paid_at)| paid_at)));
    }

    pub fn pause(&self, time: Duration) {
        *self.paused_until.lock() = Some(Instant::now() + time);
    }

    pub fn pay(&self, work: usize) {
        std::thread::sleep(self.delay_after(work, Instant::now()));
    }

    fn delay_after(&self, work: usize, now: Instant) -> Duration {
        let pause = self.paused_until.lock().map_or(Duration::ZERO, |end| end.saturating_duration_since(now));
        let Some((rate, paid_at)) = &mut *self.pace.lock() else { return pause };
        *paid_at = (*paid_at + CREDIT_MAX).max(now) - CREDIT_MAX + Duration::from_secs_f64(work as f64 / *rate);
        paid_at.saturating_duration_since(now).max(pause)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_share_one_rate_until_it_is_lifted() {
        let pacer = Pacer::default();
        pacer.set(Some(100.0));
        let later = Instant::now() + Duration::from_secs(60);
        let delays = [(); 3].map(|()| (pacer.delay_after(100, later) + CREDIT_MAX).as_secs());
        assert_eq!(delays, [1, 2, 3]);
        pacer.set(None);
        assert_eq!(pacer.delay_after(100, later), Duration::ZERO);
    }

    #[test]
    fn a_pause_ends_by_itself() {
        let (pacer, before, minute) = (Pacer::default(), Instant::now(), Duration::from_secs(60));
        pacer.pause(minute);
        assert!(pacer.delay_after(100, before) >= minute);
        assert_eq!(pacer.delay_after(100, Instant::now() + minute), Duration::ZERO);
    }
}
