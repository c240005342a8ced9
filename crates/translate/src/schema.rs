//! A table as the source's catalog describes it at one moment. The [judge](crate::judge) fills these in.
//!
//! Two schemas of a table are equal only if nothing was done to it in between, not even something that was
//! undone again: they hold the ids of the transactions that wrote its catalog rows. The exception is a child that
//! came and went, which the poller learns of otherwise.

pub use super::attribute::{Attribute, ColumnNumber};
pub use super::columns::Columns;
use super::types::{SourceType, enum_of, forms, loses_modifier};
use freshet_pgwal::tuple::Shape;
use freshet_types::change::ROW_BYTES_MAX;
use freshet_types::{TableName, Type};
use serde::{Deserialize, Serialize};

use super::pgoutput::{Oid, SourceXid};

/// A table's definition holds its missing values, and must fit in one row even with 1,600 columns.
pub const MISSING_BYTES_MAX: usize = 8 << 10;

/// How the name of the [part](Attribute::type_parts) for `money` begins.
pub(super) const MONEY_PART: &str = "money in ";

/// How the [ways of membership](TableSchema::memberships) begin. They are stored, so their form must not change:
/// `table LISTING LINK… of VERSION`, `schema LISTING MOVED_BY LINK… of VERSION` and `all tables of VERSION`.
pub(super) const LISTING: &str = "table ";
pub(super) const SCHEMA_LISTING: &str = "schema ";
pub(super) const ALL_TABLES: &str = "all tables";

/// Whether a way of membership goes through no link to a parent.
fn is_own(way: &str) -> bool {
    way.split(' ').count() == if way.starts_with(SCHEMA_LISTING) { 5 } else { 4 }
}

/// In a name, a byte that is no character stands as the character that is so far past this one, in an area for private use.
pub const MARKS: u32 = 0x10ff00;

pub fn is_mark(character: char) -> bool {
    character as u32 >= MARKS + 128
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSchema {
    pub oid: Oid,
    pub schema: String,
    pub table: String,
    pub altered_by: SourceXid,
    /// Two schemas may have swapped their names, and swapped them back.
    pub schema_altered_by: SourceXid,
    /// Changes when the rows are rewritten or truncated. A partitioned table has no rows of its own, and no file.
    pub file: Option<u32>,
    /// Those that the stream sends, in order.
    pub columns: Columns,
    /// The generated ones that it does not send, each with its expression, if that can be read.
    pub computed: Vec<(Attribute, Option<String>)>,
    /// How many it has ever had.
    pub columns_numbered: ColumnNumber,
    /// Empty if its rows are known only by all their values, or [by their places](TableSchema::is_keyed_by_place).
    pub key: Vec<ColumnNumber>,
    /// The constraint or index that keeps the key unique.
    pub key_oid: Oid,
    /// Its replica identity is `FULL`.
    pub logs_whole_rows: bool,
    /// Its partitions, or the tables that inherit from it, each with the transaction that attached it.
    pub children: Vec<(Oid, SourceXid)>,
    /// Each way in which the publication includes it. One that is in two schemas held all the time between them.
    pub memberships: Vec<String>,
    /// The publication names the table itself.
    pub is_listed: bool,
    /// The user may add it to a publication.
    pub is_owned: bool,
    pub obstacle: Option<Obstacle>,
    /// Only if its rows are read from the physical WAL.
    pub storage: Option<Storage>,
    /// No publication can have it, and `LOCK` does not take it.
    #[serde(default)]
    pub is_materialized_view: bool,
    #[serde(default)]
    pub key_history: KeyHistory,
    /// Its obstacle is the lack of a replica identity, which the decoder is about to give it.
    #[serde(default)]
    pub awaits_identity: bool,
}

/// What it takes to tell whether a table's unique indexes have been enforced all the time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyHistory {
    /// The key's. `None` if there is no key, or an earlier release has stored the schema.
    pub index: Option<IndexRow>,
    /// The files of the unique indexes that may not have checked every row.
    pub lapsed_files: Vec<u32>,
    /// The rows of the other indexes that could become the key.
    #[serde(default)]
    pub other_indexes: Vec<IndexRow>,
    /// The indexes that have the `lapsed_files`, each with its tablespace as `pg_class` names it.
    #[serde(default)]
    pub lapsed_indexes: Vec<(Oid, Oid)>,
    /// The file of the key's index. `None` if there is no key, or an earlier release has stored the schema.
    #[serde(default)]
    pub file: Option<u32>,
    /// The collations by which that index orders its columns.
    #[serde(default)]
    pub collations: Vec<Oid>,
}

/// The index of a table's key, which is on but may not have checked every row.
#[derive(Clone, Copy)]
pub struct DoubtedKey {
    pub index: Oid,
    pub file: u32,
}

/// One version of an index's row in `pg_index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexRow {
    pub oid: Oid,
    pub written_by: SourceXid,
    /// PostgreSQL writes the row of an index that stays valid only to change one of these.
    pub flags: [bool; 4],
}

