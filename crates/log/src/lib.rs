//! Segmented, checksummed files, and the seams between a node and the world.
//!
//! - [`Log`] is the format of the WAL and the commit log; [`control`] that of small files.
//! - [`Env`] is all that a node touches outside its memory. [`Env::system`] is the real thing, and
//!   [`sim`] a world of machines that fail on demand.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod control;
pub mod env;
mod envelope;
mod log;
pub mod sim;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "this is what the seams stand for")]
mod system;

pub use env::Env;
pub use envelope::checksum;
pub use log::{Log, LogHandle, LogOptions, LogReader, Next, inspect_segment};
