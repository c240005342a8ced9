//! Turns at working on full batches of rows.
//!
//! A statement in full swing holds a page of its scan and a batch or two, which no budget counts. A few
//! such statements keep the stager busy, and thousands would outgrow any memory, so they take turns.
//! The holder of a turn waits only for the log and the store, never for a lock or a client: so every
//! turn ends, and none is part of a deadlock.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What a statement in full swing is taken to hold.
const TURN_BYTES: usize = 3 << 20;
const TURNS_MIN: usize = 2;
const TURNS_MAX: usize = 32;
const BATCHES_IN_A_TURN: u32 = 16;

pub struct Turns(Arc<Semaphore>);

pub struct Turn {
    _place: OwnedSemaphorePermit,
    batches_left: u32,
}

impl Turns {
    pub fn new(memory_bytes: usize) -> Turns {
        Turns(Arc::new(Semaphore::new((memory_bytes / TURN_BYTES).clamp(TURNS_MIN, TURNS_MAX))))
    }

    /// A turn for one more batch: the last if it has one left, or else a new one if nobody is waiting.
    pub fn renew(&self, last: Option<Turn>) -> Option<Turn> {
        let kept = last.and_then(|turn| Some(Turn { batches_left: turn.batches_left.checked_sub(1)?, ..turn }));
        kept.or_else(|| self.0.clone().try_acquire_owned().ok().map(Turn::new))
    }

    /// First come, first served.
    pub async fn next(&self) -> Turn {
        Turn::new(self.0.clone().acquire_owned().await.expect("the semaphore is never closed"))
    }
}

impl Turn {
    fn new(place: OwnedSemaphorePermit) -> Turn {
        Turn { _place: place, batches_left: BATCHES_IN_A_TURN - 1 }
    }
}
