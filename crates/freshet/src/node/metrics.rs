//! A node's status as Prometheus metrics. Nothing is counted here: each scrape reads one status.

use freshet_types::status::{NodeStatus, TransactionStatus};
use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub fn encode(status: &NodeStatus) -> String {
    let NodeStatus { memory, disk, totals, .. } = *status;
    let open = |bytes: fn(&TransactionStatus) -> u64| status.open_transactions.iter().map(bytes).sum();
    let gauges = [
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
        ("lock_waits", "Transactions that are waiting for another's lock", status.lock_waits),
        ("open_transactions", "Large transactions that are open", status.open_transactions.len() as u64),
        ("open_received_bytes", "Their changes that have arrived", open(|transaction| transaction.received_bytes)),
        ("open_staged_bytes", "Their changes that are in the store", open(|transaction| transaction.staged_bytes)),
        ("open_cut_bytes", "Their changes that were rolled back", open(|transaction| transaction.cut_bytes)),
    ];
    let counters = [
        ("commits", "Commits logged or received", totals.commits),
        ("log_syncs", "Syncs of the WAL or the commit log", totals.log_syncs),
        ("chunks", "Chunks added to spools", totals.chunks),
        ("chunk_change_bytes", "Changes in those chunks, before compression", totals.chunk_change_bytes),
        ("spool_written_bytes", "Writes to spools", totals.spool_written_bytes),
        ("cuts", "Rollbacks to a savepoint in large transactions", totals.cuts),
        ("received_bytes", "Bytes from the upstream", totals.received_bytes),
        ("sent_bytes", "Bytes to followers", totals.sent_bytes),
        ("seeds", "Times that the node has filled itself from a checkpoint", totals.seeds),
        ("refills", "Times that the node has thrown its stream away, to fetch it again", totals.refills),
    ];

    let role = ("role".into(), status.role.to_string().into());
    let mut registry = Registry::with_prefix_and_labels("freshet", [role].into_iter());
    if let Some(seconds) = status.lag_seconds {
        registry.register("lag_seconds", "The age of the newest heartbeat passed", ConstGauge::new(seconds));
    }
    gauges.into_iter().for_each(|(name, help, value)| registry.register(name, help, ConstGauge::<u64>::new(value)));
    counters.into_iter().for_each(|(name, help, value)| registry.register(name, help, ConstCounter::new(value)));

    let mut page = String::new();
    text::encode(&mut page, &registry).expect("writing to a string");
    page
}
