//! The store's tasks, and how they let go of it.

use std::sync::Arc;
use std::time::Duration;

use freshet_env::{Env, Priority, Task};
use freshet_types::Fault;
use tokio::time::{Instant, sleep, timeout};

use crate::engine::Engine;
use crate::shared::{Shared, TaskAccess};
use crate::{indexer, snapshot, vacuum};

/// How often the flusher looks at what the engine has flushed by itself.
const FLUSH_POLL: Duration = Duration::from_millis(100);
/// A write waits about this long at most for a flush to begin, which bounds a restart's replay.
const FLUSH_AGE_MAX: Duration = Duration::from_secs(8);

pub struct Background {
    pub access: TaskAccess,
    /// One vacuum at a time.
    pub vacuum_permit: Arc<tokio::sync::Semaphore>,
    _tasks: [Task; 2],
}

impl Background {
    pub fn start(env: &Env, shared: Arc<Shared>) -> Background {
        let access = TaskAccess::new(shared);
        let vacuum_permit = Arc::new(tokio::sync::Semaphore::new(1));
        let flusher =
            env.spawn("store-flush", Priority::Normal, until_damage(keep_flushing(env.clone(), access.clone())));
        let vacuum = env.spawn(
            "store-vacuum",
            Priority::Bulk,
            until_damage(keep_vacuuming(access.clone(), vacuum_permit.clone())),
        );
        Background { access, vacuum_permit, _tasks: [flusher, vacuum] }
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        self.access.revoke();
    }
}

/// Damage does not halt the node from here: that is for [`Store::damaged`](crate::Store::damaged)'s caller.
async fn until_damage(work: impl Future<Output = Result<(), Fault>>) -> Result<(), Fault> {
    work.await.or_else(|fault| if matches!(fault, Fault::DamagedStore(_)) { Ok(()) } else { Err(fault) })
}

/// Also starts the indexer, once the store has an index or a source of them, and the marker, once it has marks.
async fn keep_flushing(env: Env, access: TaskAccess) -> Result<(), Fault> {
    let (first_use, mut indexer) = (access.with(|shared| Ok(shared.indexes.first_use.clone()))?, None);
    let mut marker = None;
    let mut last = (access.with(|shared| Ok(shared.visibility.flushed()))?, Instant::now());
    loop {
        if indexer.is_some() {
            sleep(FLUSH_POLL).await;
        } else if timeout(FLUSH_POLL, first_use.notified()).await.is_ok() {
            indexer = Some(env.spawn(
                "store-indexes",
                Priority::Staging,
                indexer::keep_indexing(env.clone(), access.clone()),
            ));
        }
        if marker.is_none() && access.with(|shared| Ok(shared.visibility.marks.is_in_use()))? {
            marker = Some(env.spawn("store-marks", Priority::Staging, snapshot::keep_marking(access.clone())));
        }
        access.with(|shared| {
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

async fn keep_vacuuming(access: TaskAccess, permit: Arc<tokio::sync::Semaphore>) -> Result<(), Fault> {
    let call = access.with(|shared| Ok(shared.metadata.lock().vacuum_call.clone()))?;
    loop {
        if timeout(access.with(|shared| Ok(shared.engine.vacuum_pause()))?, call.notified()).await.is_ok() {
            // A transaction is retired only once no crash can undo its end.
            access.with(|shared| shared.flush().or_else(Fault::unless_full_disk))?;
        }
        let _permit = permit.acquire().await;
        vacuum::vacuum(&access).await?;
    }
}
