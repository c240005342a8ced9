//! Finding out who holds some rows and what state they are in, and taking those that are free.
//!
//! A write moves from the write set to the store, a lock from the overlay to the store, and a commit
//! from the overlay to the store; each is in its new place before it leaves the old. So a survey reads
//! the write set, then the overlay, and only then opens its one cursor on the store. It spares
//! itself that last step for rows that the statement has read already, and that lie in no
//! [footprint](crate::footprints).

use std::sync::Arc;

use freshet_store::{Head, Version};
use freshet_types::{Fault, Lsn, Op, SqlResult, TableId, Xid};

use crate::large::Large;
use crate::locks::deadlock::{self, Wanted};
use crate::locks::rows::{Attempt, Committed, Ticket};
use crate::locks::{Locker, RowId};
use crate::node::Node;

pub struct Sight<'a> {
    pub id: RowId,
    pub hold: Hold<'a>,
    /// The surveyor's own last write. If there is one, `committed` is not looked for.
    pub own: Option<(Op, Vec<u8>)>,
    pub committed: Option<Committed>,
    /// The row was free, and is as the statement's view showed it. If so, nothing more is looked for.
    pub is_as_seen: bool,
}

pub enum Hold<'a> {
    /// The row was free, and is the surveyor's if it keeps the ticket.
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
    /// holder's write set since the survey, so the store is read again after that.
    pub fn has_written(&self, node: &Node, row: &RowId) -> Result<bool, Fault> {
        let unstaged = self.locker().and_then(|locker| locker.writes.lock().last_op(row));
        let op = match (unstaged.filter(|&op| op != Op::Lock), self) {
            (None, Blocker::Version { op, .. }) if *op != Op::Lock => Some(*op),
            (None, _) => node.store.newest(row.table).find(&row.key)?.open.map(|(_, staged)| staged.op),
            _ => unstaged,
        };
        Ok(op.is_some_and(|op| op != Op::Lock))
    }

    /// Waits until the row is worth another survey, which must be given the ticket at once.
    pub async fn wait<'a>(self, node: &'a Node, waiter: &Arc<Locker>, row: RowId) -> SqlResult<Option<Ticket<'a>>> {
        match self {
            Blocker::Entry(_) => {
                let (ticket, granted) = node.overlay.enqueue(&row, waiter);
                deadlock::wait(node, waiter.id, Wanted::Entry(row), granted).await?;
                return Ok(Some(ticket));
            }
            Blocker::Version { holder, applied, .. } => {
                let wanted = Wanted::Version(holder.clone(), applied);
                deadlock::wait(node, waiter.id, wanted, holder.frees_after(applied)).await?;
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

pub struct Surveyor<'a> {
    pub node: &'a Node,
    pub locker: Arc<Locker>,
    pub table: TableId,
}

impl<'a> Surveyor<'a> {
    /// One sight for each key. `seen` is the view that showed them all, if one did, and `granted` is for
    /// the first key. The caller must drop or keep every ticket before it waits for anything: until then
    /// it may be in the way of the row's true holder.
    pub fn survey<'k>(
        &self,
        xid: Option<Xid>,
        keys: impl Iterator<Item = &'k [u8]>,
        seen: Option<Lsn>,
        mut granted: Option<Ticket<'a>>,
    ) -> Result<Vec<Sight<'a>>, Fault> {
        self.node.check_running()?;
        let sight = |id| Sight { id, hold: Hold::Mine, own: None, committed: None, is_as_seen: false };
        let mut sights: Vec<_> = keys.map(|key| sight(RowId::new(self.table, key))).collect();
        self.read_write_set(&mut sights);

        for sight in &mut sights {
            let granted = granted.take();
            match sight.own {
                Some((Op::Lock, _)) => (sight.own, sight.committed) = (None, self.node.overlay.committed(&sight.id)),
                Some(_) => {}
                None => self.read_overlay(sight, granted),
            }
        }

        if let Some(seen) = seen {
            self.read_footprints(&mut sights, seen, xid);
        }

        // The overlay's word is final, and so is its silence about a key beyond the frontier.
        let is_unknown = |sight: &Sight| sight.own.is_none() && sight.committed.is_none() && !sight.is_as_seen;
        if !sights.iter().any(is_unknown) {
            return Ok(sights);
        }
        let applied = self.node.applied.get();
        let (mut cursor, frontier) = (None, self.node.overlay.frontiers.get(self.table, &self.node.store)?);
        for sight in sights.iter_mut().filter(|sight| is_unknown(sight) && sight.id.key[..] <= frontier[..]) {
            let head = cursor.get_or_insert_with(|| self.node.store.newest(self.table)).find(&sight.id.key)?;
            self.read_head(sight, head, xid, applied);
        }
        Ok(sights)
    }

    fn read_write_set(&self, sights: &mut [Sight]) {
        for batch in self.locker.writes.lock().batches().rev() {
            let batch = batch.read();
            for sight in sights.iter_mut().filter(|sight| sight.own.is_none()) {
                sight.own = batch.find(&sight.id, usize::MAX).map(|change| (change.op, change.row.to_vec()));
            }
        }
    }

    fn read_overlay(&self, sight: &mut Sight<'a>, granted: Option<Ticket<'a>>) {
        let mut published = None;
        let attempt = loop {
            let (attempt, committed) = self.node.overlay.try_take(&sight.id, &self.locker);
            sight.committed = committed;
            match attempt {
                Attempt::Held(holder) if holder.is_committing() && published != Some(holder.id) => {
                    holder.await_published();
                    published = Some(holder.id);
                }
                attempt => break attempt,
            }
        };
        sight.hold = match attempt {
            Attempt::Taken(ticket) => Hold::Taken(ticket),
            Attempt::Held(holder) if holder.id == self.locker.id => granted.map_or(Hold::Mine, Hold::Taken),
            Attempt::Held(holder) => Hold::Blocked(Blocker::Entry(holder)),
        };
    }

    fn read_footprints(&self, sights: &mut [Sight], seen: Lsn, xid: Option<Xid>) {
        let keys = || sights.iter().map(|sight| &sight.id.key[..]);
        let (Some(first), Some(last)) = (keys().min(), keys().max()) else { return };
        if self.node.large.may_have_touched(self.table, [first, last], seen, xid) {
            return;
        }
        for sight in sights {
            sight.is_as_seen = matches!(sight.hold, Hold::Taken(_)) && !self.node.stamps.may_be_after(&sight.id, seen);
        }
    }

    /// A version in the store overrules the overlay, whose entry was then only another surveyor's.
    fn read_head(&self, sight: &mut Sight, head: Head, xid: Option<Xid>, applied: Lsn) {
        sight.committed =
            head.committed.map(|(at, Version { op, position, row })| Committed { at, position, op, row: row.into() });
        let Some((holder, version)) = head.open else { return };
        if Some(holder) == xid {
            sight.hold = Hold::Mine;
            sight.own = (version.op != Op::Lock).then_some((version.op, version.row));
        } else if !matches!(sight.hold, Hold::Mine) {
            let blocker =
                self.node.large.get(holder).map(|holder| Blocker::Version { holder, op: version.op, applied });
            sight.hold = Hold::Blocked(blocker.unwrap_or(Blocker::Ended));
        }
    }
}
