//! The engine on RocksDB: one column family, with its write-ahead log off.

use std::ffi::CStr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use freshet_types::Fault;
use rust_rocksdb::checkpoint::Checkpoint;
use rust_rocksdb::compaction_filter::{CompactionFilter, Decision};
use rust_rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};
use rust_rocksdb::event_listener::{EventListener, FlushJobInfo};
use rust_rocksdb::{
    BottommostLevelCompaction, CompactOptions, DB, DBRawIterator, FlushOptions, Range, ReadOptions, ReadTier,
    SizeApproximationOptions, WriteBatch, WriteOptions,
};

use super::tuning::{BULK_LIMITS, Budget, give_way};
use super::{Access, Batch, Cursor, Engine, Entry, Filter, Filters, Setup, Usage};
use crate::layout::Span;
use crate::waterline::Waterline;

/// The most that RocksDB adds to each key and value in a batch.
const WRITE_OVERHEAD_BYTES: usize = 12;
const SWEEP_PAUSE: Duration = Duration::from_secs(10);

pub struct Rocks {
    db: Arc<DB>,
    budget: Budget,
    unlogged: WriteOptions,
}

fn failed(error: rust_rocksdb::Error) -> Fault {
    Fault::Store(error.into_string())
}

impl Rocks {
    pub fn open(setup: Setup) -> Result<Rocks, Fault> {
        let budget = Budget::new(setup.memory_bytes);
        let mut options = budget.writing();
        options.create_if_missing(setup.create);
        options.set_compaction_filter_factory(Factory(setup.filters));
        options.add_event_listener(Flushes(setup.waterline));
        let mut unlogged = WriteOptions::default();
        unlogged.disable_wal(true);
        unlogged.set_memtable_insert_hint_per_batch(true);
        let rocks = Rocks { db: Arc::new(DB::open(&options, setup.dir).map_err(failed)?), budget, unlogged };

        // Until its first unlogged write has returned, RocksDB takes the memtable to be durable.
        let mut first = Batch::default();
        first.delete(&[]);
        rocks.write(first)?;
        Ok(rocks)
    }

    fn property(&self, name: &str) -> u64 {
        self.db.property_int_value(name).ok().flatten().unwrap_or(0)
    }
}

impl Engine for Rocks {
    fn write(&self, mut batch: Batch) -> Result<(), Fault> {
        let mut writes = WriteBatch::with_capacity_bytes(batch.bytes() + (batch.len() + 1) * WRITE_OVERHEAD_BYTES);
        for (key, value) in batch.sorted() {
            match value {
                Some(value) => writes.put(key, value),
                None => writes.delete(key),
            }
        }
        self.db.write_opt(&writes, &self.unlogged).map_err(failed)
    }

    fn delete_span(&self, span: &Span) -> Result<(), Fault> {
        let mut writes = WriteBatch::default();
        writes.delete_range(&span.start, &span.end);
        self.db.write_opt(&writes, &self.unlogged).map_err(failed)
    }

    fn cursor(&self, access: Access) -> Box<dyn Cursor> {
        cursor(self.db.clone(), access)
    }

    fn get_flushed(&self, key: &[u8]) -> Result<Option<Vec<u8>>, Fault> {
        let mut options = ReadOptions::default();
        options.set_read_tier(ReadTier::Persisted);
        self.db.get_opt(key, &options).map_err(failed)
    }

    fn flush(&self) -> Result<(), Fault> {
        let mut options = FlushOptions::default();
        options.set_allow_write_stall(true);
        self.db.flush_opt(&options).map_err(failed)
    }

    fn compact(&self, span: &Span) -> Result<(), Fault> {
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        self.db.compact_range_opt(Some(&span.start), Some(&span.end), &options);
        Ok(())
    }

    fn stop_compacting(&self) {
        self.db.disable_manual_compaction();
    }

    fn checkpoint(&self, into: &Path, access: Access) -> Result<Box<dyn Cursor>, Fault> {
        self.flush()?;
        Checkpoint::new(&*self.db).and_then(|checkpoint| checkpoint.create_checkpoint(into)).map_err(failed)?;
        let mut options = self.budget.reading();
        options.set_max_open_files(32);
        options.set_skip_stats_update_on_db_open(true);
        Ok(cursor(Arc::new(DB::open_for_read_only(&options, into, false).map_err(failed)?), access))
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
            has_unflushed: self.property("rocksdb.num-entries-active-mem-table") > 0
                || self.property("rocksdb.num-immutable-mem-table") > 0,
        }
    }

    fn is_behind(&self) -> bool {
        BULK_LIMITS.iter().any(|&(name, limit)| self.property(name) >= limit)
    }

    fn sweep_pause(&self) -> Duration {
        SWEEP_PAUSE
    }
}

self_cell::self_cell!(
    struct RocksCursor {
        owner: Arc<DB>,
        #[covariant]
        dependent: DBRawIterator,
    }
);

fn cursor(db: Arc<DB>, access: Access) -> Box<dyn Cursor> {
    let mut options = ReadOptions::default();
    match access {
        Access::Row => options.set_prefix_same_as_start(true),
        Access::RecentRow => {
            options.set_prefix_same_as_start(true);
            options.set_read_tier(ReadTier::Memtable);
        }
        Access::Until(end) | Access::Bulk(end) => {
            options.set_total_order_seek(true);
            options.set_iterate_upper_bound(end);
            options.fill_cache(matches!(access, Access::Until(_)));
        }
    }
    Box::new(RocksCursor::new(db, |db| db.raw_iterator_opt(options)))
}

impl Cursor for RocksCursor {
    fn seek(&mut self, key: &[u8]) {
        self.with_dependent_mut(|_, iterator| iterator.seek(key));
    }

    fn seek_last(&mut self) {
        self.with_dependent_mut(|_, iterator| iterator.seek_to_last());
    }

    fn step(&mut self) {
        self.with_dependent_mut(|_, iterator| iterator.next());
    }

    fn entry(&self) -> Result<Option<Entry<'_>>, Fault> {
        let iterator = self.borrow_dependent();
        match iterator.item() {
            None => iterator.status().map(|()| None).map_err(failed),
            entry => Ok(entry),
        }
    }
}

struct Flushes(Arc<Waterline>);

impl EventListener for Flushes {
    fn on_flush_begin(&self, _: &FlushJobInfo) {
        self.0.before_flush();
    }
}

struct Factory(Filters);

impl CompactionFilterFactory for Factory {
    type Filter = Filtering;

    fn create(&mut self, _: CompactionFilterContext) -> Filtering {
        give_way();
        Filtering(self.0())
    }

    fn name(&self) -> &CStr {
        c"freshet.garbage"
    }
}

struct Filtering(Filter);

impl CompactionFilter for Filtering {
    fn filter(&mut self, _level: u32, key: &[u8], value: &[u8]) -> Decision {
        if self.0(key, value) { Decision::Keep } else { Decision::Remove }
    }

    fn name(&self) -> &CStr {
        c"freshet.garbage"
    }
}
