//! The system tables. Behind PostgreSQL most are the source's own, from the [mirror](freshet_types::mirror).
//!
//! The others are stored nowhere. Their rows are worked out for each statement that reads them, from that statement's
//! view, and an analytical query can then do with them what it does with any table. They have those of PostgreSQL's
//! columns that psql and reporting tools ask for.

/// A table with a row for each of the items, which are taken from the [`Relations`], or from what `with` a function reads.
macro_rules! table {
    ($schema:ident.$name:ident, |$($rest:tt)*) => {
        table!($schema.$name with crate::statement::Context::relations, |$($rest)*)
    };
    ($schema:ident.$name:ident with $read:path, |$facts:pat_param| for $item:pat in $items:expr => {
        $($column:ident: $ty:ident = $value:expr,)*
    }) => {
        super::SystemTable {
            schema: stringify!($schema),
            name: stringify!($name),
            columns: &[$((stringify!($column), super::ColumnType::$ty)),*],
            rows: |context| {
                let $facts = $read(context)?;
                Ok($items.into_iter().map(|$item| vec![$(super::Cell::value($value)),*]).collect())
            },
        }
    };
}

mod access_paths;
mod answers;
mod catalog;
mod clauses;
mod cluster;
mod drivers;
mod information_schema;
pub(crate) mod names;
mod old_views;
mod pg_catalog;
mod reading;
mod relations;
mod roles;
mod sessions;
mod vacant;
mod verifiers;
mod view_queries;
pub(crate) mod views;

pub(crate) use catalog::Age;
pub use catalog::{AwaitedMark, AwaitedPosition, Catalog, Index};
pub use drivers::TypeLookup;
use freshet_types::{SqlResult, TableName, Value};
pub use old_views::parse_view;
pub use reading::SystemRelation;
pub(crate) use reading::{being_read, current_mirror};
pub use relations::{Kind, Relation, Relations};
pub use roles::read_users;

pub use crate::namespace::{DATABASE, INFORMATION_SCHEMA, PG_CATALOG, is_reserved};
use crate::statement::Context;

/// Clients choose their SQL by the first number.
pub const SERVER_VERSION: &str = concat!("15.0 (Freshet ", env!("CARGO_PKG_VERSION"), ")");
/// Drivers tell an array by these functions.
const ARRAY_INPUT: (i64, &str) = (750, "array_in");
const ARRAY_RECEIVE: (i64, &str) = (2400, "array_recv");
/// Objects have no owners of their own, so all show this one.
pub const OWNER: (i64, &str) = (10, "freshet");

/// What a replica gives as its version, behind a source that has this `server_version_num`.
pub fn server_version(number: u32) -> String {
    format!("{}.{} (Freshet {})", number / 10_000, number % 10_000, env!("CARGO_PKG_VERSION"))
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
}

/// Those that describe the node, and so are its own even behind PostgreSQL.
pub(crate) fn of_node() -> impl Iterator<Item = &'static SystemTable> {
    [cluster::TABLES, sessions::TABLES, access_paths::TABLES].into_iter().flatten()
}

fn all() -> impl Iterator<Item = &'static SystemTable> {
    [pg_catalog::TABLES, vacant::TABLES, roles::TABLES, information_schema::TABLES, view_queries::TABLES]
        .into_iter()
        .flatten()
        .chain(of_node())
}

pub fn computed(name: &TableName<'_>) -> Option<&'static SystemTable> {
    let tables = is_reserved(&name.schema).then(all).into_iter().flatten();
    tables.chain(answers::TABLES).find(|table| table.name == name.table && table.schema == name.schema)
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
