//! Threads that many sessions share, and a watchdog over them.
//!
//! Of a pool's idle threads only one watches the sockets and timers. When it leaves to poll a session, no other takes
//! its place unless something wakes it. So the watchdog nudges the pool with an empty task, or one long poll would
//! hold up all its sessions. If no thread gets to the nudge, all are in long polls, and the pool has *stalled*.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{io, thread};

use freshet_sql::threads::Background;
use tokio::runtime::{Builder, Handle};
use tokio::sync::Notify;
use tokio::task::JoinHandle;

/// Parsing and planning recurse. Only the pages that are touched cost memory.
const STACK_BYTES: usize = 8 << 20;
const NUDGE_PERIOD: Duration = Duration::from_millis(5);
/// Longer than a busy machine keeps all of a pool's threads from their cores.
const STALL_PERIODS: u32 = 6;

pub struct Pool {
    runtime: Background,
    stalled: Arc<Notify>,
    /// Dropping it ends the watchdog.
    _watched: mpsc::Sender<()>,
}

impl Pool {
    pub fn start(name: &str, threads: usize) -> io::Result<Pool> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(threads).thread_name(name).thread_stack_size(STACK_BYTES).enable_all();
        let (_watched, ended) = mpsc::channel();
        let pool = Pool { runtime: builder.build()?.into(), stalled: Arc::default(), _watched };
        let (handle, stalled) = (pool.runtime.clone(), pool.stalled.clone());
        thread::Builder::new().name("session-watchdog".into()).spawn(move || watch(&handle, &stalled, &ended))?;
        Ok(pool)
    }

    pub fn spawn<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
        self.runtime.spawn(task)
    }

    /// Returns when the pool is next seen to have stalled, which is every few milliseconds for as long as it has.
    pub async fn stalled(&self) {
        self.stalled.notified().await;
    }
}

fn watch(pool: &Handle, stalled: &Notify, ended: &mpsc::Receiver<()>) {
    let (mut nudge, mut periods) = (None::<JoinHandle<()>>, 0);
    while ended.recv_timeout(NUDGE_PERIOD) == Err(RecvTimeoutError::Timeout) {
        if nudge.as_ref().is_none_or(JoinHandle::is_finished) {
            (nudge, periods) = ((pool.metrics().num_alive_tasks() > 0).then(|| pool.spawn(async {})), 0);
        } else if periods < STALL_PERIODS {
            periods += 1;
        } else {
            stalled.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test]
    async fn a_long_poll_leaves_the_other_threads_working() {
        let (pool, (done, is_done)) = (Pool::start("pool", 4).unwrap(), mpsc::channel());
        let long = pool.spawn(async move {
            sleep(Duration::from_millis(50)).await;
            is_done.recv_timeout(Duration::from_secs(60))
        });
        pool.spawn(async move {
            sleep(Duration::from_millis(200)).await;
            done.send(())
        });
        long.await.unwrap().expect("the second task ran while the first held its thread");
    }
}
