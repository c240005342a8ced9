//! A snapshot is in effect a lock: `CREATE INDEX CONCURRENTLY` waits for it, and a migration may wait for that. If a reader
//! waits for that migration, PostgreSQL may see no cycle, since the session that lent the snapshot waits for nothing there.
//!
//! Invariant: a reader queues for a lock only while nobody waits for a snapshot of ours. Otherwise it keeps trying for a few
//! seconds, since most locks soon go and a copy may have taken hours. If the lock stays, or that waiter holds up another,
//! the table fails, and is copied later.

use std::time::Duration;

use freshet_env::{Priority, Task};
use tokio::sync::oneshot::{self, error::TryRecvError};
use tokio::time::Instant;

use super::Site;
use crate::connection::Connection;
use crate::{Result, Source};

/// Far less than the second after which PostgreSQL would look for a deadlock, and might cancel the migration.
const PERIOD: Duration = Duration::from_millis(50);
/// A lock's holder may be waiting for the index in its client, where we cannot see that.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_millis(500);

/// Between two looks beside a scan in the background, which may take hours. One that is shorter needs no connection.
const BACKGROUND_PERIOD: Duration = Duration::from_millis(200);

/// The processes that wait for a transaction of ours.
pub(super) const WAITERS: &str = "
    WITH locks AS MATERIALIZED (SELECT pid, virtualxid, granted FROM pg_lock_status() WHERE virtualxid <> '' OR NOT granted),
    waiters AS (
        SELECT wanted.pid
        FROM locks AS wanted JOIN locks AS held USING (virtualxid), pg_stat_get_activity(held.pid) AS holder
        WHERE held.granted AND NOT wanted.granted AND holder.application_name = 'freshet'
    )";
pub(super) const IS_AWAITED: &str = "SELECT FROM waiters";
const HOLDS_UP_ANOTHER: &str =
    "SELECT FROM waiters, locks WHERE NOT granted AND waiters.pid = ANY (pg_blocking_pids(locks.pid))";

/// A connection beside a reader that has found its table or an index locked.
pub(super) struct Lookout {
    sql: Connection,
    posted_at: Instant,
}

/// A lookout in a task of its own, beside a scan that gives way to anybody who waits for its snapshot.
pub(crate) struct BackgroundLookout {
    /// It is closed once somebody does.
    alarm: oneshot::Receiver<()>,
    _task: Task,
}

impl BackgroundLookout {
    pub fn post(site: &Site) -> BackgroundLookout {
        let ((all_is_well, alarm), source) = (oneshot::channel(), site.source.clone());
        let _task = site.env.spawn("lookout", Priority::Normal, async move {
            tokio::time::sleep(BACKGROUND_PERIOD).await;
            if let Ok(mut lookout) = Lookout::post(&source).await {
                while !lookout.is_snapshot_awaited().await {
                    tokio::time::sleep(BACKGROUND_PERIOD).await;
                }
            }
            drop(all_is_well);
            Ok(())
        });
        BackgroundLookout { alarm, _task }
    }

    /// Whether a snapshot of ours is awaited, or the lookout cannot tell.
    pub fn has_raised_alarm(&mut self) -> bool {
        self.alarm.try_recv() != Err(TryRecvError::Empty)
    }
}

impl Lookout {
    pub async fn post(source: &Source) -> Result<Lookout> {
        Ok(Lookout { sql: Connection::for_sql(&source.server).await?, posted_at: Instant::now() })
    }

    pub async fn is_snapshot_awaited(&mut self) -> bool {
        self.sees(IS_AWAITED).await
    }

    /// Between two tries. Each that fails leaves an error in the server's log, so they grow rarer.
    pub async fn pause(&self) {
        tokio::time::sleep(self.posted_at.elapsed().clamp(PAUSE_MIN, PAUSE_MAX)).await;
    }

    pub async fn must_give_up(&mut self) -> bool {
        self.sees(if self.posted_at.elapsed() < PATIENCE { HOLDS_UP_ANOTHER } else { IS_AWAITED }).await
    }

    /// A lookout that can no longer tell must assume so.
    async fn sees(&mut self, query: &str) -> bool {
        self.sql.ask(&format!("{WAITERS} SELECT to_json(EXISTS ({query}))")).await.unwrap_or(true)
    }

    /// Once the snapshot is awaited, or at the deadline, takes the server's process `reader` out of the lock's queue.
    pub async fn watch_over(&mut self, reader: u32, deadline: Option<Instant>) {
        tokio::time::sleep(PERIOD).await;
        while deadline.is_none_or(|deadline| Instant::now() < deadline) && !self.is_snapshot_awaited().await {
            tokio::time::sleep(PERIOD).await;
        }
        let _ = self.sql.ask::<bool>(&format!("SELECT to_json(pg_cancel_backend({reader}))")).await;
    }
}
