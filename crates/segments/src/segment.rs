//! A handle on a segment. Its file is opened when it is first read, and again if the cache has closed it meanwhile.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use freshet_env::{Disk, Env};
use freshet_types::Fault;

use crate::cache::{Cache, Slot};
use crate::descriptor::Descriptor;
use crate::file::{PageBuffer, SegmentFile};
use crate::version::Summary;

/// In one read.
const VERIFIED_BYTES_MAX: usize = 1 << 20;

pub struct Segment {
    id: u64,
    disk: Arc<dyn Disk>,
    path: PathBuf,
    summary: Summary,
    pub(crate) cache: Arc<Cache>,
    pub(crate) slot: Slot,
    kept: OnceLock<Arc<SegmentFile>>,
    cursor_bytes: OnceLock<usize>,
}

impl Segment {
    pub fn new(env: &Env, path: PathBuf, summary: Summary, cache: &Arc<Cache>) -> Segment {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let id = NEXT_ID.fetch_add(1, Ordering::Relaxed);
        let (kept, cursor_bytes) = Default::default();
        Segment {
            id,
            disk: env.disk.clone(),
            path,
            summary,
            cache: cache.clone(),
            slot: cache.new_slot(),
            kept,
            cursor_bytes,
        }
    }

    /// Unique in the process.
    pub fn id(&self) -> u64 {
        self.id
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    /// About the most that a cursor holds.
    pub fn cursor_bytes(&self) -> Result<usize, Fault> {
        if let Some(&bytes) = self.cursor_bytes.get() {
            return Ok(bytes);
        }
        let index = &self.file()?.index;
        Ok(*self.cursor_bytes.get_or_init(|| index.reader_bytes(0..index.places.len())))
    }

    /// The same for a scan of the keys, and of the columns at `places`.
    pub fn scan_bytes(&self, places: &[usize]) -> Result<usize, Fault> {
        Ok(self.file()?.index.reader_bytes(places.iter().copied()))
    }

    /// Reads the whole file afresh, and checks every checksum.
    pub fn verify(&self) -> Result<(), Fault> {
        let file = self.open()?;
        file.index.columns().try_for_each(|pages| {
            let mut buffer = PageBuffer::default();
            (0..pages.len()).try_for_each(|number| buffer.body(&file, pages, number, VERIFIED_BYTES_MAX).map(drop))
        })
    }

    /// Keeps the file open from now on, so that it can be read even once it has been removed.
    pub fn keep_open(&self) -> Result<(), Fault> {
        let file = self.file()?;
        self.kept.get_or_init(|| file).keep_open()
    }

    fn open(&self) -> Result<SegmentFile, Fault> {
        SegmentFile::open(Descriptor::new(&self.disk, &self.path, &self.cache.descriptors), &self.summary)
    }

    pub(crate) fn file(&self) -> Result<Arc<SegmentFile>, Fault> {
        if let Some(file) = self.kept.get().cloned().or_else(|| self.cache.file(self.slot)) {
            return Ok(file);
        }
        let file = Arc::new(self.open()?);
        self.cache.insert_file(self.slot, file.clone());
        Ok(file)
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        self.cache.remove(self.slot);
    }
}

impl fmt::Debug for Segment {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.path.fmt(formatter)
    }
}
