//! All that a running statement may know and use, apart from its plan. A [`Context`] has three parts,
//! beside what is the statement's own:
//!
//! ```text
//! runtime   the node's services    memory, helpers, engine, planner, activity, statistics
//! session   who asks, and how      user, rights, wait
//! catalog   what names mean        namespace, system, lookup, access, policies
//! ```
//!
//! The crates above are reached only through the traits [`Planner`] and [`QueryEngine`].

pub mod access;
pub mod activity;
mod context;
mod engine;
pub mod helpers;
pub mod hidden;
pub mod interrupt;
pub mod labels;
pub mod lookup;
pub mod memory;
pub mod namespace;
mod planner;
pub mod policies;
pub mod rights;
pub mod routines;
mod runtime;
mod session;
pub mod snapshots;
pub mod statistics;
pub mod system;
pub mod table_wait;
pub mod user;
pub mod wait;

pub use context::Context;
pub use engine::{Ahead, OutputColumn, QueryEngine, QueryRows, RowSink, Signature, TakeRows, check_width};
pub use planner::{BodyPlan, Planner};
pub use runtime::{Cluster, Runtime};
pub use session::SessionState;
