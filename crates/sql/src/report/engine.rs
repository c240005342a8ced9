//! Optimises and runs logical plans, on niced threads and within one pool of memory.
//!
//! A query is as wide as its input is worth, and narrower when others are running, so that the
//! batches in flight, which the pool does not see, do not grow with the number of queries. A hash
//! join cannot spill: a query that runs out of memory before its first row is tried once more in one
//! partition, with joins that sort and so can.

use std::panic::AssertUnwindSafe;
use std::path::Path;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::datasource::source_as_provider;
use datafusion::execution::memory_pool::FairSpillPool;
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use datafusion::execution::{SendableRecordBatchStream, SessionState, SessionStateBuilder};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::execute_stream;
use datafusion::prelude::SessionConfig;
use freshet_types::{Fault, KeyRange, SqlResult, SqlState};
use futures::{FutureExt, TryStreamExt};
use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;

use super::error::{Explained, panicked};
use super::scan::BATCH_ROWS_MAX;
use super::table::{PARTITION_BYTES_MIN, StoredTable};

const NICENESS: i32 = 10;

/// Plans and expressions are walked by recursion. Only the pages that are touched cost memory.
const STACK_BYTES: usize = 64 << 20;

/// Batches computed ahead of the client.
const BATCHES_AHEAD_MAX: usize = 1;

/// The budget that pays for each partition of a query.
const PARTITION_MEMORY_BYTES: u64 = 16 << 20;

pub struct Engine {
    /// Always present; taken only to shut it down.
    runtime: Option<Runtime>,
    planners: Arc<Planners>,
}

struct Planners {
    /// For 1, 2, 4, … partitions.
    by_width: Vec<SessionState>,
    frugal: SessionState,
}

/// A running query. Dropping it stops the query.
pub struct Batches {
    batches: mpsc::Receiver<SqlResult<Option<RecordBatch>>>,
    task: AbortHandle,
}

impl Batches {
    /// Must not be called again after the end, or after an error.
    pub async fn next(&mut self) -> SqlResult<Option<RecordBatch>> {
        self.batches.recv().await.unwrap_or_else(|| Err(Fault::Stopping.into()))
    }
}

impl Drop for Batches {
    fn drop(&mut self) {
        self.task.abort();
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
        let shared = RuntimeEnvBuilder::new()
            .with_memory_pool(Arc::new(FairSpillPool::new(pool_bytes)))
            .with_temp_file_path(spill_dir)
            .build_arc()
            .map_err(|cause| cannot_start(&cause))?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads.max(1))
            .max_blocking_threads(threads.max(1))
            .thread_name("report")
            .thread_stack_size(STACK_BYTES)
            .on_thread_start(lower_priority)
            .enable_time()
            .build()
            .map_err(|cause| cannot_start(&cause))?;
        let width_max = threads.min((memory_bytes / PARTITION_MEMORY_BYTES) as usize).max(1);
        let planner = |width, hash_joins| planner(&shared, pool_bytes, width, hash_joins);
        let by_width = (0..=width_max.ilog2()).map(|power| planner(1 << power, true)).collect();
        Ok(Engine { runtime: Some(runtime), planners: Arc::new(Planners { by_width, frugal: planner(1, false) }) })
    }

    pub fn start(&self, plan: LogicalPlan) -> Batches {
        let (sender, batches) = mpsc::channel(BATCHES_AHEAD_MAX);
        let planners = self.planners.clone();
        let task = self.runtime.as_ref().expect("present until dropped").spawn(async move {
            let outcome = AssertUnwindSafe(planners.run(&plan, &sender)).catch_unwind().await;
            // The query has given up its snapshot by the time that its client hears of the end.
            drop((plan, planners));
            let _ = sender.send(outcome.unwrap_or_else(|panic| Err(panicked(panic))).map(|()| None)).await;
        });
        Batches { batches, task: task.abort_handle() }
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        // Dropping a runtime blocks, which is forbidden where sessions run.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

impl Planners {
    async fn run(
        self: &Arc<Self>,
        plan: &LogicalPlan,
        out: &mpsc::Sender<SqlResult<Option<RecordBatch>>>,
    ) -> SqlResult<()> {
        let (mut batch, mut stream) = match first_batch(self.choose(plan)?, plan).await {
            Err(error) if error.state == SqlState::OUT_OF_MEMORY => first_batch(&self.frugal, plan).await?,
            started => started?,
        };
        while batch.is_some() && out.send(Ok(batch)).await.is_ok() {
            batch = stream.try_next().await.explained()?;
        }
        Ok(())
    }

    fn choose(self: &Arc<Self>, plan: &LogicalPlan) -> SqlResult<&SessionState> {
        // The engine holds one reference, and each query another.
        let running = Arc::strong_count(self).saturating_sub(1).max(1);
        let share = (1 << (self.by_width.len() - 1)) / running;
        let worth = (largest_table_bytes(plan)? / PARTITION_BYTES_MIN) as usize;
        Ok(&self.by_width[share.min(worth).max(1).ilog2() as usize])
    }
}

async fn first_batch(
    planner: &SessionState,
    plan: &LogicalPlan,
) -> SqlResult<(Option<RecordBatch>, SendableRecordBatchStream)> {
    let physical = planner.create_physical_plan(plan).await.explained()?;
    let mut stream = execute_stream(physical, planner.task_ctx()).explained()?;
    Ok((stream.try_next().await.explained()?, stream))
}

fn largest_table_bytes(plan: &LogicalPlan) -> SqlResult<u64> {
    let mut largest = 0;
    let visited = plan.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(scan) = node
            && let Some(table) = source_as_provider(&scan.source)?.downcast_ref::<StoredTable>()
        {
            largest = largest.max(table.estimate_bytes(&[KeyRange::default()]));
        }
        Ok(TreeNodeRecursion::Continue)
    });
    visited.explained().map(|_| largest)
}

/// It has no catalog, functions or file formats: a plan brings all that it uses.
fn planner(shared: &Arc<RuntimeEnv>, pool_bytes: usize, width: usize, hash_joins: bool) -> SessionState {
    let mut config = SessionConfig::new()
        .with_create_default_catalog_and_schema(false)
        .with_target_partitions(width)
        .with_batch_size(BATCH_ROWS_MAX)
        .with_sort_spill_reservation_bytes(pool_bytes / 256)
        .with_round_robin_repartition(false);
    let options = config.options_mut();
    options.optimizer.prefer_hash_join = hash_joins;
    options.explain.physical_plan_only = true;
    SessionStateBuilder::new().with_config(config).with_runtime_env(shared.clone()).build()
}

fn lower_priority() {
    if let Err(cause) = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS) {
        tracing::debug!("reports run at normal priority: {cause}");
    }
}
