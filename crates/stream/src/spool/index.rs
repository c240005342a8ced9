//! A spool's index: where each chunk is, by position.
//!
//! A subtransaction is named by the position at which it began, so this is also the index of
//! subtransactions, and it costs nothing for each: a million savepoints leave no trace until one is
//! rolled back. A cut then drops the chunks that lie wholly after that position, by popping entries.
//!
//! Older chunks that lie back to back in a segment share one entry in memory, a *page*. Whoever needs one of them reads the
//! page's entries from the index file.
//!
//! Invariants: entries ascend and do not overlap. Where one starts after the last one's end, it
//! carries a cut that voids the gap. All of a page's chunks are live, and all are on one side of the origin.

use std::collections::VecDeque;
use std::mem::replace;
use std::ops::Range;

use freshet_types::wire::{Cursor, put_counted};
use freshet_types::{Checksum, Lsn, Malformed, Progress, crc32c};
use serde::{Deserialize, Serialize};

/// The layout of a [`Chunk`] in the index file. It is stored by position, so any new field raises this.
const ENTRY_VERSION: u16 = 7;
/// A page is read whole for each of its chunks.
const PAGE_CHUNKS_MAX: u16 = 256;

/// One entry of the index file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub(super) start: Lsn,
    /// What the spool held once this chunk was added.
    pub progress: Progress,
    /// Where its first record cuts from, if that is in an earlier chunk or right at its start.
    pub(super) cuts_from: Option<Lsn>,
    /// Of the changes that survived before its own.
    pub(super) checksum_before: Checksum,
    pub(super) place: Place,
    pub(super) totals: Totals,
    /// Its own changes, before compression. The index works this out.
    #[serde(skip)]
    pub change_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Place {
    pub segment: u32,
    pub offset: u64,
    pub length: u32,
    pub checksum: u32,
}

/// Uncompressed bytes of changes, in a chunk and all before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Totals {
    pub received: u64,
    pub surviving: u64,
}

impl Place {
    pub fn end(&self) -> u64 {
        self.offset + u64::from(self.length)
    }
}

impl Chunk {
    pub fn stored_bytes(&self) -> u64 {
        self.place.length.into()
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let body = postcard::to_stdvec(&(ENTRY_VERSION, self)).expect("an entry is plain data");
        put_counted(out, &body);
        out.extend(crc32c(&[&body]).to_le_bytes());
    }

    pub(super) fn decode(cursor: &mut Cursor) -> Result<Chunk, Malformed> {
        let body = cursor.counted()?;
        let intact = cursor.array()? == crc32c(&[body]).to_le_bytes();
        match postcard::from_bytes::<(u16, Chunk)>(body) {
            Ok((ENTRY_VERSION, chunk)) if intact && chunk.is_possible() => Ok(chunk),
            _ => Err(Malformed("an entry of a spool's index fails its checksum")),
        }
    }

    /// Whether the next chunk's figures can be worked out from these without overflow.
    fn is_possible(&self) -> bool {
        let bytes = [self.place.offset, self.totals.received, self.totals.surviving];
        self.place.segment < u32::MAX && bytes.into_iter().all(|bytes| i64::try_from(bytes).is_ok())
    }
}

/// Bytes of one segment that no live chunk uses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Hole {
    pub segment: u32,
    pub bytes: Range<u64>,
}

/// A live chunk, or a page.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Entry {
    /// A page's begins as its first chunk does, and ends as its last. It cannot be read.
    pub(super) span: Chunk,
    chunks: u16,
    /// In the index file. Empty until it is synced.
    pub(super) filed: Range<u64>,
}

impl Entry {
    pub(super) fn of(span: Chunk, filed: Range<u64>) -> Entry {
        Entry { span, chunks: 1, filed }
    }

    pub(super) fn is_page(&self) -> bool {
        self.chunks > 1
    }

    pub fn stored_bytes(&self) -> u64 {
        self.span.stored_bytes()
    }

