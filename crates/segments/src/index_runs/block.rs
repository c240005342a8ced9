//! One block of a run's tree: sorted items, any of which can be read in place.
//!
//! ```text
//! count (2)   count + 1 offsets (2 each)   the entries' common prefix   items
//! item        the rest of its entry   number (4)   in an inner block: its child (20)
//! ```

use std::cmp::Ordering;
use std::ops::Range;

use super::files::Extent;
use crate::key_heads::KeyHeads;

/// A run takes no longer entry. Two of these fit within a block's 16-bit offsets.
pub const ENTRY_BYTES_MAX: usize = 16 << 10;
/// With its checksum or its reference counts, a block just fits in 4 kB.
const BLOCK_BYTES: usize = 4032;
/// A block whose entries are long and alike ends once they weigh this much in full.
const UNPACKED_BYTES_MAX: usize = 128 << 10;
const NUMBER_BYTES: usize = 4;
const CHILD_BYTES: usize = 20;

/// A block one level down. Its item has the entry and number of its own first item.
#[derive(Clone, Copy)]
pub struct Child {
    pub extent: Extent,
    /// How many of the tree's leaf items come before it.
    pub first_rank: u64,
}

fn tail_bytes(is_leaf: bool) -> usize {
    if is_leaf { NUMBER_BYTES } else { NUMBER_BYTES + CHILD_BYTES }
}

/// How many bytes two strings share at their start.
#[inline]
pub fn common_bytes(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

/// An entry's first bytes as a number, padded with zeros. Most comparisons need no more.
#[inline]
pub fn start_of(entry: &[u8]) -> u128 {
    if let Some(start) = entry.first_chunk() {
        u128::from_be_bytes(*start)
    } else if let Some((first, last)) = entry.first_chunk().zip(entry.last_chunk()) {
        // The two halves overlap, and agree where they do.
        u128::from(u64::from_be_bytes(*first)) << 64 | u128::from(u64::from_be_bytes(*last)) << (8 * (16 - entry.len()))
    } else {
        entry.iter().zip((0..16).rev()).map(|(&byte, place)| u128::from(byte) << (8 * place)).sum()
    }
}

/// Collects the items of one block, in order.
pub struct BlockBuilder {
    tail_bytes: usize,
    /// Whole items, back to back.
    items: Vec<u8>,
    ends: Vec<usize>,
    prefix_bytes: usize,
    pub first_rank: u64,
}

impl BlockBuilder {
    pub fn new(is_leaf: bool) -> BlockBuilder {
        let (items, ends) = Default::default();
        BlockBuilder { tail_bytes: tail_bytes(is_leaf), items, ends, prefix_bytes: 0, first_rank: 0 }
    }

    /// Adds an item, unless the block is full. `rank` is that of the first leaf item at or under it.
    #[inline]
    pub fn try_push(&mut self, entry: &[u8], number: u32, rank: u64, child: Option<Extent>) -> bool {
        if self.ends.is_empty() {
            (self.prefix_bytes, self.first_rank) = (entry.len(), rank);
        } else {
            let prefix_bytes = common_bytes(&self.items[..self.prefix_bytes], entry);
            let (count, unpacked) = (self.ends.len() + 1, self.items.len() + entry.len() + self.tail_bytes);
            if count > 2 && (unpacked + 2 * count - prefix_bytes * count > BLOCK_BYTES || unpacked > UNPACKED_BYTES_MAX)
            {
                return false;
            }
            self.prefix_bytes = prefix_bytes;
        }
        self.items.extend_from_slice(entry);
        self.items.extend_from_slice(&number.to_le_bytes());
        if let Some(Extent { offset, bytes }) = child {
            self.items.extend(offset.to_le_bytes().into_iter().chain(bytes.to_le_bytes()).chain(rank.to_le_bytes()));
        }
        self.ends.push(self.items.len());
        true
    }

    /// Takes the block's bytes, and leaves the builder empty.
    pub fn finish(&mut self) -> Vec<u8> {
        let (count, mut block) = (self.ends.len(), Vec::with_capacity(BLOCK_BYTES.next_power_of_two()));
        let first = 2 * (count + 2) + self.prefix_bytes;
        let ends = self.ends.iter().enumerate().map(|(index, end)| first + end - (index + 1) * self.prefix_bytes);
        for number in [count, first].into_iter().chain(ends) {
            block.extend_from_slice(&u16::try_from(number).expect("entries and blocks are bounded").to_le_bytes());
        }
        block.extend_from_slice(&self.items[..self.prefix_bytes]);
        let mut start = 0;
        for end in self.ends.drain(..) {
            block.extend_from_slice(&self.items[start + self.prefix_bytes..end]);
            start = end;
        }
        self.items.clear();
        block
    }
}

/// Reads a block whose checksum has held.
#[derive(Clone, Copy)]
pub struct Items<'a> {
    block: &'a [u8],
    tail_bytes: usize,
}

