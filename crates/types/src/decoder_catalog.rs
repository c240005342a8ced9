//! A PostgreSQL decoder's own catalog, as replicas store it for a decoder that has lost its disk.
//!
//! Replicas cannot read it. They keep a whole version in pieces, and the patches since, as rows beside
//! the [`SourcePosition`]. A new whole version overwrites the pieces, and numbers its patches from
//! zero again. Rows beyond the counts mean nothing.
//!
//! Invariant: the counts change only in the commit of a source position. So each snapshot has the
//! catalog of its last source position, unless it lies between the pieces of a large whole version
//! and their count. Those pieces then fail their checksums.

use bytes::Bytes;

use crate::database::View;
use crate::wire::{Cursor, put_counted};
use crate::{Change, Malformed, Op, SourcePosition, SqlResult, crc32c};

/// The most that one row holds.
pub const ROW_BYTES_MAX: usize = 256 << 10;

// The first bytes of keys. A source position has 0.
const WHOLE_HEAD: u8 = 1;
const WHOLE_PIECE: u8 = 2;
const PATCH_COUNT: u8 = 3;
const PATCH: u8 = 4;

/// The changes that bring the replicas' rows up to one version of the catalog.
#[derive(Default)]
pub struct Update {
    /// These may be too much for a small commit, and are committed first.
    pub beforehand: Vec<Vec<u8>>,
    /// These follow the source position, within its commit.
    pub with_position: Vec<u8>,
}

impl Update {
    /// Replaces all that is stored with a whole version.
    pub fn whole(packed: &[u8]) -> Update {
        let pieces = (0..).zip(packed.chunks(ROW_BYTES_MAX));
        let mut beforehand = Vec::from_iter(pieces.map(|(number, piece)| change(WHOLE_PIECE, number, piece)));
        let head = [beforehand.len() as u32, crc32c(&[packed])].map(u32::to_le_bytes);
        let (head, count) = (change(WHOLE_HEAD, 0, head.as_flattened()), change(PATCH_COUNT, 0, &[0; 4]));
        let with_position = [beforehand.pop().unwrap_or_default(), head, count].concat();
        Update { beforehand, with_position }
    }

    /// Adds a patch, of which there are then `count` since the whole version.
    pub fn patch(count: u32, patch: &[u8]) -> Update {
        let changes = [change(PATCH, count - 1, patch), change(PATCH_COUNT, 0, &count.to_le_bytes())];
        Update { beforehand: Vec::new(), with_position: changes.concat() }
    }
}

/// The whole version and the patches that a store has, for [`parts`]. `None` if it has no version whole.
pub fn read(view: &dyn View) -> SqlResult<Option<Bytes>> {
    let get = |kind, number| view.get(SourcePosition::TABLE, &key(kind, number)).map(Option::unwrap_or_default);
    let (head, count) = (get(WHOLE_HEAD, 0)?, get(PATCH_COUNT, 0)?);
    let (&[pieces, checksum], &[patches]) = (head.as_chunks().0, count.as_chunks().0) else { return Ok(None) };
    let (mut whole, mut all) = (Vec::new(), Vec::new());
    for number in 0..u32::from_le_bytes(pieces) {
        whole.extend_from_slice(&get(WHOLE_PIECE, number)?);
    }
    put_counted(&mut all, &whole);
    for number in 0..u32::from_le_bytes(patches) {
        put_counted(&mut all, &get(PATCH, number)?);
    }
    Ok((crc32c(&[&whole]).to_le_bytes() == checksum).then(|| all.into()))
}

/// Splits what [`read`] has returned. The whole version comes first.
pub fn parts(all: &[u8]) -> Result<Vec<&[u8]>, Malformed> {
    let (mut cursor, mut parts) = (Cursor(all), Vec::new());
    while !cursor.0.is_empty() {
        parts.push(cursor.counted()?);
    }
    Ok(parts)
}

fn key(kind: u8, number: u32) -> Vec<u8> {
    [&[kind][..], &number.to_be_bytes()].concat()
}

fn change(kind: u8, number: u32, row: &[u8]) -> Vec<u8> {
    let mut change = Vec::new();
    Change { op: Op::Update, table: SourcePosition::TABLE, key: &key(kind, number), row }.encode(&mut change);
    change
}
