//! How the primary's memory is shared out.
//!
//! | Share | For                                                                      |
//! |-------|--------------------------------------------------------------------------|
//! | 1/2   | the store, and the [stamps](crate::footprints), whose size is fixed      |
//! | 1/8   | open transactions' batches and locks; beyond it, they grow large sooner  |
//! | 1/12  | tables' definitions; beyond it, none may be added or grow                |
//! | 1/12  | recent commits, kept in the overlay for the next locker                  |
//! | 1/16  | the statements that hold a [permit](crate::permits)                      |
//! | 1/64  | batches on their way to the store, and a few times that for their copies |
//! | 1/64  | commits that are not yet applied, and a few times that for the overlay   |
//!
//! The rest is for threads' stacks and the allocator's slack. The command has set aside the reports' share, and the program's.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::PrimaryOptions;
use crate::footprints::Stamps;
use crate::permits::BatchPermits;

/// No batch grows further than one change past this, or the two of a row that gets another key, so each fits in a run.
pub const BATCH_BYTES_MAX: usize = 2 << 20;
/// The default size of a batch.
pub const USUAL_BATCH_BYTES: usize = 256 << 10;
/// A transaction's batches begin to grow after this many. Each takes half a dozen wakings of threads and a sync, whatever
/// its size, and only a few are under way at once. So on a busy machine their number is what a job waits for.
const SMALL_BATCHES_MAX: u64 = 1024;
/// What a change or a lock costs beyond its own bytes: an entry in the overlay and one in an index.
pub const ROW_OVERHEAD_BYTES: usize = 256;
/// Open batches are counted in these steps, so an ordinary transaction is never counted at all.
const STEP_BYTES: usize = 16 << 10;
/// Only a simulation's budget is small enough for this to matter.
const DEFINITIONS_BYTES_MIN: usize = 4 << 20;
/// Of writes, of removals and of hand-overs.
const STAMPS_BYTES: u64 = 3 * Stamps::BYTES;

/// The stamps come out of it in full, but for budgets below the least that the command takes.
pub fn store_bytes(options: &PrimaryOptions) -> u64 {
    let half = options.memory_bytes / 2;
    half - STAMPS_BYTES.min(half / 16)
}

/// For the store's entries of large transactions that have ended, and wait only for an old snapshot.
pub fn waiting_transactions_bytes(options: &PrimaryOptions) -> u64 {
    store_bytes(options) / 32
}

/// For the definitions in the [catalog](crate::catalog), and those of open transactions.
pub fn definitions_bytes(options: &PrimaryOptions) -> usize {
    (options.memory_bytes as usize / 12).max(DEFINITIONS_BYTES_MIN)
}

pub fn recent_bytes(options: &PrimaryOptions) -> usize {
    options.memory_bytes as usize / 12
}

/// Of committed entries that stay in memory for other voters.
pub fn entry_cache_bytes(options: &PrimaryOptions) -> usize {
    (options.memory_bytes / 64).min(options.log.segment_bytes / 4) as usize
}

pub struct Budget {
    large_bytes: usize,
    /// How far the end of the WAL may be ahead of the applier before commits wait.
    pub backlog_bytes: u64,
    pub permits: BatchPermits,
    open_bytes: Arc<AtomicUsize>,
    open_bytes_max: usize,
    in_flight: Arc<Semaphore>,
    in_flight_bytes_max: usize,
}

pub struct Counted {
    open_bytes: Arc<AtomicUsize>,
    bytes: usize,
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.open_bytes.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

impl Budget {
    pub fn new(options: &PrimaryOptions) -> Budget {
        let in_flight_bytes_max = (options.memory_bytes as usize / 64).clamp(1 << 20, 8 << 20);
        Budget {
            large_bytes: (options.large_bytes as usize).clamp(1, BATCH_BYTES_MAX),
            backlog_bytes: (options.memory_bytes / 64).clamp(2 << 20, 16 << 20),
            permits: BatchPermits::new(options.memory_bytes as usize / 16),
            open_bytes: Arc::default(),
            open_bytes_max: options.memory_bytes as usize / 8,
            in_flight: Arc::new(Semaphore::new(in_flight_bytes_max)),
            in_flight_bytes_max,
        }
    }

    /// The size of a full batch, for a transaction that has sent `sent_bytes` before it.
    pub fn full_batch_bytes(&self, sent_bytes: u64) -> usize {
        self.large_bytes.max((sent_bytes / SMALL_BATCHES_MAX).min(USUAL_BATCH_BYTES as u64) as usize)
    }

    /// How much a batch that holds `batch_bytes` may take before it is counted again; zero if it is full.
    pub fn room_bytes(&self, batch_bytes: usize, sent_bytes: u64) -> usize {
        let room = self.full_batch_bytes(sent_bytes).saturating_sub(batch_bytes);
        if self.open_bytes.load(Ordering::Relaxed) < self.open_bytes_max { room } else { room.min(STEP_BYTES / 2) }
    }

    /// Notes that a transaction which was counted at `counted` bytes now takes `bytes`. Returns whether
    /// it must hand them on to keep all transactions within their share.
    pub fn recount(&self, counted: &mut usize, bytes: usize) -> bool {
        let bytes = bytes - bytes % STEP_BYTES;
        let before = std::mem::replace(counted, bytes);
        if bytes > before {
            return self.open_bytes.fetch_add(bytes - before, Ordering::Relaxed) >= self.open_bytes_max;
        }
        if bytes < before {
            self.open_bytes.fetch_sub(before - bytes, Ordering::Relaxed);
        }
        false
    }

    /// Goes on counting a batch that has been sent, for as long as a statement's view may show it.
    pub fn count_sealed(&self, bytes: usize) -> Counted {
        self.open_bytes.fetch_add(bytes, Ordering::Relaxed);
        Counted { open_bytes: self.open_bytes.clone(), bytes }
    }

    /// Whether views had better keep no batches alive, so that there is room to fill new ones.
    pub fn is_tight(&self) -> bool {
        self.open_bytes.load(Ordering::Relaxed) >= self.open_bytes_max / 2
    }

    /// Waits, first come first served, for room to send a batch on its way.
    pub async fn admit(&self, batch_bytes: usize) -> OwnedSemaphorePermit {
        let permits = batch_bytes.min(self.in_flight_bytes_max) as u32;
        self.in_flight.clone().acquire_many_owned(permits).await.expect("the semaphore is never closed")
    }
}
