//! Sealers write evicted records to their spools, on threads of their own, so that the commit lane
//! never waits for a spool's disk unless that transaction is committing. What they write is what
//! followers read: a change reaches the decoder's disk once.
//!
//! One transaction always goes to the same sealer, which keeps its chunks in order. A commit queues behind that sealer's
//! other work, so a sealer leaves syncs to the flushers, unless those cannot keep up.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use freshet_env::{Env, Priority, Task, WorkerPool};
use freshet_stream::{Spool, Stream};
use freshet_types::{Fault, Located, Lsn, Progress, Xid};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use crate::reorder_buffer::Evicted;

/// A commit may wait for its spool's sync, so one begins as soon as there is this much to sync. At twice as much, the sealer waits.
const UNFLUSHED_BYTES: u64 = 4 << 20;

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
    flushers: Arc<WorkerPool>,
    stream: Stream,
    memory: Arc<Semaphore>,
    memory_bytes: u32,
    /// No job runs after one has failed, since a later chunk would leave a gap in its spool.
    has_failed: Arc<AtomicBool>,
    pub unsealed: Unsealed,
}

impl Sealers {
    pub fn start(env: &Env, stream: &Stream, memory_bytes: u64) -> (Sealers, Vec<Task>) {
        let (pool, mut workers) = WorkerPool::start(env, "sealer", Priority::Normal);
        let (flushers, flushing) = WorkerPool::start(env, "flusher", Priority::Normal);
        workers.extend(flushing);
        let memory_bytes = memory_bytes.try_into().unwrap_or(u32::MAX);
        let memory = Arc::new(Semaphore::new(memory_bytes as usize));
        let (has_failed, unsealed) = Default::default();
        let (flushers, stream) = (Arc::new(flushers), stream.clone());
        (Sealers { pool, flushers, stream, memory, memory_bytes, has_failed, unsealed }, workers)
    }

    /// Waits only if the queues have used up their memory. Records that are far larger than all of it are written on return, so
    /// that no more are read meanwhile.
    pub async fn seal(&self, evicted: Evicted) -> Result<(), Fault> {
        let is_oversized = evicted.memory_bytes > 2 * u64::from(self.memory_bytes);
        let cost = evicted.memory_bytes.min(self.memory_bytes.into()) as u32;
        let permit = self.memory.clone().acquire_many_owned(cost).await.expect("the semaphore is never closed");
        let (xid, unsealed, flushers) = (evicted.xid, self.unsealed.clone(), self.flushers.clone());
        unsealed.0.lock().insert(evicted.first);
        let job = move |stream: &Stream| {
            let _memory = permit;
            if let Some(spool) = stream.spool(xid) {
                seal(stream, spool, &evicted.records, &flushers)?;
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

    /// The answer comes once the spool is whole, and matches the primary's checksum.
    pub async fn finish(&self, xid: Xid, last: Progress) -> Result<oneshot::Receiver<Arc<Spool>>, Fault> {
        let ((done, answer), flushers) = (oneshot::channel(), self.flushers.clone());
        let job = move |stream: &Stream| {
            let spool = stream.spool(xid).filter(|spool| spool.progress() == last);
            let mismatch = || Fault::Inconsistent(format!("the spool of {xid} does not match its commit"));
            let spool = spool.ok_or_else(mismatch)?;
            let _ = done.send(spool.clone());
            // A checkpoint would sync such spools one at a time, and might fall ever further behind.
            hand_to(&flushers, stream, move |stream| stream.sync_spool(&spool));
            Ok(())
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

fn seal(stream: &Stream, spool: Arc<Spool>, records: &[Located], flushers: &WorkerPool) -> Result<(), Fault> {
    let was_due = spool.unflushed_bytes() > UNFLUSHED_BYTES;
    stream.append_records(&spool, records)?;
    let unflushed_bytes = spool.unflushed_bytes();
    if unflushed_bytes > 2 * UNFLUSHED_BYTES {
        return spool.flush();
    }
    if unflushed_bytes > UNFLUSHED_BYTES && !was_due {
        hand_to(flushers, stream, move |_| spool.flush());
    }
    Ok(())
}

fn hand_to(flushers: &WorkerPool, stream: &Stream, sync: impl FnOnce(&Stream) -> Result<(), Fault> + Send + 'static) {
    let stream = stream.clone();
    flushers.submit(move || match sync(&stream) {
        // The spool has been discarded meanwhile, or another task has a fault of it to report.
        Ok(()) | Err(Fault::Stopping) => {}
        Err(fault) => stream.fail(fault),
    });
}
