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
    let groups = block.checked_div(miniblocks).ok_or(MALFORMED)? as usize / GROUP;
    if groups == 0 || count != rows as u64 {
        return Err(MALFORMED);
    }
    out.resize(1 + (rows - 1).next_multiple_of(GROUP), 0);
    out[0] = last;
    let mut rest = out[1..].as_chunks_mut().0.iter_mut();
    while rest.len() > 0 {
        let least = page.signed()?;
        for &bits in page.0.split_off(..miniblocks as usize).ok_or(MALFORMED)? {
            for group in rest.by_ref().take(groups) {
                let bytes = usize::from(bits) * GROUP / 8;
                let packed = page.0.get(..bytes + PADDING_BYTES).filter(|_| bits <= 64).ok_or(MALFORMED)?;
                macro_rules! unpack_unrolled {
                    ($($bits:literal)*) => {
                        match bits {
                            $($bits => unpack(packed, $bits, least, last, group),)*
                            _ => unpack(packed, bits.into(), least, last, group),
                        }
                    };
                }
                last = unpack_unrolled!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28);
                page.0 = &page.0[bytes..];
            }
        }
    }
    out.truncate(rows);
    Ok(())
}

/// Each value exceeds the one before it by `least` and by what is packed. Returns the last.
#[inline(always)]
fn unpack(packed: &[u8], bits: usize, least: i64, mut last: i64, out: &mut [i64; GROUP]) -> i64 {
    let mask = u64::MAX.checked_shr(64 - bits as u32).unwrap_or(0);
    // Eight values take whole bytes, so where each lies among them is a constant.
    for (eighth, out) in out.as_chunks_mut::<8>().0.iter_mut().enumerate() {
        let packed = &packed[eighth * bits..][..bits + PADDING_BYTES];
        for (index, out) in out.iter_mut().enumerate() {
            let (bytes, shift) = (&packed[index * bits / 8..], index * bits % 8);
            let word = match bits {
                ..=56 => u64::from_le_bytes(*bytes.first_chunk().expect("padding follows")) >> shift,
                _ => (u128::from_le_bytes(*bytes.first_chunk().expect("padding follows")) >> shift) as u64,
            };
            last = last.wrapping_add(least.wrapping_add_unsigned(word & mask));
            *out = last;
        }
    }
    last
}
