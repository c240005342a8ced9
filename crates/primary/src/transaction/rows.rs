//! Locking and writing rows by PostgreSQL's rules.
//!
//! - Only the committed state of a row decides whether it is wanted, so an UPDATE neither sees nor
//!   waits for another's insert.
//! - If a wanted row has changed by the time it is locked, READ COMMITTED asks the WHERE clause again.
//!   It follows a row to a new key, and leaves one that was deleted, even if another has its key now.
//!   REPEATABLE READ fails instead.
//! - A statement writes a row once. It knows its own writes by their having come after its view.
//! - A lock carries its last holder's commit, which may not be durable yet: the new holder rests on that, and so its
//!   later views show it. The row's version says which it is, or else a stamp that was left before the lock was freed.
//!   A lock that lies in the store is freed only by a commit that is durable.
//! - An insert waits for another's write of its key, but not for a mere lock.
//!
//! Rows are looked up a window at a time. A wait ends the window, and the next starts small again. Whoever waits has no
//! permit, no room for a wide row, and no more than a short row of the one that it waits for.

use std::collections::VecDeque;
use std::mem::take;
use std::sync::Weak;

use freshet_store::Snapshot;
use freshet_types::database::{KeyedRow, Qualifies};
use freshet_types::{Lsn, Op, SqlError, SqlResult, SqlState, TableId};

use super::OpenTransaction;
use super::changes::check_size;
use super::lookup::{Blocker, Hold, OwnWrite, RowLookup, RowState};
use crate::locks::rows::Ticket;
use crate::row_id::RowId;

const WINDOW_ROWS_MAX: usize = 512;
/// A longer row is read again after a wait for its lock.
const KEPT_ROW_BYTES_MAX: usize = 2 << 10;

/// A row that a statement wants to lock.
pub struct Target {
    pub key: Vec<u8>,
    pub seen: Seen,
    /// The row as it then was, if it qualified at this key.
    pub row: Option<Vec<u8>>,
    /// It qualified, but was dropped for a wait. The clause is not asked of it twice, since it may draw a random number.
    pub is_put_down: bool,
    /// Where the statement saw it, if it has been followed from there.
    pub first_key: Option<Vec<u8>>,
    /// How far it has been followed. Held, so that the store can still tell which commits came later.
    pub followed_through: Option<Box<Snapshot>>,
}

impl Target {
    pub fn new(key: Vec<u8>, seen: Seen, row: Option<Vec<u8>>) -> Target {
        Target { key, seen, row, is_put_down: false, first_key: None, followed_through: None }
    }

    pub fn all(rows: Vec<KeyedRow>, seen: Lsn) -> VecDeque<Target> {
        rows.into_iter().map(|KeyedRow { key, row }| Target::new(key, Seen::AsOf(seen), Some(row))).collect()
    }
}

/// What to do about a row that another transaction holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OnObstacle {
    Wait,
    Stop,
}

/// What the statement has seen of a row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Seen {
    Nothing,
    /// Its state in a snapshot that is held.
    AsOf(Lsn),
    /// The version at this position.
    Version(Lsn),
    /// Only that it left another key for this one, by the delete at this position.
    Arrival(Lsn),
}

impl Seen {
    pub fn is_before(self, commit: Lsn, position: Lsn) -> bool {
        match self {
            Seen::Nothing => false,
            Seen::AsOf(seen) => commit > seen,
            Seen::Version(seen) | Seen::Arrival(seen) => position > seen,
        }
    }
}

enum Action {
    Lock(Vec<u8>),
    /// As in PostgreSQL, a row that has ceased to qualify stays locked.
    LockAndSkip,
    Skip,
    Wait,
    /// What is at the key may be another row. With it is the last commit's doing, unless it is our own.
    Trace(Option<Op>),
}

