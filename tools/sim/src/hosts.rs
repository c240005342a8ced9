//! What every simulated host has: an address, and a data directory.

use std::path::{Path, PathBuf};

use freshet_env::sim::Machine;

pub const DATA: &str = "/data";

/// Where a host takes peers.
pub fn address(host: impl AsRef<str>) -> String {
    format!("{}:1", host.as_ref())
}

/// Every file at or under `path`, with its size. The machine must be up.
pub fn files(machine: &Machine, path: &Path) -> Vec<(PathBuf, u64)> {
    let disk = machine.env().disk;
    match disk.list(path) {
        Ok(names) => names.iter().flat_map(|name| files(machine, &path.join(name))).collect(),
        Err(_) => {
            disk.open(path).and_then(|file| file.size()).map(|size| (path.to_owned(), size)).into_iter().collect()
        }
    }
}
