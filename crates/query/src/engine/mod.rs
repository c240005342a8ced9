//! Optimises and runs logical plans, on niced threads and within one pool of memory.
//!
//! A query is as wide as its input is worth, and narrower when others are running, so that the
//! batches in flight, which the pool does not see, do not grow with the number of queries.
//!
//! Until a query has given its first row it can start again, and does so for two reasons. A hash join
//! cannot spill, so one that runs out of memory is tried with joins that sort. And DataFusion sizes its
//! batches in rows, so a scan that meets wide rows asks for smaller ones.

mod admission;
mod cancel;
mod estimate;
mod subquery_order;
mod window_memory;

use std::panic::AssertUnwindSafe;
use std::path::Path;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use datafusion::execution::{SendableRecordBatchStream, SessionState, SessionStateBuilder};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::execute_stream;
use datafusion::prelude::SessionConfig;
use freshet_env::lower_priority;
use freshet_sql::memory::{Claim, RowReservation};
use freshet_sql::threads::Background;
use freshet_types::{Fault, SqlResult, SqlState};
use futures::{FutureExt, TryStreamExt};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;

use self::admission::Admission;
use self::cancel::{Cancellation, yield_after_joins};
use self::estimate::Estimate;
use self::subquery_order::sequence_subqueries;
use self::window_memory::charge_windows;
use crate::error::{Explained, panicked};
use crate::pool::Pool;
use crate::scan::reader::{BATCH_ROWS_MAX, BatchSizing};
use crate::scan::table::PARTITION_BYTES_MIN;

const NICENESS: i32 = 10;

/// Plans and expressions are walked by recursion. Only the pages that are touched cost memory.
const STACK_BYTES: usize = 64 << 20;

/// Batches computed ahead of the client.
const BATCHES_AHEAD_MAX: usize = 1;

/// For a query that has run out of memory once. Merging spilled runs takes a batch of each.
const BATCH_ROWS_FRUGAL: usize = 512;

/// The budget that pays for each partition of a query.
const PARTITION_MEMORY_BYTES: u64 = 16 << 20;

pub struct Engine {
    runtime: Background,
    planners: Arc<Planners>,
}

struct Planners {
    /// It has no catalog, functions or file formats: a plan brings all that it uses.
    template: SessionState,
    width_max: usize,
    admission: Admission,
}

struct Query {
    plan: LogicalPlan,
    cancellation: Cancellation,
    row_reservation: Arc<RowReservation>,
}

/// With the claim for any wide values in it.
type Output = (RecordBatch, Option<Arc<Claim>>);

#[derive(Clone, Copy)]
struct Tuning {
    width: usize,
    batch_rows: usize,
    hash_joins: bool,
}

/// A running query. Dropping it stops the query.
pub struct Batches {
    batches: mpsc::Receiver<SqlResult<Option<Output>>>,
    /// That of the last batch.
    claim: Option<Arc<Claim>>,
    task: AbortHandle,
    cancellation: Cancellation,
}

impl Batches {
    /// Must not be called again after the end, or after an error.
    pub async fn next(&mut self) -> SqlResult<Option<RecordBatch>> {
        self.claim = None;
        let (batch, claim) = self.batches.recv().await.unwrap_or_else(|| Err(Fault::Stopping.into()))?.unzip();
        self.claim = claim.flatten();
        Ok(batch)
    }
}

impl Drop for Batches {
    fn drop(&mut self) {
        self.task.abort();
        self.cancellation.raise();
    }
}

impl Engine {
    pub fn new(memory_bytes: u64, threads: usize, spill_dir: &Path) -> Result<Engine, Fault> {
        // A crash leaves its spill files behind.
        if spill_dir.exists() {
            std::fs::remove_dir_all(spill_dir).map_err(Fault::disk(spill_dir))?;
        }
        std::fs::create_dir_all(spill_dir).map_err(Fault::disk(spill_dir))?;
        let cannot_start = |cause: &dyn std::error::Error| Fault::Setup(format!("cannot start reports: {cause}"));
        // The rest of the budget is for what the pool does not see.
        let pool_bytes = (memory_bytes / 4 * 3) as usize;
        let pool = Arc::new(Pool::new(pool_bytes));
        let shared = RuntimeEnvBuilder::new()
            .with_memory_pool(pool.clone())
            .with_temp_file_path(spill_dir)
            .build_arc()
            .map_err(|cause| cannot_start(&cause))?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads.max(1))
            .max_blocking_threads(threads.max(1))
            .thread_name("report")
            .thread_stack_size(STACK_BYTES)
            .on_thread_start(|| lower_priority(NICENESS))
            .enable_time()
            .build()
            .map_err(|cause| cannot_start(&cause))?;
        let width_max = threads.min((memory_bytes / PARTITION_MEMORY_BYTES) as usize).max(1);
        let admission = Admission::new(memory_bytes as usize);
        let planners = Arc::new(Planners { template: template(shared, pool, pool_bytes), width_max, admission });
        Ok(Engine { runtime: runtime.into(), planners })
    }

    pub fn reservation(&self, name: &str) -> MemoryReservation {
        MemoryConsumer::new(name).register(&self.planners.template.runtime_env().memory_pool)
    }

    pub fn start(&self, plan: LogicalPlan, row_reservation: Arc<RowReservation>) -> Batches {
        let (sender, batches) = mpsc::channel(BATCHES_AHEAD_MAX);
        let (planners, cancellation) = (self.planners.clone(), Cancellation::default());
        let query = Query { plan, cancellation: cancellation.clone(), row_reservation };
        let task = self.runtime.spawn(async move {
            let outcome = AssertUnwindSafe(planners.run(&query, &sender)).catch_unwind().await;
            // The query has given up its snapshot by the time that its client hears of the end.
            drop((query, planners));
            let _ = sender.send(outcome.unwrap_or_else(|panic| Err(panicked(panic))).map(|()| None)).await;
        });
        Batches { batches, claim: None, task: task.abort_handle(), cancellation }
    }
}

