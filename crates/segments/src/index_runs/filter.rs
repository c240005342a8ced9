//! A Bloom filter over the leading columns of a run's entries. It is about a tenth of the run's size,
//! so it stays in a cache that the entries would not fit in. All the bits of one prefix lie in one
//! cache line, and it is wrong about once in 200 times.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::files::{Appender, Block, Extent, RunFile};
use crate::page_cache::{Page, Slots};

const BITS_FOR_A_PREFIX: usize = 12;
const BITS_SET: u32 = 7;
const LINE_BYTES: usize = 64;
const BLOCK_LINES_MAX: usize = 63;

/// The hash of some whole leading columns of an entry.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct PrefixHash(u64);

impl PrefixHash {
    /// Hashes the columns' bytes.
    #[inline]
    pub fn of(columns: &[u8]) -> PrefixHash {
        PrefixHash(xxh3_64(columns))
    }

    #[inline]
    fn line(self, lines: usize) -> usize {
        (((self.0 >> 32) * lines as u64) >> 32) as usize
    }

    /// Each bit within the line, as the index of its byte and a mask.
    #[inline]
    fn bits(self) -> impl Iterator<Item = (usize, u8)> {
        // Hashes of one line agree in their high bits, so the low ones are spread over all.
        let mixed = self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (0..BITS_SET).map(move |nth| (mixed >> (1 + 9 * nth)) as usize % 512).map(|bit| (bit / 8, 1 << (bit % 8)))
    }
}

/// Where a filter's blocks are. They follow one another, and have one size.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Filter {
    first: Extent,
    blocks: u32,
}

impl Filter {
    /// Writes the filter of some prefixes. With none, there is no filter.
    pub fn write(out: &mut Appender, hashes: &[PrefixHash]) -> io::Result<Option<Filter>> {
        if hashes.is_empty() {
            return Ok(None);
        }
        let lines_wanted = (hashes.len() * BITS_FOR_A_PREFIX).div_ceil(8 * LINE_BYTES);
        let blocks = lines_wanted.div_ceil(BLOCK_LINES_MAX);
        let block_lines = lines_wanted.div_ceil(blocks);
        let mut lines = vec![[0; LINE_BYTES]; blocks * block_lines];
        for hash in hashes {
            let line = &mut lines[hash.line(blocks * block_lines)];
            hash.bits().for_each(|(byte, mask)| line[byte] |= mask);
        }
        let extents: io::Result<Vec<_>> =
            lines.chunks(block_lines).map(|block| out.put(block.as_flattened())).collect();
        Ok(Some(Filter { first: extents?[0], blocks: blocks as u32 }))
    }

    /// Places in the cache for the filter's blocks.
    pub fn slots(&self) -> Slots<Block> {
        Slots::new(self.blocks as usize)
    }

    /// False only if no prefix had this hash.
    #[inline]
    pub fn may_hold(&self, file: &RunFile, slots: &Slots<Block>, hash: PrefixHash) -> io::Result<bool> {
        let block_lines = self.first.bytes as usize / LINE_BYTES;
        let line = hash.line(self.blocks as usize * block_lines);
        let has_bits = |block: &Arc<Page<Block>>| {
            let line = &block.bytes[line % block_lines * LINE_BYTES..][..LINE_BYTES];
            hash.bits().all(|(byte, mask)| line[byte] & mask != 0)
        };
        let index = line / block_lines;
        let read = || Ok(has_bits(&file.share(slots, index, file.read(self.first.later(index as u64))?, 0)));
        slots.inspect(index, has_bits).map_or_else(read, Ok)
    }
}
