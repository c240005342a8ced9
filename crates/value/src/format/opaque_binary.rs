//! The few opaque types whose binary form we work out from their text: those of the catalog, with which drivers look
//! up types, and those that JDBC asks for in binary once it has run a statement five times. A built-in range
//! can be read as a parameter, but not written.

use freshet_types::{Interned, Lsn, OpaqueType, SqlResult, Type, TypeName, Value};

use super::{array, invalid_binary, parse_text, time_of_day, write_text};
use crate::interval::MICROS_PER_SECOND;
use crate::known::position::PG_LSN;
use crate::locale::Locale;
use crate::typing;

const CHAR: u32 = 18;
const NAME: u32 = 19;
const INT2VECTOR: u32 = 22;
const OID: u32 = 26;
const OIDVECTOR: u32 = 30;
const POINT: u32 = 600;
const BOX: u32 = 603;
const OID_ARRAY: u32 = 1028;
const TIMETZ: u32 = 1266;
/// The oid of each built-in range, and that of its bounds.
const RANGES: [(u32, u32); 6] = [(3904, 23), (3906, 1700), (3908, 1114), (3910, 1184), (3912, 1082), (3926, 20)];

#[derive(Clone, Copy)]
pub enum CatalogType {
    Char,
    Oid,
    OidArray,
}

impl From<CatalogType> for Type {
    fn from(ty: CatalogType) -> Type {
        let (oid, spelled) = match ty {
            CatalogType::Char => (CHAR, "\"char\""),
            CatalogType::Oid => (OID, "oid"),
            CatalogType::OidArray => (OID_ARRAY, "oid[]"),
        };
        let name = TypeName { oid, spelled: spelled.to_owned(), ..TypeName::default() };
        Type::Opaque(Interned::new(OpaqueType { name, ..OpaqueType::default() }))
    }
}

/// Whether values of the type can be sent in the binary format.
pub fn has_binary_form(ty: Type) -> bool {
    let Type::Opaque(it) = ty else { return true };
    [CHAR, INT2VECTOR, OID, OIDVECTOR, POINT, BOX, OID_ARRAY, TIMETZ].contains(&it.name.oid)
}

pub fn parse(bytes: &[u8], ty: Type) -> SqlResult<Value> {
    let oid = |bytes: &[u8]| bytes.try_into().map(u32::from_be_bytes).map_err(|_| invalid_binary(ty));
    match super::type_oid(ty) {
        OID => Ok(Value::Text(oid(bytes)?.to_string())),
        PG_LSN => {
            let position = bytes.try_into().map(u64::from_be_bytes).map_err(|_| invalid_binary(ty))?;
            Ok(Value::Text(Lsn(position).to_string()))
        }
        NAME => parse_text(super::utf8(bytes)?, ty, Locale::c()),
        OID_ARRAY => {
            let oids =
                array::parse_binary(bytes, CatalogType::Oid.into(), &|bytes| Ok(Value::Int(oid(bytes)?.into())))?;
            let mut text = Vec::new();
            write_text(&oids, Type::array_of(Type::Int8), &mut text, Locale::c());
            Ok(Value::Text(super::utf8(&text)?.to_owned()))
        }
        own => {
            let bound =
                RANGES.iter().find(|(range, _)| *range == own).and_then(|&(_, bound)| super::type_of_oid(bound));
            parse_range(bytes, ty, bound.ok_or_else(|| typing::opaque(ty))?)
        }
    }
}

/// Reads what `range_send` writes: a byte of flags, and then each finite bound with its length.
fn parse_range(bytes: &[u8], ty: Type, bound_type: Type) -> SqlResult<Value> {
    let (&flags, mut rest) = bytes.split_first().ok_or_else(|| invalid_binary(ty))?;
    let [is_empty, has_lower, has_upper, lacks_lower, lacks_upper] = [1, 2, 4, 8, 16].map(|flag| flags & flag != 0);
    let mut text = vec![if has_lower { b'[' } else { b'(' }];
    for (is_infinite, end) in [(lacks_lower, b','), (lacks_upper, if has_upper { b']' } else { b')' })] {
        if !is_empty && !is_infinite {
            let counted = rest
                .split_first_chunk()
                .and_then(|(length, rest)| rest.split_at_checked(u32::from_be_bytes(*length) as usize));
            let (bound, after) = counted.ok_or_else(|| invalid_binary(ty))?;
            write_text(
                &super::Format::Binary.parse(bound, bound_type, Locale::c())?,
                bound_type,
                &mut text,
                Locale::c(),
            );
            rest = after;
        }
        text.push(end);
    }
    if !rest.is_empty() {
        return Err(invalid_binary(ty));
    }
    parse_text(if is_empty { "empty" } else { super::utf8(&text)? }, ty, Locale::c())
}

/// `None` if the type has no binary form here, or PostgreSQL would not have printed this text.
pub fn write(text: &str, ty: &OpaqueType, out: &mut Vec<u8>) -> Option<()> {
    match ty.name.oid {
        CHAR => out.push(match text.as_bytes() {
            [] => 0,
            [byte] => *byte,
            _ => u8::from_str_radix(text.strip_prefix('\\')?, 8).ok()?,
        }),
        OID => out.extend(text.parse::<u32>().ok()?.to_be_bytes()),
        // As `array_send` writes one dimension that begins at zero.
        INT2VECTOR | OIDVECTOR => {
            let (element, size) = if ty.name.oid == OIDVECTOR { (OID, 4) } else { (super::type_oid(Type::Int2), 2) };
            let count = text.split_ascii_whitespace().count() as u32;
            out.extend([1, 0, element, count, 0].into_iter().flat_map(u32::to_be_bytes));
            for number in text.split_ascii_whitespace() {
                out.extend((size as u32).to_be_bytes());
                out.extend(&number.parse::<i64>().ok()?.to_be_bytes()[8 - size..]);
            }
        }
        POINT | BOX => {
            for coordinate in text.split(',') {
                out.extend(coordinate.trim_matches(['(', ')']).parse::<f64>().ok()?.to_be_bytes());
            }
        }
        OID_ARRAY => {
            let counted = |value: &Value, out: &mut Vec<u8>| match *value {
                Value::Int(oid) => out.extend([4, oid as u32].into_iter().flat_map(u32::to_be_bytes)),
                _ => out.extend((-1_i32).to_be_bytes()),
            };
            let oids = parse_text(text, Type::array_of(Type::Int8), Locale::c()).ok()?;
            array::write_binary(&oids, CatalogType::Oid.into(), &counted, out);
        }
        TIMETZ => {
            let (clock, offset) = text.split_at(text.find(['+', '-'])?);
            let minutes = if offset.contains(':') { "" } else { ":00" };
            let seconds = (time_of_day::parse(&format!("{}{minutes}", &offset[1..])).ok()? / MICROS_PER_SECOND) as i32;
            let seconds_west = if offset.starts_with('-') { seconds } else { -seconds };
            out.extend(time_of_day::parse(clock).ok()?.to_be_bytes());
            out.extend(seconds_west.to_be_bytes());
        }
        _ => return None,
    }
    Some(())
}
