//! Optimises and runs logical plans, on niced threads and within one pool of memory.
//!
//! All queries are optimised, and wait to be admitted, on one set of threads. Then each runs on [others](runtimes). One that takes
//! long to optimise begins again on those, so that it holds up nobody.
//!
//! A query is as wide as its input is worth, and narrower when others are running, so that the
//! batches in flight, which the pool does not see, do not grow with the number of queries.
//!
//! Until a query has given its first row it can start again, and does so for several reasons. One that runs out of
//! memory although its operators spill is tried with smaller batches, and with joins and percentiles that sort.
//! DataFusion sizes its batches in rows, so a scan that meets wide rows asks for smaller ones, and so does a sort by long keys.
//! And what fails on the data may have been computed for a row that is dropped later, so the query gets [a second plan](carry_failures).

mod admission;
mod arms_in_turn;
mod begun;
mod cancel;
mod cancellation;
mod computed_rows;
mod copied_conditions;
mod copied_values;
mod deferring;
mod estimate;
mod fences;
mod few_groups;
mod first_rows;
mod gathering;
mod held_rows;
mod join_sides;
mod join_table;
mod last_projection;
mod many_groups;
mod nested;
mod optimizer;
mod orderings;
mod projections;
mod ranked_percentiles;
mod runtimes;
mod semi_joins;
mod shared_keys;
mod slow_orders;
mod sort_memory;
mod sorts;
mod spill_room;
mod spilled;
mod spilling_joins;
mod spilling_sorts;
mod subquery_order;
mod tap;
mod top_rows;
mod unordered;
mod watched_window;
mod window_calls;
mod window_memory;
mod windows;

use std::panic::AssertUnwindSafe;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use datafusion::arrow::array::RecordBatch;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use datafusion::execution::{SendableRecordBatchStream, SessionState, SessionStateBuilder};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::execute_stream;
use datafusion::prelude::SessionConfig;
use freshet_sql::interrupt::Interrupt;
use freshet_sql::memory::{Claim, RowReservation};
use freshet_sql::statement::{Ahead, Context};
use freshet_sql::threads::Background;
use freshet_types::{Fault, SqlError, SqlResult, SqlState};
use futures::{FutureExt, StreamExt, TryStreamExt};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::task::AbortHandle;
use tokio::time::Instant;

use self::admission::Admission;
use self::cancel::yield_after_joins;
use self::cancellation::Cancellation;
use self::computed_rows::compute_in_slices;
use self::deferring::defer_failures;
use self::estimate::Estimate;
use self::few_groups::expect_few_groups;
use self::gathering::{MatchedRows, gather_by_weight};
use self::held_rows::{Answer, Holding, joins_end_first};
use self::last_projection::slice_last_projection;
use self::many_groups::share_groups;
pub use self::nested::on_own_thread;
use self::optimizer::{first_rules, optimize};
use self::orderings::physical_rules;
use self::ranked_percentiles::rank_percentiles;
use self::runtimes::Runtimes;
use self::sort_memory::{Spills, is_of_a_sort, share_sorts_memory};
use self::sorts::sort_in_one_piece;
use self::spill_room::SpillRoom;
use self::spilling_joins::let_joins_spill;
use self::spilling_sorts::{let_sorts_spill, let_whole_sorts_spill};
use self::subquery_order::sequence_subqueries;
use self::top_rows::bound_top_rows;
use self::window_memory::charge_windows;
use self::windows::stream_windows;
use crate::bind::{carry_failures, may_fail_late};
use crate::error::{Explained, blames_data, panicked};
use crate::functions::per_row::Runner;
use crate::joins::Samples;
use crate::patience::while_wanted;
use crate::pool::{Pool, SPILLS_LATE};
use crate::scan::any_order::free_scans_of_order;
use crate::scan::join_keys::pass_keys_to_scans;
use crate::scan::reader::{BATCH_ROWS_MAX, BatchSizing};
use crate::scan::table::PARTITION_BYTES_MIN;

/// Batches computed ahead of the client.
const BATCHES_AHEAD_MAX: usize = 1;

