//! Holds all compactions together to a rate, by having their threads sleep. RocksDB's own limiter is set for good
//! when the store opens, and would slow flushes too, which every writer needs.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "RocksDB is never simulated")]

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A version costs about as much as this many more bytes of it would.
pub const VERSION_WORK: usize = 256;
/// About half a millisecond's.
pub const PORTION_WORK: usize = 256 << 10;
/// Time that was not used stays good for this long.
const CREDIT_MAX: Duration = Duration::from_millis(2);

/// The most work a second, and when what has been done is paid for.
#[derive(Default)]
pub struct Pacer(Mutex<Option<(f64, Instant)>>);

impl Pacer {
    pub fn set(&self, rate_max: Option<f64>) {
        let mut pace = self.0.lock();
        *pace = rate_max.map(|rate| (rate, pace.map_or_else(Instant::now, |(_, paid_at)| paid_at)));
    }

    pub fn pay(&self, work: usize) {
        std::thread::sleep(self.delay_after(work, Instant::now()));
    }

    fn delay_after(&self, work: usize, now: Instant) -> Duration {
        let Some((rate, paid_at)) = &mut *self.0.lock() else { return Duration::ZERO };
        *paid_at = (*paid_at + CREDIT_MAX).max(now) - CREDIT_MAX + Duration::from_secs_f64(work as f64 / *rate);
        paid_at.saturating_duration_since(now)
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
}
