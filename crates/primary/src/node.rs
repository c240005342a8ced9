//! What the sessions and tasks of one primary share.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use freshet_consensus::{Leadership, Lease, Participation};
use freshet_env::Env;
use freshet_log::LogHandle;
use freshet_store::Store;
use freshet_stream::Traces;
use freshet_types::{DatabaseId, Fault, Lsn};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use crate::PrimaryOptions;
use crate::admission::Admission;
use crate::budget::{self, Budget};
use crate::catalog::Catalog;
use crate::footprints::Stamps;
use crate::large::LargeTransactions;
use crate::locks::deadlock::{DeadlockDetector, WaitsFor};
use crate::locks::rows::Overlay;
use crate::locks::tables::TableLocks;
use crate::locks::{Locker, LockerId};
use crate::pace::{Pace, PacedLink};
use crate::staging_job::StagingJob;
use crate::staging_wait::StagingWait;
use crate::wal::Wal;
use crate::watermark::Watermark;

/// How far large transactions may be ahead of the fastest decoder,
const DECODER_LEAD_BYTES: u64 = 16 << 20;
/// and of the store of the follower that would take over.
const SUCCESSOR_LEAD_BYTES: u64 = 64 << 20;
const LEASE_POLL: Duration = Duration::from_millis(1);

pub struct Node {
    pub env: Env,
    pub database: DatabaseId,
    pub term: u64,
    pub lease: Arc<Lease>,

    pub wal: Wal,
    pub log: LogHandle,
    /// What a majority has synced in this term. It stays where it is once the term is over.
    pub durable: Watermark,
    pub traces: Traces,
    pub store: Store,
    /// Every record through here has had its effect on the store, except that runs are staged later.
    pub applied: Watermark,

    pub overlay: Overlay,
    /// Of the rows that small transactions have written,
    pub stamps: Stamps,
    /// of those that they have deleted or given another key,
    pub removals: Stamps,
    /// and of those that were freed with no new version, by what their holders had made or seen.
    pub handovers: Stamps,
    pub table_locks: TableLocks,
    pub waits_for: WaitsFor,
    pub catalog: Catalog,

    pub large: LargeTransactions,
    /// Bounded by [`Budget::admit`].
    pub to_stage: mpsc::UnboundedSender<StagingJob>,
    pub budget: Budget,
    pub admission: Admission,
    pub decoders: Pace,
    pub followers: Pace,
    /// The one link of `followers`.
    pub successor: PacedLink,
    pub staging_wait: Option<StagingWait>,

    /// What the status last found `durable` to be, and since when.
    pub durable_in_status: parking_lot::Mutex<(Lsn, tokio::time::Instant)>,
    pub halted: CancellationToken,
    /// The end of the term's first record, which no other term shares.
    started_at: Lsn,
    hidden_keys: AtomicU64,
    lockers: AtomicU64,
}

impl Node {
    /// The store must have applied the whole log.
    pub fn new(
        env: &Env,
        options: &PrimaryOptions,
        database: DatabaseId,
        store: Store,
        part: &Participation,
        leadership: &Leadership,
        to_stage: mpsc::UnboundedSender<StagingJob>,
    ) -> Result<Node, Fault> {
        let (end, followers) = (leadership.start, Pace::new(SUCCESSOR_LEAD_BYTES));
        Ok(Node {
            env: env.clone(),
            database,
            term: leadership.term,
            lease: leadership.lease.clone(),
            wal: Wal::new(end, part.has_work()),
            log: part.log().clone(),
            durable: Watermark::new(end),
            traces: Traces::new(env.clock.clone()),
            overlay: Overlay::new(budget::recent_bytes(options)),
            applied: Watermark::new(end),
            stamps: Stamps::default(),
            removals: Stamps::default(),
            handovers: Stamps::default(),
            table_locks: TableLocks::new(),
            waits_for: WaitsFor::default(),
            catalog: Catalog::load(&store.snapshot(), budget::definitions_bytes(options))?,
            store,
            large: LargeTransactions::default(),
            to_stage,
            budget: Budget::new(options),
            admission: Admission::new(),
            decoders: Pace::new(DECODER_LEAD_BYTES),
            successor: followers.link(),
            followers,
            staging_wait: options.staging_wait.clone(),
            durable_in_status: parking_lot::Mutex::new((Lsn::ZERO, tokio::time::Instant::now())),
            halted: CancellationToken::new(),
            started_at: end,
            hidden_keys: AtomicU64::new(0),
            lockers: AtomicU64::new(0),
        })
    }

    /// Waits until no other voter can be the leader, so that what the store shows is the latest.
    pub async fn await_lease(&self) -> Result<(), Fault> {
        while !self.lease.holds() {
            self.check_running()?;
            tokio::time::sleep(LEASE_POLL).await;
        }
        Ok(())
    }

    /// Fails everything that waits, now or later.
    pub fn halt(&self) {
        self.wal.close();
        self.durable.close();
        self.applied.close();
        self.halted.cancel();
    }

    /// For whoever reads the store. Once the tasks have ended, it has passed to replay.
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

impl Running {
    /// A hold that halts nothing when it is dropped.
    pub fn shared(&self) -> Arc<Node> {
        self.0.clone()
    }
}

impl Deref for Running {
    type Target = Node;

    fn deref(&self) -> &Node {
        &self.0
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.halt();
    }
}
