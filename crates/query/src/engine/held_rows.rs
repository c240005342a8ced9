//! A query can change to [its second plan](crate::bind::carry_failures) only until it has sent a row. So no row of a first plan
//! is sent while that could still fail where the second would not:
//!
//! - A plan that has no join or union, or has read all their rows before it gives one, is sent as it comes.
//! - Any other answer is held back until it is whole.
//! - If it is too long for that, or its client waits for the first rows alone, the query begins again on its second plan.
//!
//! Most queries have no second plan. Finding that out takes a pass over the plan, so it is not asked of a short answer.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_plan::ExecutionPlan;
use freshet_sql::memory::RowReservation;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};

use super::gathering::reads_all_first;

/// A short answer has fewer rows and bytes than this. The pool does not see it.
const SHORT_ROWS: usize = 1024;
const SHORT_BYTES: usize = 1 << 20;
const HELD_BYTES_MAX: usize = 8 << 20;

/// The batches of an answer.
pub type Answer = BoxStream<'static, Result<RecordBatch>>;

/// Whether `plan` gives its first row only when every join and union in it has ended.
pub fn joins_end_first(plan: &Arc<dyn ExecutionPlan>) -> bool {
    reads_all_first(plan) || matches!(plan.children()[..], [input] if joins_end_first(input))
}

/// What it takes to hold one answer back.
pub struct Holding<'a> {
    /// How many rows the client is waiting for. Those after them may fail, or never come.
    pub first_rows: usize,
    pub row_reservation: &'a RowReservation,
    pub reservation: MemoryReservation,
}

impl Holding<'_> {
    /// The answer of `rows`, once it may be sent. `None` if the query must begin again on its second plan.
    pub async fn hold(
        self,
        mut rows: SendableRecordBatchStream,
        has_second_plan: impl FnOnce() -> bool,
    ) -> Result<Option<Answer>> {
        let (mut held, mut count, mut bytes, mut unasked) = (Vec::new(), 0, 0, Some(has_second_plan));
        let released = |held: Vec<_>| stream::iter(held).map(|(batch, _reservation)| Ok(batch));
        while let Some(batch) = rows.try_next().await? {
            let weight = batch.get_array_memory_size();
            (count, bytes) = (count + batch.num_rows(), bytes + weight);
            let may_wait = count < self.first_rows && self.row_reservation.claim().is_none();
            if !(may_wait && count < SHORT_ROWS && bytes < SHORT_BYTES) {
                if unasked.take().is_some_and(|has_second_plan| !has_second_plan()) {
                    return Ok(Some(released(held).chain(stream::iter([Ok(batch)])).chain(rows).boxed()));
                }
                if !may_wait || bytes > HELD_BYTES_MAX || self.reservation.try_grow(weight).is_err() {
                    return Ok(None);
                }
            }
            held.push((batch, self.reservation.split(self.reservation.size())));
        }
        Ok(Some(released(held).boxed()))
    }
}
