//! Says which parts of a table two snapshots show alike, so that a report can use what an earlier one read.
//!
//! The first large scan of a table cuts it into *zones*. From then on each commit stamps the zones that it writes,
//! before it is published. A zone begins with the stamp of the latest commit that may have missed it.
//!
//! Invariant: no published commit that wrote in a zone is later than its stamp. So all snapshots at or after a
//! stamp show the same rows there, provided that each read the stamp after it was taken.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use freshet_types::database::{Zone, ZoneVersion};
use freshet_types::{Fault, KeyRange, Lsn, TableId};
use parking_lot::Mutex;

use crate::engine::Engine;
use crate::layout::{self, TABLE_BYTES};
use crate::split;

const TABLES_MAX: usize = 32;
const ZONES_MAX: u64 = 512;
/// Each border takes a search to find, so zones are small only while they are few.
const SMALL_ZONE_BYTES: u64 = 1 << 20;
const SMALL_ZONES_MAX: u64 = 64;
const LARGE_ZONE_BYTES: u64 = 16 << 20;
/// The beginning of a key is as good a border as the whole.
const BORDER_BYTES_MAX: usize = 64;

/// Numbers are never used twice, even by a store that takes this one's place.
static NEXT_ZONE: AtomicU64 = AtomicU64::new(0);

#[derive(Default)]
pub struct Zones(Mutex<State>);

#[derive(Default)]
struct State {
    stamper: Stamper,
    /// No commit after this has been given a stamper.
    begun: Lsn,
}

#[derive(Clone, Default)]
pub struct Stamper(Arc<BTreeMap<TableId, Arc<Zoning>>>);

/// One table's zones.
struct Zoning {
    first_zone: u64,
    /// The table's size when it was cut.
    bytes: u64,
    /// Where the second and later zones begin.
    borders: Vec<Vec<u8>>,
    stamps: Vec<AtomicU64>,
}

impl Zones {
    /// For commits through `last`, none of which is published yet.
    pub fn stamper(&self, last: Lsn) -> Stamper {
        let mut state = self.0.lock();
        state.begun = state.begun.max(last);
        state.stamper.clone()
    }

    /// Cuts `range` at the borders of zones, for a snapshot at `lsn` that has been taken already.
    pub fn cover(&self, engine: &dyn Engine, table: TableId, range: &KeyRange, lsn: Lsn) -> Result<Vec<Zone>, Fault> {
        let zoning = self.zoning(engine, table)?;
        let usual_bytes = (zoning.bytes / zoning.stamps.len() as u64).max(SMALL_ZONE_BYTES);
        let mut zones = Vec::new();
        for index in zoning.overlapping(range) {
            let whole = zoning.range(index);
            let part = KeyRange {
                start: whole.start.clone().max(range.start.clone()),
                end: whole.end.iter().chain(&range.end).min().cloned(),
            };
            if part.is_empty() {
                continue;
            }
            let since = Lsn(zoning.stamps[index].load(SeqCst));
            // Rows are often added at one end. A zone that has swollen would keep one thread busy after the rest.
            let parts = engine.span_bytes(&layout::span(table, &part)) / usual_bytes;
            if parts > 2 {
                let ranges = split::ranges(engine, table, &part, parts as usize);
                zones.extend(ranges.into_iter().map(Zone::from));
            } else {
                let version = ZoneVersion { zone: zoning.first_zone + index as u64, since };
                zones.push(Zone { version: (part == whole && since <= lsn).then_some(version), range: part });
            }
        }
        Ok(zones)
    }

    /// Cuts the table afresh if its size has changed much.
    fn zoning(&self, engine: &dyn Engine, table: TableId) -> Result<Arc<Zoning>, Fault> {
        let span = layout::table_span(table);
        let bytes = engine.span_bytes(&span);
        let known = self.0.lock().stamper.0.get(&table).cloned();
        if let Some(known) = known.filter(|known| (known.bytes / 2..=known.bytes / 2 * 3).contains(&bytes)) {
            return Ok(known);
        }
        let count = (bytes / SMALL_ZONE_BYTES).min(SMALL_ZONES_MAX).max(bytes / LARGE_ZONE_BYTES).min(ZONES_MAX);
        let shorten = |row: &Vec<u8>| row[TABLE_BYTES..].iter().take(BORDER_BYTES_MAX).copied().collect();
        let mut borders: Vec<Vec<u8>> = split::borders(engine, &span, count as usize)?.iter().map(shorten).collect();
        borders.dedup();

        let State { stamper, begun } = &mut *self.0.lock();
        let stamps: Vec<_> = (0..=borders.len()).map(|_| AtomicU64::new(begun.0)).collect();
        assert!(borders.is_sorted(), "zones follow each other in key order");
        let first_zone = NEXT_ZONE.fetch_add(stamps.len() as u64, SeqCst);
        let zoning = Arc::new(Zoning { first_zone, bytes, borders, stamps });
        let tables = Arc::make_mut(&mut stamper.0);
        tables.insert(table, zoning.clone());
        if tables.len() > TABLES_MAX {
            let oldest = tables.values().map(|zoning| zoning.first_zone).min();
            tables.retain(|_, zoning| Some(zoning.first_zone) != oldest);
        }
        Ok(zoning)
    }
}

impl Stamper {
    pub fn stamp_key(&self, table: TableId, key: &[u8], at: Lsn) {
        if let Some(zoning) = self.0.get(&table) {
            zoning.stamps[zoning.index_of(key)].fetch_max(at.0, SeqCst);
        }
    }

    pub fn stamp_range(&self, table: TableId, range: &KeyRange, at: Lsn) {
        let Some(zoning) = self.0.get(&table) else { return };
        for stamp in &zoning.stamps[zoning.overlapping(range)] {
            stamp.fetch_max(at.0, SeqCst);
        }
    }
}

impl Zoning {
    fn index_of(&self, key: &[u8]) -> usize {
        self.borders.partition_point(|border| &border[..] <= key)
    }

    fn overlapping(&self, range: &KeyRange) -> std::ops::Range<usize> {
        self.index_of(&range.start)..range.end.as_ref().map_or(self.borders.len(), |end| self.index_of(end)) + 1
    }

    fn range(&self, index: usize) -> KeyRange {
        let start = index.checked_sub(1).map_or_else(Vec::new, |before| self.borders[before].clone());
        KeyRange { start, end: self.borders.get(index).cloned() }
    }
}
