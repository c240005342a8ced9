//! What the threads of both pools have in common, and what the kernel says of one.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::time::Duration;
use std::{fs, thread};

use async_task::Runnable;
use tokio::runtime::Handle;

/// Parsing and planning recurse. Only the pages that are touched cost memory.
const STACK_BYTES: usize = 8 << 20;
/// A pool none of whose threads has come for more work in this time is stuck.
pub const STUCK_AFTER: Duration = Duration::from_millis(20);

/// Returns whether the thread has started. It inherits the caller's priority.
pub fn start(name: &str, serve: impl FnOnce() + Send + 'static) -> bool {
    let started = thread::Builder::new().name(name.into()).stack_size(STACK_BYTES).spawn(serve);
    started
        .inspect_err(
            |error| tracing::error!(%error, "a thread for sessions could not start; raise the limit on threads"),
        )
        .is_ok()
}

/// Polls a session once. Its panic ends only the session.
pub fn poll(session: Runnable, reactor: &Handle) {
    // `block_on` lends it the reactor, and Tokio's budget, which ends a poll whose socket never runs dry.
    let _ = catch_unwind(AssertUnwindSafe(|| reactor.block_on(async { session.run() })));
}

/// A thread's directory in Linux's `/proc`, which other threads may read.
pub struct ProcDir(PathBuf);

impl ProcDir {
    /// The calling thread's. `None` where there is no `/proc`.
    pub fn current() -> Option<ProcDir> {
        fs::canonicalize("/proc/thread-self").ok().map(ProcDir)
    }

    /// Whether the thread waits for a disk, a lock or the like, and not for a processor.
    pub fn is_blocked(&self) -> Option<bool> {
        let stat = fs::read_to_string(self.0.join("stat")).ok()?;
        // The state follows the name, which is in parentheses.
        Some(stat.rsplit_once(") ")?.1.starts_with(['S', 'D']))
    }

    /// The processor time that the thread has had, as of the kernel's last tick.
    pub fn run_time(&self) -> Option<Duration> {
        let schedstat = fs::read_to_string(self.0.join("schedstat")).ok()?;
        schedstat.split(' ').next()?.parse().ok().map(Duration::from_nanos)
    }
}