    /// Whether these are a page's own, in order. If so, they are given their `change_bytes`.
    pub(super) fn adopt(&self, parts: &mut [Entry]) -> bool {
        let mut received = self.span.totals.received.saturating_sub(self.span.change_bytes);
        for Entry { span, .. } in &mut *parts {
            span.change_bytes = span.totals.received.saturating_sub(replace(&mut received, span.totals.received));
        }
        let Some((first, rest)) = parts.split_first() else { return false };
        rest.iter().try_fold(first.clone(), |page, next| page.joined(next)).as_ref() == Some(self)
    }

    fn joined(&self, next: &Entry) -> Option<Entry> {
        let (ours, theirs) = (&self.span, &next.span);
        let is_adjacent = (ours.progress.through, ours.place.segment, ours.place.end(), self.filed.end)
            == (theirs.start, theirs.place.segment, theirs.place.offset, next.filed.start);
        if !is_adjacent || self.filed.is_empty() || next.filed.is_empty() || self.chunks + next.chunks > PAGE_CHUNKS_MAX
        {
            return None;
        }
        let span = Chunk {
            progress: theirs.progress,
            place: Place { length: ours.place.length.checked_add(theirs.place.length)?, ..ours.place },
            totals: theirs.totals,
            change_bytes: ours.change_bytes.checked_add(theirs.change_bytes)?,
            ..*ours
        };
        Some(Entry { span, chunks: self.chunks + next.chunks, filed: self.filed.start..next.filed.end })
    }
}

pub(super) struct Index {
    /// What came before the first chunk: nothing, unless this node joined mid-transaction or has
    /// trimmed the spool.
    origin: Progress,
    live: VecDeque<Entry>,
    stored_bytes: u64,
    /// Since pages were last made.
    pushes: usize,
}

impl Index {
    pub fn new(origin: Progress) -> Index {
        Index { origin, live: VecDeque::new(), stored_bytes: 0, pushes: 0 }
    }

    pub fn origin(&self) -> Progress {
        self.origin
    }

    /// Only where it ends is sure to be a chunk's.
    pub fn last(&self) -> Option<Chunk> {
        self.live.back().map(|entry| entry.span)
    }

    pub fn progress(&self) -> Progress {
        self.last().map_or(self.origin, |chunk| chunk.progress)
    }

    pub fn stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    pub fn memory_bytes(&self) -> u64 {
        (self.live.capacity() * size_of::<Entry>()) as u64
    }

    /// The first with anything after `held`.
    pub fn after(&self, held: Lsn) -> Option<&Entry> {
        self.live.get(self.count_through(held))
    }

    /// The last that starts before `position`.
    pub fn before(&self, position: Lsn) -> Option<&Entry> {
        self.count_before(position).checked_sub(1).map(|at| &self.live[at])
    }

    fn count_through(&self, position: Lsn) -> usize {
        self.live.partition_point(|entry| entry.span.progress.through <= position)
    }

    fn count_before(&self, position: Lsn) -> usize {
        self.live.partition_point(|entry| entry.span.start < position)
    }

    /// No two chunks of a spool ever have the same positions.
    pub fn is_live(&self, chunk: &Chunk) -> bool {
        self.after(chunk.start).is_some_and(|entry| entry.span.start <= chunk.start)
    }

    pub fn uses(&self, segment: u32) -> bool {
        self.live.binary_search_by_key(&segment, |entry| entry.span.place.segment).is_ok()
    }

    /// Adds a chunk, and returns the space that its cut has freed. That must not divide a page.
    pub fn push(&mut self, mut chunk: Chunk) -> Vec<Hole> {
        chunk.change_bytes = chunk.totals.received.saturating_sub(self.last().map_or(0, |last| last.totals.received));
        let kept = chunk.cuts_from.map_or(self.live.len(), |from| self.count_before(from));
        let holes = self.free(kept..self.live.len());
        self.stored_bytes += chunk.stored_bytes();
        self.live.push_back(Entry::of(chunk, 0..0));
        self.pushes += 1;
        holes
    }

