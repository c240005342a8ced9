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
    let mut page = Cursor(page);
    let (block, miniblocks, count, mut last) = (page.varint()?, page.varint()?, page.varint()?, page.signed()?);
    let miniblock = block.checked_div(miniblocks).ok_or(MALFORMED)? as usize;
    if miniblock == 0 || !miniblock.is_multiple_of(GROUP) || count != rows as u64 {
        return Err(MALFORMED);
    }
    out.resize(1 + (rows - 1).next_multiple_of(GROUP), 0);
    out[0] = last;
    let mut rest = &mut out[1..];
    while !rest.is_empty() {
        let least = page.signed()?;
        for &bits in page.0.split_off(..miniblocks as usize).ok_or(MALFORMED)? {
            let out = rest.split_off_mut(..miniblock.min(rest.len())).expect("no more than there is");
            let bytes = usize::from(bits) * out.len() / 8;
            let packed = page.0.get(..bytes + PADDING_BYTES).ok_or(MALFORMED)?;
            match UNPACKERS.get(usize::from(bits)) {
                Some(unpack) => last = unpack(packed, least, last, out.as_chunks_mut().0),
                None => return Err(MALFORMED),
            }
            page.0 = &page.0[bytes..];
        }
    }
    out.truncate(rows);
    Ok(())
}

type Unpacker = fn(&[u8], i64, i64, &mut [[i64; 8]]) -> i64;

macro_rules! unpackers {
    ($($bits:literal)*) => { [$(unpack::<$bits>),*] };
}

const UNPACKERS: [Unpacker; 65] = unpackers!(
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
