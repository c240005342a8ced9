//! The overlay: for each row in use, who holds it, who is next, and its newest commit if the store
//! does not have that yet.
//!
//! A commit puts its version in and lets go of the lock in one step, and the version counts until
//! `applied` passes it. So whoever reads an entry, and only then opens a cursor on the store, sees
//! the row's newest commit in one or the other.
//!
//! A released lock goes straight to the first in its queue, and wakes no one else.

use std::collections::VecDeque;
use std::collections::hash_map::Entry as Slot;
use std::sync::Arc;

use bytes::Bytes;
use freshet_types::{Lsn, Op};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::{Locker, LockerId, RowId};
use crate::watermark::Watermark;

const SHARDS: usize = 512;

/// A row's state as some transaction committed it.
#[derive(Clone)]
pub struct Committed {
    pub at: Lsn,
    pub position: Lsn,
    pub op: Op,
    pub row: Bytes,
}

pub struct Overlay {
    shards: Box<[Shard]>,
    applied: Arc<Watermark>,
}

#[derive(Default)]
#[repr(align(64))]
struct Shard(Mutex<FxHashMap<RowId, Entry>>);

#[derive(Default)]
struct Entry {
    holder: Option<Arc<Locker>>,
    rest: Option<Box<Contended>>,
}

/// What a large transaction's many entries seldom need.
#[derive(Default)]
struct Contended {
    committed: Option<Committed>,
    queue: VecDeque<(Arc<Locker>, oneshot::Sender<()>)>,
}

impl Entry {
    fn is_held_by(&self, locker: LockerId) -> bool {
        self.holder.as_ref().is_some_and(|holder| holder.id == locker)
    }

    fn committed_after(&self, applied: Lsn) -> Option<&Committed> {
        self.rest.as_ref()?.committed.as_ref().filter(|committed| committed.at > applied)
    }
}

pub enum Attempt<'a> {
    Taken(Ticket<'a>),
    /// Perhaps by the one who asked.
    Held(Arc<Locker>),
}

impl Overlay {
    pub fn new(applied: Arc<Watermark>) -> Overlay {
        Overlay { shards: (0..SHARDS).map(|_| Shard::default()).collect(), applied }
    }

    /// Takes the row if it is free. Either way, returns its newest commit if that is not in the store.
    pub fn try_take(&self, row: &RowId, locker: &Arc<Locker>) -> (Attempt<'_>, Option<Committed>) {
        let mut shard = self.shard(row);
        let entry = shard.entry(row.clone()).or_default();
        let attempt = match &entry.holder {
            Some(holder) => Attempt::Held(holder.clone()),
            None => {
                entry.holder = Some(locker.clone());
                Attempt::Taken(self.ticket(row, locker))
            }
        };
        (attempt, entry.committed_after(self.applied.get()).cloned())
    }

    /// Joins the row's queue. The row is the locker's once the signal comes.
    pub fn enqueue(&self, row: &RowId, locker: &Arc<Locker>) -> (Ticket<'_>, oneshot::Receiver<()>) {
        let (grant, granted) = oneshot::channel();
        let mut shard = self.shard(row);
        let entry = shard.entry(row.clone()).or_default();
        if entry.holder.is_some() {
            entry.rest.get_or_insert_default().queue.push_back((locker.clone(), grant));
        } else {
            entry.holder = Some(locker.clone());
            let _ = grant.send(());
        }
        (self.ticket(row, locker), granted)
    }

    pub fn holder(&self, row: &RowId) -> Option<LockerId> {
        Some(self.shard(row).get(row)?.holder.as_ref()?.id)
    }

    /// The row's newest commit, if that is not in the store.
    pub fn committed(&self, row: &RowId) -> Option<Committed> {
        self.shard(row).get(row)?.committed_after(self.applied.get()).cloned()
    }

    /// Does nothing unless the locker holds the row.
    pub fn release(&self, row: &RowId, locker: LockerId) {
        self.update(row, |entry| entry.is_held_by(locker));
    }

    /// Leaves a version for the next holder, and releases. Does nothing unless the locker holds the row.
    pub fn commit(&self, row: &RowId, locker: LockerId, version: Committed) {
        self.update(row, |entry| {
            let held = entry.is_held_by(locker);
            if held {
                entry.rest.get_or_insert_default().committed = Some(version);
            }
            held
        });
    }

    /// Drops the entry if all that it held is now in the store.
    pub fn forget_applied(&self, row: &RowId) {
        self.update(row, |_| false);
    }

    /// Changes an entry, passes it on if `change` says that its holder lets go, and drops it if it is
    /// left with nothing to say.
    fn update(&self, row: &RowId, change: impl FnOnce(&mut Entry) -> bool) {
        let mut shard = self.shard(row);
        let Slot::Occupied(mut slot) = shard.entry(row.clone()) else { return };
        let entry = slot.get_mut();
        let mut grant = None;
        if change(entry) {
            (entry.holder, grant) = entry.rest.as_mut().and_then(|rest| rest.queue.pop_front()).unzip();
        }
        if entry.holder.is_none() && entry.committed_after(self.applied.get()).is_none() {
            slot.remove();
        }
        drop(shard);
        if let Some(grant) = grant {
            let _ = grant.send(());
        }
    }

    fn shard(&self, row: &RowId) -> MutexGuard<'_, FxHashMap<RowId, Entry>> {
        self.shards[row.hash as usize % SHARDS].0.lock()
    }

    fn ticket(&self, row: &RowId, locker: &Locker) -> Ticket<'_> {
        Ticket { overlay: self, row: Some(row.clone()), locker: locker.id }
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
        self.overlay.update(row, |entry| {
            let held = entry.is_held_by(self.locker);
            if !held && let Some(rest) = &mut entry.rest {
                rest.queue.retain(|(waiter, _)| waiter.id != self.locker);
            }
            held
        });
    }
}
