//! The memory that all queries share. Operators that can spill get equal shares of what the others
//! leave. A hash join's table is of use only whole, and would leave them nothing: it is refused early instead, and then
//! spills or has its query start again. The [`Cache`] has what nobody else wants.

use std::fmt;
use std::sync::Arc;

use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::{FairSpillPool, MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation};

use super::cache::Cache;

const CACHE_SCAN: &str = "CacheScan";
/// The name for an operator that can spill, but for which one partition's share would be too little. It is refused once half
/// of the pool is taken.
pub const SPILLS_LATE: &str = "SpillsLate";

pub struct Pool {
    fair: FairSpillPool,
    bytes: usize,
    pub cache: Cache,
}

impl Pool {
    pub fn new(bytes: usize) -> Pool {
        Pool { fair: FairSpillPool::new(bytes), bytes, cache: Cache::default() }
    }

    /// For a zone on its way into or out of the cache. It grows only while the pool is nearly idle.
    pub fn cache_scan(self: &Arc<Self>) -> MemoryReservation {
        MemoryConsumer::new(CACHE_SCAN).register(&(self.clone() as _))
    }

    pub fn has_room(&self, bytes: usize) -> bool {
        self.reserved() + bytes <= self.bytes
    }

    pub fn room_for_cache(&self) -> usize {
        self.bytes.saturating_sub(self.reserved()).min(self.bytes / 3 * 2)
    }
}

impl fmt::Debug for Pool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.fair, f)
    }
}

impl fmt::Display for Pool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.fair, f)
    }
}

impl MemoryPool for Pool {
    fn name(&self) -> &str {
        "reports"
    }

    fn register(&self, consumer: &MemoryConsumer) {
        self.fair.register(consumer);
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        self.fair.unregister(consumer);
    }

    fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
        self.fair.grow(reservation, bytes);
        self.cache.shrink_to(self.room_for_cache());
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        self.fair.shrink(reservation, bytes);
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        let name = reservation.consumer().name();
        if name.starts_with("HashJoin") && self.reserved() + bytes > self.bytes / 3 * 2 {
            return resources_err!("there is no room for a hash join");
        }
        if name == SPILLS_LATE && self.reserved() + bytes > self.bytes / 2 {
            return resources_err!("there is no room for more rows");
        }
        if name == CACHE_SCAN && self.reserved() + bytes > self.bytes / 6 {
            return resources_err!("there is no room for a zone");
        }
        // It cannot spill, and comes last, when sorts may have all that was free. It has a batch of each.
        if name.starts_with("SortPreservingMerge") && reservation.size() + bytes <= self.bytes / 16 {
            self.grow(reservation, bytes);
            return Ok(());
        }
        self.fair.try_grow(reservation, bytes)?;
        self.cache.shrink_to(self.room_for_cache());
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.fair.reserved()
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.bytes)
    }
}
