//! The text form of every type.

use std::num::IntErrorKind;

use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};
use serde::de::IgnoredAny;

use super::{array, float, interval, invalid_text, network, numeric, opaque, time, time_of_day, type_name};
use crate::jsonb::{self, Jsonb};
use crate::known;
use crate::locale::Locale;

/// Bytes from a client as text, which holds no zero byte.
pub fn utf8(bytes: &[u8]) -> SqlResult<&str> {
    let bad = match str::from_utf8(bytes) {
        Ok(text) if !bytes.contains(&0) => return Ok(text),
        Ok(_) => 0,
        Err(error) => bytes[error.valid_up_to()],
    };
    let message = format!("invalid byte sequence for encoding \"UTF8\": 0x{bad:02x}");
    Err(SqlError::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message).certain())
}

/// Reads a value as a client writes it. The error is certain, unless PostgreSQL may read the text.
pub fn parse_text(text: &str, ty: Type, locale: &Locale) -> SqlResult<Value> {
    parse_known_form(text, ty, locale).map_err(|error| match () {
        () if super::rare_spellings::may_be_valid(text, ty, &error) => error.in_doubt(),
        // Any other is a refusal, or a limit of our own.
        () if error.state.code().starts_with("22") => error.certain(),
        () => error,
    })
}

fn parse_known_form(text: &str, ty: Type, locale: &Locale) -> SqlResult<Value> {
    let refuse_later_form = |error| match locale.conventions.major_version >= 16 && is_later_form_of_number(text) {
        true => SqlError::unsupported("a number with underscores, or one that is not decimal"),
        false => error,
    };
    Ok(match ty {
        Type::Bool => Value::Bool(parse_bool(text).ok_or_else(|| invalid_text(text, ty))?),
        Type::Int2 | Type::Int4 | Type::Int8 => Value::Int(parse_integer(text, ty).map_err(refuse_later_form)?),
        Type::Float4 | Type::Float8 => Value::Float(float::parse(text, ty)?),
        Type::Numeric(_) => numeric::parse(text).map_err(refuse_later_form)?,
        Type::Text | Type::Varchar(_) | Type::Char(_) | Type::Citext(_) => Value::Text(text.to_owned()),
        Type::Bytea => match locale.conventions.encoding.bytes(text, "a cast to bytea")? {
            bytes if bytes.len() == text.len() => Value::Bytes(parse_bytea(text)?),
            bytes => {
                let escaped =
                    |&byte: &u8| if byte.is_ascii() { char::from(byte).into() } else { format!("\\{byte:o}") };
                Value::Bytes(parse_bytea(&bytes.iter().map(escaped).collect::<String>())?)
            }
        },
        Type::Date => Value::Date(as_written_or_respelled(text, locale, time::parse_date)?),
        Type::Timestamp | Type::TimestampTz => Value::Timestamp(as_written_or_respelled(text, locale, |text| {
            time::parse_timestamp(text, ty, &locale.zone)
        })?),
        Type::Uuid => Value::Uuid(parse_uuid(text).ok_or_else(|| invalid_text(text, ty))?),
        Type::Json => jsonb::from_str::<IgnoredAny>(text).map(|_| Value::Text(text.to_owned()))?,
        Type::Jsonb => Jsonb::parse(text)?.in_order_of(locale.conventions.encoding)?.to_value(),
        Type::Oid(_) => super::oid::parse(text, ty)?,
        Type::Time => Value::Int(time_of_day::parse(text)?),
        Type::Interval => {
            let value = Value::Interval(interval::parse(text, locale.conventions.major_version)?);
            locale.check_interval(&value).map(|()| value)?
        }
        Type::Inet | Type::Cidr => network::parse(text, ty)?,
        Type::Enum(it) => {
            let message = || format!("invalid input value for enum {}: \"{text}\"", it.name.spelled);
            let oid = it.labels.iter().find(|(_, label)| label == text).map(|&(oid, _)| Value::Int(oid.into()));
            oid.ok_or_else(|| SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message()))?
        }
        Type::Array(element) => array::parse(text, &|text| parse_text(text, *element, locale))?,
        Type::Opaque(_) => known::parse(text, ty, locale)?,
    })
}

