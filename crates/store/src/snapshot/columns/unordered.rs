//! A snapshot's rows by column, in any order. For each region of the table's [marks](crate::snapshot::marks), it reads the unmarked
//! versions of one segment after another, and then the held rows. A region that has no image is read in key order.

use std::ops::Range;
use std::sync::Arc;

use freshet_segments::Columns;
use freshet_types::cell::Cell;
use freshet_types::columnar::{ColumnScan, Values, Wanted};
use freshet_types::{Fault, KeyRange, SqlResult, TableId};

use super::source::{is_unwanted, string_bytes};
use super::{AHEAD_BYTES_MAX, BATCH_BYTES_MAX, SnapshotColumns, batch_rows_max};
use crate::segments::Piece;
use crate::snapshot::Snapshot;
use crate::snapshot::marks::{HeldRows, Image, Shown, TableMarks};

/// Scanning so many held rows loses as much as scanning one row of the engine.
const HELD_ROWS_FOR_ONE_SCANNED: usize = 8;

pub struct UnorderedColumns {
    snapshot: Snapshot,
    table: TableId,
    range: KeyRange,
    wanted: Wanted,
    marks: Arc<TableMarks>,
    /// Those that have not been begun.
    regions: Range<usize>,
    region: Option<OpenRegion>,
    reading: Reading,
    /// Of the batch, unless it is read in key order.
    numbers: Vec<u32>,
}

struct OpenRegion {
    image: Arc<Image>,
    /// The scan's borders, where they fall within the region.
    start: Option<Vec<u8>>,
    end: Option<Vec<u8>>,
    /// How many of the image's pieces, and then of its held rows, have been begun.
    begun: usize,
}

enum Reading {
    Nothing,
    Marked { holder: Holder, shown: Shown, rest: Range<u32> },
    InKeyOrder(Box<SnapshotColumns>),
}

enum Holder {
    Segment { columns: Box<Columns>, row_bytes: usize },
    Memory(Arc<HeldRows>),
}

impl UnorderedColumns {
    pub fn new(snapshot: Snapshot, table: TableId, range: KeyRange, wanted: Wanted) -> UnorderedColumns {
        let marks = snapshot.shared.visibility.marks.get_or_cut(&snapshot, &snapshot.shared.engine.manifest, table);
        marks.want(&wanted.places);
        let (regions, reading) = (if range.is_empty() { 0..0 } else { marks.overlapping(&range) }, Reading::Nothing);
        UnorderedColumns { snapshot, table, range, wanted, marks, regions, region: None, reading, numbers: Vec::new() }
    }

    /// Returns false at the end of the scan.
    fn begin_next(&mut self) -> Result<bool, Fault> {
        self.reading = Reading::Nothing;
        if let Some(region) = &mut self.region {
            while let Some((piece, shown)) = region.image.pieces.get(region.begun) {
                region.begun += 1;
                let columns = Box::new(piece.segment.columns(AHEAD_BYTES_MAX)?);
                let rest = if is_unwanted(&columns, &self.wanted) { 0..0 } else { region.numbers_in(piece, shown)? };
                if !rest.is_empty() {
                    let holder = Holder::Segment { row_bytes: string_bytes(&columns, &self.wanted), columns };
                    self.reading = Reading::Marked { holder, shown: shown.clone(), rest };
                    return Ok(true);
                }
            }
            if let Some((held, shown)) = region.image.held.get(region.begun - region.image.pieces.len()) {
                region.begun += 1;
                let below = |key: &Vec<u8>| held.rows.count_below(key);
                let rest = region.start.as_ref().map_or(0, below)..region.end.as_ref().map_or(held.rows.count(), below);
                self.snapshot.note_rows_scanned(self.table, rest.len().div_ceil(HELD_ROWS_FOR_ONE_SCANNED) as u64);
                self.reading = Reading::Marked { holder: Holder::Memory(held.clone()), shown: shown.clone(), rest };
                return Ok(true);
            }
        }
        self.region = None;
        Ok(self.regions.next().inspect(|&index| self.begin_region(index)).is_some())
    }

