//! A cache of the pages of immutable trees, in which a parent points straight at its cached children.
//!
//! ```text
//! the tree's owner ─ slot → root ─ slot → inner page ─ slot → leaf
//!                                ├ slot (empty)      └ slot (empty)
//! ```
//!
//! A hash table costs each level a shared lock, a bucket and an entry, and all three miss the
//! processor's caches. Here a level costs one slot. A tree's pages go when its root's slot does.
//!
//! Eviction is by a clock. Once the cache is full, a leaf is [admitted](PageCache::admits) only at its
//! second miss within a short time. So reads that are spread over far more than fits cost no
//! allocation and no eviction, and push out nothing that is wanted often.
//!
//! What is kept depends only on what was asked, so the simulator can replay it.

use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, RwLock};

use crate::file::allocated;

/// A second miss is soon enough if fewer others lay between than the room has of this many bytes.
/// That is a quarter of the pages that fit.
const BYTES_FOR_A_MISS: u64 = 16 << 10;
/// The cache counts as full once less than this part of its room is free.
const FREE_SHARE: u64 = 64;
/// The clock may list so many pages that are gone, beyond one for each that is not.
const GONE_PAGES_MIN: usize = 64;

/// One budget for the pages of any number of trees.
pub struct PageCache<T> {
    room_bytes: AtomicU64,
    usage: Arc<Usage>,
    /// Counts the leaves that were missed while the cache was full. It may wrap.
    misses: AtomicU32,
    /// The hand is at the front.
    clock: Mutex<VecDeque<Resident<T>>>,
}

#[derive(Default)]
struct Usage {
    bytes: AtomicU64,
    pages: AtomicU64,
}

/// The slot of a page that has been kept.
struct Resident<T> {
    slots: Weak<[Slot<T>]>,
    index: usize,
}

/// A page's contents, with the places of its children. It need not be in any cache.
#[derive(Default)]
pub struct Page<T> {
    pub contents: T,
    /// Empty for a leaf, and for a page that was never kept.
    pub children: Slots<T>,
    _charge: Option<Charge>,
}

/// A page counts until its last reader has dropped it.
struct Charge {
    usage: Arc<Usage>,
    bytes: u64,
}

/// The places of some sibling pages.
pub struct Slots<T>(Option<Arc<[Slot<T>]>>);

struct Slot<T> {
    page: RwLock<Option<Arc<Page<T>>>>,
    /// Whether the page has been wanted since the hand last passed.
    is_wanted: AtomicBool,
    /// The count of misses at this slot's last. Zero if it has had none.
    missed_at: AtomicU32,
}

impl<T> Slots<T> {
    /// So many empty slots.
    pub fn new(count: usize) -> Slots<T> {
        let empty = |_| Slot { page: RwLock::new(None), is_wanted: false.into(), missed_at: 0.into() };
        Slots((count > 0).then(|| (0..count).map(empty).collect()))
    }

    /// The page in a slot, if it is cached.
    #[inline]
    pub fn get(&self, index: usize) -> Option<Arc<Page<T>>> {
        self.inspect(index, Arc::clone)
    }

    /// Shows `look` the page in a slot, if it is cached. `look` must not use the cache.
    #[inline]
    pub fn inspect<R>(&self, index: usize, look: impl FnOnce(&Arc<Page<T>>) -> R) -> Option<R> {
        let slot = &self.0.as_ref()?[index];
        let seen = slot.page.read().as_ref().map(look)?;
        slot.is_wanted.store(true, Relaxed);
        Some(seen)
    }
}

impl<T> Default for Slots<T> {
    fn default() -> Slots<T> {
        Slots(None)
    }
}

impl<T> Clone for Slots<T> {
    fn clone(&self) -> Slots<T> {
        Slots(self.0.clone())
    }
}

impl<T> Page<T> {
    /// A page for one reader alone.
    pub fn private(contents: T) -> Arc<Page<T>> {
        Arc::new(Page { contents, children: Slots::default(), _charge: None })
    }
}

impl<T> Deref for Page<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        &self.contents
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.usage.bytes.fetch_sub(self.bytes, Relaxed);
        self.usage.pages.fetch_sub(1, Relaxed);
    }
}

impl<T> PageCache<T> {
    /// An empty cache that will hold at most `room_bytes`.
    pub fn new(room_bytes: u64) -> PageCache<T> {
        PageCache { room_bytes: room_bytes.into(), usage: Arc::default(), misses: 1.into(), clock: Mutex::default() }
    }

    /// The memory that the pages take now.
    pub fn bytes_used(&self) -> u64 {
        self.usage.bytes.load(Relaxed)
    }

