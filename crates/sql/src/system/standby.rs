//! The views of a standby's own state that monitors and load balancers read.
//!
//! A count of what never happens on a replica, such as an archived file or a checkpoint of PostgreSQL's buffers, is zero,
//! and a list of such things is empty. What does happen, and is not counted, is NULL.

use std::sync::Arc;

use freshet_net::status_report::ReceivedReport;
use freshet_types::Value::Null;
use freshet_types::database::Reception;
use freshet_types::{SqlError, SqlResult};

use super::ColumnType::{Bool, Int4, Int8, Oid, PgLsn, Text, TimestampTz};
use super::SystemTable;
use super::sessions::{database_oid, time};
use super::vacant::vacant;
use crate::activity::{Activity, AdvisoryLock};
use crate::statement::Context;

pub static TABLES: &[SystemTable] = &[
    table!(pg_catalog.pg_stat_wal_receiver with receiver, |rows| for shown in rows => {
        pid: Int4 = i64::from(std::process::id()),
        status: Text = shown.as_ref().map(|_| "streaming"),
        written_lsn: PgLsn = shown.as_ref().map(|it| it.position.to_string()),
        received_tli: Int4 = shown.as_ref().map(|it| i64::from(it.timeline)),
        latest_end_lsn: PgLsn = shown.as_ref().map(|it| it.position.to_string()),
        slot_name: Text = Null,
        sender_host: Text = shown.as_ref().and_then(host_and_port).map(|(host, _)| host),
        sender_port: Int4 = shown.as_ref().and_then(host_and_port).map(|(_, port)| port),
    }),
    table!(pg_catalog.pg_control_checkpoint with timeline, |timeline| for timeline in [timeline] => {
        timeline_id: Int4 = timeline,
    }),
    table!(pg_catalog.pg_stat_replication with followers, |all| for it in all => {
        pid: Int4 = Null,
        application_name: Text = it.report.name,
        client_addr: Inet = Null,
        state: Text = if it.report.status.ready { "streaming" } else { "catchup" },
        replay_lsn: PgLsn = Null,
        replay_lag: Interval = it.report.status.lag_seconds.map(|seconds| format!("{:.6} seconds", seconds.max(0.0))),
        sync_state: Text = "async",
    }),
    table!(pg_catalog.pg_stat_database with whole, |context| for sessions in [context.runtime.statistics.sessions.totals()] => {
        datid: Oid = database_oid(context),
        datname: Text = context.database_name(),
        numbackends: Int4 = sessions.open as i64,
        xact_commit: Int8 = sessions.commits as i64,
        xact_rollback: Int8 = sessions.rollbacks as i64,
        blks_read: Int8 = Null,
        blks_hit: Int8 = Null,
        tup_returned: Int8 = Null,
        tup_fetched: Int8 = Null,
        // A standby does not count what it replays either.
        tup_inserted: Int8 = 0,
        tup_updated: Int8 = 0,
        tup_deleted: Int8 = 0,
        conflicts: Int8 = 0,
        temp_files: Int8 = Null,
        temp_bytes: Int8 = Null,
        deadlocks: Int8 = 0,
        blk_read_time: Float8 = 0.0,
        blk_write_time: Float8 = 0.0,
        active_time: Float8 = context.runtime.statistics.statements.totals().seconds * 1e3,
        sessions: Int8 = sessions.begun as i64,
        stats_reset: TimestampTz = time(context.runtime.statistics.started),
    }),
    table!(pg_catalog.pg_stat_database_conflicts with whole, |context| for () in [()] => {
        datid: Oid = database_oid(context),
        datname: Text = context.database_name(),
        confl_tablespace: Int8 = 0,
        confl_lock: Int8 = 0,
        confl_snapshot: Int8 = 0,
        confl_bufferpin: Int8 = 0,
        confl_deadlock: Int8 = 0,
    }),
    // Readers take no other locks, and never wait for these.
    table!(pg_catalog.pg_locks with whole, |context| for (pid, AdvisoryLock { key, is_shared }) in advisory_locks(context) => {
        locktype: Text = "advisory",
        database: Oid = database_oid(context),
        relation: Oid = Null,
        page: Int4 = Null,
        tuple: Int2 = Null,
        virtualxid: Text = Null,
        transactionid: Oid = Null,
        classid: Oid = i64::from(key.1.map_or(key.0 >> 32, |_| key.0) as u32),
        objid: Oid = i64::from(key.1.unwrap_or(key.0) as u32),
        objsubid: Int2 = 1 + i64::from(key.1.is_some()),
        virtualtransaction: Text = Null,
        pid: Int4 = pid,
        mode: Text = if is_shared { "ShareLock" } else { "ExclusiveLock" },
        granted: Bool = true,
        fastpath: Bool = false,
        waitstart: TimestampTz = Null,
    }),
    table!(pg_catalog.pg_stat_archiver with whole, |context| for () in [()] => {
        archived_count: Int8 = 0,
        last_archived_wal: Text = Null,
        last_archived_time: TimestampTz = Null,
        failed_count: Int8 = 0,
        last_failed_wal: Text = Null,
        last_failed_time: TimestampTz = Null,
        stats_reset: TimestampTz = time(context.runtime.statistics.started),
    }),
    table!(pg_catalog.pg_stat_bgwriter with whole, |context| for () in [()] => {
        checkpoints_timed: Int8 = 0,
        checkpoints_req: Int8 = 0,
        checkpoint_write_time: Float8 = 0.0,
        checkpoint_sync_time: Float8 = 0.0,
        buffers_checkpoint: Int8 = 0,
        buffers_clean: Int8 = 0,
        maxwritten_clean: Int8 = 0,
        buffers_backend: Int8 = 0,
        buffers_backend_fsync: Int8 = 0,
        buffers_alloc: Int8 = 0,
        stats_reset: TimestampTz = time(context.runtime.statistics.started),
    }),
    table!(pg_catalog.pg_stat_wal with whole, |context| for () in [()] => {
        wal_records: Int8 = 0,
        wal_fpi: Int8 = 0,
        wal_bytes: Numeric = "0",
        wal_fpi_bytes: Numeric = "0",
        wal_buffers_full: Int8 = 0,
        wal_write: Int8 = 0,
        wal_sync: Int8 = 0,
        wal_write_time: Float8 = 0.0,
        wal_sync_time: Float8 = 0.0,
        stats_reset: TimestampTz = time(context.runtime.statistics.started),
    }),
    vacant("pg_ls_waldir", &[("name", Text), ("size", Int8), ("modification", TimestampTz)]),
    vacant(
        "pg_replication_origin_status",
        &[("local_id", Oid), ("external_id", Text), ("remote_lsn", PgLsn), ("local_lsn", PgLsn)],
    ),
    vacant(
        "pg_replication_slots",
        &[
            ("slot_name", Text),
            ("plugin", Text),
            ("slot_type", Text),
            ("datoid", Oid),
            ("database", Text),
            ("temporary", Bool),
            ("active", Bool),
            ("active_pid", Int4),
            ("xmin", Oid),
            ("catalog_xmin", Oid),
            ("restart_lsn", PgLsn),
            ("confirmed_flush_lsn", PgLsn),
            ("wal_status", Text),
            ("safe_wal_size", Int8),
            ("two_phase", Bool),
            ("inactive_since", TimestampTz),
            ("conflicting", Bool),
            ("failover", Bool),
            ("synced", Bool),
        ],
    ),
    // No table is kept in PostgreSQL's blocks.
    vacant(
        "pg_statio_user_tables",
        &[
            ("relid", Oid),
            ("schemaname", Text),
            ("relname", Text),
            ("heap_blks_read", Int8),
            ("heap_blks_hit", Int8),
            ("idx_blks_read", Int8),
            ("idx_blks_hit", Int8),
            ("toast_blks_read", Int8),
            ("toast_blks_hit", Int8),
            ("tidx_blks_read", Int8),
            ("tidx_blks_hit", Int8),
        ],
    ),
];

