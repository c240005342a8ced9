//! Rows on disk: in one file, or dealt into buckets by a hash of their keys. The files are DataFusion's, so they count against the
//! [room for spills](super::spill_room), and go when they are dropped.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use datafusion::arrow::compute::{concat_batches, take_record_batch};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::{SpillFile, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr_common::utils::evaluate_expressions_to_arrays;
use datafusion::physical_plan::SpillManager;
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, SpillMetrics};
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use crate::kernels::hashes::hash_rows;

/// Each has a file open while rows are being dealt.
const BUCKETS: usize = 32;
/// Rows are dealt when there are so many bytes of them, so that each write is of some size.
const DEALT_BYTES: usize = 1 << 20;

/// Appends a batch to a file or, given none, closes it. DataFusion does not export the type of a file that is being written.
type Append = Box<dyn FnMut(Option<&RecordBatch>) -> Result<Option<Arc<dyn SpillFile>>> + Send>;

/// Batches that are written once, and then read once. There is no file until there is a row.
pub struct Spilled {
    manager: SpillManager,
    append: Option<Append>,
    pub rows: usize,
    pub bytes: usize,
}

impl Spilled {
    /// For batches of `schema`.
    pub fn new(schema: SchemaRef, task: &TaskContext) -> Spilled {
        let metrics = SpillMetrics::new(&ExecutionPlanMetricsSet::new(), 0);
        Spilled { manager: SpillManager::new(task.runtime_env(), metrics, schema), append: None, rows: 0, bytes: 0 }
    }

    /// Appends `batch`.
    pub fn write(&mut self, batch: &RecordBatch) -> Result<()> {
        let append = match &mut self.append {
            Some(append) => append,
            None => {
                let mut file = self.manager.create_in_progress_file("spilling rows")?;
                self.append.insert(Box::new(move |batch| match batch {
                    Some(batch) => file.append_batch(batch).map(|_| None),
                    None => file.finish(),
                }))
            }
        };
        (self.rows, self.bytes) = (self.rows + batch.num_rows(), self.bytes + weigh(batch.columns())?);
        append(Some(batch)).map(drop)
    }

    /// The batches, in the order in which they were written.
    pub fn read(self) -> Result<BoxStream<'static, Result<RecordBatch>>> {
        Ok(match self.append.map(|mut append| append(None)).transpose()?.flatten() {
            Some(file) => self.manager.read_spill_as_stream_unbuffered(file, None)?,
            None => stream::empty().boxed(),
        })
    }
}

/// The bytes that arrays take, without the rest of those of which they are slices.
pub fn weigh<'a>(arrays: impl IntoIterator<Item = &'a ArrayRef>) -> Result<usize> {
    arrays.into_iter().map(|array| Ok(array.to_data().get_slice_memory_size()?)).sum()
}

/// Rows that have equal keys are in the same bucket, whoever dealt them.
pub struct Buckets {
    files: Vec<Mutex<Option<Spilled>>>,
    schema: SchemaRef,
    keys: Vec<Arc<dyn PhysicalExpr>>,
    seed: u64,
}

/// One partition's way into some [`Buckets`].
pub struct Dealer {
    buckets: Arc<Buckets>,
    held: Vec<RecordBatch>,
    held_bytes: usize,
}

impl Buckets {
    /// `depth` is how often the rows have been dealt before. Each time takes another hash, and none is that of a table.
    pub fn new(schema: SchemaRef, keys: Vec<Arc<dyn PhysicalExpr>>, depth: u64, task: &TaskContext) -> Arc<Buckets> {
        let files = (0..BUCKETS).map(|_| Mutex::new(Some(Spilled::new(schema.clone(), task)))).collect();
        Arc::new(Buckets { files, schema, keys, seed: depth + 1 })
    }

    /// A further way in.
    pub fn dealer(self: &Arc<Self>) -> Dealer {
        Dealer { buckets: self.clone(), held: Vec::new(), held_bytes: 0 }
    }

    /// Takes out each bucket in order. Every dealer must have been flushed.
    pub fn take(&self) -> Vec<Spilled> {
        self.files.iter().filter_map(|file| file.lock().take()).collect()
    }
}

impl Dealer {
    /// Deals the rows of `batch`, now or later.
    pub fn push(&mut self, batch: RecordBatch) -> Result<()> {
        self.held_bytes += batch.get_array_memory_size();
        self.held.push(batch);
        if self.held_bytes >= DEALT_BYTES { self.flush() } else { Ok(()) }
    }

    /// Deals the rows that it holds.
    pub fn flush(&mut self) -> Result<()> {
        let Buckets { files, schema, keys, seed } = &*self.buckets;
        if self.held.is_empty() {
            return Ok(());
        }
        let batch = concat_batches(schema, &std::mem::take(&mut self.held))?;
        self.held_bytes = 0;
        let mut rows = vec![Vec::new(); BUCKETS];
        for (hash, row) in hash_rows(&evaluate_expressions_to_arrays(keys, &batch)?, *seed)?.into_iter().zip(0_u32..) {
            rows[(hash >> 32) as usize % BUCKETS].push(row);
        }
        for (rows, file) in rows.into_iter().zip(files).filter(|(rows, _)| !rows.is_empty()) {
            let part = take_record_batch(&batch, &UInt32Array::from(rows))?;
            file.lock().as_mut().expect("buckets are taken after the last row").write(&part)?;
        }
        Ok(())
    }
}
