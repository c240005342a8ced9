//! With two copies, a position is durable once it is synced here and a decoder has confirmed it. This
//! says whose confirmations count, and how much of the WAL each decoder may have.
//!
//! Only a decoder that the next primary will fence may have more than is durable. Any other could show
//! its replicas a commit that the next primary has never heard of.

use std::convert::Infallible;

use freshet_stream::peer::Incarnation;
use freshet_types::Lsn;
use tokio::sync::watch;

use crate::node::Node;

#[derive(Default)]
pub struct Copies {
    /// The decoders that are known to hold this epoch's fence.
    counted: watch::Sender<Vec<Incarnation>>,
}

impl Copies {
    pub fn count(&self, decoders: Vec<Incarnation>) {
        self.counted.send_if_modified(|counted| std::mem::replace(counted, decoders) != *counted);
    }

    pub fn counts(&self, decoder: Incarnation) -> bool {
        self.counted.borrow().contains(&decoder)
    }
}

/// Keeps `allowance` at the end of what the decoder may have, for ever.
pub async fn allow(node: &Node, decoder: Incarnation, allowance: watch::Sender<Lsn>) -> Infallible {
    let (mut counted, mut synced) = (node.copies.counted.subscribe(), node.synced.subscribe());
    while !counted.borrow_and_update().contains(&decoder) {
        let durable = node.durable.get();
        allowance.send_replace(durable);
        tokio::select! {
            biased;
            _ = counted.changed() => {}
            Ok(()) = node.durable.reached(durable + 1) => {}
        }
    }
    loop {
        allowance.send_replace(*synced.borrow_and_update());
        synced.changed().await.expect("the node keeps the sender");
    }
}
