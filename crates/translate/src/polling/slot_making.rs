//! The migrations that commit while a logical slot is being made.
//!
//! They precede the first reading of the catalog, and so no change tells of them. Yet a job that began before the slot was
//! ready may be open across them, and [the rules](super::doubts) must know of them when it commits.
//!
//! Their ids tell them apart. A transaction that had one before the making began has ended before any such job begins,
//! since `SnapBuildFindSnapshot` waits for it.

use std::collections::BTreeSet;

use freshet_types::Lsn;

use super::comparisons;
use crate::pgoutput::{Oid, SourceXid};
use crate::schema::{ALL_TABLES, TableSchema};
use crate::sequencer::Sequencer;
use crate::snapshot::XidRange;
use crate::tables::table_mut;

/// What the source has done between the start of a slot's making and the first reading of its catalog.
pub struct SlotMaking {
    /// The ids that it has given out.
    pub xids: XidRange,
    /// The oids of the listings that those have added to the publication.
    pub listings: BTreeSet<Oid>,
    /// All that the reading saw had committed by this place in the source's WAL.
    pub until: Lsn,
}

impl SlotMaking {
    /// Has each table that was migrated meanwhile remember that, as if it had been of every kind.
    pub fn note(&self, log: &mut Sequencer) {
        let schemas = log.catalog().tables.values().map(|table| &table.schema);
        let with_rows = schemas.filter(|it| it.file.is_some() && !it.is_materialized_view);
        for oid in Vec::from_iter(with_rows.filter(|it| self.has_migrated(it)).map(|it| it.oid)) {
            let migrations = table_mut(log, oid).migrations.get_or_insert_default();
            migrations.route.note(self.until, None);
            migrations.columns.note(self.until, None);
            migrations.types_until = self.until;
            comparisons::note_migration(log, oid, self.xids.end, false);
        }
    }

    fn has_migrated(&self, schema: &TableSchema) -> bool {
        let is_recent = |xid: SourceXid| self.xids.contains(xid);
        // A way of membership has its listing's oid first, and then only the ids of its rows' writers.
        let is_new_way = |way: &String| {
            let mut numbers = way.split(' ').filter_map(|word| word.parse().ok());
            let listing = if way.starts_with(ALL_TABLES) { None } else { numbers.next() };
            listing.is_some_and(|oid| self.listings.contains(&oid)) || numbers.any(is_recent)
        };
        is_recent(schema.altered_by)
            || schema.memberships.iter().any(is_new_way)
            || schema.columns.type_parts().any(|(_, writer)| is_recent(*writer))
            || schema.clone().columns.iter().any(|column| is_recent(column.altered_by))
    }
}
