//! The overlay: for each row in use, who holds it and who is next; and the [newest commits](super::recent)
//! of small transactions.
//!
//! A commit puts its version in and lets go of the lock in one step, and the version stays at least until
//! it is applied. So whoever reads an entry, and only then opens a cursor on the store, sees the row's
//! newest commit in one or the other. A version that is here is always the newest: a large transaction
//! holds each row here until it is staged, and takes the version away as it lets go.
//!
//! A released lock goes straight to the first in its queue, and wakes no one else.

use std::collections::VecDeque;
use std::collections::hash_map::Entry as Slot;
use std::sync::Arc;

use freshet_types::{Change, Lsn};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::gaps::Gaps;
pub use super::recent::Committed;
use super::recent::Recent;
use super::{Locker, LockerId};
use crate::row_id::RowId;

const SHARDS: usize = 512;

pub struct Overlay {
    shards: Box<[Aligned]>,
    /// For the versions in each shard, beyond those that are not yet applied.
    shard_bytes_max: usize,
    /// The shards that are over that, each listed once.
    overfull: Mutex<Vec<usize>>,
    pub gaps: Gaps,
}

#[derive(Default)]
#[repr(align(64))]
struct Aligned(Mutex<Shard>);

#[derive(Default)]
struct Shard {
    locks: FxHashMap<RowId, Entry>,
    recent: Recent,
}

type Grant = oneshot::Sender<()>;
type Queue = VecDeque<(Arc<Locker>, Grant)>;

struct Entry {
    holder: Arc<Locker>,
    /// Boxed, since a large transaction's many entries seldom have one.
    queue: Option<Box<Queue>>,
}

pub enum Attempt<'a> {
    Taken(Ticket<'a>),
    /// Perhaps by the one who asked.
    Held(Arc<Locker>),
}

impl Overlay {
    pub fn new(recent_bytes_max: usize) -> Overlay {
        Overlay {
            shards: (0..SHARDS).map(|_| Aligned::default()).collect(),
            shard_bytes_max: recent_bytes_max / SHARDS,
            overfull: Mutex::default(),
            gaps: Gaps::default(),
        }
    }

    /// Takes the row if it is free. Either way, returns its newest commit if that is here.
    pub fn try_take(&self, row: &RowId, locker: &Arc<Locker>) -> (Attempt<'_>, Option<Committed>) {
        let mut shard = self.shard(row);
        let attempt = match shard.take_if_free(row, locker) {
            Some(entry) => Attempt::Held(entry.holder.clone()),
            None => Attempt::Taken(self.ticket(row, locker)),
        };
        (attempt, shard.recent.get(row))
    }

    /// Joins the row's queue. The row is the locker's once the signal comes.
    pub fn enqueue(&self, row: &RowId, locker: &Arc<Locker>) -> (Ticket<'_>, oneshot::Receiver<()>) {
        let (grant, granted) = oneshot::channel();
        match self.shard(row).take_if_free(row, locker) {
            Some(entry) => entry.queue.get_or_insert_default().push_back((locker.clone(), grant)),
            None => drop(grant.send(())),
        }
        (self.ticket(row, locker), granted)
    }

    pub fn holder(&self, row: &RowId) -> Option<LockerId> {
        Some(self.shard(row).locks.get(row)?.holder.id)
    }

    /// The row's newest commit, if that is here.
    pub fn committed(&self, row: &RowId) -> Option<Committed> {
        self.shard(row).recent.get(row)
    }

    /// Does nothing unless the locker holds the row.
    pub fn release(&self, row: &RowId, locker: LockerId) {
        self.release_after(row, locker, |_| {});
    }

    /// Leaves a version for the next holder, and releases. Does nothing unless the locker holds the row.
    pub fn commit(&self, change: &Change, locker: LockerId, at: Lsn, position: Lsn) {
        let row = RowId::of(change);
        self.release_after(&row, locker, |recent| {
            let was_over = recent.is_over(self.shard_bytes_max);
            recent.put(&row, at, position, change);
            if !was_over && recent.is_over(self.shard_bytes_max) {
                self.overfull.lock().push(shard_of(&row));
            }
        });
    }

    /// Releases rows that a large transaction has staged: from now on only the store speaks for them.
    pub fn hand_to_store<'c>(&self, changes: impl Iterator<Item = Change<'c>> + Clone, locker: LockerId) {
        self.gaps.exclude(changes.clone().map(|change| (change.table, change.key)));
        for row in changes.map(|change| RowId::of(&change)) {
            self.release_after(&row, locker, |recent| recent.forget(&row));
        }
    }

    pub fn is_overfull(&self) -> bool {
        !self.overfull.lock().is_empty()
    }

    /// Drops versions that there is no room for, of those that are `applied`.
    pub fn trim(&self, applied: Lsn) {
        let overfull = std::mem::take(&mut *self.overfull.lock());
        for index in overfull {
            let recent = &mut self.shards[index].0.lock().recent;
            recent.age(applied, |rows| self.gaps.exclude(rows.map(|row| (row.table, &row.key[..]))));
            if recent.is_over(self.shard_bytes_max) {
                self.overfull.lock().push(index);
            }
        }
    }

    /// If the locker holds the row, does `last_act` and passes the row on, in one step.
    fn release_after(&self, row: &RowId, locker: LockerId, last_act: impl FnOnce(&mut Recent)) {
        let mut shard = self.shard(row);
        let Shard { locks, recent } = &mut *shard;
        let Some(entry) = locks.get_mut(row).filter(|entry| entry.holder.id == locker) else { return };
        last_act(recent);
        let Some((next, grant)) = entry.queue.as_mut().and_then(|queue| queue.pop_front()) else {
            locks.remove(row);
            return;
        };
        entry.holder = next;
        drop(shard);
        let _ = grant.send(());
    }

    fn shard(&self, row: &RowId) -> MutexGuard<'_, Shard> {
        self.shards[shard_of(row)].0.lock()
    }

    fn ticket(&self, row: &RowId, locker: &Locker) -> Ticket<'_> {
        Ticket { overlay: self, row: Some(row.clone()), locker: locker.id }
    }
}

fn shard_of(row: &RowId) -> usize {
    row.hash as usize % SHARDS
}

impl Shard {
    /// Returns the entry if the row was held already.
    fn take_if_free(&mut self, row: &RowId, locker: &Arc<Locker>) -> Option<&mut Entry> {
        match self.locks.entry(row.clone()) {
            Slot::Occupied(held) => Some(held.into_mut()),
            Slot::Vacant(free) => {
                free.insert(Entry { holder: locker.clone(), queue: None });
                None
            }
        }
    }
}

/// A hold on a row, or a place in its queue, that is given up when dropped.
pub struct Ticket<'a> {
    overlay: &'a Overlay,
    row: Option<RowId>,
    locker: LockerId,
}

impl Ticket<'_> {
    /// From here on the caller must see to the release.
    pub fn keep(mut self) -> RowId {
        self.row.take().expect("a ticket is kept once")
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let Some(row) = &self.row else { return };
        // Once out of the queue it cannot be granted the row, so the release misses nothing.
        if let Some(Entry { queue: Some(queue), .. }) = self.overlay.shard(row).locks.get_mut(row) {
            queue.retain(|(waiter, _)| waiter.id != self.locker);
        }
        self.overlay.release(row, self.locker);
    }
}
