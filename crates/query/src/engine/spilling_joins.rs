//! A hash join that spills by partition, as the Grace join does.
//!
//! It takes in its left side. If the pool has room, that becomes one table: DataFusion's, or [ours](super::join_table).
//! Otherwise both sides are dealt into [buckets](super::spilled) by their keys, and the join's partitions take one
//! pair of buckets after another. So each row is written and read once.
//!
//! That loses the right side's order, so a join whose order is relied on stays as it is. If such a join runs out of memory,
//! or one bucket does not fit, the query starts again with joins that sort. Both are known before any row is given.

use std::fmt;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::RecordBatch;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation, UnboundedMemoryPool};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::aggregates::{AggregateExec, GroupClusteringMode};
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, Partitioning, PlanProperties,
};
use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::begun::{SharedWork, begun, spawned};
use super::join_table::JoinTable;
use super::slow_orders::scanned_rows;
use super::spilled::{Buckets, Dealer, Spilled};
use super::tap::with_pool;
use crate::scan::origins::{runs_once, with_children};

type Plan = Arc<dyn ExecutionPlan>;
type Batches = BoxStream<'static, Result<RecordBatch>>;

/// A smaller left side fits in any budget, unless its rows are so long that they need the second attempt's small batches.
const SCANNED_ROWS_MIN: usize = 20_000;

/// Lets the hash joins of large tables spill. `logical` is what `plan` was made from.
pub fn let_joins_spill(plan: Plan, logical: &LogicalPlan) -> Result<Plan> {
    let has_sorts = logical.exists(|node| Ok(matches!(node, LogicalPlan::Sort(_))))?;
    let reliance = Reliance { on_claim: true, for_sort: has_sorts };
    if runs_once(&plan)? { visit(plan, reliance, has_sorts) } else { Ok(plan) }
}

/// The ways in which what lies above a node may rely on the order of its rows.
#[derive(Clone, Copy)]
struct Reliance {
    /// An operator may use an order that the node claims.
    on_claim: bool,
    /// The rows reach the client or a limit as they come, so their order may stand for a sort that
    /// DataFusion has dropped. No claim need show that, since the sort's keys may have gone too.
    for_sort: bool,
}

fn visit(node: Plan, above: Reliance, has_sorts: bool) -> Result<Plan> {
    let is_claim_used = above.on_claim && node.output_ordering().is_some();
    let is_order_used = is_claim_used || above.for_sort;
    let is_limit = node.fetch().is_some() || node.is::<GlobalLimitExec>();
    let reorders = node.is::<SortExec>() || node.is::<AggregateExec>();
    let on_claim = is_claim_used && !node.is::<SortExec>() || uses_order(&node)?;
    let for_sort = (above.for_sort || has_sorts && is_limit) && !reorders;
    let hashed = node.downcast_ref::<HashJoinExec>().map(|join| join.left.clone());
    let visit_input = |input: Plan| {
        let for_sort = for_sort && !hashed.as_ref().is_some_and(|left| Arc::ptr_eq(left, &input));
        visit(input, Reliance { on_claim, for_sort }, has_sorts).map(Transformed::yes)
    };
    let node = node.map_children(visit_input)?.data;
    let may_spill = node.downcast_ref::<HashJoinExec>().is_some_and(|join| {
        join.mode == PartitionMode::CollectLeft
            && join.left.output_partitioning().partition_count() == 1
            && !matches!(node.output_partitioning(), Partitioning::Hash(..))
            && !(is_order_used || join.null_aware || node.fetch().is_some())
            && scanned_rows(&join.left) >= SCANNED_ROWS_MIN
    });
    Ok(if may_spill { Arc::new(SpillingJoin { join: node, sides: OnceLock::new() }) } else { node })
}

/// Whether `node` itself may rely on the order of an input.
fn uses_order(node: &Plan) -> Result<bool> {
    Ok(if let Some(sort) = node.downcast_ref::<SortExec>() {
        !sort.input().equivalence_properties().extract_common_sort_prefix(sort.expr().clone())?.0.is_empty()
    } else if let Some(aggregate) = node.downcast_ref::<AggregateExec>() {
        *aggregate.group_clustering_mode() != GroupClusteringMode::None
            || aggregate.aggr_expr().iter().any(|call| !call.order_bys().is_empty())
    } else {
        let is_indifferent = node.is::<HashJoinExec>()
            || node.is::<CoalescePartitionsExec>()
            || node.downcast_ref::<RepartitionExec>().is_some_and(|dealer| !dealer.preserve_order())
            || [
                "ProjectionExec",
                "FilterExec",
                "CooperativeExec",
                "Unordered",
                "CollectKeys",
                "FirstRows",
                "Contenders",
            ]
            .contains(&node.name());
        !is_indifferent
    })
}

/// About what DataFusion takes for a left side: its batches, their copy in one piece, and the table.
fn table_bytes(rows: usize, bytes: usize) -> usize {
    2 * bytes + 40 * rows
}

struct SpillingJoin {
    join: Plan,
    sides: SharedWork<Sides>,
}