/// For a query that has run out of memory once. Merging spilled runs takes a batch of each.
const BATCH_ROWS_FRUGAL: usize = 512;
/// A sort that cannot spill frugal batches has long keys, and is given this many times fewer rows.
const LONG_KEYS_DIVISOR: usize = 32;

/// A query whose sorts have spilled has about this much beside what the pool sees: the buffers of their runs, and its operators' batches.
const MERGING_BYTES: usize = 12 << 20;

/// The budget that pays for each partition of a query.
const PARTITION_MEMORY_BYTES: u64 = 16 << 20;

/// Samples of tables may take one part in this many of the budget.
const SAMPLES_DIVISOR: u64 = 32;

/// How many queries may have threads of their own: this many for each processor, and at least so many.
const RUNTIMES_PER_THREAD: usize = 2;
const RUNTIMES_MIN: usize = 8;

/// A query that lies within more functions than this gets no second plan, or one error would double the work at every level.
const SECOND_PLAN_DEPTH_MAX: u32 = 3;
/// For the threads that all queries share.
const OPTIMIZING_MAX: Duration = Duration::from_secs(1);

pub struct Engine {
    planners: Background,
    shared: Arc<Shared>,
}

/// The engine holds one reference to it, and each query another.
struct Shared {
    /// It has no catalog, functions or file formats: a plan brings all that it uses.
    template: SessionState,
    samples: Samples,
    spill_room: SpillRoom,
    width_max: usize,
    threads: usize,
    admission: Admission,
    runtimes: Runtimes,
    /// Apart, so that no number of long queries leaves a brief one to share with them.
    brief_runtimes: Runtimes,
}

struct Query {
    shared: Arc<Shared>,
    cancellation: Cancellation,
    row_reservation: Arc<RowReservation>,
    out: mpsc::Sender<SqlResult<Option<Output>>>,
    has_given_rows: AtomicBool,
    /// How many of the source's functions enclose it. Unless none does, it is [nested].
    call_depth: u32,
    /// The first plan was stopped because its answer could not be held back.
    is_too_long_to_hold: AtomicBool,
    context: Arc<Context>,
}

struct Output {
    batch: RecordBatch,
    /// For any wide values in it.
    claim: Option<Arc<Claim>>,
    /// Only the first has it.
    place: Option<OwnedSemaphorePermit>,
    ahead: Ahead,
}

/// Which of a query's plans runs.
#[derive(Clone, Copy, PartialEq)]
enum Version {
    /// Its rows are [held back](held_rows) while the second might still be needed.
    First,
    /// It carries failures to where they are read.
    Second,
    /// The first, when the second has been refused.
    Only,
}

/// A plan that has been optimised.
struct Planned {
    plan: LogicalPlan,
    /// As it was bound, if a second plan may yet be made of that.
    bound: Option<LogicalPlan>,
    has_wide_rows: bool,
}

#[derive(Clone, Copy)]
struct Tuning {
    width: usize,
    batch_rows: usize,
    hash_joins: bool,
    matched_rows: MatchedRows,
}

/// A running query. Dropping it stops the query.
pub struct Batches {
    batches: mpsc::Receiver<SqlResult<Option<Output>>>,
    /// That of the last batch.
    claim: Option<Arc<Claim>>,
    place: Option<OwnedSemaphorePermit>,
    keeps_place: bool,
    ahead: Ahead,
    task: AbortHandle,
    cancellation: Cancellation,
}

impl Batches {
    /// Must not be called again after the end, or after an error.
    pub async fn next(&mut self) -> SqlResult<Option<RecordBatch>> {
        self.claim = None;
        let output = self.batches.recv().await.unwrap_or_else(|| Err(Fault::Stopping.into()))?;
        let Some(Output { batch, claim, place, ahead }) = output else { return Ok(None) };
        (self.claim, self.ahead) = (claim, ahead);
        self.place = self.place.take().or(place).filter(|_| self.keeps_place);
        Ok(Some(batch))
    }

    /// Goes on with another run of the same statement, after this one has failed.
    pub fn replace_with(&mut self, mut again: Batches) {
        again.keeps_place = self.keeps_place;
        *self = again;
    }

    pub fn ahead(&self) -> Ahead {
        self.ahead
    }

