//! Row versions and their visibility. The primary and every replica keep the same store.
//!
//! A version's key is (table, primary key, position descending), so applying a change is a blind
//! write, in any order and on any thread. A small transaction's versions hold its commit LSN. A large
//! one's are *staged* while it is open and hold its id; its commit, its abort and each of its cuts
//! then change one entry in the transaction table, whatever its size.
//!
//! ```text
//! orders, 7, position 950   staged by 300      open, so only lockers and 300 itself see it
//! orders, 7, position 610   committed at 640   what a snapshot at 640 or later sees
//! orders, 7, position 420   staged by 300      in a range that 300 has cut: void
//! orders, 7, position 110   committed at 130   garbage once no reader is in 130..640
//! ```
//!
//! Behind PostgreSQL a version may not be a whole row: it may lack unchanged columns, or count the equal rows of a
//! table that has no key. `combine` says how those are read.
//!
//! A replica keeps large transactions, and the rows that reports scan, in `segments` beside the engine.
//!
//! The engine has no log of its own. A crash loses the writes since some instant, and the rows that
//! describe the store (`system`) are ordered so that what is left is truthful at every such instant.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod background;
mod balances;
mod catalog;
mod combine;
mod cuts;
mod damage;
mod engine;
mod estimate;
mod flush_boundary;
mod garbage;
mod history;
mod horizon_pin;
mod indexer;
mod indexes;
mod lasting;
mod latest;
mod layout;
mod maintenance;
mod metadata;
mod newest;
mod readers;
mod seal;
mod segments;
mod shared;
mod snapshot;
mod split;
mod store;
mod system;
mod transactions;
mod troubled;
mod vacuum;
mod visibility;
mod writer;
mod zones;

pub use balances::{Balances, Standing};
pub use catalog::TroubledTable;
pub use engine::EngineKind;
pub use horizon_pin::HorizonPin;
pub use lasting::Lasting;
pub use maintenance::StoreStatus;
pub use newest::{Head, Newest, Version};
pub use segments::fits_in_segment;
pub use snapshot::{RowCount, Snapshot};
pub use store::{Handover, Store, StoreOptions};
pub use system::{DeferredCommit, Flushed};
pub use troubled::LeftSnapshot;
