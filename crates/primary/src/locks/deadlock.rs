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

use super::tables::{Behind, Request};
use super::{LockerId, RowId};
use crate::large::Large;
use crate::node::Node;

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

/// Waits until `granted`, unless that would be for ever.
pub async fn wait(node: &Node, waiter: LockerId, wanted: Wanted, granted: impl Future) -> SqlResult<()> {
    let mut granted = pin!(node.halted.run_until_cancelled(granted));
    let mut outcome = timeout(UNNOTED_WAIT, &mut granted).await.ok();
    if outcome.is_none() {
        let _noted = Noted::new(node, waiter, wanted.clone())?;
        while outcome.is_none() {
            outcome = match &wanted {
                Wanted::Table(request) if request.lock == TableLock::Shared => {
                    if jump_queue(node, request) {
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
pub fn count_blocked(node: &Node) -> u64 {
    let graph = node.waits_for.0.lock();
    let blocked = graph.iter().filter(|&(&id, wanted)| !blockers(node, id, wanted, Behind::HoldersAndQueue).is_empty());
    blocked.count() as u64
}

/// A cycle that runs through a queue needs no victim: the sharer goes first after all.
fn jump_queue(node: &Node, request: &Request) -> bool {
    let graph = node.waits_for.0.lock();
    is_in_cycle(node, &graph, request.locker, Behind::HoldersAndQueue)
        && node.table_locks.try_lock(request, Behind::Holders)
}

struct Noted<'a> {
    graph: &'a WaitsFor,
    waiter: LockerId,
}

impl Noted<'_> {
    fn new(node: &Node, waiter: LockerId, wanted: Wanted) -> SqlResult<Noted<'_>> {
        let mut graph = node.waits_for.0.lock();
        graph.insert(waiter, wanted);
        if is_in_cycle(node, &graph, waiter, Behind::Holders) {
            graph.remove(&waiter);
            return Err(SqlError::new(SqlState::DEADLOCK_DETECTED, "deadlock detected")
                .with_hint("Run the transaction again. Transactions that lock in the same order never deadlock."));
        }
        Ok(Noted { graph: &node.waits_for, waiter })
    }
}

impl Drop for Noted<'_> {
    fn drop(&mut self) {
        self.graph.0.lock().remove(&self.waiter);
    }
}

fn is_in_cycle(node: &Node, graph: &BTreeMap<LockerId, Wanted>, start: LockerId, behind: Behind) -> bool {
    let (mut unvisited, mut reached) = (vec![start], BTreeSet::new());
    while let Some(waiter) = unvisited.pop() {
        let Some(wanted) = graph.get(&waiter) else { continue };
        let blockers = blockers(node, waiter, wanted, behind);
        if blockers.contains(&start) {
            return true;
        }
        unvisited.extend(blockers.into_iter().filter(|&blocker| reached.insert(blocker)));
    }
    false
}

fn blockers(node: &Node, waiter: LockerId, wanted: &Wanted, behind: Behind) -> Vec<LockerId> {
    match wanted {
        Wanted::Entry(row) => Vec::from_iter(node.overlay.holder(row).filter(|&holder| holder != waiter)),
        Wanted::Version(large, applied) if large.has_let_go_since(*applied) => Vec::new(),
        Wanted::Version(large, _) => vec![large.locker.id],
        Wanted::Table(request) => node.table_locks.blockers(request, behind),
    }
}
