//! Tells a scan which keys the joins above it can match.
//!
//! A hash join takes in all of its left side before it looks at the right. So the left side's keys are collected on their way
//! in, and the scans that feed the right side wait for them. Those then leave out the rows that would find no partner, or,
//! if the keys are few and begin their table's primary key, look them up.
//!
//! A scan waits only for the left side of a join whose right side it lies in, so no wait is part of a cycle.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{Array, AsArray, RecordBatch};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::execution_plan::{ChildrenPropertiesMode, ReplaceChildrenOptions};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::{TryStreamExt, stream};

use super::key_set::{JoinKeys, KeySet, RequiredKeys};
use super::table::TableScan;

type Plan = Arc<dyn ExecutionPlan>;

const KEYS_MAX: usize = 4 << 20;

/// Each passes on its input's columns, and a row for each of its input's.
const PASSING: [&str; 6] = [
    "RepartitionExec",
    "CoalescePartitionsExec",
    "CooperativeExec",
    "SortExec",
    "SortPreservingMergeExec",
    "Unordered",
];

pub fn pass_keys_to_scans(plan: Plan) -> Result<Plan> {
    // It runs its joins again and again, on other rows each time.
    if plan.exists(|node| Ok(node.is::<RecursiveQueryExec>()))? {
        return Ok(plan);
    }
    Ok(plan.transform_up(pass_keys)?.data)
}

fn pass_keys(node: Plan) -> Result<Transformed<Plan>> {
    use JoinType::*;
    let Some(join) = node.downcast_ref::<HashJoinExec>().filter(|join| {
        matches!(join.join_type, Inner | Left | LeftSemi | LeftAnti | LeftMark | RightSemi)
            && (join.mode, join.null_equality) == (PartitionMode::CollectLeft, NullEquality::NullEqualsNothing)
            && join.left.properties().partitioning.partition_count() == 1
            && !join.null_aware
    }) else {
        return Ok(Transformed::no(node));
    };
    let (mut left, mut right) = (join.left.clone(), join.right.clone());
    for (ours, theirs) in join.on.iter().filter_map(|(ours, theirs)| index_of(ours).zip(index_of(theirs))) {
        let mut passing = Passing { keys: JoinKeys::default(), rows_max: 0 };
        if *left.schema().field(ours).data_type() == DataType::Int64 {
            right = passing.down(&right, theirs, false)?;
        }
        if passing.rows_max > 0 {
            let keys_max = KEYS_MAX.min(passing.rows_max / 2);
            left = Arc::new(CollectKeys { input: left, column: ours, keys_max, keys: passing.keys });
        }
    }
    with_children(&node, vec![left, right]).map(Transformed::yes)
}

fn index_of(expr: &Arc<dyn PhysicalExpr>) -> Option<usize> {
    expr.downcast_ref::<Column>().map(Column::index)
}

/// The new children give fewer rows, and are otherwise like the old.
fn with_children(node: &Plan, children: Vec<Plan>) -> Result<Plan> {
    if node.children().into_iter().zip(&children).all(|(old, new)| Arc::ptr_eq(old, new)) {
        return Ok(node.clone());
    }
    node.clone().replace_children(children, ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep))
}

/// One set of keys, on its way down to the scans.
struct Passing {
    keys: JoinKeys,
    /// Of the largest scan that it has reached.
    rows_max: usize,
}

impl Passing {
    /// `node`, but that it may leave out the rows that have none of the keys in `column`.
    fn down(&mut self, node: &Plan, column: usize, is_grouped: bool) -> Result<Plan> {
        if let Some(scan) = node.downcast_ref::<TableScan>() {
            let required = RequiredKeys { column, keys: self.keys.clone(), is_grouped };
            let Some(narrowed) = scan.requiring(required) else { return Ok(node.clone()) };
            self.rows_max = self.rows_max.max(scan.rows);
            return Ok(Arc::new(narrowed));
        }
        let mut children = Vec::from_iter(node.children().into_iter().cloned());
        for (child, column) in origins(node, column) {
            children[child] = self.down(&children[child], column, is_grouped || node.is::<AggregateExec>())?;
        }
        with_children(node, children)
    }
}

