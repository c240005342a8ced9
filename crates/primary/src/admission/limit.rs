//! How fast large transactions may work, as a function of what small ones have lately waited for.
//!
//! There is no limit until small transactions are delayed. Each period in which they are cuts the limit to a part of
//! what large ones have been doing, and each other period raises it a little. A cut is many times a rise, so the limit
//! settles where only a few periods in a hundred are delayed. It never falls below a floor, so a job always ends.
//!
//! The log takes as long as the disks and the links between voters make it, so there only what exceeds the usual
//! time is a delay. That time is learnt while large transactions do too little to be its cause.

use std::fmt;
use std::time::Duration;

/// In [work](super::ROW_WORK) a second. It updates 60 million rows of 330 bytes in a little under an hour.
pub const FLOOR: f64 = 16e6;
/// Less than this is not the cause of any delay.
const BLAMELESS: f64 = FLOOR / 8.0;
/// A limit this high holds nothing back.
const CEILING: f64 = 4e9;
const CUT: f64 = 0.85;
const RISE: f64 = 1.015;
/// The weight of one period in the recent rate.
const RECENT_WEIGHT: f64 = 0.1;

/// These keep the slowest hundredth of small transactions to about 20 ms.
const QUEUEING_MAX: Duration = Duration::from_millis(4);
const STORE_MAX: Duration = Duration::from_millis(16);
/// The log may always take this long, or so many times the usual.
const LOG_MAX: Duration = Duration::from_millis(7);
const TIMES_USUAL_MAX: f64 = 1.5;
/// The usual time is a high percentile, since it rises twenty times as fast as it falls.
const USUAL_RISE: f64 = 1.1;
const USUAL_FALL: f64 = 0.995;

/// What small transactions waited for, in one period.
#[derive(Clone, Copy, Debug, Default)]
pub struct Waits {
    pub processor: Duration,
    /// For a commit to be durable,
    pub log: Duration,
    /// and then to be in the store.
    pub store: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Delay {
    Processor(Duration),
    Log(Duration),
    Store(Duration),
}

impl fmt::Display for Delay {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (time, what) = match self {
            Delay::Processor(time) => (time, "a processor"),
            Delay::Log(time) => (time, "the log to be synced"),
            Delay::Store(time) => (time, "the store"),
        };
        write!(f, "{:.1} ms for {what}", time.as_secs_f64() * 1e3)
    }
}

#[derive(Debug, Default)]
pub struct Limit {
    /// Work a second, and the delay that last cut it.
    current: Option<(f64, Delay)>,
    recent_rate: f64,
    usual_log: Duration,
}

impl Limit {
    pub fn current(&self) -> Option<(f64, Delay)> {
        self.current
    }

    /// Large transactions have worked at `rate` in this period. `waits` is `None` if no small one committed.
    pub fn on_period(&mut self, rate: f64, waits: Option<Waits>) {
        self.recent_rate += (rate - self.recent_rate) * RECENT_WEIGHT;
        let cut = waits.and_then(|waits| self.delay_in(waits)).filter(|_| self.recent_rate > BLAMELESS);
        self.current = match (cut, self.current) {
            (Some(delay), current) => {
                let rate = current.map_or(self.recent_rate, |(limit, _)| limit.min(self.recent_rate));
                Some(((rate * CUT).max(FLOOR), delay))
            }
            (None, current) => current.map(|(limit, why)| (limit * RISE, why)).filter(|&(limit, _)| limit < CEILING),
        };
        if let Some(waits) = waits.filter(|_| self.recent_rate < 2.0 * FLOOR) {
            let step = if waits.log > self.usual_log { USUAL_RISE } else { USUAL_FALL };
            self.usual_log = self.usual_log.mul_f64(step).max(LOG_MAX / 2);
        }
    }

    fn delay_in(&self, Waits { processor, log, store }: Waits) -> Option<Delay> {
        let log_max = LOG_MAX.max(self.usual_log.mul_f64(TIMES_USUAL_MAX));
        (processor > QUEUEING_MAX)
            .then_some(Delay::Processor(processor))
            .or((log > log_max).then_some(Delay::Log(log)))
            .or((store > STORE_MAX).then_some(Delay::Store(store)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What the jobs would do with no limit.
    const DEMAND: f64 = 100.0 * FLOOR;

    fn millis(time: f64) -> Duration {
        Duration::from_secs_f64(time / 1e3)
    }

    /// Returns the jobs' rate in each period, on a machine whose waits follow from that rate.
    fn run(limit: &mut Limit, demand: f64, waits: impl Fn(f64) -> Option<Waits>) -> Vec<f64> {
        let period = |_| {
            let rate = limit.current().map_or(demand, |(limit, _)| limit.min(demand));
            limit.on_period(rate, waits(rate));
            rate
        };
        (0..2000).map(period).collect()
    }

    #[test]
    fn jobs_settle_at_what_small_transactions_leave() {
        let spare = 20.0 * FLOOR;
        let queueing =
            |rate| Some(Waits { processor: millis(if rate > spare { 30.0 } else { 0.1 }), ..Waits::default() });
        let rates = run(&mut Limit::default(), DEMAND, queueing).split_off(1000);
        assert!(rates.iter().all(|rate| (0.6 * spare..1.1 * spare).contains(rate)), "{rates:?}");
        assert!(rates.iter().filter(|&&rate| rate > spare).count() < rates.len() / 10);
    }

    #[test]
    fn jobs_keep_the_floor_when_nothing_is_left_and_are_freed_when_small_transactions_stop() {
        let mut limit = Limit::default();
        let rates = run(&mut limit, DEMAND, |_| Some(Waits { processor: millis(30.0), ..Waits::default() }));
        assert!(rates.iter().all(|&rate| rate >= FLOOR) && rates.last() == Some(&FLOOR));
        run(&mut limit, DEMAND, |_| None);
        assert_eq!(limit.current(), None);
    }

    #[test]
    fn a_log_that_is_always_slow_holds_no_job_back_and_one_that_jobs_make_slower_does() {
        let log = |time| Some(Waits { log: millis(time), ..Waits::default() });
        let mut limit = Limit::default();
        assert_eq!(run(&mut limit, DEMAND, |_| log(60.0)).last(), Some(&DEMAND));

        let rates = run(&mut limit, DEMAND, |rate| log(if rate > DEMAND / 4.0 { 200.0 } else { 60.0 }));
        assert!(rates[1000..].iter().all(|&rate| rate < DEMAND / 3.0));
        assert_eq!(limit.current().unwrap().1, Delay::Log(millis(200.0)));
    }

    #[test]
    fn a_delay_with_no_job_to_blame_sets_no_limit() {
        let mut limit = Limit::default();
        run(&mut limit, 0.0, |_| Some(Waits { processor: millis(30.0), ..Waits::default() }));
        assert_eq!(limit.current(), None);
    }
}
