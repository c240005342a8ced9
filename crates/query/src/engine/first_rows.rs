//! `DISTINCT` within aggregates, for any type and in any budget.
//!
//! Each such aggregate is a plain one with a filter on [`first_row`] of its group's keys and its value. This operator computes
//! that from [one set](super::shared_keys) which all partitions share, so no row is sorted or changes partition.
//!
//! When the set is full, the rows whose keys are not in it are dealt into [buckets](super::spilled) on disk. The last partition
//! to end drops the set, and goes through each bucket in the same way.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::AcqRel;

use datafusion::arrow::array::{BooleanArray, RecordBatch, UInt64Array};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, Window, lit};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_expr_common::utils::evaluate_expressions_to_arrays;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, Partitioning, PlanProperties,
};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::shared_keys::{Numbered, SharedKeys, TURNED_AWAY};
use super::spilled::{Buckets, Dealer};
use super::window_calls::{window_calls, window_function};
use crate::functions::first_row::{FIRST_ROW, first_row};
use crate::pool::SPILLS_LATE;
use crate::scan::origins::runs_once;

type Plan = Arc<dyn ExecutionPlan>;
type Batches = BoxStream<'static, Result<RecordBatch>>;

/// Turns each `count(DISTINCT …)` of an optimised plan into a filter. The binder has done so for the other aggregates, but it
/// takes a plan with a window for one whose rows can vary.
pub fn count_first_rows(plan: LogicalPlan) -> Result<LogicalPlan> {
    let counted = plan.transform_up_with_subqueries(|node| {
        let LogicalPlan::Aggregate(aggregate) = &node else { return Ok(Transformed::no(node)) };
        let (mut input, mut calls, names) = (aggregate.input.clone(), Vec::new(), NamePreserver::new(&node));
        for (index, named) in aggregate.aggr_expr.iter().enumerate() {
            calls.push(match named.clone().unalias_nested().data {
                Expr::AggregateFunction(mut call) if call.params.distinct && !named.is_volatile() => {
                    let groups = aggregate.group_expr.iter().map(|key| key.clone().unalias());
                    let filter = call.params.filter.take().map(|filter| *filter);
                    let keys = groups.chain(filter.clone()).chain(call.params.args.clone()).collect();
                    let place = Column::new_unqualified(format!("{FIRST_ROW} {index}"));
                    let window = Window::try_new(vec![first_row(keys).alias(&place.name)], input)?;
                    input = LogicalPlan::Window(window).into();
                    let is_first = filter.into_iter().fold(Expr::Column(place).eq(lit(1_u64)), Expr::and);
                    (call.params.distinct, call.params.filter) = (false, Some(is_first.into()));
                    names.save(named).restore(Expr::AggregateFunction(call))
                }
                _ => named.clone(),
            });
        }
        if Arc::ptr_eq(&input, &aggregate.input) {
            return Ok(Transformed::no(node));
        }
        let (keys, schema) = (aggregate.group_expr.clone(), aggregate.schema.clone());
        Ok(Transformed::yes(LogicalPlan::Aggregate(Aggregate::try_new_with_schema(input, keys, calls, schema)?)))
    });
    Ok(counted?.data)
}

/// Replaces the windows that compute [`first_row`], before DataFusion gives them sorts.
#[derive(Debug)]
pub struct HashFirstRows;