impl IndexRow {
    /// Whether the row has been changed and changed back, as by switching the index off and on.
    pub fn is_edited_in(self, later: IndexRow) -> bool {
        (self.oid, self.flags) == (later.oid, later.flags) && self.written_by != later.written_by
    }
}

/// A file's tablespace and number.
pub type FileId = (Oid, u32);

/// How a table's rows lie in its file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Storage {
    pub tablespace: Oid,
    /// One for each column that it has ever had.
    pub shapes: Vec<Shape>,
    /// The transaction that last wrote the catalog row of its key's index.
    pub key_altered_by: SourceXid,
}

/// What keeps a table from being followed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Obstacle {
    pub reason: String,
    pub remedy: String,
}

impl TableSchema {
    /// As replicas spell it.
    pub fn name(&self) -> String {
        TableName::new(&self.schema, &self.table).to_string()
    }

    /// Its file's tablespace and number, if its rows are read from the physical WAL.
    pub fn place(&self) -> Option<FileId> {
        self.storage.as_ref().map(|storage| storage.tablespace).zip(self.file)
    }

    /// Whether its rows are known by their places in its file, because it has no replica identity. Only the physical
    /// WAL tells those. Whatever moves the rows, such as `VACUUM FULL`, then changes every key.
    pub fn is_keyed_by_place(&self) -> bool {
        self.storage.is_some() && self.key.is_empty() && !self.logs_whole_rows
    }

    pub fn column(&self, number: ColumnNumber) -> Option<&Attribute> {
        self.columns.binary_search_by_key(&number, |column| column.number).ok().map(|index| &self.columns[index])
    }

    /// The `lc_monetary` in which its values are printed, if it has any that depend on that.
    pub fn money_locale(&self) -> Option<&str> {
        self.columns.type_parts().find_map(|(name, _)| name.strip_prefix(MONEY_PART))
    }

    pub fn edit_all_columns(&mut self, mut change: impl FnMut(&mut Attribute)) {
        self.columns.edit(|columns| columns.iter_mut().for_each(&mut change));
        self.computed.iter_mut().for_each(|(column, _)| change(column));
    }

    /// The generated columns that replicas compute, each with its expression. They refuse the others.
    pub fn computable(&self) -> impl Iterator<Item = (&Attribute, &str)> {
        let is_computable = |it: &Attribute| {
            let is_exact = !loses_modifier(it.type_oid, it.type_modifier, &it.types);
            is_exact && !it.is_excluded && !matches!(it.ty(), Type::Opaque(_))
        };
        self.computed
            .iter()
            .filter(move |(it, _)| is_computable(it))
            .filter_map(|(it, sql)| Some((it, sql.as_deref()?)))
    }

    /// Those of them that the source stores. It may hold other values than the expression gives, since `ALTER COLUMN TYPE`
    /// only casts the old ones. The catalog keeps no trace of that, so each copy compares the two.
    pub fn stored_and_computed(&self) -> impl Iterator<Item = (&Attribute, &str)> {
        self.computable().filter(|(column, _)| column.default_oid.is_some())
    }

    /// A bound on what its columns take in its definition, which has an enum's labels once for each column.
    pub fn definition_bytes(&self) -> usize {
        /// Generous bounds on what goes with the texts that are counted: names, numbers and lengths.
        const COLUMN_BYTES: usize = 512;
        const LABEL_BYTES: usize = 6;
        let column_bytes = |column: &Attribute| {
            let labels = enum_of(column.ty()).into_iter().flat_map(|it| it.labels.iter());
            let missing = column.missing.as_ref().map_or(0, |text| text.len().min(MISSING_BYTES_MAX));
            COLUMN_BYTES + missing + labels.map(|(_, label)| LABEL_BYTES + label.len()).sum::<usize>()
        };
        let all = self.columns.iter().chain(self.computed.iter().map(|(column, _)| column));
        let expressions = self.computed.iter().flat_map(|(_, sql)| sql).map(String::len);
        all.filter(|column| !column.is_excluded).map(column_bytes).chain(expressions).sum()
    }

    /// Its definition must fit in one row. If it would not, the table keeps only what is small.
    pub fn set_aside_if_too_large(&mut self) {
        if self.definition_bytes() <= ROW_BYTES_MAX {
            return;
        }
        self.computed.iter_mut().for_each(|(_, sql)| *sql = None);
        self.edit_all_columns(|column| (column.types, column.type_parts) = Default::default());
        self.obstacle.get_or_insert_with(|| Obstacle {
            reason: format!(
                "its definition, with the labels of each column's enum, takes over {} MB",
                ROW_BYTES_MAX >> 20
            ),
            remedy: "drop or retype some of those columns, or exclude the table".into(),
        });
    }

