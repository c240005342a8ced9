//! What a store's readers share: the segments that are open, each with its index, and the pages that
//! reads by key have needed.
//!
//! Both live in one budget. No page can be found without its index, so the indexes take what they
//! need, up to three quarters, and the pages have the rest.
//!
//! What is evicted depends only on what was asked of this cache, so the simulator can replay it: the
//! hash has no seed, the number of shards follows from the budget, and each cache numbers its own segments.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::FxBuildHasher;

use crate::decode::StringPage;
use crate::deltas::NumberPage;
use crate::file::SegmentFile;
use crate::index::Page;

const OPEN_FILES_MAX: u64 = 2048;
/// Each shard has its own lock, and its own part of the budget.
const SHARD_BYTES_MIN: u64 = 4 << 20;
const SHARDS_MAX: u64 = 32;
/// The room for pages changes in steps, this many to the budget, since a change locks every shard.
const ROOM_STEPS: u64 = 64;
/// What a page costs beyond its contents: its handle, and its places in the cache's tables.
const PAGE_OVERHEAD_BYTES: usize = 256;

type Weighted<Key, Value> = quick_cache::sync::Cache<Key, Weighed<Value>, ByWeight, FxBuildHasher>;

/// The open segments and the shared pages of one store.
pub struct Cache {
    bytes_max: u64,
    files: Weighted<Slot, Arc<OpenFile>>,
    /// What `files` holds in memory. Its weights say more, since they also bound the number of files.
    file_bytes: Arc<AtomicU64>,
    /// By segment, and by offset in its file.
    pages: Weighted<(Slot, u64), SharedPage>,
    /// The capacity that `pages` was last given.
    page_room: Mutex<u64>,
    next_slot: AtomicU64,
    /// How many descriptors the segments hold, here or in a cursor.
    pub(crate) descriptors: Arc<AtomicU64>,
}

/// A segment's name in a cache. No other segment ever gets the same, even at the same path.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Slot(u64);

/// A page whose checksum has held, in the form in which one value is cheap to fetch.
#[derive(Clone)]
pub enum SharedPage {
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
    let options = OptionsBuilder::new().weight_capacity(bytes).shards(shards as usize).build();
    Weighted::with_options(options.expect("it has a capacity"), ByWeight, FxBuildHasher, Default::default())
}

/// The memory that an allocation takes. The allocator has four sizes from each power of two to the next.
pub fn allocated(bytes: usize) -> usize {
    bytes.next_multiple_of((bytes.next_power_of_two() / 8).max(16))
}

impl Cache {
    /// An empty cache that will hold at most `bytes`.
    pub fn new(bytes: u64) -> Arc<Cache> {
        let shards = 1 << (bytes / SHARD_BYTES_MIN).clamp(1, SHARDS_MAX).ilog2();
        Arc::new(Cache {
            bytes_max: bytes,
            files: weighted(bytes - bytes / 4, 1),
            file_bytes: Arc::default(),
            pages: weighted(bytes, shards),
            page_room: Mutex::new(bytes),
            next_slot: AtomicU64::new(0),
            descriptors: Arc::default(),
        })
    }

    /// The memory that indexes and pages take now.
    pub fn bytes_used(&self) -> u64 {
        self.file_bytes.load(Relaxed) + self.pages.weight()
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
        self.give_pages_the_rest();
    }

    #[inline]
    pub(crate) fn page(&self, slot: Slot, page: &Page) -> Option<SharedPage> {
        self.pages.get(&(slot, page.offset)).map(|shared| shared.value)
    }

    pub(crate) fn insert_page(&self, slot: Slot, page: &Page, value: SharedPage) {
        let bytes = match &value {
            SharedPage::Numbers(numbers) => numbers.memory_bytes(),
            SharedPage::Strings(strings) => strings.memory_bytes(),
        };
        self.pages.insert((slot, page.offset), Weighed { value, weight: (PAGE_OVERHEAD_BYTES + bytes) as u64 });
    }

    /// Forgets a segment that is gone. If its file was closed for want of use, there is no list of its
    /// pages. Any that are left cannot be reached, and are evicted in their turn.
    pub(crate) fn remove(&self, slot: Slot) {
        let Some((_, open)) = self.files.remove(&slot) else { return };
        if !self.pages.is_empty() {
            for page in open.value.file.index.columns().flatten() {
                self.pages.remove(&(slot, page.offset));
            }
        }
        drop(open);
        self.give_pages_the_rest();
    }

    fn give_pages_the_rest(&self) {
        let mut room = self.page_room.lock();
        // Whole bytes for each shard, or the library would round their parts up.
        let step = (self.bytes_max / ROOM_STEPS).max(1).next_multiple_of(SHARDS_MAX);
        let rest = self.bytes_max.saturating_sub(self.file_bytes.load(Relaxed)) / step * step;
        if rest != *room {
            *room = rest;
            self.pages.set_capacity(rest);
        }
    }
}

/// A segment's pages in the cache, for a reader that is to look there and to leave what it reads there.
#[derive(Clone, Copy)]
pub struct Sharing<'a> {
    pub cache: &'a Cache,
    pub slot: Slot,
}
