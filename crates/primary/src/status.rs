//! What a primary adds to its voter's status: its transactions, and what slows the large ones.

use freshet_net::status::NodeStatus;

use crate::Primary;

impl Primary {
    pub fn status(&self) -> NodeStatus {
        let (node, end) = (&self.node, self.node.wal.end());
        let waits = [
            (node.store.status().throttled, "compaction"),
            (node.decoders.is_holding(end), "a decoder"),
            (node.followers.is_holding(end), "another voter's store"),
        ];
        let wait = waits.into_iter().find(|&(is_waiting, _)| is_waiting);
        NodeStatus {
            is_pacing: wait.is_some(),
            cause: wait.map(|(_, what)| format!("large transactions are waiting for {what}")),
            position: node.durable.get(),
            followers: node.decoders.links(),
            lock_waits: node.deadlock_detector().count_blocked(),
            open_transactions: node.large.status(),
            totals: node.wal.totals(),
            ..Default::default()
        }
    }
}
