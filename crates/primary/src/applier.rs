//! The one task that carries durable records into the store and moves its snapshot. It works on one
//! group while the next is being synced. Runs are left to the [stagers](crate::stager), so a small
//! commit never waits for them here.

use freshet_store::Store;
use freshet_types::change::positioned;
use freshet_types::{Fault, Located, Progress, Record, Xid};
use tokio::sync::mpsc;

use crate::locks::RowId;
use crate::node::{Node, Running};

/// Their bytes are bounded by [`Budget::backlog_bytes`](crate::budget::Budget::backlog_bytes).
pub const GROUPS_QUEUED_MAX: usize = 1024;

pub async fn apply_groups(node: Running, mut synced: mpsc::Receiver<Vec<Located>>) -> Result<(), Fault> {
    let mut groups = Vec::new();
    while synced.recv_many(&mut groups, GROUPS_QUEUED_MAX).await > 0 {
        apply(&node, &groups.drain(..).flatten().collect::<Vec<_>>())?;
    }
    Ok(())
}

fn apply(node: &Node, records: &[Located]) -> Result<(), Fault> {
    let end = records.last().expect("no group is empty").end();
    apply_to_store(&node.store, records)?;
    node.store.publish(end, node.wal.replay_from(end))?;
    node.applied.advance(end);

    for located in records {
        match &located.record {
            Record::Commit { changes } => {
                for change in positioned(located.start, changes) {
                    let (_, change) = change?;
                    node.overlay.forget_applied(&RowId::of(&change));
                }
            }
            Record::Cut { xid, .. } => node.large.note_cut(*xid, located.end()),
            Record::StreamCommit { xid, .. } | Record::StreamAbort { xid } => node.large.note_end(*xid),
            _ => {}
        }
    }
    Ok(())
}

/// Does what each record asks, except `Changes`. Every run before a transaction's `Cut` or
/// `StreamCommit` must be staged already.
pub fn apply_to_store(store: &Store, records: &[Located]) -> Result<(), Fault> {
    let mut commits = Vec::with_capacity(records.len());
    for located in records {
        match located.record {
            Record::Commit { ref changes } => commits.push((located.start, changes.clone())),
            Record::Begin => store.begin(Xid(located.start))?,
            Record::Cut { xid, from, checksum } => {
                store.cut(xid, from..located.start)?;
                store.mark_staged(xid, Progress { through: located.end(), checksum })?;
            }
            Record::StreamCommit { xid, .. } => store.commit(xid, located.end())?,
            Record::StreamAbort { xid } => store.abort(xid, located.end())?,
            Record::Changes { .. } | Record::Heartbeat { .. } | Record::Running { .. } => {}
        }
    }
    if commits.is_empty() { Ok(()) } else { store.apply(&commits) }
}