#[derive(Clone)]
enum Sides {
    /// DataFusion's join, over the left side's batches.
    Whole(Plan),
    /// Our table of the left side, and the right side.
    InTable(Arc<JoinTable>, Plan),
    InBuckets(Arc<Pairs>),
}

struct Pairs {
    join: Plan,
    unjoined: Mutex<Vec<[Spilled; 2]>>,
    /// For as many tables of the largest bucket as there are partitions.
    _reservation: MemoryReservation,
}

async fn read_sides(plan: Plan, task: Arc<TaskContext>) -> Result<Sides> {
    let join = plan.downcast_ref::<HashJoinExec>().expect("it stands in for a hash join");
    let reservation = MemoryConsumer::new("HashJoinRows").register(task.memory_pool());
    let (mut left, mut held) = (join.left.execute(0, task.clone())?, Vec::new());
    loop {
        let Some(batch) = left.try_next().await? else {
            if JoinTable::suits(join, &held) {
                return Ok(Sides::InTable(
                    Arc::new(JoinTable::new(join, held, reservation).await?),
                    join.right.clone(),
                ));
            }
            return over(&plan, begun(join.left.schema(), stream::iter(held).map(Ok))?, join.right.clone())
                .map(Sides::Whole);
        };
        let has_room = reservation.try_grow(table_bytes(batch.num_rows(), batch.get_array_memory_size())).is_ok();
        held.push(batch);
        if !has_room {
            break;
        }
    }

    let (left_keys, right_keys) = join.on.iter().cloned().unzip();
    let lefts = Buckets::new(join.left.schema(), left_keys, 0, &task);
    deal(stream::iter(held).map(Ok).chain(left), lefts.dealer()).await?;
    drop(reservation);
    let (lefts, partitions) = (lefts.take(), plan.output_partitioning().partition_count());
    let largest = lefts.iter().map(|bucket| table_bytes(bucket.rows, bucket.bytes)).max().unwrap_or(0);
    let reservation = MemoryConsumer::new("JoinBuckets").register(task.memory_pool());
    reservation.try_grow(largest * partitions)?;

    let rights = Buckets::new(join.right.schema(), right_keys, 0, &task);
    let dealing = |partition| Ok(spawned(deal(join.right.execute(partition, task.clone())?, rights.dealer())));
    try_join_all((0..partitions).map(dealing).collect::<Result<Vec<_>>>()?).await?;
    let unjoined = Mutex::new(lefts.into_iter().zip(rights.take()).map(<[_; 2]>::from).collect());
    Ok(Sides::InBuckets(Arc::new(Pairs { join: plan, unjoined, _reservation: reservation })))
}

async fn deal(mut batches: impl Stream<Item = Result<RecordBatch>> + Unpin, mut dealer: Dealer) -> Result<()> {
    while let Some(batch) = batches.try_next().await? {
        dealer.push(batch)?;
        tokio::task::coop::consume_budget().await;
    }
    dealer.flush()
}

/// The same join of other inputs.
fn over(plan: &Plan, left: Plan, right: Plan) -> Result<Plan> {
    let join = plan.downcast_ref::<HashJoinExec>().expect("it stands in for a hash join");
    join.builder().with_new_children(vec![left, right])?.reset_state().recompute_properties().build_exec()
}

impl Pairs {
    /// Joins pairs of buckets until none is left.
    fn join_in_turn(self: Arc<Self>, task: &TaskContext) -> Batches {
        // Their memory has been reserved, so that none can fail once rows have been given.
        let task = with_pool(task, Arc::new(UnboundedMemoryPool::default()));
        let next = move || {
            let pair = self.unjoined.lock().pop()?;
            Some(self.join_pair(pair, task.clone()))
        };
        stream::iter(std::iter::from_fn(next)).try_flatten().boxed()
    }

    fn join_pair(&self, [left, right]: [Spilled; 2], task: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let side = |index: usize, rows: Spilled| begun(self.join.children()[index].schema(), rows.read()?);
        over(&self.join, side(0, left)?, side(1, right)?)?.execute(0, task)
    }
}

impl fmt::Debug for SpillingJoin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.join.fmt(f)
    }
}

impl DisplayAs for SpillingJoin {
    fn fmt_as(&self, format: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.join.fmt_as(format, f)?;
        f.write_str(", may spill")
    }
}

impl ExecutionPlan for SpillingJoin {
    fn name(&self) -> &str {
        "SpillingJoinExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.join.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        self.join.children()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(SpillingJoin { join: with_children(&self.join, children)?, sides: OnceLock::new() }))
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.join.apply_expressions(visit)
    }

    fn execute(&self, partition: usize, task: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let start = || read_sides(self.join.clone(), task.clone()).map(|it| it.map_err(Arc::new)).boxed().shared();
        let batches = self.sides.get_or_init(start).clone().map(move |sides| -> Result<Batches> {
            Ok(match sides.map_err(DataFusionError::Shared)? {
                Sides::Whole(join) => join.execute(partition, task)?,
                Sides::InTable(table, right) => {
                    table.join(right.execute(partition, task.clone())?, task.session_config().batch_size())
                }
                Sides::InBuckets(pairs) => pairs.join_in_turn(&task),
            })
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), stream::once(batches).try_flatten())))
    }
}
