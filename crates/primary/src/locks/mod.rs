//! Locks on rows and on tables, and the search for deadlocks among those who wait for them.
//!
//! A row lock is in one of two places: an entry in the [overlay](rows), or an open large
//! transaction's version in the store. It moves from the first to the second, and is in both for a
//! moment. A locker looks in the same order, so it cannot miss one that is moving.

pub mod deadlock;
mod gaps;
mod recent;
pub mod rows;
pub mod tables;

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use crate::write_set::WriteSet;

/// Never used twice while the node runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LockerId(pub u64);

/// The part of a transaction that others can see.
pub struct Locker {
    pub id: LockerId,
    pub writes: Mutex<WriteSet>,
    committing: AtomicBool,
    publishing: Mutex<()>,
}

impl Locker {
    pub fn new(id: LockerId) -> Locker {
        Locker { id, writes: Mutex::default(), committing: AtomicBool::new(false), publishing: Mutex::new(()) }
    }

    /// Runs `publish`, which logs the commit and puts its rows in the overlay. They appear one by one,
    /// so whoever finds one still locked must look again, even if an open write would be no concern.
    pub fn commit<T>(&self, publish: impl FnOnce() -> T) -> T {
        let _publishing = self.publishing.lock();
        self.committing.store(true, Ordering::SeqCst);
        publish()
    }

    /// Blocks for the moment that [`Locker::commit`] has still to run.
    pub fn await_published(&self) {
        drop(self.publishing.lock());
    }

    pub fn is_committing(&self) -> bool {
        self.committing.load(Ordering::SeqCst)
    }
}
