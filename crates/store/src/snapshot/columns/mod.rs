//! A snapshot's rows in key order, by column.
//!
//! A scan goes through its range in *stretches*, in each of which the same segments lie over one another. From keys and
//! positions alone it picks the version that shows of each row. Columns are then read under those picks.
//!
//! ```text
//! engine               5@990                            the delta: what the engine shows, read row by row
//! segment B       3@420   6@430 (deleted)
//! segment A   1@110 ... 3@130 ... 9@190
//! picks       A 1-2, B 3, A 4, delta 5, A 7-9
//! ```
//!
//! Usually one segment covers the stretch, and all of it shows. Then it is [patched](patch) with the delta, and its keys
//! are not read at all. Where a few overlap, their keys are [merged](merge) once, and later scans patch the same picks.
//! Where many do, or the delta is large, every scan merges them all. Where so many do that there is no
//! [room](crate::segments::Allowance) for their pages, the stretch is read by row.
//!
//! Each stretch sees the engine and the segments as they were at one instant, and holds no cursor of the engine.

mod batch;
mod delta;
mod merge;
mod patch;
mod source;
mod survey;
mod unordered;

use std::mem::take;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use freshet_segments::Pick;
use freshet_types::columnar::{ColumnScan, Values, Wanted};
use freshet_types::{Fault, KeyRange, SqlResult, TableId, key};

use self::batch::Batch;
use self::delta::Delta;
use self::merge::KeyMerge;
use self::patch::Patch;
use self::source::Source;
pub use self::unordered::UnorderedColumns;
use super::Snapshot;
use crate::engine::Access;
use crate::segments::{Grant, Piece, UNCHARGED_SEGMENTS};
use crate::{layout, split};

/// About what the strings of a batch may weigh.
const BATCH_BYTES_MAX: usize = 1 << 20;
/// Even a NULL takes room in a column.
const BATCH_VALUES_MAX: usize = 256 << 10;
/// For each column, shared among the segments of a stretch.
const AHEAD_BYTES_MAX: usize = 64 << 10;

/// A merge that is to be remembered is done in one step. That of many segments has too many picks to keep.
const REMEMBERED_VERSIONS: RangeInclusive<usize> = 16..=1 << 20;
const REMEMBERED_SOURCES_MAX: usize = 8;
const VERSIONS_FOR_A_PICK: usize = 4;
/// Merging this many versions costs as much as locating one key in one segment.
const VERSIONS_FOR_A_LOCATION: usize = 4;

pub struct SnapshotColumns {
    wanted: Wanted,
    /// What comes after the stretch.
    rest: KeyRange,
    sources: Vec<Source>,
    /// For the sources' pages.
    grants: Vec<Grant>,
    delta: Delta,
    picker: Option<Picker>,
    batch: Batch,
}

enum Picker {
    Patch(Patch),
    Merge(KeyMerge),
}

impl SnapshotColumns {
    pub fn new(snapshot: Snapshot, table: TableId, range: KeyRange, wanted: Wanted) -> SnapshotColumns {
        let batch = Batch::new(snapshot, table);
        let (sources, grants, delta) = Default::default();
        SnapshotColumns { wanted, rest: range, sources, grants, delta, picker: None, batch }
    }

    fn pick(&mut self, rows_max: usize) -> Result<Option<usize>, Fault> {
        if self.batch.has_repeats() {
            self.batch.begin(batch_rows_max(&self.wanted, 0, rows_max), BATCH_BYTES_MAX);
            return Ok(Some(self.batch.finish()));
        }
        let mut picker = match self.picker.take() {
            Some(picker) => picker,
            None if self.rest.is_empty() => return Ok(None),
            None => self.begin_stretch()?,
        };
        let row_bytes = self.sources.iter().map(|source| source.row_bytes).max().unwrap_or(0);
        self.batch.begin(batch_rows_max(&self.wanted, row_bytes, rows_max), BATCH_BYTES_MAX);
        let is_merged = matches!(picker, Picker::Merge(_)) && self.sources.len() > 1;
        let has_more = match &mut picker {
            Picker::Patch(patch) => patch.pick(&self.sources, &self.delta, &mut self.batch)?,
            Picker::Merge(merge) => merge.pick(&mut self.sources, &self.delta, &mut self.batch)?,
        };
        self.picker = has_more.then_some(picker);
        let rows = self.batch.finish();
        if is_merged {
            self.batch.snapshot.note_rows_scanned(self.batch.table, rows as u64);
        }
        Ok(Some(rows))
    }

