//! How a primary looks to people: what stops it, or else what slows its large transactions.

use freshet_net::status::{DiskStatus, Holdup, MemoryStatus, NodeStatus, Role};

use crate::{Primary, copies};

impl Primary {
    pub fn status(&self) -> NodeStatus {
        let node = &self.node;
        let (store, ready) = (node.store.status(), !node.halted.is_cancelled() && node.is_established());
        let full = node.env.room.check().err().map(|full| full.to_string());
        let first = |causes: [(bool, &str); 2]| causes.into_iter().find_map(|(holds, it)| holds.then(|| it.to_owned()));
        let stopped_by = full.or(first([
            (node.halted.is_cancelled(), "the node is stopping"),
            (!ready, "waiting for a decoder to confirm the new epoch"),
        ]));
        let holdup = (stopped_by.is_none() && copies::are_overdue(node)).then_some(Holdup::Quorum);
        let trouble = stopped_by.or(holdup.map(|holdup| holdup.to_string()));
        let pace = first([
            (store.throttled, "large transactions are waiting for compaction"),
            (node.pace.is_holding(node.wal.end()), "large transactions are waiting for a decoder"),
        ]);
        NodeStatus {
            role: Role::Primary,
            database: Some(node.database.to_string()),
            ready,
            is_pacing: trouble.is_none() && pace.is_some(),
            cause: trouble.or(pace),
            holdup,
            position: node.durable.get(),
            followers: node.pace.links(),
            memory: MemoryStatus { budget_bytes: node.options.memory_bytes, ..Default::default() },
            disk: DiskStatus {
                retain_bytes: node.options.retain_bytes,
                log_bytes: node.log.bytes(),
                store_bytes: store.disk_bytes,
                ..Default::default()
            },
            lock_waits: node.deadlock_detector().count_blocked(),
            open_transactions: node.large.status(),
            totals: node.wal.totals(),
            ..Default::default()
        }
    }
}
