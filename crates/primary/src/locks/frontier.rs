//! For each table, a key beyond which the store has nothing that the overlay does not.
//!
//! Most new keys are above all earlier ones, or nearly, and so can be inserted with no look at the store.
//! A row is in the store, and then behind the frontier, before it leaves the overlay. So whoever misses
//! a row in the overlay, and then finds it beyond the frontier, knows that it has never been written.

use freshet_store::Store;
use freshet_types::{Fault, TableId};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// With more, all are forgotten, and those in use are found again.
const TABLES_MAX: usize = 1024;

pub type Key = SmallVec<[u8; 32]>;

#[derive(Default)]
pub struct Frontiers(RwLock<Tables>);

#[derive(Default)]
struct Tables {
    frontiers: FxHashMap<TableId, Frontier>,
    times_forgotten: u64,
}

#[derive(Default)]
struct Frontier {
    key: Key,
    /// Until then, `key` covers only what has left the overlay since the frontier was first asked for.
    covers_store: bool,
}

impl Frontier {
    fn raise(&mut self, key: &[u8]) {
        if *key > *self.key {
            self.key = Key::from_slice(key);
        }
    }
}

impl Frontiers {
    pub fn get(&self, table: TableId, store: &Store) -> Result<Key, Fault> {
        loop {
            if let Some(frontier) = self.0.read().frontiers.get(&table).filter(|frontier| frontier.covers_store) {
                return Ok(frontier.key.clone());
            }
            self.find(table, store)?;
        }
    }

    /// The rows must be in the store.
    pub fn pass<'a>(&self, rows: impl Iterator<Item = (TableId, &'a [u8])>) {
        let mut highest = FxHashMap::<TableId, &[u8]>::default();
        for (table, key) in rows {
            highest.entry(table).and_modify(|highest| *highest = key.max(highest)).or_insert(key);
        }
        let frontiers = &mut self.0.write().frontiers;
        for (table, key) in highest {
            frontiers.entry(table).and_modify(|frontier| frontier.raise(key));
        }
    }

    /// Starts to note the rows that leave, and only then asks the store for those that left before.
    fn find(&self, table: TableId, store: &Store) -> Result<(), Fault> {
        let times_forgotten = {
            let tables = &mut *self.0.write();
            if tables.frontiers.len() >= TABLES_MAX {
                tables.frontiers.clear();
                tables.times_forgotten += 1;
            }
            tables.frontiers.entry(table).or_default();
            tables.times_forgotten
        };
        let last = store.last_key(table)?.unwrap_or_default();
        let tables = &mut *self.0.write();
        if tables.times_forgotten == times_forgotten {
            let frontier = tables.frontiers.entry(table).or_default();
            frontier.raise(&last);
            frontier.covers_store = true;
        }
        Ok(())
    }
}
