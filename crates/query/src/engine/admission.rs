//! How many queries may be working towards their first row, or sending rows uncounted. Others wait to start, in one of four lines, so that
//! none waits behind those that are much slower by nature.

use std::sync::Arc;
use std::time::Duration;

use freshet_sql::memory::ROW_COPIES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::estimate::Estimate;

/// The budget that pays for each.
const QUERY_MEMORY_BYTES: usize = 12 << 20;
const QUERIES_MIN: usize = 4;
const BRIEF_QUERIES_MAX: usize = 4;
const SECOND_TRIES_MAX: usize = 2;
/// Those who have a place in the wide line may be waiting for a transaction that wants one.
const WIDE_WAIT_IN_TRANSACTION_MAX: Duration = Duration::from_secs(10);

pub struct Admission {
    places: usize,
    ordinary: Arc<Semaphore>,
    /// A brief query takes a place here if the ordinary ones are full.
    brief: Arc<Semaphore>,
    /// A query that may meet wide rows takes as many places as they are worth. While it waits for memory to read
    /// them, its sorts would shrink the share of everyone else's.
    wide: Arc<Semaphore>,
    /// Queries that have run out of memory once take turns, lest they do so together again.
    second_tries: Arc<Semaphore>,
}

impl Admission {
    pub fn new(memory_bytes: usize) -> Admission {
        let places = QUERIES_MIN.max(memory_bytes / QUERY_MEMORY_BYTES);
        let [ordinary, brief, wide, second_tries] =
            [places, BRIEF_QUERIES_MAX, places, SECOND_TRIES_MAX].map(Semaphore::new).map(Arc::new);
        Admission { places, ordinary, brief, wide, second_tries }
    }

    pub async fn first_attempt(&self, estimate: Estimate, in_transaction: bool) -> OwnedSemaphorePermit {
        let wide_places = (estimate.row_bytes_max * ROW_COPIES).div_ceil(QUERY_MEMORY_BYTES).min(self.places);
        if wide_places > 0 {
            tokio::select! {
                Ok(places) = self.wide.clone().acquire_many_owned(wide_places as u32) => return places,
                () = tokio::time::sleep(WIDE_WAIT_IN_TRANSACTION_MAX), if in_transaction => {}
            }
        }
        tokio::select! {
            biased;
            Ok(place) = self.ordinary.clone().acquire_owned() => place,
            Ok(place) = self.brief.clone().acquire_owned(), if estimate.is_brief() => place,
        }
    }

    pub async fn second_attempt(&self) -> OwnedSemaphorePermit {
        self.second_tries.clone().acquire_owned().await.expect("the semaphore is never closed")
    }
}
