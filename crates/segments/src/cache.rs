//! What a store's readers share: the segments that are open, each with its index, and the parts of
//! them that reads by key have needed. A part is a page of one column, or one whole version.
//!
//! Both live in one budget. No part can be found without its index, so the indexes take what they
//! need, up to three quarters, and the parts have the rest.
//!
//! What is evicted depends only on what was asked of this cache, so the simulator can replay it: the
//! hash has no seed, the number of shards follows from the budget, and each cache numbers its own segments.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::FxBuildHasher;

use crate::deltas::NumberPage;
use crate::file::{SegmentFile, allocated};
use crate::strings::StringPage;
use crate::version::SharedVersion;

const OPEN_FILES_MAX: u64 = 2048;
/// Each shard has its own lock, and its own part of the budget.
const SHARD_BYTES_MIN: u64 = 4 << 20;
const SHARDS_MAX: u64 = 32;
/// The room for parts changes in steps, this many to the budget, since a change locks every shard.
const ROOM_STEPS: u64 = 64;
/// The cache's own tables grow with the number of parts and never shrink, so they are measured now and then.
const INSERTS_FOR_ONE_REVIEW: u64 = 64;
/// What a part costs beyond its contents.
const HANDLE_BYTES: usize = 80;
/// No part weighs less, so the tables take at most about the quarter that the indexes leave.
const PART_BYTES_MIN: usize = 256;
/// What has been wanted more than once may fill a cache but for one in this many bytes. The library scales
/// that share at each change of capacity, so it must come out in whole bytes, or it would dwindle.
const NEWCOMERS_SHARE: u64 = 32;

type Weighted<Key, Value> = quick_cache::sync::Cache<Key, Weighed<Value>, ByWeight, FxBuildHasher>;

/// The open segments and the shared parts of one store.
pub struct Cache {
    bytes_max: u64,
    files: Weighted<Slot, Arc<OpenFile>>,
    /// What `files` holds in memory. Its weights say more, since they also bound the number of files.
    file_bytes: Arc<AtomicU64>,
    parts: Weighted<(Slot, PartKey), Part>,
    /// The capacity that `parts` was last given.
    part_room: Mutex<u64>,
    inserts: AtomicU64,
    next_slot: AtomicU64,
    /// How many descriptors the segments hold, here or in a cursor.
    pub(crate) descriptors: Arc<AtomicU64>,
}

/// A segment's name in a cache. No other segment ever gets the same, even at the same path.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Slot(u64);

/// Which part of a segment is meant.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum PartKey {
    Page { offset: u64 },
    Version { number: u32 },
}

/// Bytes whose checksum has held, in a form in which one value is cheap to fetch.
#[derive(Clone)]
pub enum Part {
    Version(Arc<SharedVersion>),
    Numbers(Arc<NumberPage>),
    Strings(Arc<StringPage>),
}

/// A file that counts in `total` for as long as the cache has it.
struct OpenFile {
    file: Arc<SegmentFile>,
    bytes: u64,
    total: Arc<AtomicU64>,
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Relaxed);
    }
}

#[derive(Clone)]
struct Weighed<Value> {
    value: Value,
    weight: u64,
}

#[derive(Clone)]
struct ByWeight;

impl<Key, Value> Weighter<Key, Weighed<Value>> for ByWeight {
    fn weight(&self, _: &Key, weighed: &Weighed<Value>) -> u64 {
        weighed.weight
    }
}

fn weighted<Key: Eq + std::hash::Hash, Value: Clone>(bytes: u64, shards: u64) -> Weighted<Key, Value> {
    let hot = 1.0 - 1.0 / NEWCOMERS_SHARE as f64;
    let options = OptionsBuilder::new().weight_capacity(bytes).shards(shards as usize).hot_allocation(hot).build();
    Weighted::with_options(options.expect("it has a capacity"), ByWeight, FxBuildHasher, Default::default())
}

