//! A store that is only behind is still right. So while it is replaced, a replica that was answering goes on: from the
//! old store until the new one is whole, and from the new one until that has caught up. Only one is ever written.
//!
//! Behind PostgreSQL the new one may begin empty, and be filled by a fresh copy, or begin amid commits that may not be
//! shown. The old one then answers until the new one has caught up, and they share the memory of one.
//!
//! This ends if the store is found damaged or of a lost history, or if its room is needed. PostgreSQL can lose commits
//! between two sessions of a decoder, so a later session must [vouch](crate::silence) for the old store.

use std::convert::Infallible;
use std::time::Duration;

use freshet_net::peer::{self, Broken, Reach, WhileBehind};
use freshet_store::Store;
use freshet_types::{Fault, SourcePosition};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::node::Node;
use crate::passing::Passing;
use crate::source_history::has_source_rows;
use crate::upstreams::{HOPS_MAX, heed_doubts};

const QUESTION_PAUSE: Duration = Duration::from_secs(1);
const LOOK_PAUSE: Duration = Duration::from_millis(200);

/// For as long as there is no stream that could notice a fork. The questions also show the primary what this node holds.
pub(crate) async fn watch(node: &Node) -> Infallible {
    let asking = join_all(node.options.upstreams.iter().map(|address| keep_asking(node, address)));
    tokio::join!(asking, heed_doubts(node), keep_looking(node));
    unreachable!("there is an upstream, and it is asked for ever")
}

/// Opens the store that a base backup has brought, and decides what answers until that has caught up.
pub(crate) fn hand_over(node: &Node, new: &Store) {
    let old = node.parts.read().stopgap.clone();
    if old.is_some_and(|old| is_behind_postgres(&old) && !new.has_applied(old.tip())) {
        node.raise_doubt();
    }
    let mut parts = node.parts.write();
    let shown = parts.shown();
    let old = parts.stopgap.take().filter(|old| new.has_applied(old.tip()));
    let has_rows_to_show = has_source_rows(new) && Passing::of(new).is_none();
    (parts.stopgap, parts.outdated_view) = match old {
        Some(old) if !is_behind_postgres(&old) || has_rows_to_show => (Some(new.clone()), None),
        Some(old) if shown.is_some() => {
            node.directory.shrink_outdated(&old);
            (Some(old), shown)
        }
        _ => (None, None),
    };
    parts.passing = None;
    parts.open(new);
}

/// Watches an outdated store for as long as it answers beside the `new` one, and then removes it.
/// The new stream's upstreams say nothing of the old store.
pub(crate) async fn watch_beside(node: &Node, new: &Store) -> Result<(), Fault> {
    if node.parts.read().outdated_view.is_some() {
        let _halved = node.directory.halve_memory(new);
        tokio::select! {
            biased;
            () = keep_looking(node) => {}
            never = heed_doubts(node) => match never {},
        }
    }
    remove_unused_stores(node)
}

/// Removes every store but the current one, unless an outdated one still answers. That may have too
/// many segments to hold them all open.
pub(crate) fn remove_unused_stores(node: &Node) -> Result<(), Fault> {
    let is_answering = node.parts.read().outdated_view.is_some();
    if is_answering { Ok(()) } else { node.directory.remove_other_stores() }
}

async fn keep_asking(node: &Node, address: &str) -> Infallible {
    loop {
        let outdated = (*node.database.lock()).zip(*node.outdated.lock());
        if let Some((database, tip)) = outdated {
            match peer::ask_position(&node.env, address, database, tip, HOPS_MAX, Reach::Source, WhileBehind::GiveUp)
                .await
            {
                Ok(_) | Err(Broken::Peer(_)) => {}
                Err(_) => node.raise_doubt(),
            }
        }
        sleep(QUESTION_PAUSE).await;
    }
}

/// No clone is kept for long, since the store's room is free only once the last has gone.
async fn keep_looking(node: &Node) {
    let stopgap = || node.parts.read().stopgap.clone();
    while let Some(store) = stopgap() {
        if timeout(LOOK_PAUSE, store.damaged()).await.is_ok() {
            node.parts.write().end_stopgap();
        }
    }
}

fn is_behind_postgres(store: &Store) -> bool {
    !matches!(SourcePosition::passed_in(&store.snapshot()), Ok(None))
}
