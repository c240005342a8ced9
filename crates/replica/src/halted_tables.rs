//! Notices when readers lose a table, because it is to be copied again or is set aside.
//!
//! The stream drops such a table's rows before the new ones have come. If the source is lost in between,
//! the snapshot from just before is the [last copy](crate::last_copy) of them.

use std::collections::BTreeMap;

use freshet_store::{Snapshot, Store};
use freshet_types::database::View;
use freshet_types::{Lsn, SqlResult, TableState};
use tokio::time::Instant;

/// The last snapshot in which readers could read some tables.
#[derive(Clone)]
pub(crate) struct LastRead {
    pub view: Snapshot,
    pub tables: Vec<String>,
    pub since: Instant,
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

    /// Readers have moved from one snapshot to the other. Returns the first, if they have lost a table by that.
    pub fn pass(&mut self, before: Snapshot, after: &Snapshot) -> Option<LastRead> {
        if before.lsn() == after.lsn() {
            return None;
        }
        let is_lost =
            |name: &&String| is_readable(&before, name) == Some(true) && is_readable(after, name) == Some(false);
        let tables = Vec::from_iter(self.0.keys().filter(is_lost).cloned());
        self.0.retain(|_, position| *position >= after.lsn());
        (!tables.is_empty()).then(|| LastRead { view: before, tables, since: Instant::now() })
    }
}

/// Whether each of the tables can be read again, or has been dropped.
pub(crate) fn are_back(view: &Snapshot, tables: &[String]) -> bool {
    tables.iter().all(|name| is_readable(view, name) != Some(false))
}

/// `None` if there is no such table.
fn is_readable(view: &Snapshot, name: &str) -> Option<bool> {
    let state = || -> SqlResult<_> { view.table(name)?.map(|table| view.state_of(&table)).transpose() };
    state().map_or(Some(false), |state| state.map(|state| state == TableState::Streaming))
}
