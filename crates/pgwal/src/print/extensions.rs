//! The base types of common extensions.
//!
//! Anyone may name a type `vector`, and a type may be renamed. So one is known by the extension that
//! it belongs to and the C symbol of its output function, both of which only a superuser can choose.

use super::text::{MISSHAPEN, Print, Printed, Text};
use super::{built_in, ltree, postgis};
use crate::fields::Fields;

pub(super) fn by_output(extension: Option<&str>, symbol: &str) -> Option<Print> {
    Some(match (extension, symbol) {
        // `citext` borrows this one.
        (None, "textout") => built_in::plain,
        (Some("cube"), "cube_out") => cube,
        (Some("hstore"), "hstore_out") => hstore,
        (Some("ltree"), "ltree_out") => ltree::path,
        (Some("ltree"), "lquery_out") => ltree::pattern,
        (Some("ltree"), "ltxtq_out") => ltree::query,
        (Some("postgis"), "LWGEOM_out" | "geography_out") => postgis::print,
        (Some("vector"), "vector_out") => |bytes, out| dense_vector(bytes, 4, out),
        (Some("vector"), "halfvec_out") => |bytes, out| dense_vector(bytes, 2, out),
        (Some("vector"), "sparsevec_out") => sparse_vector,
        _ => return None,
    })
}

/// The count of dimensions, one corner, and the opposite one unless the cube is marked as a point.
fn cube(bytes: &[u8], out: &mut Text) -> Printed {
    const IS_POINT: u32 = 1 << 31;
    let mut fields = Fields(bytes);
    let header = fields.u32()?;
    let corner_bytes = 8 * (header & !IS_POINT) as usize;
    let lower = fields.take(corner_bytes)?;
    let upper = if header & IS_POINT == 0 { fields.take(corner_bytes)? } else { lower };
    let is_point = header & IS_POINT != 0 || coordinates(lower).eq(coordinates(upper));
    for (index, corner) in [lower, upper].into_iter().take(if is_point { 1 } else { 2 }).enumerate() {
        out.put(if index == 0 { "(" } else { ",(" })?;
        for (index, coordinate) in coordinates(corner).enumerate() {
            out.separate(index, ", ")?;
            out.float8(coordinate)?;
        }
        out.put(")")?;
    }
    Ok(())
}

fn coordinates(corner: &[u8]) -> impl Iterator<Item = f64> {
    corner.as_chunks().0.iter().copied().map(f64::from_le_bytes)
}

/// A count of pairs, the end of each key and of each value, and then their bytes.
fn hstore(bytes: &[u8], out: &mut Text) -> Printed {
    /// Set since PostgreSQL 9.0.
    const IS_CURRENT_FORMAT: u32 = 1 << 31;
    const COUNT: u32 = 0x0fff_ffff;
    const IS_NULL: u32 = 1 << 30;
    const END: u32 = IS_NULL - 1;
    let mut fields = Fields(bytes);
    let header = Some(fields.u32()?).filter(|&header| header == 0 || header & IS_CURRENT_FORMAT != 0);
    let entries = fields.take(8 * (header.ok_or(MISSHAPEN)? & COUNT) as usize)?;
    let mut start = 0;
    for (index, entry) in entries.as_chunks().0.iter().copied().map(u32::from_le_bytes).enumerate() {
        let end = (entry & END) as usize;
        out.separate(index, if index % 2 == 0 { ", " } else { "=>" })?;
        match entry & IS_NULL {
            0 => out.quoted(fields.0.get(start..end).ok_or(MISSHAPEN)?, b'"', |_| b'\\')?,
            _ => out.put("NULL")?,
        }
        start = end;
    }
    Ok(())
}

/// pgvector's `vector` and `halfvec`: a count, two spare bytes, and floats of this size.
fn dense_vector(bytes: &[u8], float_bytes: usize, out: &mut Text) -> Printed {
    let mut fields = Fields(bytes);
    let (count, _spare) = (fields.u16()?, fields.u16()?);
    out.put("[")?;
    for index in 0..count.into() {
        out.separate(index, ",")?;
        out.float4(if float_bytes == 2 {
            half::f16::from_bits(fields.u16()?).into()
        } else {
            f32::from_bits(fields.u32()?)
        })?;
    }
    out.put("]")
}

/// pgvector's `sparsevec`: its dimensions, a count, a spare word, the indexes from zero, and the floats.
fn sparse_vector(bytes: &[u8], out: &mut Text) -> Printed {
    let mut fields = Fields(bytes);
    let (dimensions, count, _spare) = (fields.u32()?, fields.u32()? as usize, fields.u32()?);
    let mut places = Fields(fields.take(4 * count)?);
    out.put("{")?;
    for index in 0..count {
        out.separate(index, ",")?;
        write!(out, "{}:", u64::from(places.u32()?) + 1)?;
        out.float4(f32::from_bits(fields.u32()?))?;
    }
    write!(out, "}}/{dimensions}")
}
