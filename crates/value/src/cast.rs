//! Conversions between types, and when each may happen unasked.

use freshet_types::{Interval, Numeric, OidKind, SqlError, SqlResult, SqlState, Type, Value};

use crate::arithmetic::{check_float, fit_integer};
use crate::array::Array;
use crate::error::mistyped;
use crate::format::{
    Format, MICROS_PER_DAY, date_of, is_infinite_timestamp, midnight_of, parse_text, type_name, write_text,
};
use crate::known::Known;
use crate::locale::{Encoding, Locale};
use crate::network::Network;
use crate::numeric::{self, Rounding};
use crate::typing::{check_known, is_integer, is_string, rank, unbounded};

/// How plainly a conversion was asked for. Each level allows all that the ones before it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    /// As an operand or argument.
    Implicit,
    /// The same, for a value that is only compared. A date past all timestamps then stays past them.
    Comparison,
    /// Into a column.
    Assignment,
    /// By CAST or `::`.
    Explicit,
}

pub fn can_cast(from: Type, to: Type, coercion: Coercion) -> bool {
    let needed = match (from, to, rank(from), rank(to)) {
        _ if unbounded(from) == unbounded(to) || is_string(from) && is_string(to) => Coercion::Implicit,
        (_, _, Some((a, from)), Some((b, to))) if a == b && from < to => Coercion::Implicit,
        (_, _, Some((a, _)), Some((b, _))) if a == b => Coercion::Assignment,
        (Type::Oid(_) | Type::Int2 | Type::Int4 | Type::Int8, Type::Oid(_), ..) => Coercion::Implicit,
        (Type::Text | Type::Varchar(_), Type::Oid(OidKind::Class), ..) => Coercion::Implicit,
        (Type::Oid(_), Type::Int4 | Type::Int8, ..) => Coercion::Assignment,
        (Type::Json, Type::Jsonb, ..) | (Type::Jsonb, Type::Json, ..) => Coercion::Assignment,
        (Type::Opaque(it), ..) if it.has_own_cast => return false,
        (_, Type::Opaque(_), ..) if !crate::known::can_parse(to) => return false,
        (Type::Opaque(_), Type::Text, ..) if Known::of(from) == Some(Known::Name) => Coercion::Implicit,
        _ if is_string(from) && Known::of(to) == Some(Known::Name) => Coercion::Implicit,
        (Type::Citext(_), Type::Text | Type::Varchar(_), ..) => Coercion::Implicit,
        (Type::Array(from), Type::Array(to), ..) => return can_cast(*from, *to, coercion),
        (Type::Timestamp | Type::TimestampTz | Type::Interval, Type::Time, ..) => Coercion::Assignment,
        (Type::Time, Type::Interval, ..) => Coercion::Comparison,
        _ if is_text(to) => Coercion::Assignment,
        _ if is_text(from) => Coercion::Explicit,
        (Type::Bool, Type::Int4, ..) | (Type::Int4, Type::Bool, ..) => Coercion::Explicit,
        _ => return false,
    };
    coercion >= needed
}

fn is_text(ty: Type) -> bool {
    is_string(ty) || matches!(ty, Type::Citext(_))
}

/// Whether every value of `from` is, as it stands, the same value of `to`.
pub fn changes_nothing(from: Type, to: Type) -> bool {
    use Type::*;
    from == to
        || unbounded(from) == to
        || matches!((from, to), (Int2, Int4 | Int8) | (Int4, Int8) | (Float4, Float8) | (Oid(_), Oid(_) | Int8))
        || matches!((from, to), (Varchar(_), Text) | (Text, Varchar(None)) | (Cidr, Inet))
}

pub fn cannot_cast(from: Type, to: Type) -> SqlError {
    if let Err(refusal) = check_known([from, to]) {
        return match is_text(to) {
            true => {
                refusal.with_hint("Its cast is a function of its own. concat(value) gives the text that is printed.")
            }
            false => refusal,
        };
    }
    let (from, to) = (type_name(unbounded(from)), type_name(unbounded(to)));
    SqlError::new(SqlState::CANNOT_COERCE, format!("cannot cast type {from} to {to}"))
}

