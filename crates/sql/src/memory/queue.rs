//! A share of memory that is handed out first come, first served.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub struct Queue {
    kibibytes: Arc<Semaphore>,
    /// A larger claim counts as this much: two of them never run together, and one leaves room for lesser ones.
    claim_bytes_max: usize,
    entered: AtomicU64,
}

impl Queue {
    pub fn new(bytes: usize) -> Queue {
        Queue { kibibytes: Arc::new(Semaphore::new(bytes >> 10)), claim_bytes_max: bytes / 4 * 3, entered: 0.into() }
    }

    pub async fn enter(&self, bytes: usize) -> OwnedSemaphorePermit {
        let permit = self.kibibytes.clone().acquire_many_owned(self.permits(bytes)).await;
        self.entered.fetch_add(1, Relaxed);
        permit.expect("the semaphore is never closed")
    }

    pub fn try_enter(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.kibibytes.clone().try_acquire_many_owned(self.permits(bytes)).ok()
    }

    /// Waits that long, and returns whether anyone entered meanwhile.
    pub async fn moves_within(&self, time: Duration) -> bool {
        let before = self.entered.load(Relaxed);
        tokio::time::sleep(time).await;
        self.entered.load(Relaxed) > before
    }

    fn permits(&self, bytes: usize) -> u32 {
        (bytes.min(self.claim_bytes_max) >> 10) as u32
    }
}
