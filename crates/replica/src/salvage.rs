//! Serves a [kept copy](crate::kept_copies), or a stopped replica's own directory, to SQL clients.
//! Such a replica follows nobody and feeds nobody.

use std::sync::Arc;

use freshet_net::peer::Broken;
use freshet_store::{Snapshot, Store};
use freshet_types::Fault;
use tracing::warn;

use crate::node::Node;
use crate::passing::Passing;
use crate::{held_place, kept_copies, later_exclusions, offline};

/// Opens the store. A kept copy's answers at once, from the commit at which it was kept.
pub(crate) fn open(node: &Node) -> Result<Store, Fault> {
    let incomplete = || Fault::Setup("that kept copy has lost its files; use another replica's".into());
    let current = node.directory.current_store()?.ok_or_else(incomplete)?;
    let Some(position) = kept_copies::position_of(&node.env, &node.options.data) else {
        let (store, shown) = held_place::open_store(&node.env, &node.directory, &current)?;
        node.parts.write().passing = shown.map(Passing::held_at);
        return Ok(store);
    };
    let (store, view) = node.directory.open_store_at(&current, position)?;
    show(node, &store, view)?;
    Ok(store)
}

fn show(node: &Node, store: &Store, view: Snapshot) -> Result<(), Fault> {
    later_exclusions::hide(node, store, &view)?;
    let mut parts = node.parts.write();
    // Not `Parts::open`, which would show nothing if the last commits lie in a stretch that is passed over.
    (parts.store, parts.passing, parts.is_ready) = (Some(store.clone()), Some(Passing::held_at(view)), true);
    node.trouble.report("it serves a kept copy, and follows nobody".into());
    Ok(())
}

/// Runs until the node stops. Sessions that set `max_staleness` are refused.
pub(crate) async fn run(node: Arc<Node>, store: Store) -> Result<(), Fault> {
    if !node.parts.read().is_ready {
        // After a crash, a replica's last commits are only in its stream.
        if let Some(shortfall) = offline::apply_own_stream(&node, &store).await? {
            warn!("the store is served without the end of its stream: {shortfall}");
        }
        let held = node.parts.read().passing.as_ref().and_then(|it| it.shown.clone());
        show(&node, &store, held.unwrap_or_else(|| store.snapshot()))?;
    }
    let refuse = async || Err(Broken::Peer("it serves a kept copy".into()));
    node.stopping.run_until_cancelled(node.staleness.sample(&*node.env.clock, &store, refuse)).await;
    drop(std::mem::take(&mut *node.parts.write()));
    Ok(())
}
