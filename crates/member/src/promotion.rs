//! Both ends of `freshet promote`. It only gives a member a claim, later than any that the decoders
//! know, and reports on it. So a promotion that has begun goes on if the command, or the member, is
//! stopped; and asking again is harmless.

use std::time::Duration;

use freshet_env::Env;
use freshet_net::peer;
use freshet_net::peer::{Broken, Link, Message, Owner, Request, SILENCE_MAX, Service};
use freshet_types::database::Database;
use freshet_types::{Epoch, Lsn};

use crate::claim::Claim;
use crate::fencing;
use crate::node::Node;

const REPORT_PERIOD: Duration = Duration::from_millis(50);

/// Makes the member at `address` the primary, and returns a position that it has made durable as
/// such. `progress` is told, again and again, what the member is waiting for.
pub async fn promote(
    env: &Env,
    address: &str,
    decoders: Vec<String>,
    mut progress: impl FnMut(String),
) -> Result<Lsn, Broken> {
    let mut link = peer::call(env, address, None, Request::Promote { address: address.to_owned(), decoders }).await?;
    loop {
        match link.receiver.receive(SILENCE_MAX).await? {
            Message::Progress(cause) => progress(cause),
            Message::Position(lsn) => return Ok(lsn),
            other => return Err(Broken::unexpected(&other)),
        }
    }
}

pub(crate) async fn answer(node: &Node, address: String, decoders: Vec<String>, link: &mut Link) -> Result<(), Broken> {
    let claim = stake(node, address, decoders).await?;
    loop {
        if *node.claim.lock() != claim {
            return Err(Broken::Peer("another node has been promoted meanwhile".into()));
        }
        if let Some(primary) =
            node.primary().filter(|primary| claim.owner.iter().all(|it| primary.epoch() >= it.since()))
            && let Ok(position) = primary.confirm().await
        {
            return link.sender.send(&Message::Position(position)).await;
        }
        link.sender.send(&Message::Progress(node.status().cause.unwrap_or_default())).await?;
        tokio::time::sleep(REPORT_PERIOD).await;
    }
}

/// Changes nothing unless every decoder answers.
async fn stake(node: &Node, address: String, decoders: Vec<String>) -> Result<Claim, Broken> {
    if decoders.is_empty() {
        return Err(Broken::Peer("a promotion needs a decoder to fence".into()));
    }
    let answers = fencing::Calls::to(&node.env, &decoders).ask(Service::database(node), None).await;
    let standings: Vec<_> = answers.into_iter().collect::<Result<_, _>>().map_err(Broken::Peer)?;
    let latest = standings.iter().flat_map(|standing| &standing.fence).map(|fence| fence.owner.since()).max();
    // Decoders that were emptied know of no earlier promotion, but this node has applied its epoch.
    let since = fencing::next_epoch(&standings).max(Epoch::after(node.position()));

    let mut claim = node.claim.lock();
    let is_repeat = claim.decoders == decoders
        && claim.owner.as_ref().is_some_and(|it| it.address() == Some(&address) && Some(it.since()) >= latest);
    if !is_repeat {
        *claim = Claim { owner: Some(Owner::Promoted { since, address }), decoders };
    }
    Ok(claim.clone())
}
