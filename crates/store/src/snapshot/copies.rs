//! Which tables are [being copied](freshet_types::copy), for readers and for the vacuum.

use std::collections::{BTreeMap, BTreeSet};

use freshet_types::copy::{self, Copying};
use freshet_types::{Fault, Lsn, Op, TableId, Xid};

use super::Snapshot;
use super::scan::RowScan;
use crate::combine::is_committed_by;
use crate::engine::Access;
use crate::layout::{self, Stored};
use crate::shared::{Shared, VersionCursor};
use crate::system::DeferredCommit;
use crate::transactions::{TransactionTable, VersionStatus};

/// A first copy names every table at once, and each commit to the catalog has the list read again.
const TABLES_LISTED_MAX: usize = 64;

/// The rows of [`TableId::COPIES`] that one snapshot sees.
#[derive(Default)]
pub struct Copies {
    tables: BTreeSet<TableId>,
    /// The tables after this one were too many to list, and are looked up.
    listed_through: Option<TableId>,
    /// The transactions that bring copied rows, and so may be committed late. Each has its table.
    pub transactions: BTreeMap<Xid, TableId>,
}

impl Copies {
    /// Reads them at `lsn`, which is the snapshot's commit.
    pub fn read(snapshot: &Snapshot, lsn: Lsn, transactions: &TransactionTable) -> Result<Copies, Fault> {
        let mut copies = Copies::default();
        for keys in [copy::table_keys(), copy::range_keys()] {
            let mut scan = RowScan::new(snapshot.clone(), TableId::COPIES, layout::span(TableId::COPIES, &keys));
            while let Some((key, row)) = scan.next_row()? {
                match copy::decode(key, row)? {
                    Copying::Table { table, by } => {
                        copies.tables.insert(table);
                        copies.transactions.extend(by.map(|xid| (xid, table)));
                        if copies.tables.len() == TABLES_LISTED_MAX {
                            copies.listed_through = Some(table);
                            break;
                        }
                    }
                    Copying::Range { table, by } if is_open_at(transactions, by, lsn) => {
                        copies.tables.insert(table);
                        copies.transactions.insert(by, table);
                    }
                    Copying::Range { .. } => {}
                }
            }
        }
        Ok(copies)
    }

    /// Whether the table lacks rows in the snapshot from which these were read.
    pub fn contains(&self, snapshot: &Snapshot, table: TableId) -> Result<bool, Fault> {
        let is_unlisted = self.listed_through.is_some_and(|last| table > last);
        Ok(self.tables.contains(&table)
            || is_unlisted && snapshot.row(TableId::COPIES, &table.0.to_be_bytes())?.is_some())
    }
}

impl Snapshot {
    /// Whether this snapshot still lacks a range of copied rows that the log had committed by `lsn`.
    pub fn lacks_copies_committed_by(&self, lsn: Lsn) -> bool {
        let is_passed = |(commit, _): &(DeferredCommit, _)| commit.at <= lsn;
        let deferred = self.shared.metadata_writer().deferred_commits();
        deferred.into_iter().filter(is_passed).any(|(_, status)| !status.has_ended_by(self.pin.lsn))
    }
}

/// The tables that are not yet whole at the horizon, so that a copied row may still come beneath any version.
pub fn tables_being_copied(shared: &Shared, horizon: Lsn) -> Result<BTreeSet<TableId>, Fault> {
    let (span, transactions) = (layout::table_span(TableId::COPIES), shared.visibility.transactions.load());
    let VersionCursor { mut statuses, mut cursor } = shared.read(Access::Until(&span.end));
    let (mut copying, mut ended) = (BTreeSet::new(), Vec::new());
    cursor.seek(&span.start);
    while let Some(entry) = cursor.entry()? {
        let version = Stored::decode(entry)?;
        let status = statuses.of(&version);
        if version.op == Op::Delete && is_committed_by(status, horizon) {
            version.key().clone_into(&mut ended);
        } else if version.key() != ended && status != VersionStatus::Void {
            // A later delete counts too: a compaction with a newer horizon may have dropped the row beneath it.
            let (table, by) = match copy::decode(version.key(), version.row)? {
                Copying::Table { table, by } => (table, by),
                Copying::Range { table, by } => (table, Some(by)),
            };
            copying.extend(by.is_none_or(|xid| is_open_at(&transactions, xid, horizon)).then_some(table));
        }
        cursor.step();
    }
    Ok(copying)
}

fn is_open_at(transactions: &TransactionTable, xid: Xid, lsn: Lsn) -> bool {
    transactions.get(xid).is_some_and(|transaction| !transaction.status.has_ended_by(lsn))
}
