//! Finds the rewrites after which the source must count a table, because they may have lost rows.
//!
//! `VACUUM FULL` reads a table's file from end to end. `CLUSTER` can drop live rows, and logs no delete for them:
//!
//! - It may read through an index, and then drops the rows that a broken one lacks.
//! - It drops a row that its own transaction has written, and has updated in a savepoint that was rolled back
//!   (`rewrite_heap_dead_tuple` takes the row for as dead as its successor).
//!
//! `CLUSTER` marks its index (`mark_index_clustered`), and only another write of that index's row
//! takes the mark away. So a rewrite was no `CLUSTER` by any index that the table had, if none is
//! marked and no index's row has changed or gone. After any other, readers wait for a
//! [count](crate::copies::RangedCopy::recount), and a replica that has more rows asks for a copy.
//! That costs the source one scan of the table, and sends no rows.
//!
//! An index that is made, used and dropped at once leaves no mark. But it is sound, so only the second
//! loss can follow, and `VACUUM FULL` runs in no transaction that writes. So readers also wait if the
//! transaction that has rewritten a table has written it. A polled catalog only hints at who that was,
//! so there every rewrite is also counted [in the background](crate::copies::Counts::next_due). A
//! table with no key has no count: it is copied, unless the stream explains the new file by a `TRUNCATE`.

use rustc_hash::FxHashMap;

use crate::access_paths::Clustering;
use crate::catalog::Catalog;
use crate::catalog_change::{Object, Place, RowsAfter};
use crate::pgoutput::{Oid, SourceXid};
use crate::schema::TableSchema;
use crate::snapshot::{SourceSnapshot, precedes};

/// Why the source may have lost rows of a table, and sent no delete.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Sign {
    /// Only that an index has gone, or may have. Loaders drop those around a `TRUNCATE`, which a polled catalog
    /// shows as a rewrite too. So the count is called off if the stream brings one.
    LostIndex,
    /// Any other sign that a rewrite was `CLUSTER`.
    Other,
    /// It may have had [no replica identity](crate::polling::doubts) for a while.
    Identity,
}

impl Sign {
    pub(crate) fn reason(self) -> &'static str {
        match self {
            Sign::LostIndex | Sign::Other => "CLUSTER may have rewritten it",
            Sign::Identity => "rows may have been deleted while it had no replica identity",
        }
    }
}

/// What is known of the transaction that has rewritten a table.
#[derive(Clone, Copy)]
pub(crate) enum Rewriter {
    /// The physical WAL has shown it.
    Committing(SourceXid),
    /// A polled catalog has this id in the table's row. It may be a subtransaction's, which is later than its parent's.
    ItOrAParent(SourceXid),
    /// The same, and a snapshot has listed the id, so it is no subtransaction's. That is so of any
    /// long `VACUUM FULL` beside other work, and spares its table a count for the writers that queued.
    Top(SourceXid),
}

impl Rewriter {
    /// Takes the snapshot of the last reading before the rewrite showed.
    pub fn narrow(&mut self, before: &SourceSnapshot) {
        if let Rewriter::ItOrAParent(xid) = *self
            && before.running.iter().any(|&running| running as SourceXid == xid)
        {
            *self = Rewriter::Top(xid);
        }
    }

    /// The sign that it is if this transaction has written the table, unless that cannot be the rewriter.
    pub fn sign_of(self, writer: SourceXid) -> Option<Sign> {
        match self {
            Rewriter::Committing(xid) => (writer == xid).then_some(Sign::Other),
            Rewriter::Top(xid) => (writer == xid).then_some(Sign::LostIndex),
            Rewriter::ItOrAParent(xid) => (!precedes(xid, writer)).then_some(Sign::LostIndex),
        }
    }
}

/// The tables among these `objects` that keep their rows in another file than the `known` one.
pub(crate) fn rewritten<'a>(known: &'a Catalog, objects: &'a [Object]) -> impl Iterator<Item = &'a TableSchema> {
    objects.iter().filter_map(|object| {
        let Object::Table { schema, rows: RowsAfter::Kept } = object else { return None };
        known.tables.get(&schema.oid).filter(|table| table.schema.file != schema.file).map(|_| &**schema)
    })
}

/// The tables that must be counted once a change of these `objects` has been applied to the `known` ones.
pub(crate) fn tables_to_count(known: &Catalog, objects: &[Object], place: &Place) -> Vec<(Oid, Sign)> {
    let may_be_truncation = matches!(place, Place::Between { .. });
    let mut later_paths = FxHashMap::default();
    for object in objects {
        if let Object::AccessPaths(oid, paths) = object {
            later_paths.insert(*oid, &paths.clustering);
        }
    }
    let to_count = |object: &Object| {
        let Object::Table { schema, rows } = object else { return None };
        let (table, has_key, none) = (known.tables.get(&schema.oid), !schema.key.is_empty(), Clustering::default());
        let is_due = match rows {
            // A count that is under way may have read the former file.
            RowsAfter::Kept => table.filter(|table| table.schema.file != schema.file)?.is_being_recounted(),
            // `VACUUM FULL` runs in no transaction that loads a table.
            RowsAfter::Follow(rows) if rows.is_moved => true,
            _ => return None,
        };
        let before = table.map_or(&none, |table| &table.access_paths.clustering);
        let later = later_paths.get(&schema.oid).copied().unwrap_or(before);
        let key_index = |schema: &TableSchema| schema.key_history.index.map(|index| index.oid);
        let has_other_key = table.is_some_and(|table| key_index(&table.schema) != key_index(schema));
        if is_due || has_other_key || before.may_have_run_until(later) {
            return Some((schema.oid, Sign::Other));
        }
        // A table with no key is copied instead, so it first awaits a `TRUNCATE`.
        ((has_key || !may_be_truncation) && before.loses_an_index_until(later)).then_some((schema.oid, Sign::LostIndex))
    };
    objects.iter().filter_map(to_count).collect()
}
