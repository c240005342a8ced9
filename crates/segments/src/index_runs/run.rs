//! What is known of a run without reading its file, and the writer that takes its items in order.

use std::io;
use std::sync::Arc;

use freshet_types::{KeyRange, key};
use serde::{Deserialize, Serialize};

use super::files::{Appender, Block, RunFile};
use super::filter::{Filter, PrefixHash};
use super::tree::{RunReader, Tree, TreeWriter};
use crate::page_cache::Slots;

/// Bounds stay in memory, so they are cut off at this length.
const BOUND_BYTES_MAX: usize = 40;

/// A handle on one run.
#[derive(Clone)]
pub struct IndexRun {
    file: Arc<RunFile>,
    layout: Layout,
    /// The places in the cache of the trees' roots, and of the filter's blocks.
    entries_root: Slots<Block>,
    untold_root: Slots<Block>,
    filter_blocks: Slots<Block>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Layout {
    entries: Tree,
    untold: Tree,
    filter: Option<Filter>,
    /// Every entry is at or after `start`, and before `end`.
    start: Vec<u8>,
    end: Option<Vec<u8>>,
}

impl IndexRun {
    fn new(file: Arc<RunFile>, layout: Layout) -> IndexRun {
        let [entries_root, untold_root] =
            [layout.entries, layout.untold].map(|tree| Slots::new(tree.levels.min(1).into()));
        let filter_blocks = layout.filter.as_ref().map(Filter::slots).unwrap_or_default();
        IndexRun { file, layout, entries_root, untold_root, filter_blocks }
    }

    /// Writes a list of strings as a run, to be read by rank. Its filter has each whole string.
    pub fn of_list<'a>(out: &mut Appender, strings: impl Iterator<Item = &'a [u8]>) -> io::Result<IndexRun> {
        let (mut writer, mut hashes) = (RunWriter::default(), Vec::new());
        for (string, rank) in strings.zip(0..) {
            writer.push(out, string, rank)?;
            hashes.push(PrefixHash::of(string));
        }
        writer.finish(out, &hashes)
    }

    /// The bytes from which [`IndexRun::from_description`] makes this handle again.
    pub fn description(&self) -> Vec<u8> {
        postcard::to_stdvec(&self.layout).expect("a layout can be encoded")
    }

    /// The run that the start of `bytes` describes, and the rest of them.
    pub fn from_description(file: Arc<RunFile>, bytes: &[u8]) -> Option<(IndexRun, &[u8])> {
        postcard::take_from_bytes(bytes).ok().map(|(layout, rest)| (IndexRun::new(file, layout), rest))
    }

    /// The file that holds the run.
    pub fn file(&self) -> &RunFile {
        &self.file
    }

    /// A reader of the entries.
    pub fn entries(&self) -> RunReader {
        RunReader::new(&self.file, self.layout.entries, &self.entries_root)
    }

    /// A reader of the numbers whose entries could not be told. Its items have empty entries.
    pub fn untold(&self) -> RunReader {
        RunReader::new(&self.file, self.layout.untold, &self.untold_root)
    }

    /// How many entries the run has.
    pub fn entry_count(&self) -> u64 {
        self.layout.entries.count
    }

    /// How many numbers are [untold](IndexRun::untold).
    pub fn untold_count(&self) -> u64 {
        self.layout.untold.count
    }

    /// No entry comes before this.
    pub fn start(&self) -> &[u8] {
        &self.layout.start
    }

    /// Every entry comes before this.
    pub fn end(&self) -> Option<&[u8]> {
        self.layout.end.as_deref()
    }

    /// False only if no entry is in `range`. It reads nothing.
    #[inline]
    pub fn overlaps(&self, range: &KeyRange) -> bool {
        self.entry_count() > 0
            && self.end().is_none_or(|end| range.start[..] < *end)
            && range.end.as_deref().is_none_or(|end| self.start() < end)
    }

    /// False only if no entry begins with the columns that have this hash.
    #[inline]
    pub fn may_hold(&self, columns: PrefixHash) -> io::Result<bool> {
        self.layout.filter.map_or(Ok(true), |filter| filter.may_hold(&self.file, &self.filter_blocks, columns))
    }
}

/// Takes a run's entries in order, and its untold numbers in order.
#[derive(Default)]
pub struct RunWriter {
    entries: TreeWriter,
    untold: TreeWriter,
    first: Option<Vec<u8>>,
    last: Vec<u8>,
}

impl RunWriter {
    #[inline]
    pub fn push(&mut self, out: &mut Appender, entry: &[u8], number: u32) -> io::Result<()> {
        entry[..entry.len().min(BOUND_BYTES_MAX)].clone_into(&mut self.last);
        self.first.get_or_insert_with(|| self.last.clone());
        self.entries.push(out, entry, number)
    }

    pub fn push_untold(&mut self, out: &mut Appender, number: u32) -> io::Result<()> {
        self.untold.push(out, &[], number)
    }

    /// `prefixes` are all those of the entries, or none for a run without a filter.
    pub fn finish(self, out: &mut Appender, prefixes: &[PrefixHash]) -> io::Result<IndexRun> {
        let (entries, untold) = (self.entries.finish(out)?, self.untold.finish(out)?);
        let filter = Filter::write(out, prefixes)?;
        let (start, end) = (self.first.unwrap_or_default(), key::successor(&self.last));
        Ok(IndexRun::new(out.file.clone(), Layout { entries, untold, filter, start, end }))
    }
}
