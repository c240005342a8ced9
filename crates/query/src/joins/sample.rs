//! What the planner knows of a table: about how many rows it has, a few thousand of them, and from those how many distinct
//! values each column holds. The first join that needs a sample takes it, so there is nothing to run or to schedule.
//!
//! A small table is read whole. Of a large one, a short run of rows is read from each of a few places.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use datafusion::arrow::compute::{max, min};
use datafusion::arrow::datatypes::{Field as ArrowField, Int64Type, Schema};
use datafusion::common::hash_utils::{RandomState, create_hashes};
use freshet_types::row::Field;
use freshet_types::wire::Cursor;
use freshet_types::{KeyRange, SqlResult, Table, TableId};
use parking_lot::Mutex;

use crate::columns::{Builder, data_type};
use crate::error::Explained;
use crate::scan::StoredTable;

const RUNS: usize = 32;
const RUN_ROWS: usize = 64;
/// Outside its segments the store knows only bytes. So this many rows are counted, to learn how many it takes for each.
const COUNTED_ROWS_MAX: usize = 1 << 15;
const COUNTED_BYTES_MAX: usize = 8 << 20;
/// Longer text is cut, and any other long value is taken for NULL.
const VALUE_BYTES_MAX: usize = 128;
/// A table with more columns has shorter runs.
const VALUES_MAX: usize = 1 << 16;

/// A sample is taken again when its table has grown or shrunk by a quarter, or at this age.
const AGE_MAX: Duration = Duration::from_secs(300);

pub struct Sample {
    pub rows: RecordBatch,
    pub table_rows: f64,
    /// By the store's estimate, at the time.
    pub table_bytes: u64,
    /// For each column, in the whole table.
    pub distinct: Vec<f64>,
    table: Arc<Table>,
    taken: Instant,
}

pub struct Samples {
    kept: Mutex<HashMap<TableId, Arc<Sample>>>,
    bytes_max: usize,
}

impl Samples {
    pub fn new(bytes_max: usize) -> Samples {
        Samples { kept: Mutex::default(), bytes_max }
    }

    pub fn has(&self, stored: &StoredTable) -> bool {
        self.kept.lock().contains_key(&stored.table.id)
    }

    /// `bytes` is the table's size now. If the table cannot be read there is no sample, and its scan will say why.
    pub fn of(&self, stored: &StoredTable, bytes: u64) -> Option<Arc<Sample>> {
        let is_fresh = |sample: &&Arc<Sample>| {
            let is_alike =
                sample.table.columns == stored.table.columns && bytes.abs_diff(sample.table_bytes) <= bytes / 4;
            is_alike && sample.taken.elapsed() < AGE_MAX
        };
        if let Some(sample) = self.kept.lock().get(&stored.table.id).filter(is_fresh) {
            return Some(sample.clone());
        }
        // Wide rows may be read only with memory that has been reserved for them.
        if stored.row_bytes_max(&[KeyRange::default()]) > 0 {
            return None;
        }
        let (sample, mut kept) = (Arc::new(take(stored, bytes).ok()?), self.kept.lock());
        kept.insert(stored.table.id, sample.clone());
        let mut held: usize = kept.values().map(|sample| sample.rows.get_array_memory_size()).sum();
        while held > self.bytes_max
            && let Some(oldest) = kept.values().min_by_key(|sample| sample.taken).map(|sample| sample.table.id)
        {
            held -= kept.remove(&oldest).map_or(0, |sample| sample.rows.get_array_memory_size());
        }
        Some(sample)
    }
}

