//! Which indexes a store keeps of which tables, and what writers and readers tell the indexer.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use freshet_env::Env;
use freshet_segments::index_runs::{RunFiles, RunSorter};
use freshet_types::database::IndexSource;
use freshet_types::index::{Index, IndexId, Interruptible};
use freshet_types::{Change, Fault, Lsn, Op, TableId, crc32c};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use super::budget::Budget;
use super::coverage::KeptIndex;
use super::inputs::Inputs;
use super::keys_only::{KEYS_FOR_A_SAMPLE, KeysOnly, ReadSamples};
use super::log::{Log, LogMemory};
use super::queue::Queue;
use super::recent::Recent;
use super::replaced::ReplacedVersions;
use super::segment_run::{Member, SegmentRun};
use super::sheet::SCRATCH_STEM;
use crate::layout::Origin;
use crate::segments::{Manifest, Piece};

/// The indexer looks at a log each time that it has grown by this much.
const LOG_STEP_BYTES: usize = 32 << 10;
/// An index is in use for so many ticks after its last probe.
const IN_USE_TICKS: u64 = 100;

/// All of one store's indexes.
pub struct Indexes {
    pub files: Arc<RunFiles>,
    pub budget: Budget,
    pub replaced: ReplacedVersions,
    pub source: OnceLock<Arc<dyn IndexSource>>,
    pub log_memory: Arc<LogMemory>,
    /// The indexer's clock, which starts at one.
    pub tick: AtomicU64,
    /// Starts the indexer.
    pub first_use: Arc<Notify>,
    /// The tables whose logs and sheets, whose segments, and whose runs may need work.
    pub for_sheets: Arc<Queue>,
    pub for_runs: Arc<Queue>,
    pub for_merges: Arc<Queue>,
    /// The catalog's keys that have been written since the indexer looked. It is no larger than the catalog.
    pub redefined: Mutex<BTreeSet<Vec<u8>>>,
    /// The tables with no index that have had a segment sealed since then.
    pub sealed: Mutex<BTreeSet<TableId>>,
    /// Held by the one probe that may be making a run. It turns false once the directory may be another's.
    pub may_probes_write: Mutex<bool>,
    read_samples: Mutex<ReadSamples>,
    dir: PathBuf,
    tables: RwLock<BTreeMap<TableId, Arc<TableIndexes>>>,
    /// The names of an earlier process's files, for indexes that nobody has asked for yet.
    unclaimed: Mutex<BTreeMap<TableId, BTreeMap<IndexId, Vec<String>>>>,
}

/// The indexes of one table.
#[derive(Default)]
pub struct TableIndexes {
    kept: RwLock<Vec<Arc<KeptIndex>>>,
    /// A writer holds the lock while it appends, so no log is written once it has been replaced.
    recent: Mutex<Arc<Recent>>,
    /// The segments whose runs are being made.
    pub building: Mutex<BTreeSet<u64>>,
    /// How many versions folds have moved out of the engine since the last rescan began.
    pub folded_versions: AtomicU64,
}

impl TableIndexes {
    pub fn kept(&self) -> Vec<Arc<KeptIndex>> {
        self.kept.read().clone()
    }

    pub fn index(&self, id: IndexId) -> Option<Arc<KeptIndex>> {
        self.kept.read().iter().find(|kept| kept.id == id).cloned()
    }

    pub fn recent(&self) -> Arc<Recent> {
        self.recent.lock().clone()
    }

    /// Puts `new` in the place of `old`, unless that has been replaced meanwhile.
    pub fn replace_recent(&self, old: &Arc<Recent>, new: Recent) -> Option<Arc<Recent>> {
        let (new, mut recent) = (Arc::new(new), self.recent.lock());
        if !Arc::ptr_eq(&recent, old) {
            return None;
        }
        *recent = new.clone();
        drop(recent);
        old.logs.iter().filter(|log| !new.logs.iter().any(|kept| Arc::ptr_eq(kept, log))).for_each(|log| log.release());
        Some(new)
    }

    /// Drops the logs and sheets, so that nothing finds the engine's rows until a rescan.
    pub fn abandon_recent(&self) {
        while self.replace_recent(&self.recent(), Recent::default()).is_none() {}
    }
}

