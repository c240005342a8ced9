//! The last stage of a GROUP BY, in [one table](super::shared_keys) that all partitions fill. No row changes partition.
//!
//! When the table is full, the rows of further groups are dealt into [buckets](super::spilled) on disk. After the table's groups
//! have been given, each bucket is grouped in the same way. So groups spill with no sort.

use std::fmt;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use datafusion::arrow::compute::{take_arrays, take_record_batch};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, GroupClusteringMode};
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, Partitioning, PlanProperties,
};
use futures::future::{BoxFuture, try_join_all};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::task::coop::consume_budget;

use super::begun::{SharedWork, spawned};
use super::shared_keys::{Numbered, Shard, SharedKeys, TURNED_AWAY};
use super::spilled::{Buckets, Spilled};
use crate::pool::SPILLS_LATE;
use crate::scan::origins::{index_of, runs_once};

type Plan = Arc<dyn ExecutionPlan>;
type Batches = BoxStream<'static, Result<RecordBatch>>;
type Accumulators = Vec<Box<dyn GroupsAccumulator>>;

/// The groups of these aggregates go on growing in a table that is full.
const GROWING: [&str; 4] = ["collect", "in_order", "percentile", "string_agg"];

/// Takes the place of each last stage, and of the operator that deals rows to it. Equal keys end in one partition, but not in the
/// one that DataFusion would choose, so the plan must not join two inputs partition by partition.
pub fn share_groups(plan: Plan) -> Result<Plan> {
    let runs_once = runs_once(&plan)?;
    let replaced = plan.transform_up(|node| match node.downcast_ref().and_then(states_for).filter(|_| runs_once) {
        Some(input) => {
            Ok(Transformed::yes(Arc::new(ManyGroups { last_stage: node, input, filled: OnceLock::new() }) as _))
        }
        None => Ok(Transformed::no(node)),
    });
    Ok(replaced?.data)
}

/// The first stage, if `aggregate` is a last stage that can be replaced.
fn states_for(aggregate: &AggregateExec) -> Option<Plan> {
    let (dealer, keys) = (aggregate.input().downcast_ref::<RepartitionExec>()?, aggregate.group_expr());
    let is_bounded = |call: &Arc<AggregateFunctionExpr>| {
        call.groups_accumulator_supported() && !GROWING.contains(&call.fun().name())
    };
    let suits = *aggregate.mode() == AggregateMode::FinalPartitioned
        && matches!(dealer.partitioning(), Partitioning::Hash(by, _) if by.len() == keys.expr().len())
        && keys.is_single()
        && keys.expr().iter().enumerate().all(|(index, (key, _))| index_of(key) == Some(index))
        && aggregate.aggr_expr().iter().all(is_bounded)
        && aggregate.limit_options().is_none()
        && *aggregate.group_clustering_mode() == GroupClusteringMode::None
        && aggregate.properties().output_ordering().is_none();
    suits.then(|| dealer.input().clone())
}

struct ManyGroups {
    /// What it stands in for. That is never executed.
    last_stage: Plan,
    /// Its rows are a group's keys, and then a part of each aggregate's state.
    input: Plan,
    filled: SharedWork<Arc<Pass>>,
}

struct Grouping {
    keys: Vec<Arc<dyn PhysicalExpr>>,
    /// Each aggregate, and how many columns its state has.
    calls: Vec<(Arc<AggregateFunctionExpr>, usize)>,
    input: SchemaRef,
    output: SchemaRef,
    task: Arc<TaskContext>,
}

/// One pass over the input, or over a bucket.
struct Pass {
    grouping: Arc<Grouping>,
    table: SharedKeys<Accumulators>,
    turned_away: Arc<Buckets>,
    /// How many times its rows have been spilled.
    depth: u64,
    /// What is yet to be given, once the table has been filled. The last goes first.
    parts: Mutex<Vec<Part>>,
}

enum Part {
    Groups(Box<Shard<Accumulators>>),
    Bucket(Spilled),
}