/// Fits a parameter's value to the length, or the precision and scale, that it has from a domain.
pub fn bounded(value: Value, ty: Type, locale: &Locale) -> SqlResult<Value> {
    if unbounded(ty) == ty { Ok(value) } else { cast(value, unbounded(ty), ty, Coercion::Assignment, locale) }
}

/// Converts `value`, and fits it to the length, or the precision and scale, of `to`.
pub fn cast(value: Value, from: Type, to: Type, coercion: Coercion, locale: &Locale) -> SqlResult<Value> {
    if !can_cast(from, to, coercion) {
        return Err(cannot_cast(from, to));
    }
    if let (&Value::Date(1..), Type::Timestamp | Type::TimestampTz, Coercion::Comparison) = (&value, to, coercion) {
        // As in `date_cmp_timestamp_internal`, only infinity is later.
        return match convert(value, from, to, locale) {
            Err(error) if error.state.code() == "22008" => Ok(Value::Timestamp(i64::MAX - 1)),
            outcome => outcome,
        };
    }
    match (convert(value, from, to, locale)?, to) {
        (number @ (Value::Numeric(_) | Value::BigNumeric(_)), Type::Numeric(Some((precision, scale)))) => {
            numeric::fit((&number).into(), precision, scale)
        }
        (Value::Text(text), Type::Varchar(Some(length)) | Type::Char(Some(length))) => {
            let is_fitted = text.len() > length as usize || matches!(to, Type::Char(_));
            if locale.conventions.encoding == Encoding::SqlAscii && is_fitted && !text.is_ascii() {
                return Err(Encoding::refusal("a change of the length"));
            }
            fit_text(text, length as usize, to, coercion).map(Value::Text)
        }
        (value, _) => Ok(value),
    }
}

fn convert(value: Value, from: Type, to: Type, locale: &Locale) -> SqlResult<Value> {
    Ok(match (value, to) {
        (Value::Null, _) => Value::Null,
        (value, _) if unbounded(from) == unbounded(to) => value,
        (value, Type::Array(to)) if let Type::Array(from) = from => {
            Array::decode(&value)?.map(|element| convert(element, *from, *to, locale))?
        }
        (value, _) if matches!(from, Type::Opaque(_)) => Value::Text(output(&value, from, locale)?),
        (Value::Bytes(stored), _) if matches!(from, Type::Inet | Type::Cidr) => {
            let network = Network::decode(&stored).ok_or_else(mistyped)?;
            match to {
                Type::Inet => Value::Bytes(stored),
                Type::Cidr => network.masked().to_value(),
                // Unlike what is printed, this always shows the bits.
                _ => Value::Text(network.to_string()),
            }
        }
        (Value::Text(mut text), _) if is_text(to) => {
            if matches!(from, Type::Char(_)) {
                text.truncate(text.trim_end_matches(' ').len());
            }
            Value::Text(text)
        }
        (Value::Text(text), _) => parse_text(&text, to, locale)?,
        (Value::Bool(value), _) if is_text(to) => Value::Text(value.to_string()),
        (value, _) if is_text(to) => Value::Text(output(&value, from, locale)?),

        (Value::Int(value), Type::Oid(_)) => crate::format::oid::from_integer(value)
            .ok_or_else(|| SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "OID out of range").certain())?,
        (Value::Int(oid), Type::Int4) if matches!(from, Type::Oid(_)) => Value::Int((oid as i32).into()),
        (Value::Bool(value), Type::Int4) => Value::Int(value.into()),
        (Value::Int(value), Type::Bool) => Value::Bool(value != 0),
        (value, _) if is_integer(to) => Value::Int(fit_integer(to_integer(&value)?, to)?),

        (Value::Int(value), Type::Float4) => Value::Float((value as f32).into()),
        (Value::Int(value), Type::Float8) => Value::Float(value as f64),
        // Through text, so that the result is rounded once.
        (number @ (Value::Numeric(_) | Value::BigNumeric(_)), Type::Float4 | Type::Float8) => {
            parse_text(&output(&number, from, locale)?, to, locale)?
        }
        (Value::Float(value), Type::Float4) => {
            Value::Float(check_float((value as f32).into(), value.is_infinite(), value == 0.0)?)
        }
        (value @ Value::Float(_), Type::Float8) => value,

        (Value::Int(value), Type::Numeric(_)) => numeric::from_integer(value),
        (Value::Float(value), Type::Numeric(_)) => {
            let significant = if from == Type::Float4 { f32::DIGITS } else { f64::DIGITS };
            numeric::from_float(value, significant as usize)?
        }

        (Value::Int(micros), Type::Interval) => Value::Interval(Interval { micros, ..Interval::default() }),
        (Value::Interval(interval), Type::Time) => Value::Int(crate::interval::add_to_time(0, interval)?),
        (Value::Date(days), _) => from_local(midnight_of(days)?, to, locale)?,
        (Value::Timestamp(instant), _) if from == Type::TimestampTz => {
            from_local(locale.zone.to_local(instant)?, to, locale)?
        }
        (Value::Timestamp(local), _) => from_local(local, to, locale)?,
        _ => return Err(mistyped()),
    })
}