impl Indexes {
    /// Lists the runs in a store's directory, and removes its scratch files.
    pub fn open(env: &Env, dir: &Path, memory_bytes: u64) -> Result<Indexes, Fault> {
        let budget = Budget::new(memory_bytes);
        let files = RunFiles::new(env, dir, budget.cache_bytes);
        let mut unclaimed = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        for name in env.disk.list(dir).map_err(Fault::disk(dir))? {
            if name.starts_with(SCRATCH_STEM) {
                files.remove(&name);
            } else if let Some((table, index)) = SegmentRun::owner_of(&name) {
                unclaimed.entry(table).or_default().entry(index).or_default().push(name);
            }
        }
        Ok(Indexes {
            files,
            budget,
            replaced: ReplacedVersions::new(budget.marks_bytes),
            source: OnceLock::new(),
            log_memory: Arc::default(),
            tick: AtomicU64::new(1),
            first_use: Arc::default(),
            for_sheets: Arc::default(),
            for_runs: Arc::default(),
            for_merges: Arc::default(),
            redefined: Mutex::default(),
            sealed: Mutex::default(),
            may_probes_write: Mutex::new(true),
            read_samples: Mutex::default(),
            dir: dir.to_owned(),
            tables: RwLock::default(),
            unclaimed: Mutex::new(unclaimed),
        })
    }

    pub fn table(&self, table: TableId) -> Option<Arc<TableIndexes>> {
        self.tables.read().get(&table).cloned()
    }

    /// Whether an index has been probed in the last few seconds.
    pub fn is_in_use(&self, kept: &KeptIndex) -> bool {
        kept.probed_at.load(Relaxed) > self.tick.load(Relaxed).saturating_sub(IN_USE_TICKS)
    }

    /// What knows all of a table's keys in the engine, if anything does.
    pub fn recent_keys(&self, table: TableId) -> Option<Arc<Recent>> {
        self.tables.read().get(&table).map(|table| table.recent()).filter(|recent| !recent.covered.indexes.is_empty())
    }

    /// Counts a read by key toward the [filters](super::keys_only) of a table that has no index.
    #[inline]
    pub fn note_read_by_key(&self, manifest: &Manifest, table: TableId, key: &[u8]) {
        if self.source.get().is_none() || !crc32c(&[key]).is_multiple_of(KEYS_FOR_A_SAMPLE) {
            return;
        }
        let tick = self.tick.load(Relaxed);
        if !self.read_samples.lock().add(table, tick) || manifest.set().of(table).is_empty() {
            return;
        }
        match self.table(table) {
            Some(table) => table.index(KeysOnly::ID).iter().for_each(|kept| kept.wanted_at.store(tick, Relaxed)),
            None => _ = self.keep(manifest, table, &[Arc::new(KeysOnly)]),
        }
    }

    /// At most `count` of the tables that have indexes, from the first after `after`.
    pub fn tables_after(&self, after: TableId, count: usize) -> Vec<(TableId, Arc<TableIndexes>)> {
        let tables = self.tables.read();
        tables.range((Bound::Excluded(after), Bound::Unbounded)).take(count).map(|(id, it)| (*id, it.clone())).collect()
    }

    /// Begins to keep these indexes of a table, unless they are kept.
    pub fn keep(&self, manifest: &Manifest, table: TableId, indexes: &[Arc<dyn Index>]) -> Arc<TableIndexes> {
        // This lock also keeps the table from being forgotten meanwhile. No writer takes it.
        let mut unclaimed = self.unclaimed.lock();
        let of_table = self.tables.write().entry(table).or_default().clone();
        for index in indexes.iter().filter(|index| of_table.index(index.id()).is_none()) {
            let (kept, set) = (KeptIndex::new(index.clone(), self.tick.load(Relaxed)), manifest.set());
            let names = unclaimed.get_mut(&table).and_then(|names| names.remove(&kept.id)).unwrap_or_default();
            kept.edit(names.iter().filter_map(|name| SegmentRun::adopt(&self.files, name, table, &set)), |_| false);
            of_table.kept.write().push(Arc::new(kept));
        }
        self.first_use.notify_one();
        self.call_for(table);
        of_table
    }

    /// Stops keeping some of a table's indexes, and removes their files.
    pub fn forget(&self, table: TableId, is_unwanted: impl Fn(&KeptIndex) -> bool) {
        let no_keeping = self.unclaimed.lock();
        let Some(of_table) = self.table(table) else { return };
        let unwanted = Vec::from_iter(of_table.kept.write().extract_if(.., |kept| is_unwanted(kept)));
        if of_table.kept.read().is_empty() {
            // In this order: once writers no longer find the table, no reader may trust its log.
            of_table.abandon_recent();
            self.tables.write().remove(&table);
        }
        drop(no_keeping);
        unwanted.iter().for_each(|kept| kept.edit([], |_| true));
    }

    /// Removes the files that an earlier process left, and that no index has claimed.
    pub fn remove_unclaimed(&self) {
        let names = std::mem::take(&mut *self.unclaimed.lock());
        names.values().flat_map(BTreeMap::values).flatten().for_each(|name| self.files.remove(name));
    }