    pub fn keep_place(&mut self, keeps: bool) {
        self.keeps_place = keeps;
        self.place.take_if(|_| !keeps);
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
        let spill_room = SpillRoom::new(spill_dir)?;
        let cannot_start = |cause: &dyn std::error::Error| Fault::Setup(format!("cannot start reports: {cause}"));
        // The rest of the budget is for what the pool does not see.
        let pool_bytes = (memory_bytes / 4 * 3) as usize;
        let pool = Arc::new(Pool::new(pool_bytes));
        let resources = RuntimeEnvBuilder::new()
            .with_memory_pool(pool.clone())
            .with_temp_file_path(spill_dir)
            .build_arc()
            .map_err(|cause| cannot_start(&cause))?;
        let threads = threads.max(1);
        let runtimes_max = RUNTIMES_MIN.max(threads * RUNTIMES_PER_THREAD);
        let shared = Shared {
            template: template(resources, pool, pool_bytes),
            samples: Samples::new((memory_bytes / SAMPLES_DIVISOR) as usize),
            spill_room,
            width_max: threads.min((memory_bytes / PARTITION_MEMORY_BYTES) as usize).max(1),
            threads,
            admission: Admission::new(memory_bytes as usize),
            runtimes: Runtimes::new(runtimes_max),
            brief_runtimes: Runtimes::new(runtimes_max),
        };
        Ok(Engine {
            planners: runtimes::start(threads).map_err(|cause| cannot_start(&cause))?,
            shared: Arc::new(shared),
        })
    }

    pub fn reservation(&self, name: &str) -> MemoryReservation {
        MemoryConsumer::new(name).register(&self.shared.template.runtime_env().memory_pool)
    }

    pub fn start(&self, plan: LogicalPlan, row_reservation: Arc<RowReservation>, context: &Context) -> Batches {
        self.shared.start_on(&self.planners, plan, row_reservation, context, 0)
    }

    /// Starts a function's query in the runtime of [`on_own_thread`].
    pub fn start_nested(&self, plan: LogicalPlan, row_reservation: Arc<RowReservation>, context: &Context) -> Batches {
        self.shared.start_on(&Handle::current(), plan, row_reservation, context, context.frame.depth)
    }

    /// Runs subqueries from within a query's expressions, each as a function's query would be run.
    pub fn runner(&self, context: &Context, interrupt: Interrupt) -> Runner {
        let (shared, context) = (self.shared.clone(), context.clone());
        Arc::new(move |plan| {
            on_own_thread(&interrupt, async || {
                let row_reservation = RowReservation::new(context.runtime.memory.clone(), true);
                let mut batches = shared.start_on(&Handle::current(), plan, row_reservation, &context, 1);
                while let Some(batch) = batches.next().await? {
                    if batch.num_rows() > 0 {
                        return Ok(Some(batch));
                    }
                }
                Ok(None)
            })
        })
    }
}

impl Shared {
    fn start_on(
        self: &Arc<Self>,
        runtime: &Handle,
        plan: LogicalPlan,
        row_reservation: Arc<RowReservation>,
        context: &Context,
        call_depth: u32,
    ) -> Batches {
        let (sender, batches) = mpsc::channel(BATCHES_AHEAD_MAX);
        let (shared, cancellation) = (self.clone(), Cancellation::default());
        let (out, has_given_rows) = (sender.clone(), false.into());
        let query = Arc::new(Query {
            shared,
            cancellation: cancellation.clone(),
            row_reservation,
            out,
            has_given_rows,
            is_too_long_to_hold: false.into(),
            context: Arc::new(context.clone()),
            call_depth,
        });
        let task = runtime.spawn(async move {
            // The query has given up its snapshot by the time that its client hears of the end.
            let outcome = AssertUnwindSafe(query.run(plan)).catch_unwind().await;
            let _ = sender.send(outcome.unwrap_or_else(|panic| Err(panicked(panic))).map(|()| None)).await;
        });
        let task = task.abort_handle();
        Batches { batches, claim: None, place: None, keeps_place: false, ahead: Ahead::default(), task, cancellation }
    }
}

