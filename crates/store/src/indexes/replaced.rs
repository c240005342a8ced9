//! The versions in segments that probes have found replaced, so that later probes step over them.
//!
//! A fold is rid of such versions for good, but it comes only after seconds, and only once it pays. A
//! query for the oldest rows that are left would meanwhile look up all that were deleted, every time.
//! This is what `LP_DEAD` does for PostgreSQL's B-trees. It is a cache of fixed size, shared by all
//! indexes, in which each slot has the marks of 64 neighbouring versions.

use std::hash::BuildHasher;
use std::sync::OnceLock;

use freshet_types::Lsn;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxBuildHasher;

pub struct ReplacedVersions {
    slot_count: usize,
    slots: OnceLock<Vec<Mutex<Slot>>>,
}

#[derive(Default)]
struct Slot {
    /// The segment's number, and which 64 of its versions are meant.
    owner: (u64, u32),
    marks: u64,
    /// No snapshot at or after this commit shows a marked version.
    since: Lsn,
}

impl ReplacedVersions {
    /// An empty cache, which takes `bytes` from its first mark on.
    pub fn new(bytes: usize) -> ReplacedVersions {
        ReplacedVersions { slot_count: (bytes / size_of::<Mutex<Slot>>()).max(1), slots: OnceLock::new() }
    }

    /// Notes that a version is void, or that each snapshot from `lsn` on shows a later one.
    pub fn mark(&self, segment: u64, number: u32, lsn: Lsn) {
        let (owner, mut slot) = self.slot(segment, number);
        if slot.owner != owner {
            *slot = Slot { owner, ..Slot::default() };
        }
        slot.marks |= 1 << (number % u64::BITS);
        slot.since = slot.since.max(lsn);
    }

    /// True only if a snapshot at `lsn` does not show this version.
    pub fn is_marked(&self, segment: u64, number: u32, lsn: Lsn) -> bool {
        let (owner, slot) = self.slot(segment, number);
        slot.owner == owner && slot.since <= lsn && slot.marks >> (number % u64::BITS) & 1 == 1
    }

    fn slot(&self, segment: u64, number: u32) -> ((u64, u32), MutexGuard<'_, Slot>) {
        let slots = self.slots.get_or_init(|| (0..self.slot_count).map(|_| Mutex::default()).collect());
        let owner = (segment, number / u64::BITS);
        (owner, slots[FxBuildHasher.hash_one(owner) as usize % slots.len()].lock())
    }
}
