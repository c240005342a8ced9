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
    /// The tables that somebody has a [`Turn`] at. They keep their places in line.
    taken: FxHashSet<TableId>,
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
    fn try_pop(&self, is_alone: bool) -> Option<TableId> {
        let Line { order, members, taken } = &mut *self.line.lock();
        let table = order.remove(order.iter().position(|table| !taken.contains(table))?)?;
        members.remove(&table);
        taken.extend(is_alone.then_some(table));
        if !order.is_empty() {
            // One call is kept, however many tables have come.
            self.call.notify_one();
        }
        Some(table)
    }

    /// Waits for a table, and takes it. If `is_alone`, nobody else gets it until the turn is dropped.
    pub async fn pop(&self, is_alone: bool) -> Turn<'_> {
        loop {
            if let Some(table) = self.try_pop(is_alone) {
                return Turn { queue: self, table };
            }
            self.call.notified().await;
        }
    }
}

/// One piece of work on a table. Whoever has it must ask for the next afterwards.
pub struct Turn<'a> {
    queue: &'a Queue,
    pub table: TableId,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.queue.line.lock().taken.remove(&self.table);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_table_that_somebody_has_alone_waits_in_line_and_lets_others_by() {
        let queue = Queue::default();
        let next = || queue.pop(true).now_or_never();
        queue.push(TableId(1));
        let turn = next().unwrap();
        [1, 2].into_iter().for_each(|table| queue.push(TableId(table)));
        assert_eq!([next(), next()].map(|it| it.map(|it| it.table)), [Some(TableId(2)), None]);
        drop(turn);
        assert_eq!(next().unwrap().table, TableId(1));
    }
}
