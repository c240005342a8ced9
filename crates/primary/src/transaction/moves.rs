//! Following a row that has been given another key.
//!
//! A key's newest version does not say which row it is of: the row that a statement saw may have left, and
//! another may have come. The store's older versions do, but reading them means waiting for the log to be
//! synced and applied. Keys seldom change, so that is done only if some key has changed lately.

use std::sync::Arc;

use freshet_types::{Op, SqlResult, TableId};

use super::OpenTransaction;
use super::rows::{Seen, Target, concurrent_update};
use crate::node::Node;

/// Held by a transaction from its first change of a key until it has ended.
pub struct Mover(Arc<Node>);

impl Mover {
    pub fn new(node: Arc<Node>) -> Mover {
        node.key_changes.note_begun();
        Mover(node)
    }
}

impl Drop for Mover {
    fn drop(&mut self) {
        self.0.key_changes.note_ended(self.0.wal.end());
    }
}

impl OpenTransaction {
    /// Takes the target one step along its row's trail. `newest` is what the last commit did to its key,
    /// unless this transaction has written there since. Returns whether the row is still to be locked.
    pub(super) async fn trace(&self, table: TableId, target: &mut Target, newest: Option<Op>) -> SqlResult<bool> {
        let (node, seen) = (&self.changes.node, target.seen);
        node.applied.reached(self.rests_on).await?;
        let (through, is_news) = (node.applied.get(), |at, position| seen.is_before(at, position));
        target.row = None;
        match (node.store.newest(table).first_delete(&target.key, through, is_news)?, newest) {
            (Some(delete), _) if delete.row.is_empty() => return Ok(false),
            (Some(delete), _) => (target.key, target.seen) = (delete.row, Seen::Arrival(delete.position)),
            (None, None) => return Ok(false),
            (None, Some(Op::Update)) => target.seen = Seen::AsOf(through),
            (None, Some(Op::Insert)) if matches!(seen, Seen::Arrival(_)) => target.seen = Seen::AsOf(through),
            // There was a delete, and garbage collection has taken it.
            (None, Some(_)) => return Err(concurrent_update()),
        }
        Ok(true)
    }
}
