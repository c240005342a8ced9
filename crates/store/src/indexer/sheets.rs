//! Keeps a table's [logs and sheets](crate::indexes::Recent) complete, small and free of stale entries.
//!
//! | Work | When |
//! |---|---|
//! | The log becomes a sheet | It is full, or probes have wasted as much on it as this costs |
//! | Sheets are made again from their keys | Several are of like size, or probes have paid likewise |
//! | All are made again by a rescan | An index is new, a fold has emptied the engine, or they have doubled |
//! | A visibility map is made | Probes have checked as many versions without one as it has keys to take |
//!
//! So each piece of work is paid for by writes or by probes, and neither costs more as time goes on.
//! One task at a time does this for a table. Others only ever drop a table's state, and the work is then discarded.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshet_types::{Fault, KeyRange, Lsn, TableId};

use super::sifter::Sifter;
use crate::engine::Access;
use crate::garbage::VersionsSeen;
use crate::indexes::{IndexList, Log, Recent, Rescan, Sheet, TableIndexes, VisibilityMap};
use crate::layout::{self, TABLE_BYTES, Target};
use crate::shared::Shared;

/// So many sheets of like size are joined, unless each is over this part of a full one.
const SHEETS_JOINED: usize = 4;
/// A rescan is not due for growth alone until the sheets have gained this many keys.
const GROWTH_KEYS_MIN: u64 = 64 << 10;
/// One step of a rescan visits at most so many rows, even if none of them shows.
const STEP_ROWS_MAX: usize = 256 << 10;
/// Every start has to read the engine's rows again. So beyond this many, writes pay for a fold, each
/// as much as scanning so many rows does.
const UNFOLDED_KEYS_MAX: u64 = 1 << 20;
const ROWS_SCANNED_FOR_A_WRITE: u64 = 8;
/// A visibility map reads an inner page for each write, so a table gets one only if most of those fit in the cache.
const MAPPED_BYTES_FOR_ONE_CACHED: u64 = 128;
/// A map that no probe has asked for in so many ticks is dropped.
const IDLE_MAP_TICKS_MAX: u64 = 600;

/// Does the table's most urgent piece of work. Returns whether there was any.
pub fn step(shared: &Shared, table: TableId) -> Result<bool, Fault> {
    let Some(of_table) = shared.indexes.table(table) else { return Ok(false) };
    Upkeep { shared, table, recent: of_table.recent(), of_table: &of_table }.step()
}

struct Upkeep<'a> {
    shared: &'a Shared,
    table: TableId,
    of_table: &'a TableIndexes,
    recent: Arc<Recent>,
}

