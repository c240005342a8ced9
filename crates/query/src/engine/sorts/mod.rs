//! Sorts a large input in one piece, if the pool has room for that.
//!
//! DataFusion sorts each batch and merges hundreds of them, computing the keys again at each step, and then merges its partitions
//! on one thread. Here the keys are computed once, and all threads [sort](words) and gather. An input that does not fit is
//! handed to DataFusion's operators, which spill.

mod words;

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array};
use datafusion::arrow::compute::{SortOptions, concat, take_arrays};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, PlanProperties};
use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};

use self::words::{Item, Keys, Round};
use super::begun::{begun_partitions, spawned};
use super::gathering::reads_all_first;
use super::slow_orders::scanned_rows;
use super::sort_memory::share_sorts_memory;
use super::spilled::weigh;
use crate::functions::comparable::comparable_array;
use crate::functions::key_order::KeyOrder;
use crate::numerics::Narrow;
use crate::pool::SPILLS_LATE;
use crate::scan::origins::{runs_once, with_children};

type Plan = Arc<dyn ExecutionPlan>;
type Batches = BoxStream<'static, Result<RecordBatch>>;

/// With fewer, there is little to merge.
const SCANNED_ROWS_MIN: usize = 20_000;
/// For each row: its item, the sort's copy of that, and its share of the list of runs.
const ROW_BYTES: usize = 3 * size_of::<Item>();
/// Arrow's offsets have 32 bits, and each byte is reserved twice.
const RESERVED_BYTES_MAX: usize = 2 * i32::MAX as usize;

/// Takes the place of each large sort that has no limit, and of the merge of its partitions.
pub fn sort_in_one_piece(plan: Plan) -> Result<Plan> {
    let runs_once = runs_once(&plan)?;
    let replaced = plan.transform_down(|node| {
        let is_merge = node.is::<SortPreservingMergeExec>() && node.fetch().is_none();
        let sort = if is_merge { node.children()[0] } else { &node };
        let suits = runs_once && sort.is::<SortExec>() && sort.fetch().is_none() && reads_all_first(sort);
        if !suits || sort.schema().fields().is_empty() || scanned_rows(sort) < SCANNED_ROWS_MIN {
            return Ok(Transformed::no(node));
        }
        Ok(Transformed::yes(Arc::new(WholeSort { sort: sort.clone(), merge: is_merge.then(|| node.clone()) }) as _))
    });
    Ok(replaced?.data)
}

/// With the operators that it stands in for.
#[derive(Clone, Debug)]
struct WholeSort {
    sort: Plan,
    merge: Option<Plan>,
}

struct SortKey {
    value: Arc<dyn PhysicalExpr>,
    order: KeyOrder,
    options: SortOptions,
}

/// What has been read of one partition.
struct Taken {
    batches: Vec<Held>,
    /// Unless all of it fitted.
    rest: Option<Batches>,
}

struct Held {
    rows: RecordBatch,
    /// The values of each key, after their weights if they are collated.
    keys: Vec<ArrayRef>,
    reservation: MemoryReservation,
}

impl WholeSort {
    async fn run(self, partition: usize, task: Arc<TaskContext>) -> Result<Batches> {
        let sort = self.sort.downcast_ref::<SortExec>().expect("it stands in for a sort");
        let keys = Arc::<[_]>::from_iter(sort.expr().iter().map(|key| {
            let (order, value) = KeyOrder::of(&key.expr);
            SortKey { value, order, options: key.options }
        }));
        let inputs = if self.merge.is_some() {
            0..sort.input().output_partitioning().partition_count()
        } else {
            partition..partition + 1
        };
        let threads = inputs.len();
        let reading = inputs.map(|partition| -> Result<_> {
            let reservation = MemoryConsumer::new(SPILLS_LATE).register(task.memory_pool());
            let rows = sort.input().execute(partition, task.clone())?;
            Ok(spawned(take_in(rows, keys.clone(), reservation, RESERVED_BYTES_MAX / threads)))
        });
        let taken = try_join_all(reading.collect::<Result<Vec<_>>>()?).await?;
        if taken.iter().any(|partition| partition.rest.is_some()) {
            return self.hand_over(taken, task);
        }
        let held = Vec::from_iter(taken.into_iter().flat_map(|partition| partition.batches));
        let Some(first) = held.first() else { return Ok(stream::empty().boxed()) };

        let whole =
            |part: &dyn Fn(&Held) -> &ArrayRef| concat(&Vec::from_iter(held.iter().map(|it| part(it).as_ref())));
        let values = (0..first.keys.len()).map(|key| whole(&|it| &it.keys[key])).collect::<Result<Vec<_>, _>>()?;
        let items = Vec::from_iter((0..values[0].len() as u32).map(|row| (0, row)));
        let items = Arc::new(keys_of(&keys, values)?).sort(items, Round::default(), threads).await?;
        let order = UInt32Array::from_iter_values(items.into_iter().map(|(_, row)| row));
        let columns = (0..first.rows.num_columns()).map(|column| whole(&|it| it.rows.column(column)));
        let columns = columns.collect::<Result<Arc<[_]>, _>>()?;

        let reservation = first.reservation.new_empty();
        drop(held);
        reservation.grow(weigh(&*columns)? + size_of::<u32>() * order.len());
        let (schema, batch_rows) = (self.schema(), task.session_config().batch_size());
        let gathering = (0..order.len()).step_by(batch_rows).map(move |start| {
            let _kept_to_the_end = &reservation;
            let (rows, columns, schema) =
                (order.slice(start, batch_rows.min(order.len() - start)), columns.clone(), schema.clone());
            spawned(async move { Ok(RecordBatch::try_new(schema, take_arrays(&columns, &rows, None)?)?) })
        });
        Ok(stream::iter(gathering).buffered(threads).boxed())
    }

