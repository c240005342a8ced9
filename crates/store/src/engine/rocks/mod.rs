//! The engine on RocksDB: one column family, with its write-ahead log off.

mod cursor;
mod filter;
mod health;
mod pacer;
mod pieces;
mod tuning;

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use freshet_env::{Disk, Env, Random};
use freshet_types::Fault;
use parking_lot::{Mutex, RwLock};
use rust_rocksdb::checkpoint::Checkpoint;
use rust_rocksdb::{
    BottommostLevelCompaction, CompactOptions, DB, ErrorKind, FlushOptions, Range, ReadOptions, ReadTier,
    SizeApproximationOptions, WriteBatch, WriteOptions,
};

use self::filter::Factory;
use self::health::{Events, Health, is_full};
use self::pacer::Pacer;
use self::pieces::{Head, Heads, Id, Piece};
use self::tuning::{Budget, CLOSED_MEMTABLES_MAX, bulk_limits, shares};
use super::{Access, Batch, Cursor, Engine, Setup, Usage};
use crate::layout::Span;

/// The most that RocksDB adds to each key and value in a batch.
const WRITE_OVERHEAD_BYTES: usize = 12;
/// Of a wide value's pieces, this much is written at a time.
const PIECES_WRITTEN_BYTES: usize = 256 << 10;
/// One sweep reads this many heads.
const SWEPT_VALUES_MAX: usize = 32;
const VACUUM_PAUSE: Duration = Duration::from_secs(10);
const FLUSH_POLL: Duration = Duration::from_millis(1);
/// A write stall with no flush at work for this many polls is not going to end.
const IDLE_POLLS_MAX: u32 = 10_000;
const RESUME_POLL: Duration = Duration::from_millis(100);
const TRIAL_FILE: &str = "trial-flush";
const TRIAL_PIECE_BYTES: usize = 64 << 10;

pub struct Rocks {
    db: Arc<DB>,
    budget: Budget,
    unlogged: WriteOptions,
    disk: Arc<dyn Disk>,
    health: Arc<Health>,
    pacer: Arc<Pacer>,
    is_stopped: AtomicBool,
    trial_turn: Mutex<()>,
    random: Arc<dyn Random>,
    heads: Arc<Heads>,
    /// Shared while wide values are written, so that no span is deleted between pieces and their head.
    wide_writes: RwLock<()>,
    /// The key at which the next sweep begins.
    unswept: Mutex<Vec<u8>>,
}

#[allow(clippy::disallowed_methods, reason = "RocksDB is never simulated, and its callers expect to block")]
fn pause(time: Duration) {
    std::thread::sleep(time);
}

impl Rocks {
    pub fn open(env: &Env, setup: Setup) -> Result<Rocks, Fault> {
        let health = Arc::new(Health::new(setup.dir, setup.damage));
        let budget = Budget::new(setup.memory_bytes);
        let mut options = budget.writing();
        options.create_if_missing(setup.create);
        let pacer = Arc::<Pacer>::default();
        let heads = Arc::new(Heads::new(health.clone()));
        options.set_compaction_filter_factory(Factory(setup.filters, pacer.clone(), heads.clone()));
        options.add_event_listener(Events { health: health.clone(), flush_boundary: setup.flush_boundary });
        let mut unlogged = WriteOptions::default();
        unlogged.disable_wal(true);
        unlogged.set_memtable_insert_hint_per_batch(true);
        let db = Arc::new(DB::open(&options, setup.dir).map_err(|error| health.fault_at_open(&*env.disk, error))?);
        let rocks = Rocks {
            db,
            budget,
            unlogged,
            disk: env.disk.clone(),
            health,
            pacer,
            is_stopped: AtomicBool::new(false),
            trial_turn: Mutex::default(),
            random: env.random.clone(),
            heads,
            wide_writes: RwLock::default(),
            unswept: Mutex::default(),
        };

        // Until its first unlogged write has returned, RocksDB takes the memtable to be durable.
        let mut first = Batch::default();
        first.delete(&[]);
        rocks.write(first)?;
        rocks.heads.look_in(Some(rocks.db.clone()));
        Ok(rocks)
    }

