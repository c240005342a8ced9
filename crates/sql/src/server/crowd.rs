//! Threads for sessions. A thread of its own answers a session soonest, but costs many times what all the rest of a
//! connection does. So the first few hundred have one, and those that come later share a pool.
//!
//! A session waits for locks, the log and its client only by `.await`, so one in the pool can delay another by
//! computing or by reading the disk, but never keep it out.

use std::sync::Arc;

use freshet_log::env::{Env, Priority, Tasks};
use freshet_types::Fault;
use futures::future::BoxFuture;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

use crate::memory::Memory;

/// Parsing and planning recurse. Only the pages that are touched cost memory.
const STACK_BYTES: usize = 8 << 20;
const SHARED_THREADS_MIN: usize = 8;

pub struct Crowd {
    own: Arc<dyn Tasks>,
    own_places: Arc<Semaphore>,
    /// Always present; taken only to shut it down.
    shared: Option<Runtime>,
    memory: Arc<Memory>,
}

impl Crowd {
    /// `env`, with its tasks started as a crowd's.
    pub fn within(env: &Env, memory: Arc<Memory>, cores: usize, threads_max: usize) -> Result<Env, Fault> {
        let shared = Builder::new_multi_thread()
            .worker_threads(cores.max(SHARED_THREADS_MIN))
            .thread_name("session-shared")
            .thread_stack_size(STACK_BYTES)
            .enable_all()
            .build()
            .map_err(|cause| Fault::Setup(format!("cannot start threads for sessions: {cause}")))?;
        let own_places = Arc::new(Semaphore::new(memory.threads_max().min(threads_max)));
        let crowd = Crowd { own: env.tasks.clone(), own_places, shared: Some(shared), memory };
        Ok(Env { tasks: Arc::new(crowd), ..env.clone() })
    }
}

impl Tasks for Crowd {
    fn start(&self, name: &str, priority: Priority, work: BoxFuture<'static, ()>) {
        match self.own_places.clone().try_acquire_owned().ok().zip(self.memory.for_thread()) {
            Some(paid) => {
                let work = async move {
                    work.await;
                    drop(paid);
                };
                self.own.start(name, priority, Box::pin(work));
            }
            None => drop(self.shared.as_ref().expect("present until dropped").spawn(work)),
        }
    }

    fn halt(&self, fault: Fault) {
        self.own.halt(fault);
    }
}

impl Drop for Crowd {
    fn drop(&mut self) {
        if let Some(runtime) = self.shared.take() {
            runtime.shutdown_background();
        }
    }
}
