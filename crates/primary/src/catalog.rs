//! The newest committed definition of every table, for writers. Like the overlay, it runs ahead of
//! the store: an entry changes when its commit gets a place in the log, under the name's exclusive
//! lock. Reading takes no lock.
//!
//! All definitions are in memory, so none may be added or grow once they take their [share](crate::budget).

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arc_swap::ArcSwap;
use freshet_types::database::View;
use freshet_types::{Column, Fault, Lsn, SqlError, SqlResult, SqlState, Table};
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

/// What the allocator adds to a column's name and default.
const COLUMN_OVERHEAD_BYTES: usize = 32;

pub struct Catalog {
    definitions: ArcSwap<Definitions>,
    changed: Notify,
    /// Of all [`Reserved`] definitions.
    reserved_bytes: Arc<AtomicUsize>,
    bytes_max: usize,
}

/// Room for a definition that an open transaction has made.
pub struct Reserved {
    total: Arc<AtomicUsize>,
    bytes: usize,
}

impl Drop for Reserved {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Relaxed);
    }
}

/// About how much memory a definition takes.
fn bytes_of(table: &Table) -> usize {
    let of_column = |it: &Column| {
        size_of::<Column>() + COLUMN_OVERHEAD_BYTES + it.name.len() + it.default.as_ref().map_or(0, String::len)
    };
    let of_view = table.view.as_ref().map_or(0, |view| view.sql.len());
    size_of::<Table>() + 2 * table.name.len() + of_view + table.columns.iter().map(of_column).sum::<usize>()
}

#[derive(Clone, Default)]
struct Definitions {
    tables: FxHashMap<String, (Arc<Table>, Lsn)>,
    last_drop: Lsn,
    bytes: usize,
}

impl Catalog {
    /// Takes every definition, even beyond `bytes_max`.
    pub fn load(view: &dyn View, bytes_max: usize) -> Result<Catalog, Fault> {
        let tables = view.tables().map_err(|error| Fault::Store(error.message))?;
        let bytes = tables.iter().map(|table| bytes_of(table)).sum();
        let tables = tables.into_iter().map(|table| (table.name.clone(), (table, Lsn::ZERO))).collect();
        let definitions = ArcSwap::from_pointee(Definitions { tables, last_drop: Lsn::ZERO, bytes });
        Ok(Catalog { definitions, changed: Notify::new(), reserved_bytes: Arc::default(), bytes_max })
    }

    /// Reserves room for a definition that is new, or larger than the `old`. Fails with `53200` if there is none.
    pub fn reserve(&self, old: Option<&Table>, new: Option<&Table>) -> SqlResult<Option<Reserved>> {
        let [old_bytes, bytes] = [old, new].map(|table| table.map_or(0, bytes_of));
        if bytes <= old_bytes {
            return Ok(None);
        }
        let reserved_before = self.reserved_bytes.fetch_add(bytes, Relaxed);
        let reserved = Reserved { total: self.reserved_bytes.clone(), bytes };
        if self.definitions.load().bytes + reserved_before + bytes > self.bytes_max {
            return Err(SqlError::new(
                SqlState::OUT_OF_MEMORY,
                "the definitions of all tables would not fit in memory",
            )
            .with_hint("Commit between changes of tables, drop some, or give each voter more --memory."));
        }
        Ok(Some(reserved))
    }

    /// The definition, and the commit that this answer rests on.
    pub fn get(&self, name: &str) -> (Option<Arc<Table>>, Lsn) {
        let definitions = self.definitions.load();
        definitions.tables.get(name).map_or((None, definitions.last_drop), |(table, at)| (Some(table.clone()), *at))
    }

    /// Waits until the name has a definition.
    pub async fn defined(&self, name: &str) -> (Arc<Table>, Lsn) {
        loop {
            let changed = self.changed.notified();
            if let (Some(table), at) = self.get(name) {
                return (table, at);
            }
            changed.await;
        }
    }

    /// Takes one commit's definitions, in the order that it made them.
    pub fn define(&self, changes: &[(&str, Option<&Arc<Table>>)], at: Lsn) {
        self.definitions.rcu(|definitions| {
            let mut next = Definitions::clone(definitions);
            for &(name, table) in changes {
                let old = if let Some(table) = table {
                    next.bytes += bytes_of(table);
                    next.tables.insert(name.to_owned(), (table.clone(), at))
                } else {
                    next.last_drop = next.last_drop.max(at);
                    next.tables.remove(name)
                };
                next.bytes -= old.map_or(0, |(old, _)| bytes_of(&old));
            }
            next
        });
        self.changed.notify_waiters();
    }
}
