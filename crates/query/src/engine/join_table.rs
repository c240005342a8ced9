//! The table of an inner hash join whose left side is larger than a processor's cache.
//!
//! Such a join costs what its cache misses do. So each step is taken for a whole batch before the next, with no branch that
//! waits for a load: the slots are touched, then the rows with equal hashes are listed, and then their keys are compared.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, RecordBatchOptions, UInt32Array};
use datafusion::arrow::compute::kernels::cmp::eq;
use datafusion::arrow::compute::{concat_batches, filter, max, min, take};
use datafusion::arrow::datatypes::{Int64Type, SchemaRef};
use datafusion::common::{JoinSide, JoinType, NullEquality, Result};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr_common::utils::evaluate_expressions_to_arrays;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::joins::utils::JoinFilter;
use futures::future::ready;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::task::coop::consume_budget;

use super::spilled::weigh;
use crate::kernels::hashes::hash_rows;
use crate::scan::origins::index_of;

type Batches = BoxStream<'static, Result<RecordBatch>>;

const ROWS_MIN: usize = 4096;
/// DataFusion looks integers up in an array if they span no more than about so many for each row, and that is quicker still.
const DENSE_SPAN_PER_ROW: u64 = 6;
/// Ends a chain, and marks a free slot.
const NO_ROW: u32 = u32::MAX;

/// A join's left side, ready for its right.
pub struct JoinTable {
    left: RecordBatch,
    left_keys: Vec<ArrayRef>,
    /// A hash, and the first row that has it. At most half are taken.
    slots: Vec<(u32, u32)>,
    /// For each row, the next that has its hash.
    next: Vec<u32>,
    right_keys: Vec<Arc<dyn PhysicalExpr>>,
    filter: Option<JoinFilter>,
    /// Which columns it gives, of the left's followed by the right's.
    columns: Vec<usize>,
    schema: SchemaRef,
    _reservation: MemoryReservation,
}

/// A batch of the right side, and how far it has been matched.
struct Probe {
    right: RecordBatch,
    keys: Vec<ArrayRef>,
    /// For each of its rows, the next left row that has the same hash.
    candidates: Vec<u32>,
    row: usize,
}

fn hashes(keys: &[ArrayRef]) -> Result<Vec<u32>> {
    Ok(hash_rows(keys, 0)?.iter().map(|hash| (hash >> 32) as u32).collect())
}

/// Brings the slots for `hashes` into the cache.
fn touch(slots: &[(u32, u32)], hashes: &[u32]) {
    std::hint::black_box(hashes.iter().fold(0, |all, &hash| all ^ slots[hash as usize & (slots.len() - 1)].0));
}

/// The slot that has `hash`, or the free one that would.
#[inline(always)]
fn slot_of(slots: &[(u32, u32)], hash: u32) -> usize {
    let mut index = hash as usize & (slots.len() - 1);
    while slots[index].0 != hash && slots[index].1 != NO_ROW {
        index = (index + 1) & (slots.len() - 1);
    }
    index
}

impl JoinTable {
    /// Whether this table can serve `join`, whose left side is `left`, and is quicker than DataFusion's.
    pub fn suits(join: &HashJoinExec, left: &[RecordBatch]) -> bool {
        let rows = left.iter().map(RecordBatch::num_rows).sum::<usize>();
        let span = || {
            let [(key, _)] = &join.on[..] else { return None };
            let keys = left.iter().map(|batch| batch.column(index_of(key)?).as_primitive_opt::<Int64Type>());
            let keys = keys.collect::<Option<Vec<_>>>()?;
            Some(keys.iter().filter_map(|it| max(it)).max()?.abs_diff(keys.iter().filter_map(|it| min(it)).min()?))
        };
        (join.join_type, join.null_equality) == (JoinType::Inner, NullEquality::NullEqualsNothing)
            && (ROWS_MIN..1 << 31).contains(&rows)
            && span().is_none_or(|span| span > DENSE_SPAN_PER_ROW * rows as u64)
    }

