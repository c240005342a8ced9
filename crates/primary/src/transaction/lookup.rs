//! Finding out who holds some rows and what state they are in, and taking those that are free.
//!
//! A write moves from the write set to the store, a lock from the overlay to the store, and a commit
//! from the overlay to the store; each is in its new place before it leaves the old. So a lookup reads
//! the write set, then the overlay, and only then opens its one cursor on the store. It spares
//! itself that last step for rows that the statement has read already, and that lie in no
//! [footprint](crate::footprints).

use std::sync::Arc;

use freshet_store::{Head, Version};
use freshet_types::{Fault, Lsn, Op, SqlResult, TableId, Xid};

use crate::large::Large;
use crate::locks::Locker;
use crate::locks::deadlock::Wanted;
use crate::locks::rows::{Attempt, Committed, Ticket};
use crate::node::Node;
use crate::row_id::RowId;

pub struct RowState<'a> {
    pub id: RowId,
    pub hold: Hold<'a>,
    /// The locker's own last write. If there is one, `committed` is not looked for.
    pub own: Option<OwnWrite>,
    pub committed: Option<Committed>,
    /// The row was free, and is as the statement's view showed it. If so, nothing more is looked for.
    pub is_as_seen: bool,
}

pub struct OwnWrite {
    pub op: Op,
    pub row: Vec<u8>,
    /// It came before the transaction's last view.
    pub is_viewed: bool,
}

pub enum Hold<'a> {
    /// The row was free, and is the locker's if it keeps the ticket.
    Taken(Ticket<'a>),
    Mine,
    Blocked(Blocker),
}

pub enum Blocker {
    Entry(Arc<Locker>),
    /// A version in the store, which was there when that much was `applied`.
    Version {
        holder: Arc<Large>,
        op: Op,
        applied: Lsn,
    },
    /// The version's transaction has ended since it was read.
    Ended,
}

impl Blocker {
    /// Whether the holder may have a commit that the store does not show yet.
    pub fn is_committing(&self) -> bool {
        !matches!(self, Blocker::Entry(_)) && self.locker().is_none_or(Locker::is_committing)
    }

    /// Whether the holder has changed the row, rather than only locked it. A write may have left the
    /// holder's write set since the lookup, so the store is read again after that.
    pub fn has_written(&self, node: &Node, row: &RowId) -> Result<bool, Fault> {
        let unstaged = self.locker().and_then(|locker| locker.writes.lock().last_op(row));
        let op = match (unstaged.filter(|&op| op != Op::Lock), self) {
            (None, Blocker::Version { op, .. }) if *op != Op::Lock => Some(*op),
            (None, _) => node.store.newest(row.table).find(&row.key)?.open.map(|(_, staged)| staged.op),
            _ => unstaged,
        };
        Ok(op.is_some_and(|op| op != Op::Lock))
    }

    /// Waits until the row is worth another lookup, which must be given the ticket at once.
    pub async fn wait<'a>(self, node: &'a Node, waiter: &Arc<Locker>, row: RowId) -> SqlResult<Option<Ticket<'a>>> {
        match self {
            Blocker::Entry(_) => {
                let (ticket, granted) = node.overlay.enqueue(&row, waiter);
                node.deadlock_detector().wait(waiter.id, Wanted::Entry(row), granted).await?;
                return Ok(Some(ticket));
            }
            Blocker::Version { holder, applied, .. } => {
                let wanted = Wanted::Version(holder.clone(), applied);
                node.deadlock_detector().wait(waiter.id, wanted, holder.frees_after(applied)).await?;
            }
            Blocker::Ended => {}
        }
        Ok(None)
    }

    fn locker(&self) -> Option<&Locker> {
        match self {
            Blocker::Entry(locker) => Some(locker),
            Blocker::Version { holder, .. } => Some(&holder.locker),
            Blocker::Ended => None,
        }
    }
}

pub struct RowLookup<'a> {
    pub node: &'a Node,
    pub locker: Arc<Locker>,
    pub table: TableId,
}

