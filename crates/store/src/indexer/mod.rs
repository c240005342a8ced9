//! The tasks that make and tidy [indexes](crate::indexes). None of them runs in a store that has none.
//!
//! Each kind of work has its own threads, so that a long merge delays no new segment's run, and
//! neither keeps a log in memory. Tables take turns, one bounded piece of work at a time.
//!
//! No fault here halts the node: the work is tried again when the table is next visited.

mod definitions;
mod merges;
mod runs;
mod sheets;
mod sifter;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_env::{Env, Priority};
use freshet_types::{Fault, TableId};
use tokio::task::yield_now;
use tokio::time::sleep;

use self::definitions::Definitions;
pub use self::definitions::{catalog_keys, live_definitions};
pub use self::runs::{index_ahead, index_for_probe};
use crate::engine::Engine;
use crate::indexes::{KeptIndex, Queue};
use crate::layout::SYSTEM;
use crate::shared::{Shared, TaskAccess};

const TICK: Duration = Duration::from_millis(100);
/// An index that is neither declared nor probed for so many ticks is dropped. A migration may withdraw
/// one for a moment, and an old snapshot may still use one.
const UNWANTED_TICKS_MAX: u64 = 600;
/// Every so many ticks, so many tables are visited in case they have work that nobody announced.
const TICKS_FOR_A_VISIT: u64 = 10;
const TABLES_VISITED: usize = 256;
const PAUSE_AFTER_FAULT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
enum Work {
    Sheets,
    Runs,
    Merges,
}

/// Keeps the store's indexes up to date.
pub async fn keep_indexing(env: Env, access: TaskAccess) -> Result<(), Fault> {
    let (mut definitions, mut workers, mut visited) = (Definitions::default(), Vec::new(), SYSTEM);
    loop {
        let is_behind = tolerate(definitions.step(&access))?;
        access.with(|shared @ Shared { indexes, .. }| {
            if workers.is_empty() && !indexes.tables_after(SYSTEM, 1).is_empty() {
                tolerate(shared.engine.resize(indexes.budget.rest_bytes))?;
                let spawn = |name, priority, queue: &Arc<Queue>, work| {
                    env.spawn(name, priority, keep_working(access.clone(), queue.clone(), work))
                };
                // Whatever these leave undone falls to probes, at a higher cost, which would then starve them further.
                let sheet_writer = |_| spawn("index-sheets", Priority::Normal, &indexes.for_sheets, Work::Sheets);
                workers.extend((0..indexes.budget.sheet_writers).map(sheet_writer));
                workers.push(spawn("index-merges", Priority::Bulk, &indexes.for_merges, Work::Merges));
                // Queries that lack a run scan instead, and would starve a builder that gave way to them.
                let builder = |_| spawn("index-runs", Priority::Staging, &indexes.for_runs, Work::Runs);
                workers.extend((0..indexes.budget.builders).map(builder));
            }
            if is_behind != Some(true) && indexes.tick.fetch_add(1, Relaxed).is_multiple_of(TICKS_FOR_A_VISIT) {
                visited = visit(shared, visited);
            }
            Ok(())
        })?;
        if is_behind == Some(true) { yield_now().await } else { sleep(TICK).await }
    }
}

/// Visits some of the tables after `after`, and returns where to go on.
fn visit(Shared { indexes, .. }: &Shared, after: TableId) -> TableId {
    let (tables, tick) = (indexes.tables_after(after, TABLES_VISITED), indexes.tick.load(Relaxed));
    let is_unwanted =
        |kept: &KeptIndex| !kept.is_declared.load(Relaxed) && kept.wanted_at.load(Relaxed) + UNWANTED_TICKS_MAX < tick;
    for &(table, _) in &tables {
        indexes.forget(table, is_unwanted);
        indexes.call_for(table);
    }
    tables.get(TABLES_VISITED - 1).map_or(SYSTEM, |(table, _)| *table)
}

async fn keep_working(access: TaskAccess, queue: Arc<Queue>, work: Work) -> Result<(), Fault> {
    loop {
        let turn = queue.pop(matches!(work, Work::Sheets)).await;
        let table = turn.table;
        let has_worked = match work {
            Work::Sheets => access.with(|shared| sheets::step(shared, table)),
            Work::Runs => access.with(|shared| runs::step(shared, table)),
            Work::Merges => merges::step(&access, table).await,
        };
        drop(turn);
        match tolerate(has_worked)? {
            Some(true) => queue.push(table),
            Some(false) => {}
            None => sleep(PAUSE_AFTER_FAULT).await,
        }
        yield_now().await;
    }
}

/// Passes on only the fault that the store is closing. Whoever found damage has announced it.
fn tolerate<T>(outcome: Result<T, Fault>) -> Result<Option<T>, Fault> {
    match outcome {
        Err(Fault::Stopping) => Err(Fault::Stopping),
        outcome => Ok(outcome.inspect_err(|fault| tracing::debug!(%fault, "indexing will be tried again")).ok()),
    }
}
