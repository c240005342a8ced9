//! What earlier builds wrote, this one must read. The samples are in `tests/samples`, in a directory for each
//! version. `RECORD=1` writes the present wire version's anew, and the disk samples that a release still lacks.
//! CONTRIBUTING.md says when that is right.

mod behind_postgres;
mod commits;
mod directories;
mod messages;
mod recording;
mod records;
pub mod upgrade;

use std::path::PathBuf;

pub use recording::copy_directory;

/// The versions that have been released. None ever leaves this list, and their samples never change.
const RELEASED: &[u16] = &[7, 8, 9, 10];

/// The versions whose directories have samples. A version joins when it is about to be released. Until then the
/// tests start nodes on directories that this build has just written.
const SAMPLED: &[u16] = &[7, 8, 9, 10];

pub fn samples(kind: &str, version: u16) -> PathBuf {
    format!("{}/tests/samples/{kind}-{version}", env!("CARGO_MANIFEST_DIR")).into()
}

fn is_recording() -> bool {
    std::env::var_os("RECORD").is_some()
}
