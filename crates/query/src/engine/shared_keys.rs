//! A hash table that the partitions of a query fill together, and that numbers its keys.
//!
//! It has shards with a lock each, and a batch takes each lock once. A large table costs what its cache misses do, so the slots
//! and keys of all a batch's rows are touched before any is looked at, and those misses overlap.
//!
//! Invariant: once the pool has refused it memory, the table takes no key again. So a key that was turned away is never in it.

use std::hint::black_box;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::DataType;
use datafusion::arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use parking_lot::Mutex;

use crate::kernels::hashes::hash_rows;

const SHARDS: usize = 32;
/// The table is given this much whatever the pool says, so that every pass over the rows makes progress.
const BYTES_MIN: usize = 512 << 10;
/// Offsets have 32 bits, both here and in the arrays that the keys become.
const SHARD_BYTES_MAX: usize = 1 << 30;
const NUMBER_BYTES: usize = size_of::<u32>();

/// In place of a number: the key is not in the table, and there is no room for it.
pub const TURNED_AWAY: usize = usize::MAX;

/// The table. Each shard numbers its own keys from 0, and has a `T` for what its user keeps of them.
pub struct SharedKeys<T> {
    shards: Vec<Mutex<Option<Shard<T>>>>,
    converter: RowConverter,
    is_full: AtomicBool,
}

/// A part of the table, on cache lines of its own.
#[repr(align(128))]
pub struct Shard<T> {
    pub kept: T,
    /// A hash, and its key's offset. A free slot is zeros. At most half are taken.
    slots: Vec<(u32, u32)>,
    /// Each key's number, and then the key in Arrow's row format, in which none is the start of another.
    keys: Vec<u8>,
    /// Where each of those begins, and where the last ends.
    starts: Vec<u32>,
    reservation: MemoryReservation,
}

/// The rows of a batch, by shard.
pub struct Dealt {
    /// Those of one shard lie together, and keep their order.
    pub rows: Vec<u32>,
    hashes: Vec<u32>,
    ends: [usize; SHARDS],
    keys: Rows,
}

/// What one shard says of its rows of a batch.
pub struct Numbered<'a> {
    /// Among [`Dealt::rows`].
    pub places: Range<usize>,
    pub numbers: &'a [usize],
    /// The numbers that these rows were the first to have.
    pub new: Range<usize>,
}

impl<T> SharedKeys<T> {
    /// An empty table for keys whose columns have these types.
    pub fn new(types: Vec<DataType>, reservation: MemoryReservation, kept: impl Fn() -> Result<T>) -> Result<Self> {
        let shard = |_| {
            let (slots, starts, reservation) = (vec![(0, 0); 2], vec![0], reservation.new_empty());
            Ok(Mutex::new(Some(Shard { kept: kept()?, slots, keys: Vec::new(), starts, reservation })))
        };
        let converter = RowConverter::new(types.into_iter().map(SortField::new).collect())?;
        Ok(SharedKeys { shards: (0..SHARDS).map(shard).collect::<Result<_>>()?, converter, is_full: false.into() })
    }

    /// Does for a batch's keys all that needs no lock.
    pub fn deal(&self, columns: &[ArrayRef]) -> Result<Dealt> {
        let (all, mut ends) = (hash_rows(columns, 0)?, [0; SHARDS]);
        let shard_of = |hash: u64| (hash >> (u64::BITS - SHARDS.ilog2())) as usize;
        all.iter().for_each(|&hash| ends[shard_of(hash)] += 1);
        // Each count becomes its shard's start, and moves on to its end as the rows are placed.
        ends.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        let (mut rows, mut hashes) = (vec![0; all.len()], vec![0; all.len()]);
        for (hash, row) in all.into_iter().zip(0..) {
            let place = &mut ends[shard_of(hash)];
            (rows[*place], hashes[*place]) = (row, (hash >> 24) as u32);
            *place += 1;
        }
        Ok(Dealt { rows, hashes, ends, keys: self.converter.convert_columns(columns)? })
    }

    /// Adds each row's key, and calls `visit` for each shard that has any. That returns how many bytes its `T` now takes.
    pub fn add(&self, dealt: &Dealt, mut visit: impl FnMut(&mut T, Numbered) -> Result<usize>) -> Result<()> {
        let places = |index: usize| index.checked_sub(1).map_or(0, |before| dealt.ends[before])..dealt.ends[index];
        let (mut unvisited, mut numbers) =
            (Vec::from_iter((0..SHARDS).filter(|&it| !places(it).is_empty())), Vec::new());
        while !unvisited.is_empty() {
            // It waits only if other partitions have all the shards that are left.
            let free = unvisited.iter().enumerate().find_map(|(at, &index)| Some((at, self.shards[index].try_lock()?)));
            let (at, mut shard) = free.unwrap_or_else(|| (0, self.shards[unvisited[0]].lock()));
            let (shard, places) =
                (shard.as_mut().expect("shards are taken at the end"), places(unvisited.swap_remove(at)));
            let (known, is_full) = (shard.count(), self.is_full.load(Relaxed));
            shard.prepare(&dealt.hashes[places.clone()], is_full);
            let key = |place: usize| dealt.keys.row(dealt.rows[place] as usize).data();
            numbers.clear();
            numbers.extend(places.clone().map(|place| shard.number(dealt.hashes[place], key(place), is_full)));
            let new = known..shard.count();
            let kept_bytes = visit(&mut shard.kept, Numbered { places, numbers: &numbers, new })?;
            if !shard.charge(kept_bytes) {
                self.is_full.store(true, Relaxed);
            }
        }
        Ok(())
    }

