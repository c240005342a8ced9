//! Tells whether the applier is behind for want of processors, so that background work should give way to it.
//!
//! A batch is written in shares, side by side. With processors to spare it takes as long as its heaviest share computes.
//! Whatever it takes beyond that was spent in a queue for a processor, or taken by the machine's host. A backlog on a
//! machine with idle processors therefore pauses nothing.

use std::sync::Arc;
use std::time::Duration;

use freshet_env::Clock;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Commits that take this long to write are late, though no others wait behind them.
const LATE: Duration = Duration::from_millis(100);
/// A batch is starved if it takes this many times as long as its heaviest share computes.
const STARVED_FACTOR: u32 = 2;

/// Times one batch.
#[derive(Clone)]
pub struct BatchTimer {
    clock: Arc<dyn Clock>,
    began: Instant,
    /// The processor time of the heaviest share so far.
    heaviest: Arc<Mutex<Option<Duration>>>,
}

impl BatchTimer {
    pub fn start(clock: &Arc<dyn Clock>) -> BatchTimer {
        BatchTimer { clock: clock.clone(), began: Instant::now(), heaviest: Arc::default() }
    }

    /// Does one share, on any thread.
    pub fn time<T>(&self, share: impl FnOnce() -> T) -> T {
        let (before, outcome, after) = (self.clock.processor_time(), share(), self.clock.processor_time());
        let mut heaviest = self.heaviest.lock();
        *heaviest = before.zip(after).map(|(before, after)| after.saturating_sub(before)).max(*heaviest);
        outcome
    }

    /// Asked once all shares are done. `is_full` says that more commits were waiting than a batch takes.
    pub fn was_starved(&self, is_full: bool) -> bool {
        let took = self.began.elapsed();
        (is_full || took >= LATE) && self.heaviest.lock().is_some_and(|heaviest| took >= heaviest * STARVED_FACTOR)
    }
}

#[cfg(test)]
mod tests {
    use freshet_env::sim::World;
    use freshet_types::Timestamp;

    use super::*;

    #[derive(Default)]
    struct ProcessorClock(Mutex<Duration>);

    impl Clock for ProcessorClock {
        fn now(&self) -> Timestamp {
            Timestamp(0)
        }

        fn processor_time(&self) -> Option<Duration> {
            Some(*self.0.lock())
        }
    }

    #[test]
    fn a_batch_is_starved_only_if_it_is_behind_and_has_waited_as_long_as_it_computed() {
        World::run(1, async |_| {
            let was_starved = async |shares_ms: [u64; 2], took_ms, is_full| {
                let clock = Arc::new(ProcessorClock::default());
                let timer = BatchTimer::start(&(clock.clone() as Arc<dyn Clock>));
                shares_ms.into_iter().for_each(|ms| timer.time(|| *clock.0.lock() += Duration::from_millis(ms)));
                tokio::time::sleep(Duration::from_millis(took_ms)).await;
                timer.was_starved(is_full)
            };
            assert!(was_starved([10, 10], 30, true).await);
            assert!(was_starved([1, 1], 200, false).await);
            assert!(!was_starved([10, 10], 30, false).await);
            assert!(!was_starved([200, 1], 210, true).await);
        });
    }
}
