//! What earlier builds wrote, this one must read. The samples are in `tests/samples`, in a directory for each
//! version. `RECORD=1` writes the present versions' anew; CONTRIBUTING.md says when that is right.

mod directories;
mod messages;
mod recording;
mod records;

use std::ops::RangeInclusive;
use std::path::PathBuf;

use freshet_types::{DISK_VERSION, WIRE_VERSION};

/// To raise the start of either is to break with every node and directory of that version.
const DISK_VERSIONS_READ: RangeInclusive<u16> = 7..=DISK_VERSION;
const WIRE_VERSIONS_READ: RangeInclusive<u16> = 7..=WIRE_VERSION;

fn samples(kind: &str, version: u16) -> PathBuf {
    format!("{}/tests/samples/{kind}-{version}", env!("CARGO_MANIFEST_DIR")).into()
}

fn is_recording() -> bool {
    std::env::var_os("RECORD").is_some()
}