fn take(stored @ StoredTable { view, table }: &StoredTable, table_bytes: u64) -> SqlResult<Sample> {
    let rows_max = (RUNS * RUN_ROWS).min(VALUES_MAX / table.columns.len().max(1));
    let (table_rows, is_small) = count(stored, table_bytes)?;
    let places = if is_small { vec![KeyRange::default()] } else { view.split(table.id, &KeyRange::default(), RUNS) };
    let stride = if is_small { (table_rows as usize).div_ceil(rows_max).max(1) } else { 1 };
    let mut builders: Vec<_> = table.columns.iter().map(|column| Builder::new(column.ty, 0)).collect();
    // For each row that is taken, the number of its run.
    let mut runs = Vec::new();
    for (run, place) in places.iter().enumerate() {
        let (end, mut seen) = (runs.len() + (rows_max / places.len()).max(1), 0_usize);
        view.scan(table.id, place)?.feed(&mut |row| {
            // One row of each stride, and not the same one, lest the data have that period.
            if seen % stride == (seen / stride).wrapping_mul(0x9e37_79b9) / 0x100 % stride {
                let mut cursor = Cursor(row);
                for (column, builder) in table.columns.iter().zip(&mut builders) {
                    builder.push(shortened(column.read(&mut cursor)?))?;
                }
                runs.push(if is_small { runs.len() } else { run });
            }
            seen += 1;
            Ok(runs.len() < end)
        })?;
    }
    let mut arrays: Vec<_> = builders.into_iter().map(Builder::finish).collect();
    arrays.iter_mut().for_each(Array::shrink_to_fit);
    let mut distinct = arrays.iter().map(|array| distinct(array, &runs, table_rows)).collect::<SqlResult<Vec<_>>>()?;
    if let [key] = table.primary_key[..] {
        distinct[key] = table_rows.max(1.0);
    }
    let fields: Vec<_> = table.columns.iter().map(|it| ArrowField::new(&it.name, data_type(it.ty), true)).collect();
    let options = RecordBatchOptions::new().with_row_count(Some(runs.len()));
    let rows = RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), arrays, &options);
    let rows = rows.map_err(Into::into).explained()?;
    Ok(Sample { rows, table_rows, table_bytes, distinct, table: table.clone(), taken: Instant::now() })
}

/// The table's rows, and whether it is so small that they were all counted.
fn count(StoredTable { view, table }: &StoredTable, table_bytes: u64) -> SqlResult<(f64, bool)> {
    let (mut scan, mut rows, mut bytes) = (view.scan(table.id, &KeyRange::default())?, 0, 0);
    scan.in_bulk();
    while let Some((key, row)) = scan.next()? {
        if rows == COUNTED_ROWS_MAX || bytes >= COUNTED_BYTES_MAX {
            let counted = KeyRange { start: Vec::new(), end: Some(key.to_vec()) };
            // The estimate for so few rows may be far off, but no rows are compressed much more than this.
            let stored_bytes = view.estimate_bytes(table.id, &counted).max(bytes as u64 / 16).max(1);
            let row_bytes = view.estimate_row_bytes(table.id).unwrap_or(stored_bytes as f64 / rows as f64);
            return Ok(((table_bytes as f64 / row_bytes).max(rows as f64), false));
        }
        (rows, bytes) = (rows + 1, bytes + row.len());
    }
    Ok((rows as f64, true))
}

fn shortened(field: Field<'_>) -> Field<'_> {
    match field {
        Field::Text(text) if text.len() > VALUE_BYTES_MAX => {
            Field::Text(text[..VALUE_BYTES_MAX].utf8_chunks().next().map_or(&[], |whole| whole.valid().as_bytes()))
        }
        Field::Bytes(bytes) | Field::BigNumeric(bytes) if bytes.len() > VALUE_BYTES_MAX => Field::Null,
        field => field,
    }
}

/// By the estimator of Haas and Stokes, which goes by how many values were seen only once. Neighbouring rows often agree, as
/// the lines of an order do, so a value counts once for each run that has it.
fn distinct(values: &ArrayRef, runs: &[usize], table_rows: f64) -> SqlResult<f64> {
    let mut hashes = vec![0; values.len()];
    create_hashes([values], &RandomState::default(), &mut hashes).explained()?;
    let mut seen: Vec<_> =
        (0..values.len()).filter(|&row| values.is_valid(row)).map(|row| (hashes[row], runs[row])).collect();
    seen.sort_unstable();
    seen.dedup();
    let each_value = || seen.chunk_by(|a, b| a.0 == b.0);
    let [sightings, found, once] =
        [seen.len(), each_value().count(), each_value().filter(|runs| runs.len() == 1).count()]
            .map(|count| count as f64);
    let fraction_read = (values.len() as f64 / table_rows).min(1.0);
    let estimate = sightings * found / (sightings - once + once * fraction_read);
    let span =
        values.as_primitive_opt::<Int64Type>().and_then(|ints| Some(max(ints)?.abs_diff(min(ints)?) as f64 + 1.0));
    Ok(if seen.is_empty() { 1.0 } else { estimate.min(span.unwrap_or(f64::MAX)) })
}
