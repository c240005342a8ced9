//! How nodes talk to each other. A connection carries one [`Request`] and its answer. Only after a
//! [`Request::Position`] may another follow.

mod link;
mod message;
mod partner;
mod payload;
mod positions;
mod server;
mod stripes;

use std::time::Duration;

use freshet_env::{Connection, Env};
use freshet_types::comparison::Verdict;
use freshet_types::{DatabaseId, Fault, TableId, Tip};
pub use link::{Link, Receiver, Sender};
pub use message::{Message, Reach, Refusal, Request, WalReader};
pub use partner::{PartnerReply, PartnerRequest};
pub use payload::{Border, Holdings, Manifest, ProgressReport, RouteId, Sum, Summed, VoterReport, Vouch};
pub use positions::{PositionAsker, Question};
pub use server::{Service, refer, serve};

/// How often a side with nothing to say shows that it is there.
pub const PING_INTERVAL: Duration = Duration::from_millis(250);
/// How long a peer may be silent before it counts as gone.
pub const SILENCE_MAX: Duration = Duration::from_secs(10);
/// How long a peer that owes an answer, heartbeats or pings may be silent before we hang up.
pub const STALE_AFTER: Duration = Duration::from_millis(1500);
/// The pause between attempts to reach a peer.
pub const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// The pause before a follower that found its disk full opens its stream again.
pub const FULL_DISK_PAUSE: Duration = Duration::from_secs(1);

/// Why an exchange with a peer ended.
#[derive(Debug, thiserror::Error)]
pub enum Broken {
    /// The link or the peer failed. Another attempt, or another peer, may do.
    #[error("{0}")]
    Peer(String),
    /// The peer no longer holds, or never held, what was asked for.
    #[error("{0}")]
    TooOld(String),
    /// The peer's log and ours are of different [histories](freshet_types::history).
    #[error("its log is of another history than this node's")]
    Forked,
    /// The same from the active decoder of PostgreSQL, which is on this timeline. Its word is final, unless a later one
    /// is known.
    #[error("the decoder has gone on without some of what this node holds")]
    Overruled(u32),
    /// Our own files failed.
    #[error(transparent)]
    Local(#[from] Fault),
}

impl Broken {
    /// Why a decoder of PostgreSQL has given no position.
    pub fn behind_the_source() -> Broken {
        Broken::Peer("it has not caught up with the source".into())
    }

    pub fn unexpected(message: &Message) -> Broken {
        Broken::Peer(format!(
            "the peer sent {} out of turn; check that both nodes run the same version",
            message.name()
        ))
    }
}

/// Connects and asks. `database` is ours, unless we have none yet; the peer's is returned.
pub async fn dial(
    env: &Env,
    address: &str,
    database: Option<DatabaseId>,
    request: Request,
) -> Result<(Link, DatabaseId), Broken> {
    welcomed(call(env, address, database, request).await?).await
}

/// As [`dial`], for an address that a node gives as its own. From here it may lead to another, which refuses.
pub async fn dial_process(
    env: &Env,
    (address, process_id): (&str, u64),
    database: Option<DatabaseId>,
    request: Request,
) -> Result<(Link, DatabaseId), Broken> {
    let mut link = Link::new(connect(env, address).await?);
    link.sender.queue(&Message::Addressee(process_id));
    link.sender.send(&Message::Hello { database, request }).await?;
    welcomed(link).await
}

async fn welcomed(mut link: Link) -> Result<(Link, DatabaseId), Broken> {
    match link.receiver.receive(STALE_AFTER).await? {
        Message::Welcome { database } => Ok((link, database)),
        other => Err(Broken::unexpected(&other)),
    }
}

/// Connects and asks, without waiting for a welcome.
pub async fn call(env: &Env, address: &str, database: Option<DatabaseId>, request: Request) -> Result<Link, Broken> {
    let connection = match request.is_striped() {
        true => stripes::connect_bundle(env, address).await?,
        false => connect(env, address).await?,
    };
    let mut link = Link::new(connection);
    link.sender.send(&Message::Hello { database, request }).await?;
    Ok(link)
}

async fn connect(env: &Env, address: &str) -> Result<Connection, Broken> {
    match tokio::time::timeout(STALE_AFTER, env.network.connect(address)).await {
        Ok(connection) => connection.map_err(|error| Broken::Peer(format!("cannot connect: {error}"))),
        Err(_) => Err(Broken::Peer("cannot connect: no answer".into())),
    }
}

/// What to do each time a decoder says that it has yet to catch up with the moment of a question.
pub enum WhileBehind<'a> {
    GiveUp,
    /// Call this, and go on waiting.
    Wait(&'a (dyn Fn() + Sync)),
    /// Tell the node whose question it is, and go on waiting for as long as that node does.
    Relay(&'a mut Sender),
}

/// [`PositionAsker::ask`], for a node that asks too seldom to keep a link.
pub async fn ask_position(
    env: &Env,
    address: &str,
    database: DatabaseId,
    tip: Tip,
    hops: u8,
    reach: Reach,
    while_behind: WhileBehind<'_>,
) -> Result<Tip, Broken> {
    PositionAsker::default().ask(env, address, Question { database, tip, hops, reach }, while_behind).await
}

/// Sends [`Request::Miscounts`], which may be passed on `hops` times.
pub async fn report_miscounts(
    env: &Env,
    address: &str,
    database: DatabaseId,
    tables: Vec<TableId>,
    hops: u8,
) -> Result<(), Broken> {
    tell_decoder(env, address, database, hops, |hops| Request::Miscounts { tables, hops }).await
}

/// Sends [`Request::Compared`], which may be passed on `hops` times.
pub async fn report_verdict(
    env: &Env,
    address: &str,
    database: DatabaseId,
    verdict: Verdict,
    hops: u8,
) -> Result<(), Broken> {
    tell_decoder(env, address, database, hops, |hops| Request::Compared { verdict, hops }).await
}

async fn tell_decoder(
    env: &Env,
    address: &str,
    database: DatabaseId,
    hops: u8,
    request: impl FnOnce(u8) -> Request,
) -> Result<(), Broken> {
    let hops = hops.checked_sub(1).ok_or_else(|| Broken::Peer("the upstreams form a loop with no decoder".into()))?;
    let (mut link, _) = dial(env, address, Some(database), request(hops)).await?;
    link.receiver.receive(2 * STALE_AFTER).await.map(drop)
}
