//! The few opaque types whose binary form we work out from their text: those of the catalog, with which drivers look
//! up types, and those that JDBC asks for in binary once it has run a statement five times.

use freshet_types::{Interned, OpaqueType, SqlResult, Type, TypeName, Value};

use super::{array, invalid_binary, parse_text, time_of_day, write_text};
use crate::interval::MICROS_PER_SECOND;
use crate::locale::Locale;
use crate::typing;

const CHAR: u32 = 18;
const OID: u32 = 26;
const POINT: u32 = 600;
const BOX: u32 = 603;
const OID_ARRAY: u32 = 1028;
const TIMETZ: u32 = 1266;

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
    [CHAR, OID, POINT, BOX, OID_ARRAY, TIMETZ].contains(&it.name.oid)
}

pub fn parse(bytes: &[u8], ty: Type) -> SqlResult<Value> {
    let oid = |bytes: &[u8]| bytes.try_into().map(u32::from_be_bytes).map_err(|_| invalid_binary(ty));
    match super::type_oid(ty) {
        OID => Ok(Value::Text(oid(bytes)?.to_string())),
        OID_ARRAY => {
            let oids =
                array::parse_binary(bytes, CatalogType::Oid.into(), &|bytes| Ok(Value::Int(oid(bytes)?.into())))?;
            let mut text = Vec::new();
            write_text(&oids, Type::array_of(Type::Int8), &mut text, Locale::c());
            Ok(Value::Text(super::utf8(&text)?.to_owned()))
        }
        _ => Err(typing::opaque(ty)),
    }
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
