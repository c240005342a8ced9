//! Tells, from another thread, whether a task's thread is at work or stuck.
//!
//! A thread is at work if its runtime turns, or else if the kernel runs it, has it wait for a
//! processor, or has woken it since the last look. So a long computation is work, and so is reading
//! a slow disk. A thread is stuck while one call blocks it, as a deadlock does.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

const TICK: Duration = Duration::from_millis(100);
/// The kernel is asked only once the last tick is this old.
const TICK_AGE_MAX: Duration = Duration::from_millis(200);
/// A computation that has not paused for this long is taken for an endless loop.
const STEP_MAX: Duration = Duration::from_secs(600);

/// Of one thread.
pub(crate) struct Pulse {
    ticked_at: Arc<Mutex<Instant>>,
    /// The thread's `status` in Linux's `/proc`. Where that cannot be read, no thread seems stuck.
    status: PathBuf,
    /// How often the thread had blocked at the last look.
    blocked: Mutex<String>,
}

/// Ticks on the watched thread until it is dropped.
pub(crate) struct Ticker(#[expect(dead_code, reason = "dropping it ends the task")] JoinSet<()>);

impl Pulse {
    /// Begins to watch the calling thread.
    pub fn of_this_thread() -> (Pulse, Ticker) {
        let (ticked_at, mut ticker) = (Arc::new(Mutex::new(Instant::now())), JoinSet::new());
        let ticks = ticked_at.clone();
        ticker.spawn(async move {
            loop {
                sleep(TICK).await;
                *ticks.lock() = Instant::now();
            }
        });
        let thread = fs::read_link("/proc/thread-self").unwrap_or_default();
        let status = Path::new("/proc").join(thread).join("status");
        (Pulse { ticked_at, status, blocked: Mutex::default() }, Ticker(ticker))
    }

    /// Returns at once, unless the thread is stuck.
    pub async fn await_work(&self) {
        while !self.is_at_work() {
            sleep(TICK / 4).await;
        }
    }

    fn is_at_work(&self) -> bool {
        let age = self.ticked_at.lock().elapsed();
        age < TICK_AGE_MAX || age < STEP_MAX && self.is_scheduled()
    }

    fn is_scheduled(&self) -> bool {
        let Ok(status) = fs::read_to_string(&self.status) else { return true };
        let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).unwrap_or_default().trim();
        let blocked = field("voluntary_ctxt_switches:");
        let has_woken = std::mem::replace(&mut *self.blocked.lock(), blocked.into()) != blocked;
        has_woken || field("State:").starts_with('R')
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    #[tokio::test]
    async fn a_thread_that_computes_is_at_work_and_one_that_is_blocked_is_not() {
        let (pulse, _ticker) = Pulse::of_this_thread();
        let (computes, (wake, woken)) = (Arc::new(AtomicBool::new(true)), mpsc::channel());
        let keeps_computing = computes.clone();
        let watcher = thread::spawn(move || {
            thread::sleep(TICK_AGE_MAX);
            let was_at_work = (0..100).all(|_| pulse.is_at_work());
            computes.store(false, Relaxed);
            while pulse.is_at_work() {
                thread::sleep(TICK);
            }
            wake.send(was_at_work).unwrap();
        });
        while keeps_computing.load(Relaxed) {}
        assert_eq!(woken.recv_timeout(Duration::from_secs(60)), Ok(true));
        watcher.join().unwrap();
    }
}