    fn begin_stretch(&mut self) -> Result<Picker, Fault> {
        let (snapshot, table) = (&self.batch.snapshot, self.batch.table);
        let transactions = snapshot.shared.visibility.transactions.load();
        let engine = &snapshot.shared.engine;
        let (cursor, (mut stretch, pieces)) = engine.capture_planned(|set| {
            let shown = set.of(table).forward(&self.rest, |it| it.may_show(&transactions, snapshot.pin.lsn));
            let (stretch, pieces) = first_stretch(&self.rest, shown);
            // With a later end, each stretch would step over all the tombstones that a fold has left before that.
            let end = layout::span(table, &stretch).end;
            let access = if snapshot.is_counting { Access::Bulk } else { Access::Until };
            (engine.rows.cursor(access(&end)), (stretch, pieces))
        });
        self.grants.clear();
        for piece in pieces.iter().skip(UNCHARGED_SEGMENTS) {
            let Some(grant) = engine.manifest.pages.take(piece.segment.scan_bytes(&self.wanted.places)?) else {
                drop(cursor);
                return self.begin_stretch_by_row();
            };
            self.grants.push(grant);
        }
        self.delta.read(snapshot, table, (transactions.clone(), cursor), &mut stretch)?;
        leave(&mut self.rest, &stretch);

        // A segment that goes on from the last stretch keeps the pages that it has decoded.
        let mut earlier = take(&mut self.sources);
        for piece in &pieces {
            self.sources.push(
                match earlier.iter().position(|source| source.piece.segment.id() == piece.segment.id()) {
                    Some(index) => earlier.swap_remove(index),
                    None => {
                        let ahead_bytes_max = AHEAD_BYTES_MAX / pieces.len();
                        Source::open(piece, &transactions, snapshot.pin.lsn, &self.wanted, ahead_bytes_max)?
                    }
                },
            );
        }
        let numbers: Vec<_> = self.sources.iter_mut().map(|it| it.numbers_in(&stretch)).collect::<Result<_, _>>()?;
        Ok(match self.picks(&numbers)? {
            Some(picks) => Picker::Patch(Patch::new(&self.sources, picks, &self.delta)?),
            None => Picker::Merge(KeyMerge::new(&mut self.sources, &numbers, &self.delta)?),
        })
    }

    fn begin_stretch_by_row(&mut self) -> Result<Picker, Fault> {
        self.sources.clear();
        self.grants.clear();
        let mut stretch = self.rest.clone();
        self.delta.read_all(&self.batch.snapshot, self.batch.table, &mut stretch)?;
        leave(&mut self.rest, &stretch);
        Ok(Picker::Merge(KeyMerge::new(&mut [], &[], &self.delta)?))
    }

    /// What the sources alone show of the versions with these `numbers`, if it pays to know that apart from the delta.
    fn picks(&mut self, numbers: &[Range<u32>]) -> Result<Option<Arc<[Pick]>>, Fault> {
        let (sources, versions) = (&mut self.sources[..], numbers.iter().map(Range::len).sum::<usize>());
        let keeper = match &sources {
            [only] if only.shows_all() => {
                let all = Pick { source: 0, numbers: numbers[0].clone() };
                return Ok(Some([all].into_iter().filter(|_| versions > 0).collect()));
            }
            [.., last] => last.piece.segment.clone(),
            [] => return Ok(None),
        };
        let is_worth_it = sources.len() <= REMEMBERED_SOURCES_MAX
            && REMEMBERED_VERSIONS.contains(&versions)
            && self.delta.versions.len() * sources.len() * VERSIONS_FOR_A_LOCATION <= versions;
        if !is_worth_it || !sources.iter().all(Source::has_all_committed) {
            return Ok(None);
        }
        let inputs = sources.iter().map(|source| source.piece.segment.id()).zip(numbers.iter().cloned()).collect();
        if let Some(picks) = keeper.recall_merge(&inputs)? {
            return Ok(Some(picks));
        }
        let picks = KeyMerge::picks(sources, numbers)?.map(Arc::<[Pick]>::from);
        self.batch.snapshot.note_rows_scanned(self.batch.table, versions as u64);
        if let Some(picks) = picks.as_ref().filter(|picks| picks.len() * VERSIONS_FOR_A_PICK <= versions) {
            keeper.remember_merge(inputs, picks.clone())?;
        }
        Ok(picks)
    }
}

