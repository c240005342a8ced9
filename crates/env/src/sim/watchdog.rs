//! Ends a run that hangs. Simulated time cannot tell: it stands still while a task spins, or waits for a lock.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

/// Time is counted in steps, so that a process which was suspended is not taken to have hung.
const STEPS: u32 = 100;

/// Watches until it is dropped.
pub struct Watchdog {
    _alive: mpsc::Sender<()>,
}

impl Watchdog {
    pub fn start(patience: Duration, on_hang: impl FnOnce() + Send + 'static) -> Watchdog {
        let (_alive, dropped) = mpsc::channel();
        std::thread::spawn(move || {
            if (0..STEPS).all(|_| dropped.recv_timeout(patience / STEPS) == Err(RecvTimeoutError::Timeout)) {
                on_hang();
            }
        });
        Watchdog { _alive }
    }

    /// A thread cannot be stopped from outside, so the whole process ends.
    pub fn for_seed(seed: u64, patience: Duration) -> Watchdog {
        let thread = std::thread::current().name().unwrap_or("a thread").to_owned();
        Watchdog::start(patience, move || {
            // The test harness would keep what `eprintln!` prints, and it ends here too.
            let line = format!("seed {seed}: the simulation hangs: {thread} has no result after {patience:?}\n");
            let _ = std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes());
            std::process::exit(1);
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_acts_when_its_patience_is_over_and_not_once_it_is_dropped() {
        let (acting, acted) = mpsc::channel();
        let _kept = Watchdog::start(Duration::from_millis(10), move || acting.send(()).unwrap());
        assert_eq!(acted.recv(), Ok(()));

        let (acting, acted) = mpsc::channel();
        drop(Watchdog::start(Duration::from_secs(3600), move || acting.send(()).unwrap()));
        assert!(acted.recv().is_err());
    }
}
