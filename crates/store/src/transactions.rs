//! The transaction table as readers see it, and what it makes of a version.
//!
//! [`TransactionTable`] is an immutable value, replaced at each change, so readers hold no lock. A reader takes
//! its copy *before* it opens its cursor. Then an id that the copy lacks is one of two things:
//!
//! - retired already, so its void versions were deleted before the cursor opened, and what is left
//!   has committed;
//! - begun since, so open as far as this reader can care.
//!
//! [`Retired::through`] tells them apart, since a transaction begins after every retired one ended.
//!
//! A transaction is retired only if no snapshot was taken while it was open. So a snapshot shows it exactly if it
//! [began before](TransactionTable::retired_commit) that, and an old reader need not keep the entries of all that came later.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use freshet_segments::Head;
use freshet_types::{Lsn, Xid};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::cuts::{CutLookup, Cuts};
use crate::layout::{Origin, Stored};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransactionStatus {
    #[default]
    Open,
    Committed(Lsn),
    Aborted(Lsn),
}

impl TransactionStatus {
    pub fn has_ended_by(self, lsn: Lsn) -> bool {
        matches!(self, TransactionStatus::Committed(at) | TransactionStatus::Aborted(at) if at <= lsn)
    }
}

#[derive(Clone, Default)]
pub struct Transaction {
    pub status: TransactionStatus,
    pub cuts: Cuts,
    pub writes_catalog: bool,
    holds: Arc<AtomicUsize>,
}

impl Transaction {
    pub fn hold(&self) -> TransactionPin {
        self.holds.fetch_add(1, Ordering::SeqCst);
        TransactionPin(self.holds.clone())
    }

    pub fn has_voided_changes(&self) -> bool {
        matches!(self.status, TransactionStatus::Aborted(_)) || !self.cuts.is_empty()
    }

    pub fn is_held(&self) -> bool {
        self.holds.load(Ordering::SeqCst) > 0
    }
}

/// Keeps a transaction's entry and all its versions, whatever becomes of it. A view of its own writes
/// has one, and so has a write in flight.
pub struct TransactionPin(Arc<AtomicUsize>);

impl Drop for TransactionPin {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::SeqCst);
    }
}

/// All that is remembered of the transactions whose entries are gone.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Retired {
    /// The last of their ends.
    pub through: Lsn,
    /// The last of their commits. Only [`TransactionTable::old_readers`] are older.
    pub committed_by: Lsn,
}

#[derive(Clone, Default)]
pub struct TransactionTable {
    pub entries: OrdMap<Xid, Arc<Transaction>>,
    pub retired: Retired,
    /// The snapshots that there were before the horizon, when transactions were last retired. Ascending.
    pub old_readers: Arc<[Lsn]>,
}

impl TransactionTable {
    pub fn get(&self, xid: Xid) -> Option<&Arc<Transaction>> {
        self.entries.get(&xid)
    }

    pub fn open(&self, xid: Xid) -> Option<&Arc<Transaction>> {
        self.get(xid).filter(|transaction| transaction.status == TransactionStatus::Open)
    }

    pub fn entry(&mut self, xid: Xid) -> &mut Transaction {
        Arc::make_mut(self.entries.entry(xid).or_default())
    }

    pub fn retire(&mut self, xid: Xid) {
        match self.entries.remove(&xid).map(|transaction| transaction.status) {
            Some(TransactionStatus::Committed(at)) => {
                self.retired.through = self.retired.through.max(at);
                self.retired.committed_by = self.retired.committed_by.max(at);
            }
            Some(TransactionStatus::Aborted(at)) => self.retired.through = self.retired.through.max(at),
            Some(TransactionStatus::Open) | None => panic!("only a transaction that has ended is retired"),
        }
    }

    /// For an id that has no entry: `None` unless it has been retired. This is at or after its commit, and no snapshot is
    /// at or after the commit but before this.
    #[inline]
    pub fn retired_commit(&self, xid: Xid) -> Option<Lsn> {
        let next_reader = self.old_readers.get(self.old_readers.partition_point(|&reader| reader <= xid.0));
        (xid.0 < self.retired.through).then(|| self.retired.committed_by.min(next_reader.copied().unwrap_or(Lsn::MAX)))
    }

    /// A commit at which the transaction shows. `None` while it has not committed.
    pub fn commit_of(&self, xid: Xid) -> Option<Lsn> {
        match self.get(xid).map(|transaction| transaction.status) {
            Some(TransactionStatus::Committed(at)) => Some(at),
            Some(TransactionStatus::Open | TransactionStatus::Aborted(_)) => None,
            None => self.retired_commit(xid),
        }
    }

    pub fn summaries_for(&self, xid: Xid) -> bool {
        xid.0 < self.retired.through || self.get(xid).is_some()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VersionStatus {
    Committed(Lsn),
    /// Of a retired transaction, which committed at or before this LSN, with no snapshot in between.
    Retired(Lsn),
    Open(Xid),
    /// Of a transaction that began after this copy of the table was taken.
    Later(Xid),
    /// Aborted or cut.
    Void,
}

impl VersionStatus {
    /// A commit from which the version shows, if that is no later than `lsn`.
    #[inline]
    pub fn commit_by(self, lsn: Lsn) -> Option<Lsn> {
        match self {
            VersionStatus::Committed(at) | VersionStatus::Retired(at) => Some(at).filter(|&at| at <= lsn),
            VersionStatus::Open(_) | VersionStatus::Later(_) | VersionStatus::Void => None,
        }
    }
}

/// Gives versions their status. Neighbours tend to share an id, so it remembers the last one.
pub struct StatusLookup {
    transactions: Arc<TransactionTable>,
    last: Option<(Xid, Option<Arc<Transaction>>, CutLookup)>,
}

impl StatusLookup {
    pub fn new(transactions: Arc<TransactionTable>) -> StatusLookup {
        StatusLookup { transactions, last: None }
    }

    #[inline]
    pub fn of(&mut self, version: &Stored) -> VersionStatus {
        let xid = match version.origin {
            Origin::Committed(at) => return VersionStatus::Committed(at),
            Origin::Staged(xid) => xid,
        };
        let (transaction, cuts) = self.transaction(xid);
        match transaction {
            Some(transaction) if cuts.is_cut(&transaction.cuts, version.position) => VersionStatus::Void,
            Some(transaction) => match transaction.status {
                TransactionStatus::Open => VersionStatus::Open(xid),
                TransactionStatus::Committed(at) => VersionStatus::Committed(at),
                TransactionStatus::Aborted(_) => VersionStatus::Void,
            },
            None => self.transactions.retired_commit(xid).map_or(VersionStatus::Later(xid), VersionStatus::Retired),
        }
    }

    /// The status of a segment's version.
    #[inline]
    pub fn of_head(&mut self, Head { position, origin, op, .. }: Head) -> VersionStatus {
        self.of(&Stored { prefix: &[], position, origin, op, row: &[] })
    }

    /// The table by which statuses are given.
    pub fn transactions(&self) -> &TransactionTable {
        &self.transactions
    }

    pub fn is_held(&mut self, xid: Xid) -> bool {
        self.transaction(xid).0.is_some_and(Transaction::is_held)
    }

    #[inline]
    fn transaction(&mut self, xid: Xid) -> (Option<&Transaction>, &mut CutLookup) {
        self.last.take_if(|(last, ..)| *last != xid);
        let look_up = || (xid, self.transactions.get(xid).cloned(), CutLookup::default());
        let (_, transaction, cuts) = self.last.get_or_insert_with(look_up);
        (transaction.as_deref(), cuts)
    }
}
