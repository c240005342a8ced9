//! SQL statements: parsing, binding, writes, reads by key and the system tables. They run against a
//! [`Database`](freshet_types::database::Database), and hand analytical queries to a [`statement::QueryEngine`].
//!
//! ```text
//! syntax      text to commands                    scalar   typed expressions and functions
//! namespace   which table a name means            system   pg_catalog and other computed tables
//! plan        writes, DDL and short queries       wait     reading one's own writes on a replica
//! statement   what a running statement is given   memory   what sessions may hold
//! lookup      finding it, and who may read it     activity what each session is doing
//! rights      the source's roles and grants       access   holding a statement to those
//! indexes     what a replica's indexes mean       routines the source's own functions
//! ```

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

pub mod access;
pub mod activity;
pub mod callees;
pub mod error;
pub mod generated;
pub mod hidden;
pub mod hierarchy;
pub mod indexes;
pub mod interrupt;
pub mod lacking_settings;
pub mod lookup;
pub mod memory;
pub mod namespace;
pub mod placement;
pub mod plan;
mod policies;
pub mod quote;
pub mod rights;
pub mod routines;
pub mod scalar;
pub mod setting;
pub mod setting_watch;
pub mod stars;
pub mod statement;
pub mod syntax;
pub mod system;
pub mod table_wait;
pub mod threads;
pub mod wait;
