//! PostgreSQL's own base types, by their oids, which never change. The small ones are printed here.

use freshet_types::{Type, Value};
use freshet_value::format::MICROS_PER_DAY;

use super::text::{MISSHAPEN, Print, Printed, Text, exactly};
use super::{geometry, jsonpath, text_search, xml};
use crate::Oid;
use crate::fields::Fields;
use crate::tuple::Stored;
use crate::value::array::{Elements, shape_of};
use crate::value::{self, is_plain_text};

/// Those that are missing have no input function, and are the planner's statistics or an index's keys.
pub(super) fn by_oid(type_oid: Oid) -> Option<Print> {
    Some(match type_oid {
        18 => character,
        19 => name,
        22 => |bytes, out| vector(bytes, Type::Int2, out),
        30 => |bytes, out| vector(bytes, freshet_value::format::oid::OID, out),
        // oid, xid and cid.
        26 | 28 | 29 => unsigned_32,
        // regclass and its kin.
        24 | 2202..=2206 | 3734 | 3769 | 4089 | 4096 | 4191 | 6490 => unsigned_32,
        27 => tid,
        142 => xml::print,
        // pg_node_tree and refcursor.
        194 | 1790 => plain,
        600 => geometry::point,
        601 => geometry::segment,
        602 => geometry::path,
        603 => geometry::rectangle,
        604 => geometry::polygon,
        628 => geometry::line,
        718 => geometry::circle,
        774 | 829 => mac_address,
        1033 => privileges,
        1266 => time_with_zone,
        1560 | 1562 => bits,
        2970 | 5038 => snapshot,
        3220 => lsn,
        3614 => text_search::vector,
        3615 => text_search::query,
        4072 => jsonpath::print,
        // xid8 and oid8.
        5069 | 6437 => |bytes, out| write!(out, "{}", u64::from_le_bytes(exactly(bytes)?)),
        _ => return None,
    })
}

/// Prints a value of a type that replicas know, other than an array.
pub(super) fn known(bytes: &[u8], ty: Type, out: &mut Text) -> Printed {
    if is_plain_text(ty) {
        return out.put(bytes);
    }
    if matches!(ty, Type::Timestamp | Type::TimestampTz) {
        return timestamp(i64::from_le_bytes(exactly(bytes)?), ty, out);
    }
    match (value::read(bytes, ty)?, ty) {
        // The label may have been added by the transaction that wrote it.
        (Value::Int(oid), Type::Enum(it)) if it.labels.iter().all(|label| i64::from(label.0) != oid) => Err(MISSHAPEN),
        (Value::Interval(interval), _) if !interval.is_finite() && !out.version.is_at_least(17) => {
            out.put(match interval.months < 0 {
                true => "-178956970 years -8 mons -2147483648 days -2562047788:00:54.775808",
                false => "178956970 years 7 mons 2147483647 days 2562047788:00:54.775807",
            })
        }
        (value, _) => out.value(&value, ty),
    }
}

/// PostgreSQL's timestamps end 30 years after ours. The calendar repeats every 400 years, so the
/// last ones are printed as of the cycle before, and then given their own year.
fn timestamp(micros: i64, ty: Type, out: &mut Text) -> Printed {
    const CYCLE_MICROS: i64 = 146_097 * MICROS_PER_DAY;
    if micros < i64::MAX - CYCLE_MICROS || micros == i64::MAX {
        return out.value(&value::read(&micros.to_le_bytes(), ty)?, ty);
    }
    let mut earlier = Text::new(out.version);
    earlier.value(&value::read(&(micros - CYCLE_MICROS).to_le_bytes(), ty)?, ty)?;
    let earlier = earlier.finish()?;
    let (year, rest) = earlier.split_once('-').ok_or(MISSHAPEN)?;
    write!(out, "{}-{rest}", year.parse::<u32>().map_err(|_| MISSHAPEN)? + 400)
}

pub(super) fn plain(bytes: &[u8], out: &mut Text) -> Printed {
    out.put(bytes)
}

