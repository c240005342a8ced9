//! The primary: transactions, locks and the write-ahead log, over the store that replicas use too. It is one, three or
//! five [`Voter`]s, of which the leader runs a [`Primary`] and the others [replay](replay) what that logs.
//!
//! ```text
//! small:  session ─ Commit ─────────────→ WAL ─ quorum ─→ applier ─→ store, snapshot moves
//! large:  session ─ batch ─→ stager: pack ─→ WAL ─ quorum ─→ applier ─→ stager: stage ─→ store
//! ```
//!
//! Invariant: `store's files <= applied <= durable <= end of the WAL`, where *durable* means that a majority of the
//! voters has synced it. Nothing reaches the store or a client before the WAL that it rests on is
//! durable. Locks do not wait for that: a small commit frees them once it has its place in the log, and
//! leaves its rows in the [overlay](locks::rows) for the next locker, whose replies are held back instead.
//! A lock [carries its last holder's commit](transaction::rows), even if that left the row as it was.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod admission;
mod applier;
mod budget;
mod catalog;
mod directory;
mod footprints;
mod large;
mod locks;
mod node;
mod pace;
mod permits;
mod proposer;
mod replay;
pub mod restore;
mod row_id;
mod stager;
mod staging_job;
mod staging_wait;
mod status;
mod transaction;
mod voter;
mod wal;
mod watermark;
mod write_set;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
pub use directory::Directory;
use freshet_consensus::{Group, Leadership, Participation};
use freshet_env::{Env, Priority, Task};
use freshet_log::{LogHandle, LogOptions};
use freshet_net::peer::Service;
use freshet_store::{EngineKind, Store};
use freshet_types::database::{Database, Isolation, Transaction};
use freshet_types::{DatabaseId, Fault, Lsn, SqlError, SqlResult, SqlState};
use futures::future::BoxFuture;
pub use pace::PacedLink;
use parking_lot::Mutex;
pub use staging_wait::StagingWait;
use tokio::sync::mpsc;
pub use voter::Voter;

use crate::node::Node;
use crate::proposer::GroupCommit;
use crate::transaction::OpenTransaction;

#[derive(Clone)]
pub struct PrimaryOptions {
    pub data: PathBuf,
    /// Make a new database if every voter is empty.
    pub init: bool,
    /// Where to find the group, this voter included. With none it is alone, or finds the others by its log.
    pub voters: Vec<String>,
    /// The operator's word that the disk is the one that this voter last ran on.
    pub trust_disk: bool,
    /// It runs only for a [`restore`], and takes no write.
    pub is_restoring: bool,
    pub election_timeout: Duration,
    /// For the store and for transactions' changes together.
    pub memory_bytes: u64,
    /// The WAL is trimmed to this size, unless replay or another voter's base backup needs more.
    pub retain_bytes: u64,
    pub engine: EngineKind,
    /// A transaction with this many bytes of changes is large, and is logged in runs of this size.
    /// Runs smaller than the default grow once it has had a thousand.
    pub large_bytes: u64,
    pub staging_wait: Option<StagingWait>,
    pub log: LogOptions,
    /// Answers [`Request::StatusReports`](freshet_net::peer::Request::StatusReports).
    pub gossip: Option<Arc<dyn Service>>,
}

impl PrimaryOptions {
    pub fn new(data: impl Into<PathBuf>) -> PrimaryOptions {
        PrimaryOptions {
            data: data.into(),
            init: false,
            voters: Vec::new(),
            trust_disk: false,
            is_restoring: false,
            election_timeout: Duration::from_secs(1),
            memory_bytes: 768 << 20,
            retain_bytes: 4 << 30,
            engine: EngineKind::Rocks,
            large_bytes: budget::USUAL_BATCH_BYTES as u64,
            staging_wait: None,
            log: LogOptions::default(),
            gossip: None,
        }
    }
}

/// Takes writes, for one term.
#[derive(Clone)]
pub struct Primary {
    node: Arc<Node>,
    group: Group,
    tasks: Arc<Mutex<Vec<Task>>>,
    /// If it was started by itself. That voter ends when the last clone is dropped.
    own_voter: Arc<Mutex<Option<Voter>>>,
}

impl Primary {
    /// Starts a lone voter that no other node can reach. Returns once the database is recovered.
    pub async fn start(env: &Env, options: PrimaryOptions) -> Result<Primary, Fault> {
        let (voter, primary) = Voter::start_alone(env, options).await?;
        Ok(Primary { own_voter: Arc::new(Mutex::new(Some(voter))), ..primary })
    }

