//! Who is reading, and at which commits.
//!
//! Each published commit has one [`SnapshotPin`], which all its snapshots share. A pin is listed before it
//! can be taken, and only the newest can be taken unless the horizon is being held back, so no
//! snapshot slips past a collector's [`Bounds`].

use std::ops::Range;
use std::sync::{Arc, Weak};

use freshet_types::{Lsn, Xid};
use parking_lot::Mutex;

use crate::catalog::Definitions;
use crate::latest::Latest;

/// While it is held, what a snapshot at `lsn` sees is kept.
#[derive(Default)]
pub struct SnapshotPin {
    pub lsn: Lsn,
    pub definitions: Arc<Definitions>,
}

#[derive(Default)]
pub struct Readers {
    newest: Latest<SnapshotPin>,
    pins: Mutex<Vec<Weak<SnapshotPin>>>,
    /// The horizon passes none of these.
    floors: Mutex<Vec<Weak<Lsn>>>,
}

impl Readers {
    pub fn pin(&self) -> Arc<SnapshotPin> {
        self.newest.load()
    }

    pub fn applied(&self) -> Lsn {
        self.newest.load().lsn
    }

    pub fn publish(&self, pin: SnapshotPin) {
        let (pin, mut pins) = (Arc::new(pin), self.pins.lock());
        assert!(pin.lsn >= self.applied(), "the snapshot never moves back");
        if pins.len() == pins.capacity() {
            pins.retain(|pin| pin.strong_count() > 0);
        }
        pins.push(Arc::downgrade(&pin));
        self.newest.store(pin);
    }

    /// While the floor is held, [`Readers::pin_past`] may be given any commit from there on.
    pub fn hold_horizon(&self) -> Arc<Lsn> {
        let mut floors = self.floors.lock();
        let floor = Arc::new(self.applied());
        floors.retain(|floor| floor.strong_count() > 0);
        floors.push(Arc::downgrade(&floor));
        floor
    }

    pub fn pin_past(&self, lsn: Lsn) -> Arc<SnapshotPin> {
        let pin = Arc::new(SnapshotPin { lsn, definitions: Arc::default() });
        self.pins.lock().push(Arc::downgrade(&pin));
        pin
    }

    /// `flushed` is the commit that a crash would go back to.
    pub fn bounds(&self, flushed: Lsn) -> Bounds {
        let (pins, floors) = (self.pins.lock(), self.floors.lock());
        let floors = floors.iter().filter_map(Weak::upgrade);
        let horizon = floors.fold(flushed.min(self.applied()), |horizon, floor| horizon.min(*floor));
        Bounds { horizon, readers: held_before(&pins, horizon) }
    }

    /// The commits before `lsn` at which a snapshot is held, ascending.
    pub fn held_before(&self, lsn: Lsn) -> Vec<Lsn> {
        held_before(&self.pins.lock(), lsn)
    }
}

fn held_before(pins: &[Weak<SnapshotPin>], end: Lsn) -> Vec<Lsn> {
    let held = pins.iter().filter_map(Weak::upgrade).map(|pin| pin.lsn);
    let mut readers: Vec<_> = held.filter(|&lsn| lsn < end).collect();
    readers.sort();
    readers
}

/// Every snapshot that exists or ever will, even after a crash, is one of `readers` or is at or after
/// the horizon. So bounds stay safe however old they grow.
#[derive(Clone, Debug)]
pub struct Bounds {
    pub horizon: Lsn,
    /// Ascending, and all before the horizon.
    pub readers: Vec<Lsn>,
}

impl Bounds {
    pub fn oldest(&self) -> Lsn {
        self.readers.first().copied().unwrap_or(self.horizon)
    }

    /// The same, with a horizon no later than `limit`.
    pub fn held_at(&self, limit: Lsn) -> Bounds {
        let readers = self.readers.iter().copied().filter(|&reader| reader < limit).collect();
        Bounds { horizon: self.horizon.min(limit), readers }
    }

    /// Whether the transaction has ended for good, and no snapshot was taken while it was open.
    pub fn has_none_within(&self, xid: Xid, commit: Lsn) -> bool {
        !self.may_read_in(xid.0 + 1..commit)
    }

    pub fn may_read_in(&self, commits: Range<Lsn>) -> bool {
        let first = self.readers.partition_point(|&reader| reader < commits.start);
        commits.end > self.horizon || self.readers.get(first).is_some_and(|&reader| reader < commits.end)
    }
}
