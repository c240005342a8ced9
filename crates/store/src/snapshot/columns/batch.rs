//! The rows of one batch: which version of which source each is. Those that are in no segment's columns are held whole.

use std::ops::Range;

use freshet_types::cell::Cell;
use freshet_types::columnar::Values;
use freshet_types::{Fault, Op, TableId};

use super::delta::{Delta, DeltaVersion};
use super::source::Source;
use crate::engine::Access;
use crate::layout::Target;
use crate::shared::VersionCursor;
use crate::snapshot::Snapshot;

/// In place of a source's index.
const HELD: u32 = u32::MAX;

pub struct Batch {
    pub snapshot: Snapshot,
    pub table: TableId,
    rows_max: usize,
    held_bytes_max: usize,
    /// For each row, its number in its source, or its index in `held`.
    numbers: Vec<u32>,
    spans: Vec<Span>,
    held: Vec<Range<usize>>,
    held_bytes: Vec<u8>,
    /// Only while rows are being picked.
    versions: Option<VersionCursor>,
}

/// Rows that follow one another and have one source. It begins where the one before it ends.
struct Span {
    source: u32,
    end: u32,
}

impl Batch {
    pub fn new(snapshot: Snapshot, table: TableId) -> Batch {
        Batch {
            snapshot,
            table,
            rows_max: 0,
            held_bytes_max: 0,
            numbers: Vec::new(),
            spans: Vec::new(),
            held: Vec::new(),
            held_bytes: Vec::new(),
            versions: None,
        }
    }

    pub fn begin(&mut self, rows_max: usize, held_bytes_max: usize) {
        (self.rows_max, self.held_bytes_max) = (rows_max, held_bytes_max);
        self.numbers.clear();
        self.spans.clear();
        self.held.clear();
        self.held_bytes.clear();
    }

    /// Returns how many rows it has.
    pub fn finish(&mut self) -> usize {
        self.versions = None;
        self.numbers.len()
    }

    /// How many more rows it can take.
    #[inline]
    pub fn room(&self) -> usize {
        if self.held_bytes.len() < self.held_bytes_max { self.rows_max - self.numbers.len() } else { 0 }
    }

    #[inline]
    pub fn add(&mut self, source: u32, numbers: Range<u32>) {
        self.numbers.extend(numbers);
        let end = self.numbers.len() as u32;
        match self.spans.last_mut() {
            Some(last) if last.source == source => last.end = end,
            _ => self.spans.push(Span { source, end }),
        }
    }

    /// For a version of the delta that no other hides.
    pub fn add_from_delta(&mut self, delta: &Delta, version: &DeltaVersion) -> Result<(), Fault> {
        match version.op {
            Op::Insert | Op::Update | Op::Copied => self.hold(delta.row(version)),
            Op::Delete => {}
            _ => self.look_up(delta.key(version))?,
        }
        Ok(())
    }

    /// For a row that cannot be had from one version's columns. It is read as any other reader would read it.
    pub fn look_up(&mut self, key: &[u8]) -> Result<(), Fault> {
        let versions = self.versions.get_or_insert_with(|| self.snapshot.read(Access::PassingRow));
        let row = self.snapshot.row_through(versions, &mut Target::new(self.table, key, Default::default()))?;
        row.inspect(|row| self.hold(row));
        Ok(())
    }

    fn hold(&mut self, row: &[u8]) {
        let index = self.held.len() as u32;
        self.held.push(self.held_bytes.len()..self.held_bytes.len() + row.len());
        self.held_bytes.extend_from_slice(row);
        self.add(HELD, index..index + 1);
    }

    pub fn keep(&mut self, rows: &[u32]) {
        for (kept, &row) in rows.iter().enumerate() {
            self.numbers[kept] = self.numbers[row as usize];
        }
        self.numbers.truncate(rows.len());
        let mut kept = 0;
        self.spans.retain_mut(|span| {
            // A span has no more rows to keep than it has rows.
            let rest = &rows[kept..rows.len().min(span.end as usize)];
            let count = rest.partition_point(|&row| row < span.end);
            kept += count;
            span.end = kept as u32;
            count > 0
        });
    }

    pub fn read(&self, sources: &mut [Source], place: usize) -> Result<Values, Fault> {
        let mut segments = self.spans.iter().map(|span| span.source).filter(|&source| source != HELD);
        let mut values = match segments.next() {
            Some(only) if segments.all(|source| source == only) => sources[only as usize].columns.own_values(place),
            _ => Values::default(),
        };
        values.rows_expected = self.numbers.len();
        let mut start = 0;
        for &Span { source, end } in &self.spans {
            let numbers = &self.numbers[start..end as usize];
            start = end as usize;
            if source != HELD {
                sources[source as usize].columns.read(place, numbers, &mut values)?;
                continue;
            }
            for &index in numbers {
                values.push(Cell::at(&self.held_bytes[self.held[index as usize].clone()], place)?);
            }
        }
        Ok(values.finish())
    }
}