    fn hand_over(&self, taken: Vec<Taken>, task: Arc<TaskContext>) -> Result<Batches> {
        let from_start = |Taken { batches, rest }| {
            let held = Vec::from_iter(batches.into_iter().map(|held| (held.rows, held.reservation)));
            stream::iter(held).map(|(rows, _reservation)| Ok(rows)).chain(stream::iter(rest).flatten()).boxed()
        };
        let input = begun_partitions(self.schema(), taken.into_iter().map(from_start))?;
        let WholeSort { sort, merge } = self.over(input)?;
        Ok(share_sorts_memory(merge.unwrap_or(sort))?.execute(0, task)?)
    }

    fn over(&self, input: Plan) -> Result<WholeSort> {
        let sort = with_children(&self.sort, vec![input])?;
        let merge = self.merge.as_ref().map(|merge| with_children(merge, vec![sort.clone()])).transpose()?;
        Ok(WholeSort { sort, merge })
    }
}

/// Reads `input` for as long as there is room for it.
async fn take_in(
    mut input: Batches,
    keys: Arc<[SortKey]>,
    reservation: MemoryReservation,
    mut bytes_left: usize,
) -> Result<Taken> {
    let mut batches = Vec::new();
    while let Some(rows) = input.try_next().await? {
        let mut values = Vec::new();
        for key in keys.iter() {
            let value = key.value.evaluate(&rows)?.into_array(rows.num_rows())?;
            if let KeyOrder::Collated(collator) = &key.order {
                values.push(collator.primary_weights(value.as_string())?);
            }
            values.push(value);
        }
        let bytes = 2 * weigh(rows.columns().iter().chain(&values))? + ROW_BYTES * rows.num_rows();
        if bytes > bytes_left || reservation.try_grow(bytes).is_err() {
            return Ok(Taken { batches, rest: Some(stream::iter([Ok(rows)]).chain(input).boxed()) });
        }
        bytes_left -= bytes;
        batches.push(Held { rows, keys: values, reservation: reservation.split(bytes) });
    }
    Ok(Taken { batches, rest: None })
}

/// `values` are laid out as [`Held::keys`] are.
fn keys_of(keys: &[SortKey], values: Vec<ArrayRef>) -> Result<Keys> {
    let (mut all, mut values) = (Keys::default(), values.into_iter());
    let mut next = || values.next().expect("each key has its values");
    for SortKey { order, options, .. } in keys {
        let first = match (order, next()) {
            (KeyOrder::Comparable, values) => match values.as_binary_opt().and_then(Narrow::of) {
                Some(Narrow { digits, nulls, .. }) => Arc::new(Int64Array::new(digits.into(), nulls)),
                None => comparable_array(values),
            },
            (_, values) => values,
        };
        all.push(&first, *options)?;
        if let KeyOrder::Collated(collator) = order {
            all.push_collated(&next(), collator, *options);
        }
    }
    Ok(all)
}

impl DisplayAs for WholeSort {
    fn fmt_as(&self, format: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.sort.fmt_as(format, f)?;
        f.write_str(", in one piece")
    }
}

impl ExecutionPlan for WholeSort {
    fn name(&self) -> &str {
        "WholeSort"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.merge.as_ref().unwrap_or(&self.sort).properties()
    }

    fn children(&self) -> Vec<&Plan> {
        self.sort.children()
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(self.over(children.remove(0))?))
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.sort.apply_expressions(visit)
    }

    fn execute(&self, partition: usize, task: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let batches = stream::once(self.clone().run(partition, task)).try_flatten();
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
