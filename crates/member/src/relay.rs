//! A replica that others follow may be promoted, and a primary has no stream to give them. So that
//! they are not stranded, it passes their lanes on to one of its decoders.

use std::sync::atomic::Ordering::Relaxed;

use freshet_net::peer;
use freshet_net::peer::{Broken, Link, Message, ProgressReport, Receiver, Request, SILENCE_MAX, Sender, Service};
use freshet_stream::lanes;
use freshet_types::database::Database;

use crate::node::Node;

/// A follower needs both of its lanes, so both go to the decoder whose turn it is. That one may be down,
/// or not go back far enough, so the turn passes on when a commit lane ends.
pub(crate) async fn lane(node: &Node, decoders: &[String], request: Request, link: &mut Link) -> Result<(), Broken> {
    let (turn, is_commits) = (node.relay_turn.load(Relaxed), matches!(request, Request::Commits { .. }));
    let ended = relay(node, &decoders[turn % decoders.len()], request, link).await;
    if is_commits {
        node.relay_turn.fetch_max(turn + 1, Relaxed);
    }
    ended
}

/// The lanes that it relays are as far as it is itself.
pub(crate) async fn reports(node: &Node, link: &mut Link) -> Result<(), Broken> {
    let report = |at| ProgressReport { commits: at, spools: at, ..ProgressReport::default() };
    lanes::send_progress_reports(link, || node.primary().map(|primary| report(primary.position())), drop).await
}

async fn relay(node: &Node, decoder: &str, request: Request, link: &mut Link) -> Result<(), Broken> {
    let changing = || Broken::Peer("it is changing its role".into());
    let primary = node.primary().ok_or_else(changing)?;
    // Without pings a commit lane ends, and the turn passes on, if its decoder has stopped hearing from us.
    let with_pings = !matches!(request, Request::Commits { .. });
    let (mut upstream, _) = peer::dial(&node.env, decoder, node.database(), request).await?;
    tokio::select! {
        biased;
        // As a replica it might come to follow the very node that it relays to.
        () = primary.halted() => Err(changing()),
        ended = pass_on(&mut upstream.receiver, &mut link.sender, with_pings) => ended,
        ended = pass_on(&mut link.receiver, &mut upstream.sender, true) => ended,
    }
}

async fn pass_on(from: &mut Receiver, to: &mut Sender, with_pings: bool) -> Result<(), Broken> {
    loop {
        match from.receive(SILENCE_MAX).await? {
            Message::Ping if !with_pings => {}
            message => to.send(&message).await?,
        }
    }
}
