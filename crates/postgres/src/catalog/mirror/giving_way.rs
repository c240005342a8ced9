//! Ends a slow statement of the mirror's as soon as somebody waits for one of its locks.
//!
//! To print a view, PostgreSQL locks every table beneath it, and takes time by the square of their columns. A migration
//! that waited for that would make all the application's statements queue behind it.
//!
//! Invariant: no cancellation is on its way once the statement's outcome is returned, so none meets the next statement.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::connection::Connection;
use crate::{Result, Source};

/// Nearly every statement ends sooner, and so costs no second connection.
const GRACE: Duration = Duration::from_millis(250);
const PERIOD: Duration = Duration::from_millis(100);

/// Watches over the statements of one connection.
#[derive(Clone, Copy)]
pub(super) struct GivingWay<'a> {
    source: &'a Source,
    /// The server's, for that connection.
    process: u32,
}

impl<'a> GivingWay<'a> {
    pub async fn of(sql: &mut Connection, source: &'a Source) -> Result<GivingWay<'a>> {
        Ok(GivingWay { source, process: sql.ask("SELECT to_json(pg_backend_pid())").await? })
    }

    /// Awaits a statement of the connection. The source refuses it with `57014` if it is in somebody's way.
    pub async fn run<T>(self, statement: impl Future<Output = T>) -> T {
        let (mut statement, has_ended) = (pin!(statement), AtomicBool::new(false));
        if let Ok(outcome) = timeout(GRACE, &mut statement).await {
            return outcome;
        }
        let running = async {
            let outcome = statement.await;
            has_ended.store(true, Relaxed);
            outcome
        };
        // If the source has no connection to spare, the statement's own time limit remains.
        tokio::join!(running, self.watch(&has_ended)).0
    }

    async fn watch(self, has_ended: &AtomicBool) -> Result<()> {
        let (process, mut sql) = (self.process, Connection::for_sql(&self.source.server).await?);
        let cancel = format!(
            "SELECT to_json(CASE WHEN EXISTS (
                 SELECT FROM (SELECT pid FROM pg_lock_status() WHERE NOT granted OFFSET 0) AS waiting
                 WHERE {process} = ANY (pg_blocking_pids(pid))
             ) THEN pg_cancel_backend({process}) ELSE false END)"
        );
        while !has_ended.load(Relaxed) && !sql.ask::<bool>(&cancel).await? {
            sleep(PERIOD).await;
        }
        sql.close().await;
        Ok(())
    }
}