    /// Says that a table has a new segment.
    pub fn note_sealed(&self, table: TableId) {
        if self.tables.read().contains_key(&table) {
            self.for_runs.push(table);
        } else if self.source.get().is_some() {
            self.sealed.lock().insert(table);
        }
    }

    /// Has the indexer look at everything of a table.
    pub fn call_for(&self, table: TableId) {
        if self.tables.read().contains_key(&table) {
            [&self.for_sheets, &self.for_runs, &self.for_merges].iter().for_each(|queue| queue.push(table));
        }
    }

    /// Logs versions. It comes after the engine has them, and before any snapshot shows them.
    pub fn note_written(&self, versions: &[(Lsn, Origin, Change)]) {
        let tables = self.tables.read();
        for (position, origin, change) in versions {
            if change.table == TableId::CATALOG && self.source.get().is_some() {
                self.redefined.lock().insert(change.key.to_vec());
            }
            let Some(table) = tables.get(&change.table).filter(|_| change.op != Op::Lock) else { continue };
            let recent = table.recent.lock();
            let Some(log) = recent.logs.last() else { continue };
            let (before, after) = log.append(*position, *origin, change);
            let is_over = self.log_memory.versions.load(Relaxed) > self.budget.logs_bytes;
            if is_over && 2 * after > self.budget.logs_bytes / tables.len() {
                // The sheets are left for the indexer to drop, since that removes files.
                let (old, new) =
                    (recent.clone(), Recent { sheets: recent.all_sheets().cloned().collect(), ..Recent::default() });
                drop(recent);
                table.replace_recent(&old, new);
                tracing::debug!(
                    table = change.table.0,
                    "the indexer is behind, and will read the table's recent rows again"
                );
                self.for_sheets.push(change.table);
            } else if before / LOG_STEP_BYTES != after / LOG_STEP_BYTES || self.is_over_share(after, tables.len()) {
                self.for_sheets.push(change.table);
            }
        }
    }

    /// Says that a table's segments have been rewritten, and have taken so many versions from the engine.
    pub fn note_folded(&self, table: TableId, versions: u64) {
        self.table(table).inspect(|table| _ = table.folded_versions.fetch_add(versions, Relaxed));
        self.call_for(table);
    }

    /// Whether a log is to become a sheet, for its own size or for that of all.
    pub fn is_full(&self, log: &Log) -> bool {
        let tables = self.tables.read().len();
        log.bytes() >= self.budget.one_log_bytes || self.is_over_share(log.memory_bytes(), tables)
    }

    /// Once logs have half their memory, each of so many tables gets only its share.
    fn is_over_share(&self, bytes: usize, tables: usize) -> bool {
        let LogMemory { versions, sorted } = &*self.log_memory;
        versions.load(Relaxed).max(sorted.load(Relaxed)) > self.budget.logs_bytes / 2
            && 8 * tables * bytes > self.budget.logs_bytes
    }

    /// Makes one segment's run for each of `indexes`, from all its versions.
    pub fn write_runs(
        &self,
        piece: &Piece,
        indexes: &[Arc<KeptIndex>],
        inputs: &Inputs,
        interrupt: &dyn Interruptible,
    ) -> Result<(), Fault> {
        let mut sorter = RunSorter::new(&self.files, SCRATCH_STEM, self.budget.sorter_bytes);
        let write = |kept: &Arc<KeptIndex>| {
            let mut out = SegmentRun::create(&self.files, piece.table, kept.id)?;
            let (run, has_several) = inputs.write(&*kept.index, &mut sorter, &mut out, interrupt)?;
            out.flush()?;
            let run = SegmentRun::new(run, vec![Member::of(piece)], has_several, self.tick.load(Relaxed));
            kept.edit([SegmentRun { awaited: Arc::downgrade(&piece.segment), ..run }], |_| false);
            Ok(())
        };
        indexes
            .iter()
            .filter(|kept| kept.id != KeysOnly::ID && !kept.has_run_of(piece.number))
            .try_for_each(write)
            .map_err(self.failed())
    }

    /// Turns a failure to read or write a run into a fault.
    pub fn failed(&self) -> impl FnOnce(io::Error) -> Fault {
        Fault::disk(&self.dir)
    }

    /// The memory that cached blocks and logs take now.
    pub fn memory_bytes(&self) -> u64 {
        let LogMemory { versions, sorted } = &*self.log_memory;
        self.files.memory_bytes() + (versions.load(Relaxed) + sorted.load(Relaxed)) as u64
    }
}