    /// Builds the table. `reservation` has room for that, and is cut to what it keeps.
    pub async fn new(
        join: &HashJoinExec,
        batches: Vec<RecordBatch>,
        reservation: MemoryReservation,
    ) -> Result<JoinTable> {
        let left = concat_batches(&join.left.schema(), &batches)?;
        drop(batches);
        let (left_keys, right_keys): (Vec<_>, Vec<_>) = join.on.iter().cloned().unzip();
        let (left_keys, rows) = (evaluate_expressions_to_arrays(&left_keys, &left)?, left.num_rows());
        let (mut slots, mut next) = (vec![(0, NO_ROW); (2 * rows).next_power_of_two()], vec![NO_ROW; rows]);
        // From the last row to the first, so that each chain ascends.
        for start in (0..rows).step_by(ROWS_MIN).rev() {
            let keys = Vec::from_iter(left_keys.iter().map(|key| key.slice(start, ROWS_MIN.min(rows - start))));
            let (hashes, nulls) = (hashes(&keys)?, Vec::from_iter(keys.iter().filter_map(|key| key.logical_nulls())));
            touch(&slots, &hashes);
            for (index, &hash) in
                hashes.iter().enumerate().rev().filter(|(index, _)| nulls.iter().all(|it| it.is_valid(*index)))
            {
                let slot = slot_of(&slots, hash);
                next[start + index] = std::mem::replace(&mut slots[slot], (hash, (start + index) as u32)).1;
            }
            consume_budget().await;
        }
        let computed_keys =
            left_keys.iter().zip(&join.on).filter(|(_, (key, _))| index_of(key).is_none()).map(|it| it.0);
        reservation.resize(
            weigh(left.columns().iter().chain(computed_keys))? + size_of_val(&slots[..]) + size_of_val(&next[..]),
        );
        let columns =
            join.projection.as_ref().map_or_else(|| (0..join.schema().fields().len()).collect(), |it| it.to_vec());
        let (filter, schema) = (join.filter.clone(), join.schema());
        Ok(JoinTable { left, left_keys, slots, next, right_keys, filter, columns, schema, _reservation: reservation })
    }

    /// Joins one partition of the right side, in its order, trying at most `batch_rows` pairs at a time.
    pub fn join(self: Arc<Self>, right: Batches, batch_rows: usize) -> Batches {
        let matched = right.map(move |right| -> Result<_> {
            let (table, mut probe) = (self.clone(), self.probe(right?)?);
            Ok(stream::iter(std::iter::from_fn(move || table.next_rows(&mut probe, batch_rows).transpose())))
        });
        let matched = matched.try_flatten().then(|rows| consume_budget().map(|()| rows));
        matched.try_filter(|rows| ready(rows.num_rows() > 0)).boxed()
    }

    fn probe(&self, right: RecordBatch) -> Result<Probe> {
        let keys = evaluate_expressions_to_arrays(&self.right_keys, &right)?;
        let hashes = hashes(&keys)?;
        touch(&self.slots, &hashes);
        let candidates = hashes.into_iter().map(|hash| self.slots[slot_of(&self.slots, hash)].1).collect();
        Ok(Probe { right, keys, candidates, row: 0 })
    }

    /// Those of the next `pairs_max` pairs that match. `None` when no pair is left.
    fn next_rows(&self, probe: &mut Probe, pairs_max: usize) -> Result<Option<RecordBatch>> {
        let (mut lefts, mut rights) = (Vec::with_capacity(pairs_max), Vec::with_capacity(pairs_max));
        while let Some(candidate) = probe.candidates.get_mut(probe.row).filter(|_| lefts.len() < pairs_max) {
            if *candidate != NO_ROW {
                lefts.push(std::mem::replace(candidate, self.next[*candidate as usize]));
                rights.push(probe.row as u32);
            }
            if *candidate == NO_ROW {
                probe.row += 1;
            }
        }
        if lefts.is_empty() {
            return Ok(None);
        }
        let mut pairs = [lefts, rights].map(|rows| Arc::new(UInt32Array::from(rows)) as ArrayRef);
        for (left, right) in self.left_keys.iter().zip(&probe.keys) {
            let are_equal = eq(&take(left, &pairs[0], None)?, &take(right, &pairs[1], None)?)?;
            pairs = retained(pairs, &are_equal)?;
        }
        let width = self.left.num_columns();
        let rows_of = |schema: &SchemaRef, columns: &[usize], pairs: &[ArrayRef; 2]| {
            let column = |&index: &usize| match index.checked_sub(width) {
                None => take(self.left.column(index), &pairs[0], None),
                Some(index) => take(probe.right.column(index), &pairs[1], None),
            };
            let options = RecordBatchOptions::new().with_row_count(Some(pairs[0].len()));
            RecordBatch::try_new_with_options(
                schema.clone(),
                columns.iter().map(column).collect::<Result<_, _>>()?,
                &options,
            )
        };
        if let Some(filter) = self.filter.as_ref().filter(|_| !pairs[0].is_empty()) {
            let columns =
                filter.column_indices().iter().map(|it| it.index + if it.side == JoinSide::Left { 0 } else { width });
            let operands = rows_of(filter.schema(), &Vec::from_iter(columns), &pairs)?;
            pairs = retained(
                pairs,
                filter.expression().evaluate(&operands)?.into_array(operands.num_rows())?.as_boolean(),
            )?;
        }
        Ok(Some(rows_of(&self.schema, &self.columns, &pairs)?))
    }
}

fn retained(pairs: [ArrayRef; 2], holds: &BooleanArray) -> Result<[ArrayRef; 2]> {
    Ok(if holds.true_count() == holds.len() { pairs } else { [filter(&pairs[0], holds)?, filter(&pairs[1], holds)?] })
}
