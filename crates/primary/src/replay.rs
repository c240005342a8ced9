//! Carries committed entries from the WAL into the store. A follower does this all the time, and a voter that has just
//! started or been deposed does it to catch up: so there is no other recovery.
//!
//! The store says how far it goes for commits and for each open transaction, and replay skips what it holds already.
//! That may be more than the WAL holds, after a base backup. A term's first record aborts whatever was still open.
//!
//! Invariant: every run that starts before the published `replay_from` is staged.

use std::collections::{BTreeMap, VecDeque};

use freshet_consensus::Entry;
use freshet_env::{Env, Priority, Task, WorkerPool};
use freshet_log::{LogHandle, LogReader, Next};
use freshet_store::Store;
use freshet_types::{Fault, Located, Lsn, Progress, Record, Term, Xid};
use futures::FutureExt;
use tokio::sync::oneshot;

use crate::applier::{APPLIER_WORKERS, COMMITS_SHARED_MIN, apply_large};

const BATCH_BYTES: usize = 1 << 20;
const RUNS_IN_FLIGHT_MAX: usize = 2 * WorkerPool::WORKERS;
/// A longer one has a huge row, and waits until the others are staged.
const ORDINARY_RUN_BYTES_MAX: u32 = 3 << 20;
/// The leader holds a job back for its own compactions. Ours may be this many times as far behind before we wait.
const COMPACTION_SLACK: u64 = 2;

pub struct Replay {
    store: Store,
    reader: LogReader,
    /// The end of what has been read.
    position: Lsn,
    /// How far the store held the commits when replay began.
    applied: Lsn,
    /// How far each open transaction is staged, or being staged.
    open: BTreeMap<Xid, Progress>,
    /// In log order.
    staging: VecDeque<Staging>,
    commit_workers: WorkerPool,
    run_workers: WorkerPool,
    _workers: [Vec<Task>; 2],
}

struct Staging {
    start: Lsn,
    xid: Xid,
    progress: Progress,
    outcome: oneshot::Receiver<Result<(), Fault>>,
}

impl Replay {
    pub fn new(env: &Env, store: &Store, wal: &LogHandle, from: Lsn) -> Result<Replay, Fault> {
        let (point, reader) = (store.recovery_point(), wal.reader(from)?.ok_or_else(trimmed)?);
        let (commit_workers, for_commits) =
            WorkerPool::with_workers(env, "applier-worker", Priority::Normal, APPLIER_WORKERS);
        let (run_workers, for_runs) = WorkerPool::start(env, "stager-worker", Priority::Bulk);
        Ok(Replay {
            store: store.clone(),
            reader,
            position: from,
            applied: point.applied,
            open: point.unfinished.into_iter().collect(),
            staging: VecDeque::new(),
            commit_workers,
            run_workers,
            _workers: [for_commits, for_runs],
        })
    }

    /// Replays some of what lies before `committed`. Returns false if nothing was left.
    pub async fn step(&mut self, committed: Lsn) -> Result<bool, Fault> {
        let (mut commits, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES {
            let frame = match self.reader.next(committed)? {
                Next::Frame(stored) => Entry::decode(&stored)?.frame,
                Next::CaughtUp => break,
                Next::Trimmed => return Err(trimmed()),
            };
            for located in frame.records()? {
                if self.prepare(&located).await? {
                    commits.extend(apply_large(&self.store, &[located])?);
                }
            }
            (self.position, bytes) = (frame.end, bytes + frame.payload.len());
        }
        if bytes > 0 {
            let store = self.store.clone();
            self.commit_workers.run_shared(commits, COMMITS_SHARED_MIN, move |share| store.apply(share)).await?;
            while self.finish_oldest_run().now_or_never().transpose()? == Some(true) {}
            self.publish()?;
        }
        Ok(bytes > 0)
    }

    pub fn position(&self) -> Lsn {
        self.position
    }

    /// Waits for the runs that are being staged.
    pub async fn finish(&mut self) -> Result<(), Fault> {
        while self.finish_oldest_run().await? {}
        self.publish()
    }

    fn publish(&self) -> Result<(), Fault> {
        self.store.publish(self.position, self.staging.front().map_or(self.position, |oldest| oldest.start))
    }

    /// Does what the leader's sessions and stager do for a record. Returns whether the applier's part remains.
    async fn prepare(&mut self, located: &Located) -> Result<bool, Fault> {
        let (start, through) = (located.start, located.end());
        let is_held = match located.record.spool() {
            Some(xid) => self.open.get(&xid).is_none_or(|staged| through <= staged.through),
            None => through <= self.applied,
        };
        if is_held {
            return Ok(false);
        }
        if let Record::Cut { xid, .. } | Record::StreamCommit { xid, .. } | Record::StreamAbort { xid } = located.record
        {
            while self.staging.iter().any(|staging| staging.xid == xid) {
                self.finish_oldest_run().await?;
            }
        }
        match &located.record {
            Record::Begin => drop(self.open.entry(Xid(start)).or_insert(Progress::none(Xid(start)))),
            &Record::Changes { xid, ref run } => {
                let progress = Progress { through, checksum: self.open[&xid].checksum + run.checksum };
                self.open.insert(xid, progress);
                let in_flight_max = if run.length > ORDINARY_RUN_BYTES_MAX { 1 } else { RUNS_IN_FLIGHT_MAX };
                while self.staging.len() >= in_flight_max {
                    self.finish_oldest_run().await?;
                }
                self.store.admit_bulk_with_slack(|| COMPACTION_SLACK).await;
                let (store, run, (done, outcome)) = (self.store.clone(), run.clone(), oneshot::channel());
                self.run_workers.submit(move || {
                    let _ = done.send(run.unpack().map_err(Fault::from).and_then(|it| store.stage(xid, start, &it)));
                });
                self.staging.push_back(Staging { start, xid, progress, outcome });
            }
            &Record::Cut { xid, checksum, .. } => drop(self.open.insert(xid, Progress { through, checksum })),
            &Record::StreamCommit { xid, last, .. } if self.open.remove(&xid) != Some(last) => {
                return Err(Fault::Inconsistent(format!("the WAL and the store disagree on transaction {xid}")));
            }
            Record::StreamAbort { xid } => drop(self.open.remove(xid)),
            &Record::Term { id, .. } => {
                while self.finish_oldest_run().await? {}
                self.store.begin_term(Term { start, id })?;
                let mut ended = self.open.extract_if(.., |&xid, _| located.rules_out(xid));
                ended.try_for_each(|(xid, _)| self.store.abort(xid, through))?;
            }
            _ => {}
        }
        Ok(true)
    }

    /// Returns false if there is none. It may be cancelled.
    async fn finish_oldest_run(&mut self) -> Result<bool, Fault> {
        let Some(oldest) = self.staging.front_mut() else { return Ok(false) };
        (&mut oldest.outcome).await.unwrap_or(Err(Fault::Stopping))?;
        self.store.mark_staged(oldest.xid, oldest.progress)?;
        Ok(self.staging.pop_front().is_some())
    }
}

fn trimmed() -> Fault {
    Fault::Inconsistent("the WAL no longer goes back to where the store needs it".into())
}
