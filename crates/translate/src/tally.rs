//! By how many rows a large transaction makes each table grow, for the tables'
//! [balances](freshet_types::balance). Replicas stage its rows in any order, and so cannot sum them.
//!
//! A rollback voids a suffix of the transaction's changes. So each part that a rollback may void is
//! remembered, and taken off the totals again then. A job may have millions of savepoints, so only
//! the latest parts are in memory. It may also write thousands of tables, so the totals are spilled
//! too while it is parked, and are added up at its commit.

use std::collections::BTreeMap;

use freshet_types::balance::{self, Entry};
use freshet_types::change::positioned;
use freshet_types::{Lsn, Op, TableId};
use serde::{Deserialize, Serialize};

use crate::pile::{Block, Pile};
use crate::{Budget, Result};

/// With more parts in memory, they are spilled.
const RECENT_MAX: usize = 8192;
/// What a total takes, with the spare room of a map.
const TOTAL_BYTES: usize = 32;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Tally {
    /// What has been added since the totals were last spilled.
    totals: BTreeMap<TableId, i64>,
    /// A table may come more than once.
    spilled_totals: Pile<(TableId, i64)>,
    /// How many tables there were when those were last added up.
    tables: usize,
    /// The parts that come before the recent ones.
    spilled: Pile<Part>,
    recent: Vec<Part>,
}

/// What the changes from one position on, up to the next savepoint or run, do to one table.
#[derive(Serialize, Deserialize)]
struct Part {
    start: Lsn,
    table: TableId,
    net: i64,
}

impl Tally {
    /// Sums changes that have been placed at `start`. No rollback can end in their midst, and one
    /// can void them only if they `are_in_savepoint`.
    pub fn add(&mut self, start: Lsn, changes: &[u8], are_in_savepoint: bool) {
        for (table, net) in nets(changes) {
            *self.totals.entry(table).or_default() += net;
            self.recent.extend((are_in_savepoint && net != 0).then_some(Part { start, table, net }));
        }
    }

    /// Takes back the changes from this position on.
    pub fn cut(&mut self, from: Lsn) -> Result<()> {
        loop {
            while let Some(part) = self.recent.pop_if(|part| part.start >= from) {
                *self.totals.entry(part.table).or_default() -= part.net;
            }
            if !self.recent.is_empty() || self.spilled.is_empty() {
                return Ok(());
            }
            self.recent = self.spilled.pop()?;
        }
    }

    /// Brings all totals into memory. Call this before asking about any.
    pub fn add_up(&mut self) -> Result<()> {
        while !self.spilled_totals.is_empty() {
            for (table, net) in self.spilled_totals.pop()? {
                *self.totals.entry(table).or_default() += net;
            }
        }
        self.tables = self.totals.len();
        Ok(())
    }

    fn whole_totals(&self) -> &BTreeMap<TableId, i64> {
        assert!(self.spilled_totals.is_empty(), "the totals have been added up");
        &self.totals
    }

    /// What the changes so far do to this table, with those that are still `pending`.
    pub fn net(&self, table: TableId, pending: &[u8]) -> i64 {
        self.whole_totals().get(&table).unwrap_or(&0) + ops_on(table, pending).map(balance::net_of).sum::<i64>()
    }

    /// Whether the changes so far, or those that are still `pending`, write this table.
    pub fn has(&self, table: TableId, pending: &[u8]) -> bool {
        self.whole_totals().contains_key(&table) || ops_on(table, pending).next().is_some()
    }

    /// What replicas must be told just after the commit.
    pub fn entries(&self) -> Vec<(TableId, Entry)> {
        self.whole_totals().iter().map(|(&table, &net)| (table, Entry::Add(net))).collect()
    }

    /// What [`Tally::park`] would free.
    pub fn memory_bytes(&self, budget: &Budget) -> usize {
        let spillable = |count: usize| if count > budget.sizes.unspilled_entries { count } else { 0 };
        spillable(self.recent.len()) * size_of::<Part>() + spillable(self.totals.len()) * TOTAL_BYTES
    }