fn whole(context: &Context) -> SqlResult<&Context> {
    Ok(context)
}

/// One row while the replica is streaming. As in PostgreSQL, its details are only for those who may read all statistics.
fn receiver(context: &Context) -> SqlResult<Option<Option<Reception>>> {
    let reception = context.runtime.database.reception()?.filter(|it| it.sender.is_some());
    Ok(reception.map(|it| context.session.user.reads_all_statistics().then_some(it)))
}

fn host_and_port(reception: &Reception) -> Option<(&str, i64)> {
    let (host, port) = reception.sender.as_ref()?.rsplit_once(':')?;
    Some((host, port.parse().ok()?))
}

fn timeline(context: &Context) -> SqlResult<i64> {
    let known = context.runtime.database.reception()?.map(|it| i64::from(it.timeline)).filter(|&timeline| timeline > 0);
    known.ok_or_else(|| SqlError::unsupported("asking for a timeline that the decoder has not told"))
}

/// The replicas that follow this one. The node's own report comes first.
fn followers(context: &Context) -> SqlResult<Vec<ReceivedReport>> {
    let mut nodes = (context.runtime.cluster)().into_iter();
    let own = nodes.next().map(|own| own.report.name);
    Ok(nodes.filter(|it| !it.is_silent && it.report.follows == own).collect())
}

fn advisory_locks(context: &Context) -> Vec<(i64, AdvisoryLock)> {
    let held = |session: Arc<Activity>| {
        Vec::from_iter(session.advisory_locks.lock().keys().map(|&lock| (session.pid.into(), lock)))
    };
    (context.runtime.activities)().into_iter().flat_map(held).collect()
}
