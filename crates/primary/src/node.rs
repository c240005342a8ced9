//! What the sessions and tasks of one primary share.

use std::ops::Deref;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use freshet_env::Env;
use freshet_log::LogHandle;
use freshet_store::{Handover, Store};
use freshet_types::{DatabaseId, Epoch, Fault, Lsn};
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;

use crate::PrimaryOptions;
use crate::budget::{self, Budget};
use crate::catalog::Catalog;
use crate::copies::Copies;
use crate::footprints::Stamps;
use crate::key_changes::KeyChanges;
use crate::large::LargeTransactions;
use crate::locks::deadlock::{DeadlockDetector, WaitsFor};
use crate::locks::rows::Overlay;
use crate::locks::tables::TableLocks;
use crate::locks::{Locker, LockerId};
use crate::pace::Pace;
use crate::staging_job::StagingJob;
use crate::wal::Wal;
use crate::watermark::Watermark;

pub struct Node {
    pub env: Env,
    pub options: PrimaryOptions,
    pub database: DatabaseId,
    pub epoch: Epoch,

    pub wal: Wal,
    pub log: LogHandle,
    /// The end of what is synced on this disk.
    pub synced: watch::Sender<Lsn>,
    /// With two copies it is zero until a decoder has confirmed something, and trails `synced`.
    pub durable: Watermark,
    pub copies: Copies,
    pub store_dir: PathBuf,
    pub store: Store,
    /// Every record through here has had its effect on the store, except that runs are staged later.
    pub applied: Watermark,

    pub overlay: Overlay,
    pub stamps: Stamps,
    pub table_locks: TableLocks,
    pub waits_for: WaitsFor,
    pub key_changes: KeyChanges,
    pub catalog: Catalog,

    pub large: LargeTransactions,
    /// Bounded by [`Budget::admit`].
    pub to_stage: mpsc::UnboundedSender<StagingJob>,
    pub budget: Budget,
    pub pace: Pace,

    pub halted: CancellationToken,
    /// The end of the WAL after recovery, which no other start shares.
    started_at: Lsn,
    hidden_keys: AtomicU64,
    lockers: AtomicU64,
}

impl Node {
    /// The store must have applied the whole log.
    pub fn new(
        env: &Env,
        options: PrimaryOptions,
        epoch: Epoch,
        log: LogHandle,
        Handover { database, dir: store_dir, store }: Handover,
        to_stage: mpsc::UnboundedSender<StagingJob>,
    ) -> Result<Node, Fault> {
        let end = log.end();
        Ok(Node {
            env: env.clone(),
            database,
            epoch,
            store_dir,
            wal: Wal::new(end),
            log,
            synced: watch::Sender::new(end),
            durable: Watermark::new(if options.two_copies { Lsn::ZERO } else { end }),
            copies: Copies::default(),
            overlay: Overlay::new(budget::recent_bytes(&options)),
            applied: Watermark::new(end),
            stamps: Stamps::default(),
            table_locks: TableLocks::new(),
            waits_for: WaitsFor::default(),
            key_changes: KeyChanges::default(),
            catalog: Catalog::load(&store.snapshot())?,
            store,
            large: LargeTransactions::default(),
            to_stage,
            budget: Budget::new(&options),
            options,
            pace: Pace::default(),
            halted: CancellationToken::new(),
            started_at: end,
            hidden_keys: AtomicU64::new(0),
            lockers: AtomicU64::new(0),
        })
    }

    /// Until its epoch's first record is durable, the store may show what the next primary will not have.
    pub fn is_established(&self) -> bool {
        self.durable.get() >= self.started_at
    }

    /// For whoever reads the store. Once the tasks have ended, it may have passed to a replica.
    pub fn check_running(&self) -> Result<(), Fault> {
        if self.applied.is_closed() { Err(Fault::Stopping) } else { Ok(()) }
    }

    pub fn deadlock_detector(&self) -> DeadlockDetector<'_> {
        DeadlockDetector {
            graph: &self.waits_for,
            rows: &self.overlay,
            tables: &self.table_locks,
            halted: &self.halted,
        }
    }

    pub fn new_locker(&self) -> Arc<Locker> {
        Arc::new(Locker::new(LockerId(self.lockers.fetch_add(1, Ordering::Relaxed))))
    }

    /// Above every key given before, in this life of the node or an earlier one.
    pub fn new_hidden_key(&self) -> Vec<u8> {
        [self.started_at.0.to_be_bytes(), self.hidden_keys.fetch_add(1, Ordering::Relaxed).to_be_bytes()].concat()
    }

    pub fn running(self: &Arc<Node>) -> Running {
        Running(self.clone())
    }
}

/// A task's hold on the node. The node cannot work without any of its tasks, so when one ends, for
/// whatever reason, everything that waits fails.
pub struct Running(Arc<Node>);

impl Deref for Running {
    type Target = Node;

    fn deref(&self) -> &Node {
        &self.0
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.wal.close();
        self.durable.close();
        self.applied.close();
        self.halted.cancel();
    }
}