/// The children, each with a column, whose rows matter only to those rows of `node` that have the same value in `column`.
fn origins(node: &Plan, column: usize) -> Vec<(usize, usize)> {
    let only = |column: Option<usize>| Vec::from_iter(column.map(|column| (0, column)));
    if node.fetch().is_some() {
        Vec::new()
    } else if PASSING.contains(&node.name()) || node.is::<CollectKeys>() {
        only(Some(column))
    } else if let Some(filter) = node.downcast_ref::<FilterExec>() {
        only(Some(filter.projection().as_ref().map_or(column, |projection| projection[column])))
    } else if let Some(projection) = node.downcast_ref::<ProjectionExec>() {
        only(index_of(&projection.expr()[column].expr))
    } else if let Some(aggregate) = node.downcast_ref::<AggregateExec>() {
        let is_plain = aggregate.group_expr().is_single() && aggregate.limit_options().is_none();
        only(aggregate.group_expr().expr().get(column).filter(|_| is_plain).and_then(|(expr, _)| index_of(expr)))
    } else if let Some(join) = node.downcast_ref::<HashJoinExec>() {
        origins_in_join(join, join.projection.as_ref().map_or(column, |projection| projection[column]))
    } else {
        Vec::new()
    }
}

fn origins_in_join(join: &HashJoinExec, column: usize) -> Vec<(usize, usize)> {
    use JoinType::*;
    let (side, column) = match (join.join_type, column.checked_sub(join.left.schema().fields().len())) {
        _ if join.null_aware => return Vec::new(),
        (RightSemi | RightAnti, _) => (1, column),
        (Inner | Right, Some(column)) => (1, column),
        (Inner | Left | LeftSemi | LeftAnti | LeftMark, None) => (0, column),
        _ => return Vec::new(),
    };
    // Its partners have the same value. But in other joins, a row that lost its partner would make a row that is not so.
    let needs_partner = matches!(join.join_type, Inner | LeftSemi | RightSemi);
    let pairs = join.on.iter().filter_map(|(left, right)| Some([index_of(left)?, index_of(right)?]));
    let partners = pairs.filter(|pair| needs_partner && pair[side] == column).map(|pair| (1 - side, pair[1 - side]));
    partners.chain([(side, column)]).collect()
}

/// Passes on its input's one partition, and gives out that column's values at the end: or none, once they are too many.
#[derive(Clone, Debug)]
struct CollectKeys {
    input: Plan,
    column: usize,
    keys_max: usize,
    keys: JoinKeys,
}

struct Collecting {
    node: CollectKeys,
    so_far: Option<(Vec<i64>, MemoryReservation)>,
}

impl Collecting {
    fn add(&mut self, batch: &RecordBatch) {
        let Some((keys, charge)) = &mut self.so_far else { return };
        let values = batch.column(self.node.column).as_primitive::<Int64Type>();
        match values.null_count() {
            0 => keys.extend_from_slice(values.values()),
            _ => keys.extend(values.iter().flatten()),
        }
        if keys.len() > self.node.keys_max || charge.try_resize(size_of::<i64>() * keys.capacity()).is_err() {
            self.so_far = None;
            _ = self.node.keys.set(None);
        }
    }

    fn finish(self) {
        _ = self.node.keys.set(self.so_far.and_then(|(keys, charge)| KeySet::new(keys, charge)).map(Arc::new));
    }
}

impl DisplayAs for CollectKeys {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "CollectKeys: {}", self.schema().field(self.column).name())
    }
}

impl ExecutionPlan for CollectKeys {
    fn name(&self) -> &str {
        "CollectKeys"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(CollectKeys { input: children[0].clone(), ..CollectKeys::clone(&self) }))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, partition: usize, task: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let charge = MemoryConsumer::new(self.name()).register(task.memory_pool());
        let collecting = Collecting { node: self.clone(), so_far: Some((Vec::new(), charge)) };
        let start = (self.input.execute(partition, task)?, collecting);
        let batches = stream::try_unfold(start, async |(mut input, mut collecting)| {
            let Some(batch) = input.try_next().await? else {
                collecting.finish();
                return Ok(None);
            };
            collecting.add(&batch);
            Ok(Some((batch, (input, collecting))))
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
