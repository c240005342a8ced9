//! Says which of many overlapping segments have a key, for the cost of one cache miss.
//!
//! A job with scattered keys seals segments that each span the whole table, and a read by key would
//! have to ask the filter of every one. So their keys are also *listed* in a directory, which up to
//! 255 segments share. It is a hash table with linear probing, of four bytes for a key:
//!
//! ```text
//! slots      | 9f31c2:07 | 04aa10:01 | empty | ...     24 bits of the key's hash, and a member
//! members    1 is segment 412, ... 7 is segment 431
//! ```
//!
//! Invariants:
//! - All of a piece's keys are listed before any reader can find the piece.
//! - Nothing is ever taken out. A directory goes with the last of its pieces, and until then may
//!   name segments that are gone.
//! - Directories are only in memory. A piece that has none is asked by itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use freshet_segments::Version;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::allowance::{Allowance, Grant};

const MEMBER_BITS: u32 = 8;
/// Zero is no member, so that no slot in use is zero.
const MEMBERS_MAX: usize = (1 << MEMBER_BITS) - 1;
/// With half of the slots empty, a search reads two and a half of them.
const SLOTS_FOR_A_KEY: usize = 2;
/// A new directory has room for so many segments like its first, or for so many times what the last one holds.
const FIRST_SEGMENTS: usize = 8;
const GROWTH: usize = 3;
/// No directory takes more than this part of the memory that all may have.
const MEMORY_SHARE: usize = 4;

pub struct KeyDirectory {
    slots: Box<[AtomicU32]>,
    /// Each member's segment.
    numbers: Box<[AtomicU64]>,
    reserved: Mutex<Reserved>,
    _memory: Grant,
}

#[derive(Default)]
struct Reserved {
    members: usize,
    keys: usize,
}

/// The hash by which directories know a key.
#[derive(Clone, Copy)]
pub struct KeyHash(u64);

impl KeyHash {
    #[inline]
    pub fn of(key: &[u8]) -> KeyHash {
        KeyHash(xxh3_64(key))
    }

    fn first_slot(self, slots: usize) -> usize {
        (((self.0 >> 32) * slots as u64) >> 32) as usize
    }

    fn fingerprint(self) -> u32 {
        (self.0 as u32) << MEMBER_BITS
    }
}

impl KeyDirectory {
    /// Lists the keys of segment `number` in the `last` of its table's directories, or else in a new
    /// one. Returns that directory, unless `memory` has no room for it.
    pub fn list(
        last: Option<&Arc<KeyDirectory>>,
        number: u64,
        versions: &[Version],
        memory: &Allowance,
    ) -> Option<Arc<KeyDirectory>> {
        let enter = |directory: Arc<KeyDirectory>| Some((directory.reserve(number, versions.len())?, directory));
        let (member, directory) = last.cloned().and_then(enter).or_else(|| {
            let wanted = (FIRST_SEGMENTS * versions.len()).max(last.map_or(0, |it| GROWTH * it.reserved.lock().keys));
            let keys_max = memory.bytes_max / MEMORY_SHARE / (SLOTS_FOR_A_KEY * size_of::<AtomicU32>());
            // A directory of one segment would be no quicker than that segment's filter.
            let keys = Some(wanted.min(keys_max)).filter(|&keys| keys >= 2 * versions.len())?;
            enter(Arc::new(KeyDirectory::new(keys, memory)?))
        })?;
        for row in versions.chunk_by(|a, b| a.head.key == b.head.key) {
            directory.insert(KeyHash::of(row[0].head.key), member);
        }
        Some(directory)
    }

    fn new(keys: usize, memory: &Allowance) -> Option<KeyDirectory> {
        let slots = keys * SLOTS_FOR_A_KEY;
        let _memory = memory.take(slots * size_of::<AtomicU32>() + (MEMBERS_MAX + 1) * size_of::<AtomicU64>())?;
        let numbers = (0..=MEMBERS_MAX).map(|_| AtomicU64::default()).collect();
        let slots = (0..slots).map(|_| AtomicU32::default()).collect();
        Some(KeyDirectory { slots, numbers, reserved: Mutex::default(), _memory })
    }