    /// Takes out the shards that have any keys. No key may be added afterwards.
    pub fn take(&self) -> Vec<Shard<T>> {
        self.shards.iter().filter_map(|shard| shard.lock().take()).filter(|shard| shard.count() > 0).collect()
    }

    /// The keys that have these numbers in `shard`.
    pub fn columns(&self, shard: &Shard<T>, numbers: Range<usize>) -> Result<Vec<ArrayRef>> {
        let parser = self.converter.parser();
        let key = |ends: &[u32]| parser.parse(&shard.keys[ends[0] as usize + NUMBER_BYTES..ends[1] as usize]);
        Ok(self.converter.convert_rows(shard.starts[numbers.start..=numbers.end].windows(2).map(key))?)
    }
}

impl<T> Shard<T> {
    /// How many keys it has.
    pub fn count(&self) -> usize {
        self.starts.len() - 1
    }

    /// Makes room for keys that have these hashes, and brings what they lead to into the cache.
    fn prepare(&mut self, hashes: &[u32], is_full: bool) {
        let slots = (2 * (self.count() + hashes.len())).next_power_of_two();
        if slots > self.slots.len() && !is_full {
            for slot in std::mem::replace(&mut self.slots, vec![(0, 0); slots]).into_iter().filter(|slot| slot.1 > 0) {
                let free = (slot.0 as usize..).map(|index| index & (slots - 1)).find(|&index| self.slots[index].1 == 0);
                self.slots[free.expect("half are free")] = slot;
            }
        }
        let mask = self.slots.len() - 1;
        let slot = |hash: u32| self.slots[hash as usize & mask];
        black_box(hashes.iter().fold(0, |all, &hash| all ^ slot(hash).1));
        // A slot that has another hash leads to the first key instead, which is in the cache already.
        let offsets = hashes.iter().map(|&hash| (slot(hash).1 * u32::from(slot(hash).0 == hash)) as usize);
        let byte = |offset: usize| self.keys.get(offset).copied().unwrap_or(0);
        let key_bytes = self.keys.len() / self.count().max(1);
        black_box(
            offsets
                .fold(0, |all, offset| all ^ byte(offset) ^ byte(offset + key_bytes.saturating_sub(NUMBER_BYTES + 1))),
        );
    }

    #[inline(always)]
    fn number(&mut self, hash: u32, key: &[u8], is_full: bool) -> usize {
        let mask = self.slots.len() - 1;
        let mut index = hash as usize & mask;
        while let (known, offset @ 1..) = self.slots[index] {
            if known == hash
                && let (before, from_key) = self.keys.split_at(offset as usize)
                && begins_with(from_key, key)
            {
                return u32::from_ne_bytes(*before.last_chunk().expect("its number comes first")) as usize;
            }
            index = (index + 1) & mask;
        }
        if is_full {
            return TURNED_AWAY;
        }
        let number = self.count();
        self.keys.extend((number as u32).to_ne_bytes());
        self.slots[index] = (hash, self.keys.len() as u32);
        self.keys.extend_from_slice(key);
        self.starts.push(self.keys.len() as u32);
        number
    }

    /// Tells the pool what it now takes, and says whether it may go on growing.
    fn charge(&self, kept_bytes: usize) -> bool {
        let bytes =
            kept_bytes + size_of_val(&self.slots[..]) + self.keys.capacity() + NUMBER_BYTES * self.starts.capacity();
        let has_room = bytes <= BYTES_MIN / SHARDS || self.reservation.try_resize(bytes).is_ok();
        self.reservation.resize(bytes);
        has_room && bytes <= SHARD_BYTES_MAX
    }
}

/// The same as `starts_with`, with no call for a key of a few words.
#[inline(always)]
fn begins_with(bytes: &[u8], key: &[u8]) -> bool {
    let Some(bytes) = bytes.get(..key.len()) else { return false };
    match (bytes.last_chunk::<8>(), key.last_chunk::<8>()) {
        (Some(last), Some(last_of_key)) if key.len() <= 64 => bytes
            .as_chunks::<8>()
            .0
            .iter()
            .zip(key.as_chunks::<8>().0)
            .fold(last == last_of_key, |all, (a, b)| all & (a == b)),
        _ => bytes == key,
    }
}
