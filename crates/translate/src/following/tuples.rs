//! The tuples of the catalog pages that have changed since the redo point of the server's last checkpoint but one.
//!
//! Any other page comes with its image when it next changes, so it is forgotten. Pruning need not be
//! replayed, since it moves no tuple to another offset, and an insert replaces what was there.
//!
//! Invariant: a tuple that is kept is the last one that was put at its place. So a gap is noticed,
//! and no row is ever misread.
//!
//! `VACUUM FULL pg_attribute` logs 145 MB of images at 50,000 tables, so pages spill to disk.

use std::ops::Range;
use std::sync::Arc;

use freshet_pgwal::event::Tid;
use freshet_pgwal::record::File;
use freshet_pgwal::tuple::Tuple;
use freshet_types::Lsn;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::pgoutput::SourceXid;
use crate::spill::{Spill, Spilled};
use crate::{Budget, Result};

/// Before each tuple in [`Page::entries`]: its offset, its length and its `xmin`.
const ENTRY_HEADER_BYTES: usize = 8;
/// A piece of a checkpoint ends only after a group of so many neighbouring pages, once it has so many bytes.
const GROUP_PAGES: u32 = 64;
const PIECE_BYTES_MIN: usize = 256 << 10;

pub(super) struct Tuples {
    pages: FxHashMap<(File, u32), Page>,
    memory_bytes: usize,
    memory_bytes_max: usize,
    spill: Spill,
}

/// Clones share their memory, and their place on the disk.
#[derive(Clone, Default)]
struct Page {
    /// The start of the last record that put a tuple here.
    changed_at: Lsn,
    /// Empty while the page is spilled.
    entries: Arc<Vec<u8>>,
    spilled: Option<Arc<Spilled>>,
}

/// The pages as they were at one moment.
#[derive(Clone)]
pub(super) struct TuplesCopy(Vec<((File, u32), Page)>);

/// A page in a checkpoint.
#[derive(Serialize, Deserialize)]
pub(super) struct SavedPage {
    file: File,
    number: u32,
    changed_at: Lsn,
    #[serde(with = "serde_bytes")]
    entries: Vec<u8>,
}

/// A copy of a tuple that is kept.
pub(super) struct KeptTuple {
    pub xmin: SourceXid,
    pub bytes: Vec<u8>,
}

impl Tuples {
    /// No page, and room in memory for half a share of the budget.
    pub fn within(budget: &Budget) -> Tuples {
        let (memory_bytes_max, spill) = (budget.share_bytes / 2, budget.spill.clone());
        Tuples { pages: FxHashMap::default(), memory_bytes: 0, memory_bytes_max, spill }
    }

    pub fn copy(&self) -> TuplesCopy {
        TuplesCopy(self.pages.iter().map(|(&key, page)| (key, page.clone())).collect())
    }

    /// Takes in one of the pieces that a copy has [given](TuplesCopy::each_piece).
    pub fn add_piece(&mut self, piece: Vec<SavedPage>) -> Result<()> {
        piece.into_iter().try_for_each(|SavedPage { file, number, changed_at, entries }| {
            self.with_page(file, number, |page| *page = Page { changed_at, entries: entries.into(), spilled: None })
        })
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
            let entries = Arc::make_mut(&mut page.entries);
            entries.drain(find(entries, place.offset).unwrap_or_default());
            let header = u64::from(place.offset) | u64::from(length) << 16 | u64::from(xmin) << 32;
            entries.extend_from_slice(&header.to_le_bytes());
            entries.extend_from_slice(&tuple.0[..tuple.0.len() - secret_bytes]);
            entries.extend(std::iter::repeat_n(0, secret_bytes));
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
            page.entries = spilled.read()?.into();
        }
        let visited = visit(page);
        self.memory_bytes = self.memory_bytes + page.entries.capacity() - before_bytes;
        Ok(visited)
    }

    fn spill_older_half(&mut self) {
        let mut in_memory = Vec::from_iter(self.pages.values_mut().filter(|page| !page.entries.is_empty()));
        in_memory.sort_unstable_by_key(|page| page.changed_at);
        in_memory.truncate(in_memory.len().div_ceil(2));
        for page in in_memory {
            page.spilled = Some(self.spill.put(Arc::unwrap_or_clone(std::mem::take(&mut page.entries))).into());
        }
        self.weigh();
    }
}

impl TuplesCopy {
    /// Gives `take` all pages, in pieces, with only the tuples that `may_leave`. A follower notices the others' absence.
    pub fn each_piece(
        mut self,
        may_leave: impl Fn(File, &[u8]) -> bool,
        mut take: impl FnMut(Vec<SavedPage>) -> Result<()>,
    ) -> Result<()> {
        self.0.sort_unstable_by_key(|&(key, _)| key);
        let (mut piece, mut bytes, mut group) = (Vec::new(), 0, None);
        for ((file, number), page) in self.0 {
            let is_next_group = group.replace((file, number / GROUP_PAGES)) != Some((file, number / GROUP_PAGES));
            if is_next_group && bytes >= PIECE_BYTES_MIN {
                take(std::mem::take(&mut piece))?;
                bytes = 0;
            }
            let recalled = page.spilled.as_deref().map(Spilled::read).transpose()?;
            let (all, mut entries) = (recalled.as_ref().unwrap_or(&page.entries), Vec::new());
            for (_, range) in each_entry(all) {
                if may_leave(file, &all[range.start + ENTRY_HEADER_BYTES..range.end]) {
                    entries.extend_from_slice(&all[range]);
                }
            }
            bytes += entries.len();
            piece.push(SavedPage { file, number, changed_at: page.changed_at, entries });
        }
        take(piece)
    }
}

/// Where the entry of the tuple with this offset is.
fn find(entries: &[u8], offset: u16) -> Option<Range<usize>> {
    each_entry(entries).find_map(|(of, range)| (of == offset).then_some(range))
}

/// Each tuple's offset, and where its entry is.
fn each_entry(entries: &[u8]) -> impl Iterator<Item = (u16, Range<usize>)> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let (start, header) = (end, u64::from_le_bytes(*entries[end..].first_chunk()?));
        end = start + ENTRY_HEADER_BYTES + usize::from((header >> 16) as u16);
        Some((header as u16, start..end))
    })
}