impl OpenTransaction {
    /// Returns the rows, and the keys that it has stopped short of.
    pub(super) async fn lock_candidates(
        &mut self,
        table: TableId,
        mut targets: VecDeque<Target>,
        qualifies: Qualifies<'_>,
        on_obstacle: OnObstacle,
    ) -> SqlResult<(Vec<KeyedRow>, Vec<Vec<u8>>)> {
        self.changes.make_room_for_locks().await?;
        let node = self.changes.node.clone();
        let lookup = RowLookup { node: &node, locker: self.changes.locker.clone(), table };
        let (mut locked, mut window, mut granted) = (Vec::with_capacity(targets.len()), WINDOW_ROWS_MAX, None);
        while !targets.is_empty() {
            let keys = targets.iter().take(window).map(|target| &target.key[..]);
            // Only the first target can have been followed beyond the view.
            let seen = match targets[0] {
                Target { seen: Seen::AsOf(seen), row: Some(_), .. } => Some(seen),
                _ => None,
            };
            let (mut obstacle, mut astray) = (None, None);
            for mut state in lookup.rows(self.changes.xid(), keys, seen, granted.take())? {
                let action = self.decide(&mut targets[0], &mut state, qualifies)?;
                match (&action, state.hold) {
                    (Action::Lock(_) | Action::LockAndSkip, Hold::Taken(ticket)) => {
                        self.rests_on = self.rests_on.max(self.changes.keep(ticket));
                    }
                    (Action::Wait, Hold::Blocked(blocker)) => obstacle = Some((blocker, state.id)),
                    (Action::Trace(newest), _) => astray = Some(*newest),
                    _ => {}
                }
                if matches!(action, Action::Wait | Action::Trace(_)) {
                    window = 0;
                    break;
                }
                let key = targets.pop_front().expect("each state has its target").key;
                if let Action::Lock(row) = action {
                    locked.push(KeyedRow { key, row });
                }
            }
            if let Some((blocker, row)) = obstacle {
                if on_obstacle == OnObstacle::Stop {
                    break;
                }
                targets[0].is_put_down |= targets[0].row.take_if(|row| row.len() > KEPT_ROW_BYTES_MAX).is_some();
                granted = self.wait(blocker, &lookup, row).await?;
            }
            if let Some(newest) = astray
                && !self.trace(table, &mut targets[0], newest).await?
            {
                targets.pop_front();
            }
            window = (window * 2).clamp(1, WINDOW_ROWS_MAX);
        }
        Ok((
            locked,
            targets.iter_mut().map(|target| target.first_key.take().unwrap_or(take(&mut target.key))).collect(),
        ))
    }

