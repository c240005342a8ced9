//! Decodes a page of Parquet's `DELTA_BINARY_PACKED`.
//!
//! A scan spends most of its time here. The library's decoder is made anew for each page that is sought, which costs
//! more than decoding one as small as ours.

use freshet_types::Malformed;
use freshet_types::wire::Cursor;

use crate::file::PADDING_BYTES;

/// The format makes every miniblock a multiple of this many values.
const GROUP: usize = 32;
const MALFORMED: Malformed = Malformed("a page of numbers is malformed");

/// Replaces `out` with the page's `rows` numbers. `page` is followed by its padding.
pub fn decode(page: &[u8], rows: usize, out: &mut Vec<i64>) -> Result<(), Malformed> {
    let mut walk = Walk::new(page, rows)?;
    out.resize(1 + (rows - 1).next_multiple_of(GROUP), 0);
    out[0] = walk.first;
    let mut last = walk.first;
    for out in out[1..].chunks_mut(walk.miniblock_rows) {
        last = walk.next(last, out.len())?.unpack(page, out);
    }
    out.truncate(rows);
    Ok(())
}

/// Some differences that are packed with one width.
#[derive(Clone, Copy)]
struct Miniblock {
    /// The number to which the first difference is added.
    before: i64,
    least: i64,
    /// Where the differences lie in the page.
    offset: u32,
    bits: u8,
}

impl Miniblock {
    /// Fills `out`, which is no longer than [`Walk::next`] was told, and returns the last number.
    #[inline(always)]
    fn unpack(self, page: &[u8], out: &mut [i64]) -> i64 {
        UNPACKERS[usize::from(self.bits)](&page[self.offset as usize..], self.least, self.before, out.as_chunks_mut().0)
    }
}

/// Finds a page's miniblocks, in order, and checks that each lies within it.
struct Walk<'a> {
    page_bytes: usize,
    rest: Cursor<'a>,
    /// The page's first number, which is in no miniblock.
    first: i64,
    miniblock_rows: usize,
    miniblocks_in_block: usize,
    /// The present block's least difference, and the widths of its miniblocks that are still to come.
    least: i64,
    widths: &'a [u8],
}

impl<'a> Walk<'a> {
    #[inline(always)]
    fn new(page: &'a [u8], rows: usize) -> Result<Walk<'a>, Malformed> {
        let mut rest = Cursor(page);
        let (block, miniblocks, count, first) = (rest.varint()?, rest.varint()?, rest.varint()?, rest.signed()?);
        let miniblock_rows = block.checked_div(miniblocks).ok_or(MALFORMED)? as usize;
        if miniblock_rows == 0 || !miniblock_rows.is_multiple_of(GROUP) || count != rows as u64 {
            return Err(MALFORMED);
        }
        let miniblocks_in_block = miniblocks as usize;
        Ok(Walk { page_bytes: page.len(), rest, first, miniblock_rows, miniblocks_in_block, least: 0, widths: &[] })
    }

    /// The next miniblock, which has room for `differences`, and follows the number `before`.
    #[inline(always)]
    fn next(&mut self, before: i64, differences: usize) -> Result<Miniblock, Malformed> {
        if self.widths.is_empty() {
            self.least = self.rest.signed()?;
            self.widths = self.rest.0.split_off(..self.miniblocks_in_block).ok_or(MALFORMED)?;
        }
        let &bits = self.widths.split_off_first().ok_or(MALFORMED)?;
        let bytes = usize::from(bits) * differences / 8;
        if usize::from(bits) >= UNPACKERS.len() || self.rest.0.len() < bytes + PADDING_BYTES {
            return Err(MALFORMED);
        }
        let offset = (self.page_bytes - self.rest.0.len()) as u32;
        self.rest.0 = &self.rest.0[bytes..];
        Ok(Miniblock { before, least: self.least, offset, bits })
    }
}

type Unpacker = fn(&[u8], i64, i64, &mut [[i64; 8]]) -> i64;

macro_rules! unpackers {
    ($($bits:literal)*) => { [$(unpack::<$bits>),*] };
}

static UNPACKERS: [Unpacker; 65] = unpackers!(
    0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32
    33 34 35 36 37 38 39 40 41 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56 57 58 59 60 61 62 63 64
);

/// Each value exceeds the one before it by `least` and by what is packed. Returns the last.
fn unpack<const BITS: usize>(mut packed: &[u8], least: i64, mut last: i64, out: &mut [[i64; 8]]) -> i64 {
    let mask = u64::MAX.checked_shr(64 - BITS as u32).unwrap_or(0);
    // Eight values take whole bytes, so where each lies among them is a constant.
    for out in out {
        let eight = &packed[..BITS + PADDING_BYTES];
        let delta = |index: usize| {
            let (bytes, shift) = (&eight[index * BITS / 8..], index * BITS % 8);
            let word = match BITS {
                ..=56 => u64::from_le_bytes(*bytes.first_chunk().expect("padding follows")) >> shift,
                _ => (u128::from_le_bytes(*bytes.first_chunk().expect("padding follows")) >> shift) as u64,
            };
            least.wrapping_add_unsigned(word & mask)
        };
        for (index, out) in out.iter_mut().enumerate() {
            last = last.wrapping_add(delta(index));
            *out = last;
        }
        packed = &packed[BITS..];
    }
    last
}
