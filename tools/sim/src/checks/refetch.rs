//! Fetching everything again hides almost any bug, and at full size takes hours. So while nothing is trimmed and no
//! disk has lost what was synced to it, a replica takes one base backup, a voter at most one to join, and no stream
//! is thrown away, whatever crashes and whoever leads. However little is kept, only a node whose own files were damaged
//! ever finds its data wrong, or is left with no store.

use std::path::Path;

use freshet_net::status::{NodeStatus, Role};

use super::{Verdict, ensure};
use crate::Retention;
use crate::hosts::DATA;
use crate::node::Node;
use crate::scene::Scene;
use crate::watcher::is_forked;

pub fn check(scene: &Scene, nodes: &[Node], has_lost_data: bool) -> Verdict {
    let has_late_log = nodes.iter().any(|node| node.watcher.has_late_wal);
    if scene.plan.retention == Retention::Default && !has_lost_data && !has_late_log {
        for Node { plan, watcher, .. } in nodes {
            ensure!(watcher.refills == 0, "{} threw its stream away for no reason", plan.host);
            ensure!(watcher.base_backups <= 1, "{} took a second base backup for no reason", plan.host);
        }
    }
    Ok(())
}

pub fn check_cause(scene: &Scene, node: &Node, status: &NodeStatus) -> Verdict {
    let (host, cause) = (&node.plan.host, status.cause.as_deref().unwrap_or_default());
    let is_wrong = cause.contains("inconsistent data") || cause.contains("is damaged");
    let is_of_another = scene.has_damaged_voter.get().is_some()
        && ["its WAL is damaged", "its store is damaged", ":1 is damaged"].iter().any(|words| cause.contains(words));
    ensure!(node.may_be_damaged || !is_wrong || is_of_another, "{host} has sound files, yet says: {cause}");
    let has_forked = !scene.history.lock().abandoned.is_empty();
    ensure!(has_forked || !is_forked(status), "no commit has been lost, yet {host} says: {cause}");
    Ok(())
}

/// A replica gives up its store only for a newer one that is whole.
pub fn check_store_is_kept(node: &Node) -> Verdict {
    if node.plan.role == Role::Replica && node.has_had_store && !node.may_be_damaged && node.machine.is_up() {
        let names = node.machine.env().disk.list(Path::new(DATA)).unwrap_or_default();
        ensure!(names.iter().any(|name| name == "copy"), "{} is left with no store", node.plan.host);
    }
    Ok(())
}
