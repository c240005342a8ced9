//! A window function that needs the end of its partition keeps all of its input, and DataFusion does
//! not tell the memory pool. This operator, put just below it, does.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::execution_plan::{ChildrenPropertiesMode, ReplaceChildrenOptions};
use datafusion::physical_plan::windows::WindowAggExec;
use futures::StreamExt;
use futures::stream::BoxStream;

use super::tap::Tap;

/// The batches are copied into one at the end.
const COPIES: usize = 2;

pub fn charge_windows(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    let charged = plan.transform_up(|node| {
        let Some(window) = node.downcast_ref::<WindowAggExec>() else { return Ok(Transformed::no(node)) };
        let input = Tap::on(window.input().clone(), "WindowMemory", charge);
        node.replace_children(vec![input], ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep))
            .map(Transformed::yes)
    });
    Ok(charged?.data)
}

fn charge(batches: SendableRecordBatchStream, task: &TaskContext) -> BoxStream<'static, Result<RecordBatch>> {
    let reservation = MemoryConsumer::new("Window").register(task.memory_pool());
    Box::pin(batches.map(move |batch| {
        let batch = batch?;
        for column in batch.columns() {
            reservation.try_grow(COPIES * column.to_data().get_slice_memory_size()?)?;
        }
        Ok(batch)
    }))
}
