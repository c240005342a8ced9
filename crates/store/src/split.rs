//! Cuts a span into parts of about equal size, by bisecting its keys against the engine's estimates.
//! That works alike for many files, one file or a memtable.

use freshet_types::{Fault, KeyRange, TableId};

use crate::engine::{Access, Cursor, Engine};
use crate::layout::{self, Span, TABLE_BYTES};

/// Estimates are no finer than a few blocks.
const PART_BYTES_MIN: u64 = 32 << 10;
/// A border may be off by a part's size divided by this.
const PRECISION: u64 = 8;
const TAIL_BYTES_MAX: usize = 1 << 20;

/// The rows that begin the second and later parts, ascending. There are fewer than `parts`.
pub fn borders(engine: &dyn Engine, span: &Span, parts: usize) -> Result<Vec<Vec<u8>>, Fault> {
    let mut borders = Vec::new();
    if parts < 2 || span.is_empty() {
        return Ok(borders);
    }
    let Some(first) = first_row(engine, span)? else { return Ok(borders) };
    let Some(last) = row_at(&*at_end(engine, span).0)?.filter(|last| *last > first) else { return Ok(borders) };

    let line = Line::between(&first, &last);
    let bytes_before = |key: Vec<u8>| if key <= first { 0 } else { engine.span_bytes(&(first.clone()..key)) };
    let total = bytes_before(span.end.clone());
    let parts = (parts as u64).min(total / PART_BYTES_MIN);
    let mut low = line.point(&first);
    for part in 1..parts {
        let (wanted, mut high) = (total / parts * part, line.point(&last));
        while low < high {
            let middle = low.midpoint(high);
            match bytes_before(line.key(middle)) {
                bytes if bytes.abs_diff(wanted) <= total / parts / PRECISION => (low, high) = (middle, middle),
                bytes if bytes < wanted => low = middle + 1,
                _ => high = middle,
            }
        }
        let row = first_row(engine, &(line.key(low)..span.end.clone()))?;
        borders.extend(row.filter(|row| row > borders.last().unwrap_or(&first)));
    }
    Ok(borders)
}

/// At most `parts` consecutive ranges. If the engine cannot be read, the scan of the one part will say so.
pub fn ranges(engine: &dyn Engine, table: TableId, range: &KeyRange, parts: usize) -> Vec<KeyRange> {
    let borders = borders(engine, &layout::span(table, range), parts).unwrap_or_default();
    let keys = || borders.iter().map(|prefix| prefix[TABLE_BYTES..].to_vec());
    let starts = [range.start.clone()].into_iter().chain(keys());
    starts.zip(keys().map(Some).chain([range.end.clone()])).map(|(start, end)| KeyRange { start, end }).collect()
}

/// The span in consecutive pieces of about `bytes` each.
pub fn slices(engine: &dyn Engine, span: &Span, bytes: u64) -> Result<Vec<Span>, Fault> {
    let borders = borders(engine, span, engine.span_bytes(span).div_ceil(bytes) as usize)?;
    let starts = [&span.start].into_iter().chain(&borders);
    Ok(starts.zip(borders.iter().chain([&span.end])).map(|(start, end)| start.clone()..end.clone()).collect())
}

/// The row in which the span's last `entries` entries begin, or a later one if those are too much to step through.
/// `None` if they take in all of it.
pub fn tail(engine: &dyn Engine, span: &Span, entries: usize) -> Result<Option<Vec<u8>>, Fault> {
    let ((mut cursor, window), mut count, mut bytes) = (at_end(engine, span), 0, 0);
    while let Some((key, value)) = cursor.entry()?.filter(|(key, _)| layout::prefix_of(key) > &window.start[..]) {
        (count, bytes) = (count + 1, bytes + key.len() + value.len());
        if count >= entries || bytes >= TAIL_BYTES_MAX {
            return row_at(&*cursor);
        }
        cursor.step_back();
    }
    Ok(Some(window.start).filter(|start| *start > span.start))
}

fn first_row(engine: &dyn Engine, span: &Span) -> Result<Option<Vec<u8>>, Fault> {
    let end = engine.end_of_first_window(span);
    let mut cursor = engine.cursor(Access::Until(end.as_ref().unwrap_or(&span.end)));
    cursor.seek(&span.start);
    row_at(&*cursor)
}

/// A cursor at the span's last entry, and the part of the span in which it leaves out nothing.
fn at_end(engine: &dyn Engine, span: &Span) -> (Box<dyn Cursor>, Span) {
    let window = engine.start_of_last_window(span).unwrap_or_else(|| span.start.clone())..span.end.clone();
    let mut cursor = engine.cursor(Access::Back(&window));
    cursor.seek_last();
    (cursor, window)
}

fn row_at(cursor: &dyn Cursor) -> Result<Option<Vec<u8>>, Fault> {
    Ok(cursor.entry()?.map(|(key, _)| layout::prefix_of(key).to_vec()))
}

/// Keys as numbers: the sixteen bytes that follow a common prefix.
struct Line<'a> {
    prefix: &'a [u8],
}

impl Line<'_> {
    fn between<'a>(first: &'a [u8], last: &[u8]) -> Line<'a> {
        Line { prefix: &first[..first.iter().zip(last).take_while(|(a, b)| a == b).count()] }
    }

    fn point(&self, key: &[u8]) -> u128 {
        u128::from_be_bytes(std::array::from_fn(|index| key.get(self.prefix.len() + index).copied().unwrap_or(0)))
    }

    fn key(&self, point: u128) -> Vec<u8> {
        [self.prefix, &point.to_be_bytes()].concat()
    }
}