    /// Makes a segment a member, if there is room for so many more keys.
    fn reserve(&self, number: u64, keys: usize) -> Option<u32> {
        let mut reserved = self.reserved.lock();
        if reserved.members == MEMBERS_MAX || (reserved.keys + keys) * SLOTS_FOR_A_KEY > self.slots.len() {
            return None;
        }
        *reserved = Reserved { members: reserved.members + 1, keys: reserved.keys + keys };
        self.numbers[reserved.members].store(number, Relaxed);
        Some(reserved.members as u32)
    }

    fn insert(&self, hash: KeyHash, member: u32) {
        let entry = hash.fingerprint() | member;
        let take =
            |slot: &AtomicU32| slot.load(Relaxed) == 0 && slot.compare_exchange(0, entry, Relaxed, Relaxed).is_ok();
        assert!(self.slots_from(hash).any(take), "a directory is at most half full");
    }

    /// The numbers of the segments that may have the key. One may come twice.
    ///
    /// The set of segments is published after its keys were listed, which orders these loads. For a
    /// member that is still being listed, any number may come.
    #[inline]
    pub fn segments_with(&self, hash: KeyHash) -> impl Iterator<Item = u64> {
        let entries = self.slots_from(hash).map(|slot| slot.load(Relaxed)).take_while(|&entry| entry != 0);
        let members = entries.map(move |entry| (entry ^ hash.fingerprint()) as usize);
        members.filter_map(|member| Some(self.numbers.get(member)?.load(Relaxed)))
    }

    #[inline]
    fn slots_from(&self, hash: KeyHash) -> impl Iterator<Item = &AtomicU32> {
        let (before, rest) = self.slots.split_at(hash.first_slot(self.slots.len()));
        rest.iter().chain(before)
    }
}

#[cfg(test)]
mod tests {
    use freshet_segments::{Head, Origin};
    use freshet_types::{Lsn, Op};

    use super::*;

    /// Lists segments of 100 keys, of which each shares half with the one before.
    fn list(segments: u64, memory: &Allowance) -> Vec<Option<Arc<KeyDirectory>>> {
        let mut listed = Vec::<Option<Arc<KeyDirectory>>>::new();
        for number in 0..segments {
            let keys = Vec::from_iter((50 * number..50 * number + 100).map(u64::to_be_bytes));
            let head = |key| Head { key, position: Lsn(1), origin: Origin::Committed(Lsn(2)), op: Op::Insert };
            let versions = Vec::from_iter(keys.iter().map(|key| Version { head: head(&key[..]), row: &[] }));
            listed.push(KeyDirectory::list(listed.iter().flatten().next_back(), number, &versions, memory));
        }
        listed
    }

    #[test]
    fn a_key_leads_to_just_its_segments_in_a_few_directories() {
        let memory = Allowance::new(1 << 30);
        let mut directories = Vec::from_iter(list(700, &memory).into_iter().map(Option::unwrap));
        directories.dedup_by(|a, b| Arc::ptr_eq(a, b));
        assert_eq!(directories.len(), 6);
        for key in 50..35_000_u64 {
            let hash = KeyHash::of(&key.to_be_bytes());
            let mut found = Vec::from_iter(directories.iter().flat_map(|it| it.segments_with(hash)));
            found.sort();
            assert_eq!(found, [key / 50 - 1, key / 50]);
        }
        drop(directories);
        assert_eq!(memory.bytes_taken(), 0);
    }

    #[test]
    fn segments_beyond_the_memory_are_not_listed() {
        let listed = list(100, &Allowance::new(40_000));
        assert!(listed[0].is_some() && listed[99].is_none());
    }
}
