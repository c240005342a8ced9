//! The store's two tasks, and how they let go of it.

use std::sync::Arc;
use std::time::Duration;

use freshet_env::{Env, Priority, Task};
use freshet_types::Fault;
use parking_lot::RwLock;
use tokio::time::{Instant, sleep};

use crate::shared::Shared;
use crate::sweeper;

/// How often the flusher looks at what the engine has flushed by itself.
const FLUSH_POLL: Duration = Duration::from_millis(100);
/// A write waits about this long at most for a flush to begin, which bounds a restart's replay.
const FLUSH_AGE_MAX: Duration = Duration::from_secs(8);

/// A task's access to the store, one bounded step at a time. Once revoked, no task holds the engine,
/// so the directory can be opened again at once.
#[derive(Clone)]
pub struct Lease(Arc<RwLock<Option<Arc<Shared>>>>);

impl Lease {
    pub fn with<T>(&self, step: impl FnOnce(&Shared) -> Result<T, Fault>) -> Result<T, Fault> {
        step(self.0.read().as_deref().ok_or(Fault::Stopping)?)
    }
}

pub struct Background {
    pub lease: Lease,
    /// One sweep at a time.
    pub sweep_turn: Arc<tokio::sync::Semaphore>,
    _tasks: [Task; 2],
}

impl Background {
    pub fn start(env: &Env, shared: Arc<Shared>) -> Background {
        let lease = Lease(Arc::new(RwLock::new(Some(shared))));
        let sweep_turn = Arc::new(tokio::sync::Semaphore::new(1));
        let flusher = env.spawn("store-flush", Priority::Normal, until_damage(keep_flushing(lease.clone())));
        let sweeper =
            env.spawn("store-sweep", Priority::Bulk, until_damage(keep_sweeping(lease.clone(), sweep_turn.clone())));
        Background { lease, sweep_turn, _tasks: [flusher, sweeper] }
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        self.lease.0.read().iter().for_each(|shared| shared.engine.stop());
        self.lease.0.write().take();
    }
}

/// Damage does not halt the node from here: that is for [`Store::damaged`](crate::Store::damaged)'s caller.
async fn until_damage(work: impl Future<Output = Result<(), Fault>>) -> Result<(), Fault> {
    work.await.or_else(|fault| if matches!(fault, Fault::DamagedStore(_)) { Ok(()) } else { Err(fault) })
}

async fn keep_flushing(lease: Lease) -> Result<(), Fault> {
    let mut last = (lease.with(|shared| Ok(shared.visibility.flushed()))?, Instant::now());
    loop {
        sleep(FLUSH_POLL).await;
        lease.with(|shared| {
            let (now, is_due) = (Instant::now(), last.1.elapsed() >= FLUSH_AGE_MAX);
            if is_due && shared.engine.usage().has_unflushed {
                shared.engine.flush().or_else(Fault::unless_full_disk)?;
            }
            shared.note_flushes()?;
            let flushed = shared.visibility.flushed();
            if is_due || flushed != last.0 {
                last = (flushed, now);
            }
            Ok(())
        })?;
    }
}

async fn keep_sweeping(lease: Lease, turn: Arc<tokio::sync::Semaphore>) -> Result<(), Fault> {
    loop {
        sleep(lease.with(|shared| Ok(shared.engine.sweep_pause()))?).await;
        let _turn = turn.acquire().await;
        sweeper::sweep(&lease).await?;
    }
}