/// Reads what a PostgreSQL server has printed. Text that is stored as it is needs no checking, and gets none.
pub fn parse_printed(text: &str, ty: Type) -> SqlResult<Value> {
    match ty {
        _ if ty.is_stored_as_text() => Ok(Value::Text(text.to_owned())),
        Type::Array(element) => array::parse(text, &|text| parse_printed(text, *element)),
        _ => parse_text(text, ty, Locale::c()),
    }
}

/// The value must not be NULL.
pub fn write_text(value: &Value, ty: Type, out: &mut Vec<u8>, locale: &Locale) {
    match value {
        Value::Null => panic!("NULL has no text form"),
        Value::Int(micros) if ty == Type::Time => time_of_day::write_clock(*micros as u64, out),
        Value::Int(oid) if let Type::Enum(ty) = ty => {
            let label = ty.labels.iter().find(|label| i64::from(label.0) == *oid);
            out.extend(label.expect("a label is in the catalog before any row has it").1.bytes());
        }
        Value::Text(text) if let Type::Opaque(ty) = ty => opaque::write(text, &ty, &locale.zone, out),
        Value::Bytes(stored) if matches!(ty, Type::Inet | Type::Cidr) => network::write(stored, ty, out),
        Value::Bytes(_) if let Type::Array(element) = ty => {
            array::write(value, &|value, out| write_text(value, *element, out, locale), out);
        }
        Value::Interval(value)
            if locale.conventions.has_iso_intervals && (value.is_finite() || !locale.has_infinite_intervals()) =>
        {
            interval::write_iso(*value, out);
        }
        Value::Interval(value) => interval::write(*value, locale.has_infinite_intervals(), out),
        Value::Bool(value) => out.push(if *value { b't' } else { b'f' }),
        Value::Int(value) => out.extend_from_slice(itoa::Buffer::new().format(*value).as_bytes()),
        Value::Float(value) if let Some(extra) = locale.conventions.rounds_floats.filter(|_| value.is_finite()) => {
            float::write_rounded(*value, ty, extra, out);
        }
        Value::Float(value) => float::write(*value, ty, out),
        Value::Numeric(value) => numeric::write(*value, out),
        Value::Text(text) | Value::BigNumeric(text) => out.extend_from_slice(text.as_bytes()),
        Value::Bytes(bytes) if locale.escapes_bytea => write_escaped(bytes, out),
        Value::Bytes(bytes) => {
            out.extend(b"\\x");
            write_hex(bytes, out);
        }
        Value::Date(days) => time::write_date(*days, out),
        Value::Timestamp(micros) => {
            time::write_timestamp(*micros, (ty == Type::TimestampTz).then_some(&locale.zone), out)
        }
        Value::Uuid(uuid) => {
            for group in [0..4, 4..6, 6..8, 8..10, 10..16] {
                out.extend((group.start > 0).then_some(b'-'));
                write_hex(&uuid[group], out);
            }
        }
    }
}

/// Any prefix of one of the words will do, if it is no prefix of another.
fn parse_bool(text: &str) -> Option<bool> {
    const WORDS: [[&str; 4]; 2] = [["false", "no", "off", "0"], ["true", "yes", "on", "1"]];
    let text = text.trim_ascii().to_ascii_lowercase();
    let [falsy, truthy] = WORDS.map(|words| words.iter().any(|word| word.starts_with(&text)));
    (falsy != truthy).then_some(truthy)
}

/// Whether the text looks like `1_000` or `0x1F`, which PostgreSQL reads from version 16 on.
fn is_later_form_of_number(text: &str) -> bool {
    let digits = text.trim_ascii().trim_start_matches(['+', '-']);
    matches!(digits.as_bytes(), [b'0', b'x' | b'X' | b'o' | b'O' | b'b' | b'B', _, ..])
        || digits.contains('_') && digits.replace('_', "").parse::<f64>().is_ok()
}

