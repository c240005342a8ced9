//! A list of subtransactions, of which a job may have millions. All but the latest can be spilled, in blocks. The ids
//! come nearly in order, so few blocks need be read to find one.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::Result;
use crate::pgoutput::SourceXid;
use crate::spill::{Spill, Spilled};

const BLOCK_IDS: usize = 2048;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Subxids {
    blocks: Vec<Block>,
    pub recent: Vec<SourceXid>,
}

#[derive(Serialize, Deserialize)]
struct Block {
    span: RangeInclusive<SourceXid>,
    spilled: Spilled,
}

impl Block {
    fn ids(&self) -> Result<Vec<SourceXid>> {
        Ok(self.spilled.read()?.as_chunks().0.iter().copied().map(SourceXid::from_le_bytes).collect())
    }
}

impl Subxids {
    pub fn has_spilled(&self) -> bool {
        !self.blocks.is_empty()
    }

    /// Of the recent ones, the first `count`.
    pub fn spill(&mut self, count: usize, spill: &Spill) {
        for ids in self.recent[..count].chunks(BLOCK_IDS) {
            let spilled = spill.put(ids.iter().flat_map(|id| id.to_le_bytes()).collect());
            self.blocks.push(Block { span: span_of(ids), spilled });
        }
        self.recent = self.recent.split_off(count);
    }

    /// Spills the blocks of a list that has been read from a bookmark.
    pub fn put_away(&mut self, spill: &Spill) -> Result<()> {
        for block in &mut self.blocks {
            block.spilled = spill.put(block.spilled.read()?);
        }
        Ok(())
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

    pub fn has_among_spilled(&self, id: SourceXid) -> Result<bool> {
        for block in self.blocks.iter().filter(|block| block.span.contains(&id)) {
            if block.ids()?.contains(&id) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn contains(&self, id: SourceXid) -> Result<bool> {
        Ok(self.recent.contains(&id) || self.has_among_spilled(id)?)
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
