//! A list of subtransactions, of which a job may have millions. All but the latest can be spilled, in blocks. The ids
//! come nearly in order, so few blocks of one list need be read to find one. Those of many jobs are
//! interleaved, so a block also has a Bloom filter.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Result;
use crate::pgoutput::SourceXid;
use crate::pile;
use crate::spill::Spill;

const BLOCK_IDS: usize = 2048;
/// With so many in each word, a filter passes one in thirty of the ids that its block lacks.
const IDS_IN_A_WORD: usize = 8;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Subxids {
    blocks: Vec<Block>,
    pub recent: Vec<SourceXid>,
}

#[derive(Serialize, Deserialize)]
struct Block {
    span: RangeInclusive<SourceXid>,
    spilled: pile::Block,
    /// Empty if it has none.
    #[serde(skip)]
    filter: Vec<u64>,
}

impl Block {
    fn ids(&self) -> Result<Vec<SourceXid>> {
        self.spilled.entries()
    }

    fn may_have(&self, id: SourceXid) -> bool {
        let passes = |(word, bits): (usize, u64)| self.filter[word] & bits == bits;
        self.span.contains(&id) && (self.filter.is_empty() || passes(place_in_filter(id, self.filter.len())))
    }
}

/// The word of a filter that an id has, and its four bits there.
fn place_in_filter(id: SourceXid, words: usize) -> (usize, u64) {
    let hash = xxh3_64(&id.to_le_bytes());
    ((hash >> 32) as usize % words, [0, 6, 12, 18].iter().fold(0, |bits, shift| bits | 1 << (hash >> shift & 63)))
}

impl Subxids {
    pub fn has_spilled(&self) -> bool {
        !self.blocks.is_empty()
    }

    /// Of the recent ones, the first `count`.
    pub fn spill(&mut self, count: usize, spill: &Spill) {
        for ids in self.recent[..count].chunks(BLOCK_IDS) {
            self.blocks.push(Block { span: span_of(ids), spilled: pile::Block::new(ids, spill), filter: Vec::new() });
        }
        self.recent = self.recent.split_off(count);
    }

    pub fn blocks(&mut self) -> impl Iterator<Item = &mut pile::Block> {
        self.blocks.iter_mut().map(|block| &mut block.spilled)
    }

    pub fn filter_bytes(&self) -> usize {
        self.blocks.iter().map(|block| size_of_val(&block.filter[..])).sum()
    }

    /// Gives the latest blocks their filters, and takes those off `room_bytes`, while that lasts.
    pub fn add_filters(&mut self, room_bytes: &mut usize) {
        for block in self.blocks.iter_mut().rev().take_while(|block| block.filter.is_empty()) {
            let Some(Ok(ids)) = (*room_bytes > 0).then(|| block.ids()) else { return };
            block.filter = vec![0; ids.len().div_ceil(IDS_IN_A_WORD)];
            for id in ids {
                let (word, bits) = place_in_filter(id, block.filter.len());
                block.filter[word] |= bits;
            }
            *room_bytes = room_bytes.saturating_sub(size_of_val(&block.filter[..]));
        }
    }

    /// Brings the last block back. There must be no recent ones.
    pub fn recall(&mut self) -> Result<()> {
        self.recent = self.blocks.pop().map_or(Ok(Vec::new()), |block| block.ids())?;
        Ok(())
    }

    pub fn extend(&mut self, ids: impl Iterator<Item = SourceXid>, spill: &Spill) {
        for id in ids {
            self.recent.push(id);
            if self.recent.len() == 2 * BLOCK_IDS {
                self.spill(2 * BLOCK_IDS, spill);
            }
        }
    }

    /// All the ids of the spilled block that has this one, if any has.
    pub fn block_with(&self, id: SourceXid) -> Result<Option<Vec<SourceXid>>> {
        for block in self.blocks.iter().filter(|block| block.may_have(id)) {
            let ids = block.ids()?;
            if ids.contains(&id) {
                return Ok(Some(ids));
            }
        }
        Ok(None)
    }

    pub fn contains(&self, id: SourceXid) -> Result<bool> {
        Ok(self.recent.contains(&id) || self.block_with(id)?.is_some())
    }

    /// In order.
    pub fn each_piece(&self, mut visit: impl FnMut(&[SourceXid]) -> Result<()>) -> Result<()> {
        self.blocks.iter().try_for_each(|block| visit(&block.ids()?))?;
        visit(&self.recent)
    }

    pub fn are_all_among(&self, others: &Subxids) -> Result<bool> {
        if self.recent.is_empty() && self.blocks.is_empty() {
            return Ok(true);
        }
        let (mut are_all, mut recent) = (true, others.recent.clone());
        recent.sort_unstable();
        self.each_piece(|ids| {
            let (span, mut missing) = (span_of(ids), ids.to_vec());
            missing.retain(|id| recent.binary_search(id).is_err());
            for block in
                others.blocks.iter().filter(|it| it.span.start() <= span.end() && span.start() <= it.span.end())
            {
                let mut ids = block.ids()?;
                ids.sort_unstable();
                missing.retain(|id| ids.binary_search(id).is_err());
            }
            are_all &= missing.is_empty();
            Ok(())
        })?;
        Ok(are_all)
    }
}

fn span_of(ids: &[SourceXid]) -> RangeInclusive<SourceXid> {
    ids.iter().copied().min().unwrap_or(SourceXid::MAX)..=ids.iter().copied().max().unwrap_or(0)
}
