//! This node's [record of statements](freshet_context::statistics), which is also known as `pg_stat_statements`.
//!
//! As in PostgreSQL, anybody sees the counts. A statement's text is for its own role and for those who may read all
//! statistics. What may quote a value is only for the login that was told it, and for a superuser.

use std::sync::Arc;

use freshet_context::statistics::{Recorded, Remark};
use freshet_types::SqlResult;
use freshet_types::Value::Null;

use super::SystemTable;
use super::sessions::{HIDDEN, database_oid};
use crate::statement::Context;

pub const TABLES: &[SystemTable] = &[
    table!(pg_catalog.freshet_statements with statements, |all| for Seen { entry, database, is_shown, obstacle, error } in all => {
        userid: Oid = entry.role.map(i64::from),
        dbid: Oid = database,
        toplevel: Bool = true,
        queryid: Int8 = is_shown.then_some(entry.query_id),
        query: Text = if is_shown { &*entry.text } else { HIDDEN },
        // As with `pg_stat_statements.track_planning = off`.
        plans: Int8 = 0,
        total_plan_time: Float8 = 0.0,
        calls: Int8 = entry.counts.totals.calls as i64,
        total_exec_time: Float8 = entry.counts.totals.seconds * 1e3,
        min_exec_time: Float8 = entry.counts.seconds_min * 1e3,
        max_exec_time: Float8 = entry.counts.seconds_max * 1e3,
        mean_exec_time: Float8 = entry.counts.mean() * 1e3,
        stddev_exec_time: Float8 = entry.counts.deviation() * 1e3,
        rows: Int8 = entry.counts.totals.rows as i64,
        // The store has no such blocks. The usual queries of this view name these.
        shared_blks_hit: Int8 = Null,
        shared_blks_read: Int8 = Null,
        temp_blks_read: Int8 = Null,
        temp_blks_written: Int8 = Null,
        blk_read_time: Float8 = Null,
        blk_write_time: Float8 = Null,
        shared_blk_read_time: Float8 = Null,
        shared_blk_write_time: Float8 = Null,
        user_name: Text = &*entry.user,
        reports: Int8 = entry.counts.totals.reports as i64,
        report_reason: Text = entry.counts.last_report.as_ref().filter(|_| is_shown).map(|it| it.0.to_string()),
        report_detail: Text = obstacle,
        errors: Int8 = entry.counts.totals.errors as i64,
        refusals: Int8 = entry.counts.totals.refusals as i64,
        last_sqlstate: Text = entry.counts.last_error.as_ref().filter(|_| is_shown).map(|it| it.0.to_string()),
        last_error: Text = error,
    }),
];

/// An entry, and what the current user may see of it.
struct Seen {
    entry: Recorded,
    database: Option<i64>,
    is_shown: bool,
    obstacle: Option<String>,
    error: Option<String>,
}

fn statements(context: &Context) -> SqlResult<Vec<Seen>> {
    let (user, database) = (&context.session.user, database_oid(context));
    let (is_superuser, reads_all) = (user.oversees_all(), user.reads_all_statistics());
    let seen = |entry: Recorded| {
        let is_own = entry.role == user.current_role() && (entry.role.is_some() || entry.user == user.name);
        let words = |remark: &Arc<Remark>| {
            (is_superuser || is_own && remark.login == user.name).then(|| remark.message.to_string())
        };
        let obstacle = entry.counts.last_report.as_ref().and_then(|it| words(it.1.as_ref()?));
        let error = entry.counts.last_error.as_ref().and_then(|it| words(&it.1));
        Seen { entry, database, is_shown: is_own || reads_all, obstacle, error }
    };
    Ok(context.runtime.statistics.statements.all().into_iter().map(seen).collect())
}
