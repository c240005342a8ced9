//! The rows of one batch: which version of which source each is. Those that are in no segment's columns are held whole.

use std::mem::{replace, take};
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
use crate::snapshot::marks::{ImageBuilder, Refused};
use crate::snapshot::scan::Repeats;

/// In place of a source's index.
const HELD: u32 = u32::MAX;
/// If spans are shorter than this, it is cheaper to read each source at once, and to put the values in order afterwards.
const SPAN_ROWS_MIN: usize = 16;

pub struct Batch {
    pub snapshot: Snapshot,
    pub table: TableId,
    rows_max: usize,
    held_bytes_max: usize,
    /// For each row, its number in its source, or its index in `held`.
    numbers: Vec<u32>,
    spans: Vec<Span>,
    /// Where each held row is in `held_bytes`. Its key is between it and the row before.
    held: Vec<Range<usize>>,
    held_bytes: Vec<u8>,
    grouped: Option<Grouped>,
    /// What did not fit of the last row that was looked up. The next batch begins with it.
    repeats: Repeats,
    /// Only while rows are being picked.
    versions: Option<VersionCursor>,
}

/// Rows that follow one another and have one source. It begins where the one before it ends.
#[derive(Clone, Copy)]
struct Span {
    source: u32,
    end: u32,
}

/// The same rows, with one span for each source.
struct Grouped {
    numbers: Vec<u32>,
    spans: Vec<Span>,
    /// For each row of the batch, where it is among these.
    order: Vec<u32>,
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
            grouped: None,
            repeats: Repeats::default(),
            versions: None,
        }
    }

    pub fn begin(&mut self, rows_max: usize, held_bytes_max: usize) {
        (self.rows_max, self.held_bytes_max) = (rows_max, held_bytes_max);
        self.numbers.clear();
        self.spans.clear();
        self.grouped = None;
        self.held.clear();
        self.held_bytes.clear();
        self.hold_repeats();
    }

    /// Whether some of a row's occurrences are left for the next batch.
    pub fn has_repeats(&self) -> bool {
        self.repeats.times > 0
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
            Op::Insert | Op::Update | Op::Copied => self.hold(delta.key(version), delta.row(version)),
            Op::Delete => {}
            _ => self.look_up(delta.key(version))?,
        }
        Ok(())
    }

    /// For a row that cannot be had from one version's columns. It is read as any other reader would read it.
    pub fn look_up(&mut self, key: &[u8]) -> Result<(), Fault> {
        let versions = self.versions.get_or_insert_with(|| self.snapshot.read(Access::PassingRow));
        let (row, times) =
            self.snapshot.rows_through(versions, &mut Target::new(self.table, key, Default::default()))?;
        self.repeats = Repeats { key: key.to_vec(), row, times };
        self.hold_repeats();
        Ok(())
    }

    fn hold_repeats(&mut self) {
        let mut repeats = take(&mut self.repeats);
        while repeats.times > 0 && self.room() > 0 {
            self.hold(&repeats.key, &repeats.row);
            repeats.times -= 1;
        }
        self.repeats = repeats;
    }

    fn hold(&mut self, key: &[u8], row: &[u8]) {
        self.held_bytes.extend_from_slice(key);
        let index = self.held.len() as u32;
        self.held.push(self.held_bytes.len()..self.held_bytes.len() + row.len());
        self.held_bytes.extend_from_slice(row);
        self.add(HELD, index..index + 1);
    }

    /// Tells `builder` where each of the batch's rows is.
    pub fn show_to(&self, builder: &mut ImageBuilder, sources: &[Source]) -> Result<(), Refused> {
        for (source, rows) in with_rows(&self.spans).filter(|&(source, _)| source != HELD) {
            builder.show(&sources[source as usize].piece, &self.numbers[rows]);
        }
        let mut key_start = 0;
        self.held.iter().try_for_each(|row| {
            builder.hold(&self.held_bytes[replace(&mut key_start, row.end)..row.start], &self.held_bytes[row.clone()])
        })
    }

    pub fn keep(&mut self, rows: &[u32]) {
        for (kept, &row) in rows.iter().enumerate() {
            self.numbers[kept] = self.numbers[row as usize];
        }
        self.numbers.truncate(rows.len());
        self.grouped = None;
        let (mut start, mut kept, mut spans) = (0, 0, 0);
        for index in 0..self.spans.len() {
            let Span { source, end } = self.spans[index];
            // A span has no more rows to keep than it has rows.
            let candidates = &rows[kept..rows.len().min(kept + (end - start) as usize)];
            let count = candidates.partition_point(|&row| row < end);
            (start, kept) = (end, kept + count);
            if count > 0 {
                spans += usize::from(spans == 0 || self.spans[spans - 1].source != source);
                self.spans[spans - 1] = Span { source, end: kept as u32 };
            }
        }
        self.spans.truncate(spans);
    }

    pub fn read(&mut self, sources: &mut [Source], place: usize) -> Result<Values, Fault> {
        if self.grouped.is_none() && self.spans.len() * SPAN_ROWS_MIN > self.numbers.len() {
            self.grouped = Some(self.group(sources.len()));
        }
        let (numbers, spans) =
            self.grouped.as_ref().map_or((&self.numbers, &self.spans), |it| (&it.numbers, &it.spans));
        let mut segments = spans.iter().map(|span| span.source).filter(|&source| source != HELD);
        let mut values = match segments.next() {
            Some(only) if segments.all(|source| source == only) => sources[only as usize].columns.own_values(place),
            _ => Values::default(),
        };
        values.rows_expected = numbers.len();
        for (source, rows) in with_rows(spans) {
            if source != HELD {
                sources[source as usize].columns.read(place, &numbers[rows], &mut values)?;
                continue;
            }
            for &index in &numbers[rows] {
                values.push(Cell::at(&self.held_bytes[self.held[index as usize].clone()], place)?);
            }
        }
        Ok(match &self.grouped {
            Some(grouped) => values.finish().reordered(&grouped.order),
            None => values.finish(),
        })
    }

    fn group(&self, sources: usize) -> Grouped {
        // The held rows come last.
        let (group_of, mut next) = (|source: u32| sources.min(source as usize), vec![0; sources + 1]);
        with_rows(&self.spans).for_each(|(source, rows)| next[group_of(source)] += rows.len() as u32);
        let (mut spans, mut end) = (Vec::new(), 0);
        for (source, next) in (0..sources as u32).chain([HELD]).zip(&mut next) {
            let count = replace(next, end);
            end += count;
            spans.extend((count > 0).then_some(Span { source, end }));
        }
        let (mut numbers, mut order) = (vec![0; self.numbers.len()], Vec::with_capacity(self.numbers.len()));
        for (source, rows) in with_rows(&self.spans) {
            let next = &mut next[group_of(source)];
            for &number in &self.numbers[rows] {
                numbers[*next as usize] = number;
                order.push(*next);
                *next += 1;
            }
        }
        Grouped { numbers, spans, order }
    }
}

/// Each span's source, and its rows.
fn with_rows(spans: &[Span]) -> impl Iterator<Item = (u32, Range<usize>)> {
    spans.iter().scan(0, |start, span| Some((span.source, replace(start, span.end as usize)..span.end as usize)))
}
