//! Who is reading, and at which commits.
//!
//! Each published commit has one [`Pin`], which all its snapshots share. A pin is listed before it
//! can be taken, and only the newest can be taken, so no snapshot slips past a collector's [`Bounds`].

use std::ops::Range;
use std::sync::{Arc, Weak};

use arc_swap::ArcSwap;
use freshet_types::Lsn;
use parking_lot::Mutex;

use crate::catalog::Definitions;

/// While it is held, what a snapshot at `lsn` sees is kept.
#[derive(Default)]
pub struct Pin {
    pub lsn: Lsn,
    pub definitions: Arc<Definitions>,
}

#[derive(Default)]
pub struct Readers {
    newest: ArcSwap<Pin>,
    /// Ascending.
    pins: Mutex<Vec<Weak<Pin>>>,
}

impl Readers {
    pub fn pin(&self) -> Arc<Pin> {
        self.newest.load_full()
    }

    pub fn applied(&self) -> Lsn {
        self.newest.load().lsn
    }

    pub fn publish(&self, pin: Pin) {
        let (pin, mut pins) = (Arc::new(pin), self.pins.lock());
        if pins.len() == pins.capacity() {
            pins.retain(|pin| pin.strong_count() > 0);
        }
        pins.push(Arc::downgrade(&pin));
        self.newest.store(pin);
    }

    /// `flushed` is the commit that a crash would go back to.
    pub fn bounds(&self, flushed: Lsn) -> Bounds {
        let pins = self.pins.lock();
        let horizon = flushed.min(self.applied());
        let held = pins.iter().filter_map(Weak::upgrade).map(|pin| pin.lsn);
        Bounds { horizon, readers: held.filter(|&lsn| lsn < horizon).collect() }
    }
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

    pub fn may_read_in(&self, commits: Range<Lsn>) -> bool {
        let first = self.readers.partition_point(|&reader| reader < commits.start);
        commits.end > self.horizon || self.readers.get(first).is_some_and(|&reader| reader < commits.end)
    }
}
