//! Permits to work on full batches of rows.
//!
//! A statement in full swing holds a page of its scan and a batch or two, which no budget counts. A few
//! such statements keep the stager busy, and thousands would outgrow any memory, so each needs a permit.
//! The holder of a permit waits only for the log and the store, never for a lock or a client: so every
//! permit is returned, and none is part of a deadlock.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What a statement in full swing is taken to hold.
const PERMIT_BYTES: usize = 3 << 20;
const PERMITS_MIN: usize = 2;
const PERMITS_MAX: usize = 32;
const BATCHES_PER_PERMIT: u32 = 16;

pub struct BatchPermits(Arc<Semaphore>);

pub struct BatchPermit {
    _place: OwnedSemaphorePermit,
    batches_left: u32,
}

impl BatchPermits {
    pub fn new(memory_bytes: usize) -> BatchPermits {
        BatchPermits(Arc::new(Semaphore::new((memory_bytes / PERMIT_BYTES).clamp(PERMITS_MIN, PERMITS_MAX))))
    }

    /// A permit for one more batch: the last if it has one left, or else a new one if nobody is waiting.
    pub fn renew(&self, last: Option<BatchPermit>) -> Option<BatchPermit> {
        let kept =
            last.and_then(|permit| Some(BatchPermit { batches_left: permit.batches_left.checked_sub(1)?, ..permit }));
        kept.or_else(|| self.0.clone().try_acquire_owned().ok().map(BatchPermit::new))
    }

    /// First come, first served.
    pub async fn acquire(&self) -> BatchPermit {
        BatchPermit::new(self.0.clone().acquire_owned().await.expect("the semaphore is never closed"))
    }
}

impl BatchPermit {
    fn new(place: OwnedSemaphorePermit) -> BatchPermit {
        BatchPermit { _place: place, batches_left: BATCHES_PER_PERMIT - 1 }
    }
}
