//! The PostgreSQL wire protocol and SQL statements. One front serves primary and replica alike,
//! through [`Database`](freshet_types::database::Database).
//!
//! ```text
//! server    accepts, logs in, cancels
//! client    a socket as messages; holds replies until they are durable
//! session   the simple and extended protocols, transaction blocks, settings
//! syntax    text to commands
//! plan      writes, DDL and reads by key      report   other queries, on DataFusion      copy
//! namespace which table a name means          system   pg_catalog and other computed tables
//! scalar    typed expressions                 format   values as text and binary
//! memory    what sessions may hold            wait     reading one's own writes on a replica
//! ```

mod client;
mod copy;
mod error;
pub mod format;
mod interrupt;
mod memory;
mod namespace;
mod plan;
mod quote;
mod report;
mod scalar;
mod server;
mod session;
mod statement;
mod syntax;
mod system;
mod threads;
mod wait;

pub use quote::{quote_name, quote_table, quote_value};
pub use server::{Limits, SqlOptions, serve};
pub use system::Cluster;
