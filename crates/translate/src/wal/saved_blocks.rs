//! Which bookmarks of a job's spool carry its [blocks](crate::pile).
//!
//! ```text
//!  spool   a b c d ─ rows ─ e ─ rows ─ e f ─ rows ─ g        the last bookmark names the first and the third
//! ```
//!
//! A bookmark carries the blocks that are new. With them it takes over those of the latest *carriers*
//! that have no more, so that a session reads a logarithmic number of small bookmarks to resume a job.
//!
//! Invariant: no cut has voided a carrier. A rollback can void one and leave its blocks in use, and the
//! next bookmark then carries those again.

use freshet_types::Lsn;
use rustc_hash::FxHashMap;

use crate::pile::{Block, Digest};

/// A bookmark takes over no blocks beyond this much.
const MERGED_BYTES_MAX: usize = 1 << 20;

/// The carriers of one job, oldest first.
#[derive(Default)]
pub(super) struct SavedBlocks {
    carriers: Vec<Carrier>,
}

struct Carrier {
    /// Of the bookmark, in the stream.
    end: Lsn,
    digests: Vec<Digest>,
}

impl SavedBlocks {
    /// Notes that the bookmark which ends here carries these.
    pub fn add(&mut self, end: Lsn, blocks: &[Block]) {
        assert!(self.carriers.last().is_none_or(|last| last.end < end), "carriers come in order");
        if !blocks.is_empty() {
            self.carriers.push(Carrier { end, digests: blocks.iter().map(|block| block.digest).collect() });
        }
    }

    /// The spool has been cut from this position on.
    pub fn cut(&mut self, from: Lsn) {
        self.carriers.retain(|carrier| carrier.end <= from);
    }

    /// Returns those of the job's `blocks` that its next bookmark must carry. The [carriers](SavedBlocks::ends) have the others.
    pub fn take_unsaved<'a>(&mut self, blocks: impl Iterator<Item = &'a Block>) -> Vec<Block> {
        let in_use = FxHashMap::from_iter(blocks.map(|block| (block.digest, block)));
        let mut unsaved = in_use.clone();
        self.carriers.retain_mut(|carrier| {
            carrier.digests.retain(|digest| unsaved.remove(digest).is_some());
            !carrier.digests.is_empty()
        });
        let mut bytes: usize = unsaved.values().map(|block| block.bytes).sum();
        while let Some(last) = self.carriers.last() {
            let more_bytes: usize = last.digests.iter().map(|digest| in_use[digest].bytes).sum();
            if more_bytes > bytes || bytes + more_bytes > MERGED_BYTES_MAX {
                break;
            }
            unsaved.extend(last.digests.iter().map(|digest| (*digest, in_use[digest])));
            bytes += more_bytes;
            self.carriers.pop();
        }
        unsaved.into_values().cloned().collect()
    }

    /// Where each carrier ends.
    pub fn ends(&self) -> Vec<Lsn> {
        self.carriers.iter().map(|carrier| carrier.end).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Spill;

    #[test]
    fn each_block_is_written_a_few_times_and_found_in_a_few_bookmarks() {
        let (mut saved, mut blocks, mut written) = (SavedBlocks::default(), Vec::new(), 0);
        for round in 1..=1000u64 {
            blocks.push(Block::new(&[round.to_le_bytes()], &Spill::default()));
            let carried = saved.take_unsaved(blocks.iter());
            saved.add(Lsn(round), &carried);
            written += carried.len();
            assert!(saved.ends().len() <= 10);
        }
        assert!(written < 6000 && saved.take_unsaved(blocks.iter()).is_empty());
        saved.cut(Lsn(600));
        assert_eq!((saved.take_unsaved(blocks[..600].iter()).len(), saved.ends()), (88, vec![Lsn(512)]));
    }
}
