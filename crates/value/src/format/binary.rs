//! The binary form of every type: big-endian, with time counted from the year 2000.

use freshet_types::{Interval, SqlResult, Type, Value};

use super::{Format, array, invalid_binary, network, numeric, opaque_binary, parse_text, utf8, write_text};
use crate::calendar;
use crate::locale::Locale;

const DAYS_TO_2000: i64 = 10_957;
const MICROS_TO_2000: i64 = DAYS_TO_2000 * calendar::MICROS_PER_DAY;
const JSONB_VERSION: u8 = 1;

pub fn parse_binary(bytes: &[u8], ty: Type) -> SqlResult<Value> {
    fn exactly<const N: usize>(bytes: &[u8], ty: Type) -> SqlResult<[u8; N]> {
        bytes.try_into().map_err(|_| invalid_binary(ty))
    }
    Ok(match ty {
        Type::Bool => Value::Bool(exactly(bytes, ty)? != [0]),
        Type::Int2 => Value::Int(i16::from_be_bytes(exactly(bytes, ty)?).into()),
        Type::Int4 => Value::Int(i32::from_be_bytes(exactly(bytes, ty)?).into()),
        Type::Oid(_) => Value::Int(u32::from_be_bytes(exactly(bytes, ty)?).into()),
        Type::Int8 => Value::Int(i64::from_be_bytes(exactly(bytes, ty)?)),
        Type::Float4 => Value::Float(f32::from_be_bytes(exactly(bytes, ty)?).into()),
        Type::Float8 => Value::Float(f64::from_be_bytes(exactly(bytes, ty)?)),
        Type::Numeric(_) => numeric::parse_binary(bytes)?,
        Type::Text | Type::Varchar(_) | Type::Char(_) | Type::Json | Type::Citext(_) | Type::Enum(_) => {
            parse_text(utf8(bytes)?, ty, Locale::c())?
        }
        Type::Opaque(_) => opaque_binary::parse(bytes, ty)?,
        Type::Jsonb => {
            parse_text(utf8(bytes.strip_prefix(&[JSONB_VERSION]).ok_or_else(|| invalid_binary(ty))?)?, ty, Locale::c())?
        }
        Type::Bytea => Value::Bytes(bytes.to_vec()),
        Type::Date => Value::Date(match i32::from_be_bytes(exactly(bytes, ty)?) {
            days if calendar::is_infinite_date(days) => days,
            days => calendar::checked_date(i64::from(days) + DAYS_TO_2000)?,
        }),
        Type::Timestamp | Type::TimestampTz => Value::Timestamp(match i64::from_be_bytes(exactly(bytes, ty)?) {
            micros if calendar::is_infinite_timestamp(micros) => micros,
            micros => calendar::checked_timestamp(i128::from(micros) + i128::from(MICROS_TO_2000))?,
        }),
        Type::Uuid => Value::Uuid(exactly(bytes, ty)?),
        Type::Time => match i64::from_be_bytes(exactly(bytes, ty)?) {
            micros @ 0..=super::MICROS_PER_DAY => Value::Int(micros),
            _ => return Err(invalid_binary(ty)),
        },
        Type::Interval => Value::Interval(Interval::from_bytes(exactly(bytes, ty)?)),
        Type::Inet | Type::Cidr => network::parse_binary(bytes, ty)?,
        Type::Array(element) => array::parse_binary(bytes, *element, &|bytes| parse_binary(bytes, *element))?,
    })
}

/// The value must not be NULL, and must be in its type's range.
pub fn write_binary(value: &Value, ty: Type, out: &mut Vec<u8>) {
    match (value, ty) {
        (Value::Null, _) => panic!("NULL has no binary form"),
        (Value::Bool(value), _) => out.push(u8::from(*value)),
        (_, Type::Enum(_)) => write_text(value, ty, out, Locale::c()),
        (Value::Int(value), Type::Int2) => out.extend((*value as i16).to_be_bytes()),
        (Value::Int(value), Type::Int4 | Type::Oid(_)) => out.extend((*value as i32).to_be_bytes()),
        (Value::Int(value), _) => out.extend(value.to_be_bytes()),
        (Value::Float(value), Type::Float4) => out.extend((*value as f32).to_be_bytes()),
        (Value::Float(value), _) => out.extend(value.to_be_bytes()),
        (Value::Numeric(_) | Value::BigNumeric(_), _) => numeric::write_binary(value.into(), out),
        (Value::Interval(interval), _) => out.extend(interval.to_bytes()),
        (Value::Bytes(stored), Type::Inet | Type::Cidr) => network::write_binary(stored, ty, out),
        (Value::Bytes(_), Type::Array(element)) => {
            let counted =
                |value: &Value, out: &mut Vec<u8>| Format::Binary.write_counted(value, *element, out, Locale::c());
            array::write_binary(value, *element, &counted, out);
        }
        (Value::Text(text), Type::Opaque(it)) => {
            opaque_binary::write(text, &it, out).expect("the type is writable, and the source has printed the text");
        }
        (Value::Text(text), _) => {
            out.extend((ty == Type::Jsonb).then_some(JSONB_VERSION));
            out.extend_from_slice(text.as_bytes());
        }
        (Value::Bytes(bytes), _) => out.extend_from_slice(bytes),
        (&Value::Date(days), _) if calendar::is_infinite_date(days) => out.extend(days.to_be_bytes()),
        (&Value::Timestamp(micros), _) if calendar::is_infinite_timestamp(micros) => out.extend(micros.to_be_bytes()),
        (Value::Date(days), _) => out.extend(days.saturating_sub(DAYS_TO_2000 as i32).to_be_bytes()),
        (Value::Timestamp(micros), _) => out.extend(micros.saturating_sub(MICROS_TO_2000).to_be_bytes()),
        (Value::Uuid(uuid), _) => out.extend(uuid),
    }
}
