//! Finds the unique indexes that have *lapsed*: rows may have been written that they never checked.
//!
//! Bulk loaders clear `pg_index.indisready` by hand, load, and set it again. The catalog then looks
//! as it did, but the table may repeat a key, and replicas would fold those rows into one. So:
//!
//! > An index is a key only if it has been enforced ever since its file was built.
//!
//! An index has lapsed if it is seen switched off, or if its row has been written again with no
//! change that a command of PostgreSQL's would have left. It stays so until it has another file.

use super::Judging;
use crate::pgoutput::Oid;
use crate::schema::{ColumnNumber, IndexRow, KeyHistory, TableSchema};
use crate::snapshot::precedes;
use crate::system_catalog::rows::{PgClass, PgIndex};

/// What a table's last judgement has found of its key.
#[derive(Clone, Default)]
pub struct FormerKey {
    pub(super) columns: Vec<ColumnNumber>,
    pub(super) history: KeyHistory,
}

impl FormerKey {
    /// What the next judgement must know of this schema.
    pub fn of(schema: &TableSchema) -> FormerKey {
        FormerKey { columns: schema.key.clone(), history: schema.key_history.clone() }
    }

    /// The same for a copy of all tables. That may follow `pg_upgrade`, which writes every catalog row anew.
    pub(super) fn before_a_fresh_copy(schema: &TableSchema) -> FormerKey {
        let mut former = FormerKey::of(schema);
        former.history.index = None;
        former
    }
}

/// What is remembered of a key's row in `pg_index`.
pub(super) fn index_row(index: &PgIndex) -> IndexRow {
    let flags = [index.indisprimary, index.indisreplident, index.indisclustered, index.indcheckxmin];
    IndexRow { oid: index.indexrelid, written_by: index.xmin, flags }
}

impl Judging<'_> {
    /// Those of a table's indexes that have lapsed, as `pg_class` has them.
    pub(super) fn lapsed_among(&self, table: Oid, indexes: &[PgIndex]) -> Vec<PgClass> {
        let former = self.judge.precedent.keys.get(&table).map(|former| &former.history);
        let was_edited =
            |index: &&PgIndex| former.and_then(|it| it.index).is_some_and(|it| it.is_edited_in(index_row(index)));
        // ALTER TABLE leaves the same trace if it changes the replica identity and changes it back.
        let may_be_by_ddl = |index: &&PgIndex| {
            index.indisreplident || self.view.get::<PgClass>(table).is_some_and(|class| class.xmin == index.xmin)
        };
        let editor = indexes.iter().find(was_edited).filter(|it| !may_be_by_ddl(it)).map(|index| index.xmin);
        let if_lapsed = |index: &PgIndex| {
            let class = self.view.get::<PgClass>(index.indexrelid)?;
            let is_off = index.indisvalid && !index.indisready;
            let is_older_than_edit = editor == Some(index.xmin) && precedes(class.xmin, index.xmin);
            let had_lapsed = former.is_some_and(|it| it.lapsed_files.contains(&class.relfilenode));
            (is_off || is_older_than_edit || had_lapsed).then_some(class)
        };
        indexes.iter().filter(|index| index.indisunique).filter_map(if_lapsed).collect()
    }
}