impl PhysicalOptimizerRule for HashFirstRows {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let runs_once = runs_once(&plan)?;
        let replaced = plan.transform_up(|node| match window_calls(&node) {
            Some([call])
                if runs_once
                    && window_function(call).is_some_and(|it| it.fun().name() == FIRST_ROW)
                    && !call.partition_by().is_empty() =>
            {
                let (input, keys) = (node.children()[0].clone(), call.partition_by().to_vec());
                Ok(Transformed::yes(FirstRows::plan(input, keys, node.schema())))
            }
            _ => Ok(Transformed::no(node)),
        });
        Ok(replaced?.data)
    }

    fn name(&self) -> &str {
        "HashFirstRows"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

struct FirstRows {
    input: Plan,
    layout: Arc<Layout>,
    properties: Arc<PlanProperties>,
    first_pass: Mutex<Option<Arc<Pass>>>,
}

struct Layout {
    keys: Vec<Arc<dyn PhysicalExpr>>,
    input: SchemaRef,
    output: SchemaRef,
}

impl FirstRows {
    fn plan(input: Plan, keys: Vec<Arc<dyn PhysicalExpr>>, output: SchemaRef) -> Plan {
        // Spilled rows come late, and from any partition.
        let properties = PlanProperties::clone(input.properties())
            .with_eq_properties(EquivalenceProperties::new(output.clone()))
            .with_partitioning(Partitioning::UnknownPartitioning(input.output_partitioning().partition_count()));
        let layout = Arc::new(Layout { keys, input: input.schema(), output });
        Arc::new(FirstRows { input, layout, properties: Arc::new(properties), first_pass: Mutex::default() })
    }
}

/// One pass over the input, or over a bucket.
struct Pass {
    layout: Arc<Layout>,
    seen: SharedKeys<()>,
    turned_away: Arc<Buckets>,
    partitions_left: AtomicUsize,
    /// How many times its rows have been spilled.
    depth: u64,
    task: Arc<TaskContext>,
}

impl Pass {
    fn new(layout: Arc<Layout>, partitions: usize, depth: u64, task: Arc<TaskContext>) -> Result<Arc<Pass>> {
        let types = layout.keys.iter().map(|key| key.data_type(&layout.input)).collect::<Result<_>>()?;
        let seen = SharedKeys::new(types, MemoryConsumer::new(SPILLS_LATE).register(task.memory_pool()), || Ok(()))?;
        let turned_away = Buckets::new(layout.input.clone(), layout.keys.clone(), depth, &task);
        Ok(Arc::new(Pass { layout, seen, turned_away, partitions_left: partitions.into(), depth, task }))
    }

    fn run(self: Arc<Self>, input: Batches) -> Batches {
        let start = Some((input, self.turned_away.dealer(), self));
        let steps = stream::try_unfold(start, async |state| -> Result<_> {
            let Some((mut input, mut dealer, pass)) = state else { return Ok(None) };
            let Some(batch) = input.try_next().await? else {
                dealer.flush()?;
                return Ok(Some((pass.spilled_rows(), None)));
            };
            let marked = Some(pass.mark(batch, &mut dealer)?).filter(|batch| batch.num_rows() > 0);
            Ok(Some((stream::iter(marked.map(Ok)).boxed(), Some((input, dealer, pass)))))
        });
        steps.try_flatten().boxed()
    }

    fn mark(&self, batch: RecordBatch, dealer: &mut Dealer) -> Result<RecordBatch> {
        let (first, repeat, late) = (1, 2, 0);
        let dealt = self.seen.deal(&evaluate_expressions_to_arrays(&self.layout.keys, &batch)?)?;
        let mut marks = vec![late; batch.num_rows()];
        self.seen.add(&dealt, |(), Numbered { places, numbers, mut new }| {
            for (&row, &number) in dealt.rows[places].iter().zip(numbers).filter(|(_, number)| **number != TURNED_AWAY)
            {
                marks[row as usize] = if number == new.start { first } else { repeat };
                new.start += usize::from(number == new.start);
            }
            Ok(0)
        })?;
        let is_late = BooleanBuffer::collect_bool(marks.len(), |row| marks[row] == late);
        let columns = [batch.columns(), &[Arc::new(UInt64Array::from(marks))]].concat();
        let marked = RecordBatch::try_new(self.layout.output.clone(), columns)?;
        if is_late.count_set_bits() == 0 {
            return Ok(marked);
        }
        let is_known = BooleanArray::from(!&is_late);
        dealer.push(filter_record_batch(&batch, &is_late.into())?)?;
        Ok(filter_record_batch(&marked, &is_known)?)
    }

    /// For a partition that has ended. Only the last gets any.
    fn spilled_rows(self: Arc<Self>) -> Batches {
        if self.partitions_left.fetch_sub(1, AcqRel) > 1 {
            return stream::empty().boxed();
        }
        drop(self.seen.take());
        let passes = self.turned_away.take().into_iter().filter(|bucket| bucket.rows > 0).map(move |bucket| {
            let pass = Pass::new(self.layout.clone(), 1, self.depth + 1, self.task.clone())?;
            bucket.read().map(|rows| pass.run(rows))
        });
        stream::iter(passes).try_flatten().boxed()
    }
}

impl fmt::Debug for FirstRows {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple(self.name()).field(&self.input).finish()
    }
}

impl DisplayAs for FirstRows {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "FirstRows: {}", Vec::from_iter(self.layout.keys.iter().map(ToString::to_string)).join(", "))
    }
}

impl ExecutionPlan for FirstRows {
    fn name(&self) -> &str {
        "FirstRows"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        Ok(FirstRows::plan(children[0].clone(), self.layout.keys.clone(), self.layout.output.clone()))
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.layout.keys.iter().try_fold(TreeNodeRecursion::Continue, |last, key| last.visit_sibling(|| visit(key)))
    }

    fn execute(&self, partition: usize, task: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let partitions = self.properties.partitioning.partition_count();
        let pass = match &mut *self.first_pass.lock() {
            Some(pass) => pass.clone(),
            none => none.insert(Pass::new(self.layout.clone(), partitions, 0, task.clone())?).clone(),
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), pass.run(self.input.execute(partition, task)?))))
    }
}
