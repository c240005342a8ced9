//! The second half of promise 3: what it means for a node to have caught up.

use freshet_types::Lsn;

use super::{Verdict, ensure, violation};
use crate::node::Node;

pub fn has_ended_all_before(node: &Node, position: Lsn) -> Verdict {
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
