//! Fetching everything again hides almost any bug, and at full size takes hours. So while nothing is trimmed and no
//! disk has lost what was synced to it, a replica takes one base backup, a voter at most one to join, and no stream
//! is thrown away, whatever crashes and whoever leads. However little is kept, only a node whose own files were damaged
//! ever finds its data wrong, or is left with no store.
//!
//! There is one excuse. A voter that joins late has no WAL from before its base backup, and a stream that is filled from
//! it starts late too. A node that still needed something from before such a start may have to fetch again.

use std::path::Path;

use freshet_net::status::{NodeStatus, Role};
use freshet_types::Lsn;

use super::{Verdict, ensure};
use crate::Retention;
use crate::hosts::{DATA, address};
use crate::node::Node;
use crate::scene::Scene;
use crate::watcher::{Refetch, is_forked};

pub fn check(scene: &Scene, nodes: &mut [Node], has_lost_data: bool) -> Verdict {
    for index in 0..nodes.len() {
        let Some(Refetch { what, needed_from }) = nodes[index].watcher.refetch.take() else { continue };
        if scene.plan.retention == Retention::Default && !has_lost_data {
            nodes.iter_mut().for_each(|node| node.watcher.note_log_start(node.plan.role, &node.machine));
            let plan = &nodes[index].plan;
            let is_late = |node: &Node| node.watcher.log_start > Lsn::FIRST;
            let has_late_wal = nodes.iter().any(|node| node.plan.role == Role::Primary && is_late(node));
            let mut upstreams = nodes.iter().filter(|node| plan.upstreams.contains(&node.plan.host));
            ensure!(
                has_late_wal && upstreams.any(|node| is_late(node) && needed_from < node.watcher.log_start),
                "{} {what} for no reason: it needed nothing before {needed_from}",
                plan.host
            );
        }
    }
    Ok(())
}

pub fn check_cause(scene: &Scene, node: &Node, status: &NodeStatus) -> Verdict {
    let (host, cause) = (&node.plan.host, status.cause.as_deref().unwrap_or_default());
    let has_damaged_segment = |other: &str| scene.damaged_segments.lock().iter().any(|(on, _)| on == other);
    let is_of_another =
        |other: &str| other != host && (scene.damaged_voters.lock().contains(other) || has_damaged_segment(other));
    let is_wrong = cause.contains("inconsistent data")
        || cause.match_indices("is damaged").any(|(at, _)| !last_named(scene, &cause[..at]).is_some_and(is_of_another));
    ensure!(node.may_be_damaged || !is_wrong, "{host} has sound files, yet says: {cause}");
    let has_forked = !scene.history.lock().abandoned.is_empty();
    ensure!(has_forked || !is_forked(status), "no commit has been lost, yet {host} says: {cause}");
    Ok(())
}

/// The host that the words which follow `text` are about.
fn last_named<'a>(scene: &'a Scene, text: &str) -> Option<&'a str> {
    let named = scene.plan.nodes.iter().filter_map(|node| Some((text.rfind(&address(&node.host))?, &*node.host)));
    named.max().map(|(_, host)| host)
}

/// A replica gives up its store only for a newer one that is whole.
pub fn check_store_is_kept(node: &Node) -> Verdict {
    if node.plan.role == Role::Replica && node.has_had_store && !node.may_be_damaged && node.machine.is_up() {
        let names = node.machine.env().disk.list(Path::new(DATA)).unwrap_or_default();
        ensure!(names.iter().any(|name| name == "copy"), "{} is left with no store", node.plan.host);
    }
    Ok(())
}
