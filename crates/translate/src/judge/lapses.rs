//! Finds the unique indexes that have *lapsed*: rows may have been written that they never checked.
//!
//! Bulk loaders clear `pg_index.indisready` or `indisunique` by hand, load, and set it again. The catalog
//! then looks as it did, but the table may repeat a key, and replicas would fold those rows into one. So:
//!
//! > An index is a key only if it has been enforced ever since a build that checked its rows.
//!
//! An index has lapsed if it is seen switched off, or if its row has been written again with no
//! change that a command of PostgreSQL's would have left. It stays so until `REINDEX`. A new file
//! alone proves nothing: `VACUUM FULL` and `CLUSTER` build one without the check
//! (`finish_heap_swap`), and `SET TABLESPACE` copies the old one.
//!
//! An index also lapses if it is [distrusted](crate::broken_keys) for what the catalog does not show.
//!
//! Plain DDL that is undone again can look like such an edit. So where a table would be set aside
//! for it, the index stays its key, but a [doubted](TableSchema::doubted_key) one that copies check.

use super::{Judge, Judging};
use crate::pgoutput::{Oid, SourceXid};
use crate::schema::{ColumnNumber, IndexRow, KeyHistory, TableSchema};
use crate::snapshot::precedes;
use crate::system_catalog::View;
use crate::system_catalog::rows::{PgClass, PgIndex};

/// What a table's last judgement has found of its key.
#[derive(Clone, Default)]
pub struct FormerKey {
    pub(super) columns: Vec<ColumnNumber>,
    history: KeyHistory,
    table_file: Option<u32>,
}

impl FormerKey {
    /// What the next judgement must know of this schema.
    pub fn of(schema: &TableSchema) -> FormerKey {
        FormerKey { columns: schema.key.clone(), history: schema.key_history.clone(), table_file: schema.file }
    }

    /// The same for a copy of all tables. That may follow `pg_upgrade`, which writes every catalog row anew.
    pub(super) fn before_a_fresh_copy(schema: &TableSchema) -> FormerKey {
        let mut former = FormerKey::of(schema);
        (former.history.index, former.history.other_indexes) = (None, Vec::new());
        former
    }

    /// Whether an index could have been the key, or had lapsed.
    fn knows(&self, index: Oid) -> bool {
        let KeyHistory { index: key, other_indexes, lapsed_indexes, .. } = &self.history;
        key.iter().chain(other_indexes).any(|it| it.oid == index) || lapsed_indexes.iter().any(|it| it.0 == index)
    }

    /// Whether an index had lapsed, and may not have been checked since. `class` is the index's own.
    fn is_still_lapsed(&self, table: &PgClass, index: &PgIndex, class: &PgClass) -> bool {
        let KeyHistory { lapsed_files, lapsed_indexes, .. } = &self.history;
        if lapsed_files.contains(&class.relfilenode) {
            return true;
        }
        let Some(&(_, tablespace)) = lapsed_indexes.iter().find(|(oid, _)| *oid == class.oid) else { return false };
        // A rewrite never switches an index on.
        let is_built_after_switch =
            Command::of_class(table).precedes(Command::of_index(index)) && !is_written_after_build(index, class);
        tablespace != class.reltablespace || self.may_be_built_by_rewrite(table, class) && !is_built_after_switch
    }

    /// Whether a rewrite of the table may have built an index's file, as it does in its own transaction.
    fn may_be_built_by_rewrite(&self, table: &PgClass, class: &PgClass) -> bool {
        self.table_file != Some(table.relfilenode) && !precedes(table.xmin, class.xmin)
    }
}

/// The command that has written a catalog row. In the WAL, all of one subtransaction look the same.
#[derive(Clone, Copy, PartialEq)]
struct Command {
    xid: SourceXid,
    number: u32,
}

impl Command {
    fn of_class(class: &PgClass) -> Command {
        Command { xid: class.xmin, number: class.cmin }
    }

    fn of_index(index: &PgIndex) -> Command {
        Command { xid: index.xmin, number: index.cmin }
    }

    fn precedes(self, other: Command) -> bool {
        if self.xid == other.xid { self.number < other.number } else { precedes(self.xid, other.xid) }
    }
}

