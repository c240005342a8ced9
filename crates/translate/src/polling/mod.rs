//! The feeder of [`CatalogChange`]s that knows the source's catalog only from readings of it.
//!
//! A reading shows what has changed, but neither where nor how. All that must be inferred for
//! that reason is here: between which commits a change lies ([`readings`]), whether a table's rows
//! have survived it ([`proof`]), whether the sender has kept up with it ([`doubts`], and [`comparisons`] for what those miss),
//! and at which commits the catalog is not known at all ([`stretches`]).

pub mod comparisons;
pub mod doubts;
pub mod orphans;
pub mod proof;
pub mod readings;
pub mod slot_making;
pub mod starving;
pub mod stretches;

use readings::{Circumstances, Moment, Readings, SchemaChange};

use crate::catalog_change::{CatalogChange, Object, Place, RowsAfter};
use crate::pgoutput::Oid;
use crate::schema::TableSchema;
use crate::transaction::Transaction;
use crate::{Replicated, Sequencer, Tables};

impl Readings {
    /// The stream is about to show something that only some readings cover. Applies each change
    /// that may lie before it.
    pub(crate) fn feed(&mut self, log: &mut Sequencer, tables: &mut Tables, is_covered_by: impl Fn(&Moment) -> bool) {
        while let Some(change) = self.changes.pop_front_if(|change| !is_covered_by(&change.since)) {
            apply(log, tables, change);
        }
    }

    /// The stream has a row of this table, so it has come to the change that made or published it, if one is queued.
    pub fn feed_up_to_table(&mut self, log: &mut Sequencer, tables: &mut Tables, oid: Oid) {
        let known = log.catalog().tables.get(&oid);
        // A table that is being withdrawn from the publication may still have rows from before that.
        let was_published = |table: &Replicated| {
            let earlier = table.transition.as_ref().and_then(|transition| transition.from.as_ref());
            !table.is_unpublished() || earlier.is_some_and(|earlier| !earlier.memberships.is_empty())
        };
        let names_it = |change: &SchemaChange| change.schemas.contains_key(&oid);
        let publishes_it = |change: &SchemaChange| {
            change.schemas.get(&oid).and_then(Option::as_ref).is_some_and(|it| !it.memberships.is_empty())
        };
        let first = self.changes.iter().position(publishes_it);
        let first = first.or_else(|| self.changes.iter().position(names_it).filter(|_| known.is_none()));
        if let Some(first) = first.filter(|_| !known.is_some_and(was_published)) {
            self.changes.drain(..=first).for_each(|change| apply(log, tables, change));
            log.commit_catalog();
        }
    }

    /// Has each table copied of which the transaction has written a value that may have been misread.
    pub(crate) fn check_type_uses(&self, log: &mut Sequencer, tables: &mut Tables, committing: &Transaction) {
        for (&(oid, used), &lsn) in &committing.type_uses {
            let Some(table) = tables.receiving(log, oid, committing) else { continue };
            if table.written_parts.may_mislead(used, lsn, || self.schemas(table)) {
                tables.recopy(log, oid, "the type of a column was altered just as it was written".into());
            }
        }
    }
}

fn apply(log: &mut Sequencer, tables: &mut Tables, change: SchemaChange) {
    let SchemaChange {
        since,
        until,
        landmark,
        schemas,
        overrides,
        rights,
        access_paths,
        is_of_paths_alone,
        circumstances,
    } = change;
    let migrations = doubts::compare(log, &tables.sender, &schemas, &circumstances);
    let place = Place::Between { after_reading: since.number, until, landmark };
    let mut objects = Vec::from_iter(access_paths.into_iter().map(|(oid, paths)| Object::AccessPaths(oid, paths)));
    objects.extend(overrides.map(|change| Object::Overrides(Box::new(change))));
    objects.extend((!rights.is_empty()).then(|| Object::Rights(Box::new(rights))));
    objects.extend(schemas.into_iter().map(|(oid, schema)| match schema {
        Some(schema) => Object::Table {
            rows: judge_rows(log, tables, &schema, since.number, &circumstances),
            schema: Box::new(schema),
        },
        None => Object::DroppedTable(oid),
    }));
    objects.extend((!is_of_paths_alone).then_some(Object::Unnamed));
    tables.apply(log, CatalogChange { place, objects });
    tables.rewrites.values_mut().for_each(|rewriter| rewriter.narrow(&since.snapshot));
    doubts::note(log, tables, migrations, &circumstances, until);
}

/// Whether the rows that replicas have of a table, or are being sent by a copy, are right for its next schema.
fn judge_rows(
    log: &Sequencer,
    tables: &Tables,
    next: &TableSchema,
    after_reading: u64,
    beside: &Circumstances,
) -> RowsAfter {
    let Some(table) = log.catalog().tables.get(&next.oid) else { return RowsAfter::Unknown("it is new".into()) };
    // Only the clones' columns are unpacked, since a change may be of every table.
    let (before, after) = (table.schema.clone(), next.clone());
    let copy = tables.reading_after_copy(next.oid);
    // A copy takes the table for what it was at the last reading before it.
    let is_misread = copy.is_some_and(|reading| after_reading < reading) && after.columns != before.columns;
    // The first reading of a session may be the first since all tables were copied.
    let may_span_copy = copy.is_some() || after_reading == 0;
    if is_misread {
        RowsAfter::Unknown("it was altered just as the last copy began".into())
    } else if may_span_copy && proof::may_have_swapped_labels(&before, &after) {
        RowsAfter::Unknown("labels of an enum may have swapped their names during the last copy".into())
    } else if !doubts::is_membership_unbroken(&before, &after, beside) {
        RowsAfter::Unknown("some of its changes may not have been published".into())
    } else {
        proof::doubt(&before, &after).map_or(RowsAfter::Kept, RowsAfter::Unknown)
    }
}
