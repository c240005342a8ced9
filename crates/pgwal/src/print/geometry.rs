//! PostgreSQL's geometric types, as `geo_ops.c` prints them. Each is a few floats.

use super::text::{Printed, Text};
use crate::fields::Fields;

pub(super) fn point(bytes: &[u8], out: &mut Text) -> Printed {
    points(&mut Fields(bytes), 1, ["", ""], out)
}

pub(super) fn segment(bytes: &[u8], out: &mut Text) -> Printed {
    points(&mut Fields(bytes), 2, ["[", "]"], out)
}

/// A `box`.
pub(super) fn rectangle(bytes: &[u8], out: &mut Text) -> Printed {
    points(&mut Fields(bytes), 2, ["", ""], out)
}

pub(super) fn path(bytes: &[u8], out: &mut Text) -> Printed {
    let mut fields = Fields(bytes);
    let (count, is_closed, _padding) = (fields.u32()?, fields.u32()? != 0, fields.u32()?);
    points(&mut fields, count as usize, if is_closed { ["(", ")"] } else { ["[", "]"] }, out)
}

pub(super) fn polygon(bytes: &[u8], out: &mut Text) -> Printed {
    const BOUNDING_BOX_BYTES: usize = 32;
    let mut fields = Fields(bytes);
    let count = fields.u32()? as usize;
    points(fields.skip(BOUNDING_BOX_BYTES)?, count, ["(", ")"], out)
}

pub(super) fn line(bytes: &[u8], out: &mut Text) -> Printed {
    floats(&mut Fields(bytes), &["{", ",", ","], "}", out)
}

pub(super) fn circle(bytes: &[u8], out: &mut Text) -> Printed {
    floats(&mut Fields(bytes), &["<(", ",", "),"], ">", out)
}

fn points(fields: &mut Fields, count: usize, [opening, closing]: [&str; 2], out: &mut Text) -> Printed {
    out.put(opening)?;
    for index in 0..count {
        out.separate(index, ",")?;
        floats(fields, &["(", ","], ")", out)?;
    }
    out.put(closing)
}

/// Prints a float after each of the texts in `before`.
fn floats(fields: &mut Fields, before: &[&str], closing: &str, out: &mut Text) -> Printed {
    for text in before {
        out.put(text)?;
        out.float8(f64::from_bits(fields.u64()?))?;
    }
    out.put(closing)
}
