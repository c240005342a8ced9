//! Fetching everything again hides almost any bug, and at full size takes hours. So while nothing is
//! trimmed and no disk has lost what was synced to it, a replica seeds once, and no stream is thrown
//! away, whatever crashes.

use super::{Verdict, ensure};
use crate::Retention;
use crate::cluster::Cluster;

pub fn check(cluster: &Cluster) -> Verdict {
    if cluster.scene.plan.retention == Retention::Ample && !cluster.has_lost_data {
        for node in &cluster.nodes {
            ensure!(node.watcher.refills == 0, "{} threw its stream away for no reason", node.plan.host);
            ensure!(node.watcher.seeds <= 1, "{} took a second seed for no reason", node.plan.host);
        }
    }
    Ok(())
}