impl Upkeep<'_> {
    fn step(mut self) -> Result<bool, Fault> {
        let (indexes, recent) = (&self.shared.indexes, self.recent.clone());
        if recent.all_sheets().any(|sheet| sheet.keys.file().is_damaged()) {
            self.of_table.abandon_recent();
            return Ok(true);
        }
        let Some(log) = recent.logs.last() else { return self.begin_rescan().map(|()| true) };
        if recent.logs.len() > 1 {
            self.write_closed_log()?;
        } else if indexes.is_full(log) || log.has_paid() {
            self.replace_log(log.list.clone(), recent.covered.clone())?;
        } else if let Some(sheets) = self.sheets_to_remake() {
            self.remake(&sheets, log.list.clone())?;
        } else if let Some(rescan) = &recent.rescan {
            self.go_on_rescanning(rescan, log.list.clone())?;
        } else if self.is_rescan_due(&log.list) {
            self.begin_rescan()?;
        } else {
            self.sort_ahead(log);
            return Ok(self.keep_up_map(log));
        }
        Ok(true)
    }

    /// Returns false if the table's state has been dropped meanwhile.
    fn change(&mut self, edit: impl FnOnce(&mut Recent)) -> bool {
        let mut new = Recent::clone(&self.recent);
        edit(&mut new);
        self.of_table.replace_recent(&self.recent, new).map(|new| self.recent = new).is_some()
    }

    fn sort_ahead(&self, log: &Log) {
        let indexes = &self.shared.indexes;
        for kept in self.of_table.kept().iter().filter(|kept| indexes.is_in_use(kept)) {
            log.list.position(kept.id).inspect(|&position| _ = log.sort(position, indexes.budget.logs_bytes, &()));
        }
    }

    /// Makes, extends or drops the visibility map. Returns whether there may be more to do.
    fn keep_up_map(&mut self, log: &Arc<Log>) -> bool {
        let (Shared { indexes, engine, .. }, recent) = (self.shared, self.recent.clone());
        let (set, tick) = (engine.manifest.set(), indexes.tick.load(Relaxed));
        let tree = set.of(self.table);
        let is_due = recent.unmapped.load(Relaxed) >= recent.cost_of_map(tree)
            && recent.map.as_ref().is_none_or(|map| !tree.is(&map.tree))
            && !recent.covered.indexes.is_empty()
            && tree.totals().bytes / MAPPED_BYTES_FOR_ONE_CACHED <= indexes.budget.cache_bytes;
        if is_due {
            let map = VisibilityMap::new(self.table, tree, recent.all_sheets().cloned().collect(), tick);
            self.change(|recent| (recent.map, recent.unmapped) = (Some(Arc::new(map)), Arc::default()));
            return true;
        }
        let Some(map) = &recent.map else { return false };
        let is_idle = map.wanted_at.load(Relaxed) + IDLE_MAP_TICKS_MAX < tick;
        let take =
            || map.take_log(&engine.manifest, log).and_then(|()| map.take_sheet(&engine.manifest, indexes.failed()));
        // Whoever needs a page that could not be read will report that.
        (!is_idle).then(take).and_then(Result::ok).unwrap_or_else(|| self.change(|recent| recent.map = None))
    }

    /// Opens a log for `list`, and makes sheets of the one before.
    fn replace_log(&mut self, list: Arc<IndexList>, covered: Arc<IndexList>) -> Result<(), Fault> {
        let log = Arc::new(Log::new(list, &self.shared.indexes.log_memory));
        let is_opened = self.change(|recent| {
            recent.logs.push(log);
            recent.covered = covered;
        });
        if is_opened { self.write_closed_log() } else { Ok(()) }
    }

    fn write_closed_log(&mut self) -> Result<(), Fault> {
        let [log, _] = &self.recent.logs[..] else { return Ok(()) };
        let (contents, mut sifter) = (log.contents(), Sifter::new(self.shared, log.list.clone(), VersionsSeen::Subset));
        let mut versions = Vec::from_iter(Log::decode(&contents).map(|(version, _)| version));
        versions.sort_by_key(|version| (version.key(), Reverse(version.position)));
        versions.iter().try_for_each(|version| sifter.take(version).map(drop))?;
        let sheets = sifter.finish()?;
        if self.recent.keys() > UNFOLDED_KEYS_MAX {
            self.shared.note_rows_scanned(self.table, versions.len() as u64 * ROWS_SCANNED_FOR_A_WRITE);
        }
        let map = self.recent.map.clone().filter(|map| map.take_log(&self.shared.engine.manifest, log).is_ok());
        self.change(|recent| {
            recent.map = map;
            recent.logs.remove(0);
            recent.sheets.extend(sheets);
        });
        Ok(())
    }

    fn sheets_to_remake(&self) -> Option<Vec<Arc<Sheet>>> {
        let (sheets, full_bytes) = (&self.recent.sheets, self.shared.indexes.budget.sorter_bytes);
        let small = || sheets.iter().filter(|sheet| sheet.weight_bytes <= full_bytes / SHEETS_JOINED);
        if let Some(worn) = sheets.iter().find(|sheet| sheet.has_paid()) {
            // A hot key is in many sheets, and would be found in each if they were made again apart.
            let cheap = small().filter(|sheet| !Arc::ptr_eq(sheet, worn) && sheet.cost() <= 2 * worn.cost());
            return Some(cheap.take(SHEETS_JOINED).chain([worn]).cloned().collect());
        }
        let mut classes = BTreeMap::<_, Vec<_>>::new();
        small()
            .for_each(|sheet| classes.entry(sheet.cost().ilog(SHEETS_JOINED as u64)).or_default().push(sheet.clone()));
        classes.into_values().find_map(|alike| alike.get(..SHEETS_JOINED).map(<[_]>::to_vec))
    }

    /// Replaces sheets with what the engine now has under their keys.
    fn remake(&mut self, old: &[Arc<Sheet>], list: Arc<IndexList>) -> Result<(), Fault> {
        let mut keys = Vec::new();
        for mut reader in old.iter().map(|sheet| sheet.keys.entries().in_bulk()) {
            for rank in 0..reader.count() {
                let mut key = Vec::new();
                reader.read(rank, &mut key).map_err(self.shared.indexes.failed())?;
                keys.push(key);
            }
        }
        keys.sort();
        keys.dedup();
        let mut sifter = Sifter::new(self.shared, list, VersionsSeen::All);
        let mut cursor = self.shared.engine.rows.cursor(Access::PassingRow);
        for target in keys.into_iter().map(|key| Target::new(self.table, &key, Lsn::MAX)) {
            cursor.seek(target.bytes());
            sifter.take_row(&mut *cursor, &target)?;
        }
        let new = sifter.finish()?;
        self.change(|recent| {
            recent.sheets.retain(|sheet| !old.iter().any(|old| Arc::ptr_eq(old, sheet)));
            recent.sheets.extend(new);
        });
        Ok(())
    }

    fn is_rescan_due(&self, list: &IndexList) -> bool {
        let kept = self.of_table.kept();
        kept.len() != list.indexes.len()
            || kept.iter().any(|kept| self.recent.covered.position(kept.id).is_none())
            || 2 * self.of_table.folded_versions.load(Relaxed) > self.recent.keys()
            || self.recent.keys() > 2 * self.recent.rescanned_keys + GROWTH_KEYS_MIN
    }

    fn begin_rescan(&mut self) -> Result<(), Fault> {
        self.shared.engine.manifest.env.room.check_to_spare()?;
        let all = Vec::from_iter(self.of_table.kept().iter().map(|kept| kept.index.clone()));
        let covered = all.iter().filter(|index| self.recent.covered.position(index.id()).is_some()).cloned().collect();
        self.of_table.folded_versions.store(0, Relaxed);
        self.replace_log(Arc::new(IndexList::new(all)), Arc::new(IndexList::new(covered)))?;
        self.change(|recent| {
            let mut superseded = std::mem::take(&mut recent.sheets);
            superseded.retain(|_| !recent.covered.indexes.is_empty());
            recent.rescan = Some(Rescan { next: Vec::new(), superseded });
        });
        Ok(())
    }

    /// Reads about one sheet's worth of the engine.
    fn go_on_rescanning(&mut self, rescan: &Rescan, list: Arc<IndexList>) -> Result<(), Fault> {
        self.shared.engine.manifest.env.room.check_to_spare()?;
        let span = layout::span(self.table, &KeyRange { start: rescan.next.clone(), end: None });
        let (mut sifter, mut target) = (Sifter::new(self.shared, list.clone(), VersionsSeen::All), Target::default());
        let mut cursor = self.shared.engine.rows.cursor(Access::Bulk(&span.end));
        cursor.seek(&span.start);
        for _ in 0..STEP_ROWS_MAX {
            let has_room = !sifter.writer.is_full() && !sifter.writer.has_written();
            let Some((key, _)) = cursor.entry()?.filter(|_| has_room) else { break };
            target.move_to_row(layout::prefix_of(key));
            sifter.take_row(&mut *cursor, &target)?;
            target.move_to_position(Lsn::ZERO);
            cursor.advance(target.bytes())?;
        }
        let next = cursor.entry()?.map(|(key, _)| key[TABLE_BYTES..].to_vec());
        let sheets = sifter.finish()?;
        self.change(|recent| {
            recent.sheets.extend(sheets);
            recent.rescan = next.map(|next| Rescan { next, superseded: rescan.superseded.clone() });
            if recent.rescan.is_none() {
                (recent.covered, recent.rescanned_keys) = (list, recent.keys());
            }
        });
        Ok(())
    }
}
