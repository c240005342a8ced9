//! Threads for sessions. A thread of its own answers a session soonest, but costs many times what all the rest of a
//! connection does. So the first few hundred have one, and those that come later share a pool. From either, a
//! session that is brisk [commutes](super::commute) to a few threads that are kept for such.
//!
//! A session waits for locks, the log and its client only by `.await`, so one in a pool can delay another by
//! computing or by reading the disk, but never keep it out.
//!
//! Of a pool's idle threads only one watches the sockets and timers. When it leaves to take a turn, no other takes
//! its place unless something wakes it. So each pool is nudged, or one long turn would hold up all its sessions.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{io, thread};

use freshet_log::env::{Env, Priority, Tasks};
use freshet_types::Fault;
use futures::future::BoxFuture;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Semaphore;

use super::commute::commute;
use crate::memory::Memory;

/// Parsing and planning recurse. Only the pages that are touched cost memory.
const STACK_BYTES: usize = 8 << 20;
const SHARED_THREADS_MIN: usize = 8;
/// Few enough to stay awake, and so warm.
const BRISK_THREADS_MIN: usize = 4;
const CORES_FOR_A_BRISK_THREAD: usize = 4;
const NUDGE_PERIOD: Duration = Duration::from_millis(5);

pub struct Crowd {
    own: Arc<dyn Tasks>,
    own_places: Arc<Semaphore>,
    shared: Pool,
    brisk: Pool,
    memory: Arc<Memory>,
}

impl Crowd {
    /// `env`, with its tasks started as a crowd's.
    pub fn within(env: &Env, memory: Arc<Memory>, cores: usize, threads_max: usize) -> Result<Env, Fault> {
        let pool = |name, threads| {
            Pool::start(name, threads)
                .map_err(|cause| Fault::Setup(format!("cannot start threads for sessions: {cause}")))
        };
        let crowd = Crowd {
            own: env.tasks.clone(),
            own_places: Arc::new(Semaphore::new(memory.threads_max().min(threads_max))),
            shared: pool("session-shared", cores.max(SHARED_THREADS_MIN))?,
            brisk: pool("session-brisk", (cores / CORES_FOR_A_BRISK_THREAD).max(BRISK_THREADS_MIN))?,
            memory,
        };
        Ok(Env { tasks: Arc::new(crowd), ..env.clone() })
    }
}

impl Tasks for Crowd {
    fn start(&self, name: &str, priority: Priority, work: BoxFuture<'static, ()>) {
        let work = commute(work, self.brisk.handle().clone());
        match self.own_places.clone().try_acquire_owned().ok().zip(self.memory.for_thread()) {
            Some(paid) => {
                let work = async move {
                    work.await;
                    drop(paid);
                };
                self.own.start(name, priority, Box::pin(work));
            }
            None => drop(self.shared.handle().spawn(work)),
        }
    }

    fn halt(&self, fault: Fault) {
        self.own.halt(fault);
    }
}

struct Pool {
    /// Taken only to shut it down.
    runtime: Option<Runtime>,
    /// Dropping it ends the nudges.
    _nudging: mpsc::Sender<()>,
}

impl Pool {
    fn start(name: &str, threads: usize) -> io::Result<Pool> {
        let mut builder = Builder::new_multi_thread();
        let runtime =
            builder.worker_threads(threads).thread_name(name).thread_stack_size(STACK_BYTES).enable_all().build()?;
        let (handle, (_nudging, ended)) = (runtime.handle().clone(), mpsc::channel());
        let pool = Pool { runtime: Some(runtime), _nudging };
        thread::Builder::new().name("nudger".into()).spawn(move || {
            while ended.recv_timeout(NUDGE_PERIOD) == Err(RecvTimeoutError::Timeout) {
                if handle.metrics().num_alive_tasks() > 0 {
                    handle.spawn(async {});
                }
            }
        })?;
        Ok(pool)
    }

    fn handle(&self) -> &Handle {
        self.runtime.as_ref().expect("present until dropped").handle()
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test]
    async fn a_long_turn_leaves_the_other_threads_working() {
        let (pool, (done, is_done)) = (Pool::start("pool", 4).unwrap(), mpsc::channel());
        let long = pool.handle().spawn(async move {
            sleep(Duration::from_millis(50)).await;
            is_done.recv_timeout(Duration::from_secs(60))
        });
        pool.handle().spawn(async move {
            sleep(Duration::from_millis(200)).await;
            done.send(())
        });
        long.await.unwrap().expect("the second task ran while the first held its thread");
    }
}
