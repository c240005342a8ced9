//! A window function that needs the end of its partition keeps all of its input, and DataFusion does
//! not tell the memory pool. This operator, put just below it, does.
//!
//! Nor does it tell of the results, which it makes for a whole batch or partition at once, and each of which may be as long
//! as all the rows before. An operator just above lends a reservation to the functions while they work.

use std::sync::Arc;
use std::task::Poll;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::execution_plan::{ChildrenPropertiesMode, ReplaceChildrenOptions};
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use futures::StreamExt;
use futures::stream::{BoxStream, poll_fn};

use super::tap::Tap;

/// Shorter results weigh no more than the rows that they are for.
pub const SHORT_BYTES_MAX: usize = 256;
/// The batches are copied into one at the end.
const COPIES: usize = 2;
/// A result is held by itself, in its partition's array, and in the batch.
const RESULT_COPIES: usize = 3;

tokio::task_local! {
    /// That of the window which is being asked for a batch.
    static RESULTS: Arc<MemoryReservation>;
}

pub fn charge_windows(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    let charged = plan.transform_up(|node| {
        let above = |window| Transformed::yes(Tap::on(window, "WindowResults", lend));
        if node.downcast_ref::<BoundedWindowAggExec>().is_some() {
            return Ok(above(node));
        }
        let Some(window) = node.downcast_ref::<WindowAggExec>() else { return Ok(Transformed::no(node)) };
        let input = Tap::on(window.input().clone(), "WindowMemory", charge);
        node.replace_children(vec![input], ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep)).map(above)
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

fn lend(mut batches: SendableRecordBatchStream, task: &TaskContext) -> BoxStream<'static, Result<RecordBatch>> {
    let (reservation, mut is_given) = (Arc::new(MemoryConsumer::new("Window").register(task.memory_pool())), false);
    Box::pin(poll_fn(move |cx| {
        if is_given {
            reservation.free();
        }
        let next = RESULTS.sync_scope(reservation.clone(), || batches.poll_next_unpin(cx));
        is_given = matches!(next, Poll::Ready(_));
        next
    }))
}

/// For results that the running window keeps until it gives its next batch.
pub fn charge_results(bytes: usize) -> Result<()> {
    RESULTS.try_with(|reservation| reservation.try_grow(bytes.saturating_mul(RESULT_COPIES))).unwrap_or(Ok(()))
}
