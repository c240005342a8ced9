//! What a replica's tasks share, and how it looks to other replicas.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use freshet_log::Env;
use freshet_store::Store;
use freshet_stream::lanes::{Intake, Mark, Pulse};
use freshet_stream::peer::{Broken, Link, Message, PING_INTERVAL, Request, STALE_AFTER, Service};
use freshet_stream::{Stream, Trouble, lanes, seed, verify};
use freshet_types::status::SeedStatus;
use freshet_types::{DatabaseId, Lsn, Timestamp, Xid};
use parking_lot::{Mutex, RwLock};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::folder::Folder;
use crate::staleness::Staleness;
use crate::{ReplicaOptions, upstreams};

/// How long after copying a seed it still keeps a follower waiting for one.
const CATCHING_UP_MAX: Duration = Duration::from_secs(60);
/// However small `--retain` is, this much may wait to be applied, unless the whole node is smaller still.
const BACKLOG_BYTES_MIN: u64 = 64 << 20;

pub(crate) struct Node {
    pub env: Env,
    pub options: ReplicaOptions,
    pub folder: Folder,
    pub mark: Mark,
    /// The replicas through which it gets the stream, itself first.
    pub route: Mutex<Vec<Mark>>,
    /// Outlives a new seed, so that a replica never changes database by itself.
    pub database: Mutex<Option<DatabaseId>>,
    pub parts: RwLock<Parts>,
    pub activity: Mutex<Activity>,
    /// Of the commit log.
    pub unapplied_bytes: AtomicU64,
    /// When the snapshot last moved. The primary's heartbeats keep it moving.
    pub moved_at: Mutex<Instant>,
    pub staleness: Staleness,
    pub trouble: Trouble,
    pub stopping: CancellationToken,
}

#[derive(Clone, Default)]
pub(crate) struct Parts {
    pub stream: Option<Stream>,
    /// Missing while a seed is being copied.
    pub store: Option<Store>,
    /// The store has reached a position that the primary gave since it was opened.
    pub is_ready: bool,
}

/// Only for `status`.
#[derive(Clone, Default)]
pub(crate) struct Activity {
    pub upstream: Option<String>,
    pub seed: Option<SeedStatus>,
    pub seeds: u64,
    pub refills: u64,
    /// The last that was applied.
    pub heartbeat: Option<Timestamp>,
    /// The commit that the applier is waiting at, and where its spool ends.
    pub awaited: Option<(Xid, Lsn)>,
}

impl Node {
    pub fn new(env: &Env, options: ReplicaOptions) -> Node {
        let mark = Mark(env.random.next_u64());
        Node {
            env: env.clone(),
            folder: Folder::new(env, &options),
            mark,
            route: Mutex::new(vec![mark]),
            options,
            database: Mutex::default(),
            parts: RwLock::default(),
            activity: Mutex::default(),
            unapplied_bytes: AtomicU64::new(0),
            moved_at: Mutex::new(Instant::now()),
            staleness: Staleness::default(),
            trouble: Trouble::default(),
            stopping: CancellationToken::new(),
        }
    }

    /// The store, if it is fit to seed another. A stale one may be too old for any upstream to
    /// continue, and two replicas could then seed each other from it for ever.
    fn current_store(&self) -> Option<Store> {
        let parts = self.parts.read();
        parts.store.clone().filter(|_| parts.is_ready && self.moved_at.lock().elapsed() < STALE_AFTER)
    }

    /// Keeps a follower that asks for a seed waiting while we copy our own. It would else ask the next on
    /// its list, and each replica of a region would fetch a seed over the long link. But not while nobody
    /// feeds us: our upstream may be the one that asks.
    async fn await_own_seed(&self, link: &mut Link) -> Result<(), Broken> {
        let (mut copied_at, mut received, mut fed_at) = (None, Lsn::ZERO, Instant::now());
        loop {
            if self.activity.lock().seed.is_some() {
                copied_at = Some(Instant::now());
            }
            if self.current_store().is_some() || copied_at.is_none_or(|at| at.elapsed() > CATCHING_UP_MAX) {
                return Ok(());
            }
            if std::mem::replace(&mut received, self.stream()?.received()) < received || !self.has_room_for_commits() {
                fed_at = Instant::now();
            } else if fed_at.elapsed() > 2 * STALE_AFTER {
                return Ok(());
            }
            link.sender.send(&Message::Ping).await?;
            tokio::time::sleep(PING_INTERVAL).await;
        }
    }

    fn stream(&self) -> Result<Stream, Broken> {
        self.parts.read().stream.clone().ok_or_else(empty)
    }

    fn backlog_bytes_max(&self) -> u64 {
        self.options.retain_bytes.max(BACKLOG_BYTES_MIN.min(self.options.memory_bytes))
    }

    fn pulse(&self) -> Option<Pulse> {
        let pulse = self.stream().ok()?.pulse();
        Some(Pulse { route: self.route.lock().clone(), is_relaying: self.has_room_for_commits(), ..pulse })
    }
}

fn empty() -> Broken {
    Broken::Peer("it is still filling itself".into())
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

#[async_trait]
impl Service for Node {
    fn database(&self) -> Option<DatabaseId> {
        *self.database.lock()
    }

    async fn answer(&self, request: Request, link: &mut Link) -> Result<(), Broken> {
        let stream = self.stream()?;
        match request {
            Request::Commits { after, .. } => lanes::send_commits(&stream, after, link).await,
            Request::Spools(holdings) => lanes::send_spools(&stream, holdings, link).await,
            Request::Seed => {
                self.await_own_seed(link).await?;
                let store = self.current_store().ok_or_else(|| Broken::Peer("it is not up to date itself".into()))?;
                seed::send(&self.env, &self.folder.seeds(), link, move |into| store.checkpoint(into)).await?;
                // The receiver will refuse a damaged seed and ask again, so we had better know too.
                Ok(self.current_store().map(|store| store.snapshot()).map_or(Ok(()), |snapshot| snapshot.scrub())?)
            }
            Request::Salvage => {
                let store = self.parts.read().store.clone().ok_or_else(empty)?;
                seed::send(&self.env, &self.folder.seeds(), link, move |into| store.checkpoint(into)).await
            }
            Request::Position { hops } => {
                let position = upstreams::ask_position(self, stream.database(), hops).await?;
                link.sender.send(&Message::Position(position)).await
            }
            Request::Watch { .. } => lanes::send_pulses(link, || self.pulse()).await,
            Request::Vouch(origins) => {
                self.parts.read().store.as_ref().ok_or_else(empty)?;
                for (xid, through) in origins {
                    if !stream.vouches_for(xid, through)? {
                        return Err(Broken::Peer(format!("it lacks early changes of transaction {xid} too")));
                    }
                }
                link.sender.send(&Message::Ping).await
            }
            Request::Verify => {
                let vantage = self.parts.read().store.as_ref().map(Store::vantage).ok_or_else(empty)?;
                verify::answer(&self.env, link, vantage.earliest(), |at| vantage.snapshot_at(at)).await
            }
            Request::Wal(_) | Request::Admission(_) => {
                Err(Broken::Peer("it is a replica; --source must name the primary".into()))
            }
            Request::Fence(_) | Request::Promote { .. } | Request::Bulletins => {
                Err(Broken::Peer("it is a replica".into()))
            }
        }
    }
}
