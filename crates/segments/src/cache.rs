//! What a store's readers share: the indexes of the columns that scans have read, and the row pages that
//! reads by key have needed.
//!
//! Both live in one budget. An index is much dearer to read again than a page, so the indexes take what
//! they need, up to three quarters, and the pages have the rest.
//!
//! What is evicted depends only on what was asked of this cache, so the simulator can replay it: the
//! hash has no seed, and each cache numbers its own segments.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::FxBuildHasher;

use crate::file::SegmentFile;
use crate::page_cache::PageCache;
use crate::row_pages::RowPage;

/// What an index costs beyond its contents.
const HANDLE_BYTES: usize = 80;
/// What has been wanted more than once may fill a cache but for one in this many bytes.
const NEWCOMERS_SHARE: u64 = 32;

type Weighted<Key, Value> = quick_cache::sync::Cache<Key, Weighed<Value>, ByWeight, FxBuildHasher>;

/// The open segments and the shared pages of one store.
pub struct Cache {
    bytes_max: u64,
    files: Weighted<Slot, Arc<SegmentFile>>,
    pub(crate) pages: PageCache<RowPage>,
    /// Held while the room for pages is worked out and given.
    resizing: Mutex<()>,
    next_slot: AtomicU64,
    /// How many descriptors the segments hold.
    pub(crate) descriptors: Arc<AtomicU64>,
}

/// A segment's name in a cache. No other segment ever gets the same, even at the same path.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Slot(u64);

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

fn weighted<Key: Eq + std::hash::Hash, Value: Clone>(bytes: u64) -> Weighted<Key, Value> {
    let hot = 1.0 - 1.0 / NEWCOMERS_SHARE as f64;
    let options = OptionsBuilder::new().weight_capacity(bytes).shards(1).hot_allocation(hot).build();
    Weighted::with_options(options.expect("it has a capacity"), ByWeight, FxBuildHasher, Default::default())
}

impl Cache {
    /// An empty cache that will hold at most `bytes`.
    pub fn new(bytes: u64) -> Arc<Cache> {
        Arc::new(Cache {
            bytes_max: bytes,
            files: weighted(bytes - bytes / 4),
            pages: PageCache::new(bytes),
            resizing: Mutex::default(),
            next_slot: AtomicU64::new(0),
            descriptors: Arc::default(),
        })
    }

    /// The memory that indexes and pages take now.
    pub fn bytes_used(&self) -> u64 {
        self.files.weight() + self.pages.bytes_used()
    }

    pub(crate) fn new_slot(&self) -> Slot {
        Slot(self.next_slot.fetch_add(1, Relaxed))
    }

    pub(crate) fn file(&self, slot: Slot) -> Option<Arc<SegmentFile>> {
        self.files.get(&slot).map(|open| open.value)
    }

    /// Keeps a file's index, or weighs again one that is here already and has grown.
    pub(crate) fn insert_file(&self, slot: Slot, file: Arc<SegmentFile>) {
        let weight = (HANDLE_BYTES + file.memory_bytes()) as u64;
        self.files.insert(slot, Weighed { value: file, weight });
        self.give_pages_the_rest();
    }

    pub(crate) fn remove_file(&self, slot: Slot) {
        if self.files.remove(&slot).is_some() {
            self.give_pages_the_rest();
        }
    }

    fn give_pages_the_rest(&self) {
        let _alone = self.resizing.lock();
        self.pages.set_room(self.bytes_max.saturating_sub(self.files.weight()));
    }
}
