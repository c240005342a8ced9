//! Threads that a long statement borrows, so that one connection can look up and build rows on several
//! cores. They never lock or write, and never wait for a transaction.
//!
//! A statement takes only those that are idle. When there are none it works alone, so it never queues
//! behind another, and many statements at once cost what they would with no helpers at all.

use std::sync::atomic::{AtomicUsize, Ordering};

use freshet_types::SqlResult;
use parking_lot::Mutex;
use rayon_core::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::rows::{BATCH_BYTES_MAX, BATCH_ROWS_MAX};
use crate::threads::lower_priority;

const THREADS_MAX: usize = 16;
/// Expressions are evaluated by recursion.
const STACK_BYTES: usize = 64 << 20;
const WIDE_STATEMENTS_MAX: usize = 4;
/// What a wide batch has for each thread.
const ROWS_FOR_A_HELPER: usize = 128;
/// They give way to sessions, but not so far that the one which waits for them is starved.
const NICENESS: i32 = 5;

pub struct Helpers {
    pool: Option<ThreadPool>,
    idle: AtomicUsize,
    wide: Semaphore,
}

impl Helpers {
    /// If the threads cannot be started, statements do without.
    pub fn new(cores: usize) -> Helpers {
        let threads = cores.clamp(1, THREADS_MAX) - 1;
        let builder = ThreadPoolBuilder::new()
            .num_threads(threads)
            .stack_size(STACK_BYTES)
            .start_handler(|_| lower_priority(NICENESS));
        let pool = (threads > 0).then(|| builder.thread_name(|_| "session-helper".into()).build().ok()).flatten();
        Helpers {
            idle: AtomicUsize::new(pool.as_ref().map_or(0, ThreadPool::current_num_threads)),
            wide: Semaphore::new(WIDE_STATEMENTS_MAX),
            pool,
        }
    }

    /// The caller and idle helpers, `threads` in all at most.
    pub fn team(&self, threads: usize) -> Team<'_> {
        let wanted = threads.saturating_sub(1);
        if wanted == 0 {
            return Team { from: self, helpers: 0 };
        }
        let idle =
            self.idle.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |idle| Some(idle.saturating_sub(wanted)));
        Team { from: self, helpers: idle.map_or(0, |idle| idle.min(wanted)) }
    }

    /// Leave to take batches large enough to occupy every helper. Few statements have it at once,
    /// since it is memory that no budget counts.
    pub fn wide_batches(&self) -> Option<WideBatches<'_>> {
        let threads = 1 + self.pool.as_ref()?.current_num_threads();
        let rows = BATCH_ROWS_MAX.max(ROWS_FOR_A_HELPER * threads);
        self.wide.try_acquire().ok().map(|_permit| WideBatches { rows, _permit })
    }
}

pub struct WideBatches<'a> {
    pub rows: usize,
    _permit: SemaphorePermit<'a>,
}

/// Gives its helpers back when it is dropped.
pub struct Team<'a> {
    from: &'a Helpers,
    helpers: usize,
}

impl Team<'_> {
    /// The outcomes of the first of `inputs`, in order: of at least one, and of all unless they fill a
    /// batch or one fails. Each thread makes its own `worker`.
    pub fn map<I: Sync, O: Send, W: FnMut(&I) -> SqlResult<O>>(
        self,
        inputs: &[I],
        bytes: impl Fn(&O) -> usize + Sync,
        worker: impl Fn() -> W + Sync,
    ) -> SqlResult<Vec<O>> {
        // Inputs are claimed in order and every claim is finished, so the outcomes have no gap.
        let (next, shares) = (AtomicUsize::new(0), Mutex::new(Vec::new()));
        let share_bytes_max = 2 * BATCH_BYTES_MAX / (2 + self.helpers);
        let work = || {
            let (mut worker, mut share, mut share_bytes) = (worker(), Vec::new(), 0);
            while share_bytes < share_bytes_max {
                let index = next.fetch_add(1, Ordering::Relaxed);
                let Some(input) = inputs.get(index) else { break };
                let outcome = worker(input);
                share_bytes += outcome.as_ref().map_or(share_bytes_max, &bytes);
                if outcome.is_err() {
                    next.store(inputs.len(), Ordering::Relaxed);
                }
                share.push((index, outcome));
            }
            shares.lock().push(share);
        };
        match self.from.pool.as_ref().filter(|_| self.helpers > 0) {
            Some(pool) => pool.in_place_scope(|scope| {
                (0..self.helpers).for_each(|_| scope.spawn(|_| work()));
                work();
            }),
            None => work(),
        }
        let shares = shares.into_inner();
        let mut outcomes: Vec<_> = shares.iter().flatten().map(|_| None).collect();
        for (index, outcome) in shares.into_iter().flatten() {
            outcomes[index] = Some(outcome);
        }
        outcomes.into_iter().flatten().collect()
    }
}

impl Drop for Team<'_> {
    fn drop(&mut self) {
        if self.helpers > 0 {
            self.from.idle.fetch_add(self.helpers, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_types::SqlError;

    use super::*;

    #[test]
    fn outcomes_come_in_order_and_stop_when_they_fill_a_batch() {
        let (helpers, inputs) = (Helpers::new(4), (0..5000).collect::<Vec<usize>>());
        let map =
            |bytes: usize| helpers.team(inputs.len()).map(&inputs, |_| bytes, || |&input: &usize| Ok(input)).unwrap();
        assert_eq!(map(1), inputs);
        let few = map(BATCH_BYTES_MAX);
        assert!((1..=4).contains(&few.len()) && few == inputs[..few.len()], "{few:?}");
    }

    #[test]
    fn the_error_is_that_of_the_first_input_to_fail() {
        let (helpers, inputs) = (Helpers::new(4), (0..5000).collect::<Vec<usize>>());
        let fail_late = |&input: &usize| if input < 3000 { Ok(()) } else { Err(SqlError::unsupported(input)) };
        let error = helpers.team(inputs.len()).map(&inputs, |()| 1, || fail_late).unwrap_err();
        assert_eq!(error.message, SqlError::unsupported(3000).message);
    }

    #[test]
    fn a_statement_takes_only_helpers_that_are_idle() {
        let helpers = Helpers::new(4);
        let first = helpers.team(usize::MAX);
        assert_eq!((first.helpers, helpers.team(usize::MAX).helpers), (3, 0));
        drop(first);
        assert_eq!((helpers.team(1).helpers, helpers.team(usize::MAX).helpers), (0, 3));
    }
}
