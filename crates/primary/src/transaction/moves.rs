//! Following a row that has been given another key, and telling a deleted row from a later one at its key.
//!
//! A key's newest version does not say which row it is of: the row that a statement saw may have left, and
//! another may have come. The store's older versions do, and it keeps the deletes among them for as long as the
//! statement has its view. But reading them means waiting for the log to be synced and applied, so that is done
//! only if a row may have left this key since it was seen.
//!
//! The store may have forgotten just when a large transaction committed. So a commit is compared only with a snapshot that is
//! held, and the versions of one key with each other by their positions. A row's delete and its insert at the new key are
//! [logged together](super::changes), so whatever made way for it there lies before that delete.

use freshet_types::database::View;
use freshet_types::{Op, SqlResult, TableId};

use super::OpenTransaction;
use super::rows::{Seen, Target, concurrent_update};
use crate::row_id::RowId;

impl OpenTransaction {
    pub(super) fn may_have_left(&self, row: &RowId, seen: Seen) -> bool {
        let (node, is_news) = (&self.changes.node, |commit| seen.is_before(commit, commit));
        is_news(node.removals.last(row)) || is_news(node.wal.last_large_removal())
    }

    /// Takes the target one step along its row's trail. `newest` is what the last commit did to its key,
    /// unless this transaction has written there since. Returns whether the row is still to be locked.
    pub(super) async fn trace(&self, table: TableId, target: &mut Target, newest: Option<Op>) -> SqlResult<bool> {
        let (node, seen) = (&self.changes.node, target.seen);
        node.applied.reached(self.rests_on).await?;
        let snapshot = Box::new(node.store.snapshot());
        let through = snapshot.lsn();
        let delete =
            node.store.newest(table).first_delete(&target.key, through, |at, position| seen.is_before(at, position))?;
        (target.row, target.is_put_down, target.followed_through) = (None, false, Some(snapshot));
        match (delete, newest) {
            (Some(delete), _) if delete.row.is_empty() => return Ok(false),
            (Some(delete), _) => {
                target.first_key.get_or_insert(std::mem::replace(&mut target.key, delete.row));
                target.seen = Seen::Arrival(delete.position);
            }
            (None, None) => return Ok(false),
            (None, Some(Op::Update)) => target.seen = Seen::AsOf(through),
            (None, Some(Op::Insert)) if matches!(seen, Seen::Arrival(_)) => target.seen = Seen::AsOf(through),
            // There was a delete, and it has been collected, since a statement on one key has no view.
            (None, Some(_)) if matches!(seen, Seen::Version(_)) => return Ok(false),
            (None, Some(_)) => return Err(concurrent_update()),
        }
        Ok(true)
    }
}
