//! SQL statements: writes, short queries and the system tables. They run against a
//! [`Database`](freshet_types::database::Database), and hand analytical queries to a [`statement::QueryEngine`].
//!
//! ```text
//! plan      writes, DDL and short queries     system   pg_catalog and other computed tables
//! indexes   what a replica's indexes mean
//! ```
//!
//! Three crates lie beneath: `syntax` parses, `context` has what a running statement is given, and
//! `scalar` binds and evaluates expressions. Their modules are passed on, so the crates above name only this one.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

pub mod callees;
pub mod generated;
pub mod hierarchy;
pub mod indexes;
pub mod placement;
pub mod plan;
pub mod setting_watch;
pub mod stars;
pub mod system;
pub mod threads;

/// What a session hands to a running statement, and what it gets back.
pub mod statement {
    pub use freshet_context::user::{Fetcher, User};
    pub use freshet_context::{
        Ahead, Cluster, Context, OutputColumn, QueryEngine, QueryRows, RowSink, Runtime, SessionState, Signature,
        TakeRows, check_width,
    };
}

pub use freshet_context::{
    access, activity, hidden, interrupt, lookup, memory, namespace, rights, snapshots, statistics, table_wait, wait,
};
pub use freshet_scalar::{self as scalar, routines};
pub use freshet_syntax::{self as syntax, error, lacking_settings, quote, setting};