/// `"char"`.
fn character(bytes: &[u8], out: &mut Text) -> Printed {
    match exactly(bytes)? {
        [0] => Ok(()),
        [byte @ 128..=255] if out.version.is_at_least(15) => write!(out, "\\{byte:o}"),
        byte => out.put(byte),
    }
}

fn name(bytes: &[u8], out: &mut Text) -> Printed {
    out.put(bytes.split(|&byte| byte == 0).next().unwrap_or_default())
}

/// An `int2vector` or an `oidvector`, which is stored as an array.
fn vector(bytes: &[u8], element: Type, out: &mut Text) -> Printed {
    let mut values = Elements::of(bytes)?.values;
    for index in 0..values.count {
        let Some(Stored::Plain(bytes)) = values.next(shape_of(element))? else { return Err(MISSHAPEN) };
        out.separate(index, " ")?;
        known(bytes, element, out)?;
    }
    Ok(())
}

fn unsigned_32(bytes: &[u8], out: &mut Text) -> Printed {
    write!(out, "{}", u32::from_le_bytes(exactly(bytes)?))
}

fn tid(bytes: &[u8], out: &mut Text) -> Printed {
    let mut fields = Fields(bytes);
    let (high, low, offset) = (fields.u16()?, fields.u16()?, fields.u16()?);
    write!(out, "({},{offset})", u32::from(high) << 16 | u32::from(low))
}

fn mac_address(bytes: &[u8], out: &mut Text) -> Printed {
    for (index, byte) in bytes.iter().enumerate() {
        out.separate(index, ":")?;
        write!(out, "{byte:02x}")?;
    }
    Ok(())
}

/// An `aclitem`, with numbers for its roles and its rights. Those take four bytes before 16, and then eight.
fn privileges(bytes: &[u8], out: &mut Text) -> Printed {
    let mut fields = Fields(bytes);
    let (grantee, grantor) = (fields.u32()?, fields.u32()?);
    let rights = if out.version.is_at_least(16) { fields.u64()? } else { fields.u32()?.into() };
    write!(out, "{grantee}={rights:x}/{grantor}")
}

fn time_with_zone(bytes: &[u8], out: &mut Text) -> Printed {
    let mut fields = Fields(bytes);
    known(fields.take(8)?, Type::Time, out)?;
    let seconds_west = fields.u32()? as i32;
    let (sign, seconds) = (if seconds_west <= 0 { '+' } else { '-' }, seconds_west.unsigned_abs());
    write!(out, "{sign}{:02}", seconds / 3600)?;
    if seconds % 3600 != 0 {
        write!(out, ":{:02}", seconds / 60 % 60)?;
    }
    if seconds % 60 != 0 {
        write!(out, ":{:02}", seconds % 60)?;
    }
    Ok(())
}

fn bits(bytes: &[u8], out: &mut Text) -> Printed {
    let mut fields = Fields(bytes);
    let count = fields.u32()? as usize;
    for (index, byte) in fields.take(count.div_ceil(8))?.iter().enumerate() {
        let digits = [7, 6, 5, 4, 3, 2, 1, 0].map(|shift| b'0' + (byte >> shift & 1));
        out.put(&digits[..(count - 8 * index).min(8)])?;
    }
    Ok(())
}

fn snapshot(bytes: &[u8], out: &mut Text) -> Printed {
    let mut fields = Fields(bytes);
    let running = fields.u32()? as usize;
    write!(out, "{}:{}:", fields.u64()?, fields.u64()?)?;
    for index in 0..running {
        out.separate(index, ",")?;
        write!(out, "{}", fields.u64()?)?;
    }
    Ok(())
}

fn lsn(bytes: &[u8], out: &mut Text) -> Printed {
    let lsn = u64::from_le_bytes(exactly(bytes)?);
    let width = if out.version.is_at_least(19) { 8 } else { 1 };
    write!(out, "{:X}/{:0width$X}", lsn >> 32, lsn as u32)
}
