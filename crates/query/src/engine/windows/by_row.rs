//! The calls that look no further than a set number of rows behind their own or ahead of it. Each batch is worked on together
//! with that many rows of the one before.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Float64Array, RecordBatch, UInt32Array, UInt64Array};
use datafusion::arrow::compute::kernels::zip::zip;
use datafusion::arrow::compute::{concat, concat_batches, is_not_null, take};
use datafusion::arrow::datatypes::Int64Type;
use datafusion::common::{Result, ScalarValue};
use datafusion::physical_expr::PhysicalExpr;
use futures::future::ready;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};

use super::boundaries::{Boundaries, Keys, Start, with_columns};
use super::frames::{Aggregate, Frame, Step};
use crate::columns::all_nullable;

type Batches = BoxStream<'static, Result<RecordBatch>>;

/// One call.
#[derive(Clone)]
pub enum RowCall {
    Number,
    Rank,
    DenseRank,
    PercentRank,
    CumulativeShare,
    Tile(u64),
    /// `lag` or `lead`.
    Other {
        value: Arc<dyn PhysicalExpr>,
        rows: usize,
        is_behind: bool,
        default: ScalarValue,
    },
    /// The value in the partition's first row.
    First(Arc<dyn PhysicalExpr>),
    /// With no `behind`, the frame begins where the partition does.
    Frame {
        aggregate: Aggregate,
        behind: Option<usize>,
        ahead: usize,
    },
}

/// The columns that count each row's partition, and its rows up to the last peer. They exist only if a call needs them.
pub struct Counts {
    pub partition: usize,
    pub peers: usize,
}

/// `rows`, with a column for each of `calls`.
pub fn add(rows: Batches, mut keys: Keys, calls: &[RowCall], counts: Counts) -> Batches {
    if calls.is_empty() {
        return rows;
    }
    if !calls.iter().any(|call| matches!(call, RowCall::Rank | RowCall::DenseRank | RowCall::PercentRank)) {
        keys.order.clear();
    }
    let mut stage = Stage {
        boundaries: Boundaries::new(keys),
        calls: calls.iter().map(|call| (call.clone(), Carried::default())).collect(),
        counts,
        held: None,
        places: Vec::new(),
        given: 0,
        last: Place::default(),
    };
    let next = move |batch: Option<Result<_>>| batch.transpose().and_then(|batch| stage.take(batch)).transpose();
    rows.map(Some).chain(stream::iter([None])).map(next).filter_map(ready).boxed()
}

/// Where a row is in its partition. Each counts from 1.
#[derive(Clone, Copy, Default)]
struct Place {
    number: u64,
    rank: u64,
    dense_rank: u64,
}

struct Stage {
    boundaries: Boundaries,
    calls: Vec<(RowCall, Carried)>,
    counts: Counts,
    /// The rows that are still needed, their places, and how many of them have been given.
    held: Option<RecordBatch>,
    places: Vec<Place>,
    given: usize,
    last: Place,
}

/// What a call keeps from one batch for the next.
#[derive(Default)]
struct Carried {
    frame: Option<Box<dyn Frame>>,
    /// How many rows after the last that was given have entered the frame.
    entered: usize,
    first_value: Option<ArrayRef>,
}

/// The rows in hand.
struct Rows<'a> {
    batch: &'a RecordBatch,
    places: &'a [Place],
    /// Those that are to get their results.
    ready: Range<usize>,
    counts: &'a Counts,
}

impl Stage {
    /// Takes the next batch, or none at the end, and returns the rows whose results are now known.
    fn take(&mut self, next: Option<RecordBatch>) -> Result<Option<RecordBatch>> {
        let farthest = |reach: fn(&RowCall) -> usize| self.calls.iter().map(|it| reach(&it.0)).max().unwrap_or(0);
        let (behind, ahead) = (farthest(RowCall::behind), if next.is_some() { farthest(RowCall::ahead) } else { 0 });
        if let Some(next) = next.filter(|next| next.num_rows() > 0) {
            self.place(&next)?;
            let both = self.held.take().map(|held| concat_batches(&all_nullable(&next), [&held, &next]));
            self.held = Some(both.transpose()?.unwrap_or(next));
        }
        let ready = self.given..self.places.len().saturating_sub(ahead);
        let Some(batch) = self.held.take_if(|_| !ready.is_empty()) else { return Ok(None) };
        let rows = Rows { batch: &batch, places: &self.places, ready: ready.clone(), counts: &self.counts };
        let results =
            self.calls.iter_mut().map(|(call, carried)| call.compute(&rows, carried)).collect::<Result<_>>()?;

        let done = ready.end.saturating_sub(behind);
        self.places.drain(..done);
        self.given = ready.end - done;
        self.held = (!self.places.is_empty()).then(|| batch.slice(done, self.places.len()));
        with_columns(&batch.slice(ready.start, ready.len()), results).map(Some)
    }

    fn place(&mut self, batch: &RecordBatch) -> Result<()> {
        for start in self.boundaries.starts(batch)? {
            let number = self.last.number + 1;
            self.last = match start {
                Start::Nothing => Place { number, ..self.last },
                Start::Peers => Place { number, rank: number, dense_rank: self.last.dense_rank + 1 },
                Start::Partition => Place { number: 1, rank: 1, dense_rank: 1 },
            };
            self.places.push(self.last);
        }
        Ok(())
    }
}

