//! Decides when a store answers: from when it has caught up with the primary, until it finds that on another
//! history, hears that its stream [is withdrawn](crate::source_history), or has its rows disowned.
//!
//! Invariant: after each such doubt the store answers nothing, not even from its catalog, until it shows a position
//! that was asked for after the doubt.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshet_net::peer::{Broken, RETRY_PAUSE, Reach, WhileBehind};
use freshet_store::Store;
use freshet_stream::Stream;
use freshet_types::database::View;
use freshet_types::{Fault, Tip};
use tracing::info;

use crate::narrowed_copies;
use crate::node::Node;
use crate::upstreams::{self, HOPS_MAX};

/// Waits for a decoder that lags, and calls `note_lag` each time that it says so.
async fn ask_position(node: &Node, stream: &Stream, reach: Reach, note_lag: impl Fn() + Sync) -> Result<Tip, Broken> {
    upstreams::ask_position(node, stream.database(), stream.tip(), HOPS_MAX, reach, WhileBehind::Wait(&note_lag)).await
}

/// Asks the primary for the positions that `max_staleness` needs.
pub(crate) async fn sample_positions(node: Arc<Node>, stream: Stream, store: Store) -> Result<(), Fault> {
    let ask = || ask_position(&node, &stream, Reach::Primary, || node.staleness.note_lag());
    node.staleness.sample(&*node.env.clock, &store, ask).await
}

/// Keeps [`Parts::is_ready`](crate::node::Parts::is_ready) true of the store.
pub(crate) async fn track(node: Arc<Node>, stream: Stream, store: Store) -> Result<(), Fault> {
    let mut fork = stream.watch_fork();
    let tracking = async {
        loop {
            let withdrawal = node.source_history.next_withdrawal(&store);
            if node.source_history.is_withdrawn(store.tip()) {
                node.raise_doubt();
                // After a crash the store may pass through an old loss again, before it answers.
                if node.source_history.is_withdrawn(stream.tip()) {
                    warn_of_loss(&node);
                }
            }
            let (mut doubts, mut has_answered) = (node.doubts.subscribe(), node.parts.read().is_ready);
            let doubts_so_far = *doubts.borrow_and_update();
            tokio::select! {
                biased;
                _ = fork.wait_for(Option::is_some) => {}
                () = withdrawal => {}
                _ = doubts.changed() => {}
                never = become_ready(&node, &stream, &store, doubts_so_far, &mut has_answered) => match never {},
            }
            node.raise_doubt();
            if has_answered && fork.borrow().is_none() {
                warn_of_loss(&node);
            }
            let _ = fork.wait_for(Option::is_none).await;
        }
    };
    let ask = async |tip| {
        let answer =
            upstreams::ask_position(&node, stream.database(), tip, HOPS_MAX, Reach::Source, WhileBehind::GiveUp).await;
        if let Err(overruled @ Broken::Overruled(_)) = &answer {
            stream.fail(Fault::Diverged(overruled.to_string()));
            std::future::pending::<()>().await;
        }
        answer
    };
    tokio::select! {
        biased;
        ended = tracking => ended,
        never = stream.detect_forks(&ask) => match never {},
        failed = node.keep_when_withdrawn(&store) => failed,
        failed = node.keep_halted_tables(&store) => failed,
        never = narrowed_copies::tend(&node, &store) => match never {},
    }
}

fn warn_of_loss(node: &Node) {
    node.trouble.alarm("the source may have lost commits that this replica holds; see the decoder".into());
}

async fn become_ready(node: &Node, stream: &Stream, store: &Store, doubts: u64, has_answered: &mut bool) -> Infallible {
    let (target, asked) = loop {
        let (asked, withdrawal) = (node.env.clock.moment(), node.source_history.standing_withdrawal());
        if let Ok(target) = ask_position(node, stream, Reach::NamedPrimary, || ()).await {
            let _ = store.watch_applied().wait_for(|&applied| applied >= target.lsn).await;
            if store.has_applied(target) && node.source_history.admit(target, withdrawal) {
                break (target, asked);
            }
        }
        tokio::time::sleep(node.env.jittered(RETRY_PAUSE)).await;
    };
    // A base backup alone may reach the target, and would then be all that the replica ever showed.
    let _ = node.has_upstream.subscribe().wait_for(|&has_one| has_one).await;
    // Readers may be held far behind what has been applied, even at the empty store that a fresh copy has filled since.
    let mut applied = store.watch_applied();
    let is_target_shown = || node.parts.read().newest_shown().is_some_and(|shown| shown.lsn() >= target.lsn);
    while !is_target_shown() && applied.changed().await.is_ok() {}
    node.vouch_by_position(target, asked);
    {
        let mut parts = node.parts.write();
        if *node.doubts.borrow() == doubts {
            parts.note_ready();
            node.has_met_full_disk.store(false, Relaxed);
            *has_answered = true;
        }
    }
    info!(at = %target.lsn, "caught up with the primary; answering queries");
    std::future::pending().await
}
