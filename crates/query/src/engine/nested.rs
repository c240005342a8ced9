//! Where the query of one of the source's functions runs.
//!
//! Its caller is an operator of another query, which holds a place among the admitted and blocks a
//! thread of some runtime. So it must wait for neither: it gets a new thread, and is not admitted.

use std::panic::resume_unwind;
use std::thread;

use freshet_sql::interrupt::Interrupt;
use freshet_types::{SqlError, SqlResult, SqlState};

use super::runtimes::STACK_BYTES;

/// Runs `work` and all its tasks on one new thread, until it ends or `interrupt` is raised.
pub fn on_own_thread<T: Send>(interrupt: &Interrupt, work: impl AsyncFnOnce() -> SqlResult<T> + Send) -> SqlResult<T> {
    let cannot_start = |cause| {
        SqlError::new(SqlState::OUT_OF_MEMORY, format!("cannot start a thread for a function's query: {cause}"))
    };
    let run = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().map_err(cannot_start)?;
        runtime.block_on(async {
            tokio::select! {
                error = interrupt.raised() => Err(error),
                outcome = work() => outcome,
            }
        })
    };
    thread::scope(|scope| {
        let thread = thread::Builder::new().name("function".into()).stack_size(STACK_BYTES);
        thread.spawn_scoped(scope, run).map_err(cannot_start)?.join().unwrap_or_else(|panic| resume_unwind(panic))
    })
}
