//! Reads a table that the store keeps by column. Each batch goes through the [sieves](super::sieve), and only what is left
//! of it is read from the other columns. Nothing is cached: decoding a column costs about as much as copying it.

use std::sync::Arc;
use std::time::Instant;

use datafusion::arrow::array::{Array, ArrayRef, BooleanArray};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::filter;
use datafusion::arrow::datatypes::DataType;
use freshet_types::columnar::{ColumnScan, Wanted};
use freshet_types::{Column, KeyRange, SqlResult};

use super::StoredTable;
use super::arrays::Read;
use super::key_set::{KeySet, RequiredKeys};
use super::leaders::Leaders;
use super::origins::index_of;
use super::sieve::{Sieve, Test};
use crate::columns::{Decoded, data_type};
use crate::error::Explained;

/// Batches start small, for a query that wants a few rows.
const ROWS_FIRST: usize = 1024;

#[derive(Clone, Debug)]
pub struct ColumnPlan {
    pub wanted: Wanted,
    pub sieves: Vec<Sieve>,
    /// The place of a column that is the first key of an `ORDER BY … LIMIT`, and is never NULL where that comes first.
    pub ranked: Option<(usize, Arc<Leaders>)>,
}

pub struct ByColumn {
    source: StoredTable,
    projection: Vec<usize>,
    wanted: Wanted,
    sieves: Vec<Sieve>,
    ranked: Option<(usize, Arc<Leaders>)>,
    scan: Option<Box<dyn ColumnScan>>,
    /// How many rows to ask the store for, so that about a batch of them is left.
    rows_asked: usize,
}

/// The rows in hand.
struct Batch<'a> {
    scan: &'a mut dyn ColumnScan,
    rows: usize,
    /// Each with its place in a stored row, and its values if they have been read.
    columns: Vec<(&'a Column, usize, Option<ArrayRef>)>,
}

impl ByColumn {
    pub fn new(
        source: StoredTable,
        projection: Vec<usize>,
        ColumnPlan { wanted, sieves, ranked }: ColumnPlan,
    ) -> ByColumn {
        ByColumn { source, projection, wanted, sieves, ranked, scan: None, rows_asked: ROWS_FIRST }
    }

    pub fn require(&mut self, required: &RequiredKeys, keys: Arc<KeySet>) {
        let is_integer =
            |&column: &usize| data_type(self.source.table.columns[self.projection[column]].ty) == DataType::Int64;
        let column = index_of(&required.value).filter(is_integer);
        self.wanted.bounds.extend(column.map(|column| (self.wanted.places[column], keys.bounds.clone())));
        self.sieves.push(Sieve::of_value(&required.value, Test::Among(keys), required.is_grouped));
    }

    /// A few keys are found soonest in key order.
    pub fn expect_small_ranges(&mut self) {
        self.wanted.in_any_order = false;
    }

    pub fn begin(&mut self, range: &KeyRange) {
        let mut wanted = self.wanted.clone();
        wanted.bounds.extend(self.ranked.as_ref().and_then(|(place, leaders)| Some((*place, leaders.integers()?))));
        self.scan = Some(self.source.view.scan_columns(self.source.table.id, range, &wanted));
    }

    /// About `rows_wanted` rows of the range, at most `rows_max`, and maybe none. `None` at its end.
    pub fn next(&mut self, rows_wanted: usize, rows_max: usize) -> SqlResult<Option<Decoded>> {
        let Some(scan) = &mut self.scan else { return Ok(None) };
        let Some(given) = scan.advance(self.rows_asked.min(rows_max))? else {
            self.scan = None;
            return Ok(None);
        };
        let places = self.projection.iter().zip(&self.wanted.places);
        let columns = places.map(|(&index, &place)| (&self.source.table.columns[index], place, None)).collect();
        let mut batch = Batch { scan: &mut **scan, rows: given, columns };
        self.sieves.sort_by(|a, b| a.cost.total_cmp(&b.cost));
        for sieve in &mut self.sieves {
            if batch.rows > 0 && !sieve.is_resting() {
                batch.sift(sieve)?;
            }
        }
        let rows = batch.rows;
        self.rows_asked = (2 * self.rows_asked).min(rows_wanted * given.max(1) / rows.max(1)).max(1);
        let arrays = (0..if rows > 0 { self.projection.len() } else { 0 }).map(|column| batch.array(column));
        let arrays = arrays.collect::<SqlResult<Vec<_>>>()?;
        Ok(Some(Decoded { rows, bytes: arrays.iter().map(|array| array.get_buffer_memory_size()).sum(), arrays }))
    }
}

impl Batch<'_> {
    fn read(&mut self, column: usize) -> SqlResult<Read> {
        match &mut self.columns[column] {
            (_, _, Some(array)) => Ok(Read::Plain(array.clone())),
            (column, place, unread) => {
                let read = Read::new(self.scan.read(*place)?, column)?;
                if let Read::Plain(array) = &read {
                    *unread = Some(array.clone());
                }
                Ok(read)
            }
        }
    }

    fn array(&mut self, column: usize) -> SqlResult<ArrayRef> {
        let array = self.read(column)?.into_array()?;
        Ok(self.columns[column].2.insert(array).clone())
    }

    fn sift(&mut self, sieve: &mut Sieve) -> SqlResult<()> {
        let began = Instant::now();
        let passed = match sieve.columns[..] {
            [only] if sieve.tests_values_alone() => match self.read(only)? {
                Read::Plain(array) => sieve.test(vec![array]),
                Read::Coded { entries, codes } => sieve.test(vec![entries]).map(|passed| {
                    let passed = Vec::from_iter(&passed);
                    BooleanBuffer::collect_bool(codes.len(), |row| passed[codes[row] as usize])
                }),
            },
            _ => sieve.test(sieve.columns.iter().map(|&column| self.array(column)).collect::<SqlResult<_>>()?),
        };
        let count = passed.as_ref().map_or(self.rows, BooleanBuffer::count_set_bits);
        let has_paid = sieve.has_paid(count, self.rows, began.elapsed());
        let Some(passed) = passed.filter(|_| has_paid) else { return Ok(()) };
        let mut rows = Vec::with_capacity(count);
        rows.extend(passed.set_indices_u32());
        self.scan.keep(&rows);
        self.rows = count;
        let passed = BooleanArray::new(passed, None);
        for array in self.columns.iter_mut().filter_map(|(_, _, array)| array.as_mut()) {
            *array = filter(array, &passed).map_err(Into::into).explained()?;
        }
        Ok(())
    }
}