    /// Keeps the parts in memory within their bound.
    pub fn spill_older(&mut self, budget: &Budget) {
        if self.recent.len() > RECENT_MAX {
            self.park(budget);
        }
    }

    /// Spills the parts and the totals, unless they are few. A cut reads back what it needs by itself.
    pub fn park(&mut self, budget: &Budget) {
        if self.recent.len() > budget.sizes.unspilled_entries {
            self.spilled.push(std::mem::take(&mut self.recent), budget);
        }
        if self.totals.len() > budget.sizes.unspilled_entries {
            if self.spilled_totals.len() >= 2 * self.tables {
                // What cannot be read stays, and fails the commit.
                let _ = self.add_up();
            }
            self.spilled_totals.push(std::mem::take(&mut self.totals).into_iter().collect(), budget);
        }
    }

    pub fn blocks(&mut self) -> impl Iterator<Item = &mut Block> {
        self.spilled.blocks().chain(self.spilled_totals.blocks())
    }
}

fn ops_on(table: TableId, changes: &[u8]) -> impl Iterator<Item = Op> {
    let changes = positioned(Lsn::ZERO, changes).map(|change| change.expect("the changes were encoded here").1);
    changes.filter(move |change| change.table == table).map(|change| change.op)
}

/// For each table that the changes write, by how many rows it grows.
fn nets(changes: &[u8]) -> BTreeMap<TableId, i64> {
    // Neighbours are mostly of one table, so they are summed before the map is searched.
    let (mut nets, mut last) = (BTreeMap::new(), None::<(TableId, i64)>);
    let mut add = |(table, net)| *nets.entry(table).or_default() += net;
    for (_, change) in positioned(Lsn::ZERO, changes).map(|change| change.expect("the changes were encoded here")) {
        if !change.table.is_catalog() {
            last.take_if(|(table, _)| *table != change.table).into_iter().for_each(&mut add);
            last.get_or_insert((change.table, 0)).1 += balance::net_of(change.op);
        }
    }
    last.into_iter().for_each(add);
    nets
}

#[cfg(test)]
mod tests {
    use freshet_types::Change;

    use super::*;

    #[test]
    fn a_rollback_takes_back_parts_that_have_been_spilled() {
        let (mut tally, budget, table) = (Tally::default(), Budget::default(), TableId(70));
        let change = |op| {
            let mut bytes = Vec::new();
            Change { op, table, key: b"key", row: &[] }.encode(&mut bytes);
            bytes
        };
        tally.add(Lsn(0), &[Op::Delete, Op::Update, Op::Delete].map(change).concat(), false);
        for start in 1..=30_000 {
            tally.add(Lsn(start), &change(if start % 2 == 0 { Op::Insert } else { Op::Moved }), true);
            tally.spill_older(&budget);
        }
        assert_eq!(tally.net(table, &change(Op::Insert)), 29_999);
        tally.cut(Lsn(101)).unwrap();
        assert_eq!(tally.entries(), [(table, Entry::Add(98))]);
        tally.cut(Lsn(1)).unwrap();
        assert_eq!(tally.entries(), [(table, Entry::Add(-2))]);
    }

    #[test]
    fn the_totals_of_many_tables_are_parked_and_take_no_more_room_for_being_written_again() {
        let (mut tally, budget) = (Tally::default(), Budget::default());
        for start in 0..20_000 {
            let mut bytes = Vec::new();
            Change { op: Op::Insert, table: TableId(100 + start % 500), key: b"key", row: &[] }.encode(&mut bytes);
            tally.add(Lsn(start), &bytes, true);
            tally.park(&budget);
            assert!(tally.memory_bytes(&budget) == 0 && tally.totals.len() <= 16 && tally.spilled_totals.len() < 1100);
        }
        tally.cut(Lsn(15_000)).unwrap();
        tally.add_up().unwrap();
        assert_eq!(tally.entries(), Vec::from_iter((100..600).map(|table| (TableId(table), Entry::Add(30)))));
    }
}
