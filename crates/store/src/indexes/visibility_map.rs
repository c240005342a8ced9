//! Which versions in a table's segments are known to have no other of their key in the engine.
//!
//! An index entry names a version by its number, and the key lies in the row's page. So a probe
//! could prove an entry current only by fetching its row. This map answers by number instead, as
//! PostgreSQL's visibility map does for an index-only scan.
//!
//! Each key of the table's [sheets and logs](super::Recent) *dirties* the leaf of every segment that may
//! hold it. That reads only inner pages, and a writer does none of it. No bit is ever cleared: a fold
//! replaces the segment, and the map knows nothing of segments that are newer than itself.
//!
//! Invariant: once no sheet is pending, each key that was in a sheet when the map was made, or in a
//! log as far as that has been taken, has dirtied every mapped segment that the table still has.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use freshet_types::{Fault, TableId};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use super::log::Log;
use super::sheet::Sheet;
use crate::segments::{Manifest, PieceTree, SegmentSet, TreeId};

/// About half of a leaf of narrow rows.
const VERSIONS_FOR_A_BIT: u32 = 16;
/// A probe takes at most this much of a log into the map. More is left to the indexer.
const CAUGHT_UP_BYTES_MAX: usize = 64 << 10;

/// One table's map.
pub struct VisibilityMap {
    table: TableId,
    /// The table's segments when the map was made.
    pub tree: TreeId,
    /// The indexer's tick at which a probe last asked for the map.
    pub wanted_at: AtomicU64,
    /// By the numbers of the plain segments.
    dirty: FxHashMap<u64, Box<[AtomicU64]>>,
    progress: RwLock<Progress>,
}

/// One segment's part of a map.
#[derive(Clone, Copy)]
pub struct DirtyBits<'a>(&'a [AtomicU64]);

impl DirtyBits<'_> {
    /// Whether no key that has been taken can be that of the version with this number.
    #[inline]
    pub fn is_clean(self, number: u32) -> bool {
        let bit = number / VERSIONS_FOR_A_BIT;
        self.0[(bit / u64::BITS) as usize].load(Relaxed) >> (bit % u64::BITS) & 1 == 0
    }
}

struct Progress {
    pending: Vec<Arc<Sheet>>,
    /// How many bytes of each log have been taken.
    logs: Vec<(Weak<Log>, usize)>,
}

impl Progress {
    fn taken(&self, log: &Arc<Log>) -> usize {
        self.logs.iter().find(|(known, _)| known.as_ptr() == Arc::as_ptr(log)).map_or(0, |(_, bytes)| *bytes)
    }
}

impl VisibilityMap {
    /// A map that has yet to take `sheets`, and the logs that follow them.
    pub fn new(table: TableId, tree: &PieceTree, sheets: Vec<Arc<Sheet>>, tick: u64) -> VisibilityMap {
        let plain = tree.iter().filter(|piece| piece.summary().is_plain && piece.summary().row_tree.is_some());
        let clean = |versions: u64| (0..versions.div_ceil((VERSIONS_FOR_A_BIT * u64::BITS).into())).map(|_| 0.into());
        let dirty = plain.map(|piece| (piece.number, clean(piece.summary().versions).collect())).collect();
        let progress = RwLock::new(Progress { pending: sheets, logs: Vec::new() });
        VisibilityMap { table, tree: tree.id(), wanted_at: tick.into(), dirty, progress }
    }

    /// One segment's part of the map. `None` if it is not mapped.
    #[inline]
    pub fn of(&self, segment: u64) -> Option<DirtyBits<'_>> {
        self.dirty.get(&segment).map(|words| DirtyBits(words))
    }

    /// Takes one pending sheet, and returns whether there was any. Only the indexer calls this.
    pub fn take_sheet(&self, manifest: &Manifest, failed: impl FnOnce(std::io::Error) -> Fault) -> Result<bool, Fault> {
        let Some(sheet) = self.progress.read().pending.last().cloned() else { return Ok(false) };
        let (set, mut keys, mut key) = (manifest.set(), sheet.keys.entries().in_bulk(), Vec::new());
        for rank in 0..keys.count() {
            if let Err(cause) = keys.read(rank, &mut key) {
                return Err(failed(cause));
            }
            self.take_key(&set, &key)?;
        }
        self.progress.write().pending.pop();
        Ok(true)
    }

    /// Takes all that a log has so far. A log must be taken whole before the table lets go of it.
    pub fn take_log(&self, manifest: &Manifest, log: &Arc<Log>) -> Result<(), Fault> {
        let end = log.bytes();
        loop {
            // The lock is held for one piece of the log at a time, since probes wait for it.
            let (mut progress, set) = (self.progress.write(), manifest.set());
            let taken = progress.taken(log);
            if taken >= end {
                return Ok(());
            }
            let contents = log.copy_from(taken);
            Log::decode(&contents).try_for_each(|(version, _)| self.take_key(&set, version.key()))?;
            progress.logs.retain(|(known, _)| known.strong_count() > 0 && known.as_ptr() != Arc::as_ptr(log));
            progress.logs.push((Arc::downgrade(log), taken + contents.len()));
        }
    }

    /// Brings the map up to date for a probe that has these logs, if that is little work. Returns whether it is.
    pub fn catch_up(&self, manifest: &Manifest, logs: &[Arc<Log>]) -> Result<bool, Fault> {
        let progress = self.progress.read();
        let behind: usize = logs.iter().map(|log| log.bytes().saturating_sub(progress.taken(log))).sum();
        if !progress.pending.is_empty() || behind > CAUGHT_UP_BYTES_MAX {
            return Ok(false);
        }
        drop(progress);
        logs.iter().filter(|_| behind > 0).try_for_each(|log| self.take_log(manifest, log)).map(|()| true)
    }

    fn take_key(&self, set: &SegmentSet, key: &[u8]) -> Result<(), Fault> {
        for piece in set.around(self.table, key) {
            let Some(words) = self.dirty.get(&piece.number) else { continue };
            let numbers = piece.segment.numbers_around(key)?;
            for bit in numbers.start / VERSIONS_FOR_A_BIT..numbers.end.div_ceil(VERSIONS_FOR_A_BIT) {
                words[(bit / u64::BITS) as usize].fetch_or(1 << (bit % u64::BITS), Relaxed);
            }
        }
        Ok(())
    }
}
