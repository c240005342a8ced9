//! A spool's index: where each chunk is, by position.
//!
//! A subtransaction is named by the position at which it began, so this is also the index of
//! subtransactions, and it costs nothing for each: a million savepoints leave no trace until one is
//! rolled back. A cut then drops the chunks that lie wholly after that position, by popping entries.
//!
//! Invariants: entries ascend and do not overlap. Where one starts after the last one's end, it
//! carries a cut that voids the gap.

use std::collections::VecDeque;
use std::ops::Range;

use freshet_types::wire::{Cursor, put_counted};
use freshet_types::{Checksum, DISK_VERSION, Lsn, Malformed, Progress, crc32c};
use serde::{Deserialize, Serialize};

/// One entry of the index.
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
        let body = postcard::to_stdvec(&(DISK_VERSION, self)).expect("an entry is plain data");
        put_counted(out, &body);
        out.extend(crc32c(&[&body]).to_le_bytes());
    }

    pub(super) fn decode(cursor: &mut Cursor) -> Result<Chunk, Malformed> {
        let body = cursor.counted()?;
        let intact = cursor.array()? == crc32c(&[body]).to_le_bytes();
        match postcard::from_bytes::<(u16, Chunk)>(body) {
            Ok((DISK_VERSION, chunk)) if intact && chunk.is_possible() => Ok(chunk),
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

pub(super) struct Index {
    /// What came before the first chunk: nothing, unless this node joined mid-transaction or has
    /// trimmed the spool.
    origin: Progress,
    live: VecDeque<Chunk>,
    stored_bytes: u64,
}

impl Index {
    pub fn new(origin: Progress) -> Index {
        Index { origin, live: VecDeque::new(), stored_bytes: 0 }
    }

    pub fn origin(&self) -> Progress {
        self.origin
    }

    pub fn last(&self) -> Option<Chunk> {
        self.live.back().copied()
    }

    pub fn progress(&self) -> Progress {
        self.last().map_or(self.origin, |chunk| chunk.progress)
    }

    pub fn stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    pub fn memory_bytes(&self) -> u64 {
        (self.live.capacity() * size_of::<Chunk>()) as u64
    }

    /// The first live chunk with anything after `held`.
    pub fn after(&self, held: Lsn) -> Option<Chunk> {
        self.live.get(self.live.partition_point(|chunk| chunk.progress.through <= held)).copied()
    }

    /// The last live chunk that starts before `position`.
    pub fn before(&self, position: Lsn) -> Option<Chunk> {
        self.live.partition_point(|chunk| chunk.start < position).checked_sub(1).map(|at| self.live[at])
    }

    pub fn is_live(&self, chunk: &Chunk) -> bool {
        self.after(chunk.start) == Some(*chunk)
    }

    pub fn uses(&self, segment: u32) -> bool {
        self.live.binary_search_by_key(&segment, |chunk| chunk.place.segment).is_ok()
    }

    /// Adds a chunk, and returns the space that its cut has freed.
    pub fn push(&mut self, mut chunk: Chunk) -> Vec<Hole> {
        chunk.change_bytes = chunk.totals.received.saturating_sub(self.last().map_or(0, |last| last.totals.received));
        let kept = chunk.cuts_from.map_or(self.live.len(), |from| self.live.partition_point(|old| old.start < from));
        let holes = self.free(kept..self.live.len());
        self.stored_bytes += chunk.stored_bytes();
        self.live.push_back(chunk);
        holes
    }

    /// Forgets the chunks up to `origin`, and returns the space that this has freed.
    pub fn trim(&mut self, origin: Progress) -> Vec<Hole> {
        self.origin = origin;
        self.free(0..self.live.partition_point(|chunk| chunk.progress.through <= origin.through))
    }

    /// The origin that would leave at most `bytes`, but at least the last chunk.
    pub fn origin_leaving(&self, bytes: u64) -> Progress {
        let (mut origin, mut left) = (self.origin, self.stored_bytes);
        for chunk in self.live.iter().take(self.live.len().saturating_sub(1)) {
            if left <= bytes {
                break;
            }
            (origin, left) = (chunk.progress, left - chunk.stored_bytes());
        }
        origin
    }

    fn free(&mut self, entries: Range<usize>) -> Vec<Hole> {
        let mut holes: Vec<Hole> = Vec::new();
        for Chunk { place, .. } in self.live.drain(entries) {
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
