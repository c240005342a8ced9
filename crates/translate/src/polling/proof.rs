//! Which changes of schema leave a replica's rows right.
//!
//! `pgoutput` sends no DDL, and the catalog shows only a table's schema before and after, never the statements
//! in between. So the question is whether *every* way from one to the other keeps the rows. A rename, a dropped
//! column, a wider `varchar` and a new column with a constant default do. Whatever is in doubt, a copy settles.

use freshet_types::Type;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::schema::{Attribute, TableSchema};
use crate::types::enum_of;

/// Why rows that were right for the table `before` may be wrong `after`, if they may.
pub fn doubt(before: &TableSchema, after: &TableSchema) -> Option<String> {
    let is_rewritten = before.file != after.file;
    let doubt = if after.is_materialized_view && before.memberships != after.memberships {
        "it has been refreshed"
    } else if !after.can_stream() || !before.stays_published_until(after) {
        "some of its changes may not have been published"
    } else if before.place() != after.place() {
        // The WAL names files, and there may have been others between these two.
        "it has been truncated or rewritten"
    } else if after.storage.is_some() && before.key_oid != after.key_oid
        || before.is_keyed_by_place() != after.is_keyed_by_place()
    {
        "its key has changed"
    } else if is_rewritten && !before.keeps_listing_until(after) {
        // SET UNLOGGED and SET LOGGED around a load leave the same trace as VACUUM FULL.
        "it has been rewritten, and may have been unlogged meanwhile"
    } else if before.key_oid != after.key_oid && before.logs_whole_rows {
        "its key has changed"
    } else {
        return doubt_of_values(before, after, is_rewritten);
    };
    Some(doubt.into())
}

/// The part of [`doubt`] that remains when it is known that the table has the same rows, and that
/// the stream has had all their changes.
pub fn doubt_of_values(before: &TableSchema, after: &TableSchema, is_rewritten: bool) -> Option<String> {
    let doubt = if before.key != after.key {
        "its key has changed"
    } else if before.key_may_lapse_until(after) {
        "the index of its key may have been switched off for a while"
    } else if after.key.is_empty() && !after.is_keyed_by_place() && has_other_whole_rows(before, after) {
        "it has no key, and its columns have changed"
    } else if is_rewritten && may_have_dropped_a_toasted_default(before, after) {
        "it has been rewritten, and has lost a column whose default may have been TOASTed"
    } else if before.money_locale().zip(after.money_locale()).is_some_and(|(old, new)| old != new) {
        "the source's lc_monetary has changed"
    } else if after.stored_and_computed().any(|(column, _)| !was_compared(before, column)) {
        "a stored generated column is new or has been altered, and must be compared with its expression"
    } else {
        let doubt =
            |column| column_doubt(before, column, is_rewritten).map(|why| format!("its column {} {why}", column.name));
        return after.columns.iter().find_map(doubt);
    };
    Some(doubt.into())
}

/// An update between the rewrite and the drop would have left that value "as before", and older rows do not have it.
fn may_have_dropped_a_toasted_default(before: &TableSchema, after: &TableSchema) -> bool {
    let is_dropped = |number| after.column(number).is_none() && after.computed.iter().all(|it| it.0.number != number);
    before.columns.iter().any(|column| column.may_toast_missing && is_dropped(column.number))
        || (before.columns_numbered + 1..=after.columns_numbered).any(is_dropped)
}

fn was_compared(before: &TableSchema, column: &Attribute) -> bool {
    before.stored_and_computed().any(|(old, _)| old.default_oid == column.default_oid)
}

/// Without a key, a row is found by all its values. Only a new column that is NULL in the old rows leaves those alone.
fn has_other_whole_rows(before: &TableSchema, after: &TableSchema) -> bool {
    let is_computed = |number| after.computed.iter().any(|(column, _)| column.number == number);
    let is_harmless = |number| after.column(number).map_or(is_computed(number), |column| column.missing.is_none());
    before.columns.iter().any(|column| after.column(column.number).is_none())
        || !(before.columns_numbered + 1..=after.columns_numbered).all(is_harmless)
}

