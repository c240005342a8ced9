//! Sealers write evicted records to their spools, on threads of their own, so that the commit lane
//! never waits for a spool's disk unless that transaction is committing. What they write is what
//! followers read: a change reaches the decoder's disk once.
//!
//! One transaction always goes to the same sealer, which keeps its chunks in order.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_env::{Env, Priority, Task};
use freshet_stream::{Spool, Stream};
use freshet_types::{Fault, FrameBuilder, Located, Lsn, Progress, Xid};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use crate::reorder_buffer::Evicted;

const SEALERS: u64 = 4;
const JOBS_QUEUED_MAX: usize = 1024;
/// A commit waits for its spool's sync, so a spool is never left with more than this to sync.
const UNSYNCED_BYTES_MAX: u64 = 4 << 20;

enum Job {
    Seal(Evicted, OwnedSemaphorePermit),
    Finish(Xid, Progress, oneshot::Sender<()>),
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
    queues: Vec<mpsc::Sender<Job>>,
    memory: Arc<Semaphore>,
    memory_bytes: u32,
    pub unsealed: Unsealed,
}

impl Sealers {
    pub fn start(env: &Env, stream: &Stream, memory_bytes: u64) -> (Sealers, Vec<Task>) {
        let (memory_bytes, unsealed) = (memory_bytes.try_into().unwrap_or(u32::MAX), Unsealed::default());
        let start_one = |_| {
            let (queue, jobs) = mpsc::channel(JOBS_QUEUED_MAX);
            let work = seal_all(stream.clone(), jobs, unsealed.clone());
            (queue, env.spawn("sealer", Priority::Normal, stream.clone().supervise(work)))
        };
        let (queues, tasks) = (0..SEALERS).map(start_one).unzip();
        (Sealers { queues, memory: Arc::new(Semaphore::new(memory_bytes as usize)), memory_bytes, unsealed }, tasks)
    }

    /// Waits only if the queues have used up their memory.
    pub async fn seal(&self, evicted: Evicted) -> Result<(), Fault> {
        let cost = evicted.memory_bytes.min(self.memory_bytes.into()) as u32;
        let permit = self.memory.clone().acquire_many_owned(cost).await.expect("the semaphore is never closed");
        self.unsealed.0.lock().insert(evicted.first);
        self.send(evicted.xid, Job::Seal(evicted, permit)).await
    }

    /// The answer comes once the spool is whole, matches the primary's checksum, and is synced.
    pub async fn finish(&self, xid: Xid, last: Progress) -> Result<oneshot::Receiver<()>, Fault> {
        let (done, answer) = oneshot::channel();
        self.send(xid, Job::Finish(xid, last, done)).await.map(|()| answer)
    }

    async fn send(&self, xid: Xid, job: Job) -> Result<(), Fault> {
        self.queues[(xid.0.0 % SEALERS) as usize].send(job).await.map_err(|_| Fault::Stopping)
    }
}

async fn seal_all(stream: Stream, mut jobs: mpsc::Receiver<Job>, unsealed: Unsealed) -> Result<(), Fault> {
    while let Some(job) = jobs.recv().await {
        match job {
            Job::Seal(evicted, _memory) => {
                if let Some(spool) = stream.spool(evicted.xid) {
                    seal(&stream, &spool, &evicted.records)?;
                }
                unsealed.0.lock().remove(&evicted.first);
            }
            Job::Finish(xid, last, done) => {
                let spool = stream.spool(xid).filter(|spool| spool.progress() == last);
                let mismatch = || Fault::Inconsistent(format!("the spool of {xid} does not match its commit"));
                stream.sync_spool(&*spool.ok_or_else(mismatch)?)?;
                let _ = done.send(());
            }
        }
    }
    Ok(())
}

fn seal(stream: &Stream, spool: &Spool, records: &[Located]) -> Result<(), Fault> {
    // After a restart, the log is read again from before what some spools hold.
    let held = spool.progress().through;
    let mut chunk = FrameBuilder::new(held);
    records.iter().filter(|located| located.start >= held).for_each(|located| chunk.place(located));
    stream.append_chunk(spool, chunk.finish())?;
    if spool.unsynced_bytes() > UNSYNCED_BYTES_MAX {
        stream.sync_spool(spool)?;
    }
    Ok(())
}
