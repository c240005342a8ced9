//! The copy of all tables, with which a slot begins. It reads nothing itself: every table starts
//! out needing a copy, and this only knows when the last of those has ended.
//!
//! In a first copy each table answers as soon as it is whole. A fresh copy is *hidden*: replicas
//! keep their old tables' definitions, [stay](Showing::Hold) at the last commit before it, and are
//! told of the new tables in one commit at its end.

use freshet_types::Lsn;
use freshet_types::showing::Showing;
use tracing::{info, warn};

use crate::catalog::{Catalog, CopyOfAll, Replicated, Rows, by_name};
use crate::pgoutput::Oid;
use crate::schema::TableSchema;
use crate::sequencer::Sequencer;
use crate::tables::{report, table_mut};

/// A table whose copy has failed so often no longer holds up the copy of all.
const TRIES_MAX: u8 = 3;

impl Catalog {
    /// Whether replicas have yet to be told of these tables.
    pub fn is_hidden(&self) -> bool {
        self.copy_of_all.as_ref().is_some_and(|all| all.shown_tables.is_some())
    }

    /// Whether replicas can answer for no table at the stream's position, and so are not fresh.
    pub(crate) fn shows_no_table(&self) -> bool {
        self.is_hidden() || self.copy_of_all.as_ref().is_some_and(|all| all.whole_bytes.is_none())
    }

    /// The origin, once the copy of all tables that began there has ended.
    pub fn finished_copy(&self) -> Option<Lsn> {
        self.whole_copy().filter(|_| self.copy_of_all.is_none())
    }
}

impl Replicated {
    /// Whether the copy of all tables cannot end before this one's has.
    pub fn holds_up_all(&self) -> bool {
        self.tries_among_all > 0 && matches!(self.rows, Rows::Stale(_)) && self.schema.can_stream()
    }
}

impl Sequencer {
    /// Replaces all tables by these, each of which awaits its copy.
    pub fn begin_copy_of_all(&mut self, schemas: Vec<TableSchema>) {
        let Catalog { copy_of_all, tables, lineage, .. } = self.catalog();
        let shown_tables = match copy_of_all {
            Some(interrupted) if self.catalog().shows_no_table() => interrupted.shown_tables.clone(),
            None if lineage.is_none() && tables.is_empty() => None,
            _ => Some(by_name(tables.values()).into_iter().map(|(name, table)| (name, table.id)).collect()),
        };
        if shown_tables.is_some() {
            // Even if replicas are held already, since a new one begins at the new origin.
            self.commit_catalog();
            self.commit_small(Showing::Hold.to_change());
        }
        let awaiting_copy = |schema: TableSchema| {
            let (reason, tries_among_all) = match schema.can_stream() {
                true => ("it has yet to be read to its end", TRIES_MAX),
                false => ("it has only now been published", 0),
            };
            let table = Replicated::new(self.new_table_id(), schema, Rows::Stale(reason.into()));
            if tries_among_all == 0 {
                report(&table);
            }
            (table.schema.oid, Replicated { tries_among_all, ..table })
        };
        let tables = schemas.into_iter().map(awaiting_copy).collect();
        let catalog = self.catalog_mut();
        (catalog.tables, catalog.copy_of_all) = (tables, Some(CopyOfAll { shown_tables, whole_bytes: None }));
    }

    /// Notes that a try at the table's copy has failed, for a reason that may last.
    pub fn use_up_try(&mut self, oid: Oid) {
        let table = table_mut(self, oid);
        table.tries_among_all = table.tries_among_all.saturating_sub(1);
    }

    /// Ends the copy of all tables, if there is one and no table holds it up.
    pub fn try_to_finish_copy_of_all(&mut self) {
        if self.catalog().copy_of_all.is_some() && !self.unsettled_tables().any(Replicated::holds_up_all) {
            self.finish_copy_of_all();
        }
    }

    /// Ends the copy of all tables. Any that are not whole go on with their own.
    pub fn finish_copy_of_all(&mut self) {
        match self.unsettled_tables().filter(|table| table.holds_up_all()).count() {
            0 => info!("the copy is whole"),
            tables => warn!(tables, "the copy of all tables has stalled, and leaves some to be copied later"),
        }
        let left_behind = self.unsettled_tables().filter(|table| table.tries_among_all > 0);
        for oid in Vec::from_iter(left_behind.map(|table| table.schema.oid)) {
            table_mut(self, oid).tries_among_all = 0;
        }
        self.end_copy_of_all();
    }
}
