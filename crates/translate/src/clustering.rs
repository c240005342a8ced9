//! Finds the rewrites after which the source must count a table, because they may have lost rows.
//!
//! `VACUUM FULL` reads a table's file from end to end. `CLUSTER` can drop live rows, and logs no delete for them:
//!
//! - It may read through an index, and then drops the rows that a broken one lacks.
//! - It drops a row that its own transaction has written, and has updated in a savepoint that was rolled back
//!   (`rewrite_heap_dead_tuple` takes the row for as dead as its successor).
//!
//! `CLUSTER` marks its index (`mark_index_clustered`), and only another write of that index's row
//! takes the mark away. So a rewrite was no `CLUSTER` by any index that the table has, if none is
//! marked and no index's row has changed. After any other, readers wait for a
//! [count](crate::copies::RangedCopy::recount), and a replica that has more rows asks for a copy.
//! That costs the source one scan of the table, and sends no rows.

use rustc_hash::FxHashMap;

use crate::access_paths::Clustering;
use crate::catalog::Catalog;
use crate::catalog_change::{Object, RowsAfter};
use crate::pgoutput::Oid;
use crate::schema::TableSchema;

/// The tables that must be counted once a change of these `objects` has been applied to the `known` ones.
pub(crate) fn tables_to_count(known: &Catalog, objects: &[Object]) -> Vec<Oid> {
    let (mut rewritten, mut later_paths) = (Vec::new(), FxHashMap::default());
    for object in objects {
        match object {
            Object::Table { schema, rows: RowsAfter::Kept } => {
                let Some(table) = known.tables.get(&schema.oid).filter(|it| it.schema.file != schema.file) else {
                    continue;
                };
                // The key's former index may have been marked, and a count may have read the former file.
                let key_index = |schema: &TableSchema| schema.key_history.index.map(|index| index.oid);
                let has_other_key = key_index(&table.schema) != key_index(schema);
                rewritten.push((schema.oid, has_other_key || table.is_being_recounted()));
            }
            // `VACUUM FULL` runs in no transaction that loads a table.
            Object::Table { schema, rows: RowsAfter::Follow(rows) } if rows.is_moved => {
                rewritten.push((schema.oid, !schema.key.is_empty()));
            }
            Object::AccessPaths(oid, paths) => _ = later_paths.insert(*oid, paths),
            _ => {}
        }
    }
    let may_be_clustered = |oid: &Oid| {
        let none = Clustering::default();
        let before = known.tables.get(oid).map_or(&none, |table| &table.access_paths.clustering);
        before.may_have_run_until(later_paths.get(oid).map_or(before, |paths| &paths.clustering))
    };
    rewritten.into_iter().filter(|(oid, is_due)| *is_due || may_be_clustered(oid)).map(|(oid, _)| oid).collect()
}
