//! Promise 3. Every commit acknowledged as durable reaches every replica, once it is reachable,
//! exactly once. So it survives the primary's crashes and, with two copies, the loss of its disk;
//! and once the faults are over, every node moves on, and ends with the history's last state.

use freshet_types::Lsn;
use freshet_types::database::View;

use super::{Verdict, Violation, ensure, violation};
use crate::cluster::Cluster;
use crate::history::{Commit, epoch_of};
use crate::node::Node;
use crate::scene::Scene;
use crate::state::{Stamp, State};
use crate::statements::RECEIPTS;
use crate::{Event, Retention};

/// One for each node that a chain of followers may have.
const FILL_ROUNDS_MAX: usize = 7;

/// If this is anyone's first view of a new epoch, learns from the receipts which commits that has kept.
pub fn settle_doubts(scene: &Scene, view: &dyn View) -> Verdict {
    if epoch_of(view.lsn()) <= scene.history.lock().epoch {
        return Ok(());
    }
    scene.history.lock().epoch = epoch_of(view.lsn());
    let recovered = State::read(view).map_err(|error| violation!("a new epoch cannot be read: {error}"))?;
    let has_receipt = |commit: &Commit| {
        let receipt = recovered.get(RECEIPTS, &[commit.client]).and_then(|row| Stamp::of(row));
        receipt.is_some_and(|receipt| receipt.transaction >= commit.transaction)
    };
    let (mut history, shown) = (scene.history.lock(), scene.floors.lock().highest());
    let (kept, lost) = history.commits().split_at(history.commits().iter().take_while(|it| has_receipt(it)).count());
    for Commit { at, acknowledged, .. } in lost {
        ensure!(acknowledged.is_none(), "the primary has lost the commit at {at}, which it had acknowledged");
        ensure!(*at > shown, "the primary has lost the commit at {at}, which a reader had seen");
        scene.count(Event::DoubtfulCommitLost);
    }
    let found: Vec<_> = kept.iter().filter(|commit| commit.acknowledged.is_none()).map(|it| it.transaction).collect();
    let kept = kept.len();
    history.truncate(kept);
    for transaction in found {
        history.acknowledge(transaction, scene.now());
        scene.count(Event::DoubtfulCommitKept);
    }
    let difference = recovered.difference(history.state_at(Lsn::MAX));
    difference.map_or(Ok(()), |difference| Err(violation!("after the primary's recovery, {difference}")))
}

/// A primary has acknowledged the transaction, which may be long after it was deposed.
pub fn acknowledge(scene: &Scene, transaction: u32, at: Lsn) -> Verdict {
    let mut history = scene.history.lock();
    ensure!(
        history.commit_of(transaction).is_some(),
        "the commit at {at} is acknowledged, yet the next epoch lacks it"
    );
    history.acknowledge(transaction, scene.now());
    Ok(())
}

pub fn is_not_promoted(node: &Node) -> Violation {
    let cause = node.status().and_then(|status| status.cause).unwrap_or_default();
    violation!("{} is still not the primary: {cause}", node.plan.host)
}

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

fn has_ended_all_before(node: &Node, position: Lsn) -> Verdict {
    let old = node.status().unwrap_or_default().open_transactions.into_iter().find(|open| open.xid.0 < position);
    old.map_or(Ok(()), |old| Err(violation!("{} still has {old:?} open", node.plan.host)))
}

pub fn has_passed(node: &Node, target: Lsn) -> Verdict {
    let host = &node.plan.host;
    let status = node.status().filter(|_| node.machine.is_up()).ok_or_else(|| violation!("{host} is not running"))?;
    let (position, cause) = (status.position, status.cause.unwrap_or_default());
    ensure!(status.ready, "{host} is still not ready, at {position}: {cause}");
    ensure!(position > target, "{host} is still at {position}, and not past {target}: {cause}");
    Ok(())
}

pub fn has_served_its_clients(node: &Node) -> Verdict {
    ensure!(!node.has_clients(), "a client of {} is still waiting", node.plan.host);
    Ok(())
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