    /// If the disk had no room even for its manifest, RocksDB turns writes away, whole, until it has
    /// resumed by itself.
    fn write_batch(&self, writes: &WriteBatch) -> Result<(), Fault> {
        loop {
            match self.db.write_opt(writes, &self.unlogged) {
                Err(error) if is_full(&error) => self.check_running().map(|()| pause(RESUME_POLL))?,
                outcome => return outcome.map_err(self.failed()),
            }
        }
    }

    /// Writes all but its head, no faster than memtables are flushed. A full disk would hold that up, so then the rest goes
    /// into one memtable.
    fn write_pieces(&self, key: &[u8], value: &[u8], id: Id) -> Result<(), Fault> {
        let (mut writes, is_starved) = (WriteBatch::default(), || self.health.is_starved.load(SeqCst));
        for (key, piece) in pieces::divide(key, value, id) {
            if writes.size_in_bytes() >= PIECES_WRITTEN_BYTES && !is_starved() {
                self.write_batch(&writes)?;
                writes.clear();
                while self.property("rocksdb.num-immutable-mem-table") >= CLOSED_MEMTABLES_MAX && !is_starved() {
                    // An empty write fails if the flush has, for any other reason.
                    self.check_running().and_then(|()| self.write_batch(&writes))?;
                    pause(FLUSH_POLL);
                }
            }
            writes.put(key, piece);
        }
        self.write_batch(&writes)
    }

    fn check_running(&self) -> Result<(), Fault> {
        if self.is_stopped.load(SeqCst) { Err(Fault::Stopping) } else { Ok(()) }
    }

    /// Each flush closes a memtable, and writers wait once too many are closed. So after one has found
    /// the disk full, the next is tried only when it will fit.
    fn check_room_to_flush(&self) -> Result<(), Fault> {
        let Health { dir, is_starved, .. } = &*self.health;
        if is_starved.load(SeqCst) {
            let free_bytes = self.disk.space(dir).map_err(Fault::disk(dir))?.free_bytes;
            let needed_bytes = self.property("rocksdb.cur-size-all-mem-tables");
            if free_bytes < needed_bytes {
                return Err(self.health.full());
            }
            self.try_writing(needed_bytes).map_err(Fault::disk(dir))?;
            is_starved.store(false, SeqCst);
        }
        Ok(())
    }

    /// The free bytes say nothing of inodes, or of a quota.
    fn try_writing(&self, bytes: u64) -> io::Result<()> {
        let (path, piece) = (self.health.dir.join(TRIAL_FILE), vec![0; TRIAL_PIECE_BYTES]);
        let _turn = self.trial_turn.lock();
        let file = self.disk.create(&path)?;
        self.disk.remove(&path)?;
        (0..bytes).step_by(piece.len()).try_for_each(|offset| file.write_at(offset, &piece))
    }

    /// RocksDB refuses while writers wait for earlier flushes, as they do on a slow disk.
    fn begin_flush(&self) -> Result<(), Fault> {
        let mut options = FlushOptions::default();
        options.set_allow_write_stall(true);
        options.set_wait(false);
        let mut idle_polls = 0;
        loop {
            self.check_room_to_flush()?;
            match self.db.flush_opt(&options) {
                Err(error) if error.kind() == ErrorKind::TryAgain && idle_polls < IDLE_POLLS_MAX => {}
                outcome => return outcome.map_err(self.failed()),
            }
            self.check_running()?;
            idle_polls = if self.property("rocksdb.num-running-flushes") == 0 { idle_polls + 1 } else { 0 };
            pause(FLUSH_POLL);
        }
    }

    fn failed(&self) -> impl Fn(rust_rocksdb::Error) -> Fault {
        |error| self.health.fault(error)
    }

