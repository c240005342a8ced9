//! How many connections read large tables, and how much each reads under one snapshot.

use crate::copy::Site;

const READERS_MIN: usize = 4;
const READERS_MAX: usize = 16;
/// A reader takes a few seconds over this much.
const BYTES_OF_A_READER: u64 = 512 << 20;
/// What a reader needs of one share of `--memory`.
const SHARE_BYTES_OF_A_READER: usize = 1_000_000;
/// While one waits for the stream, its reader has gone on to the next.
const RANGES_UNKEPT_OF_A_READER: usize = 2;
/// A fault costs the ranges that are not yet kept, which are at most this part of the work.
const PARTS_AT_RISK: u64 = 16;
const RANGE_BYTES_MAX: u64 = 256 << 20;

#[derive(Clone, Copy)]
pub(super) struct Pace {
    pub readers: usize,
    /// On the source, with long values. A table that is no larger has one snapshot.
    pub range_bytes: u64,
}

impl Pace {
    /// For copying so many bytes in all.
    pub fn new(site: &Site, bytes: u64) -> Pace {
        let by_size = (bytes / BYTES_OF_A_READER) as usize;
        let chosen = by_size.min(site.share_bytes / SHARE_BYTES_OF_A_READER).clamp(READERS_MIN, READERS_MAX);
        let readers = site.source.copy_readers.map_or(chosen, usize::from);
        let ranges = (readers * RANGES_UNKEPT_OF_A_READER) as u64 * PARTS_AT_RISK;
        Pace { readers, range_bytes: (bytes / ranges).min(RANGE_BYTES_MAX).max(site.source.range_bytes_min).max(1) }
    }

    /// Half, so that one table which is locked does not stop all others.
    pub fn readers_of_a_snapshot(self) -> usize {
        self.readers.div_ceil(2)
    }

    pub fn ranges_unkept_max(self) -> usize {
        self.readers * RANGES_UNKEPT_OF_A_READER
    }
}
