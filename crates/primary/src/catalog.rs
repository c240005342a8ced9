//! The newest committed definition of every table, for writers. Like the overlay, it runs ahead of
//! the store: an entry changes when its commit gets a place in the log, under the name's exclusive
//! lock. Reading takes no lock.

use std::sync::Arc;

use arc_swap::ArcSwap;
use freshet_types::database::View;
use freshet_types::{Fault, Lsn, Table};
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

pub struct Catalog {
    definitions: ArcSwap<Definitions>,
    changed: Notify,
}

#[derive(Clone, Default)]
struct Definitions {
    tables: FxHashMap<String, (Arc<Table>, Lsn)>,
    last_drop: Lsn,
}

impl Catalog {
    pub fn load(view: &dyn View) -> Result<Catalog, Fault> {
        let tables = view.tables().map_err(|error| Fault::Store(error.message))?;
        let tables = tables.into_iter().map(|table| (table.name.clone(), (table, Lsn::ZERO))).collect();
        let definitions = ArcSwap::from_pointee(Definitions { tables, last_drop: Lsn::ZERO });
        Ok(Catalog { definitions, changed: Notify::new() })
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
                if let Some(table) = table {
                    next.tables.insert(name.to_owned(), (table.clone(), at));
                } else {
                    next.tables.remove(name);
                    next.last_drop = next.last_drop.max(at);
                }
            }
            next
        });
        self.changed.notify_waiters();
    }
}
