//! Threads for sessions. A thread of its own answers a session soonest, but costs many times what all the rest of a
//! connection does. So the first few hundred have one, and those that come later share a pool. From either, a
//! short-running session [migrates](super::migration) to a few threads that are kept for such.
//!
//! A session waits for locks, the log and its client only by `.await`, so one in a pool can delay another by
//! computing or by reading the disk, but never keep it out.

use std::sync::Arc;

use freshet_env::{Env, Priority, Tasks};
use freshet_sql::memory::Memory;
use freshet_types::Fault;
use futures::future::BoxFuture;
use tokio::sync::Semaphore;

use super::migration::run_migrating;
use super::pool::Pool;

const SHARED_THREADS_MIN: usize = 8;
/// Few enough to stay awake, and so warm.
const SHORT_RUNNING_THREADS_MIN: usize = 4;
const CORES_FOR_A_SHORT_RUNNING_THREAD: usize = 4;

pub struct Scheduler {
    own: Arc<dyn Tasks>,
    own_places: Arc<Semaphore>,
    shared: Pool,
    short_running: Arc<Pool>,
    memory: Arc<Memory>,
}

impl Scheduler {
    /// `env`, with its tasks started as sessions.
    pub fn within(env: &Env, memory: Arc<Memory>, cores: usize, threads_max: usize) -> Result<Env, Fault> {
        let pool = |name, threads| {
            Pool::start(name, threads)
                .map_err(|cause| Fault::Setup(format!("cannot start threads for sessions: {cause}")))
        };
        let scheduler = Scheduler {
            own: env.tasks.clone(),
            own_places: Arc::new(Semaphore::new(memory.threads_max().min(threads_max))),
            shared: pool("session-shared", cores.max(SHARED_THREADS_MIN))?,
            short_running: pool(
                "session-short",
                (cores / CORES_FOR_A_SHORT_RUNNING_THREAD).max(SHORT_RUNNING_THREADS_MIN),
            )?
            .into(),
            memory,
        };
        Ok(Env { tasks: Arc::new(scheduler), ..env.clone() })
    }
}

impl Tasks for Scheduler {
    fn start(&self, name: &str, priority: Priority, work: BoxFuture<'static, ()>) {
        let work = run_migrating(work, self.short_running.clone());
        match self.own_places.clone().try_acquire_owned().ok().zip(self.memory.for_thread()) {
            Some(paid) => {
                let work = async move {
                    work.await;
                    drop(paid);
                };
                self.own.start(name, priority, Box::pin(work));
            }
            None => drop(self.shared.spawn(work)),
        }
    }

    fn halt(&self, fault: Fault) {
        self.own.halt(fault);
    }
}
