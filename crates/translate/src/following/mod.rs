//! The feeder of [`CatalogChange`](crate::CatalogChange)s that takes the source's catalog from the physical WAL.
//!
//! ```text
//! records ─ tuples ─→ rows ─→ each transaction's overlay ─ at its commit ─→ the catalog ─→ the affected tables
//! ```
//!
//! The [`Follower`] knows the rows, and the [`Feeder`] the tables. A session goes on from a [`CatalogCheckpoint`] of
//! both. Only a first start has none, or one after a gap: a follower that is lost ends its session and voids its
//! checkpoints. Such a session polls, until it has read the rows with SQL.

mod checkpoint;
mod feeder;
mod follower;
mod layout;
mod meanings;
mod pace;
mod place;
mod subtransactions;
mod switches;
mod transactions;
mod tuples;
mod unseen;
mod write_log;

pub use checkpoint::CatalogCheckpoint;
pub use feeder::Feeder;
pub(crate) use feeder::Migration;
pub use follower::Follower;
pub(crate) use follower::Move;
pub use layout::CatalogLayout;
pub use meanings::USED_BY_VIEWS;
pub(crate) use pace::Pace;
pub use place::CheckpointPlace;
pub(crate) use place::Proof;
pub(crate) use transactions::OpenView;
pub use transactions::{CatalogReading, Committed};