    /// Changes the budget, and evicts what no longer fits.
    pub fn set_room(&self, bytes: u64) {
        self.room_bytes.store(bytes, Relaxed);
        self.make_room(&mut self.clock.lock(), 0);
    }

    /// Notes that a leaf was not in its slot, and says whether it is worth [keeping](PageCache::keep).
    pub fn admits(&self, slots: &Slots<T>, index: usize) -> bool {
        let Some(slots) = &slots.0 else { return false };
        let room = self.room_bytes.load(Relaxed);
        if self.bytes_used() < room - room / FREE_SHARE {
            return true;
        }
        let now = self.misses.fetch_add(1, Relaxed);
        let before = slots[index].missed_at.swap(now, Relaxed);
        before != 0 && u64::from(now.wrapping_sub(before)) <= room.div_ceil(BYTES_FOR_A_MISS)
    }

    /// Makes a page of `contents`, which take `bytes` on the heap, and leaves it in a slot if it fits.
    /// Its checksum must have held.
    pub fn keep(&self, slots: &Slots<T>, index: usize, contents: T, bytes: usize, children: usize) -> Arc<Page<T>> {
        let Some(slots) = &slots.0 else { return Page::private(contents) };
        let shared = |bytes| allocated(2 * size_of::<usize>() + bytes);
        let own_bytes = shared(size_of::<Page<T>>()) + shared(children * size_of::<Slot<T>>());
        let bytes = (bytes + own_bytes + 2 * size_of::<Resident<T>>()) as u64;

        let mut clock = self.clock.lock();
        if let Some(page) = slots[index].page.read().clone() {
            return page;
        }
        if !self.make_room(&mut clock, bytes) {
            return Page::private(contents);
        }
        self.usage.bytes.fetch_add(bytes, Relaxed);
        let pages = self.usage.pages.fetch_add(1, Relaxed) as usize;
        let _charge = Some(Charge { usage: self.usage.clone(), bytes });
        let page = Arc::new(Page { contents, children: Slots::new(children), _charge });
        *slots[index].page.write() = Some(page.clone());
        if clock.len() > 2 * pages + GONE_PAGES_MIN {
            clock.retain(|resident| resident.slots.strong_count() > 0);
        }
        clock.push_back(Resident { slots: Arc::downgrade(slots), index });
        page
    }

    /// Evicts pages until `bytes` more fit. Returns false if they cannot.
    fn make_room(&self, clock: &mut VecDeque<Resident<T>>, bytes: u64) -> bool {
        let Some(used_max) = self.room_bytes.load(Relaxed).checked_sub(bytes) else { return false };
        // Readers may want pages again as fast as the hand passes, so it spares them for one round only.
        let mut chances = clock.len();
        while self.bytes_used() > used_max {
            let Some(resident) = clock.pop_front() else { return false };
            let Some(slots) = resident.slots.upgrade() else { continue };
            let slot = &slots[resident.index];
            if slot.is_wanted.swap(false, Relaxed) && chances > 0 {
                chances -= 1;
                clock.push_back(resident);
            } else {
                // The page is dropped, with its children, after the slot's lock is free.
                let evicted = slot.page.write().take();
                drop(evicted);
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE_BYTES: usize = 4 << 10;

    /// Reads a leaf as a reader would, and says whether it was cached.
    fn read(cache: &PageCache<usize>, slots: &Slots<usize>, index: usize) -> bool {
        let found = slots.get(index).inspect(|page| assert_eq!(page.contents, index));
        if found.is_none() && cache.admits(slots, index) {
            cache.keep(slots, index, index, PAGE_BYTES, 0);
        }
        found.is_some()
    }

    #[test]
    fn a_full_cache_takes_pages_that_are_wanted_again_and_no_others() {
        let (cache, slots) = (PageCache::new(1 << 20), Slots::new(10_000));
        (0..5000).for_each(|index| assert!(!read(&cache, &slots, index)));
        assert!((0..200).all(|index| read(&cache, &slots, index)));
        let hits = [(); 3].map(|()| (9000..9020).filter(|&index| read(&cache, &slots, index)).count());
        assert_eq!(hits, [0, 0, 20]);
        assert!(cache.bytes_used() <= 1 << 20);
    }

    #[test]
    fn a_tree_that_is_dropped_leaves_nothing_behind() {
        let cache = PageCache::new(1 << 30);
        for _ in 0..1000 {
            let root = Slots::new(1);
            let inner = cache.keep(&root, 0, 0, PAGE_BYTES, 10);
            (0..10).for_each(|index| assert!(!read(&cache, &inner.children, index)));
        }
        assert_eq!(cache.bytes_used(), 0);
        assert!(cache.clock.lock().len() < 2 * GONE_PAGES_MIN);
    }
}
