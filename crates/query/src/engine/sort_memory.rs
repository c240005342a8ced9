//! A sort and its merges have one share of the pool between them.
//!
//! DataFusion asks for them apart, and for the merges as if they could not spill. A sort then fills its share, and has no room
//! to merge what it is to spill. And the merge of spilled runs takes all that is free, so the next sort's gets nothing. Here:
//!
//! - Neither grows beyond two thirds of the share. A sort that is refused spills, and a merge of runs reads fewer at once.
//! - A merge may always have a little more than its sort was last given, since it takes over that memory.
//! - What either cannot do without is given if the pool has it.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::sorts::sort::SortExec;
use freshet_types::{SqlError, SqlState};
use parking_lot::Mutex;

use super::tap::{Tap, with_pool};
use crate::pool::Pool;

/// A merge holds each row and its keys, as its sort allowed for. But the keys' encoding adds up to one part in so many.
const ENCODING_DIVISOR: usize = 8;

/// Whether any of a query's sorts has been refused memory, and so has spilled.
#[derive(Debug, Default)]
pub struct Spills(AtomicBool);

impl Spills {
    pub fn has_any(&self) -> bool {
        self.0.load(Relaxed)
    }
}

pub fn share_sorts_memory(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    let shared = plan.transform_up(|node| match node.downcast_ref::<SortExec>() {
        Some(sort) if sort.fetch().is_none() => Ok(Transformed::yes(Tap::equipping(node, "SortMemory", with_share))),
        _ => Ok(Transformed::no(node)),
    });
    Ok(shared?.data)
}

/// Whether a sort, or the merge of its partitions, was refused memory.
pub fn is_of_a_sort(error: &SqlError) -> bool {
    error.state == SqlState::OUT_OF_MEMORY && error.detail.as_ref().is_some_and(|detail| detail.contains(" for Sort"))
}

fn with_share(task: Arc<TaskContext>) -> Arc<TaskContext> {
    let config = task.session_config();
    let pool = config.get_extension::<Pool>().expect("every query has the pool");
    let spills = config.get_extension().unwrap_or_default();
    with_pool(&task, Arc::new(SortPool { pool, spills, usage: Mutex::default() }))
}

/// The operators beneath the sort are given it too, and go straight to the pool.
#[derive(Debug)]
struct SortPool {
    pool: Arc<Pool>,
    spills: Arc<Spills>,
    usage: Mutex<Usage>,
}

#[derive(Debug, Default)]
struct Usage {
    /// It lasts as long as the sort or its merge does, and the operators beneath may outlast both.
    share: Option<MemoryReservation>,
    parts: usize,
    sort_bytes: usize,
    /// The share's size when the sort last grew.
    filled_bytes: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Part {
    Sort,
    Merge,
}

impl Part {
    fn of(consumer: &MemoryConsumer) -> Option<Part> {
        let name = consumer.name().strip_prefix("ExternalSorter")?;
        Some(if name.starts_with("Merge") { Part::Merge } else { Part::Sort })
    }
}

impl Usage {
    fn share(&self) -> &MemoryReservation {
        self.share.as_ref().expect("a part is registered before it has memory")
    }
}

impl fmt::Display for SortPool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.pool.fmt(f)
    }
}

impl MemoryPool for SortPool {
    fn name(&self) -> &str {
        self.pool.name()
    }

    fn register(&self, consumer: &MemoryConsumer) {
        if Part::of(consumer).is_none() {
            return self.pool.register(consumer);
        }
        let mut usage = self.usage.lock();
        usage.parts += 1;
        usage.share.get_or_insert_with(|| {
            MemoryConsumer::new("Sort").with_can_spill(true).register(&(self.pool.clone() as _))
        });
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        if Part::of(consumer).is_none() {
            return self.pool.unregister(consumer);
        }
        let mut usage = self.usage.lock();
        usage.parts -= 1;
        if usage.parts == 0 {
            usage.share = None;
        }
    }

    fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
        let Some(part) = Part::of(reservation.consumer()) else { return self.pool.grow(reservation, bytes) };
        let mut usage = self.usage.lock();
        usage.share().grow(bytes);
        usage.sort_bytes += if part == Part::Sort { bytes } else { 0 };
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        let Some(part) = Part::of(reservation.consumer()) else { return self.pool.shrink(reservation, bytes) };
        let mut usage = self.usage.lock();
        usage.share().shrink(bytes);
        usage.sort_bytes -= if part == Part::Sort { bytes } else { 0 };
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        let Some(part) = Part::of(reservation.consumer()) else { return self.pool.try_grow(reservation, bytes) };
        let mut usage = self.usage.lock();
        let (share, total) = (usage.share(), usage.share().size() + bytes);
        let is_needed = match part {
            Part::Sort => usage.sort_bytes == 0,
            // It merges what is in memory, or has yet to open two runs.
            Part::Merge => usage.sort_bytes > 0 || total <= 3 * bytes,
        };
        let takes_over = part == Part::Merge && total <= usage.filled_bytes + usage.filled_bytes / ENCODING_DIVISOR;
        if takes_over || is_needed && self.pool.has_room(bytes) {
            share.grow(bytes);
        } else {
            let spare = if is_needed { 0 } else { total / 2 };
            share.try_grow(bytes + spare).inspect_err(|_| self.spills.0.store(true, Relaxed))?;
            share.shrink(spare);
        }
        if part == Part::Sort {
            (usage.sort_bytes, usage.filled_bytes) = (usage.sort_bytes + bytes, total);
        }
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.pool.reserved()
    }

    fn memory_limit(&self) -> MemoryLimit {
        self.pool.memory_limit()
    }
}