/// A date and time on the session's clock, as a value of the type `to`.
fn from_local(local: i64, to: Type, locale: &Locale) -> SqlResult<Value> {
    Ok(match to {
        Type::Date => Value::Date(date_of(local)),
        Type::Time if is_infinite_timestamp(local) => Value::Null,
        Type::Time => Value::Int(local.rem_euclid(MICROS_PER_DAY)),
        Type::TimestampTz => Value::Timestamp(locale.zone.to_utc(local)?),
        _ => Value::Timestamp(local),
    })
}

/// What a client would be sent for `value`, which is not NULL.
pub fn output(value: &Value, ty: Type, locale: &Locale) -> SqlResult<String> {
    Format::Text.check_writable(ty, locale)?;
    let mut bytes = Vec::new();
    write_text(value, ty, &mut bytes, locale);
    crate::error::check_length(bytes.len())?;
    String::from_utf8(bytes).map_err(|_| mistyped())
}

/// A float's tie goes to the even neighbour, and a numeric's away from zero. `None` is an overflow.
fn to_integer(value: &Value) -> SqlResult<Option<i64>> {
    const LIMIT: f64 = -(i64::MIN as f64);
    Ok(match *value {
        Value::Int(value) => Some(value),
        Value::Float(value) => Some(value.round_ties_even()).filter(|v| (-LIMIT..LIMIT).contains(v)).map(|v| v as i64),
        Value::Numeric(number) if !number.is_finite() => {
            return Err(SqlError::unsupported("converting NaN or infinity to an integer"));
        }
        Value::Numeric(_) | Value::BigNumeric(_) => match numeric::round(value.into(), 0, Rounding::Nearest)? {
            Value::Numeric(Numeric { digits, .. }) => digits.try_into().ok(),
            _ => None,
        },
        _ => return Err(mistyped()),
    })
}

/// Only an explicit cast may cut off anything but spaces.
fn fit_text(mut text: String, length: usize, ty: Type, coercion: Coercion) -> SqlResult<String> {
    if text.len() > length
        && let Some((end, _)) = text.char_indices().nth(length)
    {
        if coercion != Coercion::Explicit && text[end..].bytes().any(|byte| byte != b' ') {
            let message = format!("value too long for type {}", type_name(ty));
            return Err(SqlError::new(SqlState::STRING_DATA_RIGHT_TRUNCATION, message).certain());
        }
        text.truncate(end);
    } else if matches!(ty, Type::Char(_)) {
        text.push_str(&" ".repeat(length - text.chars().count()));
    }
    Ok(text)
}
