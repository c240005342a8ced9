//! Gives a table that was written during its copy in ranges its [balance](freshet_types::balance).
//!
//! Ranges may read a row that moves twice or never, so their rows do not tell how many the table
//! has. The source counts them instead, under one snapshot:
//!
//! ```text
//! the snapshot is taken       a commit that it sees     one that it misses     the count is kept
//! the balance becomes 0       +3, and −3 at once        +2                     + the count
//! ```

use freshet_types::balance::Entry;
use freshet_types::{Lsn, TableId};
use rustc_hash::FxHashMap;

use crate::pgoutput::Oid;
use crate::sequencer::Sequencer;
use crate::snapshot::CopySnapshot;
use crate::transaction::Transaction;

/// The snapshots of the counts that are under way.
#[derive(Default)]
pub struct Counts {
    pub(super) snapshots: FxHashMap<Oid, CopySnapshot>,
    pub(super) background: Option<BackgroundCount>,
    /// How many extensions the source has made, by its statistics, if one could change rows unseen.
    pub extensions_made: u64,
}

/// The count that is under way [beside a table's readers](super::background).
#[derive(Clone, Copy)]
pub(super) struct BackgroundCount {
    pub oid: Oid,
    pub id: TableId,
    pub file: Option<u32>,
    pub extensions_made: u64,
    /// By how many rows the commits that its snapshot misses have made the table grow so far.
    pub unseen_rows: i64,
}

impl Counts {
    /// The snapshot must see every commit that has gone by.
    pub(crate) fn begin(&mut self, log: &mut Sequencer, oid: Oid, snapshot: CopySnapshot) {
        log.commit_entries(&[(log.catalog().tables[&oid].id, Entry::Open { is_filling: true })]);
        self.snapshots.insert(oid, snapshot);
    }

    /// Whether the table's count is under way, and can still be used.
    pub fn has(&self, oid: Oid) -> bool {
        self.snapshots.contains_key(&oid)
    }

    pub(crate) fn end(&mut self, oid: Oid) {
        self.snapshots.remove(&oid);
        self.background.take_if(|count| count.oid == oid);
    }

    /// Takes a committing transaction's rows off the balance of a table whose count has them. If a
    /// standby's snapshot does not tell, the count is void.
    pub(crate) fn discount(&mut self, log: &mut Sequencer, oid: Oid, committing: &Transaction, commit_start: Lsn) {
        let Some(snapshot) = self.snapshots.get(&oid) else { return };
        let (id, sees) = (log.catalog().tables[&oid].id, snapshot.sees(committing.id, commit_start..=commit_start));
        let net = if sees == Some(false) { 0 } else { committing.net_rows(id) };
        match sees {
            _ if net == 0 => {}
            Some(_) => log.commit_entries(&[(id, Entry::Add(-net))]),
            None => self.end(oid),
        }
    }
}
