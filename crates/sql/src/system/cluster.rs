//! What `freshet status` shows, as views. Those about nodes are outside any transaction's snapshot, as PostgreSQL's
//! statistics are. `freshet_tables` is as of the statement's own.

use freshet_net::status::TransactionStatus;
use freshet_net::status_report::ReceivedReport;
use freshet_types::{SqlResult, TableState};

use super::{Kind, Relation, SystemTable};
use crate::statement::Context;

pub const TABLES: &[SystemTable] = &[
    table!(pg_catalog.freshet_nodes with ask, |nodes| for ReceivedReport { age_ms, is_silent, report: it } in nodes => {
        name: Text = it.name,
        role: Text = it.status.role.to_string(),
        voter_state: Text = it.status.group.as_ref().filter(|_| !is_silent).map(|group| group.state.to_string()),
        one_more_loss: Text = it.status.one_more_loss.filter(|_| !is_silent),
        region: Text = it.status.region,
        follows: Text = it.follows,
        ready: Bool = it.status.ready && !is_silent,
        heard_seconds_ago: Float8 = f64::from(age_ms) / 1e3,
        lsn: Text = it.status.position.to_string(),
        lag_seconds: Float8 = it.status.lag_seconds.filter(|_| !is_silent),
        limited_by: Text = it.status.limit.map(|limit| limit.to_string()),
        cause: Text = it.status.cause,
        advice: Text = it.status.advice,
        open_transactions: Int8 = it.open_count as i64,
        commits_per_second: Int8 = it.commits_per_second as i64,
        memory_budget_bytes: Int8 = it.status.memory.budget_bytes as i64,
        memory_resident_bytes: Int8 = it.status.memory.resident_bytes as i64,
        memory_peak_bytes: Int8 = it.status.memory.peak_bytes as i64,
        retain_bytes: Int8 = it.status.disk.retain_bytes as i64,
        log_bytes: Int8 = it.status.disk.log_bytes as i64,
        spool_bytes: Int8 = it.status.disk.spool_bytes as i64,
        store_bytes: Int8 = it.status.disk.store_bytes as i64,
        disk_free_bytes: Int8 = it.status.disk.free_bytes as i64,
        source_retained_bytes: Int8 = it.status.disk.source_retained_bytes.map(|bytes| bytes as i64),
    }),
    table!(pg_catalog.freshet_transactions with ask, |nodes| for (node, open) in open_transactions(nodes) => {
        node: Text = node,
        xid: Int8 = open.xid.0.0 as i64,
        received_bytes: Int8 = open.received_bytes as i64,
        staged_bytes: Int8 = open.staged_bytes as i64,
        cut_bytes: Int8 = open.cut_bytes as i64,
    }),
    table!(pg_catalog.freshet_tables with table_states, |tables| for (table, state) in tables => {
        schema_name: Text = table.schema(),
        table_name: Text = table.name(),
        state: Text = state.name(),
        reason: Text = state.reason(),
        remedy: Text = state.remedy(),
    }),
];

fn table_states(context: &Context) -> SqlResult<Vec<(&Relation, TableState)>> {
    let catalog = context.relations()?;
    catalog.of_kind(Kind::Table).map(|table| Ok((table, catalog.state_of(table)?))).collect()
}

fn ask(context: &Context) -> SqlResult<Vec<ReceivedReport>> {
    Ok((context.runtime.cluster)())
}

/// The oldest few on each node that is still heard.
fn open_transactions(nodes: Vec<ReceivedReport>) -> impl Iterator<Item = (String, TransactionStatus)> {
    let reports = nodes.into_iter().filter(|heard| !heard.is_silent).map(|heard| heard.report);
    reports.flat_map(|it| it.status.open_transactions.into_iter().map(move |open| (it.name.clone(), open)))
}
