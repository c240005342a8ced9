//! What a primary adds to its voter's status: its transactions, and what holds them up.

use std::time::Duration;

use freshet_net::status::{Holdup, NodeStatus};
use tokio::time::Instant;

use crate::Primary;

/// A heartbeat is committed twenty times as often.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);

impl Primary {
    pub fn status(&self) -> NodeStatus {
        let (node, end) = (&self.node, self.node.wal.end());
        let waits = [
            (node.store.status().throttled, "compaction"),
            (node.decoders.is_holding(end), "a decoder"),
            (node.followers.is_holding(end), "another voter's store"),
        ];
        let wait = waits.into_iter().find(|&(is_waiting, _)| is_waiting);
        let wait = wait.map(|(_, what)| format!("large transactions are waiting for {what}"));
        let wait = wait.or_else(|| node.admission.status());
        let holdup = self.are_commits_overdue().then_some(Holdup::Quorum);
        NodeStatus {
            is_pacing: holdup.is_none() && wait.is_some(),
            cause: holdup.map(|it| it.to_string()).or(wait),
            holdup,
            position: node.durable.get(),
            followers: node.decoders.links(),
            lock_waits: node.deadlock_detector().count_blocked(),
            open_transactions: node.large.status(),
            totals: node.wal.totals(),
            ..Default::default()
        }
    }

    /// Voters whose disks are full or slow still answer the leader, so it keeps its lease while nothing is committed.
    fn are_commits_overdue(&self) -> bool {
        let (durable, mut seen) = (self.node.durable.get(), self.node.durable_in_status.lock());
        if seen.0 != durable || durable == self.node.wal.end() {
            *seen = (durable, Instant::now());
        }
        seen.1.elapsed() > OVERDUE_AFTER
    }
}
