//! Decides, as a transaction commits, what has become of the rows of each table that it has changed.
//!
//! | The table's file | Its rows |
//! |---|---|
//! | was created by the transaction, and all its rows were logged | [follow](RowsAfter::Follow) under the file's id |
//! | is the one that it had, or continues that by whole pages | are [kept](RowsAfter::Kept) |
//! | is the one that it had, does not fit, and has never had a row | follow too, as if it were new |
//! | is any other, or rows were sent under a schema that does not fit the last | are copied |
//!
//! Rows that are still buffered are then read with the table's last schema. So a small transaction
//! may load a table first, and give it its key or its name afterwards.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_types::Lsn;
use rustc_hash::FxHashSet;

use super::new_files::{Contents, Descent, NewFiles, Target, Writing};
use super::open::Open;
use crate::catalog::{Alterations, Replicated, Rows};
use crate::pgoutput::{Oid, SourceXid};
use crate::polling::proof::doubt_of_values;
use crate::schema::{Attribute, FileId, TableSchema};
use crate::tables::table_mut;
use crate::types::enum_of;
use crate::{NewRows, Object, RowsAfter, Sequencer, Tables};

/// Gives its verdict to each table of a change that lies in the committing transaction `xid`. A
/// doubt that the feeder has of its own stands.
pub(super) fn judge(
    (xid, commit_start): (SourceXid, Lsn),
    files: &mut NewFiles,
    objects: &mut [Object],
    log: &mut Sequencer,
    tables: &mut Tables,
) {
    let mut former_files = FxHashSet::default();
    for object in objects {
        let oid = match object {
            Object::Table { schema, .. } => schema.oid,
            Object::DroppedTable(oid) => *oid,
            _ => continue,
        };
        let before = log.catalog().tables.get(&oid).and_then(|it| Some((it.schema.place()?, it)));
        former_files.extend(before.map(|(file, _)| file));
        let empty_as = before.and_then(|(file, table)| {
            tables.empty_files.remove(&file).filter(|&id| id == table.id && table.rows == Rows::Current)
        });
        if let Object::Table { schema, rows: rows @ RowsAfter::Kept } = object
            && schema.file.is_some()
        {
            let is_key_new = before.is_some_and(|(_, table)| table.schema.gains_key_in(schema));
            let is_under_lock = is_key_new && has_built_key(files, schema);
            tables.keyed_under_lock.extend(is_under_lock.then_some(oid));
            let empty_as = empty_as.filter(|_| is_under_lock || !is_key_new);
            // Only clones' columns are unpacked, since a change may be of every table.
            let verdict = verdict((xid, commit_start), files, &schema.clone(), empty_as.is_some(), log, tables);
            *rows = verdict.unwrap_or_else(RowsAfter::Unknown);
            let empty_as = match rows {
                RowsAfter::Kept => empty_as,
                RowsAfter::Follow(new_rows) => Some(new_rows.id),
                RowsAfter::Unknown(_) => None,
            };
            let is_empty = |&file: &FileId| files.descent(oid, file, log).is_some_and(|it| it.writings.is_empty());
            tables.empty_files.extend(schema.place().filter(is_empty).zip(empty_as));
        }
    }
    files.drop_unclaimed(&former_files);
}

/// Whether the transaction has given the index of the table's key its file, which takes a lock that
/// keeps writers out. A write of the table's row of `pg_class` proves no such thing: `GRANT` makes one.
fn has_built_key(files: &NewFiles, table: &TableSchema) -> bool {
    let index_file = table.place().zip(table.key_history.file).map(|((tablespace, _), file)| (tablespace, file));
    index_file.is_some_and(|file| files.has_created(file))
}

