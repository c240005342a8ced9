//! Segmented, checksummed files. [`Log`] is the format of the WAL and the commit log, and [`control`]
//! that of small files which are replaced whole.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod control;
mod envelope;
mod log;
pub mod names;

pub use log::{Log, LogHandle, LogOptions, LogReader, Next, dismiss_witness, inspect_segment};