    pub fn note_filed(&mut self, chunk: &Chunk, filed: Range<u64>) {
        let at = self.count_through(chunk.start);
        if let Some(entry) = self.live.get_mut(at).filter(|entry| entry.span.start == chunk.start) {
            entry.filed = filed;
        }
    }

    /// Now and then makes pages of all but the last `kept` entries.
    pub fn make_pages(&mut self, kept: usize) {
        if self.pushes <= kept.max(self.live.len() / 4) {
            return;
        }
        let (mut paged, older) = (VecDeque::<Entry>::new(), self.live.len().saturating_sub(kept));
        for entry in self.live.drain(..older) {
            let last = paged.back_mut().filter(|last| last.span.progress.through != self.origin.through);
            match last.and_then(|last| Some((last.joined(&entry)?, last))) {
                Some((page, last)) => *last = page,
                None => paged.push_back(entry),
            }
        }
        paged.append(&mut self.live);
        (self.live, self.pushes) = (paged, 0);
    }

    /// Puts a page's own entries in its place, unless it has gone.
    pub fn unpage(&mut self, page: &Entry, parts: Vec<Entry>) {
        let at = self.count_through(page.span.start);
        if self.live.get(at) == Some(page) {
            let later = self.live.split_off(at).into_iter().skip(1);
            self.pushes += parts.len();
            self.live.extend(parts.into_iter().chain(later));
        }
    }

    /// Forgets the chunks up to `origin`, and returns the space that this has freed.
    pub fn trim(&mut self, origin: Progress) -> Vec<Hole> {
        self.origin = origin;
        self.free(0..self.count_through(origin.through))
    }

    /// The origin that would leave at most `bytes`, but at least the last entry.
    pub fn origin_leaving(&self, bytes: u64) -> Progress {
        let (mut origin, mut left) = (self.origin, self.stored_bytes);
        for entry in self.live.iter().take(self.live.len().saturating_sub(1)) {
            if left <= bytes {
                break;
            }
            (origin, left) = (entry.span.progress, left - entry.stored_bytes());
        }
        origin
    }

    fn free(&mut self, entries: Range<usize>) -> Vec<Hole> {
        let mut holes: Vec<Hole> = Vec::new();
        for Chunk { place, .. } in self.live.drain(entries).map(|entry| entry.span) {
            self.stored_bytes -= u64::from(place.length);
            match holes.last_mut() {
                Some(hole) if hole.segment == place.segment && hole.bytes.end <= place.offset => {
                    hole.bytes.end = place.end()
                }
                _ => holes.push(Hole { segment: place.segment, bytes: place.offset..place.end() }),
            }
        }
        if self.live.len() < self.live.capacity() / 4 {
            self.live.shrink_to(2 * self.live.len());
        }
        holes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chunk(start: u64, offset: u64) -> Chunk {
        Chunk {
            start: Lsn(start),
            progress: Progress { through: Lsn(start + 1), checksum: Checksum::default() },
            cuts_from: None,
            checksum_before: Checksum::default(),
            place: Place { offset, length: 10, ..Place::default() },
            totals: Totals::default(),
            change_bytes: 0,
        }
    }

    #[test]
    fn places_out_of_order_make_no_hole_that_ends_before_it_starts() {
        let mut index = Index::new(chunk(0, 0).progress);
        index.push(chunk(1, 50));
        index.push(chunk(2, 0));
        assert_eq!(index.trim(index.progress()), [50..60, 0..10].map(|bytes| Hole { segment: 0, bytes }));
    }

    #[test]
    fn an_entry_beyond_any_disk_is_refused() {
        let mut bytes = Vec::new();
        chunk(1, u64::MAX).encode(&mut bytes);
        assert!(Chunk::decode(&mut Cursor(&bytes)).is_err());
    }
}
