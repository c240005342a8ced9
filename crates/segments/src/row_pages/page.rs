//! The bytes of one row page.
//!
//! ```text
//! page:            record | record | ...           sorted by key, and compressed as one block
//! record:          key | payload                   each behind its length
//! leaf's payload:  op | position | commit | row    the position from the segment's least, the commit from the position
//! inner payload:   link | filter                   the filter only above a leaf
//! ```

use std::ops::Range;

use freshet_types::wire::{Cursor, put_counted, put_varint};
use freshet_types::{Lsn, Malformed, Op};
use serde::{Deserialize, Serialize};

use crate::compression::Codec;
use crate::file::allocated;
use crate::key_heads::KeyHeads;
use crate::version::{Origin, Stamp, Summary, Version};

const MALFORMED: Malformed = Malformed("a page of rows is malformed");

/// Where a page lies, and what it must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    /// The number of the first version beneath the page. It comes first, so that a search decodes nothing else.
    pub first: u32,
    pub versions: u32,
    pub offset: u64,
    pub file_bytes: u32,
    pub plain_bytes: u32,
    pub checksum: u32,
    /// `None` if the page is not compressed.
    pub codec: Option<Codec>,
}

impl Link {
    /// The numbers of the versions beneath the page.
    #[inline]
    pub fn numbers(&self) -> Range<u32> {
        self.first..self.first.saturating_add(self.versions)
    }
}

/// Appends a leaf's record. `stamp` is scratch space.
pub fn put_version(page: &mut Vec<u8>, Version { head, row }: &Version, summary: &Summary, stamp: &mut Vec<u8>) {
    stamp.clear();
    stamp.push(head.op as u8);
    put_varint(stamp, head.position.0 - summary.positions.start().0);
    if let Origin::Committed(commit) = head.origin {
        put_varint(stamp, commit.0.wrapping_sub(head.position.0));
    }
    put_record(page, head.key, stamp, row);
}

/// Appends an inner page's record.
pub fn put_child(page: &mut Vec<u8>, first_key: &[u8], link: &Link, filter: &[u8]) {
    put_record(page, first_key, &postcard::to_stdvec(link).expect("a link is plain data"), filter);
}

fn put_record(page: &mut Vec<u8>, key: &[u8], front: &[u8], back: &[u8]) {
    put_counted(page, key);
    put_varint(page, (front.len() + back.len()) as u64);
    page.extend_from_slice(front);
    page.extend_from_slice(back);
}

/// A page of any level, uncompressed, whose records are known to be whole.
#[derive(Default)]
pub struct RowPage {
    pub bytes: Vec<u8>,
    /// Of the versions in or beneath the page.
    pub numbers: Range<u32>,
    /// Where each record begins.
    starts: Vec<u32>,
    /// Empty for a leaf that is searched only once.
    heads: KeyHeads,
    /// For an inner page, the number of each child's first version.
    firsts: Vec<u32>,
}

impl RowPage {
    /// Finds the records in `bytes`, which must be the versions with these numbers.
    pub fn parse_leaf(&mut self, numbers: Range<u32>) -> Result<(), Malformed> {
        self.starts.clear();
        self.starts.reserve_exact(numbers.len().min(self.bytes.len()));
        self.parse(numbers)?;
        match self.records() == self.numbers.len() {
            true => Ok(()),
            false => Err(Malformed("a page of rows has the wrong number of versions")),
        }
    }

    /// Finds the children in the `bytes` of a new page, beneath which are the versions with these numbers.
    pub fn parse_inner(&mut self, numbers: Range<u32>) -> Result<(), Malformed> {
        self.parse(numbers)?;
        self.abbreviate_keys();
        let first = |&start: &u32| Cursor(self.payload_at(start)).varint()?.try_into().map_err(|_| MALFORMED);
        self.firsts = self.starts.iter().map(first).collect::<Result<_, _>>()?;
        Ok(())
    }

    /// There must be at least one record.
    fn parse(&mut self, numbers: Range<u32>) -> Result<(), Malformed> {
        self.numbers = numbers;
        let mut rest = Cursor(&self.bytes);
        loop {
            self.starts.push((self.bytes.len() - rest.0.len()) as u32);
            rest.counted()?;
            rest.counted()?;
            if rest.is_empty() {
                return Ok(());
            }
        }
    }

    /// Makes later searches by key cheaper.
    pub fn abbreviate_keys(&mut self) {
        self.heads = KeyHeads::new(self.records(), |record| self.key(record));
    }

    /// The memory that the page's contents take.
    pub fn memory_bytes(&self) -> usize {
        let numbers = |list: &Vec<u32>| allocated(list.capacity() * size_of::<u32>());
        allocated(self.bytes.capacity()) + numbers(&self.starts) + numbers(&self.firsts) + self.heads.memory_bytes()
    }

    pub fn records(&self) -> usize {
        self.starts.len()
    }

    #[inline]
    pub fn key(&self, record: usize) -> &[u8] {
        self.key_at(self.starts[record])
    }

    /// How many records have a key below `key`.
    #[inline]
    pub fn count_below(&self, key: &[u8]) -> usize {
        let tied = self.heads.tied_with(key).unwrap_or(0..self.records());
        tied.start + self.starts[tied].partition_point(|&start| self.key_at(start) < key)
    }

    /// How many records have a key that is not above `key`.
    #[inline]
    pub fn count_through(&self, key: &[u8]) -> usize {
        let tied = self.heads.tied_with(key).unwrap_or(0..self.records());
        tied.start + self.starts[tied].partition_point(|&start| self.key_at(start) <= key)
    }

    /// A leaf's version, but for its key.
    #[inline]
    pub fn version(&self, record: usize, summary: &Summary) -> Result<(Stamp, &[u8]), Malformed> {
        let mut payload = Cursor(self.payload_at(self.starts[record]));
        let op = Op::try_from(payload.byte()?)?;
        let position = Lsn(summary.positions.start().0.wrapping_add(payload.varint()?));
        let origin = match summary.staged_by {
            Some(xid) => Origin::Staged(xid),
            None => Origin::Committed(Lsn(position.0.wrapping_add(payload.varint()?))),
        };
        Ok((Stamp { position, origin, op }, payload.0))
    }

    /// An inner page's link to a child, and that child's filter.
    #[inline]
    pub fn child(&self, record: usize) -> Result<(Link, &[u8]), Malformed> {
        postcard::take_from_bytes(self.payload_at(self.starts[record])).map_err(|_| MALFORMED)
    }

    /// The record of an inner page beneath which the version with this number lies.
    #[inline]
    pub fn record_above(&self, number: u32) -> usize {
        self.firsts.partition_point(|&first| first <= number).saturating_sub(1)
    }

    #[inline(always)]
    fn key_at(&self, start: u32) -> &[u8] {
        Cursor(&self.bytes[start as usize..]).counted().unwrap_or_default()
    }

    #[inline(always)]
    fn payload_at(&self, start: u32) -> &[u8] {
        let mut record = Cursor(&self.bytes[start as usize..]);
        record.counted().and_then(|_| record.counted()).unwrap_or_default()
    }
}
