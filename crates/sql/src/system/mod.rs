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
mod cluster;
mod drivers;
mod information_schema;
mod old_views;
mod pg_catalog;
mod roles;
mod sessions;
mod standby;
mod statements;
mod vacant;
mod view_queries;

pub use drivers::TypeLookup;
pub use freshet_context::system::*;
pub use freshet_context::user::read_users;
use freshet_types::TableName;
pub use old_views::{parse_stored, parse_view};

/// Drivers tell an array by these functions.
const ARRAY_INPUT: (i64, &str) = (750, "array_in");
const ARRAY_RECEIVE: (i64, &str) = (2400, "array_recv");
/// Objects have no owners of their own, so all show this one.
pub const OWNER: (i64, &str) = (10, "freshet");

/// Every table whose rows are computed.
pub(crate) static TABLES: SystemTables = SystemTables {
    of_catalog: &[pg_catalog::TABLES, vacant::TABLES, roles::TABLES, information_schema::TABLES, view_queries::TABLES],
    of_node: &[cluster::TABLES, sessions::TABLES, access_paths::TABLES, statements::TABLES],
    of_standby: standby::TABLES,
    answers: answers::TABLES,
};

/// The computed table of this name.
pub fn computed(name: &TableName<'_>) -> Option<&'static SystemTable> {
    TABLES.find(name)
}
