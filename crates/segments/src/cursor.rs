//! Reads a segment version by version, in either direction.
//!
//! A cursor holds one decoded page of each column that it has needed. Moving it reads only the columns of the head.
//!
//! A sharing cursor also leaves in the cache the whole version that a seek lands on. A much wanted row then costs
//! one look there however many columns it has, and keeps only its own bytes and its page of keys in memory.

use std::sync::Arc;

use freshet_types::cell::{Cell, Content, Kind, Shape};
use freshet_types::{Fault, Lsn, Op};

use crate::cache::{Part, PartKey, Sharing};
use crate::decode::{NumberReader, PlaceReader, StringReader};
use crate::file::SegmentFile;
use crate::segment::Segment;
use crate::version::{Current, Head, Origin, SharedVersion};

/// A cursor that has moved this often since it last sought a key is scanning, and keeps out of the cache.
const SHARED_MOVES_MAX: u32 = 256;
/// A longer row is most of its pages, so a second copy of it would gain nothing.
const SHARED_ROW_BYTES_MAX: usize = 16 << 10;

/// Stands on no version until it seeks, after it has stepped off either end, and after an error in moving.
pub struct Cursor {
    segment: Arc<Segment>,
    file: Option<Arc<SegmentFile>>,
    current: Option<Current>,
    /// For how many moves after each seek, and for how many more now, pages go through the cache.
    shared_moves: u32,
    shared_moves_left: u32,
    keys: StringReader,
    positions: NumberReader,
    commits: NumberReader,
    ops: NumberReader,
    places: Vec<PlaceReader>,
    rests: StringReader,
    row: Vec<u8>,
    /// The version whose row `row` is.
    row_of: Option<u32>,
}

impl Segment {
    /// A cursor for reads by key and short ranges. The pages near each key that it seeks are shared with
    /// other such cursors, through the cache.
    pub fn sharing_cursor(self: &Arc<Self>) -> Cursor {
        Cursor { shared_moves: SHARED_MOVES_MAX, ..self.cursor() }
    }

    /// A cursor for scans and folds. It reads every page from the file, and leaves none in the cache.
    pub fn cursor(self: &Arc<Self>) -> Cursor {
        Cursor {
            segment: self.clone(),
            file: None,
            current: None,
            shared_moves: 0,
            shared_moves_left: 0,
            keys: StringReader::default(),
            positions: NumberReader::default(),
            commits: NumberReader::default(),
            ops: NumberReader::default(),
            places: Vec::new(),
            rests: StringReader::default(),
            row: Vec::new(),
            row_of: None,
        }
    }
}

impl Cursor {
    /// To the first version whose key is `key` or above.
    pub fn seek(&mut self, key: &[u8]) -> Result<(), Fault> {
        let number = self.count_below(key)?;
        self.go_to(number)
    }

    /// To the last version whose key is below `key`, or to the very last.
    pub fn seek_before(&mut self, key: Option<&[u8]>) -> Result<(), Fault> {
        self.shared_moves_left = self.shared_moves;
        let count = key.map_or(Ok(self.segment.summary().versions as u32), |key| self.count_below(key))?;
        self.go_to(count.wrapping_sub(1))
    }

    #[inline]
    pub fn step(&mut self) -> Result<(), Fault> {
        self.current.map_or(Ok(()), |current| self.go_to(current.number + 1))
    }

    pub fn step_back(&mut self) -> Result<(), Fault> {
        self.current.map_or(Ok(()), |current| self.go_to(current.number.wrapping_sub(1)))
    }

