//! Waiting for a lock, and finding out that the wait can never end.
//!
//! Most waits are short and are never noted. One that lasts joins the waits-for graph, and looks
//! there for a cycle through itself; so the last to join a cycle is the one that fails.
//!
//! The graph holds what each waiter wants, not whom it waits for: holders are looked up during the
//! search. A waiter releases nothing before it has left the graph, which it cannot do during a
//! search, so a cycle that is found is real.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshet_types::database::TableLock;
use freshet_types::{Fault, Lsn, SqlError, SqlResult, SqlState};
use parking_lot::Mutex;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::LockerId;
use super::rows::Overlay;
use super::tables::{Behind, Request, TableLocks};
use crate::large::Large;
use crate::row_id::RowId;

const UNNOTED_WAIT: Duration = Duration::from_millis(10);
/// How often a sharer that gives way to waiting DDL checks that the DDL is not waiting for it.
const QUEUE_CHECK_PERIOD: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub enum Wanted {
    Entry(RowId),
    /// A row that this transaction held in the store when that much was applied.
    Version(Arc<Large>, Lsn),
    Table(Request),
}

#[derive(Default)]
pub struct WaitsFor(Mutex<BTreeMap<LockerId, Wanted>>);

pub struct DeadlockDetector<'a> {
    pub graph: &'a WaitsFor,
    pub rows: &'a Overlay,
    pub tables: &'a TableLocks,
    /// Ends every wait.
    pub halted: &'a CancellationToken,
}

impl DeadlockDetector<'_> {
    /// Waits until `granted`, unless that would be for ever.
    pub async fn wait(&self, waiter: LockerId, wanted: Wanted, granted: impl Future) -> SqlResult<()> {
        let mut granted = pin!(self.halted.run_until_cancelled(granted));
        let mut outcome = timeout(UNNOTED_WAIT, &mut granted).await.ok();
        if outcome.is_none() {
            let _noted = Noted::new(self, waiter, wanted.clone())?;
            while outcome.is_none() {
                outcome = match &wanted {
                    Wanted::Table(request) if request.lock == TableLock::Shared => {
                        if self.jump_queue(request) {
                            return Ok(());
                        }
                        timeout(QUEUE_CHECK_PERIOD, &mut granted).await.ok()
                    }
                    _ => Some((&mut granted).await),
                };
            }
        }
        outcome.flatten().map(drop).ok_or_else(|| Fault::Stopping.into())
    }

    /// How many transactions in the graph cannot go on until another does something. One that has only
    /// to be woken does not count.
    pub fn count_blocked(&self) -> u64 {
        let graph = self.graph.0.lock();
        let blocked =
            graph.iter().filter(|&(&id, wanted)| !self.blockers(id, wanted, Behind::HoldersAndQueue).is_empty());
        blocked.count() as u64
    }

    /// A cycle that runs through a queue needs no victim: the sharer goes first after all.
    fn jump_queue(&self, request: &Request) -> bool {
        let graph = self.graph.0.lock();
        self.is_in_cycle(&graph, request.locker, Behind::HoldersAndQueue)
            && self.tables.try_lock(request, Behind::Holders)
    }

    fn is_in_cycle(&self, graph: &BTreeMap<LockerId, Wanted>, start: LockerId, behind: Behind) -> bool {
        let (mut unvisited, mut reached) = (vec![start], BTreeSet::new());
        while let Some(waiter) = unvisited.pop() {
            let Some(wanted) = graph.get(&waiter) else { continue };
            let blockers = self.blockers(waiter, wanted, behind);
            if blockers.contains(&start) {
                return true;
            }
            unvisited.extend(blockers.into_iter().filter(|&blocker| reached.insert(blocker)));
        }
        false
    }

    fn blockers(&self, waiter: LockerId, wanted: &Wanted, behind: Behind) -> Vec<LockerId> {
        match wanted {
            Wanted::Entry(row) => Vec::from_iter(self.rows.holder(row).filter(|&holder| holder != waiter)),
            Wanted::Version(large, applied) if large.has_let_go_since(*applied) => Vec::new(),
            Wanted::Version(large, _) => vec![large.locker.id],
            Wanted::Table(request) => self.tables.blockers(request, behind),
        }
    }
}

struct Noted<'a> {
    graph: &'a WaitsFor,
    waiter: LockerId,
}

impl<'a> Noted<'a> {
    fn new(detector: &DeadlockDetector<'a>, waiter: LockerId, wanted: Wanted) -> SqlResult<Noted<'a>> {
        let mut graph = detector.graph.0.lock();
        graph.insert(waiter, wanted);
        if detector.is_in_cycle(&graph, waiter, Behind::Holders) {
            graph.remove(&waiter);
            return Err(SqlError::new(SqlState::DEADLOCK_DETECTED, "deadlock detected")
                .with_hint("Run the transaction again. Transactions that lock in the same order never deadlock."));
        }
        Ok(Noted { graph: detector.graph, waiter })
    }
}

impl Drop for Noted<'_> {
    fn drop(&mut self) {
        self.graph.0.lock().remove(&self.waiter);
    }
}
