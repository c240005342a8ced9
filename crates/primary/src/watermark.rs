//! A position that only rises, and those who wait for it. A move wakes only the waiters that it
//! satisfies, so a sync does not wake the thousands of sessions that need the next one.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use freshet_env::WorkerPool;
use freshet_types::{Fault, Lsn};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::oneshot;

const WAKES_SHARED_MIN: usize = 4;

/// Dropping it wakes the waiter, who then looks at the position. It may do that at once, on the thread
/// that wakes it, so none is dropped under the lock.
type Waiter = oneshot::Sender<()>;

pub struct Watermark {
    /// Both change only while `waiters` is locked.
    position: AtomicU64,
    closed: AtomicBool,
    waiters: Mutex<BTreeMap<Lsn, SmallVec<[Waiter; 1]>>>,
}

impl Watermark {
    pub fn new(position: Lsn) -> Watermark {
        Watermark { position: AtomicU64::new(position.0), closed: AtomicBool::new(false), waiters: Mutex::default() }
    }

    pub fn get(&self) -> Lsn {
        Lsn(self.position.load(Ordering::SeqCst))
    }

    pub fn advance(&self, to: Lsn) {
        drop(self.take_satisfied(to));
    }

    /// Waking a thread takes some microseconds, so hundreds take longer than a sync: a pool does it.
    pub fn advance_with(&self, to: Lsn, pool: &WorkerPool) {
        let satisfied = self.take_satisfied(to);
        if satisfied.len() <= WAKES_SHARED_MIN {
            return drop(satisfied);
        }
        pool.shares(satisfied, WAKES_SHARED_MIN).into_iter().for_each(|share| pool.submit(|| drop(share)));
    }

    fn take_satisfied(&self, to: Lsn) -> Vec<Waiter> {
        let satisfied = {
            let mut waiters = self.waiters.lock();
            self.position.fetch_max(to.0, Ordering::SeqCst);
            let later = waiters.split_off(&(to + 1));
            std::mem::replace(&mut *waiters, later)
        };
        satisfied.into_values().flatten().collect()
    }

    /// Fails every wait, now or later, for a position that has not been reached.
    pub fn close(&self) {
        let mut waiters = self.waiters.lock();
        self.closed.store(true, Ordering::SeqCst);
        let failed = std::mem::take(&mut *waiters);
        drop(waiters);
        drop(failed);
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Ordering::SeqCst)
    }

    pub async fn reached(&self, lsn: Lsn) -> Result<(), Fault> {
        if self.get() >= lsn {
            return Ok(());
        }
        let (waiter, woken) = oneshot::channel();
        {
            let mut waiters = self.waiters.lock();
            if self.get() >= lsn {
                return Ok(());
            }
            if self.is_closed() {
                return Err(Fault::Stopping);
            }
            waiters.entry(lsn).or_default().push(waiter);
        }
        let _ = woken.await;
        if self.get() >= lsn { Ok(()) } else { Err(Fault::Stopping) }
    }
}
