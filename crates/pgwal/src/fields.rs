//! Reads the little-endian fields of PostgreSQL's structures. It cannot read out of bounds.

use freshet_types::Malformed;

const SHORT: Malformed = Malformed("a structure of PostgreSQL's ends too soon");

#[derive(Clone, Copy)]
pub(crate) struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    #[inline]
    pub fn take(&mut self, bytes: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..bytes).ok_or(SHORT)
    }

    #[inline]
    pub fn skip(&mut self, bytes: usize) -> Result<&mut Self, Malformed> {
        self.take(bytes).map(|_| self)
    }

    #[inline]
    pub fn array<const BYTES: usize>(&mut self) -> Result<[u8; BYTES], Malformed> {
        let (first, rest) = self.0.split_first_chunk().ok_or(SHORT)?;
        self.0 = rest;
        Ok(*first)
    }

    #[inline]
    pub fn u8(&mut self) -> Result<u8, Malformed> {
        self.array().map(u8::from_le_bytes)
    }

    #[inline]
    pub fn u16(&mut self) -> Result<u16, Malformed> {
        self.array().map(u16::from_le_bytes)
    }

    #[inline]
    pub fn u32(&mut self) -> Result<u32, Malformed> {
        self.array().map(u32::from_le_bytes)
    }

    #[inline]
    pub fn u64(&mut self) -> Result<u64, Malformed> {
        self.array().map(u64::from_le_bytes)
    }

    /// A count, and then that many items of this size.
    pub fn list(&mut self, item_bytes: usize) -> Result<&'a [u8], Malformed> {
        self.u32().and_then(|count| self.take(count as usize * item_bytes))
    }
}
