//! Chunks that wait to be sorted into a file, by transaction and under one budget.

use std::collections::BTreeMap;

use freshet_store::Sorted;
use freshet_types::{Lsn, Xid};

/// A pile is sorted once it is this large...
const PILE_BYTES_MAX: usize = 16 << 20;
/// ...or when it is the largest, and all together are this large.
const BYTES_MAX: usize = 32 << 20;

#[derive(Default)]
pub(crate) struct Pile {
    /// Each with the position of its first change.
    pub runs: Vec<(Lsn, Vec<u8>)>,
    /// Earlier runs, which wait for the commit.
    pub files: Vec<Sorted>,
    /// The ends of the chunks that all these came in.
    pub chunks: Vec<Lsn>,
}

impl Pile {
    pub fn bytes(&self) -> usize {
        self.runs.iter().map(|(_, changes)| changes.len()).sum()
    }
}

#[derive(Default)]
pub(crate) struct Piles(BTreeMap<Xid, Pile>);

impl Piles {
    pub fn add(&mut self, xid: Xid, Pile { runs, files, chunks }: Pile) {
        let pile = self.0.entry(xid).or_default();
        pile.runs.extend(runs);
        pile.files.extend(files);
        pile.chunks.extend(chunks);
    }

    pub fn take_full(&mut self) -> Option<(Xid, Pile)> {
        let (&xid, largest) = self.0.iter().max_by_key(|(_, pile)| pile.bytes())?;
        let is_full = largest.bytes() >= PILE_BYTES_MAX || self.0.values().map(Pile::bytes).sum::<usize>() >= BYTES_MAX;
        if is_full { self.0.remove_entry(&xid) } else { None }
    }

    pub fn take_if(&mut self, is_due: impl Fn(Xid) -> bool) -> Option<(Xid, Pile)> {
        let xid = self.0.keys().copied().find(|&xid| is_due(xid))?;
        self.0.remove_entry(&xid)
    }
}
