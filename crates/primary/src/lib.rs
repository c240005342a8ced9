//! The primary: transactions, locks and the write-ahead log, over the store that replicas use too.
//!
//! ```text
//! small:  session ─ Commit ─────────────→ WAL ─ sync ─→ applier ─→ store, snapshot moves
//! large:  session ─ batch ─→ stager: pack ─→ WAL ─ sync ─→ applier ─→ stager: stage ─→ store
//! ```
//!
//! Invariant: `store's files <= applied <= durable <= end of the WAL`. Nothing reaches the store, a
//! decoder or a client before the WAL that it rests on is durable. Locks do not wait for that: a
//! small commit frees them once it has its place in the log, and leaves its rows in the
//! [overlay](locks::rows) for the next locker, whose replies are held back instead.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod applier;
mod budget;
mod catalog;
mod crew;
mod footprints;
mod large;
mod locks;
mod node;
mod pace;
mod peers;
mod recovery;
mod stager;
mod transaction;
mod turns;
mod wal;
mod watermark;

use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use freshet_log::env::{Priority, Task};
use freshet_log::{Env, LogHandle, LogOptions};
use freshet_store::{EngineKind, Store};
use freshet_types::database::{Database, Isolation, Transaction};
use freshet_types::status::{DiskStatus, MemoryStatus, NodeStatus, Role};
use freshet_types::{DatabaseId, Fault, Lsn, SqlResult};
pub use pace::DecoderLink;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};

use crate::node::Node;
use crate::transaction::OpenTransaction;

#[derive(Clone, Debug)]
pub struct PrimaryOptions {
    pub data: PathBuf,
    /// Make a new database if `data` holds none.
    pub init: bool,
    /// For the store and for transactions' changes together.
    pub memory_bytes: u64,
    /// The WAL is trimmed to this size, unless recovery would need more.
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
    /// Returns once the database is recovered.
    pub async fn start(env: &Env, options: PrimaryOptions) -> Result<Primary, Fault> {
        let (database, log, store) = recovery::recover_when_room(env, &options).await?;
        let (to_stage, jobs) = mpsc::unbounded_channel();
        let node = Arc::new(Node::new(env, options, database, log.handle(), store, to_stage)?);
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
        self.node.applied.reached(self.node.wal.close()).await?;
        let tasks = std::mem::take(&mut *self.tasks.lock());
        for task in tasks {
            task.stop().await;
        }
        self.node.store.flush().or_else(Fault::unless_full_disk)
    }

    pub fn status(&self) -> NodeStatus {
        let node = &self.node;
        let (store, ready) = (node.store.status(), !node.halted.is_cancelled());
        let full = node.env.room.check().err().map(|full| full.to_string());
        let causes = [
            (!ready, "the node is stopping"),
            (store.throttled, "large transactions are waiting for compaction"),
            (node.pace.is_holding(node.wal.end()), "large transactions are waiting for a decoder"),
        ];
        NodeStatus {
            role: Role::Primary,
            database: Some(node.database.to_string()),
            ready,
            cause: full.or(causes.into_iter().find_map(|(holds, cause)| holds.then(|| cause.to_owned()))),
            position: node.durable.get(),
            followers: node.pace.links(),
            memory: MemoryStatus { budget_bytes: node.options.memory_bytes, ..Default::default() },
            disk: DiskStatus {
                retain_bytes: node.options.retain_bytes,
                log_bytes: node.log.bytes(),
                store_bytes: store.disk_bytes,
                ..Default::default()
            },
            lock_waits: locks::deadlock::count_blocked(node),
            open_transactions: node.large.status(),
            totals: node.wal.totals(),
            ..Default::default()
        }
    }

    pub fn database(&self) -> DatabaseId {
        self.node.database
    }

    pub fn store(&self) -> &Store {
        &self.node.store
    }

    /// Read it no further than [`Primary::watch_durable`] says.
    pub fn wal(&self) -> LogHandle {
        self.node.log.clone()
    }

    pub fn watch_durable(&self) -> watch::Receiver<Lsn> {
        self.node.durable_feed.subscribe()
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
}
