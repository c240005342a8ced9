//! Values that are compressed, or stored out of line in chunks.
//!
//! A new value's chunks are logged just before its row, by the same transaction. A value that an update leaves alone has
//! none: the row only points to it.

use freshet_types::Malformed;
use freshet_types::change::ROW_BYTES_MAX;
use rustc_hash::FxHashMap;

use crate::Oid;
use crate::fields::Fields;
use crate::tuple::{Pointer, Shape, Stored, Tuple};

const TOO_LARGE: Malformed = Malformed("a value is larger than a replica can hold");

/// Those that one transaction has logged since its last row.
#[derive(Default)]
pub struct Chunks {
    /// Each with the number of its next chunk.
    values: FxHashMap<Oid, (u32, Vec<u8>)>,
    bytes: usize,
    /// Some were not kept, so a value that has none here may yet be new.
    are_incomplete: bool,
}

impl Chunks {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, chunk: Tuple) {
        if !self.are_incomplete && (self.append(chunk).is_err() || self.bytes > 2 * ROW_BYTES_MAX) {
            self.give_up();
        }
    }

    fn append(&mut self, chunk: Tuple) -> Result<(), Malformed> {
        const MISSHAPEN: Malformed = Malformed("a chunk of a long value has other columns, or is out of order");
        let mut values = chunk.values()?;
        let mut next = |bytes| match values.next(Shape { bytes, alignment: 4 })? {
            Some(Stored::Plain(bytes)) => Ok(Fields(bytes)),
            _ => Err(MISSHAPEN),
        };
        let (id, number, Fields(data)) = (next(4)?.u32()?, next(4)?.u32()?, next(-1)?);
        let (expected, value) = self.values.entry(id).or_default();
        if std::mem::replace(expected, number.wrapping_add(1)) != number || !values.is_spent() {
            return Err(MISSHAPEN);
        }
        value.extend_from_slice(data);
        self.bytes += chunk.0.len();
        Ok(())
    }

    /// Frees their memory. The row that they belong to can then not be read.
    pub fn give_up(&mut self) {
        *self = Chunks { are_incomplete: true, ..Chunks::default() };
    }

    #[inline]
    pub fn clear(&mut self) {
        if self.bytes > 0 || self.are_incomplete {
            *self = Chunks::default();
        }
    }

    /// `None` if the value is not new.
    pub fn value(&self, pointer: Pointer) -> Result<Option<Vec<u8>>, Malformed> {
        match self.values.get(&pointer.id) {
            None if self.are_incomplete => Err(Malformed("a long value could not be kept until its row came")),
            None => Ok(None),
            Some((_, value)) if value.len() != pointer.stored_bytes => Err(Malformed("a long value lacks a chunk")),
            Some((_, value)) if pointer.is_compressed => decompress(value).map(Some),
            Some((_, value)) => Ok(Some(value.clone())),
        }
    }
}

pub fn decompress(compressed: &[u8]) -> Result<Vec<u8>, Malformed> {
    const PGLZ: u32 = 0;
    const LZ4: u32 = 1;
    let mut fields = Fields(compressed);
    let header = fields.u32()?;
    let bytes = Some((header & 0x3fff_ffff) as usize).filter(|&bytes| bytes <= ROW_BYTES_MAX).ok_or(TOO_LARGE)?;
    let mut value = vec![0; bytes];
    let written = match header >> 30 {
        PGLZ => pglz::decompress_into(fields.0, &mut value, true),
        LZ4 => lz4_flex::block::decompress_into(fields.0, &mut value).ok(),
        _ => return Err(Malformed("a value is compressed by an unknown method")),
    };
    if written == Some(bytes) { Ok(value) } else { Err(Malformed("a value does not decompress")) }
}