/// Rounds `bytes` down to one of the steps in which a cache of `bytes_max` gives room to parts.
fn whole_steps(bytes: u64, bytes_max: u64) -> u64 {
    let step = (bytes_max / ROOM_STEPS).max(1).next_multiple_of(SHARDS_MAX * NEWCOMERS_SHARE);
    bytes / step * step
}

impl Cache {
    /// An empty cache that will hold at most `bytes`.
    pub fn new(bytes: u64) -> Arc<Cache> {
        let shards = 1 << (bytes / SHARD_BYTES_MIN).clamp(1, SHARDS_MAX).ilog2();
        let part_room = whole_steps(bytes, bytes);
        Arc::new(Cache {
            bytes_max: bytes,
            files: weighted(bytes - bytes / 4, 1),
            file_bytes: Arc::default(),
            parts: weighted(part_room, shards),
            part_room: Mutex::new(part_room),
            inserts: AtomicU64::new(0),
            next_slot: AtomicU64::new(0),
            descriptors: Arc::default(),
        })
    }

    /// The memory that indexes and parts take now.
    pub fn bytes_used(&self) -> u64 {
        self.file_bytes.load(Relaxed) + self.parts.weight()
    }

    pub(crate) fn new_slot(&self) -> Slot {
        Slot(self.next_slot.fetch_add(1, Relaxed))
    }

    pub(crate) fn file(&self, slot: Slot) -> Option<Arc<SegmentFile>> {
        self.files.get(&slot).map(|open| open.value.file.clone())
    }

    /// Keeps a file open, or weighs again one that is here already and has grown.
    pub(crate) fn insert_file(&self, slot: Slot, file: Arc<SegmentFile>) {
        let bytes = file.memory_bytes() as u64;
        self.file_bytes.fetch_add(bytes, Relaxed);
        let value = Arc::new(OpenFile { file, bytes, total: self.file_bytes.clone() });
        let weight = bytes.max(self.files.capacity().div_ceil(OPEN_FILES_MAX));
        self.files.insert(slot, Weighed { value, weight });
        self.give_parts_the_rest();
    }

    /// Forgets a segment that is gone. There is no list of its shared versions, nor of its pages once its
    /// file has been closed. Such parts cannot be reached any more, and are evicted in their turn.
    pub(crate) fn remove(&self, slot: Slot) {
        let Some((_, open)) = self.files.remove(&slot) else { return };
        if !self.parts.is_empty() {
            for page in open.value.file.index.columns().flatten() {
                self.parts.remove(&(slot, PartKey::Page { offset: page.offset }));
            }
        }
        drop(open);
        self.give_parts_the_rest();
    }

    fn give_parts_the_rest(&self) {
        let mut room = self.part_room.lock();
        let taken = self.file_bytes.load(Relaxed) + self.parts.memory_used().total() as u64;
        let rest = whole_steps(self.bytes_max.saturating_sub(taken), self.bytes_max);
        if rest != *room {
            *room = rest;
            self.parts.set_capacity(rest);
        }
    }
}

/// A segment's parts in the cache, for a reader that is to look there and to leave what it reads there.
#[derive(Clone, Copy)]
pub struct Sharing<'a> {
    pub cache: &'a Cache,
    pub slot: Slot,
}

impl Sharing<'_> {
    #[inline]
    pub fn get(self, key: PartKey) -> Option<Part> {
        self.cache.parts.get(&(self.slot, key)).map(|shared| shared.value)
    }

    pub fn insert(self, key: PartKey, value: Part) {
        let bytes = match &value {
            Part::Numbers(numbers) => numbers.memory_bytes(),
            Part::Strings(strings) => strings.memory_bytes(),
            Part::Version(version) => allocated(version.row.len()),
        };
        self.cache
            .parts
            .insert((self.slot, key), Weighed { value, weight: (HANDLE_BYTES + bytes).max(PART_BYTES_MIN) as u64 });
        if self.cache.inserts.fetch_add(1, Relaxed).is_multiple_of(INSERTS_FOR_ONE_REVIEW) {
            self.cache.give_parts_the_rest();
        }
    }
}
