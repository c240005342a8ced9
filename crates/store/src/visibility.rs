//! Everything that decides who sees a version. The engine's filters hold it too. As first made it
//! condemns nothing, which covers compactions that start before recovery has ended.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use freshet_types::{Change, Lsn, TableId, WideRows};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::catalog::{CatalogWrites, Troubles};
use crate::flush_boundary::FlushBoundary;
use crate::garbage::{Collector, VersionsSeen};
use crate::latest::Latest;
use crate::readers::{Bounds, Readers, SnapshotPin};
use crate::snapshot::Marks;
use crate::system::Flushed;
use crate::transactions::{StatusLookup, TransactionTable};
use crate::zones::Zones;

#[derive(Default)]
pub struct Visibility {
    pub transactions: Latest<TransactionTable>,
    pub readers: Readers,
    pub flush_boundary: Arc<FlushBoundary>,
    pub zones: Zones,
    pub marks: Marks,
    pub troubles: Troubles,
    /// Knows of a wide row before it is written. Until there is one, readers share no lock here.
    wide_rows: OnceLock<Latest<WideRows>>,
    /// The first damage that the engine has found.
    pub damage: watch::Sender<Option<String>>,
    flushed: Mutex<Flushed>,
    /// For each table that has had a move, a commit through which all have been filled in, durably. The table's horizon
    /// does not pass it, since a later move may still need what lies under its old key.
    moves_filled: Mutex<BTreeMap<TableId, Lsn>>,
    catalog_writes: Mutex<CatalogWrites>,
    /// The highest position, since the start, of a delete that names its row's new key.
    last_key_change: AtomicU64,
}

impl Visibility {
    pub fn flushed(&self) -> Flushed {
        *self.flushed.lock()
    }

    pub fn note_flushed(&self, mark: Flushed) {
        let mut flushed = self.flushed.lock();
        *flushed = mark.max(*flushed);
    }

    pub fn bounds(&self) -> Bounds {
        self.readers.bounds(self.flushed().applied)
    }

    pub fn collector(&self, seen: VersionsSeen) -> Collector {
        let (statuses, bounds) = (StatusLookup::new(self.transactions.load()), self.bounds());
        // After the bounds: a move that has committed by their horizon is then listed, and so is a change of key.
        let last_key_change = Lsn(self.last_key_change.load(Ordering::SeqCst));
        Collector::new(statuses, bounds, self.moves_filled(), seen).after_key_change(last_key_change)
    }

    pub fn note_key_change(&self, position: Lsn) {
        self.last_key_change.fetch_max(position.0, Ordering::SeqCst);
    }

    pub fn moves_filled(&self) -> BTreeMap<TableId, Lsn> {
        self.moves_filled.lock().clone()
    }

    /// Comes before the move is written, and so before its commit is published.
    pub fn hold_for_move(&self, table: TableId) {
        self.moves_filled.lock().entry(table).or_insert_with(|| self.readers.applied());
    }

    pub fn note_moves_filled(&self, table: TableId, through: Lsn) {
        self.moves_filled.lock().entry(table).and_modify(|filled| *filled = through.max(*filled));
    }

    pub fn wide_rows(&self) -> Option<Arc<WideRows>> {
        self.wide_rows.get().map(Latest::load)
    }

    pub fn set_wide_rows(&self, rows: WideRows) {
        self.wide_rows.get_or_init(Latest::default).store(Arc::new(rows));
    }

    /// The commit `at` may have written any row of the catalog tables.
    pub fn note_catalog_commit(&self, at: Lsn) {
        self.catalog_writes.lock().note(at, None);
    }

    /// The commit `at` has made this change to a catalog table.
    pub fn note_catalog_change(&self, at: Lsn, change: &Change) {
        self.catalog_writes.lock().note(at, Some(change));
    }

    pub fn publish(&self, lsn: Lsn) {
        let last = self.readers.pin();
        let renewed = self.catalog_writes.lock().renew(&last.definitions, last.lsn, lsn);
        let definitions = renewed.map_or_else(|| last.definitions.clone(), Arc::new);
        self.readers.publish(SnapshotPin { lsn, definitions });
    }
}
