//! Tells a scan which keys the joins above it can match.
//!
//! A hash join takes in all of its left side before it looks at the right. So the left side's keys are collected on their way
//! in, and the scans that feed the right side wait for them. Those then leave out the rows that would find no partner, or,
//! if the keys are few and begin their table's primary key, look them up.
//!
//! A scan waits only for the left side of a join whose right side it lies in, so no wait is part of a cycle.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::{TryStreamExt, stream};

use super::key_set::{JoinKeys, KeySetBuilder, RequiredKeys};
use super::origins::{index_of, origins, runs_once, with_children};
use super::table::TableScan;
use crate::functions::operation::may_be_tried;

type Plan = Arc<dyn ExecutionPlan>;

const KEYS_MAX: usize = 4 << 20;

pub fn pass_keys_to_scans(plan: Plan) -> Result<Plan> {
    if !runs_once(&plan)? {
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
    for (ours, theirs) in join.on.iter().filter(|(ours, theirs)| may_be_tried(ours) && may_be_tried(theirs)) {
        let mut passing = Passing { keys: JoinKeys::default(), rows_max: 0 };
        right = passing.down(&right, theirs, false)?;
        if passing.rows_max > 0 {
            let keys_max = KEYS_MAX.min(passing.rows_max / 2);
            left = Arc::new(CollectKeys { input: left, value: ours.clone(), keys_max, keys: passing.keys });
        }
    }
    with_children(&node, vec![left, right]).map(Transformed::yes)
}

/// One set of keys, on its way down to the scans.
struct Passing {
    keys: JoinKeys,
    /// Of the largest scan that it has reached.
    rows_max: usize,
}

impl Passing {
    /// `node`, but that it may leave out the rows whose `value` is none of the keys.
    fn down(&mut self, node: &Plan, value: &Arc<dyn PhysicalExpr>, is_grouped: bool) -> Result<Plan> {
        // A sieve lets a whole batch through if its value fails, and would so split a group.
        if is_grouped && index_of(value).is_none() {
            return Ok(node.clone());
        }
        if let Some(scan) = node.downcast_ref::<TableScan>() {
            let required = RequiredKeys { value: value.clone(), keys: self.keys.clone(), is_grouped };
            let Some(narrowed) = scan.requiring(required) else { return Ok(node.clone()) };
            self.rows_max = self.rows_max.max(scan.rows);
            return Ok(Arc::new(narrowed));
        }
        let mut children = Vec::from_iter(node.children().into_iter().cloned());
        for (child, value) in origins(node, value) {
            children[child] = self.down(&children[child], &value, is_grouped || node.is::<AggregateExec>())?;
        }
        with_children(node, children)
    }
}

/// Passes on its input's one partition, and gives out the keys at the end: or none, once they are too many.
#[derive(Clone, Debug)]
struct CollectKeys {
    input: Plan,
    value: Arc<dyn PhysicalExpr>,
    keys_max: usize,
    keys: JoinKeys,
}

struct Collecting {
    node: CollectKeys,
    so_far: Option<KeySetBuilder>,
}

impl Collecting {
    fn add(&mut self, batch: &RecordBatch) -> Result<()> {
        let Some(keys) = &mut self.so_far else { return Ok(()) };
        if !keys.add(self.node.value.evaluate(batch)?.into_array(batch.num_rows())?, self.node.keys_max) {
            self.so_far = None;
            _ = self.node.keys.set(None);
        }
        Ok(())
    }

    fn finish(self) {
        _ = self.node.keys.set(self.so_far.and_then(KeySetBuilder::finish).map(Arc::new));
    }
}

impl DisplayAs for CollectKeys {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "CollectKeys: {}", self.value)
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
        let collecting = Collecting { node: self.clone(), so_far: Some(KeySetBuilder::new(charge)) };
        let start = (self.input.execute(partition, task)?, collecting);
        let batches = stream::try_unfold(start, async |(mut input, mut collecting)| {
            let Some(batch) = input.try_next().await? else {
                collecting.finish();
                return Ok(None);
            };
            collecting.add(&batch)?;
            Ok(Some((batch, (input, collecting))))
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
