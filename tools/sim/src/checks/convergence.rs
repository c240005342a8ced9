//! Once the faults are over, every node catches up, and ends with the history's last state.

use freshet_types::Lsn;

use super::delivery::{has_ended_all_before, has_passed};
use super::{Verdict, ensure, violation};
use crate::Retention;
use crate::cluster::Cluster;
use crate::node::Node;

/// One for each node that a chain of followers may have.
const FILL_ROUNDS_MAX: usize = 7;

/// A node that was filled in the middle of a transaction cannot pass its start on, so a follower may
/// look well and yet need a base backup. All have caught up only once such transactions have been applied.
pub async fn check_all_catch_up(cluster: &mut Cluster) -> Verdict {
    let fills =
        |cluster: &Cluster| cluster.nodes.iter().map(|it| it.watcher.base_backups + it.watcher.refills).sum::<u64>();
    for _ in 0..FILL_ROUNDS_MAX {
        cluster.demand(|_, node| has_passed(node, Lsn::ZERO)).await?;
        cluster.tick().await?;
        let (filled, position) =
            (fills(cluster), cluster.nodes[cluster.operator.owner()].status().unwrap_or_default().position);
        cluster
            .demand(|_, node| has_passed(node, position).and_then(|()| has_ended_all_before(node, position)))
            .await?;
        if fills(cluster) == filled || cluster.scene.plan.retention == Retention::Tight {
            return Ok(());
        }
    }
    Err(violation!("with no fault left, nodes are still filling themselves again and again"))
}

/// Every read is compared with the history, so a read past the last commit finds the last state.
pub async fn check_all_equal(cluster: &mut Cluster) -> Verdict {
    let last = cluster.scene.history.lock().commits().last().map_or(Lsn::ZERO, |commit| commit.at);
    cluster.demand(|_, node| has_passed(node, last)).await?;
    let readers = cluster.nodes.iter().filter_map(Node::reader).collect::<Vec<_>>();
    for reader in readers {
        let view = reader.read().await?;
        ensure!(view.is_some_and(|view| view.lsn() >= last), "{} does not show the commit at {last}", reader.host);
    }
    Ok(())
}
