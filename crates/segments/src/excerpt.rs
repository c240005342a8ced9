//! Reads a segment as a [`Cursor`] does, but keeps only the next few versions, and neither a page nor the file.
//!
//! So thousands may be open at once. The price is that each page is decoded again for every few versions.

use std::ops::Range;
use std::sync::Arc;

use freshet_types::{Fault, Lsn, Op};

use crate::cursor::Cursor;
use crate::segment::Segment;
use crate::version::{Head, Origin};

/// It goes in the direction of its last seek.
pub struct Excerpt {
    segment: Arc<Segment>,
    /// About what it keeps from now on. It always has the version that it stands on.
    pub bytes_max: usize,
    is_backward: bool,
    /// Versions that follow one another, in the order in which they are met.
    heads: Vec<Kept>,
    keys: Vec<u8>,
    /// No version before the first of `heads` has this key, or a later one.
    sought: Option<Vec<u8>>,
    at: usize,
    rows: Rows,
}

struct Kept {
    number: u32,
    key: Range<u32>,
    position: Lsn,
    origin: Origin,
    op: Op,
}

/// Those of some of the heads, from `first` on.
#[derive(Default)]
struct Rows {
    first: usize,
    spans: Vec<Range<u32>>,
    bytes: Vec<u8>,
}

impl Segment {
    pub fn excerpt(self: &Arc<Self>, bytes_max: usize) -> Excerpt {
        let (heads, keys, rows) = Default::default();
        Excerpt { segment: self.clone(), bytes_max, is_backward: false, heads, keys, sought: None, at: 0, rows }
    }
}

impl Excerpt {
    /// To the first version whose key is `key` or above.
    pub fn seek(&mut self, key: &[u8]) -> Result<(), Fault> {
        let below = self.heads.partition_point(|kept| self.key(kept) < key);
        let has_the_first = below > 0 || self.sought.as_deref().is_some_and(|sought| sought <= key);
        if !self.is_backward && has_the_first && below < self.heads.len() {
            self.move_to(below);
            return Ok(());
        }
        self.is_backward = false;
        self.load(|cursor| cursor.seek(key))?;
        self.sought = Some(key.to_vec());
        Ok(())
    }

    /// To the last version whose key is below `key`, or to the very last.
    pub fn seek_before(&mut self, key: Option<&[u8]>) -> Result<(), Fault> {
        self.is_backward = true;
        self.load(|cursor| cursor.seek_before(key))
    }

    pub fn step(&mut self) -> Result<(), Fault> {
        let Some(number) = self.heads.get(self.at).map(|kept| kept.number) else { return Ok(()) };
        self.move_to(self.at + 1);
        let next = if self.is_backward { number.wrapping_sub(1) } else { number + 1 };
        if self.at < self.heads.len() { Ok(()) } else { self.load(|cursor| cursor.go_to(next)) }
    }

    pub fn head(&self) -> Option<Head<'_>> {
        let kept = self.heads.get(self.at)?;
        Some(Head { key: self.key(kept), position: kept.position, origin: kept.origin, op: kept.op })
    }

    /// Of the version that it stands on.
    pub fn row(&mut self) -> Result<&[u8], Fault> {
        if self.at.wrapping_sub(self.rows.first) >= self.rows.spans.len() {
            let (mut cursor, mut rows) = (self.segment.cursor(), Rows { first: self.at, ..Rows::default() });
            for kept in &self.heads[self.at..] {
                cursor.go_to(kept.number)?;
                let row = cursor.row()?;
                if !rows.spans.is_empty() && rows.bytes.len() + row.len() > self.bytes_max / 2 {
                    break;
                }
                rows.spans.push(append(&mut rows.bytes, row));
            }
            rows.bytes.shrink_to_fit();
            self.rows = rows;
        }
        Ok(slice(&self.rows.bytes, &self.rows.spans[self.at - self.rows.first]))
    }

    fn key(&self, kept: &Kept) -> &[u8] {
        slice(&self.keys, &kept.key)
    }

    /// A row that is longer than all it may keep is not kept beyond its turn.
    fn move_to(&mut self, at: usize) {
        self.at = at;
        if self.rows.bytes.len() > self.bytes_max {
            self.rows = Rows::default();
        }
    }

    /// After an error it stands on no version.
    fn load(&mut self, start: impl FnOnce(&mut Cursor) -> Result<(), Fault>) -> Result<(), Fault> {
        (self.heads, self.keys, self.sought, self.at, self.rows) = Default::default();
        let (mut cursor, mut heads, mut keys) = (self.segment.cursor(), Vec::new(), Vec::new());
        start(&mut cursor)?;
        while let Some((number, Head { key, position, origin, op })) = cursor.number().zip(cursor.head()) {
            heads.push(Kept { number, key: append(&mut keys, key), position, origin, op });
            if size_of_val(&heads[..]) + keys.len() >= self.bytes_max / 2 {
                break;
            }
            if self.is_backward { cursor.step_back() } else { cursor.step() }?;
        }
        heads.shrink_to_fit();
        keys.shrink_to_fit();
        (self.heads, self.keys) = (heads, keys);
        Ok(())
    }
}

fn append(bytes: &mut Vec<u8>, part: &[u8]) -> Range<u32> {
    bytes.extend_from_slice(part);
    (bytes.len() - part.len()) as u32..bytes.len() as u32
}

fn slice<'a>(bytes: &'a [u8], span: &Range<u32>) -> &'a [u8] {
    &bytes[span.start as usize..span.end as usize]
}
