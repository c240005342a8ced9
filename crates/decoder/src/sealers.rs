//! Sealers write evicted records to their spools, on threads of their own, so that the commit lane
//! never waits for a spool's disk unless that transaction is committing. What they write is what
//! followers read: a change reaches the decoder's disk once.
//!
//! One transaction always goes to the same sealer, which keeps its chunks in order.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use freshet_env::{Env, Priority, Task, WorkerPool};
use freshet_stream::{Spool, Stream};
use freshet_types::{Fault, Located, Lsn, Progress, Xid};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use crate::reorder_buffer::Evicted;

/// A commit may wait for its spool's sync, so a spool is never left with more than this to sync.
const UNSYNCED_BYTES_MAX: u64 = 4 << 20;

/// Whether a commit and its spool are synced before it is released.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    Beforehand,
    /// Enough if the source can give the same records again, at the same positions.
    Afterwards,
}

/// The first positions of the chunks that are queued.
#[derive(Clone, Default)]
pub(crate) struct Unsealed(Arc<Mutex<BTreeSet<Lsn>>>);

impl Unsealed {
    pub fn oldest(&self) -> Option<Lsn> {
        self.0.lock().first().copied()
    }
}

pub(crate) struct Sealers {
    pool: WorkerPool,
    stream: Stream,
    memory: Arc<Semaphore>,
    memory_bytes: u32,
    /// No job runs after one has failed, since a later chunk would leave a gap in its spool.
    has_failed: Arc<AtomicBool>,
    pub unsealed: Unsealed,
}

impl Sealers {
    pub fn start(env: &Env, stream: &Stream, memory_bytes: u64) -> (Sealers, Vec<Task>) {
        let (pool, workers) = WorkerPool::start(env, "sealer", Priority::Normal);
        let memory_bytes = memory_bytes.try_into().unwrap_or(u32::MAX);
        let memory = Arc::new(Semaphore::new(memory_bytes as usize));
        let (has_failed, unsealed) = Default::default();
        (Sealers { pool, stream: stream.clone(), memory, memory_bytes, has_failed, unsealed }, workers)
    }

    /// Waits only if the queues have used up their memory. Records that are far larger than all of it are written on return, so
    /// that no more are read meanwhile.
    pub async fn seal(&self, evicted: Evicted) -> Result<(), Fault> {
        let is_oversized = evicted.memory_bytes > 2 * u64::from(self.memory_bytes);
        let cost = evicted.memory_bytes.min(self.memory_bytes.into()) as u32;
        let permit = self.memory.clone().acquire_many_owned(cost).await.expect("the semaphore is never closed");
        let (xid, unsealed) = (evicted.xid, self.unsealed.clone());
        unsealed.0.lock().insert(evicted.first);
        let job = move |stream: &Stream| {
            let _memory = permit;
            if let Some(spool) = stream.spool(xid) {
                seal(stream, &spool, &evicted.records)?;
            }
            unsealed.0.lock().remove(&evicted.first);
            drop(evicted);
            Ok(())
        };
        self.submit(xid, job).await?;
        if is_oversized {
            drop(self.memory.acquire().await);
        }
        Ok(())
    }

    /// The answer comes once the spool is whole, matches the primary's checksum, and is as durable as it must be.
    pub async fn finish(
        &self,
        xid: Xid,
        last: Progress,
        durability: Durability,
    ) -> Result<oneshot::Receiver<()>, Fault> {
        let (done, answer) = oneshot::channel();
        let job = move |stream: &Stream| {
            let spool = stream.spool(xid).filter(|spool| spool.progress() == last);
            let mismatch = || Fault::Inconsistent(format!("the spool of {xid} does not match its commit"));
            let spool = spool.ok_or_else(mismatch)?;
            if durability == Durability::Beforehand {
                stream.sync_spool(&spool)?;
            }
            let _ = done.send(());
            stream.sync_spool(&spool)
        };
        self.submit(xid, job).await.map(|()| answer)
    }

    async fn submit(
        &self,
        xid: Xid,
        job: impl FnOnce(&Stream) -> Result<(), Fault> + Send + 'static,
    ) -> Result<(), Fault> {
        if self.has_failed.load(SeqCst) {
            return Err(Fault::Stopping);
        }
        let (stream, has_failed) = (self.stream.clone(), self.has_failed.clone());
        let supervised = move || {
            if !has_failed.load(SeqCst)
                && let Err(fault) = job(&stream)
            {
                stream.fail(fault);
                has_failed.store(true, SeqCst);
            }
        };
        self.pool.submit_in_order(xid.0.0, supervised).await
    }
}

fn seal(stream: &Stream, spool: &Spool, records: &[Located]) -> Result<(), Fault> {
    stream.append_records(spool, records)?;
    if spool.unsynced_bytes() > UNSYNCED_BYTES_MAX {
        stream.sync_spool(spool)?;
    }
    Ok(())
}
