//! The feeder of [`CatalogChange`](crate::CatalogChange)s that takes the source's catalog from the physical WAL.
//!
//! ```text
//! records ─ tuples ─→ rows ─→ each transaction's overlay ─ at its commit ─→ the catalog ─→ the affected tables
//! ```
//!
//! The [`Follower`] knows the rows, and the [`Feeder`] the tables. Each session begins by polling, and
//! nothing here is stored. A follower that is lost ends its session, so the next one polls again.

mod feeder;
mod follower;
mod layout;
mod meanings;
mod pace;
mod switches;
mod transactions;
mod tuples;
mod unseen;

pub use feeder::Feeder;
pub(crate) use feeder::Migration;
pub use follower::Follower;
pub(crate) use follower::Move;
pub use layout::CatalogLayout;
pub use meanings::USED_BY_VIEWS;
pub(crate) use pace::Pace;
pub use transactions::{CatalogReading, Committed};
