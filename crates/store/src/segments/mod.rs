//! The part of a replica's store that is kept by column.
//!
//! A row that goes through the engine is inserted into a memtable, flushed, and compacted several times. So a large
//! transaction's rows are instead [sealed](crate::Store::seal) into sorted files, the *segments*, and written once.
//! Later the vacuum [folds](crate::vacuum) overlapping segments, and the engine's rows among them, into segments that
//! do not overlap.
//!
//! ```text
//! engine                     7@990          12@995            small commits
//! staged by 300       [ 1@420 ..... 9@480 ][ 10@490 ... ]     one job, sealed as it came
//! folded              [ 1@110 ... 6@150 ][ 7@160 ....... ]    what was there before
//! ```
//!
//! None of this changes the rule for what a snapshot shows. [`Layers`] is an [`Engine`] whose cursors merge both
//! parts, so to the rest of the store a segment is only one more place where a version may lie.
//!
//! Invariants:
//! - a segment is synced before the engine [names](manifest) it, and removed only once that name is gone from the files;
//! - a version that moves is in its new place before it leaves the old. If it is in both, the segment's counts;
//! - a version keeps its position wherever it moves, since probes of indexes know it by that;
//! - a cursor sees the engine and the set of segments as they were at one instant.

mod allowance;
mod cursor;
mod directory;
mod folders;
mod manifest;
mod merge;
mod piece;
mod set;
mod tree;
mod window;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use freshet_types::wide::ORDINARY_ROW_BYTES_MAX;
use freshet_types::{Fault, KeyRange, Op, TableId};
use parking_lot::Mutex;

pub use self::allowance::{Allowance, Grant, UNCHARGED_SEGMENTS};
use self::cursor::MergedCursor;
pub use self::cursor::Shown;
pub use self::manifest::{Edit, Manifest, reserved_bytes};
pub use self::merge::{Merge, rank};
pub use self::piece::{Piece, Run};
pub use self::set::SegmentSet;
pub use self::tree::{PieceTree, TreeId};
use crate::engine::{Access, Batch, Cursor, Engine, Usage};
use crate::layout::{self, FIRST_TABLE, Span};

/// The engine, and the segments that it names.
pub struct Layers {
    /// The engine alone, which keeps versions row by row.
    pub rows: Box<dyn Engine>,
    pub manifest: Manifest,
    /// For each table, how many rows large scans have had to take from the engine, or to merge, since it was last
    /// folded for them.
    pub rows_scanned: Mutex<BTreeMap<TableId, u64>>,
    /// How many segments have been sealed since the store was opened, and how many ranges folded.
    pub sealed: AtomicU64,
    pub folds: AtomicU64,
}

/// The engine keeps wide rows, the versions that the vacuum rewrites in place, and Freshet's own tables, which a segment
/// would sort otherwise.
pub fn fits_in_segment(table: TableId, op: Op, row: &[u8]) -> bool {
    let is_ordinary = matches!(op, Op::Insert | Op::Update | Op::Copied | Op::Partial | Op::Delete);
    is_ordinary && row.len() <= ORDINARY_ROW_BYTES_MAX && table >= FIRST_TABLE
}

impl Layers {
    pub fn new(rows: Box<dyn Engine>, manifest: Manifest) -> Layers {
        Layers { rows, manifest, rows_scanned: Mutex::default(), sealed: AtomicU64::new(0), folds: AtomicU64::new(0) }
    }

    /// A cursor over the engine alone, and the segments that go with what it sees.
    pub fn capture(&self, access: Access) -> (Box<dyn Cursor>, Arc<SegmentSet>) {
        self.capture_planned(|set| (self.rows.cursor(access), set.clone()))
    }

    /// The same, for a caller whose cursor depends on the segments. `plan` opens it, and may be called again.
    pub fn capture_planned<T>(&self, plan: impl Fn(&Arc<SegmentSet>) -> (Box<dyn Cursor>, T)) -> (Box<dyn Cursor>, T) {
        loop {
            let set = self.manifest.set();
            let planned = plan(&set);
            if Arc::ptr_eq(&set, &self.manifest.set()) {
                return planned;
            }
        }
    }

