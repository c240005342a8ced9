//! Deals with whoever keeps a table locked against a change of the publication.
//!
//! That change needs `SHARE UPDATE EXCLUSIVE`, which autovacuum holds for as long as it works on a
//! table. PostgreSQL's `ProcSleep` cancels an autovacuum only for a process that has waited
//! `deadlock_timeout`, and our changes wait far less. So a connection of its own waits that long,
//! and lets go at once. It holds no other lock, and no reader or writer queues behind it.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_translate::pgoutput::Oid;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::Deserialize;
use tokio::time::Instant;

use crate::connection::{Connection, array};
use crate::{Result, Source};

/// An autovacuum that prevents wraparound does not give way, and each try leaves an error in the server's log.
const RETRY_PAUSE: Duration = Duration::from_secs(30);
const LONG_WAIT: &str = "SELECT set_config('lock_timeout', (setting::int8 + 1000)::text, true) FROM pg_settings WHERE name = 'deadlock_timeout'";

/// One of those who hold a table's lock. It is autovacuum only if no other does.
#[derive(Deserialize)]
pub(super) struct Holder {
    table: Oid,
    /// `None` for a prepared transaction.
    process: Option<u32>,
    role: Option<String>,
    mode: String,
    pub is_autovacuum: bool,
}

impl Holder {
    /// Leaves out the tables that nobody has locked.
    pub async fn of(sql: &mut Connection, tables: impl Iterator<Item = Oid>) -> Result<BTreeMap<Oid, Holder>> {
        // Only privileged users see `backend_type`, but all see that autovacuum has a database and no role.
        let query = format!(
            "SELECT DISTINCT ON (relation) json_build_object(
                 'table', relation::int8, 'process', pid, 'role', usename, 'mode', mode, 'is_autovacuum', is_autovacuum)
             FROM pg_locks LEFT JOIN pg_stat_activity USING (pid),
                 LATERAL (SELECT datid IS NOT NULL AND usesysid IS NULL AS is_autovacuum) AS kind
             WHERE locktype = 'relation' AND granted AND relation = ANY ({}::oid[])
                 AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
                 AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock')
                 AND application_name IS DISTINCT FROM current_setting('application_name')
             ORDER BY relation, is_autovacuum, pid",
            array(tables)
        );
        let mut holders = BTreeMap::new();
        sql.ask_rows_of_names(&query, |holder: Holder| drop(holders.insert(holder.table, holder))).await?;
        Ok(holders)
    }

    /// Why the table has yet to be copied. Replicas show this, so it has nothing of the holder's statement.
    pub fn reason(&self) -> String {
        let who = match (self.process, &self.role) {
            (None, _) => "a prepared transaction".into(),
            (Some(process), _) if self.is_autovacuum => format!("autovacuum (process {process})"),
            (Some(process), Some(role)) => format!("process {process} of the role {role}"),
            (Some(process), None) => format!("process {process}"),
        };
        format!("it must first be published, which waits for the {} of {who} on the source", self.mode)
    }
}

/// Has autovacuum give way, for one table at a time.
#[derive(Default)]
pub(super) struct Evictions {
    /// At most one. It gives its table if it has failed.
    running: FuturesUnordered<BoxFuture<'static, Option<Oid>>>,
    failed_at: BTreeMap<Oid, Instant>,
}

impl Evictions {
    /// Does nothing if another is under way, or if this table's has lately failed. `name` is as SQL spells it.
    pub fn start(&mut self, source: &Source, table: Oid, name: &str) {
        self.failed_at.retain(|_, at| at.elapsed() < RETRY_PAUSE);
        if !self.running.is_empty() || self.failed_at.contains_key(&table) {
            return;
        }
        let (server, lock) = (source.server.clone(), format!("LOCK TABLE ONLY {name} IN SHARE UPDATE EXCLUSIVE MODE"));
        let evict = async move {
            let mut sql = Connection::for_sql(&server).await?;
            let lock = sql.spelling().await?.statements(&lock);
            sql.execute(&format!("BEGIN; {LONG_WAIT}; {lock}; ROLLBACK")).await?;
            sql.close().await;
            Result::<()>::Ok(())
        };
        self.running.push(evict.map(move |outcome| outcome.is_err().then_some(table)).boxed());
    }

    /// Waits for the one that is under way to end. `None` at once if there is none.
    pub async fn ended(&mut self) -> Option<()> {
        let failed = self.running.next().await?;
        self.failed_at.extend(failed.map(|table| (table, Instant::now())));
        Some(())
    }
}
