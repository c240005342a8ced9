//! Marks say, by position, which of a segment's versions a snapshot shows. A scan that needs no order then reads one
//! segment after another, and merges nothing.
//!
//! A table that is scanned is cut into [regions](region), each of which has an [image](image) at a recent commit.
//!
//! ```text
//! image at 900    segment A   1 2 x 4 x x 7 8 9     x: replaced or deleted by 900
//!                 segment B   3 x
//!                 held        5                     a row of the engine, with only the columns that scans want
//! log             8 updated at 930, 2 deleted at 960
//! ```
//!
//! A reader at 940 advances the image by the first of those changes. The [marker](marker) does so in the background,
//! so that a reader finds little to do. The applier only appends to the log, and drops it if memory is short.
//!
//! Invariants:
//! - An image has exactly the region's rows at its commit, each once. It keeps its segments' files, so no fold makes it wrong.
//! - A commit reaches the logs before it is published. A large one only makes them incomplete, and the images are built again.
//! - All of it is derived, and only in memory. A reader that can have no image merges by key instead.
//! - A query that reads a small part of a region neither builds its image nor waits for that.

mod image;
mod marker;
mod region;
mod rows;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_types::database::View;
use freshet_types::{Change, Fault, KeyRange, Lsn, TableId};
use imbl::OrdMap;
use parking_lot::Mutex;

pub use self::image::{Image, ImageBuilder, Shown};
pub use self::marker::keep_marking;
pub use self::region::Region;
pub use self::rows::{HeldRows, KeyedRows};
use crate::Snapshot;
use crate::latest::Latest;
use crate::segments::{Allowance, Manifest};

/// A table has this many regions, unless they would then be smaller than a segment, or have more versions than the limit.
const REGIONS: u64 = 32;
const REGION_VERSIONS_MAX: u64 = 1 << 20;
const SEGMENT_BYTES_FOR_A_VERSION: u64 = 256;

/// The marks of all of a store's tables.
#[derive(Default)]
pub struct Marks {
    tables: Latest<OrdMap<TableId, Arc<TableMarks>>>,
    /// No commit after this has been given a [`Logger`]. It is locked while `tables` changes.
    begun: Mutex<Lsn>,
    /// Counts the marker's rounds.
    tick: AtomicU64,
}

/// One table's regions.
pub struct TableMarks {
    table: TableId,
    /// In key order. Together they have every key.
    regions: Vec<Region>,
    /// How many versions the table's segments had when it was cut.
    versions: u64,
    /// The places in a row that scans have wanted, ascending.
    places: Mutex<Arc<[usize]>>,
    memory: Allowance,
    /// The tick at which a reader last came.
    used_at: AtomicU64,
}

/// No image is to be had: memory is short, or a row cannot be read. Whoever reads by key instead will report the latter.
pub struct Refused;

impl From<Fault> for Refused {
    fn from(_: Fault) -> Refused {
        Refused
    }
}

/// Tells the regions' logs of some commits.
pub struct Logger(Arc<OrdMap<TableId, Arc<TableMarks>>>);

impl Marks {
    /// A logger for commits through `last`, none of which is published yet.
    pub fn logger(&self, last: Lsn) -> Logger {
        let mut begun = self.begun.lock();
        *begun = last.max(*begun);
        Logger(self.tables.load())
    }

    /// Whether the marker has any table to look after.
    pub fn is_in_use(&self) -> bool {
        !self.tables.load().is_empty()
    }

    fn get(&self, table: TableId) -> Option<Arc<TableMarks>> {
        let (known, tick) = (self.tables.load().get(&table)?.clone(), self.tick.load(Relaxed));
        if known.used_at.load(Relaxed) != tick {
            known.used_at.store(tick, Relaxed);
        }
        Some(known)
    }

    /// The table's marks. It is cut into regions first if it has none, or if its size has changed much.
    pub fn get_or_cut(&self, snapshot: &Snapshot, manifest: &Manifest, table: TableId) -> Arc<TableMarks> {
        let versions = manifest.set().of(table).totals().versions;
        let fitting = || self.get(table).filter(|known| known.fits(versions));
        if let Some(known) = fitting() {
            return known;
        }
        let versions_min = (manifest.segment_bytes / SEGMENT_BYTES_FOR_A_VERSION).max(1);
        let count = (versions / versions_min).min(REGIONS).max(versions.div_ceil(REGION_VERSIONS_MAX));
        let mut ranges = snapshot.column_ranges(table, &KeyRange::default(), count as usize);
        if ranges.is_empty() {
            ranges.push(KeyRange::default());
        }
        let begun = self.begun.lock();
        // The other partitions of the same scan have come here too.
        fitting().unwrap_or_else(|| {
            let marks = Arc::new(TableMarks {
                table,
                regions: ranges.into_iter().map(|range| Region::new(range, *begun)).collect(),
                versions,
                places: Mutex::default(),
                memory: manifest.marks.clone(),
                used_at: AtomicU64::new(self.tick.load(Relaxed)),
            });
            self.tables.store(Arc::new(self.tables.load().update(table, marks.clone())));
            marks
        })
    }

    fn forget(&self, table: TableId) {
        let _begun = self.begun.lock();
        self.tables.store(Arc::new(self.tables.load().without(&table)));
    }
}

impl TableMarks {
    /// The regions that hold some of `range`. They serve only snapshots that were taken before these marks were got,
    /// since later commits may be logged elsewhere.
    pub fn overlapping(&self, range: &KeyRange) -> Range<usize> {
        let starts_within = |region: &Region| range.end.as_ref().is_none_or(|end| region.range.start < *end);
        self.index_of(&range.start)..self.regions.partition_point(starts_within)
    }

    /// The index of the region that holds the key.
    fn index_of(&self, key: &[u8]) -> usize {
        self.regions.partition_point(|region| region.range.start[..] <= *key) - 1
    }

    /// The region with this index.
    pub fn region(&self, index: usize) -> &Region {
        &self.regions[index]
    }

    /// Has held rows keep these places too from now on.
    pub fn want(&self, wanted: &[usize]) {
        let mut places = self.places.lock();
        *places = BTreeSet::from_iter(places.iter().chain(wanted).copied()).into_iter().collect();
    }

    fn fits(&self, versions: u64) -> bool {
        (self.versions / 2..=self.versions + self.versions / 2).contains(&versions)
    }
}

impl Logger {
    /// Logs one change of the small transaction that commits at `at`.
    #[inline]
    pub fn log(&self, position: Lsn, at: Lsn, change: &Change) {
        if let Some(marks) = self.0.get(&change.table) {
            marks.regions[marks.index_of(change.key)].log(position, at, change, &marks.memory);
        }
    }

    /// Says that a large transaction, which has written within `range`, commits at `at`.
    pub fn log_large(&self, table: TableId, range: &KeyRange, at: Lsn) {
        if let Some(marks) = self.0.get(&table) {
            marks.overlapping(range).for_each(|index| marks.regions[index].miss(at));
        }
    }
}
