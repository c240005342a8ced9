//! A large transaction's side of the log: the batches that it has sent on their way, and where its
//! surviving changes landed.
//!
//! A savepoint counts bytes of changes, since it is taken before those have positions. Turning it
//! into a position takes 16 bytes for each run, and nothing for each savepoint.

use std::collections::VecDeque;
use std::sync::Arc;

use freshet_types::database::Savepoint;
use freshet_types::{Fault, Lsn};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::large::Large;
use crate::locks::Locker;
use crate::node::Node;
use crate::staging_job::{OrderedStep, Signal, StagingJob};
use crate::write_set::SharedBatch;

/// A replica that lacks no more than this many of a transaction's runs is not waited for.
const UNSTAGED_RUNS_MAX: usize = 256;

pub struct SentBatches {
    pub large: Arc<Large>,
    /// How many bytes of surviving changes have been sent.
    pub sent_bytes: u64,
    /// For each staged run: how many bytes of surviving changes come before it, and its start.
    runs: Vec<(u64, Lsn)>,
    /// The same for the batches that may still be under way.
    in_flight: VecDeque<(u64, oneshot::Receiver<Lsn>)>,
    last_logged: Option<Signal>,
    last_finished: Option<Signal>,
    /// The end of the last cut. Until it is applied, the store still shows what it voids.
    pub last_cut: Lsn,
}

impl SentBatches {
    pub fn begin(node: &Node, locker: &Arc<Locker>) -> Result<SentBatches, Fault> {
        Ok(SentBatches {
            large: node.large.insert(node.wal.begin()?, locker.clone()),
            sent_bytes: 0,
            runs: Vec::new(),
            in_flight: VecDeque::new(),
            last_logged: None,
            last_finished: None,
            last_cut: Lsn::ZERO,
        })
    }

    pub fn send(&mut self, node: &Node, batch: SharedBatch, room: Option<OwnedSemaphorePermit>) {
        let (finished, start) = oneshot::channel();
        self.in_flight.push_back((self.sent_bytes, start));
        self.sent_bytes += batch.read().bytes().len() as u64;
        let (to_log, to_finish) =
            (OrderedStep::after(&mut self.last_logged), OrderedStep::after(&mut self.last_finished));
        // If the node has halted, the job is dropped, and that is what the session hears.
        let _ = node.to_stage.send(StagingJob { large: self.large.clone(), batch, to_log, to_finish, finished, room });
    }

    /// Waits until at most `left` batches are under way.
    pub async fn drain_to(&mut self, left: usize) -> Result<(), Fault> {
        while self.in_flight.len() > left {
            let (before, start) = &mut self.in_flight[0];
            if start.is_terminated() {
                return Err(Fault::Stopping);
            }
            self.runs.push((*before, start.await.map_err(|_| Fault::Stopping)?));
            self.in_flight.pop_front();
        }
        Ok(())
    }

    /// Makes the [optional wait](crate::staging_wait) for replicas. No batch may be under way.
    pub async fn await_replicas(&self, node: &Node) {
        if let Some(wait) = &node.staging_wait
            && let Some(&(_, start)) = self.runs.iter().nth_back(UNSTAGED_RUNS_MAX)
        {
            node.halted.run_until_cancelled(wait.until_staged(self.large.xid, start)).await;
        }
    }

    /// Voids the changes since the savepoint, of which some have been sent and none is under way.
    pub fn cut(&mut self, node: &Node, savepoint: Savepoint) -> Result<(), Fault> {
        assert!(self.in_flight.is_empty() && savepoint.change_bytes < self.sent_bytes, "a cut voids staged changes");
        let kept = savepoint.change_bytes;
        let (before, start) = self.runs[self.runs.partition_point(|&(before, _)| before <= kept) - 1];
        self.last_cut = node.wal.cut(self.large.xid, start + (kept - before), savepoint.checksum)?;
        self.large.let_go(self.last_cut);
        self.runs.truncate(self.runs.partition_point(|&(before, _)| before < kept));
        self.large.status.lock().cut_bytes += self.sent_bytes - kept;
        self.sent_bytes = kept;
        Ok(())
    }
}