impl<'a> Items<'a> {
    #[inline]
    pub fn new(block: &'a [u8], is_leaf: bool) -> Items<'a> {
        Items { block, tail_bytes: tail_bytes(is_leaf) }
    }

    #[inline]
    pub fn count(self) -> usize {
        u16::from_le_bytes(self.array(0)).into()
    }

    /// Replaces `entry` with that of an item, and returns its number.
    #[inline]
    pub fn read(self, index: usize, entry: &mut Vec<u8>) -> u32 {
        entry.clear();
        entry.extend_from_slice(self.prefix());
        entry.extend_from_slice(self.rest(index));
        self.number(index)
    }

    pub fn child(self, index: usize) -> Child {
        let at = self.offset(index + 1) - CHILD_BYTES;
        let extent =
            Extent { offset: u64::from_le_bytes(self.array(at)), bytes: u32::from_le_bytes(self.array(at + 8)) };
        Child { extent, first_rank: u64::from_le_bytes(self.array(at + 12)) }
    }

    /// Abbreviates the entries, for [`Items::count_below`].
    pub fn heads(self) -> KeyHeads {
        KeyHeads::new(self.count(), |index| self.rest(index))
    }

    /// How many items come before this entry and number.
    #[inline]
    pub fn count_below(self, entry: &[u8], number: u32, heads: &KeyHeads) -> usize {
        let (start, rest) = entry.split_at(self.prefix().len().min(entry.len()));
        match start.cmp(self.prefix()) {
            Ordering::Less => 0,
            Ordering::Greater => self.count(),
            Ordering::Equal => {
                let tied = heads.tied_with(rest).unwrap_or(0..self.count());
                first_failing(tied, |index| (self.rest(index), self.number(index)) < (rest, number))
            }
        }
    }

    /// The index of the child beneath which `rank` lies, in an inner block that has these `ranks`.
    pub fn child_with(self, rank: u64, ranks: &Range<u64>) -> usize {
        // Children are about equally full, so a guess is nearly right, and spares most of a search's cache misses.
        let guess = ((rank - ranks.start) * self.count() as u64 / (ranks.end - ranks.start)) as usize;
        let (low, high) = (guess.saturating_sub(1), (guess + 2).min(self.count()));
        let begins_by = |index| self.child(index).first_rank <= rank;
        let is_near = begins_by(low) && (high == self.count() || !begins_by(high));
        first_failing(if is_near { low..high } else { 0..self.count() }, begins_by) - 1
    }

    #[inline]
    fn prefix(self) -> &'a [u8] {
        &self.block[2 * (self.count() + 2)..self.offset(0)]
    }

    #[inline]
    fn rest(self, index: usize) -> &'a [u8] {
        &self.block[self.offset(index)..self.offset(index + 1) - self.tail_bytes]
    }

    /// The number of an item.
    #[inline]
    pub fn number(self, index: usize) -> u32 {
        u32::from_le_bytes(self.array(self.offset(index + 1) - self.tail_bytes))
    }

    #[inline]
    fn offset(self, index: usize) -> usize {
        u16::from_le_bytes(self.array(2 + 2 * index)).into()
    }

    #[inline]
    fn array<const N: usize>(self, at: usize) -> [u8; N] {
        self.block[at..at + N].try_into().expect("the slice has that length")
    }
}

/// Searches `indexes` for the point from which a test fails.
#[inline]
fn first_failing(indexes: Range<usize>, holds: impl Fn(usize) -> bool) -> usize {
    let Range { start: mut low, end: mut high } = indexes;
    while low < high {
        let middle = (low + high) / 2;
        if holds(middle) { low = middle + 1 } else { high = middle }
    }
    low
}
