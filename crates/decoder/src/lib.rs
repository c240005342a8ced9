//! The decoder reads the primary's log once, for every replica, and sorts it into a stream:
//!
//! ```text
//!          ┌─ small commits, beginnings and ends ───────────────→ commit log ─→ commit lanes
//!   WAL ───┤
//!          └─ runs and cuts ─→ reorder buffer ─→ sealers ───────→ spools ─────→ bulk lanes
//! ```
//!
//! All that it holds can be read again from the primary. So when its files are damaged, or too old
//! for the primary's log to continue, it empties them and refills itself. When its disk is full it
//! closes them, opens them again as after a crash, and reads on once there is room.
//!
//! It is also the second copy of each commit, and has a say in who the primary is: see [`gate`].

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod admission;
mod decoding;
mod followers;
mod gate;
mod partial;
mod reorder_buffer;
mod sealers;
mod sorter;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use freshet_log::env::{Listener, Priority, Task};
use freshet_log::{Env, LogOptions};
use freshet_stream::peer::{
    self, Broken, FULL_DISK_PAUSE, Fence, Link, Message, RETRY_PAUSE, Request, Service, Standing,
};
use freshet_stream::{Stream, StreamOptions, Trouble, lanes, seed};
use freshet_types::status::{Holdup, NOTABLE_LAG_SECONDS, NodeStatus, Role};
use freshet_types::{DatabaseId, Fault, Lsn};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::admission::Admission;
use crate::decoding::Decoding;
pub use crate::followers::Followers;
use crate::gate::Gate;
use crate::partial::PartialSpools;
pub use crate::sorter::Sorter;

#[derive(Clone)]
pub struct DecoderOptions {
    pub data: PathBuf,
    /// The first primary's peer address. After a promotion, the fence names another.
    pub source: String,
    pub memory_bytes: u64,
    pub retain_bytes: u64,
    /// A transaction's buffered changes are sealed once they reach this size, uncompressed,
    pub chunk_bytes: u64,
    /// or this age.
    pub chunk_age: Duration,
    pub log: LogOptions,
    /// Answers [`Request::Bulletins`].
    pub gossip: Option<Arc<dyn Service>>,
}

impl DecoderOptions {
    pub fn new(data: PathBuf, source: String) -> DecoderOptions {
        DecoderOptions {
            data,
            source,
            memory_bytes: 256_000_000,
            retain_bytes: 1_000_000_000,
            chunk_bytes: 1 << 20,
            chunk_age: Duration::from_millis(200),
            log: LogOptions::default(),
            gossip: None,
        }
    }
}

pub struct Decoder {
    node: Arc<Node>,
    peers: Task,
    runner: Task,
}

struct Node {
    env: Env,
    options: DecoderOptions,
    /// Outlives a refill, so that a decoder never changes database by itself.
    database: Mutex<Option<DatabaseId>>,
    stream: Mutex<Option<Stream>>,
    gate: Gate,
    admission: Admission,
    followers: Followers,
    started_at: Instant,
    buffered_bytes: Arc<AtomicU64>,
    refills: AtomicU64,
    trouble: Trouble,
    stopping: CancellationToken,
}

impl Decoder {
    pub fn start(env: &Env, options: DecoderOptions, peers: Box<dyn Listener>) -> Result<Decoder, Fault> {
        let node = Arc::new(Node {
            env: env.clone(),
            gate: Gate::open(env, &options.data)?,
            admission: Admission::default(),
            followers: Followers::default(),
            started_at: Instant::now(),
            options,
            database: Mutex::default(),
            stream: Mutex::default(),
            buffered_bytes: Arc::default(),
            refills: AtomicU64::new(0),
            trouble: Trouble::default(),
            stopping: CancellationToken::new(),
        });
        let runner = env.spawn("decoder", Priority::Normal, node.clone().run());
        Ok(Decoder { peers: peer::serve(env, peers, node.clone()), runner, node })
    }

