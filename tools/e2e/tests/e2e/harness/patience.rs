//! Limits on time that mean the same on a crowded machine as on an idle one.
//!
//! They count *fair time*: the time for which a thread that was always ready would have had a core.
//! With a core for every thread, that is the clock's time. With three threads for each core, a second
//! takes three. So a test that is starved does not fail, and one that hangs still does.

use std::pin::pin;
use std::time::{Duration, Instant};
use std::{fs, thread};

use tokio::time::timeout;

/// Between two looks at the load.
const TICK: Duration = Duration::from_millis(250);
/// However crowded the machine is, a limit lasts at most this many times as long.
const STRETCH_MAX: f64 = 4.0;

/// Runs `work`, and gives `None` if that takes more than `limit` of fair time.
pub async fn in_fair_time<T>(limit: Duration, work: impl Future<Output = T>) -> Option<T> {
    let (mut work, mut left) = (pin!(work), limit);
    loop {
        let began = Instant::now();
        if let Ok(outcome) = timeout(TICK, &mut work).await {
            return Some(outcome);
        }
        left = left.checked_sub(began.elapsed().div_f64(stretch()))?;
    }
}

/// Fails unless `work` ends within so many seconds of fair time. `what` completes "waiting for ...".
///
/// It is for a promise that rests on one of the product's timers. Where a test can hold the obstacle in
/// place instead, it should, and wait as usual.
pub async fn promptly<T>(seconds: u64, what: &str, work: impl Future<Output = T>) -> T {
    let outcome = in_fair_time(Duration::from_secs(seconds), work).await;
    outcome.unwrap_or_else(|| panic!("gave up waiting for {what}"))
}

/// How many seconds of the clock make one of fair time just now.
fn stretch() -> f64 {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    stretch_under(&fs::read_to_string("/proc/loadavg").unwrap(), cores)
}

/// `loadavg` has the last minute's load, which counts waits for a disk too, and the threads that are ready now.
fn stretch_under(loadavg: &str, cores: usize) -> f64 {
    let fields = Vec::from_iter(loadavg.split([' ', '/']));
    let [last_minute, now] = [0, 3].map(|at| fields[at].parse::<f64>().unwrap());
    (last_minute.max(now) / cores as f64).clamp(1.0, STRETCH_MAX)
}

#[test]
fn limits_stretch_only_on_a_crowded_machine_and_only_so_far() {
    let loads = ["7.90 30.00 30.00 8/900 1\n", "16.00 1.00 1.00 3/900 1\n", "1.00 1.00 1.00 24/900 1\n"];
    assert_eq!(loads.map(|load| stretch_under(load, 8)), [1.0, 2.0, 3.0]);
    assert_eq!(stretch_under("900.00 1.00 1.00 1/900 1\n", 8), STRETCH_MAX);
}

#[tokio::test]
async fn what_hangs_is_given_up() {
    assert_eq!(in_fair_time(TICK, std::future::pending::<()>()).await, None);
}
