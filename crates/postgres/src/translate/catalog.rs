//! The tables that the replicas hold. With a source position, this is all that a decoder must know to go on
//! after a restart.

use std::collections::BTreeMap;

use freshet_types::{Change, Column, Lsn, Op, Table, TableId, Value};
use serde::{Deserialize, Serialize};

use super::pgoutput::Oid;
use super::schema::TableSchema;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    /// Where the last copy began. An empty store that follows the stream from here ends up like any other.
    pub origin: Option<Lsn>,
    /// The source's, as of our last connection. `None` until that copy is whole.
    pub timeline: Option<u32>,
    pub tables: BTreeMap<Oid, Replicated>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replicated {
    pub id: TableId,
    /// From the source's catalog, which may be ahead of the stream.
    pub definition: TableSchema,
    /// How many of its columns the stream has come to.
    pub width: usize,
}

impl Catalog {
    /// The origin, unless that copy is still being taken.
    pub fn whole_copy(&self) -> Option<Lsn> {
        self.timeline.and(self.origin)
    }

    /// Whether they are of one copy, and give replicas the same tables.
    pub fn looks_like(&self, other: &Catalog) -> bool {
        let outline = |table: &Replicated| (table.id, table.width);
        self.origin == other.origin
            && self.timeline == other.timeline
            && self.tables.values().map(outline).eq(other.tables.values().map(outline))
    }

    /// Ends a copy. Returns the changes that do the same on replicas, a table's at a time.
    pub fn replace_tables(&mut self, tables: Vec<Replicated>, timeline: u32) -> Vec<Vec<u8>> {
        let changes = self.tables.values().map(Replicated::removal).chain(tables.iter().map(Replicated::definition));
        let changes = changes.collect();
        self.tables = tables.into_iter().map(|table| (table.definition.oid, table)).collect();
        self.timeline = Some(timeline);
        changes
    }
}

impl Replicated {
    pub fn new(id: TableId, definition: TableSchema) -> Replicated {
        Replicated { id, width: definition.columns.len(), definition }
    }

    /// As replicas have it.
    pub fn table(&self) -> Table {
        let TableSchema { columns, key, .. } = &self.definition;
        let column = |index: usize| {
            let (name, is_key) = (columns[index].name.clone(), key.contains(&index));
            Column {
                name,
                ty: columns[index].ty(is_key),
                not_null: is_key,
                default: None,
                missing: Value::Null,
                gap: 0,
                computed: None,
                collation: None,
            }
        };
        let columns = (0..self.width).map(column).collect();
        Table { columns, primary_key: key.clone(), ..Table::new(self.id, self.definition.name()) }
    }

    /// The change that gives replicas this definition.
    pub fn definition(&self) -> Vec<u8> {
        self.catalog_change(Op::Update, &self.table().to_catalog_row())
    }

    fn removal(&self) -> Vec<u8> {
        self.catalog_change(Op::Delete, &[])
    }

    fn catalog_change(&self, op: Op, row: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::new();
        Change { op, table: TableId::CATALOG, key: &Table::catalog_key(&self.definition.name()), row }
            .encode(&mut bytes);
        bytes
    }
}
