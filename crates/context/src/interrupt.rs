//! Cancel requests, statement timeouts and shutdown, as a running statement meets them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use freshet_types::index::Interruptible;
use freshet_types::{SqlError, SqlResult, SqlState};
use tokio::sync::Notify;
use tokio::time::Instant;

/// Tells a running statement to stop. One that is waiting is simply dropped; one that is computing
/// has to [`check`](Interrupt::check).
#[derive(Clone, Default)]
pub struct Interrupt {
    signal: Arc<Signal>,
    deadline: Option<Instant>,
}

#[derive(Default)]
struct Signal {
    raised: AtomicBool,
    /// Never cleared.
    stopping: AtomicBool,
    waiters: Notify,
}

impl Interrupt {
    #[inline]
    pub fn check(&self) -> SqlResult<()> {
        let cancelled = |cause| SqlError::new(SqlState::QUERY_CANCELED, format!("canceling statement due to {cause}"));
        if self.signal.stopping.load(Ordering::Acquire) {
            return Err(SqlError::new(SqlState::ADMIN_SHUTDOWN, "the node is stopping")
                .with_hint("Connect again once it has started, or use another node."));
        }
        if self.signal.raised.load(Ordering::Acquire) {
            return Err(cancelled("user request"));
        }
        if self.deadline.is_some_and(|deadline| Instant::now() >= deadline) {
            return Err(cancelled("statement timeout"));
        }
        Ok(())
    }

    pub fn raise(&self) {
        self.signal.raised.store(true, Ordering::Release);
        self.signal.waiters.notify_waiters();
    }

    /// Ends this statement and every later one, with an error that tells the client to reconnect.
    pub fn stop(&self) {
        self.signal.stopping.store(true, Ordering::Release);
        self.signal.waiters.notify_waiters();
    }

    /// Forgets a request that came when there was nothing to cancel, or that has had its effect.
    pub fn clear(&self) {
        self.signal.raised.store(false, Ordering::Release);
    }

    pub fn set_deadline(&mut self, deadline: Option<Instant>) {
        self.deadline = deadline;
    }

    /// Waits until [`check`](Interrupt::check) fails.
    pub async fn raised(&self) -> SqlError {
        loop {
            let notified = self.signal.waiters.notified();
            if let Err(error) = self.check() {
                return error;
            }
            match self.deadline {
                Some(deadline) => drop(tokio::time::timeout_at(deadline, notified).await),
                None => notified.await,
            }
        }
    }
}

impl Interruptible for Interrupt {
    fn is_interrupted(&self) -> bool {
        self.check().is_err()
    }
}
