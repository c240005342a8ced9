//! What a store, its snapshots and its background tasks all hold.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use freshet_types::{Fault, Lsn, Table, TableId, Xid};
use parking_lot::{Mutex, RwLock};

use crate::balances::Balances;
use crate::engine::{Access, Cursor, Engine};
use crate::indexes::Indexes;
use crate::lasting::LastingSnapshots;
use crate::metadata::{Metadata, MetadataWriter};
use crate::readers::SnapshotPin;
use crate::segments::{Layers, Shown};
use crate::system::{self, Key};
use crate::transactions::StatusLookup;
use crate::visibility::Visibility;

pub struct Shared {
    pub engine: Layers,
    pub visibility: Arc<Visibility>,
    pub metadata: Mutex<Metadata>,
    /// Held while a range of wide rows is split, which reads some of them.
    pub splitting: Mutex<()>,
    pub indexes: Indexes,
    pub balances: Balances,
    pub lasting: LastingSnapshots<Arc<SnapshotPin>>,
    /// See [`Store::amend_definitions`](crate::Store::amend_definitions).
    pub amended: OnceLock<BTreeMap<TableId, Arc<Table>>>,
}

/// A cursor, and a transaction table that is no newer than it.
pub struct VersionCursor {
    pub statuses: StatusLookup,
    pub cursor: Box<dyn Cursor>,
}

impl Shared {
    pub fn metadata_writer(&self) -> MetadataWriter<'_> {
        MetadataWriter::new(&*self.engine.rows, &self.visibility, self.metadata.lock())
    }

    pub fn read(&self, access: Access) -> VersionCursor {
        let statuses = StatusLookup::new(self.visibility.transactions.load());
        VersionCursor { statuses, cursor: self.engine.cursor(access) }
    }

    /// The same, but it may leave out versions that a snapshot at `lsn` does not show.
    pub fn read_at(&self, lsn: Lsn, access: Access) -> VersionCursor {
        let transactions = self.visibility.transactions.load();
        let shown = self.engine.manifest.may_have_segments.then(|| Shown(lsn, transactions.clone()));
        VersionCursor { statuses: StatusLookup::new(transactions), cursor: self.engine.merged_cursor(access, shown) }
    }

    /// A row's cursor over the memtables, and the position above which it misses nothing of the table.
    pub fn read_recent(&self, table: TableId) -> (VersionCursor, Lsn) {
        let statuses = StatusLookup::new(self.visibility.transactions.load());
        let (cursor, in_segments) = if self.engine.manifest.may_have_segments {
            let (cursor, set) = self.engine.capture(Access::RecentRow);
            (cursor, set.of(table).totals().highest_position)
        } else {
            (self.engine.rows.cursor(Access::RecentRow), Lsn::ZERO)
        };
        (VersionCursor { statuses, cursor }, self.visibility.flush_boundary.level().max(in_segments))
    }

    /// A large scan has taken this many rows from the engine, or by merging segments. Once enough have, the vacuum folds them.
    pub fn note_rows_scanned(&self, table: TableId, rows: u64) {
        if self.engine.manifest.segment_bytes > 0 && rows > 0 {
            *self.engine.rows_scanned.lock().entry(table).or_default() += rows;
        }
    }

    /// For an id that a reader's transaction table did not know: it must have begun since.
    pub fn check_begun(&self, xid: Xid) -> Result<(), Fault> {
        if self.visibility.transactions.load().summaries_for(xid) {
            return Ok(());
        }
        Err(Fault::Inconsistent(format!("the store holds a row of the unknown transaction {xid}")))
    }

    pub fn flush(&self) -> Result<(), Fault> {
        self.engine.flush()?;
        self.note_flushes()
    }

    /// Learns how far the engine has flushed, by itself or when asked.
    pub fn note_flushes(&self) -> Result<(), Fault> {
        if let Some(mark) = self.engine.get_flushed(&Key::Mark.encode())? {
            self.visibility.note_flushed(system::value(&mark)?);
        }
        Ok(())
    }
}

/// A task's access to the store, one bounded step at a time. Once revoked, no task holds the engine,
/// so the directory can be opened again at once.
#[derive(Clone)]
pub struct TaskAccess(Arc<RwLock<Option<Arc<Shared>>>>);

impl TaskAccess {
    pub fn new(shared: Arc<Shared>) -> TaskAccess {
        TaskAccess(Arc::new(RwLock::new(Some(shared))))
    }

    /// Cuts short the steps under way, and waits for them.
    pub fn revoke(&self) {
        if let Some(shared) = &*self.0.read() {
            shared.engine.stop();
            *shared.indexes.may_probes_write.lock() = false;
        }
        self.0.write().take();
    }

    pub fn with<T>(&self, step: impl FnOnce(&Shared) -> Result<T, Fault>) -> Result<T, Fault> {
        self.with_handle(|shared| step(shared))
    }

    /// The same, for a step that takes a snapshot. It must keep no clone of the handle.
    pub fn with_handle<T>(&self, step: impl FnOnce(&Arc<Shared>) -> Result<T, Fault>) -> Result<T, Fault> {
        step(self.0.read().as_ref().ok_or(Fault::Stopping)?)
    }
}
