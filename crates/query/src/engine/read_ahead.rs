//! The batches that a write's query holds once it has given its first row, and has left its [place](super::admission). The pool does
//! not see them, and an INSERT may take its time over them. Those for a client are counted by its statement.
//!
//! They are taken, at an estimate, from the part of the budget that is not the pool's, and beyond that are counted with the
//! connections. A query keeps its place until there is room. Those that have the memory may be waiting for its transaction, so it
//! fails once none has come or gone for a while.

use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::array::RecordBatch;
use freshet_sql::memory::{Memory, Tally, out_of_memory};
use freshet_types::SqlResult;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

/// One is being read, one is being made, one is ready, and one is being taken apart.
const BATCHES: usize = 4;
const SCAN_BYTES: usize = 1 << 20;
/// Batches of wide rows have fewer of them, or a claim of their own.
const BYTES_MAX: usize = 16 << 20;
const RETRY_AFTER: Duration = Duration::from_millis(20);
const STANDSTILL_MAX: Duration = Duration::from_secs(10);
const WAIT_MAX: Duration = Duration::from_secs(60);

pub struct ReadAheads {
    spare: Arc<Semaphore>,
    spare_bytes: usize,
    moved_at: Arc<Mutex<Instant>>,
}

/// Dropping it gives the memory back.
pub struct ReadAhead {
    spare: Option<OwnedSemaphorePermit>,
    tally: Tally,
    /// `None` for a short answer, since those come and go however full the memory is.
    moved_at: Option<Arc<Mutex<Instant>>>,
}

/// For a query that may have more batches, with rows like these.
pub fn bytes_if_more(first: &RecordBatch, batch_rows: usize) -> usize {
    (SCAN_BYTES + bytes_if_last(first) / first.num_rows().max(1) * batch_rows).min(BYTES_MAX)
}

pub fn bytes_if_last(batch: &RecordBatch) -> usize {
    let bytes = batch.columns().iter().map(|column| column.to_data().get_slice_memory_size().unwrap_or(BYTES_MAX));
    (BATCHES * bytes.sum::<usize>()).min(BYTES_MAX)
}

impl ReadAheads {
    pub fn new(spare_bytes: usize) -> ReadAheads {
        let (spare, moved_at) = (Arc::new(Semaphore::new(spare_bytes)), Arc::new(Mutex::new(Instant::now())));
        ReadAheads { spare, spare_bytes, moved_at }
    }

    pub fn try_take(&self, bytes: usize, memory: &Memory) -> Option<ReadAhead> {
        let (spare, mut tally) =
            (self.spare.clone().try_acquire_many_owned(self.permits(bytes)).ok(), Tally::default());
        (spare.is_some() || tally.try_add(bytes, memory)).then(|| self.give(bytes, spare, tally))
    }

    pub async fn take(&self, bytes: usize, memory: &Memory) -> SqlResult<ReadAhead> {
        let (mut turn, began) =
            (std::pin::pin!(self.spare.clone().acquire_many_owned(self.permits(bytes))), Instant::now());
        loop {
            if let Some(room) = self.try_take(bytes, memory) {
                return Ok(room);
            }
            if let Ok(spare) = timeout(RETRY_AFTER, &mut turn).await {
                return Ok(self.give(bytes, spare.ok(), Tally::default()));
            }
            if self.moved_at.lock().elapsed() > STANDSTILL_MAX || began.elapsed() > WAIT_MAX {
                let advice = "Run fewer such writes at once";
                return Err(out_of_memory("for the rows that this write's query has ready", advice));
            }
        }
    }

    /// One query by itself always fits.
    fn permits(&self, bytes: usize) -> u32 {
        bytes.min(self.spare_bytes) as u32
    }

    fn give(&self, bytes: usize, spare: Option<OwnedSemaphorePermit>, tally: Tally) -> ReadAhead {
        let room = ReadAhead { spare, tally, moved_at: (bytes >= SCAN_BYTES / 4).then(|| self.moved_at.clone()) };
        room.note_move();
        room
    }
}

impl ReadAhead {
    pub fn shrink_to(&mut self, bytes: usize) {
        self.tally.shrink_to(bytes);
        self.spare.iter_mut().for_each(|spare| drop(spare.split(spare.num_permits().saturating_sub(bytes))));
    }

    fn note_move(&self) {
        self.moved_at.iter().for_each(|moved_at| *moved_at.lock() = Instant::now());
    }
}

impl Drop for ReadAhead {
    fn drop(&mut self) {
        self.note_move();
    }
}
