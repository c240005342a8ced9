//! Files that wait to become segments. Every block of a spare has been written and synced once, so
//! syncing frames that overwrite it changes no metadata, and need not wait for the file system's
//! journal, which it shares with the store's compactions.
//!
//! Spares do not outlive the process. After a power cut one may hold frames of a segment that was
//! lost with its new name, and that name may be given again.

use std::path::{Path, PathBuf};

use freshet_env::Env;
use freshet_types::Fault;

use super::scanner::SegmentFile;

pub const SPARES_MAX: usize = 2;

/// Zeros are synced in pieces, so that a commit's sync never queues behind many of them.
const FILL_BYTES: u64 = 1 << 20;

/// Linux caches a file in units as large as the writes that made it, and each later write and sync goes
/// over the whole of its unit.
const WRITE_BYTES: u64 = 16 << 10;

const EXTENSION: &str = ".spare";

pub fn path(dir: &Path, number: u64) -> PathBuf {
    dir.join(format!("{number}{EXTENSION}"))
}

/// Brings a new or used file to `bytes`.
pub fn fill(spare: &SegmentFile, bytes: u64) -> Result<(), Fault> {
    let size = spare.size()?;
    if size > bytes {
        spare.set_size(bytes)?;
        return spare.sync();
    }
    let zeros = vec![0; WRITE_BYTES.min(bytes - size) as usize];
    for start in (size..bytes).step_by(FILL_BYTES as usize) {
        for offset in (start..bytes.min(start + FILL_BYTES)).step_by(WRITE_BYTES as usize) {
            spare.write_at(offset, &zeros[..WRITE_BYTES.min(bytes - offset) as usize])?;
        }
        spare.sync()?;
    }
    Ok(())
}

pub fn remove_all(env: &Env, dir: &Path) -> Result<(), Fault> {
    let names = env.disk.list(dir).map_err(Fault::needed(dir))?;
    let mut paths = names.iter().filter(|name| name.ends_with(EXTENSION)).map(|name| dir.join(name));
    paths.try_for_each(|path| env.disk.remove(&path).map_err(Fault::disk(&path)))
}
