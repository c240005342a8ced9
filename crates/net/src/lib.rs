//! Links between nodes, and credentials.
//!
//! - [`peer`] is the protocol that nodes speak to each other.
//! - [`status`] and [`status_report`] are what a node tells others of itself. Each role fills in its part.
//! - [`credentials`] are a cluster's certificates and users, and the mutual TLS beneath the protocol.
//! - [`sql_client`] connects to a server that speaks PostgreSQL's protocol, as libpq does.

pub mod credentials;
#[cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]
pub mod peer;
pub mod sql_client;
pub mod status;
pub mod status_report;
pub mod trace;