    /// Stops the voter that [`Primary::start`] started.
    pub async fn stop(&self) {
        let voter = self.own_voter.lock().take();
        if let Some(voter) = voter {
            voter.stop().await;
        }
    }

    /// The store must have applied the whole log.
    fn lead(
        env: &Env,
        options: &PrimaryOptions,
        database: DatabaseId,
        store: &Store,
        group: &Group,
        part: &Participation,
        leadership: &Leadership,
    ) -> Result<Primary, Fault> {
        let ((to_stage, jobs), (to_apply, groups)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let node = Arc::new(Node::new(env, options, database, store.clone(), part, leadership, to_stage)?);
        part.lead(leadership.term, Arc::new(GroupCommit::new(node.clone(), to_apply)));
        // The voter may be able to mend a fault, and halts the node if it is not.
        let spawn = |name, work: BoxFuture<'static, Result<(), Fault>>| {
            let group = group.clone();
            env.spawn(name, Priority::Normal, async move {
                match work.await {
                    Ok(()) | Err(Fault::Stopping) => {}
                    Err(fault) => group.fail(fault),
                }
                Ok(())
            })
        };
        let steered = node.running();
        let tasks = vec![
            spawn(
                "admission",
                Box::pin(
                    async move { steered.admission.run(&steered.store, &steered.durable, &steered.applied).await },
                ),
            ),
            spawn("heartbeat", Box::pin(proposer::log_heartbeats(node.running()))),
            spawn("applier", Box::pin(applier::apply_groups(node.running(), groups))),
            spawn("stager", Box::pin(stager::stage_batches(node.running(), jobs))),
        ];
        Ok(Primary { node, group: group.clone(), tasks: Arc::new(Mutex::new(tasks)), own_voter: Arc::default() })
    }

    /// Refuses new commits, and waits for those in the log.
    async fn finish_commits(&self) {
        let _ = self.node.applied.reached(self.node.wal.close()).await;
    }

    async fn stop_tasks(&self) {
        self.node.halt();
        loop {
            // One at a time, so that a call which is cancelled leaves the rest to the next.
            let Some(task) = self.tasks.lock().pop() else { return };
            task.stop().await;
        }
    }

    /// Where replay must take over, once the tasks have stopped.
    fn replay_from(&self) -> Lsn {
        self.node.wal.replay_from(self.node.store.applied())
    }

    pub fn term(&self) -> u64 {
        self.node.term
    }

    pub fn database(&self) -> DatabaseId {
        self.node.database
    }

    pub fn store(&self) -> &Store {
        &self.node.store
    }

    /// Its end may not be committed yet.
    pub fn wal(&self) -> LogHandle {
        self.node.log.clone()
    }

    pub fn decoder_link(&self) -> PacedLink {
        self.node.decoders.link()
    }

    /// Leaves positions unused, after a restore, or so that a simulated log can be gigabytes long.
    pub fn skip_positions(&self, bytes: u64) {
        self.node.wal.skip(bytes, self.node.env.clock.now());
    }
}

#[async_trait]
impl Database for Primary {
    fn begin(&self, isolation: Isolation) -> SqlResult<Box<dyn Transaction>> {
        self.node.check_running()?;
        Ok(Box::new(OpenTransaction::new(self.node.clone(), isolation)))
    }

    fn is_replica(&self) -> bool {
        false
    }

    fn position(&self) -> SqlResult<Lsn> {
        Ok(self.node.durable.get())
    }

    fn term_at(&self, lsn: Lsn) -> SqlResult<Option<u64>> {
        Ok(self.node.store.history().tip(lsn).term.map(|term| term.id))
    }

    fn check_has_used(&self, lsn: Lsn) -> SqlResult<()> {
        self.node.store.history().check_has_used(lsn)
    }

    async fn durable(&self, lsn: Lsn) -> SqlResult<()> {
        Ok(self.node.durable.reached(lsn).await?)
    }

    /// It asks a quorum, since the lease rests on clocks.
    async fn await_fresh(&self, _: Duration) -> SqlResult<()> {
        self.group.confirm().await.map_err(|why| {
            SqlError::new(SqlState::CANNOT_CONNECT_NOW, "this leader may be staler than max_staleness allows")
                .with_detail(format!("Another voter may have been elected: {why}."))
                .with_hint("Try again shortly, or use another node. `freshet status` shows which is the leader.")
        })?;
        Ok(self.node.await_lease().await?)
    }

    async fn ended(&self) {
        self.node.halted.cancelled().await;
    }
}
