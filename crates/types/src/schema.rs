//! A table's definition. It is stored as a row of the catalog table, so DDL commits, rolls back and
//! replicates like any other write.

use serde::{Deserialize, Serialize};

use crate::access_paths::{Partitioning, SourceIndex};
use crate::row::Field;
use crate::wire::Cursor;
use crate::{Declared, Format, Malformed, RefusedColumn, TableId, TableName, TableState, Type, Value, key};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub ty: Type,
    pub not_null: bool,
    /// The DEFAULT expression, as SQL.
    pub default: Option<String>,
    /// The column's value in rows that were written before it was added.
    pub missing: Value,
    /// In a stored row, how many values of no column lie just before this one's. Dropping a column rewrites no row.
    pub gap: u16,
    pub is_generated: bool,
    /// The expression, as SQL, of a generated column that the source does not send. Its stored value means nothing.
    pub computed: Option<String>,
    /// The [name](crate::settings::CollationDefinition::name) of its collation, unless that is the database's.
    pub collation: Option<String>,
    pub declared: Declared,
    /// The type within its own that the decoder cannot read. Its stored value then means nothing.
    #[serde(default)]
    pub unreadable_type: Option<String>,
}

impl Column {
    /// Nullable, and with no default.
    pub fn new(name: impl Into<String>, ty: Type) -> Column {
        Column {
            name: name.into(),
            ty,
            not_null: false,
            default: None,
            missing: Value::Null,
            gap: 0,
            is_generated: false,
            computed: None,
            collation: None,
            declared: Declared::Base,
            unreadable_type: None,
        }
    }

    /// Why no query may read this column of `table`, if none may.
    pub fn refusal(&self, table: &str) -> Option<RefusedColumn> {
        let unreadable_type = self.unreadable_type.clone()?;
        Some(RefusedColumn { table: table.to_owned(), column: self.name.clone(), unreadable_type })
    }

    /// The length of `missing`, if that is a string.
    pub fn missing_bytes(&self) -> usize {
        match Field::from(&self.missing) {
            Field::Text(bytes) | Field::Bytes(bytes) | Field::BigNumeric(bytes) => bytes.len(),
            _ => 0,
        }
    }

    /// This column's value in a stored row, from which those of the earlier columns have been read.
    #[inline(always)]
    pub fn read<'a>(&'a self, row: &mut Cursor<'a>) -> Result<Field<'a>, Malformed> {
        for _ in 0..self.gap {
            if !row.is_empty() {
                Field::decode(row)?;
            }
        }
        if row.is_empty() { Ok(Field::from(&self.missing)) } else { Field::decode(row) }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub id: TableId,
    /// A [`TableName`], spelled out.
    pub name: String,
    pub columns: Vec<Column>,
    /// Indexes into `columns`. If there are none, each row has a hidden key.
    pub primary_key: Vec<usize>,
    /// Its partitions, or the tables that inherit from it. A query of it reads them too, and finds their columns by name.
    pub children: Vec<String>,
    pub state: TableState,
    /// If it is a view of our own primary's, and so has no rows.
    pub view: Option<ViewQuery>,
    /// Those of a PostgreSQL source's indexes that the decoder is certain of, by their oids.
    #[serde(default)]
    pub indexes: Vec<SourceIndex>,
    /// How its rows are divided among its children, if it is partitioned and that is known.
    #[serde(default)]
    pub partitioning: Option<Partitioning>,
    /// The names of the source's columns that are kept off the replicas. A query that uses one must not take it for
    /// another column's.
    #[serde(default)]
    pub excluded_columns: Vec<String>,
}

/// What a view stands for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ViewQuery {
    pub sql: String,
    /// The schemas in which its names were looked for.
    pub search_path: Vec<String>,
    /// The tables and views that those names meant, each with the number of columns that it had then.
    pub reads: Vec<(String, usize)>,
    /// Its reader needs access to the tables beneath it.
    pub is_security_invoker: bool,
    /// Its reader's conditions must not see the rows that it leaves out.
    pub is_security_barrier: bool,
    /// Release 0.1.0 stored it, which gave some output columns other names. Its text may refer to those.
    #[serde(default)]
    pub is_of_format_7: bool,
    /// The oid of a source's view. Those are never stored in this form.
    #[serde(skip)]
    pub source_oid: Option<u32>,
    /// Set if this is no view, but the condition that a table's policies put on this role. Its rights count within that.
    #[serde(skip)]
    pub reader: Option<u32>,
    /// What its calls mean, if a source printed it.
    #[serde(skip)]
    pub calls: crate::routine::BoundCalls,
    /// The policies that the condition is made of, if one name may mean another function in each.
    #[serde(skip)]
    pub separate_policies: Vec<crate::rights::Policy>,
}

