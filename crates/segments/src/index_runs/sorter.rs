//! Makes a run of entries that come in any order, within a given amount of memory. What does not fit
//! is sorted into scratch files, which are merged in the end.

use std::cmp::Ordering;
use std::io;
use std::sync::Arc;

use freshet_types::index::Entry;

use super::block::{ENTRY_BYTES_MAX, common_bytes, start_of};
use super::files::{Appender, RunFiles};
use super::filter::PrefixHash;
use super::merge::RunMerge;
use super::run::{IndexRun, RunWriter};

const START_BYTES: usize = 16;

/// Sorts one run after another, in the same memory.
pub struct RunSorter {
    files: Arc<RunFiles>,
    scratch_stem: &'static str,
    bytes_max: usize,
    /// Each entry, and after it the length of each of its prefixes but the whole, in two bytes.
    bytes: Vec<u8>,
    items: Vec<Item>,
    untold: Vec<u32>,
    prefixes: usize,
    spilled: Vec<IndexRun>,
}

struct Item {
    start: u128,
    offset: u32,
    number: u32,
    length: u16,
    columns: u16,
}

impl RunSorter {
    /// A sorter that holds about `bytes_max`, and names its scratch files after `scratch_stem`.
    pub fn new(files: &Arc<RunFiles>, scratch_stem: &'static str, bytes_max: usize) -> RunSorter {
        let (bytes, items, untold, spilled) = Default::default();
        RunSorter { files: files.clone(), scratch_stem, bytes_max, bytes, items, untold, prefixes: 0, spilled }
    }

    /// Adds an entry of at most [`ENTRY_BYTES_MAX`]. The same entry and number may come only once.
    #[inline]
    pub fn push(&mut self, entry: Entry, number: u32) -> io::Result<()> {
        assert!(entry.bytes.len() <= ENTRY_BYTES_MAX, "a longer entry would not fit in a block");
        if self.bytes.len() + size_of_val(&self.items[..]) + self.prefixes * size_of::<PrefixHash>() > self.bytes_max {
            self.spill()?;
        }
        let (offset, length, mut columns) = (self.bytes.len() as u32, entry.bytes.len() as u16, 1);
        self.bytes.extend_from_slice(entry.bytes);
        for prefix in entry.prefixes().filter(|prefix| prefix.len() < entry.bytes.len()) {
            self.bytes.extend_from_slice(&(prefix.len() as u16).to_le_bytes());
            columns += 1;
        }
        self.prefixes += usize::from(columns);
        self.items.push(Item { start: start_of(entry.bytes), offset, number, length, columns });
        Ok(())
    }

    /// Adds a number whose entries cannot be told. These must ascend.
    pub fn push_untold(&mut self, number: u32) {
        self.untold.push(number);
    }

    /// Writes the run, and leaves the sorter empty.
    pub fn finish(&mut self, out: &mut Appender) -> io::Result<IndexRun> {
        if self.spilled.is_empty() {
            return self.write(out);
        }
        self.spill()?;
        RunMerge::new(&std::mem::take(&mut self.spilled), |_, number| Some(number)).finish(out)
    }

    fn spill(&mut self) -> io::Result<()> {
        let mut scratch = self.files.create(self.scratch_stem)?;
        let run = self.write(&mut scratch)?;
        self.spilled.push(run);
        scratch.flush()
    }

    fn write(&mut self, out: &mut Appender) -> io::Result<IndexRun> {
        let entry_of = |item: &Item| &self.bytes[item.offset as usize..][..item.length.into()];
        let compare_ends = |a: &Item, b: &Item| -> Ordering {
            let is_short = usize::from(a.length.min(b.length)) <= START_BYTES;
            if is_short { a.length.cmp(&b.length) } else { entry_of(a).cmp(entry_of(b)) }.then(a.number.cmp(&b.number))
        };
        // The first sort compares only numbers, and so needs no branches.
        self.items.sort_unstable_by_key(|item| item.start);
        self.items.chunk_by_mut(|a, b| a.start == b.start).for_each(|alike| alike.sort_unstable_by(compare_ends));

        let (mut writer, mut hashes, mut last) = (RunWriter::default(), Vec::with_capacity(self.prefixes), None);
        for item in &self.items {
            let start = item.start.to_be_bytes();
            let entry = start.get(..item.length.into()).unwrap_or_else(|| entry_of(item));
            writer.push(out, entry, item.number)?;
            // The prefixes that the last entry had too are in the filter already.
            let known = last.map(|last: &Item| match (last.start ^ item.start).leading_zeros() as usize / 8 {
                START_BYTES if entry.len() > START_BYTES => common_bytes(entry_of(last), entry),
                common => common.min(last.length.into()),
            });
            let lengths = &self.bytes[item.offset as usize + entry.len()..][..2 * usize::from(item.columns - 1)];
            let lengths = lengths.as_chunks().0.iter().map(|&length| usize::from(u16::from_le_bytes(length)));
            let new = lengths.chain([entry.len()]).filter(|&length| Some(length) > known);
            hashes.extend(new.map(|length| PrefixHash::of(&entry[..length])));
            last = Some(item);
        }
        self.untold.drain(..).try_for_each(|number| writer.push_untold(out, number))?;
        self.bytes.clear();
        self.items.clear();
        self.prefixes = 0;
        writer.finish(out, &hashes)
    }
}
