//! Serves a [kept copy](crate::kept_copies) to SQL clients. Such a replica follows nobody and feeds nobody.

use std::sync::Arc;

use freshet_net::peer::Broken;
use freshet_store::Store;
use freshet_types::{Fault, Lsn};

use crate::kept_copies;
use crate::node::Node;
use crate::passing::Passing;

/// Opens the copy's store, and has the node answer from the commit at which that was kept.
pub(crate) fn open(node: &Node) -> Result<Store, Fault> {
    let incomplete = || Fault::Setup("that kept copy has lost its files; use another replica's".into());
    let current = node.directory.current_store()?.ok_or_else(incomplete)?;
    let position = kept_copies::position_of(&node.env, &node.options.data).unwrap_or(Lsn::MAX);
    let (store, view) = node.directory.open_store_at(&current, position)?;
    let mut parts = node.parts.write();
    // Not `Parts::open`, which would show nothing if the last commits lie in a stretch that is passed over.
    (parts.store, parts.passing, parts.is_ready) = (Some(store.clone()), Some(Passing::held_at(view)), true);
    node.trouble.report("it serves a kept copy, and follows nobody".into());
    Ok(store)
}

/// Runs until the node stops. Sessions that set `max_staleness` are refused.
pub(crate) async fn run(node: Arc<Node>, store: Store) -> Result<(), Fault> {
    let refuse = async || Err(Broken::Peer("it serves a kept copy".into()));
    node.stopping.run_until_cancelled(node.staleness.sample(&*node.env.clock, &store, refuse)).await;
    drop(std::mem::take(&mut *node.parts.write()));
    Ok(())
}
