//! Tables that are stored nowhere. Their rows are worked out for each statement that reads them, from
//! that statement's view, and an analytical query can then do with them what it does with any table.
//!
//! They have those of PostgreSQL's columns that psql and reporting tools ask for, in the types that we
//! have: an `oid` is a bigint, and a `name`, a `"char"` or an array is text.

/// A table with a row for each of the items, which are taken from the [`Catalog`], or from what `with` a function reads.
macro_rules! table {
    ($schema:ident.$name:ident, |$($rest:tt)*) => {
        table!($schema.$name with crate::statement::Context::catalog, |$($rest)*)
    };
    ($schema:ident.$name:ident with $read:path, |$facts:pat_param| for $item:pat in $items:expr => {
        $($column:ident: $ty:ident = $value:expr,)*
    }) => {
        super::SystemTable {
            schema: stringify!($schema),
            name: stringify!($name),
            columns: &[$((stringify!($column), freshet_types::Type::$ty)),*],
            rows: |context| {
                let $facts = $read(context)?;
                Ok($items.into_iter().map(|$item| vec![$(super::Cell::value($value)),*]).collect())
            },
        }
    };
}

mod catalog;
mod cluster;
mod drivers;
mod information_schema;
mod pg_catalog;
mod roles;
mod vacant;

pub use catalog::{Catalog, Kind, LazyCatalog, Relation};
pub use drivers::TypeLookup;
use freshet_types::{SqlResult, TableName, Type, Value};
pub use roles::read_users;
pub use vacant::is_vacant;

use crate::statement::Context;

/// Clients choose their SQL by the first number.
pub const SERVER_VERSION: &str = concat!("15.0 (Freshet ", env!("CARGO_PKG_VERSION"), ")");
pub const DATABASE: &str = "freshet";
pub const PG_CATALOG: &str = "pg_catalog";
pub const ARRAY_INPUT: &str = "array_in";
/// Objects have no owners of their own, so all show this one.
pub const OWNER: (i64, &str) = (10, "freshet");

pub struct SystemTable {
    pub schema: &'static str,
    pub name: &'static str,
    pub columns: &'static [(&'static str, Type)],
    pub rows: fn(&Context) -> SqlResult<Vec<Vec<Value>>>,
}

fn all() -> impl Iterator<Item = &'static SystemTable> {
    [pg_catalog::TABLES, vacant::TABLES, roles::TABLES, information_schema::TABLES, cluster::TABLES]
        .into_iter()
        .flatten()
}

pub fn find(name: &TableName<'_>) -> Option<&'static SystemTable> {
    all().find(|table| table.name == name.table && table.schema == name.schema)
}

/// Whether only system tables can be in the schema.
pub fn is_reserved(schema: &str) -> bool {
    [PG_CATALOG, "information_schema"].contains(&schema)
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
