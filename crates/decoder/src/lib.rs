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

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod decoding;
mod reorder_buffer;
mod sealers;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use freshet_log::env::{Listener, Priority, Task};
use freshet_log::{Env, LogOptions};
use freshet_stream::peer::{self, Broken, FULL_DISK_PAUSE, Link, Message, RETRY_PAUSE, Request, Service};
use freshet_stream::{Stream, StreamOptions, Trouble, lanes, seed};
use freshet_types::status::{NodeStatus, Role};
use freshet_types::{DatabaseId, Fault, Lsn};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::decoding::Decoding;

#[derive(Clone)]
pub struct DecoderOptions {
    pub data: PathBuf,
    /// The primary's peer address.
    pub source: String,
    pub memory_bytes: u64,
    pub retain_bytes: u64,
    /// A transaction's buffered changes are sealed once they reach this size, uncompressed,
    pub chunk_bytes: u64,
    /// or this age.
    pub chunk_age: Duration,
    pub log: LogOptions,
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
    buffered_bytes: Arc<AtomicU64>,
    refills: AtomicU64,
    trouble: Trouble,
    stopping: CancellationToken,
}

impl Decoder {
    pub fn start(env: &Env, options: DecoderOptions, peers: Box<dyn Listener>) -> Result<Decoder, Fault> {
        let node = Arc::new(Node {
            env: env.clone(),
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
        status.ready = status.cause.is_none();
        status.upstream = Some(options.source.clone());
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
                Broken::TooOld(why) => format!("the primary at {} cannot continue: {why}", self.options.source),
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
        *self.database.lock() = Some(stream.database());
        *self.stream.lock() = Some(stream.clone());

        let mut decoding =
            Decoding::start(&self.env, &self.options, stream.clone(), resume, self.buffered_bytes.clone());
        let following = async {
            loop {
                self.env.room.wait().await;
                match decoding.follow(&self.env, &self.options.source, &self.trouble).await {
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
        };
        // At once, so that the other tasks' failures, which follow from this one, do not take its place.
        if let Broken::Local(fault) = &mut ended {
            stream.fail(std::mem::replace(fault, Fault::Stopping));
        }
        *self.stream.lock() = None;
        decoding.stop().await;
        stream.close().map_or(ended, Broken::from)
    }

    async fn open_or_begin(&self) -> Result<(Stream, Lsn), Broken> {
        let DecoderOptions { data, source, retain_bytes, log, .. } = &self.options;
        let (dir, options) = (data.join("stream"), StreamOptions { retain_bytes: *retain_bytes, log: *log });
        if let Some(opened) = Stream::open(&self.env, &dir, options)? {
            return Ok(opened);
        }
        let known = *self.database.lock();
        let (database, point) = decoding::find_start(&self.env, source, known).await?;
        Ok((Stream::create(&self.env, &dir, options, database, &point)?, point.applied))
    }

    async fn unless_stopping<T>(&self, work: impl Future<Output = T>) -> Result<T, Fault> {
        self.stopping.run_until_cancelled(work).await.ok_or(Fault::Stopping)
    }

    fn report(&self, why: &str) {
        self.trouble.report(format!("waiting for the primary at {}: {why}", self.options.source));
    }
}

#[async_trait]
impl Service for Node {
    fn database(&self) -> Option<DatabaseId> {
        *self.database.lock()
    }

    async fn answer(&self, request: Request, link: &mut Link) -> Result<(), Broken> {
        let stream = self.stream.lock().clone().ok_or_else(|| Broken::Peer("it is refilling".into()))?;
        let source = &self.options.source;
        match request {
            Request::Commits { after } => lanes::send_commits(&stream, after, link).await,
            Request::Spools(holdings) => lanes::send_spools(&stream, holdings, link).await,
            Request::Seed => seed::relay(&self.env, source, stream.database(), link).await,
            Request::Position { hops } => {
                let position = peer::ask_position(&self.env, source, stream.database(), hops).await?;
                link.sender.send(&Message::Position(position)).await
            }
            Request::Verify => Err(Broken::Peer("it is a decoder, and holds no rows".into())),
            Request::Wal { .. } => Err(Broken::Peer("it is a decoder; --source must name the primary".into())),
        }
    }
}
