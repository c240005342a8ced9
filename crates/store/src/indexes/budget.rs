//! How much memory indexes may use. The engine gives it up only once a store has its first index.

/// Of the store's memory, these parts are for blocks of runs, for logs, and for building.
const CACHE_SHARE: u64 = 10;
const LOGS_SHARE: u64 = 32;
const BUILDING_SHARE: u64 = 12;
/// Of the cache's share, this part is for marks of replaced versions.
const MARKS_SHARE: u64 = 32;
/// Work gets this much however little the store has.
const WORKING_BYTES_MIN: u64 = 16 << 10;
/// Logs are kept far below this. It is the slack for when the indexer gets no processor.
const LOGS_BYTES_MAX: u64 = 128 << 20;
/// The first probe of an index that has been idle sorts one log, so this bounds its wait.
const ONE_LOG_BYTES_MAX: u64 = 2 << 20;
const SORTER_BYTES_MAX: u64 = 12 << 20;
const BUILDERS_MAX: u64 = 6;
const SHEET_WRITERS_MAX: u64 = 3;

/// The shares of a store's memory, in bytes.
#[derive(Clone, Copy)]
pub struct Budget {
    pub cache_bytes: u64,
    pub marks_bytes: usize,
    /// For all logs' versions, and as much again for their sorted entries.
    pub logs_bytes: usize,
    /// A log of this size becomes a sheet.
    pub one_log_bytes: usize,
    /// What one thread sorts at a time. It holds about as much again in rows.
    pub sorter_bytes: usize,
    /// How many threads make runs of segments.
    pub builders: usize,
    /// How many make sheets, each for another table.
    pub sheet_writers: usize,
    /// What is left of the store's memory.
    pub rest_bytes: u64,
}

impl Budget {
    /// Divides the memory of a whole store.
    pub fn new(memory_bytes: u64) -> Budget {
        let (cache_bytes, building_bytes) = (memory_bytes / CACHE_SHARE, memory_bytes / BUILDING_SHARE);
        let logs_bytes = (memory_bytes / LOGS_SHARE).clamp(WORKING_BYTES_MIN, LOGS_BYTES_MAX);
        // Beside builders and writers of sheets, one probe may be making a run.
        let threads = (building_bytes / (2 * SORTER_BYTES_MAX)).clamp(3, BUILDERS_MAX + SHEET_WRITERS_MAX + 1);
        let sheet_writers = threads / 3;
        let sorter_bytes = (building_bytes / (2 * threads)).clamp(WORKING_BYTES_MIN, SORTER_BYTES_MAX);
        Budget {
            cache_bytes: cache_bytes - cache_bytes / MARKS_SHARE,
            marks_bytes: (cache_bytes / MARKS_SHARE) as usize,
            logs_bytes: logs_bytes as usize,
            one_log_bytes: (logs_bytes / 8).min(ONE_LOG_BYTES_MAX) as usize,
            sorter_bytes: sorter_bytes as usize,
            builders: (threads - sheet_writers - 1) as usize,
            sheet_writers: sheet_writers as usize,
            rest_bytes: memory_bytes.saturating_sub(cache_bytes + 2 * logs_bytes + 2 * threads * sorter_bytes),
        }
    }
}
