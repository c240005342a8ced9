//! What a store's readers share: the indexes of the columns that scans have read, and the row pages that
//! reads by key have needed.
//!
//! Both live in one budget. An index is much dearer to read again than a page, so the indexes take what
//! they need, up to three quarters, and the pages have the rest.
//!
//! What is evicted depends only on what was asked of this cache, so the simulator can replay it: the
//! hash has no seed, the number of shards follows from the budget, and each cache numbers its own segments.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::FxBuildHasher;

use crate::file::SegmentFile;
use crate::row_pages::RowPage;

/// Each shard has its own lock, and its own part of the budget.
const SHARD_BYTES_MIN: u64 = 4 << 20;
const SHARDS_MAX: u64 = 32;
/// The room for pages changes in steps, this many to the budget, since a change locks every shard.
const ROOM_STEPS: u64 = 64;
/// The cache's own tables grow with the number of pages and never shrink, so they are measured now and then.
const INSERTS_FOR_ONE_REVIEW: u64 = 64;
/// What a page costs beyond its contents.
const HANDLE_BYTES: usize = 80;
/// No page weighs less, so the tables take at most about the quarter that the indexes leave.
const PAGE_BYTES_MIN: usize = 256;
/// What has been wanted more than once may fill a cache but for one in this many bytes. The library scales
/// that share at each change of capacity, so it must come out in whole bytes, or it would dwindle.
const NEWCOMERS_SHARE: u64 = 32;

type Weighted<Key, Value> = quick_cache::sync::Cache<Key, Weighed<Value>, ByWeight, FxBuildHasher>;

/// The open segments and the shared pages of one store.
pub struct Cache {
    bytes_max: u64,
    files: Weighted<Slot, Arc<SegmentFile>>,
    /// By their offsets in their files.
    pages: Weighted<(Slot, u64), Arc<RowPage>>,
    /// The capacity that `pages` was last given.
    page_room: Mutex<u64>,
    inserts: AtomicU64,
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

fn weighted<Key: Eq + std::hash::Hash, Value: Clone>(bytes: u64, shards: u64) -> Weighted<Key, Value> {
    let hot = 1.0 - 1.0 / NEWCOMERS_SHARE as f64;
    let options = OptionsBuilder::new().weight_capacity(bytes).shards(shards as usize).hot_allocation(hot).build();
    Weighted::with_options(options.expect("it has a capacity"), ByWeight, FxBuildHasher, Default::default())
}

/// Rounds `bytes` down to one of the steps in which a cache of `bytes_max` gives room to pages.
fn whole_steps(bytes: u64, bytes_max: u64) -> u64 {
    let step = (bytes_max / ROOM_STEPS).max(1).next_multiple_of(SHARDS_MAX * NEWCOMERS_SHARE);
    bytes / step * step
}

impl Cache {
    /// An empty cache that will hold at most `bytes`.
    pub fn new(bytes: u64) -> Arc<Cache> {
        let shards = 1 << (bytes / SHARD_BYTES_MIN).clamp(1, SHARDS_MAX).ilog2();
        let page_room = whole_steps(bytes, bytes);
        Arc::new(Cache {
            bytes_max: bytes,
            files: weighted(bytes - bytes / 4, 1),
            pages: weighted(page_room, shards),
            page_room: Mutex::new(page_room),
            inserts: AtomicU64::new(0),
            next_slot: AtomicU64::new(0),
            descriptors: Arc::default(),
        })
    }

    /// The memory that indexes and pages take now.
    pub fn bytes_used(&self) -> u64 {
        self.files.weight() + self.pages.weight()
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

    #[inline]
    pub(crate) fn page(&self, slot: Slot, offset: u64) -> Option<Arc<RowPage>> {
        self.pages.get(&(slot, offset)).map(|shared| shared.value)
    }

    /// The page's checksum must have held.
    pub(crate) fn insert_page(&self, slot: Slot, offset: u64, page: Arc<RowPage>) {
        let weight = (HANDLE_BYTES + page.memory_bytes()).max(PAGE_BYTES_MIN) as u64;
        self.pages.insert((slot, offset), Weighed { value: page, weight });
        if self.inserts.fetch_add(1, Relaxed).is_multiple_of(INSERTS_FOR_ONE_REVIEW) {
            self.give_pages_the_rest();
        }
    }

    pub(crate) fn remove_page(&self, slot: Slot, offset: u64) -> Option<Arc<RowPage>> {
        self.pages.remove(&(slot, offset)).map(|(_, shared)| shared.value)
    }

    fn give_pages_the_rest(&self) {
        let mut room = self.page_room.lock();
        let taken = self.files.weight() + self.pages.memory_used().total() as u64;
        let rest = whole_steps(self.bytes_max.saturating_sub(taken), self.bytes_max);
        if rest != *room {
            *room = rest;
            self.pages.set_capacity(rest);
        }
    }
}
