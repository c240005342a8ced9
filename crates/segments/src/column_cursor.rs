//! Reads versions out of a segment's columns, for a [`Cursor`](crate::Cursor).
//!
//! It holds one decoded page of each column that it has needed. Keys and stamps are far smaller here
//! than among the rows, so scans and merges that want few of the rows read them here.

use std::sync::Arc;

use freshet_types::cell::{Cell, Content, Kind, Shape};
use freshet_types::{Fault, Lsn, Op, Xid};

use crate::decode::{NumberReader, PlaceReader, StringReader};
use crate::file::SegmentFile;
use crate::version::{Origin, Stamp};

pub struct ColumnCursor {
    file: Arc<SegmentFile>,
    pub keys: StringReader,
    positions: NumberReader,
    commits: NumberReader,
    ops: NumberReader,
    places: Vec<PlaceReader>,
    rests: StringReader,
    row: Vec<u8>,
    /// The version whose row `row` is.
    row_of: Option<u32>,
}

impl ColumnCursor {
    pub fn new(file: Arc<SegmentFile>) -> ColumnCursor {
        let (keys, positions, commits, ops, places, rests, row) = Default::default();
        ColumnCursor { file, keys, positions, commits, ops, places, rests, row, row_of: None }
    }

    /// How many versions have a key below `key`.
    pub fn count_below(&mut self, key: &[u8]) -> Result<u32, Fault> {
        let index = &self.file.index;
        let page = index.first_keys.partition_point(|first| &first[..] < key).saturating_sub(1);
        self.keys.get(&self.file, &index.keys, index.keys.pages()[page].first_row)?;
        Ok(self.keys.first_not_below(key))
    }

    #[inline]
    pub fn position(&mut self, number: u32) -> Result<Lsn, Fault> {
        Ok(Lsn(self.positions.get(&self.file, &self.file.index.positions, number)? as u64))
    }

    /// The key of the version with this number.
    #[inline(always)]
    pub fn key(&mut self, number: u32) -> Result<&[u8], Fault> {
        self.keys.get(&self.file, &self.file.index.keys, number)
    }

    /// The stamp of the version with this number. Its key is then in the page of `keys` that is loaded.
    #[inline]
    pub fn stamp(&mut self, number: u32, staged_by: Option<Xid>) -> Result<Stamp, Fault> {
        let position = self.position(number)?;
        let (file, index) = (&*self.file, &self.file.index);
        self.keys.get(file, &index.keys, number)?;
        let origin = match staged_by {
            Some(xid) => Origin::Staged(xid),
            None => {
                Origin::Committed(Lsn(position.0.wrapping_add(self.commits.get(file, &index.commits, number)? as u64)))
            }
        };
        let op = Op::try_from(self.ops.get(file, &index.ops, number)? as u8).map_err(|cause| file.damaged(cause))?;
        Ok(Stamp { position, origin, op })
    }

    /// Puts a row together from its places. Only a segment without row pages has all of it there.
    pub fn row(&mut self, number: u32) -> Result<&[u8], Fault> {
        if self.row_of == Some(number) {
            return Ok(&self.row);
        }
        let file = &*self.file;
        self.row_of = None;
        self.row.clear();
        self.places.resize_with(file.index.places.len(), PlaceReader::default);
        for (reader, place) in self.places.iter_mut().zip(&file.index.places) {
            let kind = Kind(reader.kinds.get(file, &place.kinds, number)? as u16);
            let content = match kind.shape() {
                None => break,
                Some(Shape::Nothing) => Content::Nothing,
                Some(Shape::Counted | Shape::Fixed(_)) => {
                    Content::String(reader.strings.get(file, &place.strings, number)?)
                }
                Some(_) => Content::Number(reader.numbers.get(file, &place.numbers, number)?),
            };
            Cell { kind, content }.put(&mut self.row);
        }
        self.row.extend_from_slice(self.rests.get(file, &file.index.rests, number)?);
        self.row_of = Some(number);
        Ok(&self.row)
    }
}
