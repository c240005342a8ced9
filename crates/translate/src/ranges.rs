//! The stack of a [transaction](super::transaction)'s ranges. A job may have millions, so only its top is in memory.
//!
//! Invariants: a range whose start is still [pending](Start::Pending) is never spilled but by [`Ranges::park`]. The top
//! range is always in memory, and is never [`Start::OfNext`].

use freshet_types::Progress;
use serde::{Deserialize, Serialize};

use super::pgoutput::SourceXid;
use super::pile::{Block, Pile};
use super::spill::Spilled;
use crate::{Budget, Result};

/// With more in memory, the older half is spilled.
const RECENT_MAX: usize = 4096;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Range {
    pub subxid: SourceXid,
    pub start: Start,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Start {
    /// An offset in the changes that have no position yet.
    Pending(usize),
    Placed(Progress),
    /// It has no changes of its own.
    OfNext,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Ranges {
    spilled: Pile<Range>,
    /// These many lie between those and the recent ones.
    parked: Option<(usize, Spilled)>,
    pub recent: Vec<Range>,
}

impl Ranges {
    pub fn height(&self) -> usize {
        self.spilled.len() + self.parked.as_ref().map_or(0, |&(count, _)| count) + self.recent.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.recent.capacity().saturating_sub(1) * size_of::<Range>()
    }

    pub fn push(&mut self, subxid: SourceXid, offset: usize) {
        if let Some(last) = self.recent.last_mut().filter(|last| last.start == Start::Pending(offset)) {
            last.start = Start::OfNext;
        }
        self.recent.push(Range { subxid, start: Start::Pending(offset) });
    }

    /// Takes off all but `kept` of the recent ones, and returns where their changes start. The range that is then at the
    /// top must be [reopened](Ranges::reopen).
    pub fn pop_to(&mut self, kept: usize) -> Result<Option<Start>> {
        let start = self.recent.drain(kept..).map(|range| range.start).find(|&start| start != Start::OfNext);
        self.recall(1).map(|()| start)
    }

    pub fn reopen(&mut self, offset: usize) {
        if let Some(last) = self.recent.last_mut().filter(|last| last.start == Start::OfNext) {
            last.start = Start::Pending(offset);
        }
    }

    /// Brings spilled ones back, until this many are in memory or all are.
    pub fn recall(&mut self, count: usize) -> Result<()> {
        while self.recent.len() < count && !self.spilled.is_empty() {
            assert!(self.parked.is_none(), "the parked ranges come back first");
            self.recent.splice(..0, self.spilled.pop()?);
        }
        Ok(())
    }

    pub fn is_crowded(&self) -> bool {
        self.recent.len() > RECENT_MAX
    }

    /// There must be no pending changes.
    pub fn spill_older(&mut self, budget: &Budget) {
        while self.is_crowded() {
            self.spilled.push(self.recent.drain(..RECENT_MAX / 2).collect(), budget);
        }
    }

    /// Spills those whose changes have been placed, unless they are few.
    pub fn spill_placed(&mut self, budget: &Budget) {
        let last = self.recent.iter().rposition(|range| matches!(range.start, Start::Placed(_)));
        if let Some(last) = last.filter(|&last| last > budget.sizes.unspilled_entries && self.parked.is_none()) {
            self.spilled.push(self.recent.drain(..last).collect(), budget);
            self.recent.shrink_to_fit();
        }
    }

    /// Until [`Ranges::wake`], only the top one may be looked at.
    pub fn park(&mut self, budget: &Budget) {
        self.spill_placed(budget);
        if let [older @ .., top] = &self.recent[..]
            && !older.is_empty()
        {
            let bytes = postcard::to_stdvec(older).expect("ranges are plain data");
            self.parked = Some((older.len(), budget.spill.put(bytes)));
            self.recent = vec![*top];
        }
        self.recent.shrink_to_fit();
    }

    pub fn wake(&mut self) -> Result<()> {
        if let Some((_, parked)) = self.parked.take() {
            let older: Vec<Range> = postcard::from_bytes(&parked.read()?).expect("they were encoded here");
            self.recent.splice(..0, older);
        }
        Ok(())
    }

    pub fn blocks(&mut self) -> impl Iterator<Item = &mut Block> {
        self.spilled.blocks()
    }
}