fn parse_integer(text: &str, ty: Type) -> SqlResult<i64> {
    let fits = |value| match ty {
        Type::Int2 => i16::try_from(value).is_ok(),
        Type::Int4 => i32::try_from(value).is_ok(),
        _ => true,
    };
    match text.trim_ascii().parse::<i64>() {
        Ok(value) if fits(value) => Ok(value),
        Err(error) if !matches!(error.kind(), IntErrorKind::PosOverflow | IntErrorKind::NegOverflow) => {
            Err(invalid_text(text, ty))
        }
        _ => {
            let message = format!("value \"{text}\" is out of range for type {}", type_name(ty));
            Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message))
        }
    }
}

fn parse_bytea(text: &str) -> SqlResult<Vec<u8>> {
    let mut bytes = Vec::with_capacity(text.len() / 2);
    if let Some(hex) = text.strip_prefix("\\x") {
        let mut rest = hex.as_bytes().trim_ascii();
        while !rest.is_empty() {
            let byte = take_hex_pair(&mut rest);
            bytes.push(
                byte.ok_or_else(|| SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "invalid hexadecimal data"))?,
            );
            rest = rest.trim_ascii_start();
        }
        return Ok(bytes);
    }
    let mut rest = text.as_bytes();
    loop {
        let (byte, after) = match rest {
            [] => return Ok(bytes),
            [b'\\', b'\\', after @ ..] => (b'\\', after),
            [b'\\', high @ b'0'..=b'3', middle @ b'0'..=b'7', low @ b'0'..=b'7', after @ ..] => {
                ((high - b'0') << 6 | (middle - b'0') << 3 | (low - b'0'), after)
            }
            [b'\\', ..] => return Err(invalid_text(text, Type::Bytea)),
            [byte, after @ ..] => (*byte, after),
        };
        bytes.push(byte);
        rest = after;
    }
}

/// A hyphen may follow any group of four digits but the last, and braces may surround it all.
fn parse_uuid(text: &str) -> Option<[u8; 16]> {
    let mut rest = text.strip_prefix('{').and_then(|text| text.strip_suffix('}')).unwrap_or(text).as_bytes();
    let mut uuid = [0; 16];
    for (index, byte) in uuid.iter_mut().enumerate() {
        if index > 0 && index % 2 == 0 {
            rest = rest.strip_prefix(b"-").unwrap_or(rest);
        }
        *byte = take_hex_pair(&mut rest)?;
    }
    rest.is_empty().then_some(uuid)
}

fn take_hex_pair(rest: &mut &[u8]) -> Option<u8> {
    let (&[high, low], after) = rest.split_first_chunk()?;
    *rest = after;
    Some((char::from(high).to_digit(16)? << 4 | char::from(low).to_digit(16)?) as u8)
}

fn write_escaped(bytes: &[u8], out: &mut Vec<u8>) {
    for &byte in bytes {
        match byte {
            b'\\' => out.extend(br"\\"),
            b' '..=b'~' => out.push(byte),
            _ => super::put(out, format_args!("\\{byte:03o}")),
        }
    }
}

fn write_hex(bytes: &[u8], out: &mut Vec<u8>) {
    const DIGITS: &[u8; 16] = b"0123456789abcdef";
    out.extend(bytes.iter().flat_map(|byte| [DIGITS[usize::from(byte >> 4)], DIGITS[usize::from(byte & 15)]]));
}

fn as_written_or_respelled<T>(text: &str, locale: &Locale, parse: impl Fn(&str) -> SqlResult<T>) -> SqlResult<T> {
    parse(text).or_else(|error| {
        super::spelled_dates::in_iso(text, locale.conventions).and_then(|iso| parse(&iso).ok()).ok_or(error)
    })
}