fn verdict(
    (xid, commit_start): (SourceXid, Lsn),
    files: &mut NewFiles,
    after: &TableSchema,
    was_empty: bool,
    log: &mut Sequencer,
    tables: &Tables,
) -> Result<RowsAfter, String> {
    let before = log.catalog().tables.get(&after.oid).map(|table| table.schema.clone());
    let descent = after.place().and_then(|file| files.descent(after.oid, file, log));
    let mut descent =
        descent.ok_or(if before.is_some() { "it has been truncated or rewritten" } else { "it is new" })?;
    if !after.can_stream() {
        return Err("it has been set aside".into());
    }
    if let Some((before, file)) = before.as_ref().zip(after.place()).filter(|_| was_empty && !descent.is_moved)
        && descent.contents == Contents::Committed
        && check_fit(before, after, false).is_err()
    {
        descent.contents = Contents::Logged { file, since: None };
    }
    if let Some(before) = before.filter(|_| descent.contents == Contents::Committed) {
        check_fit(&before, after, descent.is_moved)?;
        // A copy takes the table for what it was at the place that the stream had come to.
        if tables.may_copy_see(after.oid, xid, commit_start) && before.columns != after.columns {
            return Err("it was altered just as the last copy began".into());
        }
        // The source prints a label under its name of the moment, whatever the copy's snapshot.
        let may_span_copy = tables.reading_after_copy(after.oid).is_some()
            || log.catalog().lineage.as_ref().is_some_and(|lineage| commit_start < lineage.landmark.lsn);
        if may_span_copy && !has_kept_type_parts(&before, after) {
            return Err("a type of its columns was altered during the last copy".into());
        }
    }
    claim(files, &descent, after, log)
}

fn has_kept_type_parts(before: &TableSchema, after: &TableSchema) -> bool {
    let parts = FxHashSet::from_iter(after.columns.type_parts());
    let kept = before.columns.iter().filter(|old| after.column(old.number).is_some());
    kept.flat_map(|old| old.type_parts.iter()).all(|part| parts.contains(part))
}

/// Directs the rest of the table's rows to its contents, unless some were sent or skipped wrongly.
fn claim(
    files: &mut NewFiles,
    descent: &Descent,
    last: &TableSchema,
    log: &mut Sequencer,
) -> Result<RowsAfter, String> {
    let (target, mut columns_numbered) = (files.target(descent.contents, last, log), last.columns_numbered);
    // A move forgets the defaults that older rows rely on, so the last schema cannot read those.
    let is_fixed = |writing: &Writing| writing.rows_gone > 0 || descent.is_moved;
    for writing in descent.writings.iter().map(|&step| files.writing(step)) {
        let schema = writing.schema.as_deref().cloned();
        let identified = schema.as_ref().filter(|_| !writing.is_key_guessed);
        if writing.has_changes && writing.is_exact && !tells_old_rows(identified, last) {
            return Err("it was updated under another replica identity".into());
        }
        if schema.as_ref().is_some_and(|then| then.key_history.lapsed_files != last.key_history.lapsed_files) {
            return Err("it was written while a unique index was switched off".into());
        }
        if is_fixed(writing) {
            let schema = schema.filter(|_| writing.rows_gone == 0 || writing.target == target);
            let schema = schema.ok_or("a job wrote its rows before they could be followed")?;
            check_fit(&schema, last, descent.is_moved)?;
            // An update may have left such a column's default "as before", where the move had put it out of line.
            let is_dropped = |column: &Attribute| !column.is_left_out() && last.column(column.number).is_none();
            if descent.is_moved && writing.has_changes && schema.columns.iter().any(is_dropped) {
                return Err("it was rewritten and updated, and has lost a column since".into());
            }
            columns_numbered = columns_numbered.min(schema.columns_numbered);
        }
    }
    let last = Arc::new(last.clone());
    for &step in &descent.writings {
        let writing = files.writing_mut(step);
        (writing.target, writing.is_claimed) = (target, true);
        if !is_fixed(writing) {
            writing.schema = Some(last.clone());
        }
    }
    Ok(if let Target::New(id) = target {
        RowsAfter::Follow(NewRows { id, columns_numbered, is_moved: descent.is_moved })
    } else {
        RowsAfter::Kept
    })
}

/// Whether an update or a delete under one schema logs what the other knows a row by.
fn tells_old_rows(then: Option<&TableSchema>, last: &TableSchema) -> bool {
    let has_key = |then: &TableSchema| then.key == last.key && !then.is_keyed_by_place();
    last.is_keyed_by_place() || then.is_some_and(has_key)
}

