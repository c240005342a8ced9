//! Holds what the WAL said of a transaction against what replicas were sent of it.
//!
//! Many steps may leave a row out, each for a reason that seems good at the time: its file is no
//! table's, its table awaits a copy, or the source says that its savepoint has aborted. The ledger
//! notes only the outcome, and the commit checks one rule that knows none of those reasons:
//!
//! > If replicas answer for a table after a commit, then each surviving change of that table's file,
//! > since its last truncation, has gone to the id that the table then has.
//!
//! A table that is being copied is held only to this: no savepoint that survives was taken for aborted.
//!
//! A table that breaks the rule is copied, and refuses from that same commit on. That is a net and
//! no fix, so it is logged as a bug. It cannot see wrong values, repeats, or WAL that was never read.
//!
//! The cost is one comparison for each row, and one entry for each file and destination. A job may
//! write thousands of files, so its entries can be spilled.

use freshet_types::TableId;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tracing::error;

use super::new_files::StepId;
use crate::pgoutput::SourceXid;
use crate::pile::{Block, Pile};
use crate::schema::FileId;
use crate::{Budget, Result};

/// What an entry takes, with the spare room of a list and a set.
const ENTRY_BYTES: usize = 128;

/// Where some of a transaction's changes have gone.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Delivery {
    pub file: FileId,
    pub writing: Option<StepId>,
    /// `None` if the changes were left out.
    pub sent_to: Option<TableId>,
}

/// The deliveries of one open transaction.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Ledger {
    /// Each with the subtransaction of its first change. A rollback voids a suffix of the changes,
    /// so a delivery survives for just as long as that one does.
    entries: Vec<(SourceXid, Delivery)>,
    /// All of them but the last.
    #[serde(skip)]
    earlier: FxHashSet<Delivery>,
    /// The entries before those. A delivery that has been spilled is noted again, so it may come more than once.
    spilled: Pile<(SourceXid, Delivery)>,
    /// How many deliveries there were when the repeats were last dropped.
    distinct: usize,
}

impl Ledger {
    /// Notes what has become of a change by the subtransaction `xid`. Returns false only if it is not the delivery's first.
    #[inline]
    pub fn note(&mut self, xid: SourceXid, delivery: Delivery) -> bool {
        let last = self.entries.last().map(|&(_, last)| last);
        let is_first = last != Some(delivery) && !self.earlier.contains(&delivery);
        if is_first {
            self.earlier.extend(last);
            self.entries.push((xid, delivery));
        }
        is_first
    }

    /// Forgets the latest deliveries, for as long as `is_void` holds for those who began them.
    pub fn roll_back(&mut self, is_void: impl Fn(SourceXid) -> bool) -> Result<()> {
        while self.entries.pop_if(|(xid, _)| is_void(*xid)).is_some() {
            if let Some((_, last)) = self.entries.last() {
                self.earlier.remove(last);
            } else {
                self.spilled.pop()?.into_iter().for_each(|(xid, delivery)| _ = self.note(xid, delivery));
            }
        }
        Ok(())
    }

    /// What [`Ledger::spill`] would free.
    pub fn memory_bytes(&self, budget: &Budget) -> usize {
        let older = self.entries.len().saturating_sub(1);
        if older > budget.sizes.unspilled_entries { older * ENTRY_BYTES } else { 0 }
    }

    /// Spills all entries but the last, unless they are few.
    pub fn spill(&mut self, budget: &Budget) {
        if self.memory_bytes(budget) == 0 {
            return;
        }
        if self.spilled.len() >= 2 * self.distinct {
            // What cannot be read stays, and fails the commit.
            let _ = self.recall();
        }
        let last = self.entries.split_off(self.entries.len() - 1);
        self.spilled.push(std::mem::replace(&mut self.entries, last), budget);
        self.earlier = FxHashSet::default();
    }

    /// Brings all entries into memory, each delivery once. A failure changes nothing.
    pub fn recall(&mut self) -> Result<()> {
        if !self.spilled.is_empty() {
            let mut whole = Ledger::default();
            for entries in self.spilled.read().chain([Ok(self.entries.clone())]) {
                entries?.into_iter().for_each(|(xid, delivery)| _ = whole.note(xid, delivery));
            }
            *self = Ledger { distinct: whole.entries.len(), ..whole };
        }
        Ok(())
    }

    pub fn blocks(&mut self) -> impl Iterator<Item = &mut Block> {
        self.spilled.blocks()
    }

    /// An empty ledger, which has this one's memory unless that is much.
    pub fn emptied(mut self) -> Ledger {
        const ENTRIES_KEPT_MAX: usize = 64;
        if self.entries.capacity() > ENTRIES_KEPT_MAX || !self.spilled.is_empty() {
            return Ledger::default();
        }
        self.entries.clear();
        self.earlier.clear();
        self
    }

    /// The deliveries that survive, in an open transaction. Some come more than once.
    pub fn read(&self) -> Result<Vec<Delivery>> {
        let spilled = self.spilled.read().collect::<Result<Vec<_>>>()?;
        Ok(spilled.iter().flatten().chain(&self.entries).map(|&(_, delivery)| delivery).collect())
    }

    /// The same in one that is committing, whose ledger has been [recalled](Ledger::recall).
    pub fn deliveries(&self) -> impl Iterator<Item = Delivery> {
        assert!(self.spilled.is_empty(), "a committing transaction's ledger is in memory");
        self.entries.iter().map(|&(_, delivery)| delivery)
    }
}

/// Logs that the transaction has not reached `what` as it should, and returns the reason for a copy.
pub(super) fn raise_alarm(xid: SourceXid, what: &str) -> String {
    error!("transaction {xid} was not sent as the WAL has it, so {what} must be copied again; please report this bug");
    format!("some changes of transaction {xid} went astray")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delivery_lasts_as_long_as_its_first_change() {
        let [sent, skipped] =
            [Some(TableId(40)), None].map(|sent_to| Delivery { file: (1, 7), writing: None, sent_to });
        let mut ledger = Ledger::default();
        for (xid, delivery) in [(10, sent), (11, skipped), (11, sent), (12, skipped)] {
            ledger.note(xid, delivery);
        }
        ledger.roll_back(|xid| xid >= 12).unwrap();
        assert!(ledger.deliveries().eq([sent, skipped]));
        ledger.roll_back(|xid| xid >= 10).unwrap();
        ledger.note(13, skipped);
        ledger.note(13, sent);
        assert!(ledger.deliveries().eq([skipped, sent]));
    }

    #[test]
    fn so_it_does_when_the_ledger_has_been_spilled() {
        let (mut ledger, budget) = (Ledger::default(), Budget::default());
        let of = |number| Delivery { file: (1, number), writing: None, sent_to: None };
        for xid in 0..20_000 {
            // A new file now and then, among those that are written over and over.
            ledger.note(xid, of(if xid % 100 == 0 { 1000 + xid } else { xid % 100 }));
            ledger.spill(&budget);
            assert!(ledger.entries.len() <= 18 && ledger.spilled.len() < 700);
        }
        ledger.roll_back(|xid| xid > 250).unwrap();
        ledger.recall().unwrap();
        assert!(ledger.deliveries().eq([1000].into_iter().chain(1..100).chain([1100, 1200]).map(of)));
    }
}