    pub fn status(&self) -> NodeStatus {
        let Node { options, stream, trouble, .. } = &*self.node;
        let stream = stream.lock().clone();
        let mut status = stream.as_ref().map(|stream| stream.status(Lsn::MAX, |xid| xid.0)).unwrap_or_default();
        status.role = Role::Decoder;
        status.position = stream.as_ref().map_or(Lsn::ZERO, |stream| *stream.watch_released().borrow());
        let full = self.node.env.room.check().err().map(|full| full.to_string());
        status.cause = full.or(trouble.latest()).or(stream.is_none().then(|| "starting".into()));
        status.cause = status.cause.or(self.node.admission.obstacle());
        status.ready = status.cause.is_none();
        let is_behind = status.ready && status.lag_seconds > Some(NOTABLE_LAG_SECONDS);
        status.holdup = is_behind.then_some(Holdup::Arrival);
        status.upstream = Some(self.node.source());
        status.memory.budget_bytes = options.memory_bytes;
        status.memory.buffered_bytes = self.node.buffered_bytes.load(Relaxed);
        status.totals.refills = self.node.refills.load(Relaxed);
        status
    }

    pub async fn stop(mut self) -> Result<(), Fault> {
        self.peers.stop().await;
        self.node.stopping.cancel();
        self.runner.join().await;
        Ok(())
    }
}

impl Node {
    async fn run(self: Arc<Self>) -> Result<(), Fault> {
        let dir = self.options.data.join("stream");
        loop {
            let reason = match self.run_stream().await {
                Broken::TooOld(why) => format!("the primary at {} cannot continue: {why}", self.source()),
                Broken::Local(Fault::Refused(why)) if self.gate.fence().is_some() => why,
                // A primary that fences nobody cannot know that it has lost nothing.
                Broken::Local(Fault::Refused(why)) => {
                    self.trouble.alarm(format!("{why}; restore the primary's folder, or empty this one to follow it"));
                    self.unless_stopping(tokio::time::sleep(RETRY_PAUSE)).await?;
                    continue;
                }
                Broken::Local(fault @ (Fault::Damaged { .. } | Fault::Inconsistent(_))) => fault.to_string(),
                Broken::Local(fault) if fault.is_full_disk() => {
                    self.trouble.report_full_disk(&fault);
                    self.unless_stopping(tokio::time::sleep(FULL_DISK_PAUSE)).await?;
                    continue;
                }
                Broken::Local(fault) => return Err(fault),
                Broken::Peer(why) => {
                    self.report(&why);
                    self.unless_stopping(tokio::time::sleep(self.env.jittered(RETRY_PAUSE))).await?;
                    continue;
                }
            };
            self.trouble.alarm(format!("refilling from the primary, because {reason}"));
            self.refills.fetch_add(1, Relaxed);
            Stream::destroy(&self.env, &dir)?;
            self.unless_stopping(tokio::time::sleep(RETRY_PAUSE)).await?;
        }
    }

    /// Decodes into the stream on disk, or into a new one, for as long as that stream is good.
    async fn run_stream(&self) -> Broken {
        let (stream, resume) = match self.unless_stopping(self.open_or_begin()).await {
            Ok(Ok(opened)) => opened,
            Ok(Err(broken)) => return broken,
            Err(stopping) => return stopping.into(),
        };
        let admission = self.admission.seek(self, &stream);
        *self.stream.lock() = Some(stream.clone());

        let partial = Arc::new(PartialSpools::of(&stream));
        let sorter = Sorter::start(&self.env, &self.options, stream.clone(), resume, self.buffered_bytes.clone());
        let mut decoding = Decoding { stream: stream.clone(), sorter, partial: partial.clone() };
        let vouching = async {
            tokio::join!(admission, partial.find_voucher(&self.env, &self.followers));
            std::future::pending().await
        };
        let following = async {
            loop {
                self.env.room.wait().await;
                let fence = self.gate.fence();
                match decoding.follow(&self.env, &self.source_under(&fence), fence, &self.gate, &self.trouble).await {
                    Broken::Peer(why) => self.report(&why),
                    other => return other,
                }
                tokio::time::sleep(self.env.jittered(RETRY_PAUSE)).await;
            }
        };
        let mut ended = tokio::select! {
            biased;
            () = stream.failed() => Fault::Stopping.into(),
            ended = self.unless_stopping(following) => ended.unwrap_or_else(Broken::from),
            never = vouching => never,
        };
        // At once, so that the other tasks' failures, which follow from this one, do not take its place.
        if let Broken::Local(fault) = &mut ended {
            stream.fail(std::mem::replace(fault, Fault::Stopping));
        }
        *self.stream.lock() = None;
        decoding.sorter.stop().await;
        stream.close().map_or(ended, Broken::from)
    }

