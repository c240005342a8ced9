//! Notices when readers lose a table, because it is to be copied again or is set aside.
//!
//! The stream drops such a table's rows before the new ones have come. If the source is lost in between,
//! the snapshot from just before is the [last copy](crate::last_copy) of them.
//!
//! A table is known by its oid on the source, which outlasts a rename and a copy, and also by its name: a
//! migration may move its rows to a new table that takes the name. A table that has another name than before costs
//! a scan of all tables' oids, and so does a new one that does not stream at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_store::{Lasting, Snapshot, Store};
use freshet_types::database::View;
use freshet_types::mirror::Mirror;
use freshet_types::{KeyRange, Lsn, SqlResult, Table, TableId, TableState};
use parking_lot::Mutex;
use tokio::time::Instant;

/// So many renamed tables are found again without a scan.
const NEW_NAMES_MAX: usize = 4096;

/// A table that readers have lost, as they last saw it.
#[derive(Clone)]
pub(crate) struct HaltedTable {
    pub name: String,
    /// A stream that release 0.1.0 began may not have told it.
    pub oid: Option<u32>,
}

/// The last snapshot in which readers could read some tables.
#[derive(Clone)]
pub(crate) struct LastRead {
    pub view: Snapshot,
    pub tables: Vec<HaltedTable>,
    pub since: Instant,
    /// Until it has been stored, a crash must not lose it.
    pub _lasting: Lasting,
}

/// The tables that may stop streaming once readers move on, each with the position by which it does.
#[derive(Default)]
pub(crate) struct HaltingTables(BTreeMap<String, Lsn>);

impl HaltingTables {
    /// Takes the store's news, and returns whether any table is halting.
    pub fn update(&mut self, store: &Store) -> bool {
        for (name, position) in store.take_halted_tables() {
            self.0.entry(name).and_modify(|latest| *latest = position.max(*latest)).or_insert(position);
        }
        !self.0.is_empty()
    }

    /// The names of the tables that are halting.
    pub fn names(&self) -> Vec<String> {
        self.0.keys().cloned().collect()
    }

    /// Readers have moved from one snapshot to the other. Returns the first, if they have lost a table by that.
    pub fn pass(&mut self, (before, _lasting): (Snapshot, Lasting), after: &Snapshot) -> Option<LastRead> {
        if before.lsn() == after.lsn() {
            return None;
        }
        let tables = lost_or_all(&before, after, self.0.keys());
        self.0.retain(|_, position| *position >= after.lsn());
        (!tables.is_empty()).then(|| LastRead { view: before, tables, since: Instant::now(), _lasting })
    }
}

/// As [`lost_between`]. A catalog that cannot be read is no proof that a snapshot is worthless, so then all count.
pub(crate) fn lost_or_all<'a>(
    before: &Snapshot,
    after: &Snapshot,
    names: impl Iterator<Item = &'a String> + Clone,
) -> Vec<HaltedTable> {
    let lost = lost_between(before, after, names.clone());
    lost.unwrap_or_else(|_| names.map(|name| HaltedTable { name: name.clone(), oid: None }).collect())
}

/// The tables that can be read `before`, and not `after`, where they or their namesakes have one of these names.
pub(crate) fn lost_between<'a>(
    before: &Snapshot,
    after: &Snapshot,
    names: impl Iterator<Item = &'a String>,
) -> SqlResult<Vec<HaltedTable>> {
    let (mut lost, mut perhaps_renamed) = (BTreeMap::new(), BTreeSet::new());
    let mut note = |table: &Table, oid| -> SqlResult<()> {
        if is_readable(before, table)? {
            lost.insert(table.name.clone(), oid);
        }
        Ok(())
    };
    for name in names {
        let Some(halted) = after.table(name)? else { continue };
        if is_readable(after, &halted)? {
            continue;
        }
        let mut namesakes_oid = None;
        if let Some(namesake) = before.table(name)? {
            namesakes_oid = Mirror::table_oid(namesake.id, before)?;
            note(&namesake, namesakes_oid)?;
        }
        perhaps_renamed.extend(Mirror::table_oid(halted.id, after)?.filter(|&oid| Some(oid) != namesakes_oid));
    }
    for (oid, table) in tables_with_oids(before, &perhaps_renamed)? {
        note(&table, Some(oid))?;
    }
    Ok(lost.into_iter().map(|(name, oid)| HaltedTable { name, oid }).collect())
}

/// Finds what has become of halted tables. It remembers the names that it has last found some under.
#[derive(Default)]
pub(crate) struct TableFinder(Mutex<BTreeMap<u32, String>>);

impl TableFinder {
    /// Whether each of the tables can be read again, or has been dropped.
    pub fn are_back(&self, view: &Snapshot, tables: &[HaltedTable]) -> bool {
        tables.iter().all(|table| matches!(self.unreadable_successor(view, table), Ok(None)))
    }

    /// The table as the view has it, or else the one that has taken its name, unless those can be read.
    pub fn unreadable_successor(&self, view: &Snapshot, halted: &HaltedTable) -> SqlResult<Option<Arc<Table>>> {
        let itself = halted.oid.map(|oid| self.find(view, oid, &halted.name)).transpose()?.flatten();
        for table in itself.into_iter().chain(view.table(&halted.name)?) {
            if !is_readable(view, &table)? {
                return Ok(Some(table));
            }
        }
        Ok(None)
    }

    /// The table that has this oid on the source, whatever it is called by now.
    pub fn find(&self, view: &Snapshot, oid: u32, old_name: &str) -> SqlResult<Option<Arc<Table>>> {
        let new_name = self.0.lock().get(&oid).cloned();
        for name in new_name.as_deref().into_iter().chain([old_name]) {
            if let Some(table) = view.table(name)?
                && Mirror::table_oid(table.id, view)? == Some(oid)
            {
                return Ok(Some(table));
            }
        }
        let Some((_, table)) = tables_with_oids(view, &[oid].into())?.pop() else { return Ok(None) };
        let mut new_names = self.0.lock();
        if new_names.len() == NEW_NAMES_MAX {
            new_names.clear();
        }
        new_names.insert(oid, table.name.clone());
        Ok(Some(Arc::new(table)))
    }
}

fn is_readable(view: &Snapshot, table: &Table) -> SqlResult<bool> {
    Ok(view.state_of(table)? == TableState::Streaming)
}

/// Those of the view's tables that have one of these oids on the source.
fn tables_with_oids(view: &Snapshot, oids: &BTreeSet<u32>) -> SqlResult<Vec<(u32, Table)>> {
    let (mut wanted, mut found) = (Mirror::table_ids(oids, view)?, Vec::new());
    if wanted.is_empty() {
        return Ok(found);
    }
    let mut catalog = view.scan(TableId::CATALOG, &KeyRange::default())?;
    while !wanted.is_empty()
        && let Some((_, row)) = catalog.next()?
    {
        let table = Table::from_catalog_row(row)?;
        found.extend(wanted.remove(&table.id).map(|oid| (oid, table)));
    }
    Ok(found)
}
