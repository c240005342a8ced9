//! With two copies, a position is durable once it is synced here and a decoder has confirmed it. This
//! says whose confirmations count, and how much of the WAL each decoder may have.
//!
//! Only a decoder that the next primary will fence may have more than is durable. Any other could show
//! its replicas a commit that the next primary has never heard of.
//!
//! An empty decoder starts at the WAL's first `Running` or `Epoch` record, and its confirmations cover
//! all before that. So the WAL always keeps one such record that is durable already.

use std::convert::Infallible;
use std::time::Duration;

use freshet_net::peer::Incarnation;
use freshet_types::Lsn;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::node::Node;

/// Heartbeats are confirmed many times as often.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Copies {
    /// The decoders that are known to hold this epoch's fence.
    counted: watch::Sender<Vec<Incarnation>>,
    /// The start of the newest durable `Running` record.
    last_running: Mutex<Lsn>,
    /// When a confirmation last made something durable.
    advanced_at: Mutex<Option<Instant>>,
    /// The latest moment at which, as a confirmation has since shown, there was no later primary.
    pub sole_at: Mutex<Option<Instant>>,
}

impl Copies {
    pub fn count(&self, decoders: Vec<Incarnation>) {
        self.counted.send_replace(decoders);
    }

    pub fn counts(&self, decoder: Incarnation) -> bool {
        self.counted.borrow().contains(&decoder)
    }

    /// Waits until the decoder counts, or a whole round of fencing has shown that it is not one of those
    /// that may. The round that is under way may have begun before the decoder did.
    pub async fn decided(&self, decoder: Incarnation) {
        let mut counted = self.counted.subscribe();
        for _ in 0..2 {
            if !counted.borrow_and_update().contains(&decoder) {
                counted.changed().await.expect("we keep the sender");
            }
        }
    }

    pub fn note_durable_running(&self, start: Lsn) {
        *self.last_running.lock() = start;
    }
}

/// A counted decoder has the log through here, except for early changes of the large transactions that
/// committed at `except`. It cannot make one of those durable, nor anything after it. That does not go for
/// an earlier epoch's, whose client has gone: no replica could be filled to vouch for it.
pub fn confirm(node: &Node, through: Lsn, except: &[Lsn], wakers: &freshet_env::WorkerPool) {
    let settled = node.durable.get().max(node.epoch.first());
    let short_of = except.iter().filter(|&&commit| commit > settled).map(|commit| Lsn(commit.0 - 1));
    let confirmed = short_of.fold(through.min(*node.synced.borrow()), Lsn::min);
    if confirmed > node.durable.get() {
        node.durable.advance_with(confirmed, wakers);
        *node.copies.advanced_at.lock() = Some(Instant::now());
    }
}

/// The WAL after here may yet be needed for a second copy.
pub fn needed_after(node: &Node) -> Lsn {
    match (node.options.two_copies, node.is_established()) {
        (false, _) => Lsn::MAX,
        // Recovery puts the whole WAL in the store, even a tail that no decoder has yet.
        (true, false) => Lsn::ZERO,
        (true, true) => node.epoch.first().max(*node.copies.last_running.lock()),
    }
}

/// Whether the log has been waiting for its second copy for so long that people should be told.
pub fn are_overdue(node: &Node) -> bool {
    let advanced_at = *node.copies.advanced_at.lock();
    advanced_at.is_some_and(|at| at.elapsed() > OVERDUE_AFTER) && node.durable.get() < *node.synced.borrow()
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
