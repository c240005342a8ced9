//! Aggregates from a partition's start to a row's last peer. With no order, all of a partition's rows are peers.
//!
//! Each row enters the aggregates as it arrives. Only the rows of the latest group of peers have to wait, and they spill.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use datafusion::arrow::compute::take_arrays;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};

use super::boundaries::{Boundaries, Keys, Start, with_columns};
use super::frames::{Aggregate, Frame, Step};
use crate::engine::spilled::{Spilled, weigh};
use crate::engine::tap::with_pool;
use crate::pool::SPILLS_LATE;

type Batches = BoxStream<'static, Result<RecordBatch>>;

/// `rows`, with a column for each of `aggregates`.
pub fn add(rows: Batches, keys: Keys, aggregates: &[Aggregate], task: &TaskContext) -> Batches {
    if aggregates.is_empty() {
        return rows;
    }
    let frames = aggregates.iter().map(Aggregate::frame).collect();
    let task = with_pool(task, task.memory_pool().clone());
    let mut totals = Totals { boundaries: Boundaries::new(keys), frames, waiting: None, task };
    let finished = rows.map(Some).chain(stream::iter([None])).map(move |batch| match batch {
        Some(batch) => totals.take(batch?),
        None => totals.release(),
    });
    finished.try_flatten().boxed()
}

struct Totals {
    boundaries: Boundaries,
    frames: Vec<Box<dyn Frame>>,
    waiting: Option<Waiting>,
    task: Arc<TaskContext>,
}

/// The rows so far of the latest group of peers: first those in memory, and then those on disk.
struct Waiting {
    held: Vec<(RecordBatch, MemoryReservation)>,
    spilled: Option<Spilled>,
    /// The aggregates with all those rows, as arrays of one.
    results: Vec<ArrayRef>,
}

impl Totals {
    /// Takes the next batch, and returns the rows whose results are now known.
    fn take(&mut self, batch: RecordBatch) -> Result<Batches> {
        if batch.num_rows() == 0 {
            return Ok(stream::empty().boxed());
        }
        let starts = self.boundaries.starts(&batch)?;
        let (mut steps, mut groups) = (Vec::<Step>::new(), Vec::with_capacity(starts.len()));
        for peers in starts.chunk_by(|_, next| *next == Start::Nothing) {
            let entering = groups.len()..groups.len() + peers.len();
            groups.resize(entering.end, steps.len() as u32);
            steps.push(Step { clears: peers[0] == Start::Partition, entering, leaving: 0..0 });
        }
        let results = self.frames.iter_mut().map(|frame| frame.run(&batch, &steps)).collect::<Result<Vec<_>>>()?;
        let of_group = |group| Vec::from_iter(results.iter().map(|results| results.slice(group, 1)));

        let (goes_on, last) = (starts[0] == Start::Nothing, &steps[steps.len() - 1].entering);
        self.waiting.iter_mut().filter(|_| goes_on).for_each(|waiting| waiting.results = of_group(0));
        let earlier = if goes_on && last.start == 0 { stream::empty().boxed() } else { self.release()? };
        self.hold(batch.slice(last.start, last.len()), of_group(steps.len() - 1))?;
        groups.truncate(last.start);
        let whole = (last.start > 0).then(|| with_results(&batch.slice(0, last.start), &results, groups));
        Ok(earlier.chain(stream::iter(whole)).boxed())
    }

    fn hold(&mut self, rows: RecordBatch, results: Vec<ArrayRef>) -> Result<()> {
        let reservation = MemoryConsumer::new(SPILLS_LATE).register(self.task.memory_pool());
        let Some(waiting) = &mut self.waiting else {
            // Any operator may hold one batch uncounted.
            self.waiting = Some(Waiting { held: vec![(rows, reservation)], spilled: None, results });
            return Ok(());
        };
        if waiting.spilled.is_none() && reservation.try_grow(weigh(rows.columns())?).is_ok() {
            waiting.held.push((rows, reservation));
            return Ok(());
        }
        // A file keeps one schema, and the arms of a union need not agree on which columns may be NULL.
        let spilled = || Spilled::new(crate::columns::all_nullable(&rows), &self.task);
        waiting.spilled.get_or_insert_with(spilled).write(&rows)
    }

    /// The rows that were waiting, whose group has ended.
    fn release(&mut self) -> Result<Batches> {
        let Some(Waiting { held, spilled, results }) = self.waiting.take() else { return Ok(stream::empty().boxed()) };
        let held = stream::iter(held.into_iter().map(|(rows, _)| Ok(rows)));
        let rows = held.chain(stream::iter(spilled.map(Spilled::read)).try_flatten());
        Ok(rows.map(move |rows| rows.and_then(|rows| with_results(&rows, &results, vec![0; rows.num_rows()]))).boxed())
    }
}

/// `groups` has the index of each row's results.
fn with_results(rows: &RecordBatch, results: &[ArrayRef], groups: Vec<u32>) -> Result<RecordBatch> {
    with_columns(rows, take_arrays(results, &UInt32Array::from(groups), None)?)
}
