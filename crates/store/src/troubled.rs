//! Finds the tables that a replica's status must speak of, and holds the snapshots in which those could last be read.
//!
//! Status is sampled several times a second, and a catalog may have 50,000 tables and never rest. So
//! the catalog is read once, and after that only the definitions that are written.

use std::collections::BTreeSet;

use freshet_types::database::View;
use freshet_types::{Fault, Lsn, SqlResult, Table, TableState};

use crate::catalog::TroubledTable;
use crate::indexer::{catalog_keys, live_definitions};
use crate::{Lasting, Snapshot, Store};

/// A snapshot that an earlier run has [made lasting](Store::make_lasting), with the tables that it was held for.
pub struct LeftSnapshot {
    pub view: Snapshot,
    pub tables: Vec<String>,
    pub lasting: Lasting,
}

impl Store {
    /// Has one of this store's snapshots outlast a crash, for the sake of these tables. Only the publisher may call it.
    pub fn make_lasting(&self, view: &Snapshot, tables: Vec<String>) -> Result<Lasting, Fault> {
        let shared = &self.0.shared;
        shared.lasting.hold(&shared.engine, view.lsn(), shared.visibility.readers.pin_past(view.lsn()), tables)
    }

    /// The lasting snapshots that the store's files had, oldest first. Each is given once.
    pub fn take_left_snapshots(&self) -> Vec<LeftSnapshot> {
        let shared = &self.0.shared;
        shared.lasting.take_left(|pin, tables, lasting| LeftSnapshot {
            view: Snapshot::pinned(shared.clone(), pin),
            tables,
            lasting,
        })
    }

    /// The tables that do not stream, or have a column that no query may read, in the catalog's order.
    pub fn troubled_tables(&self) -> SqlResult<Vec<TroubledTable>> {
        let shared = &self.0.shared;
        let watch = &shared.visibility.troubles;
        let mut known = watch.known.lock();
        let written = watch.unread.lock().replace(BTreeSet::new());
        let read = || -> SqlResult<()> {
            for key in written.map_or_else(|| catalog_keys(shared), Ok)? {
                let (table, is_lasting) = self.read_trouble(&key)?;
                if !is_lasting {
                    watch.note_unread(&key);
                }
                match table {
                    Some(table) => known.insert(key, table),
                    None => known.remove(&key),
                };
            }
            Ok(())
        };
        // After a failure, the next call starts over.
        read().inspect_err(|_| *watch.unread.lock() = None)?;
        Ok(known.values().cloned().collect())
    }

    /// Has every snapshot give these definitions in place of the stored ones with their ids. It is for a store that is
    /// written no more, and changes no file. Only the first call counts.
    pub fn amend_definitions(&self, tables: impl IntoIterator<Item = Table>) {
        self.0.shared.amended.get_or_init(|| tables.into_iter().map(|table| (table.id, table.into())).collect());
    }

    /// The names of the tables for which a definition that does not stream has been written since the last
    /// call, each with that change's position. It need not have been published yet.
    pub fn take_halted_tables(&self) -> Vec<(String, Lsn)> {
        std::mem::take(&mut self.0.shared.visibility.troubles.halted.lock())
    }

    /// Also says whether the answer lasts until the key is written again.
    fn read_trouble(&self, key: &[u8]) -> SqlResult<(Option<TroubledTable>, bool)> {
        let ((mut tables, is_settled), snapshot) = (live_definitions(&self.0.shared, key)?, self.snapshot());
        if !is_settled {
            tables = Vec::from_iter(tables.first().map_or(Ok(None), |table| snapshot.table(&table.name))?);
            // A job's definition of a table that does not show yet lies under another key than its name's.
            tables.retain(|table| Table::catalog_key(&table.name) == key);
        }
        let Some(table) = tables.pop() else { return Ok((None, is_settled)) };
        let (state, refused_columns) = (snapshot.state_of(&table)?, Vec::from_iter(table.refused_columns()));
        // A copy that is staged late ends with no change of the definition.
        let is_lasting = is_settled && state == table.state;
        let is_troubled = state != TableState::Streaming || !refused_columns.is_empty();
        Ok((is_troubled.then(|| TroubledTable { name: table.name.clone(), state, refused_columns }), is_lasting))
    }
}
