//! Looks up catalog rows, as committed or as one open transaction sees them.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::declare::unpack;
use super::packed_map::Key;
use super::rows::{
    FLAGGED, PgAttribute, PgClass, PgExtension, PgInherits, PgNamespace, PgRange, PgType, REGISTRIES, Row, RowKey,
    SystemRow, SystemTable, name_hash,
};
use super::{Overlay, SystemCatalog, keys};
use crate::pgoutput::Oid;

/// The source's catalog at one moment.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub(super) committed: &'a SystemCatalog,
    pub(super) overlay: Option<&'a Overlay>,
}

impl View<'_> {
    /// The row of the object with this oid, in a catalog that has one row for each.
    pub fn get<R: SystemRow>(self, oid: Oid) -> Option<R> {
        self.find(RowKey::new(R::TABLE, &[oid]), unpack)
    }

    /// The row with this key.
    pub fn row(self, key: RowKey) -> Option<Row> {
        self.find(key, |bytes| Row::unpack(key.table, bytes))
    }

    /// The rows that belong to one object, in the order of their keys.
    pub fn of<R: SystemRow>(self, owner: Oid) -> Vec<R> {
        let mut rows = Vec::new();
        self.scan(keys::of_owners(R::TABLE, owner..=owner), |_, bytes| rows.push(unpack(bytes)));
        rows
    }

    /// The keys of the rows that belong to these objects.
    pub fn keys(self, table: SystemTable, owners: RangeInclusive<Oid>) -> Vec<RowKey> {
        let mut found = Vec::new();
        self.scan(keys::of_owners(table, owners), |key, _| found.push(keys::to_row_key(key)));
        found
    }

    /// Calls `visit` for every row of a catalog, in the order of their keys.
    pub fn for_each<R: SystemRow>(self, mut visit: impl FnMut(R)) {
        self.scan(keys::of_owners(R::TABLE, 0..=Oid::MAX), |_, bytes| visit(unpack(bytes)));
    }

    /// The relations whose file has this number. Each tablespace may have one.
    pub fn relations_in_file(self, file: u32) -> Vec<PgClass> {
        self.mentioning(file, |class: &PgClass| class.relfilenode == file)
    }

    /// The relations of this name, in any schema, but for TOAST tables.
    pub fn relations_named(self, name: &str) -> Vec<PgClass> {
        self.mentioning(name_hash(name), |class: &PgClass| class.relname == name)
    }

    /// The relation of this name in one schema.
    pub fn relation_named(self, schema: Oid, name: &str) -> Option<PgClass> {
        self.mentioning(name_hash(name) ^ schema, |it: &PgClass| it.relnamespace == schema && it.relname == name).pop()
    }

    /// The types of this name, in any schema.
    pub fn types_named(self, name: &str) -> Vec<PgType> {
        self.mentioning(name_hash(name), |it: &PgType| it.typname == name)
    }

    /// The types in a schema, row types too, but for arrays.
    pub fn types_in(self, schema: Oid) -> Vec<PgType> {
        self.mentioning(schema, |it: &PgType| it.typnamespace == schema)
    }

    /// The links from a table's children, in the order of their oids.
    pub fn children(self, parent: Oid) -> Vec<PgInherits> {
        self.mentioning(parent, |link: &PgInherits| link.inhparent == parent)
    }

    /// Whether any table has row security.
    pub fn has_row_security(self) -> bool {
        self.mentioners(FLAGGED).any(|class: PgClass| class.relrowsecurity)
    }

    /// The relations with a missing value that is [outdated](super::MissingValue::Outdated).
    pub fn with_outdated_defaults(self) -> BTreeSet<Oid> {
        self.mentioners(FLAGGED).map(|column: PgAttribute| column.attrelid).collect()
    }

    /// Whether any column has this relation's row type, at any depth within its own.
    pub fn is_row_type_held(self, relation: Oid) -> bool {
        self.get::<PgClass>(relation).is_some_and(|class| !self.columns_holding([class.reltype].into()).is_empty())
    }

    /// The columns that have one of these types, at any depth within their own.
    pub(super) fn columns_holding(self, mut types: BTreeSet<Oid>) -> Vec<PgAttribute> {
        let mut found = Vec::new();
        close(&mut types, |oid| {
            let columns = self.mentioning(oid, |column: &PgAttribute| column.atttypid == oid);
            let relations = BTreeSet::from_iter(columns.iter().map(|column| column.attrelid));
            found.extend(columns);
            let row_types = relations.into_iter().filter_map(|oid| Some(self.get::<PgClass>(oid)?.reltype));
            let domains = self.mentioning(oid, |it: &PgType| it.typbasetype == oid).into_iter().map(|it| it.oid);
            let ranges = self.mentioning(oid, |range: &PgRange| range.rngsubtype == oid);
            let ranges = ranges.iter().flat_map(|range| [range.rngtypid, range.rngmultitypid]);
            row_types.chain(domains).chain(ranges).chain(self.get::<PgType>(oid).map(|it| it.typarray)).collect()
        });
        found
    }

    /// Whether the database has this one among the [`REGISTRIES`].
    pub fn has_registry(self, registry: SystemTable) -> bool {
        let schema = REGISTRIES.iter().find(|it| it.0 == registry).and_then(|it| self.schema_named(it.1));
        let class = schema.and_then(|schema| self.relation_named(schema.oid, registry.name()));
        class.is_some_and(|class| class.relkind == b'r')
    }

    /// Whether the extension of this name is installed in the database.
    pub fn has_extension(self, name: &str) -> bool {
        let mut is_found = false;
        self.for_each(|extension: PgExtension| is_found |= extension.extname == name);
        is_found
    }

    /// The schema of this name.
    pub fn schema_named(self, name: &str) -> Option<PgNamespace> {
        self.mentioning(name_hash(name), |schema: &PgNamespace| schema.nspname == name).pop()
    }

    /// The rows that [mention](Row::mentions) a number. `is_meant` must check the column, since one
    /// index serves them all, and an overlay leaves stale entries in it.
    pub(crate) fn mentioning<R: SystemRow>(self, number: u32, is_meant: impl Fn(&R) -> bool) -> Vec<R> {
        self.mentioners(number).filter(is_meant).collect()
    }

    fn mentioners<R: SystemRow>(self, number: u32) -> impl Iterator<Item = R> {
        let mut found = BTreeSet::new();
        for map in [&self.committed.entries].into_iter().chain(self.overlay.map(|overlay| &overlay.entries)) {
            map.scan(keys::of_mentions(R::TABLE, number), |key, _| _ = found.insert(keys::to_mentioner(key)));
        }
        found.into_iter().filter_map(move |key| self.find(key, unpack))
    }

    fn find<T>(self, key: RowKey, read: impl Fn(&[u8]) -> T) -> Option<T> {
        let (key, mut found) = (keys::of_row(key), None);
        self.scan(key..=key, |_, bytes| found = Some(read(bytes)));
        found
    }

    fn scan(self, keys: RangeInclusive<Key>, mut visit: impl FnMut(Key, &[u8])) {
        let Some(overlay) = self.overlay else { return self.committed.entries.scan(keys, visit) };
        let mut edits = Vec::new();
        overlay.scan(keys.clone(), |key, row| edits.push((key, row)));
        let mut edits = edits.into_iter().peekable();
        self.committed.entries.scan(keys, |key, committed| {
            let mut is_edited = false;
            while let Some((edited, row)) = edits.next_if(|(edited, _)| *edited <= key) {
                is_edited = edited == key;
                row.iter().for_each(|row| visit(edited, row));
            }
            if !is_edited {
                visit(key, committed);
            }
        });
        edits.for_each(|(key, row)| row.iter().for_each(|row| visit(key, row)));
    }
}

/// Adds to `set` all that can be reached from it by steps of `next`.
pub(crate) fn close(set: &mut BTreeSet<Oid>, mut next: impl FnMut(Oid) -> Vec<Oid>) {
    let mut pending = Vec::from_iter(set.iter().copied());
    while let Some(oid) = pending.pop() {
        pending.extend(next(oid).into_iter().filter(|&reached| set.insert(reached)));
    }
}