/// The first stretch of `rest`, and the pieces that lie over it. `shown` are those that overlap `rest`, in order.
fn first_stretch(rest: &KeyRange, shown: impl Iterator<Item = Arc<Piece>>) -> (KeyRange, Vec<Arc<Piece>>) {
    let (mut stretch, mut pieces) = (rest.clone(), Vec::new());
    for piece in shown {
        if piece.from > stretch.start {
            stretch.end = Some(piece.from.clone());
            break;
        }
        pieces.push(piece);
    }
    // Neighbours often overlap by a few keys, and only those need merging.
    if (2..=REMEMBERED_SOURCES_MAX).contains(&pieces.len()) {
        let first_end = pieces.iter().map(|piece| piece.last_key()).min().and_then(key::successor);
        stretch.end = stretch.end.into_iter().chain(first_end).min();
    }
    (stretch, pieces)
}

/// How many rows a batch may have, if the wanted strings of one weigh `row_bytes`.
fn batch_rows_max(wanted: &Wanted, row_bytes: usize, rows_max: usize) -> usize {
    let rows_max = rows_max.min(BATCH_BYTES_MAX / (row_bytes + wanted.missing_bytes).max(1));
    rows_max.min(BATCH_VALUES_MAX / wanted.places.len().max(1)).max(1)
}

/// Takes the stretch off the start of `rest`.
fn leave(rest: &mut KeyRange, stretch: &KeyRange) {
    rest.start = stretch.end.clone().unwrap_or_default();
    if stretch.end.is_none() {
        rest.end = Some(Vec::new());
    }
}

impl ColumnScan for SnapshotColumns {
    fn advance(&mut self, rows_max: usize) -> SqlResult<Option<usize>> {
        let picked = self.pick(rows_max);
        Ok(self.batch.snapshot.shared.engine.manifest.damage.note(picked)?)
    }

    fn keep(&mut self, rows: &[u32]) {
        self.batch.keep(rows);
    }

    fn read(&mut self, place: usize) -> SqlResult<Values> {
        let values = self.batch.read(&mut self.sources, place);
        Ok(self.batch.snapshot.shared.engine.manifest.damage.note(values)?)
    }
}

/// Cuts `range` by the few keys that the segments' summaries have, unless the engine holds much of it.
pub fn ranges(snapshot: &Snapshot, table: TableId, range: &KeyRange, parts: usize) -> Vec<KeyRange> {
    let (engine, set) = (&snapshot.shared.engine, snapshot.shared.engine.manifest.set());
    let transactions = snapshot.shared.visibility.transactions.load();
    let shown = |range| set.of(table).forward(range, |piece| piece.may_show(&transactions, snapshot.pin.lsn));
    let whole = KeyRange::default();
    if snapshot.own.is_some() || shown(&whole).next().is_none() {
        return Vec::new();
    } else if parts < 2 || range.is_empty() {
        return vec![range.clone()];
    } else if engine.rows.span_bytes(&layout::span(table, range)) > set.of(table).bytes_in(range) / 4 {
        return split::ranges(engine, table, range, parts);
    }
    let (pieces, mut weighed) = (Vec::from_iter(shown(range)), Vec::new());
    for piece in &pieces {
        let (keys, versions) = (&piece.summary().keys, piece.summary().versions);
        let within = keys[1..].iter().filter(|&key| *key > range.start && *key >= piece.from && range.contains(key));
        weighed.extend(within.map(|key| (key, versions / (keys.len() as u64 - 1))));
    }
    weighed.sort_unstable();
    let total: u64 = weighed.iter().map(|(_, versions)| versions).sum();
    let (mut ranges, mut start, mut passed) = (Vec::new(), &range.start, 0);
    for (key, versions) in weighed {
        passed += versions;
        if passed * parts as u64 >= total * (ranges.len() as u64 + 1) && ranges.len() + 1 < parts && key > start {
            ranges.push(KeyRange { start: start.clone(), end: Some(key.clone()) });
            start = key;
        }
    }
    ranges.push(KeyRange { start: start.clone(), end: range.end.clone() });
    ranges
}
