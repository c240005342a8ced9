//! Has background work pause while a writer that is behind is short of processors.
//!
//! Niceness is too weak for that. It shares each processor only among the threads that queue for it, and a batch is
//! done only when the last of its workers has had a turn.
//!
//! Invariants:
//! - The right of way is a short lease, so nothing stays paused for a writer that has stopped, or waits.
//! - Pauses are paid for from a credit that only free time refills. However long the writer stays behind, background work
//!   runs for a quarter of the time.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub const LEASE: Duration = Duration::from_millis(250);
/// The longest pause.
const CREDIT_MAX: Duration = Duration::from_secs(10);
/// A pause begins only with this much. A step of background work outlasts a short gap, so short pauses would stop nothing.
const CREDIT_MIN: Duration = Duration::from_secs(2);
/// Free time earns so many times as much of a pause.
const PAUSE_FOR_FREE_TIME: u32 = 3;
const POLL: Duration = Duration::from_millis(5);

/// `None` until the first claim.
#[derive(Default)]
pub struct RightOfWay(Mutex<Option<Lease>>);

struct Lease {
    /// Free time since this has yet to be credited.
    end: Instant,
    credit: Duration,
}

impl RightOfWay {
    /// Has the lease run for [`LEASE`] from now. Returns false if the credit does not cover that.
    pub fn claim(&self) -> bool {
        let (now, mut lease) = (Instant::now(), self.0.lock());
        let Lease { end, credit } = lease.get_or_insert(Lease { end: now, credit: CREDIT_MAX });
        *credit = (*credit + now.saturating_duration_since(*end) * PAUSE_FOR_FREE_TIME).min(CREDIT_MAX);
        let may_pause = *end > now || *credit >= CREDIT_MIN;
        *end = now.max(*end);
        let Some(left) = credit.checked_sub(now + LEASE - *end).filter(|_| may_pause) else { return false };
        (*end, *credit) = (now + LEASE, left);
        true
    }

    /// Ends the lease now.
    pub fn release(&self) {
        if let Some(lease) = &mut *self.0.lock() {
            lease.end = lease.end.min(Instant::now());
        }
    }

    /// Waits until no lease runs.
    pub async fn give_way(&self) {
        while self.0.lock().as_ref().is_some_and(|lease| lease.end > Instant::now()) {
            sleep(POLL).await;
        }
    }
}
