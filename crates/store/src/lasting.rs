//! Snapshots that outlast a crash. Each is named by one of the store's own rows, with the tables that it is held for.
//!
//! The row is written before the commits that follow it. So files that have those have the row too, and it needs no sync.
//!
//! Invariant: while the files may have the row, its snapshot is pinned. The pin goes only once its deletion is flushed.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use freshet_types::{Fault, Lsn};
use parking_lot::Mutex;

use crate::engine::{Batch, Engine};
use crate::system::Key;

/// While any clone lives, a store that is opened after a crash has the snapshot again.
#[derive(Clone)]
pub struct Lasting(Arc<()>);

/// A `Pin` keeps what a snapshot sees from being collected.
pub(crate) struct LastingSnapshots<Pin> {
    /// Spares each commit the lock.
    has_any: AtomicBool,
    by_position: Mutex<BTreeMap<Lsn, Entry<Pin>>>,
}

struct Entry<Pin> {
    pin: Pin,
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

impl<Pin: Clone> LastingSnapshots<Pin> {
    /// Pins the snapshots that a store's rows name. Call it before anything can be collected.
    pub fn recover(rows: BTreeMap<Lsn, Vec<String>>, pin: impl Fn(Lsn) -> Pin) -> LastingSnapshots<Pin> {
        let has_any = AtomicBool::new(!rows.is_empty());
        let entry = |(lsn, tables)| (lsn, Entry { pin: pin(lsn), tables, state: State::Left });
        LastingSnapshots { has_any, by_position: Mutex::new(rows.into_iter().map(entry).collect()) }
    }

    /// Names the pinned snapshot in a row, unless that says the same already.
    pub fn hold(&self, engine: &impl Engine, lsn: Lsn, pin: Pin, tables: Vec<String>) -> Result<Lasting, Fault> {
        let mut entries = self.by_position.lock();
        let written = entries.get(&lsn).filter(|entry| !matches!(entry.state, State::Deleted(_)));
        if written.is_none_or(|entry| entry.tables != tables) {
            engine.write(Key::Lasting(lsn).set(&tables))?;
        }
        let holders = written.and_then(|entry| if let State::Held(it) = &entry.state { it.upgrade() } else { None });
        let lasting = Lasting(holders.unwrap_or_default());
        entries.insert(lsn, Entry { pin, tables, state: State::Held(Arc::downgrade(&lasting.0)) });
        self.has_any.store(true, Relaxed);
        Ok(lasting)
    }

    /// Gives `take` each snapshot of an earlier run that nobody has taken yet, oldest first.
    pub fn take_left<T>(&self, take: impl Fn(Pin, Vec<String>, Lasting) -> T) -> Vec<T> {
        let hand_over = |entry: &mut Entry<Pin>| {
            let lasting = Lasting(Arc::default());
            entry.state = State::Held(Arc::downgrade(&lasting.0));
            take(entry.pin.clone(), entry.tables.clone(), lasting)
        };
        self.by_position.lock().values_mut().filter(|entry| matches!(entry.state, State::Left)).map(hand_over).collect()
    }

    /// Lets go of the snapshots that nobody holds any more. Only the publisher calls it, just before it publishes `next`.
    #[inline]
    pub fn sweep(&self, engine: &impl Engine, flushed: impl FnOnce() -> Lsn, next: Lsn) -> Result<(), Fault> {
        if !self.has_any.load(Relaxed) {
            return Ok(());
        }
        let (mut entries, flushed) = (self.by_position.lock(), flushed());
        entries.retain(|_, entry| !matches!(entry.state, State::Deleted(by) if by < flushed));
        for (&lsn, entry) in entries.iter_mut() {
            if matches!(&entry.state, State::Held(holders) if holders.strong_count() == 0) {
                let mut batch = Batch::default();
                batch.delete(&Key::Lasting(lsn).encode());
                engine.write(batch)?;
                entry.state = State::Deleted(next);
            }
        }
        self.has_any.store(!entries.is_empty(), Relaxed);
        Ok(())
    }
}
