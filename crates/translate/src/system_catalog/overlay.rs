//! The changes that one transaction has made to the catalog's rows, until it ends.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::declare::{pack, unpack};
use super::keys;
use super::packed_map::{Key, PackedMap};
use super::rows::{PgAttribute, Row, RowKey, SystemTable};
use crate::pgoutput::{Oid, SourceXid};

/// Rows that have been written or deleted, and are not yet [committed](super::SystemCatalog::commit).
/// It is as compact as the catalog itself.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Overlay {
    /// A row's value is its [`Version`]s, oldest first.
    pub(super) entries: PackedMap,
    writers: BTreeSet<SourceXid>,
}

/// What one subtransaction has left of a row.
#[derive(Serialize, Deserialize)]
struct Version {
    writer: SourceXid,
    /// `None` if it has deleted the row.
    #[serde(with = "serde_bytes")]
    row: Option<Vec<u8>>,
}

impl Overlay {
    /// Whether nothing of interest has been written, as by `ANALYZE`.
    pub fn is_empty(&self) -> bool {
        self.writers.is_empty()
    }

    /// The memory that the overlay takes.
    pub fn bytes(&self) -> usize {
        self.entries.bytes() + 2 * size_of::<SourceXid>() * self.writers.len()
    }

    /// Notes an insert, an update or a delete by the transaction or subtransaction `writer`.
    pub fn write(&mut self, writer: SourceXid, old: Option<&Row>, new: Option<&Row>) {
        self.write_all(writer, old.filter(|old| old.is_kept()).map(Row::key), new);
    }

    /// Deletes some rows and then writes others, at less cost than one at a time.
    pub fn write_all<'a>(
        &mut self,
        writer: SourceXid,
        deleted: impl IntoIterator<Item = RowKey>,
        written: impl IntoIterator<Item = &'a Row>,
    ) {
        let mut rows = BTreeMap::from_iter(deleted.into_iter().map(|key| (keys::of_row(key), None)));
        let mut edits = BTreeMap::new();
        for row in written.into_iter().filter(|row| row.is_kept()) {
            rows.insert(keys::of_row(row.key()), Some(row.pack()));
            edits.extend(row.mentions().map(|number| (keys::of_mention(number, row.key()), Some(Vec::new()))));
        }
        self.writers.extend((!rows.is_empty()).then_some(writer));
        for (key, row) in rows {
            let mut versions = Vec::<Version>::new();
            if self.writers.len() > 1 {
                self.entries.scan(key..=key, |_, bytes| versions = unpack(bytes));
                versions.pop_if(|last| last.writer == writer);
            }
            versions.push(Version { writer, row });
            edits.insert(key, Some(pack(&versions)));
        }
        self.entries.edit(edits);
    }

    /// Undoes what these subtransactions have written.
    pub fn roll_back(&mut self, aborted: impl IntoIterator<Item = SourceXid>) {
        if aborted.into_iter().filter(|writer| self.writers.remove(writer)).count() == 0 {
            return;
        }
        let mut edits = BTreeMap::new();
        self.entries.scan(keys::of_all_rows(), |key, bytes| {
            let mut versions: Vec<Version> = unpack(bytes);
            if versions.extract_if(.., |version| !self.writers.contains(&version.writer)).count() > 0 {
                edits.insert(key, (!versions.is_empty()).then(|| pack(&versions)));
            }
        });
        self.entries.edit(edits);
    }

    /// The columns that have been written with a stored default, each as its relation and its number.
    pub(crate) fn columns_with_defaults(&self) -> Vec<(Oid, i16)> {
        let mut found = Vec::new();
        self.scan(keys::of_owners(SystemTable::PgAttribute, 0..=Oid::MAX), |_, row| {
            let column = row.map(|row| unpack::<PgAttribute>(&row)).filter(|column| column.atthasmissing);
            found.extend(column.map(|column| (column.attrelid, column.attnum)));
        });
        found
    }

    /// Lets `edit` change every version of a column's row, but not what that mentions. It says whether it has.
    pub(crate) fn edit_columns(&mut self, edit: &mut impl FnMut(&mut Row) -> bool) {
        let mut edits = BTreeMap::new();
        self.entries.scan(keys::of_owners(SystemTable::PgAttribute, 0..=Oid::MAX), |key, bytes| {
            let (mut versions, mut is_edited): (Vec<Version>, _) = (unpack(bytes), false);
            for packed in versions.iter_mut().filter_map(|version| version.row.as_mut()) {
                let mut row = Row::unpack(SystemTable::PgAttribute, packed);
                if edit(&mut row) {
                    (*packed, is_edited) = (row.pack(), true);
                }
            }
            edits.extend(is_edited.then(|| (key, Some(pack(&versions)))));
        });
        self.entries.edit(edits);
    }

    /// Calls `visit` with the latest version of each row in the range.
    pub(super) fn scan(&self, keys: RangeInclusive<Key>, mut visit: impl FnMut(Key, Option<Vec<u8>>)) {
        self.entries.scan(keys, |key, bytes| visit(key, unpack::<Vec<Version>>(bytes).pop().and_then(|last| last.row)));
    }
}