impl Table {
    /// With no columns yet.
    pub fn new(id: TableId, name: impl Into<String>) -> Table {
        let (columns, primary_key, children, state, view, indexes, partitioning, excluded_columns) = Default::default();
        Table {
            id,
            name: name.into(),
            columns,
            primary_key,
            children,
            state,
            view,
            indexes,
            partitioning,
            excluded_columns,
        }
    }

    /// The table's name, columns and key, without what grows with the number of its partitions.
    pub fn outline(&self) -> Table {
        Table {
            columns: self.columns.clone(),
            primary_key: self.primary_key.clone(),
            excluded_columns: self.excluded_columns.clone(),
            ..Table::new(self.id, &self.name)
        }
    }

    /// Whether this table's [outline](Table::outline) is `outline`.
    pub fn has_outline(&self, outline: &Table) -> bool {
        (self.id, &self.name, &self.columns) == (outline.id, &outline.name, &outline.columns)
            && (&self.primary_key, &self.excluded_columns) == (&outline.primary_key, &outline.excluded_columns)
    }

    /// The key of the named table's row in [`TableId::CATALOG`].
    pub fn catalog_key(name: &str) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(name.len() + 2);
        key::encode(crate::row::Field::Text(name.as_bytes()), Type::Text, &mut bytes);
        bytes
    }

    pub fn names(&self) -> TableName<'_> {
        TableName::parse(&self.name).unwrap_or_else(|| TableName::new(crate::name::PUBLIC, &self.name))
    }

    /// Whether this is the entry that CREATE SCHEMA makes, which has no rows.
    pub fn is_schema(&self) -> bool {
        self.names().table.is_empty()
    }

    /// The number of each column, as `pg_attribute.attnum` has it on a source.
    pub fn column_numbers(&self) -> impl Iterator<Item = i16> {
        self.columns.iter().scan(0, |number, column| {
            *number += 1 + column.gap as i16;
            Some(*number)
        })
    }

    /// The columns that no query may read, because replicas do not have their values.
    pub fn refused_columns(&self) -> impl Iterator<Item = RefusedColumn> {
        self.columns.iter().filter_map(|column| column.refusal(&self.name))
    }

    pub fn has_computed_columns(&self) -> bool {
        self.columns.iter().any(|column| column.computed.is_some())
    }

    pub fn to_catalog_row(&self) -> Vec<u8> {
        Format::TABLE.encode(self)
    }

    pub fn from_catalog_row(row: &[u8]) -> Result<Table, Malformed> {
        let table = Format::TABLE.decode::<Table>(row);
        let table = table.filter(|table| table.primary_key.iter().all(|&index| index < table.columns.len()));
        table.ok_or(Malformed("a table's definition does not decode"))
    }

    /// Whether the source's table has a column of this name that is kept off the replicas.
    pub fn has_excluded(&self, name: &str) -> bool {
        self.excluded_columns.iter().any(|excluded| excluded == name)
    }

    pub fn column_index(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name == name)
    }

    /// One value for each column, whenever the row was written.
    pub fn decode_row(&self, bytes: &[u8]) -> Result<Vec<Value>, Malformed> {
        let mut row = Cursor(bytes);
        self.columns.iter().map(|column| column.read(&mut row)?.to_value()).collect()
    }

    /// The values of a primary key's columns, as [`key::decode`] gives them.
    pub fn decode_key(&self, bytes: &[u8]) -> Result<Vec<Value>, Malformed> {
        let mut key = Cursor(bytes);
        self.primary_key.iter().map(|&index| key::decode(&mut key, self.columns[index].ty)).collect()
    }

    /// The primary key of a row of this table, which must have one.
    pub fn key_of(&self, values: &[Value]) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(8 * self.primary_key.len());
        self.primary_key.iter().for_each(|&index| key::encode(&values[index], self.columns[index].ty, &mut bytes));
        bytes
    }
}
