//! Promise 5. Memory stays under budget; and so, once nothing needs more, does the disk.
//!
//! All nodes share one process here, so this is about the bytes that a node counts. That those bound
//! its resident memory is for tests with real processes.

use std::path::Path;

use freshet_net::status::{NodeStatus, Role};
use freshet_types::change::positioned;
use freshet_types::{Frame, Located, Op, Record, TableId};

use super::{Verdict, ensure};
use crate::NodePlan;
use crate::hosts::{DATA, files};
use crate::node::Node;
use crate::scene::Scene;
use crate::state::Stamp;

pub fn check_memory(plan: &NodePlan, status: &NodeStatus) -> Verdict {
    let (buffered, budget) = (status.memory.buffered_bytes, plan.memory_bytes);
    ensure!(buffered <= budget, "{} buffers {buffered} bytes, with a budget of {budget}", plan.host);
    Ok(())
}

/// For a node that has applied every transaction.
pub fn has_tidied_up(scene: &Scene, node: &Node) -> Verdict {
    let (host, status) = (&node.plan.host, node.status().unwrap_or_default());
    ensure!(status.open_transactions.is_empty(), "{host} still has {:?} open", status.open_transactions);
    // The segment that is being written cannot be trimmed.
    let kept = status.disk.log_bytes + status.disk.spool_bytes;
    let cap = scene.plan.retain_bytes(&node.plan).unwrap_or(freshet_stream::RETAIN_BYTES_MIN);
    ensure!(kept <= cap + node.plan.segment_bytes, "{host} still keeps {kept} bytes, and may retain {cap}");
    let backups = files(&node.machine, &Path::new(DATA).join("seeds"));
    ensure!(backups.is_empty(), "{host} still keeps {backups:?}");
    if status.role == Role::Primary { Ok(()) } else { has_only_committed_spools(scene, node) }
}

fn has_only_committed_spools(scene: &Scene, node: &Node) -> Verdict {
    let (host, history) = (&node.plan.host, scene.history.lock());
    let files = files(&node.machine, &Path::new(DATA).join("stream/spools"));
    for (path, _) in &files {
        let index = path.with_extension("index");
        if *path != index {
            ensure!(files.binary_search_by(|(it, _)| it.cmp(&index)).is_ok(), "{host} still keeps {}", path.display());
            continue;
        }
        // A flipped bit may end the visit early.
        let mut writer = None;
        let _ = freshet_stream::inspect_spool(&node.machine.env(), path, &mut |_, chunk| {
            writer = writer.or_else(|| writer_of(&chunk));
        });
        ensure!(
            writer.is_none_or(|transaction| history.may_have_committed(transaction)),
            "{host} still keeps {}, whose transaction aborted",
            path.display()
        );
    }
    Ok(())
}

/// The transaction that stamped the chunk's rows, if it has any.
fn writer_of(chunk: &Frame) -> Option<u32> {
    chunk.records().ok()?.into_iter().find_map(|Located { start, record }| {
        let Record::Changes { run, .. } = record else { return None };
        let changes = run.unpack().ok()?;
        let mut changes = positioned(start, &changes).flatten().map(|(_, change)| change);
        let row =
            changes.find(|change| change.table != TableId::CATALOG && matches!(change.op, Op::Insert | Op::Update))?;
        Some(Stamp::of(row.row)?.transaction)
    })
}
