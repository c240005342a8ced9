//! Accepts other nodes, checks that they belong to our database, and gives each a task.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use freshet_env::{Acceptor, Env, HandshakeQueue, Listener, Priority, Task};
use freshet_types::{DatabaseId, Tip};
use tokio::time::timeout;
use tracing::debug;

use super::positions::KEPT_FOR;
use super::stripes::Bundles;
use super::{Broken, Link, Message, Refusal, Request, SILENCE_MAX};

/// Connections at once. A follower uses a few, and about twenty across a long link.
const CONNECTIONS_MAX: usize = 512;
/// A flood must not keep a caller waiting until it gives up.
const HANDSHAKES: HandshakeQueue = HandshakeQueue { length_max: 128, wait_max: Duration::from_millis(500) };
/// For all of the first message, and a handshake before it.
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);

/// What a role offers to other nodes.
#[async_trait]
pub trait Service: Send + Sync + 'static {
    /// `None` until the node has heard from an upstream.
    fn database(&self) -> Option<DatabaseId>;

    /// Called for every request of our database, even one that will be refused because we are empty.
    fn notice(&self, _request: &Request) {}

    /// The same, for a request that shows how far its caller holds the log of that database.
    fn notice_tip(&self, _database: DatabaseId, _tip: Tip) {}

    /// Called after the welcome. An error is passed on to the peer, and ends only this connection.
    async fn answer(&self, request: Request, link: &mut Link) -> Result<(), Broken>;
}

/// Passes a request on to a service that the node may not have.
pub async fn refer(service: &Option<Arc<dyn Service>>, request: Request, link: &mut Link) -> Result<(), Broken> {
    service.as_ref().ok_or_else(|| Broken::Peer("it offers no such service".into()))?.answer(request, link).await
}

pub fn serve(env: &Env, listener: Box<dyn Listener>, service: Arc<dyn Service>) -> Task {
    let (mut peers, bundles) = (Acceptor::new(env, "peer", CONNECTIONS_MAX, HANDSHAKES), Arc::new(Bundles::default()));
    let (process_id, callers, port) = (env.process_id, env.callers, listener.address());
    let greet = move |connection, address: String| {
        let (service, bundles, mut link) = (service.clone(), bundles.clone(), Link::new(connection));
        let admitted = callers.admit(&port, &address);
        async move {
            if let Err(why) = admitted {
                // The deadline also bounds a caller that goes on sending.
                _ = timeout(HELLO_TIMEOUT, refuse(link, &address, Broken::Peer(why))).await;
                return None;
            }
            match timeout(HELLO_TIMEOUT, first_message(&mut link, process_id)).await.ok()? {
                Ok(hello) => return Some(attend(service, bundles, link, address, hello)),
                Err(broken) => refuse(link, &address, broken).await,
            }
            None
        }
    };
    env.spawn("peers", Priority::Normal, async move { peers.receive(listener, greet).await })
}

async fn first_message(link: &mut Link, process_id: u64) -> Result<Message, Broken> {
    match link.receiver.receive(SILENCE_MAX).await? {
        Message::Addressee(meant) if meant == process_id => link.receiver.receive(SILENCE_MAX).await,
        Message::Addressee(_) => Err(Broken::Peer(
            "another node answers at its peer address, or it has just restarted; \
             give it a --peer-listen that can be reached from here"
                .into(),
        )),
        message => Ok(message),
    }
}

async fn attend(service: Arc<dyn Service>, bundles: Arc<Bundles>, mut link: Link, address: String, mut hello: Message) {
    if let Message::Stripe(stripe) = hello {
        let Some(striped) = bundles.join(stripe, link.into_connection()).await else { return };
        link = Link::new(striped);
        hello = match link.receiver.receive(HELLO_TIMEOUT).await {
            Ok(hello) => hello,
            Err(broken) => return refuse(link, &address, broken).await,
        };
    }
    loop {
        let may_ask_again = matches!(hello, Message::Hello { request: Request::Position { .. }, .. });
        if let Err(broken) = converse(&*service, hello, &mut link, &address).await {
            return refuse(link, &address, broken).await;
        }
        if !may_ask_again {
            return;
        }
        let Ok(Ok(next)) = timeout(2 * KEPT_FOR, link.receiver.receive(SILENCE_MAX)).await else { return };
        hello = next;
    }
}

async fn converse(service: &dyn Service, hello: Message, link: &mut Link, from: &str) -> Result<(), Broken> {
    let (theirs, mut request) = match hello {
        Message::Hello { database, request } => (database, request),
        other => return Err(Broken::unexpected(&other)),
    };
    let ours = service.database();
    if let Some((ours, theirs)) = ours.zip(theirs).filter(|(ours, theirs)| ours != theirs) {
        return Err(Broken::Peer(format!(
            "it belongs to database {ours}, and this node to database {theirs}; \
             correct the address, or empty this node's directory to join that database"
        )));
    }
    if let Request::Commits { follower, .. } | Request::Watch { follower, .. } = &mut request {
        *follower = reachable(follower, from);
    }
    service.notice(&request);
    theirs.zip(request.tip()).into_iter().for_each(|(database, tip)| service.notice_tip(database, tip));
    if !request.is_call() {
        let database = ours.ok_or_else(|| Broken::Peer("it does not hold the database yet".into()))?;
        link.sender.send(&Message::Welcome { database }).await?;
    }
    service.answer(request, link).await
}

/// A peer that listens on all of its machine's addresses is reached at the one that it came from.
fn reachable(listening: &str, from: &str) -> String {
    match (listening.parse::<SocketAddr>(), from.parse::<SocketAddr>()) {
        (Ok(any), Ok(from)) if any.ip().is_unspecified() => SocketAddr::new(from.ip(), any.port()).to_string(),
        _ => listening.to_owned(),
    }
}

async fn refuse(mut link: Link, address: &str, broken: Broken) {
    debug!(%address, %broken, "a peer's connection has ended");
    let refusal = match broken {
        Broken::TooOld(why) => Refusal::TooOld(why),
        Broken::Forked => Refusal::Forked,
        Broken::Overruled(timeline) => Refusal::Overruled(timeline),
        other => Refusal::Other(other.to_string()),
    };
    if link.sender.send(&Message::Refused(refusal)).await.is_ok() {
        // Closing with unread input resets the connection, which could discard the refusal.
        let drain = async { while link.receiver.receive(SILENCE_MAX).await.is_ok() {} };
        let _ = timeout(SILENCE_MAX, drain).await;
    }
}