    async fn open_or_begin(&self) -> Result<(Stream, Lsn), Broken> {
        let DecoderOptions { data, retain_bytes, log, .. } = &self.options;
        let (dir, options) = (data.join("stream"), StreamOptions { retain_bytes: *retain_bytes, log: *log });
        if let Some((stream, resume)) = Stream::open(&self.env, &dir, options)? {
            *self.database.lock() = Some(stream.database());
            self.gate.found(stream.received()).await;
            return Ok((stream, resume));
        }
        self.gate.found(Lsn::ZERO).await;
        let (known, fence) = (*self.database.lock(), self.gate.fence());
        let (database, point) = decoding::find_start(&self.env, &self.source_under(&fence), known).await?;
        let pass = self.gate.enter(&fence).await?;
        let stream = Stream::create(&self.env, &dir, options, database, &point)?;
        *self.database.lock() = Some(database);
        pass.leave(point.applied);
        Ok((stream, point.applied))
    }

    fn source(&self) -> String {
        self.source_under(&self.gate.fence())
    }

    fn source_under(&self, fence: &Option<Fence>) -> String {
        fence.as_ref().and_then(|fence| fence.owner.address()).unwrap_or(&self.options.source).clone()
    }

    async fn unless_stopping<T>(&self, work: impl Future<Output = T>) -> Result<T, Fault> {
        self.stopping.run_until_cancelled(work).await.ok_or(Fault::Stopping)
    }

    fn report(&self, why: &str) {
        self.trouble.report(format!("waiting for the primary at {}: {why}", self.source()));
    }
}

#[async_trait]
impl Service for Node {
    fn database(&self) -> Option<DatabaseId> {
        *self.database.lock()
    }

    fn notice(&self, request: &Request) {
        if let Request::Commits { after: received, follower } | Request::Watch { received, follower } = request {
            self.followers.note(follower, *received);
        }
    }

    async fn answer(&self, request: Request, link: &mut Link) -> Result<(), Broken> {
        let stream = || self.stream.lock().clone().ok_or_else(|| Broken::Peer("it is refilling".into()));
        let source = &self.source();
        match request {
            Request::Commits { after, .. } => lanes::send_commits(&stream()?, after, link).await,
            Request::Spools(holdings) => lanes::send_spools(&stream()?, holdings, link).await,
            Request::Seed => seed::relay(&self.env, source, stream()?.database(), request, link).await,
            Request::Salvage => {
                let replica = self.followers.next().ok_or_else(|| Broken::Peer("no replica follows it".into()))?;
                seed::relay(&self.env, &replica, stream()?.database(), request, link).await
            }
            Request::Fence(offered) => {
                let ((fence, position), incarnation) = (self.gate.offer(offered).await?, self.gate.incarnation);
                let (age, witness) = (self.started_at.elapsed(), self.followers.furthest());
                let standing = Standing { incarnation, fence, database: self.database(), position, age, witness };
                link.sender.send(&Message::Standing(standing)).await
            }
            Request::Promote { .. } => Err(Broken::Peer("it is a decoder; --replica must name a replica".into())),
            Request::Position { hops } => {
                let position = peer::ask_position(&self.env, source, stream()?.database(), hops).await?;
                link.sender.send(&Message::Position(position)).await
            }
            Request::Bulletins => peer::refer(&self.options.gossip, request, link).await,
            Request::Watch { received, follower } => {
                let pulse = || {
                    // For as long as its watch stands, the follower holds at least what it said.
                    self.followers.note(&follower, received);
                    stream().ok().map(|stream| stream.pulse())
                };
                lanes::send_pulses(link, pulse).await
            }
            Request::Vouch(_) => Err(Broken::Peer("it is a decoder".into())),
            Request::Verify => Err(Broken::Peer("it is a decoder, and holds no rows".into())),
            Request::Wal(_) | Request::Admission(_) => {
                Err(Broken::Peer("it is a decoder; --source must name the primary".into()))
            }
        }
    }
}
