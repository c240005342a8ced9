//! Guesses which table a truncation's new file belongs to, while the catalog is only being polled.
//!
//! The truncation's record names its tables, but not their files. However,
//! `RelationSetNewRelfilenumber` ends a command, so each new file is followed by a record of
//! invalidations that names its relation and no other.
//!
//! ```text
//! create 7, invalidate t,  create 8, invalidate t_pkey, …  truncate t,  rows in 7 …
//! ```
//!
//! The rows are read with the table's committed schema. After a rewrite that could take one column's
//! bytes for another's, even an excluded one's. So nothing is guessed of a table that has been
//! invalidated along with a relation which the transaction may have made, as when two swap files.

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::Sequencer;
use crate::catalog::Transition;
use crate::pgoutput::{Oid, SourceXid};
use crate::schema::{FileId, TableSchema};

/// Nothing more is guessed once a transaction has named this many relations.
const RELATIONS_MAX: usize = 32 << 10;

/// The guesses about one open transaction.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Truncations {
    /// The file that was created last, if no invalidations have followed.
    unnamed: Option<FileId>,
    /// The relations, other than followed tables, that may have been given files.
    others: FxHashSet<Oid>,
    /// The tables that may have been rewritten, each with the first subtransaction to do so.
    rewritten: FxHashMap<Oid, SourceXid>,
    /// The tables' new files, until a truncation's record confirms them.
    unconfirmed: FxHashMap<Oid, FileId>,
    tables: FxHashMap<FileId, Oid>,
    has_lost_track: bool,
}

impl Truncations {
    pub fn note_creation(&mut self, file: FileId) {
        self.unnamed = Some(file);
    }

    /// A command of the subtransaction `xid` has changed these relations. Zero stands for any.
    pub fn note_invalidations(&mut self, xid: SourceXid, relations: impl Iterator<Item = Oid>, log: &Sequencer) {
        let (relations, file) = (FxHashSet::from_iter(relations), self.unnamed.take());
        self.has_lost_track |= relations.contains(&0) || self.others.len() > RELATIONS_MAX;
        if self.has_lost_track {
            return self.unconfirmed.clear();
        }
        let may_be_swap = relations.iter().any(|oid| self.others.contains(oid));
        for &oid in &relations {
            if !log.catalog().tables.contains_key(&oid) {
                self.others.extend(file.map(|_| oid));
            } else if may_be_swap {
                self.rewritten.entry(oid).or_insert(xid);
            } else if let Some(file) = file.filter(|_| relations.len() == 1 && !self.rewritten.contains_key(&oid)) {
                self.unconfirmed.insert(oid, file);
            }
        }
    }

    pub fn note_truncation(&mut self, table: Oid) {
        self.tables.extend(self.unconfirmed.remove(&table).map(|file| (file, table)));
    }

    /// The committed schema of the table that the file is taken to belong to.
    pub fn table_in_file(&self, file: FileId, log: &Sequencer) -> Option<TableSchema> {
        let table = log.catalog().tables.get(self.tables.get(&file)?)?;
        let schema = table.schema.clone();
        // Readings are ahead of the stream, so the schema may be from after another transaction's rewrite.
        let has_other_file = |it: &Transition| it.from.as_ref().is_none_or(|from| from.place() != schema.place());
        let may_be_later = schema.place() != Some(file) && table.transition.as_ref().is_some_and(has_other_file);
        (!may_be_later || !schema.columns.iter().any(|column| column.is_excluded)).then_some(schema)
    }

    /// The file's creation has been rolled back.
    pub fn forget(&mut self, file: FileId) {
        self.tables.remove(&file);
        self.unnamed = None;
    }

    pub fn roll_back(&mut self, is_void: impl Fn(SourceXid) -> bool) {
        self.rewritten.retain(|_, xid| !is_void(*xid));
        self.unconfirmed.clear();
    }
}
