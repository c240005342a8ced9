//! Abbreviations of a page's sorted keys, which narrow a search before it touches any key.
//!
//! A binary search of the keys themselves misses the processor's cache at nearly every step. The
//! *head* of a key is the four bytes that follow what all the page's keys begin with, and sixteen
//! heads share one cache line.

use std::cmp::Ordering;
use std::ops::Range;

use crate::file::allocated;

const PREFIX_BYTES_MAX: usize = 23;

/// The heads of some keys in ascending order. The default has none, and narrows nothing.
#[derive(Default)]
pub struct KeyHeads {
    prefix: [u8; PREFIX_BYTES_MAX],
    prefix_bytes: u8,
    heads: Box<[u32]>,
}

impl KeyHeads {
    /// Abbreviates `count` keys, which ascend. There must be at least one.
    pub fn new<'a>(count: usize, key: impl Fn(usize) -> &'a [u8]) -> KeyHeads {
        let common = key(0).iter().zip(key(count - 1)).take(PREFIX_BYTES_MAX).take_while(|(a, b)| a == b).count();
        let mut prefix = [0; PREFIX_BYTES_MAX];
        prefix[..common].copy_from_slice(&key(0)[..common]);
        let heads = (0..count).map(|index| head_of(key(index).get(common..).unwrap_or_default())).collect();
        KeyHeads { prefix, prefix_bytes: common as u8, heads }
    }

    /// The keys that their heads cannot tell from `key`. Those before are below it, and those after are above.
    #[inline]
    pub fn tied_with(&self, key: &[u8]) -> Option<Range<usize>> {
        if self.heads.is_empty() {
            return None;
        }
        let prefix = &self.prefix[..self.prefix_bytes.into()];
        let (start, rest) = key.split_at(prefix.len().min(key.len()));
        Some(match start.cmp(prefix) {
            Ordering::Less => 0..0,
            Ordering::Greater => self.heads.len()..self.heads.len(),
            Ordering::Equal => {
                let head = head_of(rest);
                self.heads.partition_point(|&other| other < head)..self.heads.partition_point(|&other| other <= head)
            }
        })
    }

    /// The memory that the heads take on the heap.
    pub fn memory_bytes(&self) -> usize {
        allocated(size_of_val(&*self.heads))
    }
}

/// The first four bytes, padded with zeros.
#[inline]
fn head_of(bytes: &[u8]) -> u32 {
    let padded = || std::array::from_fn(|index| bytes.get(index).copied().unwrap_or(0));
    u32::from_be_bytes(bytes.first_chunk().copied().unwrap_or_else(padded))
}
