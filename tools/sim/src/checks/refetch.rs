//! Fetching everything again hides almost any bug, and at full size takes hours. So while nothing is
//! trimmed and no disk has lost what was synced to it, a replica takes one base backup, and no stream is thrown
//! away, whatever crashes. And however little is kept, only a node whose own files were damaged ever
//! finds its data wrong.

use freshet_net::status::NodeStatus;

use super::{Verdict, ensure};
use crate::Retention;
use crate::node::Node;
use crate::scene::Scene;

pub fn check(scene: &Scene, nodes: &[Node], has_lost_data: bool) -> Verdict {
    if scene.plan.retention == Retention::Ample && !has_lost_data {
        for node in nodes {
            ensure!(node.watcher.refills == 0, "{} threw its stream away for no reason", node.plan.host);
            ensure!(node.watcher.base_backups <= 1, "{} took a second base backup for no reason", node.plan.host);
        }
    }
    Ok(())
}

pub fn check_cause(node: &Node, status: &NodeStatus) -> Verdict {
    let cause = status.cause.as_deref().unwrap_or_default();
    let is_wrong = cause.contains("inconsistent data") || cause.contains("is damaged");
    ensure!(node.may_be_damaged || !is_wrong, "{} has sound files, yet says: {cause}", node.plan.host);
    Ok(())
}
