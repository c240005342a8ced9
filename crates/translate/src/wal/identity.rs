//! Whether an update that was logged with no old key has left the key alone.
//!
//! It has if the table's replica identity was then what its schema says. But between two readings of the catalog it may
//! have been set to `NOTHING` and back, which leaves the same trace there as most other DDL. The WAL tells more: a commit
//! that changes the identity names the table among those that it has altered, and no writer runs beside it.
//!
//! ```text
//! reading ─── rows ─── altered ─── rows ─── altered ─── rows ─── reading
//!          as before              unknown              as after
//! ```
//!
//! So only updates between two such commits, or within one, are in doubt. Heap-only updates never are: the key's index
//! was there throughout, or the table is copied for that.

use rustc_hash::FxHashSet;

use super::ledger::Ledger;
use crate::catalog::{Alterations, Replicated};
use crate::pgoutput::Oid;
use crate::schema::TableSchema;
use crate::tables::table_mut;
use crate::{Sequencer, Tables};

/// For a transaction that is committing. `altered` has zero if it may have altered any table.
pub(super) fn check(log: &mut Sequencer, tables: &mut Tables, altered: &[Oid], updated_without_key: &FxHashSet<Oid>) {
    let altered: FxHashSet<Oid> = if altered.contains(&0) {
        log.catalog().tables.keys().copied().collect()
    } else {
        altered.iter().copied().collect()
    };
    for &oid in altered.union(updated_without_key) {
        let Some(Replicated { schema, transition: Some(transition), .. }) = log.catalog().tables.get(&oid) else {
            continue;
        };
        let may_differ = transition.from.as_ref().is_some_and(|from| writers(from) != writers(schema));
        let relies_on_identity = may_differ && updated_without_key.contains(&oid);
        let next = match (transition.alterations, altered.contains(&oid), relies_on_identity) {
            (_, true, true) | (Alterations::FollowedByUpdates, true, _) => {
                tables.recopy(log, oid, "it was updated while its replica identity may have been another".into());
                Alterations::Committed
            }
            (Alterations::NoneYet, true, false) => Alterations::Committed,
            (Alterations::Committed, false, true) => Alterations::FollowedByUpdates,
            _ => continue,
        };
        table_mut(log, oid).transition.iter_mut().for_each(|transition| transition.alterations = next);
    }
}

/// Has a table copied if its key has another index in the later reading, and this commit, which has written `pg_index`,
/// may have switched the former one off or on. No reading shows that any more.
///
/// An `UPDATE` of `pg_index` names only the index among the `altered`. Each step of `REINDEX CONCURRENTLY` names the table
/// too, and has written none of its rows.
pub(super) fn check_replaced_indexes(log: &mut Sequencer, tables: &mut Tables, altered: &[Oid], ledger: &Ledger) {
    for &index in altered {
        let Some(table) = tables.with_replaced_index(log, index) else { continue };
        let (oid, file) = (table.schema.oid, table.schema.place());
        if !altered.contains(&oid) || ledger.deliveries().any(|it| Some(it.file) == file) {
            tables.recopy(log, oid, "the former index of its key may have been switched off for a while".into());
        }
    }
}

/// The transactions that last wrote the catalog rows which hold its replica identity.
fn writers(schema: &TableSchema) -> (u32, Option<u32>) {
    (schema.altered_by, schema.storage.as_ref().map(|storage| storage.key_altered_by))
}
