//! The primary, driven through the interface that the SQL front uses.

mod harness;
mod savepoints;
