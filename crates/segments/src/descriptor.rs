//! A segment's open file. A store's segments hold no more than their share of the files that the process may open.
//! Any other segment is opened for each read, and stays on the disk for as long as its handle lives, unless the
//! whole store is replaced.

use std::fmt::Display;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use freshet_env::{Disk, File};
use freshet_types::Fault;

/// Of the limit on open files. Sessions have less than a half of it, and the engine a quarter.
const SHARE: u64 = 8;
/// Once its files are to be removed, nothing else of the store needs descriptors.
const SHARE_OF_A_RETIRED_STORE: u64 = 4;

pub struct Descriptor {
    disk: Arc<dyn Disk>,
    pub path: PathBuf,
    held: OnceLock<Held>,
    /// The file goes with its store, so its absence is no damage.
    is_retired: AtomicBool,
    count: Arc<AtomicU64>,
}

struct Held {
    file: Arc<dyn File>,
    count: Arc<AtomicU64>,
}

impl Descriptor {
    /// `count` is of those that the store holds.
    pub fn new(disk: &Arc<dyn Disk>, path: &Path, count: &Arc<AtomicU64>) -> Descriptor {
        let (held, is_retired) = Default::default();
        Descriptor { disk: disk.clone(), path: path.to_owned(), held, is_retired, count: count.clone() }
    }

    /// Another descriptor of the same path, which opens the file afresh.
    pub fn again(&self) -> Descriptor {
        Descriptor::new(&self.disk, &self.path, &self.count)
    }

    pub fn size(&self) -> Result<u64, Fault> {
        self.file_within(SHARE).and_then(|file| file.size()).map_err(|cause| self.failed(cause))
    }

    /// Fills all of `bytes`.
    pub fn read_at(&self, offset: u64, bytes: &mut [u8]) -> Result<(), Fault> {
        self.file_within(SHARE).and_then(|file| file.read_at(offset, bytes)).map_err(|cause| self.failed(cause))
    }

    /// For a file that is about to be removed. Past the store's share it is not held, and later reads fail with
    /// [`Fault::StoreReplaced`].
    pub fn keep_open(&self) -> Result<(), Fault> {
        self.is_retired.store(true, Relaxed);
        self.file_within(SHARE_OF_A_RETIRED_STORE).map(drop).map_err(|cause| self.failed(cause))
    }

    pub fn damaged(&self, cause: impl Display) -> Fault {
        Fault::DamagedStore(format!("{}: {cause}", self.path.display()))
    }

    fn failed(&self, cause: io::Error) -> Fault {
        match cause.kind() {
            io::ErrorKind::NotFound if self.is_retired.load(Relaxed) => Fault::StoreReplaced,
            io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => self.damaged(cause),
            _ => Fault::disk(&self.path)(cause),
        }
    }

    fn file_within(&self, share: u64) -> io::Result<Arc<dyn File>> {
        if let Some(held) = self.held.get() {
            return Ok(held.file.clone());
        }
        let (file, count_max) = (self.disk.open(&self.path)?, self.disk.open_files_max() / share);
        if self.count.fetch_update(Relaxed, Relaxed, |count| (count < count_max).then_some(count + 1)).is_ok() {
            let _ = self.held.set(Held { file: file.clone(), count: self.count.clone() });
        }
        Ok(file)
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.count.fetch_sub(1, Relaxed);
    }
}
