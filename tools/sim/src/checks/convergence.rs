//! Once the faults are over, every node catches up, and ends with the history's last state.

use freshet_types::Lsn;

use super::delivery::{has_ended_all_before, has_passed};
use super::{Verdict, ensure, violation};
use crate::Retention;
use crate::cluster::Cluster;
use crate::node::Node;

/// One for each node that a chain of followers may have.
const FILL_ROUNDS_MAX: usize = 7;

/// Every change of the voters that was asked for is carried out.
pub async fn check_operator_finishes(cluster: &mut Cluster) -> Verdict {
    let is_idle = |cluster: &Cluster| cluster.operator.waiting_for().map_or(Ok(()), |why| Err(violation!("{why}")));
    cluster.until(is_idle).await
}

/// A node that was filled in the middle of a transaction cannot pass its start on, so a follower may
/// look well and yet need a base backup. All have caught up only once such transactions have been applied.
pub async fn check_all_catch_up(cluster: &mut Cluster) -> Verdict {
    let fills =
        |cluster: &Cluster| cluster.nodes.iter().map(|it| it.watcher.base_backups + it.watcher.refills).sum::<u64>();
    for _ in 0..FILL_ROUNDS_MAX {
        cluster.demand(|_, node| has_passed(node, Lsn::ZERO)).await?;
        cluster.tick().await?;
        let positions = cluster.in_service().filter_map(Node::status).map(|status| status.position);
        let (filled, position) = (fills(cluster), positions.max().unwrap_or_default());
        let position =
            if cluster.scene.history.lock().abandoned.is_empty() { position } else { past_forks(cluster).await? };
        cluster
            .demand(|_, node| has_passed(node, position).and_then(|()| has_ended_all_before(node, position)))
            .await?;
        if fills(cluster) == filled || cluster.scene.plan.retention == Retention::Tight {
            return Ok(());
        }
    }
    Err(violation!("with no fault left, nodes are still filling themselves again and again"))
}

/// A node on a lost history may be far ahead of the primary. It must find that out, and say so to the operator.
async fn past_forks(cluster: &mut Cluster) -> Verdict<Lsn> {
    let position = |node: &Node| node.status().unwrap_or_default().position;
    let furthest = |cluster: &Cluster| cluster.in_service().map(position).max().unwrap_or_default();
    let is_led = |cluster: &Cluster| {
        let led = cluster.leader().map(|leader| position(&cluster.nodes[leader]));
        ensure!(
            led == Some(furthest(cluster)),
            "a node is at {}, ahead of the primary, and does not stop",
            furthest(cluster)
        );
        Ok(())
    };
    cluster.until(is_led).await.map(|()| furthest(cluster))
}

/// Every read is compared with the history, so a read past the last commit finds the last state.
pub async fn check_all_equal(cluster: &mut Cluster) -> Verdict {
    let last = cluster.scene.history.lock().last_acknowledged();
    cluster.demand(|_, node| has_passed(node, last)).await?;
    let readers = cluster.in_service().filter_map(Node::reader).collect::<Vec<_>>();
    for reader in readers {
        let view = reader.read().await?;
        ensure!(view.is_some_and(|(view, _)| view.lsn() >= last), "{} does not show the commit at {last}", reader.host);
    }
    let history = cluster.scene.history.lock();
    ensure!(history.after(last).iter().all(|it| it.is_shown), "a commit after {last} is still in doubt");
    Ok(())
}
