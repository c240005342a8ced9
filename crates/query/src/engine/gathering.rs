//! A filter gathers the rows that pass into batches of a set number, whatever they weigh. Once a query has given rows, its scans can no
//! longer ask for a smaller number. So a filter that may still be running then gathers here instead, and by weight too.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::BatchCoalescer;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::execution_plan::EmissionType;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

use super::tap::Tap;
use crate::scan::reader::GATHERED_BYTES_MAX;

type Plan = Arc<dyn ExecutionPlan>;

pub fn gather_by_weight(plan: Plan) -> Result<Plan> {
    let is_sort_or_aggregate = plan.is::<SortExec>() || plan.is::<AggregateExec>();
    if is_sort_or_aggregate && plan.properties().emission_type == EmissionType::Final {
        return Ok(plan);
    }
    let plan = plan.map_children(|input| gather_by_weight(input).map(Transformed::yes))?.data;
    let may_be_wide = plan.schema().fields().iter().any(|field| !field.data_type().is_primitive());
    match plan.downcast_ref::<FilterExec>().filter(|_| may_be_wide) {
        Some(filter) => Ok(Tap::on(Arc::new(filter.with_batch_size(1)?), "Gather", gathered)),
        None => Ok(plan),
    }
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
