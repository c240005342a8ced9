//! The form of a system table whose rows are computed. The crate `sql` defines each of them.

use freshet_types::{SqlResult, TableName, Value};

use crate::Context;
use crate::namespace::is_reserved;

/// All such tables, in groups.
pub struct SystemTables {
    /// Those for which a PostgreSQL source has its own.
    pub of_catalog: &'static [&'static [SystemTable]],
    /// Those that describe the node, and so are its own even behind PostgreSQL.
    pub of_node: &'static [&'static [SystemTable]],
    /// A standby's views of its own state, which only a replica behind PostgreSQL has.
    pub of_standby: &'static [SystemTable],
    /// What the functions that print the catalog give.
    pub answers: &'static [SystemTable],
}

impl SystemTables {
    /// The tables that describe the node.
    pub fn of_node(&self) -> impl Iterator<Item = &'static SystemTable> {
        self.of_node.iter().copied().flatten()
    }

    /// The tables that the catalog lists.
    pub fn listed(&self) -> impl Iterator<Item = &'static SystemTable> {
        self.of_catalog.iter().copied().flatten().chain(self.of_node())
    }

    /// The table of this name.
    pub fn find(&self, name: &TableName<'_>) -> Option<&'static SystemTable> {
        let tables = is_reserved(&name.schema).then(|| self.listed()).into_iter().flatten();
        tables.chain(self.answers).find(|table| table.name == name.table && table.schema == name.schema)
    }
}

pub struct SystemTable {
    pub schema: &'static str,
    pub name: &'static str,
    pub columns: &'static [(&'static str, ColumnType)],
    /// A value of any type may be given as its text.
    pub rows: fn(&Context) -> SqlResult<Vec<Vec<Value>>>,
}

/// The types of system tables' columns, by their oids.
#[derive(Clone, Copy)]
pub enum ColumnType {
    Bool = 16,
    Int8 = 20,
    Int2 = 21,
    Int2Vector = 22,
    Int4 = 23,
    RegProc = 24,
    Text = 25,
    Oid = 26,
    OidVector = 30,
    Float4 = 700,
    Float8 = 701,
    Inet = 869,
    Int2Array = 1005,
    TextArray = 1009,
    OidArray = 1028,
    TimestampTz = 1184,
    Interval = 1186,
    Numeric = 1700,
    PgLsn = 3220,
}

/// What can stand in a system table's row.
pub trait Cell {
    fn value(self) -> Value;
}

impl Cell for Value {
    fn value(self) -> Value {
        self
    }
}

impl Cell for bool {
    fn value(self) -> Value {
        Value::Bool(self)
    }
}

impl Cell for i64 {
    fn value(self) -> Value {
        Value::Int(self)
    }
}

impl Cell for f64 {
    fn value(self) -> Value {
        Value::Float(self)
    }
}

impl Cell for String {
    fn value(self) -> Value {
        Value::Text(self)
    }
}

impl Cell for &str {
    fn value(self) -> Value {
        Value::Text(self.to_owned())
    }
}

impl<T: Cell> Cell for Option<T> {
    fn value(self) -> Value {
        self.map_or(Value::Null, T::value)
    }
}
