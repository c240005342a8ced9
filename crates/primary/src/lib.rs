//! The primary: transactions, locks and the write-ahead log, over the store that replicas use too.
//!
//! ```text
//! small:  session ─ Commit ─────────────→ WAL ─ sync ─→ applier ─→ store, snapshot moves
//! large:  session ─ batch ─→ stager: pack ─→ WAL ─ sync ─→ applier ─→ stager: stage ─→ store
//! ```
//!
//! Invariant: `store's files <= applied <= durable <= synced <= end of the WAL`, where *durable* means on
//! one disk or on [two](copies). Nothing reaches the store or a client before the WAL that it rests on is
//! durable. Locks do not wait for that: a small commit frees them once it has its place in the log, and
//! leaves its rows in the [overlay](locks::rows) for the next locker, whose replies are held back instead.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod applier;
mod budget;
mod catalog;
mod copies;
mod footprints;
mod key_changes;
mod large;
mod locks;
mod node;
mod pace;
mod peers;
mod permits;
mod recovery;
mod row_id;
mod stager;
mod staging_job;
mod status;
mod transaction;
mod wal;
mod watermark;
mod write_set;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use freshet_env::{Env, Priority, Task};
use freshet_log::{Log, LogHandle, LogOptions};
use freshet_net::peer::Incarnation;
use freshet_store::{EngineKind, Handover, Store};
use freshet_types::database::{Database, Isolation, Transaction};
use freshet_types::{DatabaseId, Epoch, Fault, Lsn, SqlError, SqlResult, SqlState};
pub use pace::DecoderLink;
use parking_lot::Mutex;
pub use recovery::Recovered;
use tokio::sync::mpsc;

use crate::node::Node;
use crate::transaction::OpenTransaction;

/// How long a primary that is stopping waits for a decoder to confirm its last commits.
const PARTING_WAIT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct PrimaryOptions {
    pub data: PathBuf,
    /// Make a new database if `data` holds none.
    pub init: bool,
    /// A commit is durable only once a decoder has confirmed it too.
    pub two_copies: bool,
    /// For the store and for transactions' changes together.
    pub memory_bytes: u64,
    /// The WAL is trimmed to this size, unless recovery or a second copy would need more.
    pub retain_bytes: u64,
    pub engine: EngineKind,
    /// A transaction with this many bytes of changes is large, and is logged in runs of this size.
    pub large_bytes: u64,
    pub log: LogOptions,
}

impl PrimaryOptions {
    pub fn new(data: impl Into<PathBuf>) -> PrimaryOptions {
        PrimaryOptions {
            data: data.into(),
            init: false,
            two_copies: false,
            memory_bytes: 768 << 20,
            retain_bytes: 4 << 30,
            engine: EngineKind::Rocks,
            large_bytes: 256 << 10,
            log: LogOptions::default(),
        }
    }
}

/// A running primary. Its tasks end when the last clone is dropped.
#[derive(Clone)]
pub struct Primary {
    node: Arc<Node>,
    tasks: Arc<Mutex<Vec<Task>>>,
}

impl Primary {
    /// A primary that stands alone, and asks no decoder. Returns once the database is recovered.
    pub async fn start(env: &Env, options: PrimaryOptions) -> Result<Primary, Fault> {
        let recovered = Recovered::open(env, &options).await?.map_or_else(|| Recovered::create(env, &options), Ok)?;
        let epoch = Epoch::after(recovered.position());
        recovered.begin(options, epoch)
    }

