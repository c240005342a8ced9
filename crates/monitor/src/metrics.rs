//! A node's status as Prometheus metrics. Nothing is counted here: each scrape reads one status.

use freshet_net::status::{Duty, Limit, NodeStatus, StatementsStatus, TransactionStatus};
use freshet_net::trace::CommitTimes;
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use crate::Monitor;
use crate::quorum::Quorum;

pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

type Labelled = Family<Vec<(&'static str, String)>, Gauge>;

pub fn encode(monitor: &Monitor) -> String {
    let status = monitor.status();
    let role = ("role".into(), status.role.to_string().into());
    let mut registry = Registry::with_prefix_and_labels("freshet", [role].into_iter());

    let (info, limited) = (Labelled::default(), Labelled::default());
    let (name, region) = (monitor.name().to_owned(), status.region.clone().unwrap_or_default());
    let labels = vec![("name", name), ("region", region), ("version", env!("CARGO_PKG_VERSION").to_owned())];
    info.get_or_create(&labels).set(1);
    registry.register("node_info", "Always 1; its labels describe the node", info);
    for limit in Limit::ALL {
        limited.get_or_create(&vec![("limit", limit.to_string())]).set((status.limit == Some(limit)).into());
    }
    registry.register("limited", "1 for what is holding the node back, if anything is", limited);

    let retained_bytes = status.disk.source_retained_bytes.map(|bytes| bytes as f64);
    let group = status.group.as_ref();
    let quorum = group.filter(|_| status.is_leader()).map(Quorum::of);
    let in_sync = status.duty.map(|duty| f64::from(duty != Duty::Alone));
    let optional = [
        ("leader", "1 while this voter takes writes", group.map(|_| status.is_leader().into())),
        ("term", "This voter's Raft term, which rises with each election", group.map(|group| group.term as f64)),
        ("voters", "On the leader, the voters in the group", quorum.map(|quorum| quorum.voters as f64)),
        (
            "voters_in_contact",
            "Those that it hears and that take its log, itself included",
            quorum.map(|quorum| quorum.in_contact as f64),
        ),
        ("voters_spare", "How many more may be lost before writes stop", quorum.map(|quorum| quorum.spare() as f64)),
        ("lag_seconds", "The age of the newest heartbeat passed", status.lag_seconds),
        ("lag_worst_seconds", "The most that this has been in the last minute", monitor.worst_lag_seconds()),
        (
            "source_silence_seconds",
            "How long ago a decoder last found all of this node's commits on its PostgreSQL source",
            status.source_silence_seconds,
        ),
        (
            "source_silence_max_seconds",
            "The silence beyond which this replica refuses queries",
            status.source_silence_max_seconds,
        ),
        ("source_retained_bytes", "The WAL that a PostgreSQL source keeps for this decoder", retained_bytes),
        ("source_standby_in_sync", "0 while the active one of two decoders behind PostgreSQL goes on alone", in_sync),
    ];
    for (name, help, value) in optional {
        value.into_iter().for_each(|value| registry.register(name, help, ConstGauge::new(value)));
    }
    gauges(&status).for_each(|(name, help, value)| registry.register(name, help, ConstGauge::new(value)));
    counters(&status).for_each(|(name, help, value)| registry.register(name, help, ConstCounter::new(value)));
    status.commit_times.iter().for_each(|times| register_commit_times(&mut registry, times));
    status.statements.iter().for_each(|statements| register_statements(&mut registry, statements));

    let mut page = String::new();
    prometheus_text::encode(&mut page, &registry).expect("writing to a string");
    page
}

fn register_commit_times(registry: &mut Registry, times: &CommitTimes) {
    let stages = Family::<Vec<(&str, String)>, Counter<f64>>::default();
    for (stage, &seconds) in &times.stage_seconds {
        stages.get_or_create(&vec![("stage", stage.to_string())]).inc_by(seconds);
    }
    registry.register("traced_commits", "Commits whose way here was timed", ConstCounter::new(times.traced));
    registry.register("traced_commit_seconds", "Their time in each stage of that way", stages);
    registry.register("slow_commits", "Those that took much longer than is usual", ConstCounter::new(times.slow));
}

fn register_statements(registry: &mut Registry, StatementsStatus { sessions, totals, notable, .. }: &StatementsStatus) {
    registry.register("sessions", "SQL sessions that are open", ConstGauge::new(*sessions));
    for (name, help, value) in [
        ("statements", "Statements that have run without an error", totals.calls as f64),
        ("statement_seconds", "The time that those have taken", totals.seconds),
        ("reports", "Those among them that ran as reports", totals.reports as f64),
        ("statement_errors", "Statements that have failed", totals.errors as f64),
        ("statement_refusals", "Those that failed because something is not supported", totals.refusals as f64),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    let [calls, seconds, errors] = [(); 3].map(|()| Family::<Vec<(&str, String)>, Counter<f64>>::default());
    for statement in notable {
        let labels = vec![("queryid", statement.query_id.clone())];
        calls.get_or_create(&labels).inc_by(statement.totals.calls as f64);
        seconds.get_or_create(&labels).inc_by(statement.totals.seconds);
        errors.get_or_create(&labels).inc_by(statement.totals.errors as f64);
    }
    registry.register("notable_statement_calls", "Calls of the statements that take most time or fail most", calls);
    registry.register("notable_statement_seconds", "The time that those have taken", seconds);
    registry.register("notable_statement_errors", "How often those have failed", errors);
}

type Figure = (&'static str, &'static str, u64);

fn gauges(status: &NodeStatus) -> impl Iterator<Item = Figure> {
    let NodeStatus { memory, disk, .. } = *status;
    let open = |bytes: fn(&TransactionStatus) -> u64| status.open_transactions.iter().map(bytes).sum();
    [
        ("ready", "1 while the node answers", status.ready.into()),
        ("position", "The LSN that is durable, forwarded or visible here", status.position.0),
        ("followers", "Nodes that follow this one", status.followers),
        ("memory_budget_bytes", "What the process may keep resident", memory.budget_bytes),
        ("memory_resident_bytes", "What it keeps resident", memory.resident_bytes),
        ("memory_peak_bytes", "The most that it has kept resident", memory.peak_bytes),
        ("retain_bytes", "The cap on the log and on finished spools", disk.retain_bytes),
        ("log_bytes", "The size of the WAL or the commit log", disk.log_bytes),
        ("spool_bytes", "The size of all spools", disk.spool_bytes),
        ("store_bytes", "The size of the store", disk.store_bytes),
        ("store_segments", "The columnar files in a replica's store", disk.segments),
        ("store_segment_bytes", "Their part of its size", disk.segment_bytes),
        ("disk_free_bytes", "What is free on the disk that holds them", disk.free_bytes),
        ("kept_copies", "Stores kept because the source may have lost commits", status.kept_copies.len() as u64),
        ("lock_waits", "Transactions that are waiting for another's lock", status.lock_waits),
        ("tables_copying", "Tables that are being copied from a PostgreSQL source", status.tables.copying),
        ("tables_set_aside", "Tables that are not replicated until a person acts", status.tables.set_aside),
        ("open_transactions", "Large transactions that are open", status.open_transactions.len() as u64),
        ("open_received_bytes", "Their changes that have arrived", open(|transaction| transaction.received_bytes)),
        ("open_staged_bytes", "Their changes that are in the store", open(|transaction| transaction.staged_bytes)),
        ("open_cut_bytes", "Their changes that were rolled back", open(|transaction| transaction.cut_bytes)),
    ]
    .into_iter()
}

fn counters(status: &NodeStatus) -> impl Iterator<Item = Figure> {
    let totals = status.totals;
    [
        ("commits", "Commits logged or received", totals.commits),
        ("log_syncs", "Syncs of the WAL or the commit log", totals.log_syncs),
        ("chunks", "Chunks added to spools", totals.chunks),
        ("chunk_change_bytes", "Changes in those chunks, before compression", totals.chunk_change_bytes),
        ("spool_written_bytes", "Writes to spools", totals.spool_written_bytes),
        ("cuts", "Rollbacks to a savepoint in large transactions", totals.cuts),
        ("received_bytes", "Bytes from the upstream", totals.received_bytes),
        ("sent_bytes", "Bytes to followers", totals.sent_bytes),
        ("seeds", "Times that the node has filled itself from a checkpoint", totals.base_backups),
        ("refills", "Times that the node has thrown its stream away, to fetch it again", totals.refills),
        ("sealed_segments", "Columnar files made of large transactions' rows", totals.sealed_segments),
        ("folds", "Ranges of keys that were rewritten into columnar files", totals.folds),
    ]
    .into_iter()
}
