//! By how many rows a large transaction makes each table grow, for the tables'
//! [balances](freshet_types::balance). Replicas stage its rows in any order, and so cannot sum them.
//!
//! A rollback voids a suffix of the transaction's changes. So each part that a rollback may void is
//! remembered, and taken off the totals again then. A job may have millions of savepoints, so only
//! the latest parts are in memory.

use std::collections::BTreeMap;

use freshet_types::balance::{self, Entry};
use freshet_types::change::positioned;
use freshet_types::{Lsn, TableId};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::spill::{Spill, Spilled};

/// With more parts in memory, they are spilled.
const RECENT_MAX: usize = 8192;
/// So many stay in memory while the transaction is parked, since a spilled block takes some room too.
const PARKED_MAX: usize = 16;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Tally {
    totals: BTreeMap<TableId, i64>,
    /// Blocks of the parts that come before the recent ones.
    spilled: Vec<Spilled>,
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
            let Some(block) = self.spilled.pop_if(|_| self.recent.is_empty()) else { return Ok(()) };
            self.recent = postcard::from_bytes(&block.read()?).expect("they were encoded here");
        }
    }

    /// What the changes so far do to this table, with those that are still `pending`.
    pub fn net(&self, table: TableId, pending: &[u8]) -> i64 {
        [&self.totals, &nets(pending)].into_iter().filter_map(|nets| nets.get(&table)).sum()
    }

    /// Whether the changes so far, or those that are still `pending`, write this table.
    pub fn has(&self, table: TableId, pending: &[u8]) -> bool {
        self.totals.contains_key(&table) || nets(pending).contains_key(&table)
    }

    /// What replicas must be told just after the commit.
    pub fn entries(&self) -> Vec<(TableId, Entry)> {
        self.totals.iter().map(|(&table, &net)| (table, Entry::Add(net))).collect()
    }

    /// What [`Tally::park`] would free.
    pub fn memory_bytes(&self) -> usize {
        self.recent.len().saturating_sub(PARKED_MAX) * size_of::<Part>()
    }

    /// Keeps the parts in memory within their bound.
    pub fn spill_older(&mut self, spill: &Spill) {
        if self.recent.len() > RECENT_MAX {
            self.park(spill);
        }
    }

    /// Spills the parts, unless they are few. A cut reads them back by itself.
    pub fn park(&mut self, spill: &Spill) {
        if self.recent.len() > PARKED_MAX {
            let parts = std::mem::take(&mut self.recent);
            self.spilled.push(spill.put(postcard::to_stdvec(&parts).expect("parts are plain data")));
        }
    }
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
    use freshet_types::{Change, Op};

    use super::*;

    #[test]
    fn a_rollback_takes_back_parts_that_have_been_spilled() {
        let (mut tally, spill, table) = (Tally::default(), Spill::default(), TableId(70));
        let change = |op| {
            let mut bytes = Vec::new();
            Change { op, table, key: b"key", row: &[] }.encode(&mut bytes);
            bytes
        };
        tally.add(Lsn(0), &[Op::Delete, Op::Update, Op::Delete].map(change).concat(), false);
        for start in 1..=30_000 {
            tally.add(Lsn(start), &change(if start % 2 == 0 { Op::Insert } else { Op::Moved }), true);
            tally.spill_older(&spill);
        }
        assert_eq!(tally.net(table, &change(Op::Insert)), 29_999);
        tally.cut(Lsn(101)).unwrap();
        assert_eq!(tally.entries(), [(table, Entry::Add(98))]);
        tally.cut(Lsn(1)).unwrap();
        assert_eq!(tally.entries(), [(table, Entry::Add(-2))]);
    }
}
