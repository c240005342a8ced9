//! The feeder of [`CatalogChange`](crate::CatalogChange)s that takes the source's catalog from the physical WAL.
//!
//! ```text
//! records ─ tuples ─→ rows ─→ each transaction's overlay ─ at its commit ─→ the catalog ─→ the affected tables
//! ```

mod follower;
mod layout;
mod meanings;
mod transactions;
mod tuples;

pub use follower::Follower;
pub use layout::CatalogLayout;
pub use meanings::USED_BY_VIEWS;
pub use transactions::{CatalogReading, Committed};
