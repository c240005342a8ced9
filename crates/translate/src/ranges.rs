//! The stack of a [transaction](super::transaction)'s ranges. A job may have millions, so only its top is in memory.
//!
//! Invariants: a range whose start is still [pending](Start::Pending) is never spilled but by [`Ranges::park`]. The top
//! range is always in memory, and is never [`Start::OfNext`].

use freshet_types::Progress;
use serde::{Deserialize, Serialize};

use super::pgoutput::SourceXid;
use super::spill::{Spill, Spilled};
use crate::Result;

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
    spilled: Vec<Spilled>,
    spilled_count: usize,
    /// Lies between those and the recent ones.
    parked: Option<Spilled>,
    pub recent: Vec<Range>,
}

impl Ranges {
    pub fn height(&self) -> usize {
        self.spilled_count + self.recent.len()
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
        while let Some(block) = self.spilled.pop_if(|_| self.recent.len() < count) {
            self.take_back(&block)?;
        }
        Ok(())
    }

    pub fn is_crowded(&self) -> bool {
        self.recent.len() > RECENT_MAX
    }

    /// There must be no pending changes.
    pub fn spill_older(&mut self, spill: &Spill) {
        while self.is_crowded() {
            let block = self.put(RECENT_MAX / 2, spill);
            self.spilled.push(block);
        }
    }

    /// Until [`Ranges::wake`], only the top one may be looked at.
    pub fn park(&mut self, spill: &Spill) {
        if self.recent.len() > 1 {
            self.parked = Some(self.put(self.recent.len() - 1, spill));
        }
        self.recent.shrink_to_fit();
    }

    pub fn wake(&mut self) -> Result<()> {
        self.parked.take().map_or(Ok(()), |block| self.take_back(&block))
    }

    fn put(&mut self, count: usize, spill: &Spill) -> Spilled {
        let bytes = postcard::to_stdvec(&self.recent[..count]).expect("ranges are plain data");
        self.recent.drain(..count);
        self.spilled_count += count;
        spill.put(bytes)
    }

    fn take_back(&mut self, block: &Spilled) -> Result<()> {
        let ranges: Vec<Range> = postcard::from_bytes(&block.read()?).expect("they were encoded here");
        self.spilled_count -= ranges.len();
        self.recent.splice(..0, ranges);
        Ok(())
    }
}
