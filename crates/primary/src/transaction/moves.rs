//! Following a row that has been given another key.
//!
//! A key's newest version does not say which row it is of: the row that a statement saw may have left, and
//! another may have come. The store's older versions do, but reading them means waiting for the log to be
//! synced and applied. Keys seldom change, so that is done only if some key has changed lately.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use freshet_types::{Lsn, Op, SqlResult, TableId};

use super::OpenTransaction;
use super::rows::{Candidate, Seen, concurrent_update};
use crate::node::Node;

#[derive(Default)]
pub struct Moves {
    open_movers: AtomicU64,
    /// At or after the commit of every mover that has ended.
    last_end: AtomicU64,
}

impl Moves {
    /// Whether any row may have changed its key after what was `seen`.
    pub fn since(&self, seen: Seen) -> bool {
        let open = self.open_movers.load(Ordering::SeqCst) > 0;
        let last_end = Lsn(self.last_end.load(Ordering::SeqCst));
        open || seen.is_before(last_end, last_end)
    }
}

/// Held by a transaction from its first change of a key until it has ended.
pub struct Mover(Arc<Node>);

impl Mover {
    pub fn new(node: Arc<Node>) -> Mover {
        node.moves.open_movers.fetch_add(1, Ordering::SeqCst);
        Mover(node)
    }
}

impl Drop for Mover {
    fn drop(&mut self) {
        self.0.moves.last_end.fetch_max(self.0.wal.end().0, Ordering::SeqCst);
        self.0.moves.open_movers.fetch_sub(1, Ordering::SeqCst);
    }
}

impl OpenTransaction {
    /// Takes the candidate one step along its row's trail. `newest` is what the last commit did to its key,
    /// unless this transaction has written there since. Returns whether the row is still to be locked.
    pub(super) async fn trace(&self, table: TableId, candidate: &mut Candidate, newest: Option<Op>) -> SqlResult<bool> {
        let (node, seen) = (&self.changes.node, candidate.seen);
        node.applied.reached(self.rests_on).await?;
        let (through, is_news) = (node.applied.get(), |at, position| seen.is_before(at, position));
        candidate.row = None;
        match (node.store.newest(table).first_delete(&candidate.key, through, is_news)?, newest) {
            (Some(delete), _) if delete.row.is_empty() => return Ok(false),
            (Some(delete), _) => (candidate.key, candidate.seen) = (delete.row, Seen::Arrival(delete.position)),
            (None, None) => return Ok(false),
            (None, Some(Op::Update)) => candidate.seen = Seen::AsOf(through),
            (None, Some(Op::Insert)) if matches!(seen, Seen::Arrival(_)) => candidate.seen = Seen::AsOf(through),
            // There was a delete, and garbage collection has taken it.
            (None, Some(_)) => return Err(concurrent_update()),
        }
        Ok(true)
    }
}
