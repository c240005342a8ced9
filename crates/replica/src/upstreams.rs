//! Chooses whom to follow. Every need is put to the upstreams in order of preference, and one that
//! fails or goes silent is left for the next. The stream resumes by position, so a change costs
//! nothing but the new connections.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_store::Store;
use freshet_stream::Stream;
use freshet_stream::lanes::{self, Intake};
use freshet_stream::peer::{self, Broken, Message, RETRY_PAUSE, Request, SILENCE_MAX, STALE_AFTER};
use freshet_stream::seed::Incoming;
use freshet_types::{DatabaseId, Fault, Lsn};
use tokio::time::Instant;

use crate::node::Node;

/// The longest chain of nodes from a replica to the primary.
pub(crate) const HOPS_MAX: u8 = 8;
/// Rounds in which nobody served us and somebody said we were too far behind, before we believe it.
const ROUNDS_BEFORE_SEED: u32 = 5;
/// Unless all say so, we must also have gone unserved for this long. One that could serve us may be
/// restarting, and a seed costs far more than the wait.
const PATIENCE: Duration = Duration::from_secs(30);
/// An upstream that sends nothing for this long, a few heartbeats, may be one of our own followers.
const QUIET_MAX: Duration = Duration::from_millis(150);
/// However small `--retain` is, this much may wait to be applied, unless the whole node is smaller still.
const BACKLOG_BYTES_MIN: u64 = 64 << 20;

/// Follows for ever, unless the replica needs a new seed: that is reported as [`Fault::Refused`].
///
/// `seeder` is the upstream that has just given a seed. It is asked first, while it is sure to hold
/// what comes next; and until anyone has served us, its word is enough.
pub(crate) async fn follow(node: Arc<Node>, stream: Stream, mut seeder: Option<usize>) -> Result<(), Fault> {
    node.env.room.wait().await;
    let upstreams = &node.options.upstreams;
    let (mut first, mut refused_rounds, mut served_at) = (seeder.unwrap_or(0), 0, Instant::now());
    loop {
        let mut refusals = BTreeMap::new();
        for (index, address) in upstreams.iter().enumerate().skip(std::mem::take(&mut first)) {
            node.activity.lock().upstream = Some(address.clone());
            let (began, whole) = (Instant::now(), stream.holdings().whole);
            match lanes::follow(&stream, address, node.clone(), find_loop(&node, &stream)).await {
                Broken::Local(fault) => return Err(fault),
                Broken::TooOld(why) => {
                    drop(refusals.insert(index, format!("{address} cannot serve this replica: {why}")))
                }
                Broken::Peer(why) => node.trouble.report(format!("cannot follow {address}: {why}")),
            }
            if began.elapsed() > SILENCE_MAX || !refusals.contains_key(&index) && stream.holdings().whole > whole {
                (refusals, refused_rounds, served_at, seeder) = (BTreeMap::new(), 0, Instant::now(), None);
            }
        }
        refused_rounds = if refusals.is_empty() { 0 } else { refused_rounds + 1 };
        let is_hopeless = refusals.len() == upstreams.len()
            || seeder.is_some_and(|seeder| refusals.contains_key(&seeder))
            || served_at.elapsed() > PATIENCE;
        if let Some((_, why)) = refusals.pop_first().filter(|_| refused_rounds >= ROUNDS_BEFORE_SEED && is_hopeless) {
            return Err(Fault::Refused(why));
        }
        tokio::time::sleep(node.env.jittered(RETRY_PAUSE)).await;
    }
}

/// Ends once our upstream has nothing more to give and turns out to follow us, directly or not. Replicas
/// that list each other fall into such a loop when they lose their source.
async fn find_loop(node: &Node, stream: &Stream) -> Broken {
    loop {
        let received_bytes = stream.totals().received_bytes;
        let is_quiet = || stream.totals().received_bytes == received_bytes;
        tokio::time::sleep(QUIET_MAX).await;
        if is_quiet() && trace(node, stream.database(), node.mark, HOPS_MAX).await.is_ok() && is_quiet() {
            return Broken::Peer("it gets its own commits from this replica".into());
        }
    }
}

/// Succeeds if the replica with this mark is at most `hops` upstream of us.
pub(crate) async fn trace(node: &Node, database: DatabaseId, mark: u64, hops: u8) -> Result<(), Broken> {
    let hops = hops.checked_sub(1).ok_or_else(|| Broken::Peer("the chain of upstreams is too long".into()))?;
    let (mut link, _) = peer::dial(&node.env, &node.upstream(), Some(database), Request::Trace { mark, hops }).await?;
    match link.receiver.receive(STALE_AFTER).await? {
        Message::Ping => Ok(()),
        other => Err(Broken::unexpected(&other)),
    }
}

/// Returns the seed, and which upstream is sending it.
pub(crate) async fn request_seed(node: &Node) -> (Incoming, usize) {
    let request = if node.options.salvages { Request::Salvage } else { Request::Seed };
    loop {
        for (index, address) in node.options.upstreams.iter().enumerate() {
            let database = *node.database.lock();
            match Incoming::request(&node.env, address, database, request.clone()).await {
                Ok(incoming) => return (incoming, index),
                Err(broken) => node.trouble.report(format!("cannot get a seed from {address}: {broken}")),
            }
        }
        tokio::time::sleep(node.env.jittered(RETRY_PAUSE)).await;
    }
}

/// Asks only the upstream that we are following, so a question takes one path however the nodes are
/// linked.
pub(crate) async fn ask_position(node: &Node, database: DatabaseId, hops: u8) -> Result<Lsn, Broken> {
    peer::ask_position(&node.env, &node.upstream(), database, hops).await
}

impl Node {
    fn upstream(&self) -> String {
        self.activity.lock().upstream.clone().unwrap_or_else(|| self.options.upstreams[0].clone())
    }

    fn backlog_bytes_max(&self) -> u64 {
        self.options.retain_bytes.max(BACKLOG_BYTES_MIN.min(self.options.memory_bytes))
    }
}

impl Intake for Node {
    fn address(&self) -> String {
        self.options.address.clone()
    }

    fn on_commits(&self, bytes: u64) {
        self.unapplied_bytes.fetch_add(bytes, Relaxed);
        self.trouble.clear();
    }

    fn has_room_for_commits(&self) -> bool {
        self.unapplied_bytes.load(Relaxed) < self.backlog_bytes_max()
    }

    fn has_room_for_chunks(&self) -> bool {
        let parts = self.parts.read();
        let applied = parts.store.as_ref().map_or(Lsn::ZERO, Store::applied);
        parts.stream.as_ref().is_none_or(|stream| stream.spooled_backlog(applied) < self.backlog_bytes_max())
    }
}