impl Planners {
    async fn run(self: &Arc<Self>, query: &Query, out: &mpsc::Sender<SqlResult<Option<Output>>>) -> SqlResult<()> {
        let plan =
            self.template.optimize(&query.plan).and_then(|plan| query.cancellation.watch_joins(plan)).explained()?;
        let estimate = Estimate::of(&plan)?;
        let mut tuning = Tuning { width: self.width(estimate), batch_rows: BATCH_ROWS_MAX, hash_joins: true };
        let (mut batch, mut stream) = loop {
            let _place = match tuning.hash_joins {
                true => self.admission.first_attempt(estimate, query.row_reservation.in_transaction).await,
                false => self.admission.second_attempt().await,
            };
            let sizing = Arc::new(BatchSizing::default());
            let started = self.first_batch(&plan, query, tuning, &sizing).await;
            match (started, sizing.settle()) {
                // One partition may have given a batch while another was failing with its request.
                (_, Some(batch_rows)) => tuning.batch_rows = batch_rows,
                (Err(error), None) if error.state == SqlState::OUT_OF_MEMORY && tuning.hash_joins => {
                    // In one partition DataFusion plans only hash joins.
                    tuning =
                        Tuning { width: 2, batch_rows: tuning.batch_rows.min(BATCH_ROWS_FRUGAL), hash_joins: false };
                }
                (started, _) => break started?,
            }
        };
        while let Some(rows) = batch
            && out.send(Ok(Some((rows, query.row_reservation.claim())))).await.is_ok()
        {
            batch = stream.try_next().await.explained()?;
        }
        Ok(())
    }

    fn width(self: &Arc<Self>, estimate: Estimate) -> usize {
        // The engine holds one reference, and each query another.
        let running = Arc::strong_count(self).saturating_sub(1).max(1);
        let worth = (estimate.largest_scan_bytes / PARTITION_BYTES_MIN) as usize;
        (self.width_max / running).min(worth).max(1)
    }

    async fn first_batch(
        &self,
        plan: &LogicalPlan,
        query: &Query,
        tuning: Tuning,
        sizing: &Arc<BatchSizing>,
    ) -> SqlResult<(Option<RecordBatch>, SendableRecordBatchStream)> {
        let mut planner = self.template.clone();
        let config = planner.config_mut();
        *config = config.clone().with_target_partitions(tuning.width).with_batch_size(tuning.batch_rows);
        config.set_extension(sizing.clone());
        config.set_extension(query.row_reservation.clone());
        config.options_mut().optimizer.prefer_hash_join = tuning.hash_joins;
        let physical = planner.query_planner().create_physical_plan(plan, &planner).await;
        let physical =
            physical.and_then(sequence_subqueries).and_then(charge_windows).and_then(yield_after_joins).explained()?;
        let mut stream = execute_stream(physical, planner.task_ctx()).explained()?;
        Ok((stream.try_next().await.explained()?, stream))
    }
}

fn template(shared: Arc<RuntimeEnv>, pool: Arc<Pool>, pool_bytes: usize) -> SessionState {
    let mut config = SessionConfig::new()
        .with_extension(pool)
        .with_create_default_catalog_and_schema(false)
        .with_sort_spill_reservation_bytes(pool_bytes / 256)
        .with_round_robin_repartition(false);
    let options = config.options_mut();
    options.explain.physical_plan_only = true;
    // Its two planners can disagree on whether a CASE may be NULL.
    options.execution.skip_physical_aggregate_schema_check = true;
    // A scan here could do nothing with them.
    options.optimizer.enable_join_dynamic_filter_pushdown = false;
    options.optimizer.enable_topk_dynamic_filter_pushdown = false;
    options.optimizer.enable_aggregate_dynamic_filter_pushdown = false;
    SessionStateBuilder::new().with_config(config).with_runtime_env(shared).build()
}