    fn run(env: &Env, options: PrimaryOptions, epoch: Epoch, log: Log, handover: Handover) -> Result<Primary, Fault> {
        // What an earlier run left is only wasted space, so failing to remove it is no reason to stop.
        let _ = env.disk.remove_dir(&options.data.join(peers::BASE_BACKUPS));
        let (to_stage, jobs) = mpsc::unbounded_channel();
        let node = Arc::new(Node::new(env, options, epoch, log.handle(), handover, to_stage)?);
        let (synced, to_apply) = mpsc::channel(applier::GROUPS_QUEUED_MAX);
        let watched = node.store.clone();
        let tasks = vec![
            env.spawn("wal", Priority::Normal, wal::write_groups(node.running(), log, synced)),
            env.spawn("applier", Priority::Normal, applier::apply_groups(node.running(), to_apply)),
            env.spawn("stager", Priority::Normal, stager::stage_batches(node.running(), jobs)),
            env.spawn("wal-recycler", Priority::Bulk, wal::recycle(node.running())),
            env.spawn("store-watch", Priority::Normal, async move { Err(watched.damaged().await) }),
        ];
        Ok(Primary { node, tasks: Arc::new(Mutex::new(tasks)) })
    }

    /// Refuses new commits, finishes those in the log, and flushes the store so that the next start
    /// has nothing to replay. Open transactions are lost.
    pub async fn stop(&self) -> Result<(), Fault> {
        let (node, end) = (&self.node, self.node.wal.close());
        if !node.options.two_copies || tokio::time::timeout(PARTING_WAIT, node.durable.reached(end)).await.is_ok() {
            node.applied.reached(end).await?;
        }
        self.stop_tasks().await;
        self.node.store.flush().or_else(Fault::unless_full_disk)
    }

    /// Stops at once. Returns the store, and the stretch of the log that never became durable.
    pub async fn resign(&self) -> (Handover, Range<Lsn>) {
        self.stop_tasks().await;
        let node = &self.node;
        let handover = Handover { database: node.database, dir: node.store_dir.clone(), store: node.store.clone() };
        (handover, node.durable.get().max(node.epoch.first())..node.wal.close())
    }

    /// Returns once it has stopped or resigned.
    pub async fn halted(&self) {
        self.node.halted.cancelled().await;
    }

    async fn stop_tasks(&self) {
        let tasks = std::mem::take(&mut *self.tasks.lock());
        for task in tasks {
            task.stop().await;
        }
    }

    /// These decoders hold the epoch's fence, so their confirmations count.
    pub fn count_as_copies(&self, decoders: Vec<Incarnation>) {
        self.node.copies.count(decoders);
    }

    /// The end of its log, beyond which no follower of this history can be.
    pub fn logged(&self) -> Lsn {
        self.node.wal.end()
    }

    pub fn epoch(&self) -> Epoch {
        self.node.epoch
    }

    pub fn database(&self) -> DatabaseId {
        self.node.database
    }

    pub fn store(&self) -> &Store {
        &self.node.store
    }

    /// Its end may not be synced yet.
    pub fn wal(&self) -> LogHandle {
        self.node.log.clone()
    }

    pub fn decoder_link(&self) -> DecoderLink {
        self.node.pace.link()
    }
}

#[async_trait]
impl Database for Primary {
    fn begin(&self, isolation: Isolation) -> SqlResult<Box<dyn Transaction>> {
        if self.node.durable.is_closed() {
            return Err(Fault::Stopping.into());
        }
        if !self.node.is_established() {
            return Err(SqlError::new(SqlState::CANNOT_CONNECT_NOW, "the primary is waiting for a decoder")
                .with_hint("Try again shortly. `freshet status` shows its progress."));
        }
        Ok(Box::new(OpenTransaction::new(self.node.clone(), isolation)))
    }

    fn is_replica(&self) -> bool {
        false
    }

    fn position(&self) -> Lsn {
        self.node.durable.get()
    }

    async fn durable(&self, lsn: Lsn) -> SqlResult<()> {
        Ok(self.node.durable.reached(lsn).await?)
    }

    async fn await_fresh(&self, bound: Duration) -> SqlResult<()> {
        if self.node.copies.sole_at.lock().is_some_and(|at| at.elapsed() <= bound) {
            return Ok(());
        }
        self.confirm().await.map(drop).map_err(|why| {
            SqlError::new(SqlState::CANNOT_CONNECT_NOW, "this primary may be staler than max_staleness allows")
                .with_detail(format!("Another node may have been promoted: {why}."))
                .with_hint("Try again shortly, or use another node. `freshet status` shows which is the primary.")
        })
    }
}
