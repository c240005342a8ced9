//! The tables that wait for one kind of the indexer's work, in turn. Each is in line at most once.

use std::collections::VecDeque;

use freshet_types::TableId;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::sync::Notify;

#[derive(Default)]
pub struct Queue {
    line: Mutex<Line>,
    call: Notify,
}

#[derive(Default)]
struct Line {
    order: VecDeque<TableId>,
    members: FxHashSet<TableId>,
}

impl Queue {
    /// Puts a table in line, unless it is there.
    pub fn push(&self, table: TableId) {
        let mut line = self.line.lock();
        if line.members.insert(table) {
            line.order.push_back(table);
            drop(line);
            self.call.notify_one();
        }
    }

    /// Takes the first table, if there is one.
    pub fn try_pop(&self) -> Option<TableId> {
        let mut line = self.line.lock();
        line.order.pop_front().inspect(|table| _ = line.members.remove(table))
    }

    /// Waits for a table, and takes it.
    pub async fn pop(&self) -> TableId {
        loop {
            if let Some(table) = self.try_pop() {
                return table;
            }
            self.call.notified().await;
        }
    }
}
