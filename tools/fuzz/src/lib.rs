//! A fuzz target for every parser of bytes. Whatever the input, a target must return: an error is a
//! good answer, and a panic, a hang or an allocation without bound is a bug.
//!
//! `make fuzz` runs them under libFuzzer, built with `--cfg fuzzing`. Every CRC is then zero, so that
//! changed bytes reach the code behind it. `make test` runs them briefly, with the real CRCs.

mod columnar;
mod files;
mod frames;
mod peer;
mod pgoutput;
mod pgwal;
mod server;
mod sql;

/// Takes one input after another.
pub type Parser = Box<dyn FnMut(&[u8]) + Send>;

pub struct Target {
    pub name: &'static str,
    /// Well-formed inputs, to start from.
    pub samples: fn() -> Vec<Vec<u8>>,
    pub start: fn() -> Parser,
}

pub const TARGETS: [Target; 13] = [
    frames::FRAME,
    frames::ROW,
    files::SEGMENT,
    files::SPOOL,
    files::CONTROL,
    columnar::COLUMNAR,
    peer::PEER,
    pgoutput::PGOUTPUT,
    pgwal::PGWAL,
    sql::WIRE,
    sql::VALUE,
    sql::COPY,
    sql::TEXT,
];
