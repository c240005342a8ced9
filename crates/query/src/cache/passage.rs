//! One scan's way through one zone: out of the cache, or out of the store and into the cache.
//!
//! Whatever it holds is charged to the pool, since the cache may drop it meanwhile. If the pool is busy, the scan
//! does without the cache.

use std::sync::Arc;

use datafusion::execution::memory_pool::MemoryReservation;
use freshet_types::database::Edition;

use super::{Columns, Packed};
use crate::pool::Pool;
use crate::scan::Decoded;

/// Long values would fill the cache for little gain: a report spends more on them than the store does.
const VALUE_BYTES_MAX: usize = 32;

pub enum Passage {
    Recalling(Recall),
    Recording(Recording),
}

pub struct Recall {
    columns: Arc<Columns>,
    places: Vec<usize>,
    given: usize,
    _charge: MemoryReservation,
}

pub struct Recording {
    pool: Arc<Pool>,
    edition: Edition,
    columns: Columns,
    charge: MemoryReservation,
}

impl Passage {
    pub fn begin(pool: &Arc<Pool>, edition: Edition, indexes: &[usize]) -> Option<Passage> {
        let charge = pool.passage();
        let Some((columns, places)) = pool.cache.find(edition, indexes) else {
            let columns = Columns::new(indexes.to_vec());
            return Some(Passage::Recording(Recording { pool: pool.clone(), edition, columns, charge }));
        };
        charge.try_grow(columns.bytes).ok()?;
        Some(Passage::Recalling(Recall { columns, places, given: 0, _charge: charge }))
    }

    /// Is told of each of the zone's batches, and says whether the passage goes on.
    pub fn note(&mut self, batch: &Decoded) -> bool {
        let Passage::Recording(Recording { columns, charge, .. }) = self else { return true };
        if batch.bytes > VALUE_BYTES_MAX * batch.rows * batch.arrays.len() {
            return false;
        }
        let packed = Packed::new(batch);
        columns.bytes += packed.bytes();
        columns.batches.push(packed);
        charge.try_resize(columns.bytes).is_ok()
    }
}

impl Iterator for Recall {
    type Item = Decoded;

    fn next(&mut self) -> Option<Decoded> {
        let batch = self.columns.batches.get(self.given)?;
        self.given += 1;
        Some(batch.unpack(&self.places))
    }
}

impl Recording {
    /// All of the zone's rows have been noted.
    pub fn finish(self) {
        drop(self.charge);
        self.pool.cache.offer(self.edition, self.columns, self.pool.room_for_cache());
    }
}
