//! The PostgreSQL wire protocol and SQL statements. One front serves primary and replica alike,
//! through [`Database`](freshet_types::database::Database).
//!
//! ```text
//! server    accepts, logs in, cancels
//! client    a socket as messages; holds replies until they are durable
//! session   the simple and extended protocols, transaction blocks, settings
//! syntax    text to commands
//! plan      writes, DDL and reads by key      report   other queries, on DataFusion      copy
//! scalar    typed expressions                 format   values as text and binary
//! ```

mod client;
mod copy;
mod format;
mod plan;
mod quote;
mod report;
mod scalar;
mod server;
mod session;
mod statement;
mod syntax;

pub use quote::{quote_name, quote_value};
pub use server::{Limits, SqlOptions, serve};
