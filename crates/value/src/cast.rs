//! Conversions between types, and when each may happen unasked.

use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};

use crate::arithmetic::{check_float, fit_integer};
use crate::error::mistyped;
use crate::format::{date_of, midnight_of, parse_text, type_name, write_text};
use crate::locale::Locale;
use crate::numeric::{self, Rounding};
use crate::typing::{is_integer, is_string, rank, unbounded};

/// How plainly a conversion was asked for. Each level allows all that the ones before it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    /// As an operand or argument.
    Implicit,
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
        (Type::Json, Type::Jsonb, ..) | (Type::Jsonb, Type::Json, ..) => Coercion::Assignment,
        _ if is_string(to) => Coercion::Assignment,
        _ if is_string(from) => Coercion::Explicit,
        (Type::Bool, Type::Int4, ..) | (Type::Int4, Type::Bool, ..) => Coercion::Explicit,
        _ => return false,
    };
    coercion >= needed
}

/// Whether every value of `from` is, as it stands, the same value of `to`.
pub fn changes_nothing(from: Type, to: Type) -> bool {
    use Type::*;
    from == to
        || unbounded(from) == to
        || matches!((from, to), (Int2, Int4 | Int8) | (Int4, Int8) | (Float4, Float8))
        || matches!((from, to), (Varchar(_), Text) | (Text, Varchar(None)))
}

pub fn cannot_cast(from: Type, to: Type) -> SqlError {
    let (from, to) = (type_name(unbounded(from)), type_name(unbounded(to)));
    SqlError::new(SqlState::CANNOT_COERCE, format!("cannot cast type {from} to {to}"))
}

/// Converts `value`, and fits it to the length, or the precision and scale, of `to`.
pub fn cast(value: Value, from: Type, to: Type, coercion: Coercion, locale: &Locale) -> SqlResult<Value> {
    if !can_cast(from, to, coercion) {
        return Err(cannot_cast(from, to));
    }
    match (convert(value, from, to, locale)?, to) {
        (Value::Numeric(number), Type::Numeric(Some((precision, scale)))) => {
            numeric::fit(number, precision, scale).map(Value::Numeric)
        }
        (Value::Text(text), Type::Varchar(Some(length)) | Type::Char(Some(length))) => {
            fit_text(text, length as usize, to, coercion).map(Value::Text)
        }
        (value, _) => Ok(value),
    }
}

fn convert(value: Value, from: Type, to: Type, locale: &Locale) -> SqlResult<Value> {
    Ok(match (value, to) {
        (Value::Null, _) => Value::Null,
        (value, _) if unbounded(from) == unbounded(to) => value,
        (Value::Text(mut text), _) if is_string(to) => {
            if matches!(from, Type::Char(_)) {
                text.truncate(text.trim_end_matches(' ').len());
            }
            Value::Text(text)
        }
        (Value::Text(text), _) => parse_text(&text, to, locale)?,
        (Value::Bool(value), _) if is_string(to) => Value::Text(value.to_string()),
        (value, _) if is_string(to) => Value::Text(output(&value, from, locale)?),

        (Value::Bool(value), Type::Int4) => Value::Int(value.into()),
        (Value::Int(value), Type::Bool) => Value::Bool(value != 0),
        (value, _) if is_integer(to) => Value::Int(fit_integer(to_integer(&value)?, to)?),

        (Value::Int(value), Type::Float4) => Value::Float((value as f32).into()),
        (Value::Int(value), Type::Float8) => Value::Float(value as f64),
        (Value::Numeric(number), Type::Float4) => Value::Float(numeric::to_float::<f32>(number).into()),
        (Value::Numeric(number), Type::Float8) => Value::Float(numeric::to_float(number)),
        (Value::Float(value), Type::Float4) => {
            Value::Float(check_float((value as f32).into(), value.is_infinite(), value == 0.0)?)
        }
        (value @ Value::Float(_), Type::Float8) => value,

        (Value::Int(value), Type::Numeric(_)) => Value::Numeric(numeric::from_integer(value)),
        (Value::Float(value), Type::Numeric(bounds)) => {
            let significant = if from == Type::Float4 { f32::DIGITS } else { f64::DIGITS };
            Value::Numeric(numeric::from_float(value, significant as usize, bounds.is_some())?)
        }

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
        Type::TimestampTz => Value::Timestamp(locale.zone.to_utc(local)?),
        _ => Value::Timestamp(local),
    })
}

/// What a client would be sent for `value`, which is not NULL.
pub fn output(value: &Value, ty: Type, locale: &Locale) -> SqlResult<String> {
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
        Value::Numeric(number) => numeric::round(number, 0, Rounding::Nearest)?.digits.try_into().ok(),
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
            return Err(SqlError::new(SqlState::STRING_DATA_RIGHT_TRUNCATION, message));
        }
        text.truncate(end);
    } else if matches!(ty, Type::Char(_)) {
        text.push_str(&" ".repeat(length - text.chars().count()));
    }
    Ok(text)
}
