//! Threads of a query's own.
//!
//! DataFusion's tasks take turns only where they yield, and a join or a window may compute for a minute without doing so.
//! So each query runs in a runtime by itself, and it is the kernel that shares the processors among them.
//!
//! More threads than processors gain nothing, and would take time from replication. So there are only so many runtimes, and
//! further queries share the least busy ones. A runtime is busy until its last task has ended, though its query was given up.

use std::io;
use std::sync::Arc;

use freshet_env::lower_priority;
use freshet_sql::threads::Background;
use parking_lot::Mutex;

const NICENESS: i32 = 10;

/// Plans and expressions are walked by recursion. Only the pages that are touched cost memory.
pub const STACK_BYTES: usize = 64 << 20;

/// Kept for the next queries, so that a short one need not wait for threads to start.
const IDLE_MAX: usize = 4;

pub struct Runtimes {
    /// Each with its number of threads. A query that uses one holds another reference to it.
    started: Mutex<Vec<(Arc<Background>, usize)>>,
    count_max: usize,
}

impl Runtimes {
    pub fn new(count_max: usize) -> Runtimes {
        Runtimes { started: Mutex::default(), count_max }
    }

    pub fn take(&self, threads: usize) -> io::Result<Arc<Background>> {
        let queries = |(runtime, _): &(Arc<Background>, usize)| {
            (Arc::strong_count(runtime) - 1).max(runtime.metrics().num_alive_tasks().min(1))
        };
        let mut started = self.started.lock();
        let fitting = started.iter().rfind(|entry| queries(entry) == 0 && entry.1 == threads);
        let fitting = fitting.map(|(runtime, _)| runtime.clone());
        let idle = started.iter().filter(|entry| queries(entry) == 0).count();
        let is_full = fitting.is_none() && started.len() == self.count_max;
        let surplus = idle.saturating_sub(IDLE_MAX).max(is_full.into());
        started.extract_if(.., |entry| queries(entry) == 0).take(surplus).for_each(drop);
        if let Some(runtime) = fitting {
            return Ok(runtime);
        }
        if started.len() < self.count_max {
            started.push((Arc::new(start(threads)?), threads));
        }
        let least_busy = started.iter().rev().min_by_key(|entry| queries(entry));
        Ok(least_busy.expect("there is room for one runtime").0.clone())
    }
}

pub fn start(threads: usize) -> io::Result<Background> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads)
        .max_blocking_threads(threads)
        .thread_name("report")
        .thread_stack_size(STACK_BYTES)
        .on_thread_start(|| lower_priority(NICENESS))
        .enable_time()
        .build();
    runtime.map(Background::from)
}