    /// The ticket is kept through the wait for room, or waiters would hand it round for ever.
    async fn wait<'a>(
        &mut self,
        blocker: Blocker,
        lookup: &RowLookup<'a>,
        row: RowId,
    ) -> SqlResult<Option<Ticket<'a>>> {
        self.permit = None;
        let room = self.room.as_ref().and_then(Weak::upgrade);
        room.iter().for_each(|room| room.leave());
        let waiting = blocker.wait(lookup.node, &lookup.locker, row);
        let granted = match self.burden.as_ref().and_then(Weak::upgrade) {
            None => waiting.await?,
            Some(burden) => tokio::select! {
                biased;
                granted = waiting => granted?,
                error = burden.bear() => return Err(error),
            },
        };
        if let Some(room) = room {
            room.enter().await?;
        }
        Ok(granted)
    }

    fn decide(&mut self, target: &mut Target, state: &mut RowState, qualifies: Qualifies) -> SqlResult<Action> {
        if let Some(row) = target.row.take_if(|_| state.is_as_seen) {
            return Ok(Action::Lock(row));
        }
        if let Some(OwnWrite { op, row, is_viewed }) = state.own.take() {
            return Ok(match target.seen {
                Seen::Nothing if op != Op::Delete && qualifies(&row)? => Action::Lock(row),
                _ if is_viewed && op != Op::Delete && target.row.as_ref() == Some(&row) => Action::Lock(row),
                seen if !self.may_have_left(&state.id, seen) => Action::Skip,
                // We have written here since the view, perhaps after another transaction removed the row that it showed.
                _ if self.snapshot.is_some() => return Err(concurrent_update()),
                _ => Action::Trace(None),
            });
        }
        let blocked = match &state.hold {
            Hold::Blocked(blocker) if blocker.is_committing() => return Ok(Action::Wait),
            hold => matches!(hold, Hold::Blocked(_)),
        };
        let Some(newest) = &state.committed else { return Ok(Action::Skip) };
        self.rests_on = self.rests_on.max(newest.at);

        let changed = match target.seen {
            Seen::Nothing if newest.op == Op::Delete || !qualifies(&newest.row)? => return Ok(Action::Skip),
            Seen::Nothing => {
                (target.seen, target.row) = (Seen::Version(newest.position), Some(newest.row.to_vec()));
                false
            }
            Seen::Arrival(_) => return Ok(Action::Trace(Some(newest.op))),
            seen => seen.is_before(newest.at, newest.position),
        };
        if changed && self.snapshot.is_some() {
            return Err(concurrent_update());
        }
        // A statement on one key may as well have come later, so a hot row need never wait for a trace.
        let is_hot = |op| op == Op::Update && matches!(target.seen, Seen::Version(_));
        Ok(match newest.op {
            op if changed && !is_hot(op) && self.may_have_left(&state.id, target.seen) => Action::Trace(Some(op)),
            Op::Delete => Action::Skip,
            Op::Insert if changed => Action::Skip,
            _ if blocked => Action::Wait,
            _ => match target.row.take() {
                Some(row) if !changed => Action::Lock(row),
                _ if (target.is_put_down && !changed) || qualifies(&newest.row)? => Action::Lock(newest.row.to_vec()),
                _ => Action::LockAndSkip,
            },
        })
    }

    /// Fails if a row that is in the way was committed after `seen`.
    pub(super) async fn insert_rows(&mut self, table: TableId, rows: &[KeyedRow], seen: Lsn) -> SqlResult<Vec<usize>> {
        rows.iter().try_for_each(|row| check_size(&row.key, &row.row))?;
        let node = self.changes.node.clone();
        let lookup = RowLookup { node: &node, locker: self.changes.locker.clone(), table };
        let (mut duplicates, mut next, mut window, mut granted) = (Vec::new(), 0, WINDOW_ROWS_MAX, None);
        while next < rows.len() {
            let keys = self.window(&rows[next..], window).iter().map(|row| &row.key[..]);
            let mut obstacle = None;
            for state in lookup.rows(self.changes.xid(), keys, None, granted.take())? {
                let own = self.own_op(&state);
                let exists = own.or_else(|| self.committed_op(&state)).is_some_and(|op| op != Op::Delete);
                match state.hold {
                    Hold::Blocked(holder)
                        if !exists || holder.is_committing() || holder.has_written(&node, &state.id)? =>
                    {
                        (obstacle, window) = (Some((holder, state.id)), 0);
                        break;
                    }
                    _ if exists && own.is_none() && state.committed.is_some_and(|newest| newest.at > seen) => {
                        return Err(concurrent_update());
                    }
                    _ if exists => duplicates.push(next),
                    Hold::Taken(ticket) => self.changes.push(&ticket.keep(), Op::Insert, &rows[next].row),
                    _ => self.changes.push(&state.id, Op::Insert, &rows[next].row),
                }
                next += 1;
            }
            self.changes.make_room().await?;
            if let Some((blocker, row)) = obstacle {
                granted = self.wait(blocker, &lookup, row).await?;
            }
            window = (window * 2).clamp(1, WINDOW_ROWS_MAX);
        }
        Ok(duplicates)
    }

    fn own_op(&self, state: &RowState) -> Option<Op> {
        // An earlier row of the same window may have had this key.
        let own = matches!(state.hold, Hold::Mine).then(|| self.changes.locker.writes.lock().last_op(&state.id));
        own.flatten().filter(|&op| op != Op::Lock).or(state.own.as_ref().map(|own| own.op))
    }

    fn committed_op(&mut self, state: &RowState) -> Option<Op> {
        let newest = state.committed.as_ref()?;
        self.rests_on = self.rests_on.max(newest.at);
        Some(newest.op)
    }

    pub(super) async fn update_rows(&mut self, table: TableId, mut rows: &[KeyedRow]) -> SqlResult<()> {
        rows.iter().try_for_each(|row| check_size(&row.key, &row.row))?;
        while !rows.is_empty() {
            let window = self.window(rows, WINDOW_ROWS_MAX);
            rows = &rows[window.len()..];
            // A bare lock says that the row is written for the first time, which is the usual case.
            let mut again = Vec::new();
            for row in window {
                let id = RowId::new(table, &row.key);
                if self.changes.take_bare_lock(&id) {
                    self.changes.push(&id, Op::Update, &row.row);
                } else {
                    again.push(row);
                }
            }
            if !again.is_empty() {
                self.update_again(table, &again)?;
            }
            self.changes.make_room().await?;
        }
        Ok(())
    }

    /// To others, a row that was inserted and then updated is still a new row.
    fn update_again(&mut self, table: TableId, rows: &[&KeyedRow]) -> SqlResult<()> {
        let node = self.changes.node.clone();
        let lookup = RowLookup { node: &node, locker: self.changes.locker.clone(), table };
        let states = lookup.rows(self.changes.xid(), rows.iter().map(|row| &row.key[..]), None, None)?;
        for (state, row) in states.iter().zip(rows) {
            assert!(matches!(state.hold, Hold::Mine), "a row is locked before it is updated");
            let op = if matches!(state.own, Some(OwnWrite { op: Op::Insert, .. })) { Op::Insert } else { Op::Update };
            self.changes.push(&state.id, op, &row.row);
        }
        Ok(())
    }

    /// As many rows, up to `count`, as can be written before room has to be made again.
    fn window<'r>(&self, rows: &'r [KeyedRow], count: usize) -> &'r [KeyedRow] {
        let mut room = self.changes.room_bytes();
        let filled = rows.iter().take(count).position(|row| {
            room = room.saturating_sub(row.key.len() + row.row.len());
            room == 0
        });
        &rows[..filled.map_or(count.min(rows.len()), |last| last + 1)]
    }
}

pub fn concurrent_update() -> SqlError {
    SqlError::new(SqlState::SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
        .with_hint("Run the transaction again.")
}
