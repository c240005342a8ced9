//! The tuples of the catalog pages that have changed since the last checkpoint's redo point.
//!
//! Any other page comes with its image when it next changes, so it is forgotten. Pruning need not be
//! replayed, since it moves no tuple to another offset, and an insert replaces what was there.
//!
//! Invariant: a tuple that is kept is the last one that was put at its place. So a gap is noticed,
//! and no row is ever misread.
//!
//! `VACUUM FULL pg_attribute` logs 145 MB of images at 50,000 tables, so pages spill to disk.

use freshet_pgwal::event::Tid;
use freshet_pgwal::record::File;
use freshet_pgwal::tuple::Tuple;
use freshet_types::Lsn;
use rustc_hash::FxHashMap;

use crate::Result;
use crate::pgoutput::SourceXid;
use crate::spill::{Spill, Spilled};

/// Before each tuple in [`Page::entries`]: its offset, its length and its `xmin`.
const ENTRY_HEADER_BYTES: usize = 8;

pub(super) struct Tuples {
    pages: FxHashMap<(File, u32), Page>,
    memory_bytes: usize,
    memory_bytes_max: usize,
    spill: Spill,
}

#[derive(Default)]
struct Page {
    /// The start of the last record that put a tuple here.
    changed_at: Lsn,
    /// Empty while the page is spilled.
    entries: Vec<u8>,
    spilled: Option<Box<Spilled>>,
}

/// A copy of a tuple that is kept.
pub(super) struct KeptTuple {
    pub xmin: SourceXid,
    pub bytes: Vec<u8>,
}

impl Tuples {
    pub fn new(memory_bytes_max: usize, spill: Spill) -> Tuples {
        Tuples { pages: FxHashMap::default(), memory_bytes: 0, memory_bytes_max, spill }
    }

    pub fn get(&mut self, file: File, place: Tid) -> Result<Option<KeptTuple>> {
        self.with_page(file, place.page, |page| {
            let (header, tuple) = page.entries[find(&page.entries, place.offset)?].split_first_chunk()?;
            Some(KeptTuple { xmin: (u64::from_le_bytes(*header) >> 32) as SourceXid, bytes: tuple.to_vec() })
        })
    }

    /// Keeps a tuple, with zeros for its last `secret_bytes`.
    pub fn put(
        &mut self,
        (file, place): (File, Tid),
        lsn: Lsn,
        xmin: SourceXid,
        tuple: Tuple,
        secret_bytes: usize,
    ) -> Result<()> {
        let length = u16::try_from(tuple.0.len()).map_err(|_| freshet_types::Malformed("a tuple exceeds its page"))?;
        self.with_page(file, place.page, |page| {
            page.entries.drain(find(&page.entries, place.offset).unwrap_or_default());
            let header = u64::from(place.offset) | u64::from(length) << 16 | u64::from(xmin) << 32;
            page.entries.extend_from_slice(&header.to_le_bytes());
            page.entries.extend_from_slice(&tuple.0[..tuple.0.len() - secret_bytes]);
            page.entries.extend(std::iter::repeat_n(0, secret_bytes));
            page.changed_at = lsn;
        })
    }

    pub fn forget_page(&mut self, file: File, page: u32) {
        self.memory_bytes -= self.pages.remove(&(file, page)).map_or(0, |page| page.entries.capacity());
    }

    pub fn forget_file(&mut self, file: File) {
        self.pages.retain(|&(of, _), _| of != file);
        self.weigh();
    }

    pub fn forget_before(&mut self, redo_point: Lsn) {
        self.pages.retain(|_, page| page.changed_at >= redo_point);
        self.pages.shrink_to_fit();
        self.weigh();
    }

    fn weigh(&mut self) {
        self.memory_bytes = self.pages.values().map(|page| page.entries.capacity()).sum();
    }

    fn with_page<T>(&mut self, file: File, number: u32, visit: impl FnOnce(&mut Page) -> T) -> Result<T> {
        if self.memory_bytes > self.memory_bytes_max {
            self.spill_older_half();
        }
        let page = self.pages.entry((file, number)).or_default();
        let before_bytes = page.entries.capacity();
        if let Some(spilled) = page.spilled.take() {
            page.entries = spilled.read()?;
        }
        let visited = visit(page);
        self.memory_bytes += page.entries.capacity() - before_bytes;
        Ok(visited)
    }

    fn spill_older_half(&mut self) {
        let mut in_memory = Vec::from_iter(self.pages.values_mut().filter(|page| !page.entries.is_empty()));
        in_memory.sort_unstable_by_key(|page| page.changed_at);
        in_memory.truncate(in_memory.len().div_ceil(2));
        for page in in_memory {
            page.spilled = Some(self.spill.put(std::mem::take(&mut page.entries)).into());
        }
        self.weigh();
    }
}

/// Where the entry of the tuple with this offset is.
fn find(entries: &[u8], offset: u16) -> Option<std::ops::Range<usize>> {
    let mut start = 0;
    loop {
        let header = u64::from_le_bytes(*entries[start..].first_chunk()?);
        let end = start + ENTRY_HEADER_BYTES + usize::from((header >> 16) as u16);
        if header as u16 == offset {
            return Some(start..end);
        }
        start = end;
    }
}
