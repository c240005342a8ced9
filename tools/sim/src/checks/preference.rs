//! A replica that stays on a fallback shows nothing wrong, but may cost a long link a second copy of the
//! stream. So once all is calm, each must follow the first upstream on its list that does not follow it.

use std::collections::BTreeMap;

use freshet_net::status::Role;

use super::{Verdict, ensure};
use crate::cluster::Cluster;
use crate::hosts::address;

pub async fn check_all_return(cluster: &mut Cluster) -> Verdict {
    cluster.until(have_returned).await
}

fn have_returned(cluster: &Cluster) -> Verdict {
    let statuses = cluster.nodes.iter().filter_map(|node| Some((address(&node.plan.host), node.status()?)));
    let replicas = statuses.filter(|(_, status)| status.role == Role::Replica);
    let followed: BTreeMap<_, _> = replicas.filter_map(|(own, status)| Some((own, status.upstream?))).collect();
    for plan in cluster.scene.plan.nodes.iter().filter(|plan| plan.role == Role::Replica) {
        let own = address(&plan.host);
        let Some(upstream) = followed.get(&own) else { continue };
        let follows_us = |other: &String| {
            std::iter::successors(Some(other), |&it| followed.get(it)).take(followed.len()).any(|it| *it == own)
        };
        let preferred = plan.upstreams.iter().map(address).find(|other| !follows_us(other));
        ensure!(Some(upstream) == preferred.as_ref(), "{own} still follows {upstream}, and not {preferred:?}");
    }
    Ok(())
}
