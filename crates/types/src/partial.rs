//! A row with some columns marked "as before". PostgreSQL logs an update without the TOASTed values that it left alone.
//!
//! ```text
//! Op::Partial              count  places of the unchanged columns  the row, with NULL in those places
//! Op::Moved     old key    count  places of the unchanged columns  the row, with NULL in those places
//! ```
//!
//! An unchanged column has the value of the highest earlier version that has one: of the same row, or for
//! [`Op::Moved`], of the row at the old key.

use crate::row::Field;
use crate::wire::{Cursor, put_counted, put_varint};
use crate::{Malformed, Op};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PartialRow<'a> {
    pub old_key: Option<&'a [u8]>,
    pub unchanged: Vec<usize>,
    pub row: &'a [u8],
}

impl<'a> PartialRow<'a> {
    /// Returns the kind of change that carries it.
    pub fn encode(&self, out: &mut Vec<u8>) -> Op {
        self.old_key.inspect(|key| put_counted(out, key));
        put_varint(out, self.unchanged.len() as u64);
        self.unchanged.iter().for_each(|&place| put_varint(out, place as u64));
        out.extend_from_slice(self.row);
        if self.old_key.is_some() { Op::Moved } else { Op::Partial }
    }

    /// A whole row is one with no unchanged column.
    pub fn decode(op: Op, bytes: &'a [u8]) -> Result<PartialRow<'a>, Malformed> {
        let mut cursor = Cursor(bytes);
        let old_key = (op == Op::Moved).then(|| cursor.counted()).transpose()?;
        let count = if matches!(op, Op::Partial | Op::Moved) { cursor.varint()? } else { 0 };
        let unchanged = (0..count).map(|_| cursor.varint().map(|place| place as usize)).collect::<Result<_, _>>()?;
        Ok(PartialRow { old_key, unchanged, row: cursor.0 })
    }

    /// The values that it has at any of `places`, each with its place.
    pub fn values_at(&self, places: &[usize]) -> Result<Vec<(usize, &'a [u8])>, Malformed> {
        let supplied = Vec::from_iter(places.iter().copied().filter(|place| !self.unchanged.contains(place)));
        let values = if supplied.is_empty() { Vec::new() } else { fields_of(self.row)? };
        supplied.into_iter().map(|place| Ok((place, *values.get(place).ok_or(NO_SUCH_COLUMN)?))).collect()
    }

    /// Encodes a partial row that is as wide as this one, and has only `value`, at `place`.
    pub fn encode_one_value(&self, place: usize, value: &[u8], out: &mut Vec<u8>) -> Result<Op, Malformed> {
        let width = fields_of(self.row)?.len();
        let after = width.checked_sub(place + 1).ok_or(NO_SUCH_COLUMN)?;
        let unchanged = (0..width).filter(|&other| other != place).collect();
        let op = PartialRow { old_key: None, unchanged, row: &[] }.encode(out);
        (0..place).for_each(|_| Field::Null.encode(out));
        out.extend_from_slice(value);
        (0..after).for_each(|_| Field::Null.encode(out));
        Ok(op)
    }
}

/// Makes a whole row of a partial one and its earlier versions.
pub struct RowAssembler {
    row: Vec<u8>,
    /// The places that have no value yet.
    lacking: Vec<usize>,
}

impl RowAssembler {
    pub fn new(newest: PartialRow) -> RowAssembler {
        RowAssembler { row: newest.row.to_vec(), lacking: newest.unchanged }
    }

    /// Versions must come newest first. After an error the row cannot be made whole.
    pub fn fill_from(&mut self, earlier: &PartialRow) -> Result<(), Malformed> {
        let is_supplied = |place: &usize| !earlier.unchanged.contains(place);
        if !self.lacking.iter().any(is_supplied) {
            return Ok(());
        }
        let (mut lengths, values) =
            (Vec::from_iter(fields_of(&self.row)?.iter().map(|it| it.len())), fields_of(earlier.row)?);
        // In place, since a copy for each of many versions would leave the allocator with many times the row.
        for place in self.lacking.extract_if(.., |place| is_supplied(place)) {
            let (&length, value) = lengths.get(place).zip(values.get(place)).ok_or(NO_SUCH_COLUMN)?;
            let (start, end) = (lengths[..place].iter().sum::<usize>(), self.row.len());
            self.row.resize(end + value.len(), 0);
            self.row.copy_within(start + length..end, start + value.len());
            self.row[start..][..value.len()].copy_from_slice(value);
            self.row.truncate(end + value.len() - length);
            lengths[place] = value.len();
        }
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        self.row.len()
    }

    /// What the row would weigh after [`RowAssembler::fill_from`].
    pub fn bytes_with(&self, earlier: &PartialRow) -> Result<usize, Malformed> {
        let supplied = earlier.values_at(&self.lacking)?;
        Ok(self.row.len() + supplied.iter().map(|(_, value)| value.len() - NULL_BYTES).sum::<usize>())
    }

    pub fn is_whole(&self) -> bool {
        self.lacking.is_empty()
    }

    pub fn finish(self) -> Vec<u8> {
        assert!(self.is_whole(), "a NULL that stands for an unchanged value must never show");
        self.row
    }
}

const NULL_BYTES: usize = 1;
const NO_SUCH_COLUMN: Malformed = Malformed("an unchanged column lies beyond the end of its row");

/// Each value's bytes.
fn fields_of(row: &[u8]) -> Result<Vec<&[u8]>, Malformed> {
    let (mut cursor, mut fields) = (Cursor(row), Vec::new());
    while !cursor.is_empty() {
        let rest = cursor.0;
        Field::decode(&mut cursor)?;
        fields.push(&rest[..rest.len() - cursor.0.len()]);
    }
    Ok(fields)
}
