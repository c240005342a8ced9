//! The one task that carries durable records into the store and moves its snapshot. It works on one
//! group while the next is being synced. Runs are left to the [stager](crate::stager), so a small
//! commit never waits for them here.

use bytes::Bytes;
use freshet_env::{Priority, WorkerPool};
use freshet_store::Store;
use freshet_types::{Fault, Located, Lsn, Progress, Record, Xid};
use tokio::sync::mpsc;

use crate::node::{Node, Running};

const GROUPS_AT_ONCE_MAX: usize = 1024;
/// Fewer commits than this are not worth handing to another thread.
pub const COMMITS_SHARED_MIN: usize = 32;
/// Four could write only about as fast as sessions commit on a large machine.
pub const APPLIER_WORKERS: usize = 8;

pub async fn apply_groups(node: Running, mut proposed: mpsc::UnboundedReceiver<Vec<Located>>) -> Result<(), Fault> {
    let (pool, _workers) = WorkerPool::with_workers(&node.env, "applier-worker", Priority::Normal, APPLIER_WORKERS);
    let (trimmer, _trimming) = WorkerPool::with_workers(&node.env, "overlay-trimmer", Priority::Normal, 1);
    let mut groups = Vec::new();
    let end_of = |group: &Vec<Located>| group.last().expect("no group is empty").end();
    while !groups.is_empty() || proposed.recv_many(&mut groups, GROUPS_AT_ONCE_MAX).await > 0 {
        node.durable.reached(end_of(&groups[0])).await?;
        let durable = groups.partition_point(|group| end_of(group) <= node.durable.get());
        let records: Vec<_> = groups.drain(..durable).flatten().collect();
        let end = end_of(&records);
        let (commits, store) = (apply_large(&node.store, &records)?, node.store.clone());
        pool.run_shared(commits, COMMITS_SHARED_MIN, move |share| store.apply(share)).await?;
        node.store.publish(end, node.wal.replay_from(end))?;
        node.applied.advance_with(end, &pool);
        free_applied(&node, &records);
        if node.overlay.is_overfull() {
            let node = node.shared();
            trimmer.submit(move || node.overlay.trim(node.applied.get()));
        }
    }
    Ok(())
}

/// Tells the lockers what the store now holds.
fn free_applied(node: &Node, records: &[Located]) {
    for located in records {
        match &located.record {
            Record::Cut { xid, .. } => node.large.note_cut(*xid, located.end()),
            Record::StreamCommit { xid, .. } | Record::StreamAbort { xid } => node.large.note_end(*xid, located.end()),
            _ => {}
        }
    }
}

/// Applies the records of large transactions, except `Changes`, and returns the small commits, which need no order.
/// Every run before a transaction's `Cut` or `StreamCommit` must be staged already.
pub fn apply_large(store: &Store, records: &[Located]) -> Result<Vec<(Lsn, Bytes)>, Fault> {
    let mut commits = Vec::new();
    for located in records {
        match located.record {
            Record::Commit { ref changes, .. } => commits.push((located.start, changes.clone())),
            Record::Begin => store.begin(Xid(located.start))?,
            Record::Cut { xid, from, checksum } => {
                store.cut(xid, from..located.start)?;
                store.mark_staged(xid, Progress { through: located.end(), checksum })?;
            }
            Record::StreamCommit { xid, .. } => store.commit(xid, located.end())?,
            Record::StreamAbort { xid } => store.abort(xid, located.end())?,
            Record::Changes { .. }
            | Record::Bookmark { .. }
            | Record::Heartbeat { .. }
            | Record::Running { .. }
            | Record::Epoch { .. }
            | Record::Term { .. } => {}
        }
    }
    Ok(commits)
}