impl RowCall {
    fn behind(&self) -> usize {
        match *self {
            RowCall::Other { rows, is_behind: true, .. } => rows,
            // The row that leaves the frame is read once more.
            RowCall::Frame { behind: Some(rows), .. } => rows + 1,
            _ => 0,
        }
    }

    fn ahead(&self) -> usize {
        match *self {
            RowCall::Other { rows, is_behind: false, .. } | RowCall::Frame { ahead: rows, .. } => rows,
            _ => 0,
        }
    }

    fn compute(&self, rows: &Rows, carried: &mut Carried) -> Result<ArrayRef> {
        let Rows { batch, places, counts, .. } = rows;
        let counted = |column: usize| {
            let counts = batch.column(column).as_primitive::<Int64Type>();
            move |row| counts.value(row) as u64
        };
        Ok(match self {
            RowCall::Number => rows.integers(|row| places[row].number),
            RowCall::Rank => rows.integers(|row| places[row].rank),
            RowCall::DenseRank => rows.integers(|row| places[row].dense_rank),
            RowCall::PercentRank => {
                let all = counted(counts.partition);
                rows.shares(|row| places[row].rank - 1, |row| (all(row) - 1).max(1))
            }
            RowCall::CumulativeShare => rows.shares(counted(counts.peers), counted(counts.partition)),
            RowCall::Tile(tiles) => {
                let all = counted(counts.partition);
                rows.integers(|row| tile(places[row].number - 1, all(row), *tiles))
            }
            RowCall::Other { value, rows: offset, is_behind, default } => {
                let other = |row: usize| match is_behind {
                    true => (places[row].number > *offset as u64).then(|| (row - offset) as u32),
                    false => rows.are_of_one_partition(row, row + offset).then_some((row + offset) as u32),
                };
                let others = UInt32Array::from_iter(rows.ready.clone().map(other));
                let values = take(&rows.values(value)?, &others, None)?;
                if default.is_null() { values } else { zip(&is_not_null(&others)?, &values, &default.to_scalar()?)? }
            }
            RowCall::First(value) => rows.first_values(value, &mut carried.first_value)?,
            RowCall::Frame { aggregate, behind, ahead } => {
                let steps = rows.steps(*behind, *ahead, &mut carried.entered);
                carried.frame.get_or_insert_with(|| aggregate.frame()).run(batch, &steps)?
            }
        })
    }
}

/// The tile of the row that has `before` others ahead of it. The first tiles have one row more than the rest.
fn tile(before: u64, rows: u64, tiles: u64) -> u64 {
    let (size, larger) = (rows / tiles, rows % tiles);
    1 + before.checked_sub(larger * (size + 1)).map_or_else(|| before / (size + 1), |rest| larger + rest / size)
}

impl Rows<'_> {
    fn integers(&self, result: impl Fn(usize) -> u64) -> ArrayRef {
        Arc::new(UInt64Array::from_iter_values(self.ready.clone().map(result)))
    }

    fn shares(&self, part: impl Fn(usize) -> u64, whole: impl Fn(usize) -> u64) -> ArrayRef {
        Arc::new(Float64Array::from_iter_values(self.ready.clone().map(|row| part(row) as f64 / whole(row) as f64)))
    }

    fn values(&self, value: &Arc<dyn PhysicalExpr>) -> Result<ArrayRef> {
        value.evaluate(self.batch)?.into_array(self.batch.num_rows())
    }

    fn are_of_one_partition(&self, row: usize, later: usize) -> bool {
        self.places.get(later).is_some_and(|place| place.number > (later - row) as u64)
    }

    /// `last` is the result of the last row that was given.
    fn first_values(&self, value: &Arc<dyn PhysicalExpr>, last: &mut Option<ArrayRef>) -> Result<ArrayRef> {
        let values = self.values(value)?.slice(self.ready.start, self.ready.len());
        let values = concat(&[&last.take().unwrap_or_else(|| values.slice(0, 1)), &values])?;
        let first = |(place, index): (&Place, u64)| (index + 1).saturating_sub(place.number) as u32;
        let firsts = UInt32Array::from_iter_values(self.places[self.ready.clone()].iter().zip(1..).map(first));
        let results = take(&values, &firsts, None)?;
        *last = Some(results.slice(results.len() - 1, 1));
        Ok(results)
    }

    fn steps(&self, behind: Option<usize>, ahead: usize, entered: &mut usize) -> Vec<Step> {
        let mut end = self.ready.start + *entered;
        let steps = Vec::from_iter(self.ready.clone().map(|row| {
            let (start, before) = (end, self.places[row].number as usize - 1);
            while end <= row + ahead && self.are_of_one_partition(row, end) {
                end += 1;
            }
            let leaving =
                behind.filter(|&behind| before > behind).map_or(0..0, |behind| row - behind - 1..row - behind);
            Step { clears: before == 0, entering: start..end, leaving }
        }));
        *entered = end - self.ready.end;
        steps
    }
}
