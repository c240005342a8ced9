//! A few tasks to which one task hands work that it has no time for, or that may block on the disk.
//!
//! Each worker has a bounded queue of its own, and runs its jobs in order. The workers are tasks of an [`Env`], so the
//! simulator runs them like any other; that is why this is not a library's thread pool.

use std::sync::atomic::{AtomicUsize, Ordering};

use freshet_types::Fault;
use tokio::sync::{mpsc, oneshot};

use crate::Env;
use crate::tasks::{Priority, Task};

const JOBS_QUEUED_MAX: usize = 1024;

type Job = Box<dyn FnOnce() + Send>;

pub struct WorkerPool {
    queues: Vec<mpsc::Sender<Job>>,
    submitted: AtomicUsize,
}

impl WorkerPool {
    pub const WORKERS: usize = 4;

    /// The workers run for as long as their tasks are kept. Jobs that are still queued then are dropped.
    pub fn start(env: &Env, name: &str, priority: Priority) -> (WorkerPool, Vec<Task>) {
        WorkerPool::with_workers(env, name, priority, WorkerPool::WORKERS)
    }

    pub fn with_workers(env: &Env, name: &str, priority: Priority, workers: usize) -> (WorkerPool, Vec<Task>) {
        let start_worker = |_| {
            let (queue, mut jobs) = mpsc::channel::<Job>(JOBS_QUEUED_MAX);
            let work = async move {
                while let Some(job) = jobs.recv().await {
                    job();
                }
                Ok(())
            };
            (queue, env.spawn(name, priority, work))
        };
        let (queues, tasks) = (0..workers).map(start_worker).unzip();
        (WorkerPool { queues, submitted: AtomicUsize::new(0) }, tasks)
    }

    /// Never waits: if the next worker cannot take the job, the caller runs it.
    pub fn submit(&self, job: impl FnOnce() + Send + 'static) {
        let queue = &self.queues[self.submitted.fetch_add(1, Ordering::Relaxed) % self.queues.len()];
        if let Err(refused) = queue.try_send(Box::new(job)) {
            refused.into_inner()();
        }
    }

    /// Jobs with the same key run one after another, in this order. Waits while their worker's queue is full.
    pub async fn submit_in_order(&self, key: u64, job: impl FnOnce() + Send + 'static) -> Result<(), Fault> {
        let queue = &self.queues[(key % self.queues.len() as u64) as usize];
        queue.send(Box::new(job)).await.map_err(|_| Fault::Stopping)
    }

    /// Submits the job at once, and returns its outcome to be awaited.
    pub fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T, Fault> + Send + 'static,
    ) -> impl Future<Output = Result<T, Fault>> {
        let (done, outcome) = oneshot::channel();
        self.submit(move || drop(done.send(job())));
        async { outcome.await.unwrap_or(Err(Fault::Stopping)) }
    }

    /// Does `work` on all the items, in shares of at least `share_min`. The caller takes one share itself, so a few
    /// items wake no worker.
    pub async fn run_shared<T: Send + 'static>(
        &self,
        items: Vec<T>,
        share_min: usize,
        work: impl Fn(&[T]) -> Result<(), Fault> + Clone + Send + 'static,
    ) -> Result<(), Fault> {
        let mut shares = self.shares(items, share_min);
        let (own, mut outcomes) = (shares.pop(), Vec::new());
        for share in shares {
            let work = work.clone();
            outcomes.push(self.run(move || work(&share)));
        }
        own.map_or(Ok(()), |share| work(&share))?;
        for outcome in outcomes {
            outcome.await?;
        }
        Ok(())
    }

    /// At most one share for each worker, and only the last has fewer than `share_min` items.
    pub fn shares<T>(&self, items: Vec<T>, share_min: usize) -> Vec<Vec<T>> {
        let (share, mut items) = (items.len().div_ceil(self.queues.len()).max(share_min), items.into_iter());
        (0..items.len().div_ceil(share)).map(|_| items.by_ref().take(share).collect()).collect()
    }
}