impl Query {
    async fn run(self: Arc<Self>, plan: LogicalPlan) -> SqlResult<()> {
        if self.call_depth > SECOND_PLAN_DEPTH_MAX {
            return self.run_plan(&plan, Version::Only).await;
        }
        let is_too_long = || self.is_too_long_to_hold.load(Relaxed);
        let error = match self.run_plan(&plan, Version::First).await {
            Err(error) if (blames_data(&error) || is_too_long()) && !self.has_given_rows.load(Relaxed) => error,
            outcome => return outcome,
        };
        let is_refusal = |state| [SqlState::FEATURE_NOT_SUPPORTED, SqlState::OUT_OF_MEMORY].contains(&state);
        match self.run_plan(&plan, Version::Second).await {
            outcome if self.has_given_rows.load(Relaxed) => outcome,
            Err(second) if is_too_long() && !blames_data(&second) => self.run_plan(&plan, Version::Only).await,
            Err(second) if is_refusal(second.state) => Err(error),
            outcome => outcome,
        }
    }

    async fn run_plan(self: &Arc<Self>, bound: &LogicalPlan, version: Version) -> SqlResult<()> {
        let Shared { template, admission, spill_room, .. } = &*self.shared;
        let plan = self.optimize_in_turn(bound.clone(), version == Version::Second).await?;
        let plan = self.cancellation.watch(plan).explained()?;
        let estimate = Estimate::of(&plan)?;
        let may_change = version == Version::First && !self.row_reservation.is_for_a_write() && may_fail_late(&plan);
        let plan = Arc::new(Planned {
            plan,
            bound: may_change.then(|| bound.clone()),
            has_wide_rows: estimate.taken_bytes_max > 0,
        });
        let (width, matched_rows) = (self.width(estimate), MatchedRows::new(estimate.taken_bytes_max));
        let mut next = Some(Tuning { width, batch_rows: BATCH_ROWS_MAX, hash_joins: true, matched_rows });
        while let Some(tuning) = next {
            if self.call_depth > 0 {
                next = self.clone().attempt(plan.clone(), tuning, None).await?;
                continue;
            }
            let place = match tuning.hash_joins {
                true => admission.first_attempt(estimate, self.row_reservation.in_transaction).await,
                false => admission.second_attempt().await,
            };
            spill_room.update_limit(template.runtime_env());
            let runtime = self.runtime(estimate, tuning)?;
            // Dropping `outcome` ends the attempt.
            let (attempt, outcome) = self.clone().attempt(plan.clone(), tuning, Some(place)).remote_handle();
            runtime.spawn(attempt);
            next = outcome.await?;
        }
        Ok(())
    }

    async fn optimize_in_turn(self: &Arc<Self>, plan: LogicalPlan, carries_failures: bool) -> SqlResult<LogicalPlan> {
        if self.call_depth > 0 {
            return self.optimize(&plan, carries_failures, None);
        }
        let turn_ends = Instant::now() + OPTIMIZING_MAX;
        match self.optimize(&plan, carries_failures, Some(turn_ends)) {
            Err(_) if Instant::now() >= turn_ends => {
                let (runtime, query) = (take(&self.shared.runtimes, 1)?, self.clone());
                let (optimizing, outcome) =
                    async move { query.optimize(&plan, carries_failures, None) }.remote_handle();
                runtime.spawn(optimizing);
                outcome.await
            }
            optimized => optimized,
        }
    }

    fn optimize(
        &self,
        plan: &LogicalPlan,
        carries_failures: bool,
        deadline: Option<Instant>,
    ) -> SqlResult<LogicalPlan> {
        let cancellation = self.cancellation.clone();
        let is_wanted = move || match deadline.is_some_and(|deadline| Instant::now() >= deadline) {
            true => Err(SqlError::new(SqlState::QUERY_CANCELED, "the query's turn is over")),
            false => cancellation.check(),
        };
        while_wanted(is_wanted, || {
            let second = if carries_failures { Some(carry_failures(plan.clone())?) } else { None };
            optimize(second.as_ref().unwrap_or(plan), &self.shared.samples, &self.shared.template).explained()
        })
    }

