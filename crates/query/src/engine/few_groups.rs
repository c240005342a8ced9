//! The first stage of a GROUP BY, for as long as it meets few groups, as most reports do.
//!
//! That stage may give a group several times, since the second merges what it is given. So when the groups become many,
//! this gives those that it has, and leaves the rest of its input to DataFusion's own operator, which can spill.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt32Array};
use datafusion::arrow::compute::{concat, take};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, GroupClusteringMode};
use datafusion::physical_plan::execution_plan::{ChildrenPropertiesMode, ReplaceChildrenOptions};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::{StreamExt, TryStreamExt, stream};

use super::begun::begun;
use crate::kernels::groups::Groups;

type Plan = Arc<dyn ExecutionPlan>;

const KEYS_MAX: usize = 4;

pub fn expect_few_groups(plan: Plan) -> Result<Plan> {
    let replaced = plan.transform_up(|node| match node.downcast_ref::<AggregateExec>() {
        Some(aggregate) if suits(aggregate) => Ok(Transformed::yes(Arc::new(FewGroups(node)) as _)),
        _ => Ok(Transformed::no(node)),
    });
    Ok(replaced?.data)
}

fn suits(aggregate: &AggregateExec) -> bool {
    let (keys, schema) = (aggregate.group_expr(), aggregate.schema());
    *aggregate.mode() == AggregateMode::Partial
        && keys.is_single()
        && (1..=KEYS_MAX).contains(&keys.expr().len())
        && schema.fields()[..keys.expr().len()].iter().all(|key| Groups::suit(key.data_type()))
        && aggregate.aggr_expr().iter().all(|call| call.groups_accumulator_supported() && call.order_bys().is_empty())
        && aggregate.limit_options().is_none()
        && *aggregate.group_clustering_mode() == GroupClusteringMode::None
        && aggregate.properties().output_ordering().is_none()
}

/// With the aggregate that it stands in for.
#[derive(Debug)]
struct FewGroups(Plan);

impl DisplayAs for FewGroups {
    fn fmt_as(&self, format: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt_as(format, f)
    }
}

impl ExecutionPlan for FewGroups {
    fn name(&self) -> &str {
        "FewGroups"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.0.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        self.0.children()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        let keep = ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep);
        Ok(Arc::new(FewGroups(self.0.clone().replace_children(children, keep)?)))
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.0.apply_expressions(visit)
    }

    fn execute(&self, partition: usize, task: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let input = self.children()[0].execute(partition, task.clone())?;
        let batches = stream::once(aggregate(self.0.clone(), input, task)).try_flatten();
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

async fn aggregate(
    plan: Plan,
    mut input: SendableRecordBatchStream,
    task: Arc<TaskContext>,
) -> Result<stream::BoxStream<'static, Result<RecordBatch>>> {
    let reservation = MemoryConsumer::new("FewGroups").register(task.memory_pool());
    let mut totals = Totals::new(plan.downcast_ref().expect("it stands in for an aggregate"))?;
    let left_over = loop {
        let Some(batch) = input.try_next().await? else { return Ok(stream::iter(totals.finish()?.map(Ok)).boxed()) };
        if reservation.try_resize(totals.bytes()).is_err() || !totals.add(&batch)? {
            break batch;
        }
    };
    let (given, schema) = (totals.finish()?, input.schema());
    let rest = begun(schema, stream::iter([Ok(left_over)]).chain(input))?;
    let general = plan.replace_children(vec![rest], ReplaceChildrenOptions::new(ChildrenPropertiesMode::Recompute))?;
    Ok(stream::iter(given.map(Ok)).chain(general.execute(0, task)?).boxed())
}

struct Totals<'a> {
    aggregate: &'a AggregateExec,
    groups: Groups,
    count: usize,
    /// For each key, its values in the order of the groups.
    keys: Vec<Vec<ArrayRef>>,
    accumulators: Vec<Box<dyn GroupsAccumulator>>,
}

impl<'a> Totals<'a> {
    fn new(aggregate: &'a AggregateExec) -> Result<Totals<'a>> {
        let accumulators = aggregate.aggr_expr().iter().map(|call| call.create_groups_accumulator());
        let (accumulators, keys) = (accumulators.collect::<Result<_>>()?, aggregate.group_expr().expr().len());
        Ok(Totals { aggregate, groups: Groups::new(keys), count: 0, keys: vec![Vec::new(); keys], accumulators })
    }

    /// Takes all of the rows or none, and says which.
    fn add(&mut self, batch: &RecordBatch) -> Result<bool> {
        let evaluate = |expr: &Arc<dyn PhysicalExpr>| expr.evaluate(batch)?.into_array(batch.num_rows());
        let keys =
            self.aggregate.group_expr().expr().iter().map(|(key, _)| evaluate(key)).collect::<Result<Vec<_>>>()?;
        let Some(groups) = self.groups.number(&keys) else { return Ok(false) };
        if self.groups.count() > self.count {
            let is_first = |&(_, &group): &(_, &usize)| (group == self.count).then(|| self.count += 1).is_some();
            let firsts = UInt32Array::from_iter_values(
                (0..).zip(&groups).filter(is_first).map(|(row, _)| row).collect::<Vec<_>>(),
            );
            for (known, key) in self.keys.iter_mut().zip(&keys) {
                known.push(take(key, &firsts, None)?);
            }
        }
        let calls = self.aggregate.aggr_expr().iter().zip(self.aggregate.filter_expr());
        for (accumulator, (call, filter)) in self.accumulators.iter_mut().zip(calls) {
            let filter = filter.as_ref().map(evaluate).transpose()?;
            let filter = filter.as_ref().map(AsArray::as_boolean);
            // An argument may fail for a row that the filter leaves out.
            let argument = |expr: &Arc<dyn PhysicalExpr>| match filter {
                Some(filter) => expr.evaluate_selection(batch, filter)?.into_array(batch.num_rows()),
                None => evaluate(expr),
            };
            let arguments = call.expressions().iter().map(argument).collect::<Result<Vec<_>>>()?;
            accumulator.update_batch(&arguments, &groups, filter, self.count)?;
        }
        Ok(true)
    }

    fn bytes(&self) -> usize {
        self.groups.bytes() + self.accumulators.iter().map(|accumulator| accumulator.size()).sum::<usize>()
    }

    fn finish(self) -> Result<Option<RecordBatch>> {
        if self.count == 0 {
            return Ok(None);
        }
        let whole = |parts: &Vec<ArrayRef>| concat(&parts.iter().map(|part| &**part as &dyn Array).collect::<Vec<_>>());
        let mut columns = self.keys.iter().map(whole).collect::<Result<Vec<_>, _>>()?;
        for mut accumulator in self.accumulators {
            columns.extend(accumulator.state(EmitTo::All)?);
        }
        Ok(Some(RecordBatch::try_new(self.aggregate.schema(), columns)?))
    }
}