    fn begin_region(&mut self, index: usize) {
        let region = self.marks.region(index);
        let start = Some(&self.range.start).filter(|start| **start > region.range.start).cloned();
        let end = self.range.end.clone().filter(|end| region.range.contains(end));
        match region.image(&self.marks, &self.snapshot, &self.wanted) {
            Some(image) => self.region = Some(OpenRegion { image, start, end, begun: 0 }),
            None => {
                let whole = region.range.clone();
                let range = KeyRange { start: start.unwrap_or(whole.start), end: end.or(whole.end) };
                let scan = SnapshotColumns::new(self.snapshot.clone(), self.table, range, self.wanted.clone());
                self.reading = Reading::InKeyOrder(Box::new(scan));
            }
        }
    }
}

impl OpenRegion {
    /// The numbers of the piece's versions that are in both the region and the scan.
    fn numbers_in(&self, piece: &Piece, shown: &Shown) -> Result<Range<u32>, Fault> {
        let (mut heads, Range { start, end }) = (piece.segment.sharing_cursor(), shown.numbers.clone());
        let mut below =
            |key: &Option<Vec<u8>>, otherwise| key.as_ref().map_or(Ok(otherwise), |it| heads.count_below(it));
        Ok(below(&self.start, start)?.max(start)..below(&self.end, end)?.min(end))
    }
}

impl ColumnScan for UnorderedColumns {
    fn advance(&mut self, rows_max: usize) -> SqlResult<Option<usize>> {
        self.numbers.clear();
        let is_done = match &mut self.reading {
            Reading::Nothing => true,
            Reading::Marked { rest, .. } => Range::is_empty(rest),
            Reading::InKeyOrder(scan) => match scan.advance(rows_max)? {
                Some(rows) => return Ok(Some(rows)),
                None => true,
            },
        };
        if is_done {
            let has_more = self.begin_next();
            if !self.snapshot.shared.engine.manifest.damage.note(has_more)? {
                return Ok(None);
            }
        }
        if let Reading::Marked { holder, shown, rest } = &mut self.reading {
            let count = match holder {
                Holder::Segment { row_bytes, .. } => batch_rows_max(&self.wanted, *row_bytes, rows_max).min(rest.len()),
                Holder::Memory(held) => {
                    let mut bytes = 0;
                    let fits = |&number: &u32| {
                        let before = bytes;
                        bytes += held.rows.get(number).1.len();
                        before < BATCH_BYTES_MAX
                    };
                    rest.clone().take(batch_rows_max(&self.wanted, 0, rows_max)).take_while(fits).count()
                }
            };
            shown.list(rest.start..rest.start + count as u32, &mut self.numbers);
            rest.start += count as u32;
        }
        Ok(Some(self.numbers.len()))
    }

    fn keep(&mut self, rows: &[u32]) {
        if let Reading::InKeyOrder(scan) = &mut self.reading {
            return scan.keep(rows);
        }
        for (kept, &row) in rows.iter().enumerate() {
            self.numbers[kept] = self.numbers[row as usize];
        }
        self.numbers.truncate(rows.len());
    }

    fn read(&mut self, place: usize) -> SqlResult<Values> {
        assert!(self.wanted.places.contains(&place), "held rows have only the places that are wanted");
        let mut values = Values { rows_expected: self.numbers.len(), ..Values::default() };
        match &mut self.reading {
            Reading::Nothing => {}
            Reading::InKeyOrder(scan) => return scan.read(place),
            Reading::Marked { holder: Holder::Segment { columns, .. }, .. } => {
                values = Values { rows_expected: self.numbers.len(), ..columns.own_values(place) };
                self.snapshot.shared.engine.manifest.damage.note(columns.read(place, &self.numbers, &mut values))?;
            }
            Reading::Marked { holder: Holder::Memory(held), .. } => {
                for &number in &self.numbers {
                    values.push(Cell::at(held.rows.get(number).1, place).map_err(Fault::from)?);
                }
            }
        }
        Ok(values.finish())
    }
}
