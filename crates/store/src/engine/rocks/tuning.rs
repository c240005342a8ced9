//! RocksDB's settings, and how one memory budget is shared among its parts.
//!
//! A reserve is set aside for what RocksDB does not count: table readers, compaction buffers, the
//! transaction table, and what the allocator has not yet given back. Half of the rest is for memtables.
//! The other half is the block cache, which holds every index and filter too, in partitions.

use rust_rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DBCompressionType, LogLevel, Options, SliceTransform,
};
use rustix::process::{Resource, getrlimit};

use super::pieces;
use crate::layout::{POSITION_BYTES, TABLE_BYTES};

const MB: u64 = 1 << 20;

/// With this many in memory every writer waits. It is the one stall left on, since the alternative
/// is to outgrow the budget, and it takes a disk that is slower than the small transactions alone.
const MEMTABLES_MAX: u64 = 5;
/// Bulk writers wait once this many are waiting for their flush.
pub const CLOSED_MEMTABLES_MAX: u64 = 2;
/// The part of the reserve that follows the rate of writing, and so does not shrink with the budget.
const RESERVE_BYTES: u64 = 44 * MB;
/// A scattered read that must open its file first costs several times as much. So more than this many are kept open
/// if the process may have four times as many, and the budget has this much for each.
const OPEN_FILES_MIN: u64 = 400;
const BYTES_FOR_AN_OPEN_FILE: u64 = 64 << 10;
/// Files well under the base level's size move down unmerged more often, and deleting one holds up the disk for
/// less long. But they are made larger, if need be, for all of a store of this size to stay open.
const OPEN_BYTES: u64 = 32 << 30;
/// LZ4 at twice its usual stride: compactions take about an eighth less time, and files are 3% larger.
const COMPRESSION_LEVEL: i32 = -2;
/// RocksDB's default, which LZ4 ignores.
const COMPRESSION_WINDOW_BITS: i32 = -14;
/// Compactions give way, but not by much: each file that they leave unmerged slows every read.
const COMPACTION_NICENESS: i32 = 5;

/// How much larger each level is than the one above. Ten would take a tenth less disk, but a job in random order
/// would rewrite half as much again, on every node.
const LEVEL_GROWTH: f64 = 5.0;

/// Files go to the disk in pieces of this size, each after the last, so that a commit's sync queues behind little.
const WRITE_BYTES: u64 = MB / 4;

