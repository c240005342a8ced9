//! Batches are sized by the rows that are read, and a select list can make much longer ones of them. So one that may do that works
//! through each batch in slices, and hands on what it has made whenever that is heavy. Light batches come out as they went in.
//!
//! What it makes is weighed as a scan's rows are, so that the query begins again before an operator above gathers too many.

use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::compute::concat_batches;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::projection::{ProjectionExec, ProjectionExpr};
use futures::{StreamExt, TryStreamExt, stream};

use super::gathering::may_be_long;
use super::spilled::weigh;
use super::tap::Tap;
use crate::error::external;
use crate::scan::reader::BatchGauge;

const SLICE_ROWS_FIRST: usize = 16;
/// A slice has as many rows as would make this much, by the last one.
const COMPUTED_BYTES_MAX: usize = 1 << 20;
/// Long rows may follow short ones, so it has no more than this of its input either.
const INPUT_BYTES_MAX: usize = 1 << 20;

pub fn compute_in_slices(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    let sliced = plan.transform_up(|node| match node.downcast_ref::<ProjectionExec>() {
        Some(list) if !long_columns(list).is_empty() => Ok(Transformed::yes(in_slices(list))),
        _ => Ok(Transformed::no(node)),
    });
    Ok(sliced?.data)
}

/// Those that are computed, and may be long.
fn long_columns(list: &ProjectionExec) -> Vec<usize> {
    let is_computed = |&index: &usize| list.expr()[index].expr.downcast_ref::<Column>().is_none();
    (0..list.expr().len()).filter(is_computed).filter(|&index| may_be_long(list.schema().field(index))).collect()
}

fn in_slices(list: &ProjectionExec) -> Arc<dyn ExecutionPlan> {
    // Not the operator itself, which would keep the tables of the joins beneath it.
    let (columns, schema, long_columns) = (list.expr().to_vec(), list.schema(), long_columns(list));
    Tap::computing(list, list.input().clone(), "InPlace", move |batches, task| {
        let slicer = Slicer {
            columns: columns.clone(),
            schema: schema.clone(),
            long_columns: long_columns.clone(),
            gauge: BatchGauge::new(task.session_config()),
            slice_rows: SLICE_ROWS_FIRST,
            rest: None,
        };
        stream::try_unfold((batches, slicer), async |(mut batches, mut slicer)| {
            let is_begun = slicer.rest.is_some();
            if !is_begun {
                slicer.rest = batches.try_next().await?;
            }
            Ok(slicer.next(is_begun)?.map(|batch| (batch, (batches, slicer))))
        })
        .boxed()
    })
}

struct Slicer {
    columns: Vec<ProjectionExpr>,
    schema: SchemaRef,
    long_columns: Vec<usize>,
    gauge: BatchGauge,
    slice_rows: usize,
    /// Of a batch of its input.
    rest: Option<RecordBatch>,
}

impl Slicer {
    /// `is_begun` if some of the batch has been handed on already.
    fn next(&mut self, is_begun: bool) -> Result<Option<RecordBatch>> {
        let (mut parts, mut bytes) = (Vec::new(), 0);
        while bytes < COMPUTED_BYTES_MAX / 2
            && let Some(slice) = self.next_slice()?
        {
            let part = self.compute(&slice)?;
            let part_bytes = weigh(self.long_columns.iter().map(|&index| part.column(index)))?;
            self.slice_rows = (part.num_rows() * COMPUTED_BYTES_MAX / part_bytes.max(1)).max(1);
            bytes += part_bytes;
            parts.push(part);
        }
        // Whoever keeps a slice is charged for the whole of its input's arrays. With a second part it is copied.
        if parts.len() == 1 && (is_begun || self.rest.is_some()) {
            parts.push(parts[0].slice(0, 0));
        }
        let batch = if parts.len() > 1 { Some(concat_batches(&self.schema, &parts)?) } else { parts.pop() };
        batch.iter().try_for_each(|batch| self.gauge.add(batch.num_rows(), bytes)).map_err(external)?;
        Ok(batch)
    }

    fn next_slice(&mut self) -> Result<Option<RecordBatch>> {
        let Some(rest) = self.rest.take() else { return Ok(None) };
        let mut rows = self.slice_rows.min(rest.num_rows());
        while rows > 1 && weigh(rest.slice(0, rows).columns())? > INPUT_BYTES_MAX {
            rows /= 2;
        }
        self.rest = (rows < rest.num_rows()).then(|| rest.slice(rows, rest.num_rows() - rows));
        Ok(Some(rest.slice(0, rows)))
    }

    fn compute(&self, input: &RecordBatch) -> Result<RecordBatch> {
        let columns =
            self.columns.iter().map(|column| column.expr.evaluate(input)?.into_array_of_size(input.num_rows()));
        let options = RecordBatchOptions::new().with_row_count(Some(input.num_rows()));
        Ok(RecordBatch::try_new_with_options(self.schema.clone(), columns.collect::<Result<_>>()?, &options)?)
    }
}