    fn width(&self, estimate: Estimate) -> usize {
        let running = Arc::strong_count(&self.shared).saturating_sub(1).max(1);
        let worth = (estimate.largest_scan_bytes / PARTITION_BYTES_MIN) as usize;
        if self.call_depth > 0 { 1 } else { (self.shared.width_max / running).min(worth).max(1) }
    }

    fn runtime(&self, estimate: Estimate, tuning: Tuning) -> SqlResult<Arc<Background>> {
        let runtimes = if estimate.is_brief() { &self.shared.brief_runtimes } else { &self.shared.runtimes };
        // Partitions are read by some tasks and consumed by as many others.
        let threads = if tuning.width == 1 { 1 } else { self.shared.threads.min(2 * tuning.width) };
        take(runtimes, threads)
    }

    /// Sends all the rows, or none of them and returns how to try again.
    async fn attempt(
        self: Arc<Self>,
        plan: Arc<Planned>,
        tuning: Tuning,
        mut place: Option<OwnedSemaphorePermit>,
    ) -> SqlResult<Option<Tuning>> {
        let (sizing, spills) = (Arc::new(BatchSizing::default()), Arc::new(Spills::default()));
        let started = self.first_batch(&plan, tuning, &sizing, &spills).await;
        let (mut batch, mut stream) = match (started, sizing.settle()) {
            // One partition may have given a batch while another was failing with its request.
            (_, Some(batch_rows)) => return Ok(Some(Tuning { batch_rows, ..tuning })),
            (Err(error), None) if error.state == SqlState::OUT_OF_MEMORY && tuning.hash_joins => {
                // In one partition DataFusion plans only hash joins.
                let batch_rows = tuning.batch_rows.min(BATCH_ROWS_FRUGAL);
                return Ok(Some(Tuning { width: 2, batch_rows, hash_joins: false, ..tuning }));
            }
            (Err(error), None) if is_of_a_sort(&error) && tuning.batch_rows > BATCH_ROWS_FRUGAL / LONG_KEYS_DIVISOR => {
                return Ok(Some(Tuning { batch_rows: tuning.batch_rows.div_ceil(LONG_KEYS_DIVISOR), ..tuning }));
            }
            (started, _) => started?,
        };
        self.has_given_rows.store(batch.is_some(), Relaxed);
        // One batch is being read, one waits to be sent, and each partition gathers one.
        let rows = (BATCHES_AHEAD_MAX + 2 + tuning.width) * tuning.batch_rows;
        let ahead = Ahead { rows, bytes: if spills.has_any() { MERGING_BYTES } else { 0 } };
        while let Some(rows) = batch {
            let output = Output { batch: rows, claim: self.row_reservation.claim(), place: place.take(), ahead };
            if self.out.send(Ok(Some(output))).await.is_err() {
                break;
            }
            batch = stream.try_next().await.explained()?;
        }
        Ok(None)
    }

    async fn first_batch(
        &self,
        Planned { plan, bound, has_wide_rows }: &Planned,
        tuning: Tuning,
        sizing: &Arc<BatchSizing>,
        spills: &Arc<Spills>,
    ) -> SqlResult<(Option<RecordBatch>, Answer)> {
        let mut planner = self.shared.template.clone();
        let config = planner.config_mut();
        *config = config.clone().with_target_partitions(tuning.width).with_batch_size(tuning.batch_rows);
        config.set_extension(sizing.clone());
        config.set_extension(spills.clone());
        config.set_extension(Arc::new(tuning.matched_rows));
        config.set_extension(self.row_reservation.clone());
        config.set_extension(self.context.clone());
        config.options_mut().optimizer.prefer_hash_join = tuning.hash_joins;
        let ranked = (!tuning.hash_joins).then(|| rank_percentiles(plan.clone())).transpose().explained()?;
        let physical = planner.query_planner().create_physical_plan(ranked.as_ref().unwrap_or(plan), &planner).await;
        // Operators that hold batches of their own, uncounted, are only for rows of an ordinary length.
        let is_roomy = tuning.batch_rows == BATCH_ROWS_MAX && !has_wide_rows;
        let physical = physical
            .and_then(free_scans_of_order)
            .and_then(pass_keys_to_scans)
            .and_then(bound_top_rows)
            .and_then(|physical| if *has_wide_rows { Ok(physical) } else { let_joins_spill(physical, plan) })
            .and_then(|plan| if tuning.hash_joins { let_whole_sorts_spill(plan) } else { let_sorts_spill(plan) })
            .and_then(defer_failures)
            .and_then(sequence_subqueries)
            .and_then(stream_windows)
            .and_then(charge_windows)
            .and_then(expect_few_groups)
            .and_then(gather_by_weight)
            .and_then(yield_after_joins)
            .and_then(|plan| if is_roomy { share_groups(plan).and_then(sort_in_one_piece) } else { Ok(plan) })
            .and_then(share_sorts_memory)
            .and_then(|plan| if self.row_reservation.is_for_a_write() { Ok(plan) } else { slice_last_projection(plan) })
            .and_then(compute_in_slices)
            .explained()?;
        let bound = bound.as_ref().filter(|_| !joins_end_first(&physical));
        let rows = execute_stream(physical, planner.task_ctx()).explained()?;
        let mut answer = match bound {
            Some(bound) => self.hold(rows, bound).await?,
            None => rows.boxed(),
        };
        Ok((answer.try_next().await.explained()?, answer))
    }