fn column_doubt(before: &TableSchema, column: &Attribute, is_rewritten: bool) -> Option<&'static str> {
    let Some(old) = before.column(column.number) else {
        return match column.number <= before.columns_numbered {
            true => Some("was not sent before"),
            false => is_rewritten.then_some("is new, and the table has been rewritten"),
        };
    };
    let may_be_retyped =
        old.altered_by != column.altered_by && (old.default_oid.is_none() || old.default_oid != column.default_oid);
    if is_rewritten && may_be_retyped {
        Some("may have been rewritten")
    } else if old.is_excluded != column.is_excluded {
        Some(if column.is_excluded { "is now excluded" } else { "is no longer excluded" })
    } else if old.is_left_out() != column.is_left_out() {
        Some(if column.is_left_out() { "can no longer be read from the WAL" } else { "can now be read" })
    } else if is_rewritten && old.may_toast_missing {
        // An update would leave it "as before", and our rows from before the column do not have it.
        Some("has a default that may now be TOASTed")
    } else if !prints_alike(old.type_oid, column.type_oid) || !is_stored_alike(old.ty(), column.ty()) {
        Some("has another type")
    } else if !keeps_meaning(old, column) {
        Some("has a type that has been altered")
    } else {
        None
    }
}

/// Whether a value that was sent for the column at any time between the two means the same now.
///
/// An enum's value is stored as its label's oid, so a label may be renamed. But it is sent by name, so no name may have
/// passed from one label to another. Renames in several transactions could hide that, as could one that was undone.
fn keeps_meaning(old: &Attribute, new: &Attribute) -> bool {
    let Some((before, after)) = enum_of(old.ty()).zip(enum_of(new.ty())) else {
        return old.type_parts.iter().all(|part| new.type_parts.contains(part)) && old.prints_as(new);
    };
    let old_writers: FxHashMap<_, _> = old.type_parts.iter().map(|(name, writer)| (name, writer)).collect();
    let rewritten = new.type_parts.iter().filter(|part| old_writers.get(&part.0).is_some_and(|&old| *old != part.1));
    let writers: Vec<_> = rewritten.map(|part| part.1).collect();
    let new_labels: FxHashSet<_> = after.labels.iter().collect();
    let renamed: Vec<_> = before.labels.iter().filter(|label| !new_labels.contains(label)).collect();
    writers.len() == renamed.len()
        && writers.iter().all(|writer| *writer == writers[0])
        && renamed.iter().all(|(_, name)| after.labels.iter().all(|label| label.1 != *name))
}

/// Whether two of an enum's labels may have had each other's names for a while. The source prints a label under its
/// name of the moment, whatever the query's snapshot, so a copy of that time may have taken one for the other.
pub fn may_have_swapped_labels(before: &TableSchema, after: &TableSchema) -> bool {
    let mut kept = before.columns.iter().filter_map(|old| Some((old, after.column(old.number)?)));
    kept.any(|(old, new)| old.type_parts.iter().filter(|part| !new.type_parts.contains(part)).count() > 1)
}

/// Some types share their bytes on the source, so that no rewrite is needed, and yet print differently.
pub fn prints_alike(old_type_oid: u32, new_type_oid: u32) -> bool {
    const TEXT_AND_VARCHAR: [u32; 2] = [25, 1043];
    old_type_oid == new_type_oid || [old_type_oid, new_type_oid].iter().all(|oid| TEXT_AND_VARCHAR.contains(oid))
}

/// Whether a value that was encoded for one type is what the other would have made of it.
pub fn is_stored_alike(old: Type, new: Type) -> bool {
    match (old, new) {
        (Type::Char(_), _) | (_, Type::Char(_)) => old == new,
        (Type::Numeric(Some((_, old_scale))), Type::Numeric(Some((_, new_scale)))) => old_scale == new_scale,
        (Type::Numeric(_), Type::Numeric(None)) => true,
        (Type::Enum(old), Type::Enum(new)) => old.name.oid == new.name.oid,
        (Type::Array(old), Type::Array(new)) => is_stored_alike(*old, *new),
        _ => old == new || old.is_stored_as_text() && new.is_stored_as_text(),
    }
}