/// Checks that rows which were read and encoded under one schema are right under a later one.
fn check_fit(earlier: &TableSchema, later: &TableSchema, is_moved: bool) -> Result<(), String> {
    // A move writes stored defaults into the rows, and forgets them. If it puts one out of line, an
    // update will leave that "as before", and replicas' older rows do not have it.
    let may_lack_default = |column: &Attribute| earlier.column(column.number).is_none_or(|old| old.may_toast_missing);
    let mut shapes = earlier.storage.iter().zip(&later.storage);
    if earlier.oid != later.oid || !shapes.all(|(earlier, later)| later.shapes.starts_with(&earlier.shapes)) {
        Err("its columns changed between its rows".into())
    } else if earlier.is_keyed_by_place() != later.is_keyed_by_place() {
        Err("its key has changed".into())
    } else if is_moved && later.is_keyed_by_place() {
        Err("it has no replica identity, and its rows have been moved".into())
    } else if let Some(column) = later.columns.iter().find(|column| is_moved && may_lack_default(column)) {
        Err(format!("it has been rewritten with the default of its column {}", column.name))
    } else {
        // Unlike a rewrite of an unknown kind, a move changes no value.
        doubt_of_values(&renumbered(earlier, later), later, false).map_or(Ok(()), Err)
    }
}

/// The earlier schema, with the later rows of each enum that has kept all its labels' names. To make
/// room for a new label, PostgreSQL may write them all. Only between two readings could that hide a rename.
fn renumbered(earlier: &TableSchema, later: &TableSchema) -> TableSchema {
    let mut schema = earlier.clone();
    schema.edit_all_columns(|old| {
        if let Some(new) = later.column(old.number).filter(|new| enum_of(old.ty()).is_some() && old.prints_as(new)) {
            old.type_parts = new.type_parts.clone();
        }
    });
    schema
}

/// A table that is to get the rows which the committing transaction has brought.
pub(super) struct Swap {
    oid: Oid,
    new_rows: NewRows,
    /// Some of those rows have been updated or deleted.
    has_changes: bool,
}

/// Gives verdicts while the catalog is polled. Each of the `altered` tables that has another file has
/// given up its rows by now, and gets those of the committing transaction `xid` if that made the file.
///
/// This changes no table, since a frame may yet end before the commit. The next session would then
/// find the table current, with only some of its rows.
pub(super) fn spare_copies(xid: SourceXid, open: &mut Open, altered: &[Oid], log: &mut Sequencer) -> Vec<Swap> {
    let (Open { files, subxids, .. }, mut swaps) = (open, Vec::new());
    let Some(files) = files else { return swaps };
    let is_its = |writer| writer == xid || subxids.contains(writer) == Ok(true);
    for &oid in BTreeSet::from_iter(altered) {
        let Some(table @ Replicated { schema, rows: Rows::Stale(_), transition: Some(transition), .. }) =
            log.catalog().tables.get(&oid)
        else {
            continue;
        };
        let descent = schema.place().and_then(|file| files.descent(oid, file, log));
        let Some(descent) = descent.filter(|it| it.contents != Contents::Committed && !it.is_moved) else { continue };
        let has_changes = descent.writings.iter().any(|&step| files.writing(step).has_changes);

        // The schema may be from later. It reads any row of the file, but its key must have held for them too.
        if transition.from.as_ref().is_some_and(|from| from.key_may_lapse_until(schema)) {
            continue;
        }
        let has_kept_key = (transition.from.as_ref()).is_some_and(|from| {
            from.can_stream()
                && from.is_keyed_by_place() == schema.is_keyed_by_place()
                && (&from.key, from.key_oid) == (&schema.key, schema.key_oid)
        });
        let key_altered_by = schema.storage.iter().map(|it| it.key_altered_by).filter(|_| !schema.key.is_empty());
        let has_made_key = key_altered_by.chain([schema.altered_by]).all(is_its);
        let has_key = has_kept_key || has_made_key && !has_changes && log.has_free_name(table);
        if !has_key || !schema.can_stream() || transition.is_drop {
            continue;
        }
        if let Ok(RowsAfter::Follow(new_rows)) = claim(files, &descent, &schema.clone(), log) {
            swaps.push(Swap { oid, new_rows, has_changes });
        }
    }
    files.drop_unclaimed(&FxHashSet::default());
    swaps
}

impl Swap {
    /// Gives the table its rows. The commit must follow in the same frame.
    pub fn apply(self, open: &mut Open, log: &mut Sequencer, tables: &mut Tables) {
        let Swap { oid, new_rows, has_changes } = self;
        if tables.swap_in(log, oid, new_rows).is_ok() {
            let Replicated { schema, transition, .. } = table_mut(log, oid);
            let transition = transition.as_mut().expect("it was found in one");
            transition.from.get_or_insert_with(|| schema.clone());
            // What was done to its earlier rows no longer matters.
            transition.alterations = Alterations::NoneYet;
            if !has_changes {
                open.updated_without_key.remove(&oid);
            }
        }
    }
}
