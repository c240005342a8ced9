//! PostGIS's `geometry` and `geography`, which print as extended WKB in hex.
//!
//! The stored form is PostGIS's `GSERIALIZED`, in its version 1 (before PostGIS 3) or 2:
//!
//! ```text
//! SRID (3) | flags (1) | more flags (8, optional) | bounding box (optional) | shape
//! ```
//!
//! A shape is its kind and a count, and then its points, its rings or the shapes within it. WKB
//! lists the same things in the same order, so one pass with no stack converts it.

use super::text::{MISSHAPEN, Printed, Text};
use crate::fields::Fields;

const HAS_Z: u8 = 1;
const HAS_M: u8 = 2;
const HAS_BOX: u8 = 4;
const IS_GEODETIC: u8 = 8;
/// Both must be set, since in version 1 the first of them means something else.
const HAS_MORE_FLAGS_IN_VERSION_2: u8 = 0x10 | 0x40;
const LATER_VERSION: u8 = 0x80;

const POINT: u32 = 1;
const LINE: u32 = 2;
const POLYGON: u32 = 3;
const ARC: u32 = 8;
const TRIANGLE: u32 = 14;
/// WKB's number for each of PostGIS's kinds, from 1.
const WKB_KINDS: [u32; 15] = [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 15, 17, 16];
const WKB_LITTLE_ENDIAN: u8 = 1;
/// Each coordinate of an empty point.
const WKB_NAN: u64 = 0x7ff8 << 48;

pub(super) fn print(bytes: &[u8], out: &mut Text) -> Printed {
    let mut fields = Fields(bytes);
    let [high, middle, low, flags] = fields.array()?;
    // An SRID is a signed number of 21 bits, and zero stands for none.
    let mut srid = Some(i32::from_be_bytes([0, high, middle, low]) << 11 >> 11).filter(|&srid| srid > 0);
    let (has_z, has_m) = (flags & HAS_Z != 0, flags & HAS_M != 0);
    let dimensions = 2 + usize::from(has_z) + usize::from(has_m);
    if flags & LATER_VERSION != 0 {
        return Err(MISSHAPEN);
    }
    if flags & HAS_MORE_FLAGS_IN_VERSION_2 == HAS_MORE_FLAGS_IN_VERSION_2 {
        fields.skip(8)?;
    }
    if flags & HAS_BOX != 0 {
        fields.skip(8 * if flags & IS_GEODETIC != 0 { 3 } else { dimensions })?;
    }
    let mut shapes_left = 1_u64;
    while shapes_left > 0 {
        let (kind, count) = (fields.u32()?, fields.u32()?);
        let wkb_kind = WKB_KINDS.get((kind as usize).wrapping_sub(1)).ok_or(MISSHAPEN)?;
        let wkb_flags = u32::from(has_z) << 31 | u32::from(has_m) << 30 | u32::from(srid.is_some()) << 29;
        hex(&[WKB_LITTLE_ENDIAN], out)?;
        word(wkb_kind | wkb_flags, out)?;
        // Only the outermost shape names the SRID.
        srid.take().map_or(Ok(()), |srid| word(srid as u32, out))?;
        shapes_left -= 1;
        match (kind, count) {
            (POINT, 0) => (0..dimensions).try_for_each(|_| hex(&WKB_NAN.to_le_bytes(), out))?,
            (POINT, _) => hex(fields.take(8 * dimensions)?, out)?,
            (LINE | ARC, _) | (TRIANGLE, 0) => points(&mut fields, count, dimensions, out)?,
            (TRIANGLE, _) => word(1, out).and_then(|()| points(&mut fields, count, dimensions, out))?,
            (POLYGON, _) => rings(&mut fields, count, dimensions, out)?,
            _ => {
                word(count, out)?;
                shapes_left += u64::from(count);
            }
        }
    }
    if fields.0.is_empty() { Ok(()) } else { Err(MISSHAPEN) }
}

/// A polygon has the lengths of all its rings first, padded to eight bytes.
fn rings(fields: &mut Fields, count: u32, dimensions: usize, out: &mut Text) -> Printed {
    let lengths = &fields.take(4 * (count as usize).next_multiple_of(2))?.as_chunks().0[..count as usize];
    let lengths = lengths.iter().copied().map(u32::from_le_bytes);
    // Without an outer ring it is empty, whatever holes it has.
    if lengths.clone().next() == Some(0) {
        lengths.clone().try_for_each(|length| fields.skip(8 * dimensions * length as usize).map(drop))?;
        return word(0, out);
    }
    word(count, out)?;
    lengths.into_iter().try_for_each(|length| points(fields, length, dimensions, out))
}

fn points(fields: &mut Fields, count: u32, dimensions: usize, out: &mut Text) -> Printed {
    word(count, out)?;
    hex(fields.take(8 * dimensions * count as usize)?, out)
}

fn word(word: u32, out: &mut Text) -> Printed {
    hex(&word.to_le_bytes(), out)
}

fn hex(bytes: &[u8], out: &mut Text) -> Printed {
    let digit = |nibble: u8| b"0123456789ABCDEF"[usize::from(nibble)];
    out.append(|text| text.extend(bytes.iter().flat_map(|byte| [digit(byte >> 4), digit(byte & 15)])))
}
