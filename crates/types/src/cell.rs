//! One value of a row, taken apart into a kind and either a number or a string of bytes.
//!
//! Invariant: [`Cell::put`] writes exactly the bytes that [`Cell::take`] consumed. Bytes for which that would not
//! hold, such as a varint that is longer than it need be, are no cell.

use crate::Malformed;
use crate::row::tag;
use crate::wire::{Cursor, put_counted, put_signed};

/// A value's tag in the low byte, and a numeric's scale in the high one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kind(pub u16);

/// What follows a tag.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shape {
    Nothing,
    Varint,
    ScaleAndVarint,
    EightBytes,
    Counted,
    Fixed(usize),
}

impl Kind {
    /// The row ends before this place.
    pub const ABSENT: Kind = Kind(0xff);
    pub const NULL: Kind = Kind(tag::NULL as u16);

    #[inline]
    pub fn tag(self) -> u8 {
        self.0 as u8
    }

    #[inline]
    pub fn scale(self) -> u8 {
        (self.0 >> 8) as u8
    }

    #[inline(always)]
    pub fn shape(self) -> Option<Shape> {
        Some(match self.tag() {
            tag::NULL | tag::FALSE | tag::TRUE => Shape::Nothing,
            tag::INT | tag::DATE | tag::TIMESTAMP => Shape::Varint,
            tag::NUMERIC => Shape::ScaleAndVarint,
            tag::FLOAT => Shape::EightBytes,
            tag::TEXT | tag::BYTES | tag::BIG_NUMERIC => Shape::Counted,
            tag::UUID | tag::INTERVAL => Shape::Fixed(16),
            tag::WIDE_NUMERIC => Shape::Fixed(17),
            _ => return None,
        })
    }
}

#[derive(Clone, Copy)]
pub enum Content<'a> {
    Nothing,
    Number(i64),
    String(&'a [u8]),
}

#[derive(Clone, Copy)]
pub struct Cell<'a> {
    pub kind: Kind,
    pub content: Content<'a>,
}

impl<'a> Cell<'a> {
    pub const ABSENT: Cell<'static> = Cell { kind: Kind::ABSENT, content: Content::Nothing };

    /// The value at `place` of a row.
    pub fn at(mut row: &'a [u8], place: usize) -> Result<Cell<'a>, Malformed> {
        for here in 0.. {
            match Cell::take(&mut row) {
                Some(cell) if here == place => return Ok(cell),
                Some(_) => {}
                None if row.is_empty() => break,
                None => return Err(Malformed("a row holds something that is no value")),
            }
        }
        Ok(Cell::ABSENT)
    }

    /// Takes the first value off `row`, or leaves `row` as it is.
    #[inline(always)]
    pub fn take(row: &mut &'a [u8]) -> Option<Cell<'a>> {
        let mut cursor = Cursor(row);
        let mut kind = Kind(cursor.byte().ok()?.into());
        let content = match kind.shape()? {
            Shape::Nothing => Content::Nothing,
            Shape::Varint => Content::Number(shortest_signed(&mut cursor)?),
            Shape::ScaleAndVarint => {
                kind.0 |= u16::from(cursor.byte().ok()?) << 8;
                Content::Number(shortest_signed(&mut cursor)?)
            }
            Shape::EightBytes => Content::Number(i64::from_le_bytes(cursor.array().ok()?)),
            Shape::Counted => {
                let length = usize::try_from(shortest_varint(&mut cursor)?).ok()?;
                Content::String(cursor.0.split_off(..length)?)
            }
            Shape::Fixed(length) => Content::String(cursor.0.split_off(..length)?),
        };
        *row = cursor.0;
        Some(Cell { kind, content })
    }

    #[inline(always)]
    pub fn put(self, row: &mut Vec<u8>) {
        row.push(self.kind.tag());
        match (self.content, self.kind.shape()) {
            (Content::Nothing, _) => {}
            (Content::Number(bits), Some(Shape::EightBytes)) => row.extend(bits.to_le_bytes()),
            (Content::Number(digits), Some(Shape::ScaleAndVarint)) => {
                row.push(self.kind.scale());
                put_signed(row, digits);
            }
            (Content::Number(number), _) => put_signed(row, number),
            (Content::String(bytes), Some(Shape::Counted)) => put_counted(row, bytes),
            (Content::String(bytes), _) => row.extend_from_slice(bytes),
        }
    }
}

#[inline(always)]
fn shortest_varint(cursor: &mut Cursor) -> Option<u64> {
    let before = cursor.0;
    let value = cursor.varint().ok()?;
    let length = before.len() - cursor.0.len();
    let last = before[length - 1];
    (length == 1 || (last != 0 && (length < 10 || last == 1))).then_some(value)
}

#[inline(always)]
fn shortest_signed(cursor: &mut Cursor) -> Option<i64> {
    shortest_varint(cursor).map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
}