    #[inline]
    pub fn head(&self) -> Option<Head<'_>> {
        let Current { number, position, origin, op } = self.current?;
        Some(Head { key: self.keys.loaded(number), position, origin, op })
    }

    /// How many versions come before the one that the cursor stands on.
    #[inline]
    pub fn number(&self) -> Option<u32> {
        self.current.map(|current| current.number)
    }

    /// For how many versions, from those that they stand on, both cursors are known to have the same keys. It looks no
    /// further than the pages in hand.
    pub fn keys_in_common(&self, other: &Cursor) -> u32 {
        self.number().zip(other.number()).map_or(0, |(ours, theirs)| self.keys.count_equal(ours, &other.keys, theirs))
    }

    /// Of the version that has `number` others before it. The cursor stays where it is.
    #[inline]
    pub fn position_of(&mut self, number: u32) -> Result<Lsn, Fault> {
        let file = opened(&mut self.file, &self.segment)?;
        let sharing = sharing(&self.segment, self.shared_moves_left);
        Ok(Lsn(self.positions.get(file, sharing, &file.index.positions, number)? as u64))
    }

    /// Of the version that the cursor stands on.
    pub fn row(&mut self) -> Result<&[u8], Fault> {
        let head = self.current.expect("only a version has a row");
        let number = head.number;
        if self.row_of == Some(number) {
            return Ok(&self.row);
        }
        let file = opened(&mut self.file, &self.segment)?;
        let sharing = sharing(&self.segment, self.shared_moves_left);
        self.row_of = None;
        self.row.clear();
        self.places.resize_with(file.index.places.len(), PlaceReader::default);
        for (reader, place) in self.places.iter_mut().zip(&file.index.places) {
            let kind = Kind(reader.kinds.get(file, sharing, &place.kinds, number)? as u16);
            let content = match kind.shape() {
                None => break,
                Some(Shape::Nothing) => Content::Nothing,
                Some(Shape::Counted | Shape::Fixed(_)) => {
                    Content::String(reader.strings.get(file, sharing, &place.strings, number)?)
                }
                Some(_) => Content::Number(reader.numbers.get(file, sharing, &place.numbers, number)?),
            };
            Cell { kind, content }.put(&mut self.row);
        }
        self.row.extend_from_slice(self.rests.get(file, sharing, &file.index.rests, number)?);
        self.row_of = Some(number);
        if let Some(sharing) = sharing.filter(|_| self.is_where_sought() && self.row.len() <= SHARED_ROW_BYTES_MAX) {
            let version = SharedVersion { head, row: self.row[..].into() };
            sharing.insert(PartKey::Version { number }, Part::Version(Arc::new(version)));
        }
        Ok(&self.row)
    }

    /// How many versions have a key below `key`. It leaves the cursor on none.
    pub fn count_below(&mut self, key: &[u8]) -> Result<u32, Fault> {
        self.current = None;
        self.shared_moves_left = self.shared_moves;
        let summary = self.segment.summary();
        if key <= summary.first_key() {
            return Ok(0);
        } else if key > summary.last_key() {
            return Ok(summary.versions as u32);
        }
        let file = opened(&mut self.file, &self.segment)?;
        let sharing = sharing(&self.segment, self.shared_moves_left);
        let page = file.index.first_keys.partition_point(|first| &first[..] < key).saturating_sub(1);
        self.keys.get(file, sharing, &file.index.keys, file.index.keys.pages()[page].first_row)?;
        Ok(self.keys.first_not_below(key))
    }

    /// To the version that has `number` others before it, if there is one.
    #[inline]
    pub fn go_to(&mut self, number: u32) -> Result<(), Fault> {
        self.current = None;
        self.shared_moves_left = self.shared_moves_left.saturating_sub(1);
        let is_sought = self.is_where_sought();
        if u64::from(number) >= self.segment.summary().versions {
            return Ok(());
        }
        let file = opened(&mut self.file, &self.segment)?;
        let sharing = sharing(&self.segment, self.shared_moves_left);
        let index = &file.index;
        self.keys.get(file, sharing, &index.keys, number)?;
        if let Some(sharing) = sharing.filter(|_| is_sought)
            && let Some(Part::Version(version)) = sharing.get(PartKey::Version { number })
        {
            self.row.clear();
            self.row.extend_from_slice(&version.row);
            (self.current, self.row_of) = (Some(version.head), Some(number));
            return Ok(());
        }
        let position = Lsn(self.positions.get(file, sharing, &index.positions, number)? as u64);
        let origin = match self.segment.summary().staged_by {
            Some(xid) => Origin::Staged(xid),
            None => {
                Origin::Committed(Lsn(position
                    .0
                    .wrapping_add(self.commits.get(file, sharing, &index.commits, number)? as u64)))
            }
        };
        let op = Op::try_from(self.ops.get(file, sharing, &index.ops, number)? as u8)
            .map_err(|cause| file.damaged(cause))?;
        self.current = Some(Current { number, position, origin, op });
        Ok(())
    }

    /// Whether this is a sharing cursor whose last move was a seek.
    #[inline(always)]
    fn is_where_sought(&self) -> bool {
        self.shared_moves_left == SHARED_MOVES_MAX - 1
    }
}

#[inline(always)]
fn sharing(segment: &Segment, moves_left: u32) -> Option<Sharing<'_>> {
    (moves_left > 0).then(|| Sharing { cache: &segment.cache, slot: segment.slot })
}

#[inline(always)]
fn opened<'a>(file: &'a mut Option<Arc<SegmentFile>>, segment: &Segment) -> Result<&'a SegmentFile, Fault> {
    Ok(match file {
        Some(file) => file,
        None => file.insert(segment.file()?),
    })
}