/// Whether an index's row is newer than its file. `reindex_index` writes it one command after `class`.
fn is_written_after_build(index: &PgIndex, class: &PgClass) -> bool {
    Command { xid: class.xmin, number: class.cmin.saturating_add(1) }.precedes(Command::of_index(index))
}

/// Whether `REPLICA IDENTITY` may have written an index's row. It changes the table's row too, or
/// passes the identity from one index to another (`relation_mark_replica_identity`).
fn may_be_by_new_identity(table: &PgClass, index: &PgIndex, all: &[PgIndex]) -> bool {
    let (command, of_table) = (Command::of_index(index), Command::of_class(table));
    let is_partner = |other: &PgIndex| {
        other.indisunique && other.indisreplident != index.indisreplident && Command::of_index(other) == command
    };
    command == of_table || index.indisreplident && command.precedes(of_table) || all.iter().any(is_partner)
}

/// What the next judgement must know of a table's indexes.
pub(super) fn key_history(view: View, key: Option<&PgIndex>, indexes: &[PgIndex], lapsed: &[PgClass]) -> KeyHistory {
    let could_be_key =
        |it: &&PgIndex| it.indisunique && it.indisvalid && it.indimmediate && !it.indpred.0 && !it.indkey.contains(&0);
    KeyHistory {
        index: key.map(index_row),
        lapsed_files: lapsed.iter().map(|index| index.relfilenode).collect(),
        other_indexes: indexes.iter().filter(could_be_key).filter(|&it| Some(it) != key).map(index_row).collect(),
        lapsed_indexes: lapsed.iter().map(|index| (index.oid, index.reltablespace)).collect(),
        file: key.and_then(|key| view.get::<PgClass>(key.indexrelid)).map(|class| class.relfilenode),
        collations: key.iter().flat_map(|key| &key.indcollation).copied().filter(|&oid| oid != 0).collect(),
    }
}

fn index_row(index: &PgIndex) -> IndexRow {
    let flags = [index.indisprimary, index.indisreplident, index.indisclustered, index.indcheckxmin];
    IndexRow { oid: index.indexrelid, written_by: index.xmin, flags }
}

impl Judge {
    /// Notes that a unique index of the table has been switched off, or found broken, while it had this file.
    pub fn note_lapse(&mut self, table: Oid, file: u32) {
        self.precedent.keys.entry(table).or_default().history.lapsed_files.push(file);
    }
}

impl Judging<'_> {
    /// Those of a table's indexes that have lapsed, as `pg_class` has them.
    pub(super) fn lapsed_among(&self, table: &PgClass, indexes: &[PgIndex]) -> Vec<PgClass> {
        let no_former = FormerKey::default();
        let former = self.judge.precedent.keys.get(&table.oid).unwrap_or(&no_former);
        let is_edited = |row: &IndexRow, index: &PgIndex| {
            row.is_edited_in(index_row(index)) && !may_be_by_new_identity(table, index, indexes)
        };
        // Whoever has edited the key's row may have done the same to an index that is new.
        let editor = former.history.index.and_then(|key| indexes.iter().find(|it| is_edited(&key, it)));
        let if_lapsed = |index: &PgIndex| {
            let class = self.view.get::<PgClass>(index.indexrelid)?;
            let was_edited = editor.is_some_and(|key| key.xmin == index.xmin)
                || former.history.other_indexes.iter().any(|row| is_edited(row, index));
            let is_rewritten_since = Command::of_index(index).precedes(Command::of_class(table))
                && former.may_be_built_by_rewrite(table, &class);
            let is_off_or_edited =
                index.is_switched_off() || was_edited && (is_written_after_build(index, &class) || is_rewritten_since);
            let has_lapsed = index.indisunique && is_off_or_edited
                || !(index.indisunique && index.indisready) && former.knows(index.indexrelid)
                || former.is_still_lapsed(table, index, &class);
            has_lapsed.then_some(class)
        };
        let may_lapse =
            |it: &&PgIndex| it.indisunique || former.knows(it.indexrelid) || !former.history.lapsed_files.is_empty();
        indexes.iter().filter(may_lapse).filter_map(if_lapsed).collect()
    }
}