    fn property(&self, name: &str) -> u64 {
        self.db.property_int_value(name).ok().flatten().unwrap_or(0)
    }
}

impl Drop for Rocks {
    fn drop(&mut self) {
        self.heads.look_in(None);
    }
}

impl Engine for Rocks {
    fn write(&self, mut batch: Batch) -> Result<(), Fault> {
        let bytes = batch.bytes().min(2 * PIECES_WRITTEN_BYTES) + (batch.len() + 1) * WRITE_OVERHEAD_BYTES;
        let (mut writes, mut wide_write, mut ids) = (WriteBatch::with_capacity_bytes(bytes), None, Vec::new());
        for (key, value) in batch.sorted() {
            match value {
                Some(value) if pieces::is_wide(key, value) => {
                    wide_write.get_or_insert_with(|| self.wide_writes.read());
                    let id = self.random.next_u64().to_be_bytes();
                    ids.push(id);
                    self.heads.expect(id);
                    self.write_pieces(key, value, id)?;
                    writes.put(key, Head::encode(value, id));
                }
                Some(value) => writes.put(key, value),
                None => writes.delete(key),
            }
        }
        drop(batch);
        self.write_batch(&writes)?;
        ids.into_iter().for_each(|id| self.heads.note_written(id, self.db.latest_sequence_number()));
        Ok(())
    }

    fn delete_span(&self, span: &Span) -> Result<(), Fault> {
        let (mut writes, _alone) = (WriteBatch::default(), self.wide_writes.write());
        writes.delete_range(&span.start, &span.end);
        self.write_batch(&writes)
    }

    fn cursor(&self, access: Access) -> Box<dyn Cursor> {
        cursor::open((self.db.clone(), self.health.clone()), access)
    }

    fn get_flushed(&self, key: &[u8]) -> Result<Option<Vec<u8>>, Fault> {
        let mut options = ReadOptions::default();
        options.set_read_tier(ReadTier::Persisted);
        self.db.get_opt(key, &options).map_err(self.failed())
    }

    /// RocksDB's own wait would not end when a flush is forgiven.
    fn flush(&self) -> Result<(), Fault> {
        let sequence = self.db.latest_sequence_number();
        self.begin_flush()?;
        let Health { flushed_sequence, is_starved, .. } = &*self.health;
        while flushed_sequence.load(SeqCst) < sequence && self.property("rocksdb.num-immutable-mem-table") > 0 {
            self.check_running()?;
            if is_starved.load(SeqCst) {
                return Err(self.health.full());
            }
            // An empty write fails if the flush has, for any other reason.
            self.db.write_opt(&WriteBatch::default(), &self.unlogged).map_err(self.failed())?;
            pause(FLUSH_POLL);
        }
        Ok(())
    }

    fn compact(&self, span: &Span) -> Result<(), Fault> {
        if let Err(fault) = self.check_room_to_flush() {
            return fault.unless_full_disk();
        }
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        self.db.compact_range_opt(Some(&span.start), Some(&span.end), &options);
        Ok(())
    }

    /// A head's deletion sinks through every file that spans its key. Pieces that it misses begin a file, and those that a
    /// crash has left without a head begin or end one.
    fn sweep(&self) -> Result<(), Fault> {
        let (files, mut unswept) = (self.db.live_files().map_err(self.failed())?, self.unswept.lock());
        let ends = files.iter().flat_map(|file| [&file.start_key, &file.end_key]).flatten();
        let values = BTreeSet::from_iter(ends.filter_map(|key| Some(Piece { index: 0, ..Piece::decode(key)? })));
        let mut values = values.into_iter().skip_while(|piece| piece.head_key < &unswept[..]);
        for piece in values.by_ref().take(SWEPT_VALUES_MAX).filter(|piece| self.heads.is_nameless(piece)) {
            self.compact(&piece.span_of_all())?;
        }
        *unswept = values.next().map(|piece| piece.head_key.to_vec()).unwrap_or_default();
        Ok(())
    }

