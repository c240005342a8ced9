//! Finds the tables whose indexes are to be built before any query asks for them.
//!
//! The catalog is read once, and after that only the keys that are written. Open transactions'
//! definitions count too, so a table that a job creates and fills has its indexes at the commit.
//! Small tables are only measured in turn, so 50,000 of them cost a name each.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshet_types::{Fault, Lsn, Op, Table, TableId};

use crate::Snapshot;
use crate::combine::is_committed_by;
use crate::engine::{Access, Engine};
use crate::layout::{self, SYSTEM, Stored, Target};
use crate::shared::{Shared, TaskAccess};
use crate::transactions::VersionStatus;

/// A table with no segment and less than this in the engine is indexed only once it is probed.
const INDEXED_BYTES_MIN: u64 = 64 << 10;
/// One step reads so many definitions, and measures so many small tables.
const NAMES_READ: usize = 256;
const TABLES_MEASURED: usize = 32;
/// A job may redefine one table any number of times. Only a rollback can bring back an earlier version, and the
/// key is read again until the job has ended.
const OPEN_VERSIONS_MAX: usize = 4;

#[derive(Default)]
pub struct Definitions {
    has_listed: bool,
    has_swept: bool,
    /// The catalog's key of each table that has been asked about.
    asked: BTreeMap<TableId, Vec<u8>>,
    /// The same, the other way round.
    asked_by_key: BTreeMap<Vec<u8>, BTreeSet<TableId>>,
    /// The keys of the tables that were too small, and the last of them to be measured.
    small: BTreeMap<TableId, Vec<u8>>,
    measured: Option<TableId>,
    /// The keys that have a version whose fate is open. They are read again at each tick.
    unsettled: BTreeSet<Vec<u8>>,
    unread: BTreeSet<Vec<u8>>,
}

impl Definitions {
    /// Reads some of the definitions that have changed. Returns whether more are waiting.
    pub fn step(&mut self, access: &TaskAccess) -> Result<bool, Fault> {
        access.with_handle(|shared| {
            if shared.indexes.source.get().is_none() {
                return Ok(false);
            }
            if !self.has_listed {
                (self.unread, self.has_listed) = (catalog_keys(shared)?, true);
            }
            if self.unread.is_empty() {
                self.unread.append(&mut shared.indexes.redefined.lock());
                self.unread.append(&mut self.unsettled);
                let sealed = std::mem::take(&mut *shared.indexes.sealed.lock());
                self.unread.extend(sealed.iter().filter_map(|table| self.small.remove(table)));
                self.measure(shared);
            }
            for key in Vec::from_iter(self.unread.iter().take(NAMES_READ).cloned()) {
                self.read(shared, &key)?;
                self.unread.remove(&key);
            }
            if self.unread.is_empty() && !std::mem::replace(&mut self.has_swept, true) {
                shared.indexes.remove_unclaimed();
            }
            // An open transaction that defines thousands of tables must not keep this busy.
            Ok(!self.unread.is_empty() && self.unsettled.len() < NAMES_READ)
        })
    }

    /// Has the next few small tables read again if they have grown, and forgets those that are gone.
    fn measure(&mut self, shared: &Shared) {
        let later = self.small.range((Bound::Excluded(self.measured.unwrap_or(SYSTEM)), Bound::Unbounded));
        let tables = Vec::from_iter(later.take(TABLES_MEASURED).map(|(table, _)| *table));
        self.measured = tables.get(TABLES_MEASURED - 1).copied();
        // One is read again whatever its size, and comes back only if it is still defined.
        let checked = tables.get(shared.indexes.tick.load(Relaxed) as usize % (TABLES_MEASURED + 1)).copied();
        for table in tables.into_iter().filter(|&table| Some(table) == checked || is_large(shared, table)) {
            self.unread.extend(self.small.remove(&table));
        }
    }

    fn read(&mut self, shared: &Arc<Shared>, key: &[u8]) -> Result<(), Fault> {
        let Shared { indexes, engine, .. } = &**shared;
        let (source, view) = (indexes.source.get().expect("there is a source"), Snapshot::new(shared.clone()));
        let (tables, is_settled) = live_definitions(shared, key)?;
        if !is_settled {
            self.unsettled.insert(key.to_vec());
        }
        let mut declared = BTreeMap::<_, Vec<_>>::new();
        for table in tables.iter().filter(|table| table.view.is_none()) {
            if indexes.table(table.id).is_some() || is_large(shared, table.id) {
                self.small.remove(&table.id);
                self.asked.insert(table.id, key.to_vec());
                declared.entry(table.id).or_default().extend(source.indexes(&view, table));
            } else {
                self.small.insert(table.id, key.to_vec());
            }
        }
        let before = self.asked_by_key.remove(key).unwrap_or_default();
        if !declared.is_empty() {
            self.asked_by_key.insert(key.to_vec(), declared.keys().copied().collect());
        }
        // A table that this key no longer defines has no indexes, unless it has been renamed.
        for table in before {
            if !declared.contains_key(&table) && self.asked.get(&table).is_some_and(|known| known == key) {
                self.asked.remove(&table);
                declared.insert(table, Vec::new());
            }
        }
        for (table, wanted) in declared {
            let of_table = if wanted.is_empty() {
                indexes.table(table)
            } else {
                Some(indexes.keep(&engine.manifest, table, &wanted))
            };
            for kept in of_table.iter().flat_map(|of_table| of_table.kept()) {
                kept.wanted_at.store(indexes.tick.load(Relaxed), Relaxed);
                kept.is_declared.store(wanted.iter().any(|index| index.id() == kept.id), Relaxed);
            }
        }
        Ok(())
    }
}

fn is_large(Shared { engine, .. }: &Shared, table: TableId) -> bool {
    !engine.manifest.set().of(table).is_empty()
        || engine.rows.span_bytes(&layout::table_span(table)) >= INDEXED_BYTES_MIN
}

/// Every key of the catalog that has a version.
pub fn catalog_keys(shared: &Shared) -> Result<BTreeSet<Vec<u8>>, Fault> {
    let (span, mut keys) = (layout::table_span(TableId::CATALOG), BTreeSet::new());
    let mut cursor = shared.engine.cursor(Access::Bulk(&span.end));
    cursor.seek(&span.start);
    while let Some(entry) = cursor.entry()? {
        keys.insert(Stored::decode(entry)?.key().to_vec());
        cursor.step();
    }
    Ok(keys)
}

/// The definitions under a key that show now or are the likeliest to, and whether only the first kind is there.
pub fn live_definitions(shared: &Shared, key: &[u8]) -> Result<(Vec<Arc<Table>>, bool), Fault> {
    let (pin, target) = (shared.visibility.readers.pin(), Target::new(TableId::CATALOG, key, Lsn::MAX));
    let (mut versions, mut tables, mut is_settled) = (shared.read(Access::PassingRow), Vec::new(), true);
    versions.cursor.seek(target.bytes());
    while let Some(entry) = versions.cursor.entry()?.filter(|(found, _)| layout::prefix_of(found) == target.prefix()) {
        let version = Stored::decode(entry)?;
        let status = versions.statuses.of(&version);
        if status != VersionStatus::Void && version.op != Op::Lock {
            let shows = is_committed_by(status, pin.lsn);
            if version.op != Op::Delete && (shows || tables.len() < OPEN_VERSIONS_MAX) {
                // A definition that does not decode is for its readers to report.
                tables.extend(Table::from_catalog_row(version.row).ok().map(Arc::new));
            }
            if shows {
                break;
            }
            is_settled = false;
        }
        versions.cursor.step();
    }
    Ok((tables, is_settled))
}