impl<'a> RowLookup<'a> {
    /// One state for each key. `seen` is the view that showed them all, if one did, and `granted` is for
    /// the first key. The caller must drop or keep every ticket before it waits for anything: until then
    /// it may be in the way of the row's true holder.
    pub fn rows<'k>(
        &self,
        xid: Option<Xid>,
        keys: impl Iterator<Item = &'k [u8]>,
        seen: Option<Lsn>,
        mut granted: Option<Ticket<'a>>,
    ) -> Result<Vec<RowState<'a>>, Fault> {
        self.node.check_running()?;
        let state = |id| RowState { id, hold: Hold::Mine, own: None, committed: None, is_as_seen: false };
        let mut states: Vec<_> = keys.map(|key| state(RowId::new(self.table, key))).collect();
        let viewed_below = self.read_write_set(&mut states);

        for state in &mut states {
            let granted = granted.take();
            match state.own {
                Some(OwnWrite { op: Op::Lock, .. }) => {
                    (state.own, state.committed) = (None, self.node.overlay.committed(&state.id))
                }
                Some(_) => {}
                None => self.read_overlay(state, granted),
            }
        }

        if let Some(seen) = seen {
            self.read_footprints(&mut states, seen, xid);
        }

        // The overlay's word is final, and so is its silence about a key in a gap.
        let is_unknown = |state: &RowState| state.own.is_none() && state.committed.is_none() && !state.is_as_seen;
        if !states.iter().any(is_unknown) {
            return Ok(states);
        }
        let (applied, gaps, mut cursor) = (self.node.applied.get(), &self.node.overlay.gaps, None);
        for state in states.iter_mut().filter(|state| is_unknown(state) && !gaps.contain(self.table, &state.id.key)) {
            let head = cursor.get_or_insert_with(|| self.node.store.newest(self.table)).find(&state.id.key)?;
            if head == Head::default() {
                gaps.note_miss(self.table, &state.id.key, &self.node.store)?;
            }
            self.read_head(state, head, xid, applied, viewed_below);
        }
        // If the term has ended meanwhile, replay may have rolled back our own versions.
        self.node.check_running()?;
        Ok(states)
    }

    /// Returns the position below which the last view shows the writes that are no longer there.
    fn read_write_set(&self, states: &mut [RowState]) -> Lsn {
        let writes = self.locker.writes.lock();
        for (batch, viewed_bytes) in writes.newest_first() {
            let batch = batch.read();
            for state in states.iter_mut().filter(|state| state.own.is_none()) {
                state.own = batch.locate(&state.id, usize::MAX).map(|(offset, change)| OwnWrite {
                    op: change.op,
                    row: change.row.to_vec(),
                    is_viewed: offset < viewed_bytes,
                });
            }
        }
        writes.viewed_below()
    }

    fn read_overlay(&self, state: &mut RowState<'a>, granted: Option<Ticket<'a>>) {
        let mut published = None;
        let attempt = loop {
            let (attempt, committed) = self.node.overlay.try_take(&state.id, &self.locker);
            state.committed = committed;
            match attempt {
                Attempt::Held(holder) if holder.is_committing() && published != Some(holder.id) => {
                    holder.await_published();
                    published = Some(holder.id);
                }
                attempt => break attempt,
            }
        };
        state.hold = match attempt {
            Attempt::Taken(ticket) => Hold::Taken(ticket),
            Attempt::Held(holder) if holder.id == self.locker.id => granted.map_or(Hold::Mine, Hold::Taken),
            Attempt::Held(holder) => Hold::Blocked(Blocker::Entry(holder)),
        };
    }

    fn read_footprints(&self, states: &mut [RowState], seen: Lsn, xid: Option<Xid>) {
        let keys = || states.iter().map(|state| &state.id.key[..]);
        let (Some(first), Some(last)) = (keys().min(), keys().max()) else { return };
        if self.node.large.may_have_touched(self.table, [first, last], seen, xid) {
            return;
        }
        for state in states {
            state.is_as_seen = matches!(state.hold, Hold::Taken(_)) && self.node.stamps.last(&state.id) <= seen;
        }
    }

    /// A version in the store overrules the overlay, whose entry was then only another locker's.
    fn read_head(&self, state: &mut RowState, head: Head, xid: Option<Xid>, applied: Lsn, viewed_below: Lsn) {
        state.committed =
            head.committed.map(|(at, Version { op, position, row })| Committed { at, position, op, row: row.into() });
        let Some((holder, version)) = head.open else { return };
        if Some(holder) == xid {
            state.hold = Hold::Mine;
            let Version { op, position, row } = version;
            state.own = (op != Op::Lock).then_some(OwnWrite { op, row, is_viewed: position < viewed_below });
        } else if !matches!(state.hold, Hold::Mine) {
            let blocker =
                self.node.large.get(holder).map(|holder| Blocker::Version { holder, op: version.op, applied });
            state.hold = Hold::Blocked(blocker.unwrap_or(Blocker::Ended));
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_env::Env;

    use super::*;
    use crate::{Primary, PrimaryOptions};

    #[tokio::test]
    async fn a_lookup_tells_nothing_of_a_store_that_has_passed_to_replay_meanwhile() {
        let directory = tempfile::tempdir().unwrap();
        let options = PrimaryOptions { init: true, ..PrimaryOptions::new(directory.path()) };
        let primary = Primary::start(&Env::system(), options).await.unwrap();
        let lookup = RowLookup { node: &primary.node, locker: primary.node.new_locker(), table: TableId(7) };
        let keys = [&b"key"[..]].into_iter().inspect(|_| primary.node.halt());
        assert!(matches!(lookup.rows(None, keys, None, None), Err(Fault::Stopping)));
        primary.stop().await;
    }
}