    /// For a table of a database that is not in UTF-8. Replicas would show another name than the source has.
    pub fn set_aside_if_misnamed(&mut self) {
        let columns = self.columns.iter().chain(self.computed.iter().map(|(column, _)| column));
        let of_columns = columns.filter(|column| !column.is_excluded).flat_map(|column| {
            [&column.name].into_iter().chain(&column.collation).chain(column.types.iter().flat_map(SourceType::names))
        });
        if let Some(name) = [&self.schema, &self.table].into_iter().chain(of_columns).find(|it| it.contains(is_mark)) {
            self.obstacle = Some(Obstacle {
                reason: format!("the name or label {} has a byte that is no character", name.replace(is_mark, "?")),
                remedy: "rename that".into(),
            });
        }
    }

    /// For a table whose rows come from the physical WAL. Marks each column whose type only the source
    /// can print. Rows cannot be told apart without their key, so such a column there sets the table aside.
    pub fn refuse_unreadable_columns(&mut self) {
        let is_unreadable = |column: &Attribute| !column.is_excluded && forms(&column.types).is_err();
        if !self.columns.iter().any(is_unreadable) {
            return;
        }
        self.columns.edit(|columns| {
            for column in columns.iter_mut().filter(|column| is_unreadable(column)) {
                column.unreadable_type = forms(&column.types).err().map(str::to_owned);
                (column.missing, column.may_toast_missing) = (None, false);
            }
        });
        let in_key = self.key.iter().filter_map(|&number| self.column(number)).find_map(|column| {
            Some(format!(
                "its key has the column {}, and --read wal cannot decode the type {}",
                column.name,
                column.unreadable_type.as_ref()?
            ))
        });
        if let Some(reason) = in_key.filter(|_| self.storage.is_some()) {
            let remedy = "start the decoder with --read pgoutput, or give the table another replica identity".into();
            self.obstacle.get_or_insert(Obstacle { reason, remedy });
        }
    }

    /// The index of its key, if that may lack rows. Each copy must then find every row through it.
    pub fn doubted_key(&self) -> Option<DoubtedKey> {
        let KeyHistory { index, lapsed_files, lapsed_indexes, .. } = &self.key_history;
        let key = index.as_ref()?.oid;
        let (_, &file) = lapsed_indexes.iter().zip(lapsed_files).find(|((oid, _), _)| *oid == key)?;
        Some(DoubtedKey { index: key, file })
    }

    /// Whether the index of its key may have been switched off between this schema and a later one,
    /// or the later key is one that no copy has checked. Nothing excuses a change to a doubted key's row.
    pub fn key_may_lapse_until(&self, later: &TableSchema) -> bool {
        let doubted = |schema: &TableSchema| schema.doubted_key().map(|key| key.index);
        self.key_history.index.zip(later.key_history.index).is_some_and(|(old, new)| old.is_edited_in(new))
            || doubted(later).is_some() && doubted(later) != doubted(self)
            || doubted(self).is_some() && self.key_history.index != later.key_history.index
    }

    /// Whether a later schema has a key that this one lacks.
    pub fn gains_key_in(&self, later: &TableSchema) -> bool {
        !later.key.is_empty() && later.key != self.key
    }

    pub fn stays_published_until(&self, later: &TableSchema) -> bool {
        self.memberships.iter().any(|membership| later.memberships.contains(membership))
    }

    /// Whether one listing of the table itself has lasted until a later schema. Only that keeps it from being
    /// made unlogged, and from being filtered.
    pub fn keeps_listing_until(&self, later: &TableSchema) -> bool {
        let is_own_listing = |way: &&String| way.starts_with(LISTING) && is_own(way);
        self.memberships.iter().filter(is_own_listing).any(|way| later.memberships.contains(way))
    }

    /// Whether the publication would include it if it were no partition.
    pub fn is_published_by_itself(&self) -> bool {
        self.memberships.iter().any(|way| is_own(way))
    }

    /// Whether the publication lists it or an ancestor.
    pub fn is_published_by_a_listing(&self) -> bool {
        self.memberships.iter().any(|way| way.starts_with(LISTING))
    }

    /// Whether it may have been given a parent, or have lost one, before a later schema. Either writes the rows of all its columns.
    pub fn may_be_reattached_until(&self, later: &TableSchema) -> bool {
        // Only the clones' columns are unpacked.
        let is_kept = |(old, new): (TableSchema, TableSchema)| {
            old.columns
                .iter()
                .any(|column| new.column(column.number).is_some_and(|it| it.altered_by == column.altered_by))
        };
        self.altered_by != later.altered_by && !is_kept((self.clone(), later.clone()))
    }

    /// Whether a publication of all tables includes it.
    pub fn is_among_all_tables(&self) -> bool {
        self.memberships.iter().any(|way| way.starts_with(ALL_TABLES))
    }

    /// Whether the stream carries its changes, so that a copy of it would stay right.
    pub fn can_stream(&self) -> bool {
        self.file.is_some() && self.obstacle.is_none() && !self.memberships.is_empty()
    }
}
