//! Filters, joins and the operator that deals rows to partitions gather batches of a set number of rows, whatever they weigh. Once a query
//! has given rows, its scans can no longer ask for a smaller number. So those that may still be running then gather here instead, and by
//! weight too.
//!
//! A join cannot be told not to gather, since the same number says how many rows it matches at a time. It is given a small one.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::BatchCoalescer;
use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::execution_plan::EmissionType;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::union::UnionExec;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

use super::arms_in_turn::ArmsInTurn;
use super::tap::Tap;
use crate::scan::reader::GATHERED_BYTES_MAX;

type Plan = Arc<dyn ExecutionPlan>;

/// So many of the longest ordinary rows weigh twice what is gathered.
const MATCHED_ROWS_MAX: usize = 32;

/// How many rows such a join matches at a time.
#[derive(Clone, Copy)]
pub struct MatchedRows(usize);

impl MatchedRows {
    /// `row_bytes_max` is zero if all rows are ordinary.
    pub fn new(row_bytes_max: usize) -> MatchedRows {
        MatchedRows((GATHERED_BYTES_MAX / row_bytes_max.max(1)).clamp(1, MATCHED_ROWS_MAX))
    }
}

/// What the operators beneath a join run with.
struct OuterTask(Arc<TaskContext>);

pub fn gather_by_weight(plan: Plan) -> Result<Plan> {
    let everywhere = has_arms(&plan);
    gather(plan, everywhere)
}

/// Whether one part of it can give rows before another has read any, even one that reads all its input first.
fn has_arms(plan: &Plan) -> bool {
    plan.is::<UnionExec>()
        || plan.is::<ArmsInTurn>()
        || plan.is::<RecursiveQueryExec>()
        || !reads_all_first(plan) && plan.children().into_iter().any(has_arms)
}

/// Whether `plan` gives no row until it has read all of its input.
pub fn reads_all_first(plan: &Plan) -> bool {
    let may = plan.is::<SortExec>() || plan.is::<AggregateExec>();
    may && plan.properties().emission_type == EmissionType::Final || ["WholeSort", "ManyGroups"].contains(&plan.name())
}

fn gather(plan: Plan, everywhere: bool) -> Result<Plan> {
    if !everywhere && reads_all_first(&plan) {
        return Ok(plan);
    }
    let plan = plan.map_children(|input| gather(input, everywhere).map(Transformed::yes))?.data;
    let may_be_wide = plan.schema().fields().iter().any(|field| !field.data_type().is_primitive());
    match plan.downcast_ref::<FilterExec>().filter(|_| may_be_wide) {
        Some(filter) => Ok(Tap::on(Arc::new(filter.with_batch_size(1)?), "Gather", gathered)),
        None if plan.schema().fields().iter().any(|field| may_be_long(field)) => gather_after_others(plan),
        None => Ok(plan),
    }
}

pub fn may_be_long(field: &Field) -> bool {
    let ty = field.data_type();
    !ty.is_primitive() && !matches!(ty, DataType::Null | DataType::Boolean | DataType::FixedSizeBinary(_))
}

fn gather_after_others(plan: Plan) -> Result<Plan> {
    let hasty: Plan = match plan.downcast_ref::<RepartitionExec>() {
        Some(dealer) if !dealer.preserve_order() => Arc::new(dealer.clone().with_batch_size(1)?),
        None if !plan.name().ends_with("JoinExec") || plan.name() == "CrossJoinExec" => return Ok(plan),
        _ => {
            let join = plan.map_children(|input| Ok(Transformed::yes(Tap::equipping(input, "AllRows", outer_task))))?;
            Tap::equipping(join.data, "FewRows", with_few_rows)
        }
    };
    Ok(Tap::on(hasty, "Gather", gathered))
}

/// The engine has no functions by name.
fn with_few_rows(task: Arc<TaskContext>) -> Arc<TaskContext> {
    let config = task.session_config().clone();
    let matched = config.get_extension::<MatchedRows>().expect("every query has that number");
    let rows = config.batch_size().min(matched.0);
    let config = config.with_batch_size(rows).with_extension(Arc::new(OuterTask(task.clone())));
    let (scalar, higher_order, aggregate, window) = Default::default();
    Arc::new(TaskContext::new(
        None,
        task.session_id(),
        config,
        scalar,
        higher_order,
        aggregate,
        window,
        task.runtime_env(),
    ))
}

fn outer_task(task: Arc<TaskContext>) -> Arc<TaskContext> {
    task.session_config().get_extension::<OuterTask>().expect("the join above has left it").0.clone()
}

fn gathered(batches: SendableRecordBatchStream, task: &TaskContext) -> BoxStream<'static, Result<RecordBatch>> {
    let rows = task.session_config().batch_size();
    let gatherer = BatchCoalescer::new(batches.schema(), rows).with_biggest_coalesce_batch_size(Some(rows / 2));
    stream::try_unfold((batches.fuse(), gatherer), async |(mut batches, mut gatherer)| {
        let mut bytes = 0;
        while !gatherer.has_completed_batch()
            && bytes < GATHERED_BYTES_MAX
            && let Some(batch) = batches.try_next().await?
        {
            bytes += batch.get_array_memory_size();
            gatherer.push_batch(batch)?;
        }
        if !gatherer.has_completed_batch() {
            gatherer.finish_buffered_batch()?;
        }
        Ok(gatherer.next_completed_batch().map(|batch| (batch, (batches, gatherer))))
    })
    .boxed()
}