    /// The key that `find` picks from the segments within the span, as one of the engine's.
    fn border_in(&self, span: &Span, find: fn(&PieceTree, &KeyRange, u64) -> Option<Vec<u8>>) -> Option<Vec<u8>> {
        let (table, set) =
            (layout::table_of(&span.start)?, self.manifest.may_have_segments.then(|| self.manifest.set())?);
        let pieces = Some(set.of(table)).filter(|pieces| !pieces.is_empty())?;
        let key = find(pieces, &layout::range_of(span)?.1, self.manifest.segment_bytes)?;
        Some([&table.0.to_be_bytes(), &key[..]].concat())
    }

    /// With `shown`, it passes over the segments in which that snapshot sees nothing.
    pub fn merged_cursor(&self, access: Access, shown: Option<Shown>) -> Box<dyn Cursor> {
        if !self.manifest.may_have_segments {
            return self.rows.cursor(access);
        }
        match self.capture(access) {
            (rows, set) if set.is_empty() => rows,
            (rows, set) => Box::new(MergedCursor::new(rows, set, access, shown, &self.manifest)),
        }
    }
}

impl Engine for Layers {
    fn write(&self, batch: Batch) -> Result<(), Fault> {
        self.rows.write(batch)
    }

    fn delete_span(&self, span: &Span) -> Result<(), Fault> {
        self.rows.delete_span(span)
    }

    /// It has the segments of the table in which it was last sought, and of no other.
    fn cursor(&self, access: Access) -> Box<dyn Cursor> {
        self.merged_cursor(access, None)
    }

    fn get_flushed(&self, key: &[u8]) -> Result<Option<Vec<u8>>, Fault> {
        self.rows.get_flushed(key)
    }

    fn flush(&self) -> Result<(), Fault> {
        self.rows.flush()
    }

    fn compact(&self, span: &Span) -> Result<(), Fault> {
        self.rows.compact(span)
    }

    fn sweep(&self) -> Result<(), Fault> {
        self.rows.sweep()
    }

    fn stop(&self) {
        self.rows.stop();
    }

    fn scrub(&self) -> Result<(), Fault> {
        self.rows.scrub()?;
        self.manifest.set().all().try_for_each(|piece| self.manifest.damage.note(piece.segment.verify()))
    }

    fn checkpoint(&self, into: &Path, access: Access) -> Result<Box<dyn Cursor>, Fault> {
        self.manifest.checkpoint(&*self.rows, into, access)
    }

    /// Of segments, it counts those of the table in which the span starts.
    fn span_bytes(&self, span: &Span) -> u64 {
        let in_segments =
            layout::range_of(span).map_or(0, |(table, range)| self.manifest.set().of(table).bytes_in(&range));
        self.rows.span_bytes(span) + in_segments
    }

    fn end_of_first_window(&self, span: &Span) -> Option<Vec<u8>> {
        self.border_in(span, window::end_of_first)
    }

    fn start_of_last_window(&self, span: &Span) -> Option<Vec<u8>> {
        self.border_in(span, window::start_of_last)
    }

    fn usage(&self) -> Usage {
        let (rows, (disk_bytes, memory_bytes)) = (self.rows.usage(), self.manifest.disk_and_memory_bytes());
        Usage { disk_bytes: rows.disk_bytes + disk_bytes, memory_bytes: rows.memory_bytes + memory_bytes, ..rows }
    }

    fn resize(&self, memory_bytes: u64) -> Result<(), Fault> {
        self.rows.resize(memory_bytes.saturating_sub(self.manifest.reserved_bytes))
    }

    fn pace_compactions(&self, rate_max: Option<f64>) {
        self.rows.pace_compactions(rate_max);
    }

    fn is_behind(&self, slack: u64) -> bool {
        self.rows.is_behind(slack)
    }

    fn vacuum_pause(&self) -> Duration {
        self.rows.vacuum_pause()
    }
}
