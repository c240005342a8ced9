//! The versions that one table has lately had written to the engine, in memory.
//!
//! A writer only appends, so its cost does not depend on the number of indexes. An index's entries
//! are computed and sorted by whoever needs them: a probe, or the indexer ahead of the next probe.
//! An index that nobody probes costs nothing until the log becomes a sheet.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use freshet_segments::index_runs::PrefixHash;
use freshet_types::index::{Entries, Index, Interruptible};
use freshet_types::wire::{Cursor, put_varint};
use freshet_types::{Change, Lsn};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::inputs::{IndexList, storable_entries_of};
use crate::layout::{Origin, Stored};

/// A longer row is projected, and one that is still longer than the second is left out.
const COPIED_ROW_BYTES_MAX: usize = 192;
const ROW_BYTES_MAX: usize = 32 << 10;
/// Sorting copies about this much of the log at a time, which is as long as a writer can wait.
const SORTED_AT_ONCE_BYTES: usize = 32 << 10;
/// The thread whose turn it is to sort may have a low priority. After this, another does the same work.
const TURN_WAIT_MAX: Duration = Duration::from_millis(2);

/// What all of a store's logs hold, in bytes.
#[derive(Default)]
pub struct LogMemory {
    pub versions: AtomicUsize,
    pub sorted: AtomicUsize,
}

pub struct Log {
    pub list: Arc<IndexList>,
    memory: Arc<LogMemory>,
    written: Mutex<Written>,
    /// The length of what has been written, for readers that need not hold up the writer.
    bytes: AtomicUsize,
    keys: RwLock<HashedKeys>,
    /// One for each index of the list.
    sorted: Vec<RwLock<SortedLog>>,
    /// For each too, held by whoever is sorting the next versions.
    sorting: Vec<Mutex<()>>,
    /// How many of its candidates probes have looked at in vain.
    pub waste: AtomicU64,
}

#[derive(Default)]
struct Written {
    /// Each version's engine key and value, behind their lengths.
    bytes: Vec<u8>,
    versions: u64,
    sorted_bytes: usize,
    /// A released log no longer counts in [`LogMemory`], though a reader may still have it.
    is_released: bool,
}

/// The keys in the first so many bytes of a log.
#[derive(Default)]
struct HashedKeys {
    through: usize,
    hashes: FxHashSet<PrefixHash>,
}

/// One index's entries for the first so many bytes of a log.
#[derive(Default)]
pub struct SortedLog {
    through: usize,
    pub entries: BTreeSet<KeyedEntry>,
    /// The keys that have an untold version.
    pub untold: BTreeSet<Vec<u8>>,
}

/// An entry, and the key of the row that had it.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyedEntry {
    pub entry: SmallVec<[u8; 24]>,
    pub key: SmallVec<[u8; 16]>,
}

impl KeyedEntry {
    pub fn new(entry: &[u8], key: &[u8]) -> KeyedEntry {
        KeyedEntry { entry: SmallVec::from_slice(entry), key: SmallVec::from_slice(key) }
    }

    /// In a tree whose nodes are two thirds full.
    fn memory_bytes(&self) -> usize {
        let on_heap = |is_spilled, bytes| if is_spilled { bytes } else { 0 };
        size_of::<Self>() * 3 / 2
            + on_heap(self.entry.spilled(), self.entry.len())
            + on_heap(self.key.spilled(), self.key.len())
    }
}

impl Log {
    pub fn new(list: Arc<IndexList>, memory: &Arc<LogMemory>) -> Log {
        let sorted = list.indexes.iter().map(|_| RwLock::default()).collect();
        Log {
            sorting: list.indexes.iter().map(|_| Mutex::default()).collect(),
            list,
            memory: memory.clone(),
            written: Mutex::default(),
            bytes: AtomicUsize::new(0),
            keys: RwLock::default(),
            sorted,
            waste: AtomicU64::new(0),
        }
    }

    /// Appends a version. Returns the log's length before and after.
    pub fn append(&self, position: Lsn, origin: Origin, change: &Change) -> (usize, usize) {
        let (mut projected, mut row) = (Vec::new(), change.row);
        if row.len() > COPIED_ROW_BYTES_MAX {
            self.list.project(change.op, row, &mut projected);
            row = if projected.len() > ROW_BYTES_MAX { &[] } else { &projected };
        }
        let Written { bytes, versions, is_released, .. } = &mut *self.written.lock();
        assert!(!*is_released, "only a table's open log is written");
        let (length, capacity) = (bytes.len(), bytes.capacity());
        Stored::encode(position, origin, &Change { row, ..*change }, |key, value| {
            for parts in [key, value] {
                put_varint(bytes, parts.iter().map(|part| part.len() as u64).sum());
                parts.iter().for_each(|part| bytes.extend_from_slice(part));
            }
        });
        *versions += 1;
        if bytes.capacity() > capacity {
            self.memory.versions.fetch_add(bytes.capacity() - capacity, Relaxed);
        }
        self.bytes.store(bytes.len(), Relaxed);
        (length, bytes.len())
    }

