//! How a statement reads the system tables, whether they are the [mirror](freshet_types::mirror) of a
//! PostgreSQL source's or are computed.

mod catalog;
mod clauses;
pub mod confirming;
pub mod names;
mod reading;
mod relations;
mod tables;
mod verifiers;
pub mod views;

pub use crate::namespace::{DATABASE, INFORMATION_SCHEMA, PG_CATALOG, is_reserved};
pub use catalog::{Age, AwaitedMark, AwaitedPosition, Catalog, Index};
pub use reading::SystemRelation;
pub(crate) use reading::{being_read, current_mirror};
pub use relations::{Kind, Relation, Relations, type_schema};
pub use tables::{Cell, ColumnType, SystemTable, SystemTables};

/// Clients choose their SQL by the first number.
pub const SERVER_VERSION: &str = concat!("15.0 (Freshet ", env!("CARGO_PKG_VERSION"), ")");

/// What a replica gives as its version, behind a source that has this `server_version_num`.
pub fn server_version(number: u32) -> String {
    format!("{}.{} (Freshet {})", number / 10_000, number % 10_000, env!("CARGO_PKG_VERSION"))
}
