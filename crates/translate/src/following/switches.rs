//! Remembers the unique indexes that one open transaction has switched off, since its commit may
//! leave no trace of that in the catalog. The judge takes their files for [lapsed](crate::judge).
//!
//! ```text
//! switch off;    TRUNCATE t;    COPY t …;  switch on;  REINDEX TABLE t
//! file 7 lapses  file 9 lapses                         file 10 is sound
//! ```
//!
//! The cost is one entry for each such file, and nothing for a transaction that has none.

use serde::{Deserialize, Serialize};

use crate::pgoutput::{Oid, SourceXid};
use crate::system_catalog::rows::{PgClass, PgIndex};
use crate::system_catalog::{Row, View};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Switches(Vec<LapsedFile>);

#[derive(Clone, Serialize, Deserialize)]
struct LapsedFile {
    /// The subtransaction that has made the file lapse.
    writer: SourceXid,
    index: Oid,
    file: u32,
    table: Oid,
    /// The table's file at that time.
    table_file: u32,
}

/// Whether this write is one by hand that lets rows go unchecked. No command changes `indisunique`, and those that drop
/// an index make it invalid in an earlier transaction than unready. `committed` is the catalog before this one.
fn suspends_checks(old: &PgIndex, new: &PgIndex, committed: View) -> bool {
    let was_valid = || {
        let indexes = committed.of::<PgIndex>(old.indrelid);
        old.indisvalid || indexes.iter().all(|index| index.indexrelid != old.indexrelid || index.indisvalid)
    };
    old.indisunique != new.indisunique || old.indisunique && !new.indisready && was_valid()
}

impl Switches {
    /// Takes a catalog row that the subtransaction `writer` has written. `view` shows it already, and
    /// `committed` shows nothing of its transaction.
    pub fn note(&mut self, writer: SourceXid, old: Option<&Row>, new: &Row, committed: View, view: View) {
        let file_of = |relation| view.get::<PgClass>(relation).map_or(0, |class| class.relfilenode);
        let (index, table) = match (old, new) {
            (_, Row::PgIndex(new)) if new.indisunique && new.is_switched_off() => (new.indexrelid, new.indrelid),
            (Some(Row::PgIndex(old)), Row::PgIndex(new)) if suspends_checks(old, new, committed) => {
                (new.indexrelid, new.indrelid)
            }
            (Some(Row::PgClass(old)), Row::PgClass(new)) if old.relfilenode != new.relfilenode => {
                let Some(lapsed) = self.0.iter().rfind(|it| (it.index, it.file) == (old.oid, old.relfilenode)) else {
                    return;
                };
                // Only REINDEX gives an index a new file in its tablespace while the table keeps its own.
                if old.reltablespace == new.reltablespace && lapsed.table_file == file_of(lapsed.table) {
                    return;
                }
                (lapsed.index, lapsed.table)
            }
            _ => return,
        };
        self.0.push(LapsedFile { writer, index, file: file_of(index), table, table_file: file_of(table) });
    }

    /// Undoes what these subtransactions have done.
    pub fn roll_back(&mut self, aborted: &[SourceXid]) {
        self.0.retain(|lapsed| !aborted.contains(&lapsed.writer));
    }

    /// Each file that has lapsed, after its table.
    pub fn lapsed_files(&self) -> Vec<(Oid, u32)> {
        self.0.iter().map(|lapsed| (lapsed.table, lapsed.file)).collect()
    }
}