/// Bulk writers wait while any of these is reached.
pub fn bulk_limits(slack: u64) -> [(&'static str, u64); 3] {
    [
        ("rocksdb.num-immutable-mem-table", CLOSED_MEMTABLES_MAX),
        ("rocksdb.num-files-at-level0", 16 * slack),
        ("rocksdb.estimate-pending-compaction-bytes", (16 << 30) * slack),
    ]
}

/// The size of one memtable, and of the cache.
pub fn shares(memory_bytes: u64) -> (u64, u64) {
    let reserve_bytes = (RESERVE_BYTES + memory_bytes / 6).min(memory_bytes / 3 * 2);
    let counted_bytes = memory_bytes - reserve_bytes;
    let memtable_bytes = (counted_bytes / 2 / MEMTABLES_MAX).clamp(MB / 4, 64 * MB);
    let cache_bytes = counted_bytes.saturating_sub(memtable_bytes * MEMTABLES_MAX).max(MB);
    (memtable_bytes, cache_bytes)
}

pub struct Budget {
    pub memtable_bytes: u64,
    /// A compaction holds the index and filter of the file that it is writing, outside the cache.
    file_bytes: u64,
    /// One flush, and the rest compactions.
    background_jobs: i32,
    open_files: i32,
    pub cache: Cache,
}

impl Budget {
    pub fn new(memory_bytes: u64) -> Budget {
        let (memtable_bytes, cache_bytes) = shares(memory_bytes);
        let files_allowed = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let open_files = (memory_bytes / BYTES_FOR_AN_OPEN_FILE).min(files_allowed / 4).max(OPEN_FILES_MIN);
        Budget {
            memtable_bytes,
            file_bytes: (OPEN_BYTES / open_files).clamp(memory_bytes / 24, memory_bytes / 8).clamp(8 * MB, 64 * MB),
            background_jobs: (memory_bytes / (64 * MB)).clamp(3, 6) as i32,
            open_files: open_files as i32,
            cache: Cache::new_hyper_clock_cache(cache_bytes as usize, 0),
        }
    }

    /// Enough to read the files.
    pub fn reading(&self) -> Options {
        let mut table = BlockBasedOptions::default();
        table.set_block_cache(&self.cache);
        table.set_block_size(8 << 10);
        // A wide row begins a block, or whoever read the rows before it would unpack it too.
        table.set_block_size_deviation(99);
        table.set_bloom_filter(10.0, false);
        table.set_whole_key_filtering(false);
        table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
        table.set_partition_filters(true);
        table.set_cache_index_and_filter_blocks(true);
        // With long keys even the top level grows with the rows, and what is pinned can outgrow the cache.
        table.set_pin_top_level_index_and_filter(false);
        table.set_pin_l0_filter_and_index_blocks_in_cache(true);
        table.set_enable_index_compression(false);

        let has_row = |key: &[u8]| key.len() >= TABLE_BYTES + POSITION_BYTES;
        let mut options = Options::default();
        options.set_block_based_table_factory(&table);
        options.set_prefix_extractor(SliceTransform::create("freshet.row", pieces::prefix_of, Some(has_row)));
        // Nearly every row is in the last level, so a filter there would take much of the cache to say little.
        options.set_optimize_filters_for_hits(true);
        options.set_max_open_files(self.open_files);
        options.set_table_cache_num_shard_bits(2);
        options.set_max_file_opening_threads(1);
        options.set_log_level(LogLevel::Warn);
        options.set_keep_log_file_num(2);
        options.set_max_log_file_size(4 * MB as usize);
        options.set_stats_dump_period_sec(0);
        options
    }

    pub fn writing(&self) -> Options {
        let mut options = self.reading();
        options.set_unordered_write(true);
        options.set_write_buffer_size(self.memtable_bytes as usize);
        options.set_max_write_buffer_number(MEMTABLES_MAX as i32);
        options.set_memtable_prefix_bloom_ratio(0.02);
        options.set_avoid_flush_during_shutdown(true);
        options.set_avoid_unnecessary_blocking_io(true);

        // The engine's stalls would stop small writers for what bulk writers have done.
        options.set_level_zero_slowdown_writes_trigger(i32::MAX);
        options.set_level_zero_stop_writes_trigger(i32::MAX);
        options.set_soft_pending_compaction_bytes_limit(0);
        options.set_hard_pending_compaction_bytes_limit(0);
        options.set_delayed_write_rate(16 << 30);

        options.set_compression_type(DBCompressionType::Lz4);
        options.set_compression_options(COMPRESSION_WINDOW_BITS, COMPRESSION_LEVEL, 0, 0);
        options.set_target_file_size_base(self.file_bytes);
        // With long keys that compress well, the index would be many times the rest of the file.
        options.set_target_file_size_is_upper_bound(true);
        // Emptying the first level rewrites most of this one, since every flush spans many tables.
        options.set_max_bytes_for_level_base(self.memtable_bytes * 3 / 2);
        options.set_max_bytes_for_level_multiplier(LEVEL_GROWTH);
        options.set_compaction_readahead_size(MB as usize / 4);
        options.set_bytes_per_sync(WRITE_BYTES);
        options.set_strict_bytes_per_sync(true);
        options.set_writable_file_max_buffer_size(WRITE_BYTES);
        options.set_allow_fallocate(false);
        options.set_max_manifest_file_size(16 * MB as usize);

        options.set_max_background_jobs(self.background_jobs);
        // Only one compaction at a time can empty the first level, and bulk writers wait for that one.
        options.set_max_subcompactions(self.background_jobs as u32 - 2);
        options
    }
}

/// Called on a compaction's own thread. RocksDB's setting for this offers only the lowest priority.
pub fn give_way() {
    freshet_env::lower_priority(COMPACTION_NICENESS);
}
