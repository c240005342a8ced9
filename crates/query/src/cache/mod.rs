//! The columns that reports have read, kept for the next report that finds the same [`Edition`] of a zone.
//!
//! It lives in what the pool has not given to anyone, and gives that up the moment it is asked for. When it is full,
//! only what has lain unused makes way for more. So a table that is too large keeps a part here, rather than each of
//! its zones pushing out the one that will be wanted next.

mod packed;
mod passage;

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_types::database::Edition;
use parking_lot::Mutex;

use self::packed::Packed;
pub use self::passage::Passage;

/// Columns are unused once this many scans have been planned since the last that read them.
const UNUSED_AFTER_SCANS: u64 = 8;
const ENTRY_BYTES: usize = 256;

/// Some columns of all the rows of a zone.
struct Columns {
    /// In the table.
    indexes: Vec<usize>,
    batches: Vec<Packed>,
    bytes: usize,
}

impl Columns {
    fn new(indexes: Vec<usize>) -> Columns {
        Columns { bytes: ENTRY_BYTES + 2 * size_of_val(&indexes[..]), indexes, batches: Vec::new() }
    }

    /// Where each of `indexes` is, if all are here.
    fn places(&self, indexes: &[usize]) -> Option<Vec<usize>> {
        indexes.iter().map(|index| self.indexes.iter().position(|kept| kept == index)).collect()
    }
}

#[derive(Default)]
pub struct Cache(Mutex<Shelves>);

#[derive(Default)]
struct Shelves {
    zones: BTreeMap<u64, Vec<Entry>>,
    bytes: usize,
    scans: u64,
}

struct Entry {
    edition: Edition,
    columns: Arc<Columns>,
    used_at: u64,
}

impl Cache {
    pub fn count_scan(&self) {
        self.0.lock().scans += 1;
    }

    pub fn shrink_to(&self, bytes: usize) {
        self.0.lock().evict(bytes, 0);
    }

    fn find(&self, edition: Edition, indexes: &[usize]) -> Option<(Arc<Columns>, Vec<usize>)> {
        let Shelves { zones, scans, .. } = &mut *self.0.lock();
        zones.get_mut(&edition.zone)?.iter_mut().filter(|entry| entry.edition == edition).find_map(|entry| {
            let places = entry.columns.places(indexes)?;
            entry.used_at = *scans;
            Some((entry.columns.clone(), places))
        })
    }

    /// `room` is how much the whole cache may hold.
    fn offer(&self, edition: Edition, columns: Columns, room: usize) {
        let shelves = &mut *self.0.lock();
        shelves.remove(edition.zone, |old| {
            old.edition.since < edition.since
                || old.edition == edition && columns.places(&old.columns.indexes).is_some()
        });
        if room.checked_sub(columns.bytes).is_some_and(|rest| shelves.evict(rest, UNUSED_AFTER_SCANS)) {
            shelves.bytes += columns.bytes;
            let entry = Entry { edition, columns: Arc::new(columns), used_at: shelves.scans };
            shelves.zones.entry(edition.zone).or_default().push(entry);
        }
    }
}

impl Shelves {
    /// Removes the least recently used, but none that the last `spared_scans` read. Returns whether that was enough.
    fn evict(&mut self, bytes_max: usize, spared_scans: u64) -> bool {
        while self.bytes > bytes_max {
            let entries = self.zones.values().flatten().map(|entry| (entry.used_at, entry.edition.zone));
            let Some((used_at, zone)) = entries.min().filter(|(used_at, _)| used_at + spared_scans <= self.scans)
            else {
                return false;
            };
            self.remove(zone, |entry| entry.used_at == used_at);
        }
        true
    }

    fn remove(&mut self, zone: u64, unwanted: impl Fn(&Entry) -> bool) {
        let Some(entries) = self.zones.get_mut(&zone) else { return };
        self.bytes -= entries.extract_if(.., |entry| unwanted(entry)).map(|entry| entry.columns.bytes).sum::<usize>();
        if entries.is_empty() {
            self.zones.remove(&zone);
        }
    }
}