impl Pass {
    fn fill(grouping: Arc<Grouping>, inputs: Vec<Batches>, depth: u64) -> BoxFuture<'static, Result<Arc<Pass>>> {
        let filling = async move {
            let Grouping { keys, calls, input, task, .. } = &*grouping;
            let types = input.fields()[..keys.len()].iter().map(|key| key.data_type().clone()).collect();
            let accumulators = || calls.iter().map(|(call, _)| call.create_groups_accumulator()).collect();
            let table =
                SharedKeys::new(types, MemoryConsumer::new(SPILLS_LATE).register(task.memory_pool()), accumulators)?;
            let turned_away = Buckets::new(input.clone(), keys.clone(), depth, task);
            let pass = Arc::new(Pass { grouping, table, turned_away, depth, parts: Mutex::default() });
            try_join_all(inputs.into_iter().map(|input| spawned(pass.clone().take_in(input)))).await?;
            let buckets = pass.turned_away.take().into_iter().filter(|bucket| bucket.rows > 0).map(Part::Bucket);
            *pass.parts.lock() = buckets.chain(pass.table.take().into_iter().map(Box::new).map(Part::Groups)).collect();
            Ok(pass)
        };
        filling.boxed()
    }

    async fn take_in(self: Arc<Self>, mut input: Batches) -> Result<()> {
        let mut dealer = self.turned_away.dealer();
        while let Some(batch) = input.try_next().await? {
            let turned_away = self.merge(&batch)?;
            if !turned_away.is_empty() {
                dealer.push(take_record_batch(&batch, &UInt32Array::from(turned_away))?)?;
            }
            consume_budget().await;
        }
        dealer.flush()
    }

    /// Merges each row into its group, and returns the rows for whose groups there is no room.
    fn merge(&self, batch: &RecordBatch) -> Result<Vec<u32>> {
        let (keys, states) = batch.columns().split_at(self.grouping.keys.len());
        let (dealt, mut turned_away) = (self.table.deal(keys)?, Vec::new());
        let by_shard = take_arrays(states, &UInt32Array::from(dealt.rows.clone()), None)?;
        self.table.add(&dealt, |accumulators, Numbered { places, numbers, new }| {
            if !numbers.contains(&TURNED_AWAY) {
                let states = Vec::from_iter(by_shard.iter().map(|state| state.slice(places.start, places.len())));
                return self.merge_into(accumulators, &states, numbers, new.end);
            }
            let numbered = dealt.rows[places].iter().copied().zip(numbers.iter().copied());
            turned_away.extend(numbered.clone().filter(|(_, number)| *number == TURNED_AWAY).map(|(row, _)| row));
            let (rows, numbers): (Vec<_>, Vec<_>) = numbered.filter(|(_, number)| *number != TURNED_AWAY).unzip();
            self.merge_into(accumulators, &take_arrays(states, &UInt32Array::from(rows), None)?, &numbers, new.end)
        })?;
        Ok(turned_away)
    }

    /// Returns how many bytes the accumulators then take.
    fn merge_into(
        &self,
        accumulators: &mut Accumulators,
        mut states: &[ArrayRef],
        groups: &[usize],
        group_count: usize,
    ) -> Result<usize> {
        for (accumulator, (_, columns)) in accumulators.iter_mut().zip(&self.grouping.calls) {
            accumulator.merge_batch(states.split_off(..*columns).expect("each has its state"), groups, group_count)?;
        }
        Ok(accumulators.iter().map(|accumulator| accumulator.size()).sum())
    }

    /// The groups of one part after another, until no part is left.
    fn give(self: Arc<Self>) -> Batches {
        let next = move || {
            let part = self.parts.lock().pop()?;
            Some(match part {
                Part::Groups(shard) => self.clone().give_shard(*shard),
                Part::Bucket(bucket) => bucket.read().map(|rows| {
                    let filling = Pass::fill(self.grouping.clone(), vec![rows], self.depth + 1);
                    filling.map_ok(Pass::give).try_flatten_stream().boxed()
                }),
            })
        };
        stream::iter(std::iter::from_fn(next)).try_flatten().boxed()
    }

    fn give_shard(self: Arc<Self>, mut shard: Shard<Accumulators>) -> Result<Batches> {
        let results = shard.kept.drain(..).map(|mut it| it.evaluate(EmitTo::All)).collect::<Result<Vec<_>>>()?;
        let (count, batch_rows) = (shard.count(), self.grouping.task.session_config().batch_size());
        let batches = (0..count).step_by(batch_rows).map(move |start| {
            let end = count.min(start + batch_rows);
            let mut columns = self.table.columns(&shard, start..end)?;
            // They are copied, since whoever keeps a slice is charged for the whole array.
            columns.extend(take_arrays(&results, &UInt32Array::from_iter_values(start as u32..end as u32), None)?);
            Ok(RecordBatch::try_new(self.grouping.output.clone(), columns)?)
        });
        Ok(stream::iter(batches).then(|batch| consume_budget().map(|()| batch)).boxed())
    }
}

impl ManyGroups {
    fn start(&self, task: Arc<TaskContext>) -> Result<BoxFuture<'static, Result<Arc<Pass>>>> {
        let aggregate = self.last_stage.downcast_ref::<AggregateExec>().expect("it stands in for an aggregate");
        let partitions = 0..self.input.output_partitioning().partition_count();
        let inputs = partitions
            .map(|partition| Ok(self.input.execute(partition, task.clone())?.boxed()))
            .collect::<Result<_>>()?;
        let calls = aggregate.aggr_expr().iter().map(|call| Ok((call.clone(), call.state_fields()?.len())));
        let (keys, calls) = (aggregate.group_expr().input_exprs(), calls.collect::<Result<_>>()?);
        Ok(Pass::fill(
            Arc::new(Grouping { keys, calls, input: self.input.schema(), output: self.schema(), task }),
            inputs,
            0,
        ))
    }
}

impl fmt::Debug for ManyGroups {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple(self.name()).field(&self.input).finish()
    }
}

impl DisplayAs for ManyGroups {
    fn fmt_as(&self, format: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.last_stage.fmt_as(format, f)?;
        f.write_str(", in one table")
    }
}

impl ExecutionPlan for ManyGroups {
    fn name(&self) -> &str {
        "ManyGroups"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.last_stage.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(ManyGroups {
            last_stage: self.last_stage.clone(),
            input: children.remove(0),
            filled: OnceLock::new(),
        }))
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.last_stage.apply_expressions(visit)
    }

    fn execute(&self, _: usize, task: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let start = || std::future::ready(self.start(task)).try_flatten().map_err(Arc::new).boxed().shared();
        let groups = self.filled.get_or_init(start).clone().map_err(DataFusionError::Shared).map_ok(Pass::give);
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), groups.try_flatten_stream())))
    }
}
