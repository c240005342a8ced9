//! Snapshots that outlast a crash. Each is named by one of the store's own rows, with the tables that it is held for.
//!
//! The row is written before the commits that follow it. So files that have those have the row too, and it needs no sync.
//!
//! Invariant: while the files may have the row, its snapshot is pinned. The pin goes only once its deletion is flushed.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use freshet_types::database::View;
use freshet_types::{Fault, Lsn};
use parking_lot::Mutex;

use crate::engine::{Batch, Engine};
use crate::readers::{Readers, SnapshotPin};
use crate::shared::Shared;
use crate::system::Key;
use crate::{Snapshot, Store};

/// While any clone lives, a store that is opened after a crash has the snapshot again.
#[derive(Clone)]
pub struct Lasting(Arc<()>);

/// A snapshot that an earlier run has left, with the tables that it was held for.
pub struct LeftSnapshot {
    pub view: Snapshot,
    pub tables: Vec<String>,
    pub lasting: Lasting,
}

#[derive(Default)]
pub(crate) struct LastingSnapshots {
    /// Spares each commit the lock.
    has_any: AtomicBool,
    by_position: Mutex<BTreeMap<Lsn, Entry>>,
}

struct Entry {
    pin: Arc<SnapshotPin>,
    tables: Vec<String>,
    state: State,
}

enum State {
    /// It is from an earlier run, and nobody has taken it yet.
    Left,
    Held(Weak<()>),
    /// Its row was deleted before this position was published.
    Deleted(Lsn),
}

impl LastingSnapshots {
    /// Pins the snapshots that a store's rows name. Call it before anything can be collected.
    pub fn recover(rows: BTreeMap<Lsn, Vec<String>>, readers: &Readers) -> LastingSnapshots {
        let has_any = AtomicBool::new(!rows.is_empty());
        let entry = |(lsn, tables)| (lsn, Entry { pin: readers.pin_past(lsn), tables, state: State::Left });
        LastingSnapshots { has_any, by_position: Mutex::new(rows.into_iter().map(entry).collect()) }
    }
}

impl Shared {
    /// Lets go of the snapshots that nobody holds any more. Only the publisher calls it, just before it publishes `next`.
    #[inline]
    pub(crate) fn sweep_lasting(&self, next: Lsn) -> Result<(), Fault> {
        if !self.lasting.has_any.load(Relaxed) {
            return Ok(());
        }
        let (mut entries, flushed) = (self.lasting.by_position.lock(), self.visibility.flushed().applied);
        entries.retain(|_, entry| !matches!(entry.state, State::Deleted(by) if by < flushed));
        for (&lsn, entry) in entries.iter_mut() {
            if matches!(&entry.state, State::Held(holders) if holders.strong_count() == 0) {
                let mut batch = Batch::default();
                batch.delete(&Key::Lasting(lsn).encode());
                self.engine.write(batch)?;
                entry.state = State::Deleted(next);
            }
        }
        self.lasting.has_any.store(!entries.is_empty(), Relaxed);
        Ok(())
    }
}

impl Store {
    /// Has one of this store's snapshots outlast a crash, for the sake of these tables. Only the publisher may call it.
    pub fn make_lasting(&self, view: &Snapshot, tables: Vec<String>) -> Result<Lasting, Fault> {
        let (shared, lsn) = (&self.0.shared, view.lsn());
        let mut entries = shared.lasting.by_position.lock();
        let written = entries.get(&lsn).filter(|entry| !matches!(entry.state, State::Deleted(_)));
        if written.is_none_or(|entry| entry.tables != tables) {
            shared.engine.write(Key::Lasting(lsn).set(&tables))?;
        }
        let holders = written.and_then(|entry| if let State::Held(it) = &entry.state { it.upgrade() } else { None });
        let (lasting, pin) = (Lasting(holders.unwrap_or_default()), shared.visibility.readers.pin_past(lsn));
        entries.insert(lsn, Entry { pin, tables, state: State::Held(Arc::downgrade(&lasting.0)) });
        shared.lasting.has_any.store(true, Relaxed);
        Ok(lasting)
    }

    /// The lasting snapshots that the store's files had, oldest first. Each is given once.
    pub fn take_left_snapshots(&self) -> Vec<LeftSnapshot> {
        let mut entries = self.0.shared.lasting.by_position.lock();
        let take = |entry: &mut Entry| {
            let lasting = Lasting(Arc::default());
            entry.state = State::Held(Arc::downgrade(&lasting.0));
            let view = Snapshot::pinned(self.0.shared.clone(), entry.pin.clone());
            LeftSnapshot { view, tables: entry.tables.clone(), lasting }
        };
        entries.values_mut().filter(|entry| matches!(entry.state, State::Left)).map(take).collect()
    }
}
