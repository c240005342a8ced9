//! A change is one row's new state. It names its table and key, so applying it needs no catalog and
//! no read.
//!
//! Changes travel back to back in a byte string. If that string starts at LSN `start`, the change at
//! byte offset `n` has the position `start + n`.

use std::ops::{Add, AddAssign};

use serde::{Deserialize, Serialize};

use crate::wire::{Cursor, put_counted, put_varint};
use crate::{Lsn, Malformed, TableId};

pub const ROW_BYTES_MAX: usize = 16 << 20;
pub const KEY_BYTES_MAX: usize = 8 << 10;
/// The widest row that an [`Op::Decrement`] carries. An update's old and new rows must fit in one run.
pub const OLD_ROW_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Op {
    /// A row where there was none.
    Insert = 1,
    /// A new state of the row that was there.
    Update = 2,
    /// No row. If the row moved to another key, that key stands in the row's place.
    Delete = 3,
    /// Changes nothing: a large transaction's hold on a row that it has not written.
    Lock = 4,
    /// A row as a [copy](crate::copy) of its table found it. It ranks below every other version, whatever its position.
    Copied = 5,
    /// An update that leaves some columns [as they were](crate::partial).
    Partial = 6,
    /// An insert that takes some columns [from the row at another key](crate::partial), which the next change deletes.
    Moved = 7,
    /// One more row like this, in a table that has no key. What stands for the key is a digest of the row.
    Increment = 8,
    /// One fewer. Equal rows share no lock, so increments and decrements come in any order, and are summed.
    ///
    /// In a stream it has the row too, if that is within [`OLD_ROW_BYTES_MAX`] and format 7 did not log it. A store
    /// keeps only the digest.
    Decrement = 9,
    /// A count and a row: the sum of the increments and decrements up to here. Only a store's vacuum writes it.
    Total = 10,
}

impl Op {
    /// Whether it belongs to a table that has no key.
    pub fn is_counted(self) -> bool {
        matches!(self, Op::Increment | Op::Decrement | Op::Total)
    }
}

impl TryFrom<u8> for Op {
    type Error = Malformed;

    #[inline]
    fn try_from(byte: u8) -> Result<Op, Malformed> {
        match byte {
            1 => Ok(Op::Insert),
            2 => Ok(Op::Update),
            3 => Ok(Op::Delete),
            4 => Ok(Op::Lock),
            5 => Ok(Op::Copied),
            6 => Ok(Op::Partial),
            7 => Ok(Op::Moved),
            8 => Ok(Op::Increment),
            9 => Ok(Op::Decrement),
            10 => Ok(Op::Total),
            _ => Err(Malformed("unknown kind of change")),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change<'a> {
    pub op: Op,
    pub table: TableId,
    pub key: &'a [u8],
    pub row: &'a [u8],
}

impl<'a> Change<'a> {
    #[inline]
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.op as u8);
        put_varint(out, self.table.0);
        put_counted(out, self.key);
        put_counted(out, self.row);
    }

    #[inline]
    pub fn decode(cursor: &mut Cursor<'a>) -> Result<Change<'a>, Malformed> {
        let op = Op::try_from(cursor.byte()?)?;
        Ok(Change { op, table: TableId(cursor.varint()?), key: cursor.counted()?, row: cursor.counted()? })
    }
}

/// The changes in `bytes`, each with its position. Ends after the first error.
pub fn positioned(start: Lsn, bytes: &[u8]) -> impl Iterator<Item = Result<(Lsn, Change<'_>), Malformed>> {
    let mut cursor = Cursor(bytes);
    std::iter::from_fn(move || {
        if cursor.is_empty() {
            return None;
        }
        let position = start + (bytes.len() - cursor.0.len()) as u64;
        let change = Change::decode(&mut cursor).inspect_err(|_| cursor.0 = &[]);
        Some(change.map(|change| (position, change)))
    })
}

/// The sum of the hashes of some changes. It does not depend on how they were grouped, so the
/// primary's figure for a transaction can be compared with a replica's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum(pub u64);

impl Checksum {
    pub fn of(changes: &[u8]) -> Result<Checksum, Malformed> {
        let (mut sum, mut cursor) = (Checksum::default(), Cursor(changes));
        while !cursor.is_empty() {
            let rest = cursor.0;
            Change::decode(&mut cursor)?;
            sum += Checksum(xxhash_rust::xxh3::xxh3_64(&rest[..rest.len() - cursor.0.len()]));
        }
        Ok(sum)
    }
}

impl Add for Checksum {
    type Output = Checksum;

    fn add(self, other: Checksum) -> Checksum {
        Checksum(self.0.wrapping_add(other.0))
    }
}

impl AddAssign for Checksum {
    fn add_assign(&mut self, other: Checksum) {
        *self = *self + other;
    }
}
