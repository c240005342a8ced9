//! Serves a [kept copy](crate::kept_copies) to SQL clients. Such a replica follows nobody and feeds nobody.

use std::sync::Arc;

use freshet_net::peer::Broken;
use freshet_store::Store;
use freshet_types::Fault;

use crate::node::Node;

/// Opens the copy's store, and has the node answer from all of it.
pub(crate) fn open(node: &Node) -> Result<Store, Fault> {
    let incomplete = || Fault::Setup("that kept copy has lost its files; use another replica's".into());
    let store = node.directory.open_store(&node.directory.current_store()?.ok_or_else(incomplete)?)?;
    let mut parts = node.parts.write();
    // Not `Parts::open`, which would hide the last commits if they lie in a stretch that is passed over.
    (parts.store, parts.is_ready) = (Some(store.clone()), true);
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