    /// Whether probes have wasted as much on the log as making it a sheet costs.
    pub fn has_paid(&self) -> bool {
        self.waste.load(Relaxed) >= self.list.cost_of_sheet(self.written.lock().versions)
    }

    /// The length of the versions so far.
    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// What the versions and their sorted entries take.
    pub fn memory_bytes(&self) -> usize {
        let written = self.written.lock();
        written.bytes.capacity() + written.sorted_bytes
    }

    /// A copy of the log, for [`Log::decode`].
    pub fn contents(&self) -> Vec<u8> {
        self.written.lock().bytes.clone()
    }

    /// The same, of only the versions that are not sorted for the index at `position`.
    pub fn unsorted(&self, position: usize) -> Vec<u8> {
        let through = self.sorted[position].read().through;
        self.written.lock().bytes[through..].to_vec()
    }

    /// The versions in some of a log's contents, each with the offset at which it ends.
    pub fn decode(contents: &[u8]) -> impl Iterator<Item = (Stored<'_>, usize)> {
        let mut rest = Cursor(contents);
        std::iter::from_fn(move || {
            let entry = (rest.counted().ok()?, rest.counted().expect("a key is followed by its value"));
            Some((Stored::decode(entry).expect("a log holds versions"), contents.len() - rest.0.len()))
        })
    }

    /// The entries of the list's index at `position`, as far as they have been [sorted](Log::sort).
    pub fn sorted(&self, position: usize) -> &RwLock<SortedLog> {
        &self.sorted[position]
    }

    /// Sorts one index's entries for every version so far. Returns false if it had to stop, because
    /// all logs' entries take more than `bytes_max`, or for an interrupt.
    pub fn sort(&self, position: usize, bytes_max: usize, interrupt: &dyn Interruptible) -> bool {
        let (index, sorted, end) = (&*self.list.indexes[position], &self.sorted[position], self.bytes());
        while sorted.read().through < end {
            // Whoever comes meanwhile would compute the same entries, and take the processor from the first.
            let _turn = self.sorting[position].try_lock_for(TURN_WAIT_MAX);
            let from = sorted.read().through;
            if from >= end {
                break;
            } else if self.memory.sorted.load(Relaxed) > bytes_max || interrupt.is_interrupted() {
                return false;
            }
            let contents = self.copy_from(from);
            let (entries, untold) = entries_in(index, &contents);
            let (mut sorted, mut bytes) = (sorted.write(), 0);
            if sorted.through != from {
                continue;
            }
            sorted.through += contents.len();
            for entry in entries {
                bytes += entry.memory_bytes() * usize::from(sorted.entries.insert(entry));
            }
            for key in untold {
                bytes += (2 * size_of_val(&key) + key.len()) * usize::from(sorted.untold.insert(key));
            }
            drop(sorted);
            self.charge_sorted(bytes);
        }
        true
    }

    /// False only if no version so far has the key with this hash.
    pub fn may_have(&self, key: PrefixHash) -> bool {
        let end = self.bytes();
        if let Some(keys) = Some(self.keys.read()).filter(|keys| keys.through >= end) {
            return keys.hashes.contains(&key);
        }
        let HashedKeys { through, hashes } = &mut *self.keys.write();
        let capacity = hashes.capacity();
        while *through < end {
            let contents = self.copy_from(*through);
            hashes.extend(Log::decode(&contents).map(|(version, _)| PrefixHash::of(version.key())));
            *through += contents.len();
        }
        self.charge_sorted((hashes.capacity() - capacity) * size_of::<PrefixHash>() * 4 / 3);
        hashes.contains(&key)
    }

    /// Stops counting the log's memory, once the table no longer has it.
    pub fn release(&self) {
        let mut written = self.written.lock();
        if !std::mem::replace(&mut written.is_released, true) {
            self.memory.versions.fetch_sub(written.bytes.capacity(), Relaxed);
            self.memory.sorted.fetch_sub(written.sorted_bytes, Relaxed);
        }
    }

    /// Some whole versions, from the one at offset `from`.
    pub fn copy_from(&self, from: usize) -> Vec<u8> {
        let rest = &self.written.lock().bytes[from..];
        let end = Log::decode(rest).map(|(_, end)| end).find(|&end| end >= SORTED_AT_ONCE_BYTES);
        rest[..end.unwrap_or(rest.len())].to_vec()
    }

    fn charge_sorted(&self, bytes: usize) {
        let mut written = self.written.lock();
        if !written.is_released {
            written.sorted_bytes += bytes;
            self.memory.sorted.fetch_add(bytes, Relaxed);
        }
    }
}

/// The entries of the versions in `contents`, and the keys of the untold ones.
fn entries_in(index: &dyn Index, contents: &[u8]) -> (Vec<KeyedEntry>, Vec<Vec<u8>>) {
    let (mut entries, mut told, mut untold) = (Entries::default(), Vec::new(), Vec::new());
    for (version, _) in Log::decode(contents) {
        match storable_entries_of(index, version.op, version.row, &mut entries) {
            Ok(()) => told.extend(entries.iter().map(|entry| KeyedEntry::new(entry.bytes, version.key()))),
            Err(_) => untold.push(version.key().to_vec()),
        }
    }
    (told, untold)
}
