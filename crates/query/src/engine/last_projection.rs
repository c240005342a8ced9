//! Batches are sized by the rows that are read, and the select list can make much longer ones of them. Nothing counts those
//! until they have come out, so it is given a few rows at a time.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::union::UnionExec;
use futures::{TryStreamExt, stream};

use super::arms_in_turn::ArmsInTurn;
use super::tap::Tap;
use super::unordered::Unordered;

const SLICE_ROWS_MAX: usize = 256;

pub fn slice_last_projection(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    if plan.downcast_ref::<ProjectionExec>().is_some_and(may_lengthen) {
        return Ok(plan.map_children(|input| Ok(Transformed::yes(sliced(input))))?.data);
    }
    let passes_batches_on = plan.is::<CoalescePartitionsExec>()
        || plan.is::<UnionExec>()
        || plan.is::<ArmsInTurn>()
        || plan.is::<Unordered>();
    if !passes_batches_on {
        return Ok(plan);
    }
    Ok(plan.map_children(|input| slice_last_projection(input).map(Transformed::yes))?.data)
}

fn may_lengthen(projection: &ProjectionExec) -> bool {
    let schema = projection.schema();
    let mut columns = projection.expr().iter().zip(schema.fields());
    columns.any(|(column, field)| column.expr.downcast_ref::<Column>().is_none() && !field.data_type().is_primitive())
}

fn sliced(input: Arc<dyn ExecutionPlan>) -> Arc<dyn ExecutionPlan> {
    Tap::on(input, "Slices", |batches, _| {
        let slices = batches.map_ok(|batch| {
            let starts = (0..batch.num_rows()).step_by(SLICE_ROWS_MAX);
            stream::iter(starts.map(move |start| Ok(batch.slice(start, SLICE_ROWS_MAX.min(batch.num_rows() - start)))))
        });
        Box::pin(slices.try_flatten())
    })
}
