//! Ends a copy's snapshot without failing a `VACUUM FULL`, a `CLUSTER` or the build of an index on the source.
//!
//! Such a rewrite decides as it begins which deleted rows some snapshot may still need (`vacuum_get_cutoffs`). If that
//! snapshot ends meanwhile, the rewrite prunes those rows' TOAST before it has copied it, and fails with "missing chunk".
//! A copy in ranges ends a snapshot every few seconds, and so would meet every rewrite.
//!
//! Invariant: while a rewrite runs whose own snapshot is later than one that a copy gives up, one more connection keeps
//! that or an earlier one. This holds back little, since the rewrite itself keeps `VACUUM` from all that is later.

use std::time::Duration;

use freshet_env::{Env, Priority, Task};
use postgres_protocol::escape::escape_literal;
use tokio::sync::{Mutex, oneshot};
use tokio::time::{sleep, timeout};
use tracing::debug;

use super::lookout;
use crate::catalog::HANG_UP_IF_SILENT;
use crate::connection::{Connection, SAVEPOINT, in_time};
use crate::{Result, Source};

/// A series of rewrites that overlap must not keep one snapshot for ever.
const KEEP_MAX: Duration = Duration::from_secs(3600);
const LOOK_PAUSE: Duration = Duration::from_millis(250);
const INVALID_TEXT_REPRESENTATION: &str = "22P02";

/// SQL for whether a rewrite may have kept rows for this session's snapshot. Any user may see these columns.
/// An index that is built `CONCURRENTLY` takes no `SHARE` lock, and keeps no rows but for its own snapshot.
const IS_RELIED_ON: &str = "EXISTS (
    SELECT FROM (
        SELECT pid, datname FROM pg_stat_progress_cluster
        UNION ALL SELECT pid, datname FROM pg_stat_progress_create_index AS build WHERE EXISTS (
            SELECT FROM pg_lock_status() WHERE pid = build.pid AND relation IS NOT NULL AND mode = 'ShareLock' OFFSET 0)
    ) AS rewrite, pg_stat_get_activity(rewrite.pid) AS its
    WHERE rewrite.datname = current_database()
        AND age(its.backend_xmin) < age(pg_snapshot_xmin(pg_current_snapshot())::xid))";
/// A transaction otherwise sees other sessions as they were at its first look.
const LOOK_AFRESH: &str = "SELECT pg_stat_clear_snapshot()";

/// Keeps at most one snapshot for all copiers of a site.
#[derive(Default)]
pub(crate) struct SnapshotKeeper(Mutex<Option<Kept>>);

struct Kept {
    oldest_xid: u64,
    /// Closed once the snapshot has ended.
    is_held: oneshot::Sender<()>,
    _task: Task,
}

impl SnapshotKeeper {
    /// Rolls back the transaction of `sql`. It has no savepoint, or with `has_savepoint` only [`SAVEPOINT`].
    pub async fn end(&self, env: &Env, source: &Source, sql: &mut Connection, has_savepoint: bool) -> Result<()> {
        // A standby runs no rewrite, and its snapshots must not be exported.
        if !sql.is_to_primary {
            return sql.execute("ROLLBACK").await.map(drop);
        }
        // A subtransaction can export nothing.
        let release = format!("ROLLBACK TO {SAVEPOINT}; RELEASE {SAVEPOINT}");
        let export = format!(
            "{LOOK_AFRESH}; SELECT json_build_array(pg_export_snapshot(), pg_snapshot_xmin(pg_current_snapshot())::text::int8)
             WHERE {IS_RELIED_ON}"
        );
        let mut exported: Option<(String, u64)> =
            sql.ask(&format!("{}; {export}", if has_savepoint { &release } else { "" })).await?;
        if exported.is_none() {
            // A rewrite may have begun since that look. Only an error can skip the rollback within one message.
            let ending = format!(
                "{SAVEPOINT}; {LOOK_AFRESH};
                 SELECT (CASE WHEN {IS_RELIED_ON} THEN 'Freshet keeps its snapshot for a rewrite' END)::int; ROLLBACK"
            );
            match in_time(sql.try_execute(&ending)).await? {
                Ok(_) => return Ok(()),
                Err(refusal) if refusal.code == INVALID_TEXT_REPRESENTATION => {
                    exported = sql.ask(&format!("{release}; {export}")).await?;
                }
                Err(_) => {}
            }
        }
        if let Some((name, oldest_xid)) = exported
            && let Err(why) = self.keep(env, source, &name, oldest_xid).await
        {
            debug!("cannot keep a copy's snapshot until a rewrite on the source has ended: {why}");
        }
        sql.execute("ROLLBACK").await.map(drop)
    }

    async fn keep(&self, env: &Env, source: &Source, name: &str, oldest_xid: u64) -> Result<()> {
        let mut kept = self.0.lock().await;
        if kept.as_ref().is_some_and(|kept| !kept.is_held.is_closed() && kept.oldest_xid <= oldest_xid) {
            return Ok(());
        }
        let mut sql = Connection::for_sql(&source.server).await?;
        let import = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT {}; {HANG_UP_IF_SILENT}; {SAVEPOINT}",
            escape_literal(name)
        );
        in_time(sql.execute(&import)).await?;
        sql.frees_locks = true;
        let (is_held, holding) = oneshot::channel();
        let _task = env.spawn("snapshot", Priority::Normal, async move {
            let _ = timeout(KEEP_MAX, hold(&mut sql)).await;
            drop(holding);
            let _ = in_time(sql.execute("ROLLBACK")).await;
            sql.close().await;
            Ok(())
        });
        *kept = Some(Kept { oldest_xid, is_held, _task });
        Ok(())
    }
}

/// Returns once no rewrite relies on the snapshot of `sql`, or somebody waits for a snapshot of ours.
async fn hold(sql: &mut Connection) -> Result<()> {
    let (waiters, is_awaited) = (lookout::WAITERS, lookout::IS_AWAITED);
    let is_needed = format!("{LOOK_AFRESH}; {waiters} SELECT to_json({IS_RELIED_ON} AND NOT EXISTS ({is_awaited}))");
    while sql.ask(&is_needed).await? {
        sleep(LOOK_PAUSE).await;
    }
    Ok(())
}
