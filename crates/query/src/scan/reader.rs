//! Reads one partition of a table into Arrow batches: [by column](super::by_column) if the store keeps it so, and otherwise
//! by decoding each row as far as the last column that the query needs.
//!
//! A scan yields its thread after every batch, which is where queries take turns and where a
//! cancelled one stops. Batches start small and double, so that a LIMIT reads little more than it needs.
//!
//! A zone that an earlier report has read, and no commit has written since, comes out of the cache instead.
//!
//! A partition that may hold a wide row reads each batch under its statement's [`RowReservation`].

use std::iter::Peekable;
use std::sync::Arc;
use std::{mem, vec};

use datafusion::arrow::array::{Array, RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::prelude::SessionConfig;
use freshet_sql::memory::{Claim, RowReservation};
use freshet_types::SqlResult;
use freshet_types::database::{Scan, Zone};
use freshet_types::wide::ORDINARY_ROW_BYTES_MAX;
use freshet_types::wire::Cursor;
use futures::stream;
use parking_lot::Mutex;

use super::by_column::{ByColumn, ColumnPlan};
use super::by_index::ByIndex;
use super::cached::CacheScan;
use super::key_set::RequiredKeys;
use super::origins::index_of;
use super::{StoredTable, ranges};
use crate::cache::Reading;
use crate::columns::{Builder, Decoded};
use crate::error::{Explained, external, out_of_memory};
use crate::pool::Pool;

const BATCH_ROWS_FIRST: usize = 128;
pub const BATCH_ROWS_MAX: usize = 4096;
/// Before the sieves.
const SIFTED_ROWS_MAX: usize = 4 * BATCH_ROWS_MAX;

/// A batch ends with the row that takes it past this.
const BATCH_BYTES_MAX: usize = 256 << 10;

/// Operators gather rows into batches of a set number. When that many rows weigh more than this, the
/// number is too high. No one batch of a scan counts for more than half, so a lone huge row is let by.
pub const GATHERED_BYTES_MAX: usize = 4 << 20;

/// How scans ask for their query to be started again with smaller batches.
#[derive(Default)]
pub struct BatchSizing(Mutex<Sizing>);

#[derive(Default)]
struct Sizing {
    settled: bool,
    wanted_rows: Option<usize>,
}

impl BatchSizing {
    /// Takes no more requests, and returns the one that there was.
    pub fn settle(&self) -> Option<usize> {
        let mut sizing = self.0.lock();
        sizing.settled = true;
        sizing.wanted_rows
    }

    fn request(&self, rows: usize) -> SqlResult<()> {
        let mut sizing = self.0.lock();
        if sizing.settled {
            return Ok(());
        }
        sizing.wanted_rows = Some(rows);
        Err(out_of_memory())
    }
}

/// Weighs the rows that an operator might gather into one batch.
pub struct BatchGauge {
    sizing: Arc<BatchSizing>,
    batch_rows: usize,
    rows: usize,
    bytes: usize,
}

impl BatchGauge {
    pub fn new(config: &SessionConfig) -> BatchGauge {
        let sizing = config.get_extension().unwrap_or_default();
        BatchGauge { sizing, batch_rows: config.batch_size(), rows: 0, bytes: 0 }
    }

    pub fn add(&mut self, rows: usize, bytes: usize) -> SqlResult<()> {
        if self.rows >= self.batch_rows {
            (self.rows, self.bytes) = (0, 0);
        }
        self.rows += rows;
        self.bytes += bytes.min(GATHERED_BYTES_MAX / 2);
        if self.bytes <= GATHERED_BYTES_MAX {
            return Ok(());
        }
        self.sizing.request((self.rows.min(self.batch_rows) / 4).max(1))
    }
}

/// What a scan is to read.
#[derive(Clone, Debug)]
pub struct ScanPlan {
    pub source: StoredTable,
    pub schema: SchemaRef,
    pub projection: Vec<usize>,
    pub partitions: Vec<Vec<Zone>>,
    /// Its zones are the table's own, and not mere ranges.
    pub is_zoned: bool,
    pub limit: Option<usize>,
    pub by_column: Option<ColumnPlan>,
    pub by_index: Option<Arc<ByIndex>>,
    pub required: Vec<RequiredKeys>,
    /// So many keys cost less to look up than the scan does.
    pub lookups_max: usize,
}

pub fn batches(plan: &ScanPlan, partition: usize, config: &SessionConfig) -> SendableRecordBatchStream {
    let decoded = plan.projection.iter().max().map_or(0, |last| last + 1);
    let zones = plan.partitions[partition].clone();
    let row_bytes_max = plan.source.row_bytes_max(&zones.iter().map(|zone| zone.range.clone()).collect::<Vec<_>>());
    let row_reservation = config.get_extension::<RowReservation>().filter(|_| row_bytes_max > 0);
    let reader = Reader {
        source: plan.source.clone(),
        schema: plan.schema.clone(),
        projection: plan.projection.clone(),
        outputs: (0..decoded).map(|index| plan.projection.iter().position(|&read| read == index)).collect(),
        zones: zones.into_iter().peekable(),
        is_zoned: plan.is_zoned,
        scan: None,
        cache_scan: None,
        by_column: plan.by_column.clone().map(|it| ByColumn::new(plan.source.clone(), plan.projection.clone(), it)),
        by_index: plan.by_index.clone().map(|by_index| (by_index, partition)),
        required: plan.required.clone(),
        lookups_max: plan.lookups_max,
        pool: config.get_extension().filter(|_| config.batch_size() == BATCH_ROWS_MAX),
        gauge: BatchGauge::new(config),
        batch_rows: BATCH_ROWS_FIRST,
        rows_left: plan.limit.unwrap_or(usize::MAX),
        wide: row_reservation.map(|row_reservation| (row_reservation, row_bytes_max)),
        carried: None,
    };
    let batches = stream::try_unfold(reader, async |mut reader| {
        reader.narrow().await.map_err(external)?;
        loop {
            tokio::task::yield_now().await;
            match reader.next().await.map_err(external)? {
                Some(batch) if batch.num_rows() == 0 => {}
                batch => return Ok(batch.map(|batch| (batch, reader))),
            }
        }
    });
    Box::pin(RecordBatchStreamAdapter::new(plan.schema.clone(), batches))
}

struct Reader {
    source: StoredTable,
    schema: SchemaRef,
    projection: Vec<usize>,
    /// For each of the table's leading columns, its place in the batch.
    outputs: Vec<Option<usize>>,
    zones: Peekable<vec::IntoIter<Zone>>,
    is_zoned: bool,
    scan: Option<Box<dyn Scan>>,
    cache_scan: Option<CacheScan>,
    by_column: Option<ByColumn>,
    /// With the number of its partition. It has these two until the first batch.
    by_index: Option<(Arc<ByIndex>, usize)>,
    required: Vec<RequiredKeys>,
    lookups_max: usize,
    /// Unless the query wants smaller batches than the cache has.
    pool: Option<Arc<Pool>>,
    gauge: BatchGauge,
    batch_rows: usize,
    rows_left: usize,
    /// If it may meet a wide row, with the most that one may weigh.
    wide: Option<(Arc<RowReservation>, usize)>,
    /// The claim for a wide value, and for how many more rows an operator may still be gathering that.
    carried: Option<(Arc<Claim>, usize)>,
}

impl Reader {
    /// Before the first batch, waits for the keys of its joins, and chooses how to find its rows.
    async fn narrow(&mut self) -> SqlResult<()> {
        let mut listed = Vec::new();
        for required in mem::take(&mut self.required) {
            let Some(keys) = required.keys.wait().await.clone() else { continue };
            let (table, index) = (&self.source.table, index_of(&required.value).map(|column| self.projection[column]));
            // An index may find some rows of other keys too, which must not be taken for whole groups.
            listed.extend(index.zip(keys.listed.clone()).filter(|_| !required.is_grouped));
            let few = match index.filter(|index| table.primary_key.first() == Some(index)).zip(keys.listed.as_ref()) {
                Some((index, listed)) => ranges::key_prefixes(listed, table.columns[index].ty),
                None => keys.bounds.is_empty().then(Default::default),
            };
            if let Some(few) = few.filter(|few| few.len() <= self.lookups_max) {
                let ranges = self.zones.by_ref().flat_map(|zone| ranges::beginning_with(&few, zone.range));
                self.zones = Vec::from_iter(ranges.map(Zone::from)).into_iter().peekable();
                (self.is_zoned, self.by_index) = (false, None);
                self.by_column.iter_mut().for_each(ByColumn::expect_small_ranges);
            } else if let Some(by_column) = &mut self.by_column {
                by_column.require(&required, keys);
            }
        }
        if let Some((by_index, partition)) = self.by_index.take()
            && let Some(rows) = by_index.scan(partition, &listed).await?
        {
            (self.scan, self.by_column, self.zones) = (Some(rows), None, Vec::new().into_iter().peekable());
        }
        Ok(())
    }

    async fn next(&mut self) -> SqlResult<Option<RecordBatch>> {
        let Some((row_reservation, row_bytes_max)) = self.wide.clone() else { return self.read_batch() };
        self.carried.take_if(|(_, rows)| *rows == 0);
        let (claim, _permit) = row_reservation.room_for(row_bytes_max).await?;
        let batch = self.read_batch()?;
        self.scan.iter_mut().for_each(|scan| scan.rest());
        let Some(batch) = batch else {
            self.carried.take().into_iter().for_each(|(claim, _)| row_reservation.keep_to_the_end(claim));
            return Ok(None);
        };
        if batch.get_array_memory_size() > 2 * BATCH_BYTES_MAX + ORDINARY_ROW_BYTES_MAX {
            self.carried = Some((claim, self.gauge.batch_rows));
        }
        self.carried.iter_mut().for_each(|(_, rows)| *rows = rows.saturating_sub(batch.num_rows()));
        Ok(Some(batch))
    }

    fn read_batch(&mut self) -> SqlResult<Option<RecordBatch>> {
        let Some(Decoded { rows, bytes, arrays }) = self.next_rows()? else { return Ok(None) };
        if rows == 0 {
            return Ok(Some(RecordBatch::new_empty(self.schema.clone())));
        }
        self.rows_left -= rows;
        self.batch_rows = self.batch_rows.max(2 * rows);
        self.gauge.add(rows, bytes)?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let batch = RecordBatch::try_new_with_options(self.schema.clone(), arrays, &options);
        batch.map(Some).map_err(Into::into).explained()
    }

    fn next_rows(&mut self) -> SqlResult<Option<Decoded>> {
        if let Some(by_column) = &mut self.by_column {
            // A query that has asked for small batches gets none that is larger.
            let wanted = self.gauge.batch_rows;
            let rows_max = if wanted < BATCH_ROWS_MAX { wanted } else { SIFTED_ROWS_MAX };
            loop {
                match (by_column.next(wanted, rows_max)?, self.zones.peek()) {
                    (None, Some(zone)) => by_column.begin(&zone.range),
                    (batch, _) => return Ok(batch),
                }
                self.zones.next();
            }
        }
        while self.rows_left > 0 {
            let batch = match &mut self.cache_scan {
                Some(CacheScan::Hit(hit)) => hit.next(),
                _ => self.decode()?,
            };
            if let Some(batch) = batch {
                self.cache_scan.take_if(|cache_scan| !cache_scan.note(&batch));
                return Ok(Some(batch));
            }
            if let Some(CacheScan::Miss(miss)) = self.cache_scan.take() {
                miss.finish();
            }
            let Some(Zone { range, version }) = self.zones.next() else { break };
            let cached = self.pool.as_ref().zip(version);
            let readings = || self.projection.iter().map(|&index| Reading::of(&self.source.table, index)).collect();
            self.cache_scan = cached.and_then(|(pool, version)| CacheScan::begin(pool, version, readings()));
            if !matches!(self.cache_scan, Some(CacheScan::Hit(_))) {
                self.scan = Some(self.source.view.scan(self.source.table.id, &range)?);
                self.scan.iter_mut().filter(|_| self.is_zoned).for_each(|scan| scan.in_bulk());
            }
        }
        Ok(None)
    }

    /// The scan's next rows. A batch may gather many ranges, but ends with a zone, which is kept by itself.
    fn decode(&mut self) -> SqlResult<Option<Decoded>> {
        let (StoredTable { view, table }, Some(_)) = (&self.source, &self.scan) else { return Ok(None) };
        let wanted = self.batch_rows.min(self.gauge.batch_rows).min(self.rows_left);
        let mut builders: Vec<_> =
            self.projection.iter().map(|&index| Builder::new(table.columns[index].ty, wanted)).collect();
        let (mut rows, mut bytes) = (0, 0);
        let mut take = |row: &[u8]| {
            let mut cursor = Cursor(row);
            for (column, output) in table.columns.iter().zip(&self.outputs) {
                let field = column.read(&mut cursor)?;
                if let Some(output) = output {
                    bytes += builders[*output].push(field)?;
                }
            }
            rows += 1;
            Ok(rows < wanted && bytes < BATCH_BYTES_MAX)
        };
        while let Some(scan) = &mut self.scan
            && scan.feed(&mut take)?
        {
            let next = self.zones.next_if(|_| !self.is_zoned);
            self.scan = next.map(|zone| view.scan(table.id, &zone.range)).transpose()?;
        }
        let mut arrays: Vec<_> = builders.into_iter().map(Builder::finish).collect();
        // Operators that keep a batch are charged for its capacity.
        arrays.iter_mut().for_each(Array::shrink_to_fit);
        Ok((rows > 0).then_some(Decoded { rows, bytes, arrays }))
    }
}
