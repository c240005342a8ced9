//! A handle on a segment. Its file is opened when it is first read.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use freshet_env::Env;
use freshet_types::Fault;

use crate::cache::{Cache, Slot};
use crate::descriptor::Descriptor;
use crate::file::SegmentFile;
use crate::index::Strings;
use crate::page_cache::Slots;
use crate::row_pages::RowPage;
use crate::version::Summary;

pub struct Segment {
    id: u64,
    pub(crate) descriptor: Arc<Descriptor>,
    summary: Summary,
    pub(crate) cache: Arc<Cache>,
    pub(crate) slot: Slot,
    /// Of the root of its row pages.
    pub(crate) root: Slots<RowPage>,
    cursor_bytes: OnceLock<usize>,
}

impl Segment {
    pub fn new(env: &Env, path: PathBuf, summary: Summary, cache: &Arc<Cache>) -> Segment {
        Segment::with(Descriptor::new(&env.disk, &path, &cache.descriptors), summary, cache)
    }

    fn with(descriptor: Descriptor, summary: Summary, cache: &Arc<Cache>) -> Segment {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Segment {
            id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
            descriptor: Arc::new(descriptor),
            summary,
            cache: cache.clone(),
            slot: cache.new_slot(),
            root: Slots::new(1),
            cursor_bytes: OnceLock::new(),
        }
    }

    /// Unique in the process.
    pub fn id(&self) -> u64 {
        self.id
    }

    pub fn path(&self) -> &Path {
        &self.descriptor.path
    }

    #[inline]
    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    /// About the most that a cursor holds.
    pub fn cursor_bytes(&self) -> Result<usize, Fault> {
        if let Some(&bytes) = self.cursor_bytes.get() {
            return Ok(bytes);
        }
        let index = &self.file()?.index;
        let bytes = match self.summary.row_tree {
            Some(tree) => index.reader_bytes(0..0) + tree.reader_bytes(),
            None => index.reader_bytes(0..index.places.len()),
        };
        Ok(*self.cursor_bytes.get_or_init(|| bytes))
    }

    /// The same for a scan of the keys, and of the columns at `places`.
    pub fn scan_bytes(&self, places: &[usize]) -> Result<usize, Fault> {
        let index = &self.file()?.index;
        let mut wanted = places.iter().filter_map(|&place| index.places.get(place));
        let tree = self.summary.row_tree.filter(|_| wanted.any(|it| matches!(it.strings, Strings::InRows { .. })));
        Ok(index.reader_bytes(places.iter().copied()) + tree.map_or(0, |tree| tree.reader_bytes()))
    }

    /// Another handle, which shares neither this one's open file nor its pages.
    pub(crate) fn again(&self) -> Segment {
        Segment::with(self.descriptor.again(), self.summary.clone(), &self.cache)
    }

    /// Keeps the file open from now on, so that it can be read even once it has been removed.
    pub fn keep_open(&self) -> Result<(), Fault> {
        self.descriptor.keep_open()
    }

    pub(crate) fn open(&self) -> Result<SegmentFile, Fault> {
        SegmentFile::open(self.descriptor.clone(), &self.summary)
    }

    pub(crate) fn file(&self) -> Result<Arc<SegmentFile>, Fault> {
        if let Some(file) = self.cache.file(self.slot) {
            return Ok(file);
        }
        let file = Arc::new(self.open()?);
        self.cache.insert_file(self.slot, file.clone());
        Ok(file)
    }

    pub(crate) fn damaged(&self, cause: impl fmt::Display) -> Fault {
        self.descriptor.damaged(cause)
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        self.cache.remove_file(self.slot);
    }
}

impl fmt::Debug for Segment {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.path().fmt(formatter)
    }
}