    fn stop(&self) {
        self.is_stopped.store(true, SeqCst);
        self.db.cancel_all_background_work(false);
        self.db.disable_manual_compaction();
    }

    fn scrub(&self) -> Result<(), Fault> {
        let mut options = ReadOptions::default();
        options.fill_cache(false);
        self.db.verify_checksum_opt(&options).map_err(self.failed())
    }

    fn checkpoint(&self, into: &Path, access: Access) -> Result<Box<dyn Cursor>, Fault> {
        self.flush()?;
        Checkpoint::new(&*self.db).and_then(|checkpoint| checkpoint.create_checkpoint(into)).map_err(self.failed())?;
        let mut options = self.budget.reading();
        options.set_max_open_files(32);
        options.set_skip_stats_update_on_db_open(true);
        let copy = DB::open_for_read_only(&options, into, false).map_err(self.failed())?;
        Ok(cursor::open((Arc::new(copy), self.health.clone()), access))
    }

    fn span_bytes(&self, span: &Span) -> u64 {
        let mut options = SizeApproximationOptions::default();
        options.set_include_files(true);
        options.set_include_memtables(true);
        let sizes = self.db.get_approximate_sizes_with_options(&options, &[Range::new(&span.start, &span.end)]);
        sizes.map_or(0, |sizes| sizes.iter().sum())
    }

    fn usage(&self) -> Usage {
        let memtables = self.property("rocksdb.size-all-mem-tables");
        let readers = self.property("rocksdb.estimate-table-readers-mem");
        Usage {
            disk_bytes: self.property("rocksdb.total-sst-files-size"),
            memory_bytes: memtables + readers + self.budget.cache.get_usage() as u64,
            memtable_bytes: self.budget.memtable_bytes,
            has_unflushed: self.property("rocksdb.num-entries-active-mem-table") > 0
                || self.property("rocksdb.num-immutable-mem-table") > 0,
        }
    }

    fn resize(&self, memory_bytes: u64) -> Result<(), Fault> {
        let (memtable_bytes, cache_bytes) = shares(memory_bytes);
        self.budget.cache.clone().set_capacity(cache_bytes as usize);
        self.db.set_options(&[("write_buffer_size", &memtable_bytes.to_string())]).map_err(self.failed())
    }

    fn pace_compactions(&self, rate_max: Option<f64>) {
        self.pacer.set(rate_max);
    }

    fn is_behind(&self, slack: u64) -> bool {
        bulk_limits(slack).into_iter().any(|(name, limit)| self.property(name) >= limit)
    }

    fn vacuum_pause(&self) -> Duration {
        VACUUM_PAUSE
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "RocksDB is never simulated")]
mod tests {
    use tokio::sync::watch;

    use super::*;
    use crate::engine::EngineKind;

    #[test]
    fn a_flush_waits_out_a_write_stall() {
        let dir = tempfile::tempdir().unwrap();
        let setup = Setup {
            kind: EngineKind::Rocks,
            dir: dir.path(),
            create: true,
            memory_bytes: 1 << 20,
            filters: Arc::new(|| Box::new(|_, _| true)),
            flush_boundary: Arc::default(),
            damage: watch::Sender::new(None),
        };
        let rocks = Rocks::open(&Env::system(), setup).unwrap();
        // Each row fills a memtable, which takes less time than its flush.
        let row = vec![7; 1 << 20];
        let write = |key: u64| rocks.db.put_opt(key.to_be_bytes(), &row, &rocks.unlogged).unwrap();
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| (0..200).for_each(write));
            while !writer.is_finished() {
                rocks.flush().unwrap();
            }
        });
        rocks.flush().unwrap();
        assert!(rocks.get_flushed(&199_u64.to_be_bytes()).unwrap().is_some());
    }
}