    async fn hold(&self, rows: SendableRecordBatchStream, bound: &LogicalPlan) -> SqlResult<Answer> {
        let reservation = MemoryConsumer::new(SPILLS_LATE).register(&self.shared.template.runtime_env().memory_pool);
        let first_rows = self.context.first_rows.as_ref().filter(|_| self.call_depth == 0);
        let first_rows = first_rows.and_then(|rows| rows.get().copied()).unwrap_or(usize::MAX);
        let holding = Holding { first_rows, row_reservation: &self.row_reservation, reservation };
        let cancellation = self.cancellation.clone();
        let has_second_plan = || while_wanted(move || cancellation.check(), || carry_failures(bound.clone())).is_ok();
        holding.hold(rows, has_second_plan).await.explained()?.ok_or_else(|| {
            self.is_too_long_to_hold.store(true, Relaxed);
            SqlError::new(SqlState::INTERNAL_ERROR, "the answer is too long to hold back")
        })
    }
}

fn take(runtimes: &Runtimes, threads: usize) -> SqlResult<Arc<Background>> {
    runtimes.take(threads).map_err(|cause| {
        SqlError::new(SqlState::OUT_OF_MEMORY, format!("cannot start threads for the query: {cause}"))
            .with_hint("Run fewer reports at once, or raise the limit on the node's threads.")
    })
}

fn template(resources: Arc<RuntimeEnv>, pool: Arc<Pool>, pool_bytes: usize) -> SessionState {
    let mut config = SessionConfig::new()
        .with_extension(pool)
        .with_create_default_catalog_and_schema(false)
        .with_sort_spill_reservation_bytes(pool_bytes / 256)
        .with_round_robin_repartition(false);
    let options = config.options_mut();
    options.explain.physical_plan_only = true;
    // Its two planners can disagree on whether a CASE may be NULL.
    options.execution.skip_physical_aggregate_schema_check = true;
    // A first stage pays only while its groups fit a processor's cache. After that it passes its rows on as they are.
    options.execution.skip_partial_aggregation_probe_rows_threshold = 8 * BATCH_ROWS_MAX;
    options.execution.skip_partial_aggregation_probe_ratio_threshold = 0.4;
    // It may interleave a UNION's inputs, and then change their partitions.
    options.optimizer.prefer_existing_union = true;
    // It takes memory for as many groups as a LIMIT allows, before it has read a row, and the pool does not see that.
    options.optimizer.enable_topk_aggregation = false;
    // Scans are told the keys of joins in our own way.
    options.optimizer.enable_join_dynamic_filter_pushdown = false;
    options.optimizer.enable_topk_dynamic_filter_pushdown = false;
    options.optimizer.enable_aggregate_dynamic_filter_pushdown = false;
    SessionStateBuilder::new()
        .with_optimizer_rules(first_rules())
        .with_physical_optimizer_rules(physical_rules(pool_bytes))
        .with_config(config)
        .with_runtime_env(resources)
        .build()
}
