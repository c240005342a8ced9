//! Floats as text: the shortest digits that read back the same, laid out as C's `%g` would.

use std::fmt::{Display, LowerExp};
use std::str::FromStr;

use freshet_types::{SqlError, SqlResult, SqlState, Type};

use super::{invalid_text, put, type_name};

#[derive(Clone, Copy)]
struct Shape {
    bits: u32,
    /// A number with more digits before its point is written with an exponent.
    plain_digits: i32,
}

const REAL: Shape = Shape { bits: f32::MANTISSA_DIGITS, plain_digits: 6 };
const DOUBLE: Shape = Shape { bits: f64::MANTISSA_DIGITS, plain_digits: 15 };

pub fn parse(text: &str, ty: Type) -> SqlResult<f64> {
    let number = text.trim_ascii();
    let value = if ty == Type::Float4 { number.parse::<f32>().map(f64::from) } else { number.parse::<f64>() };
    let value = value.map_err(|_| invalid_text(text, ty))?;
    let mut mantissa = number.bytes().take_while(|byte| !matches!(byte, b'e' | b'E'));
    if (value == 0.0 || value.is_infinite()) && mantissa.any(|byte| matches!(byte, b'1'..=b'9')) {
        let message = format!("\"{text}\" is out of range for type {}", type_name(ty));
        return Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message));
    }
    Ok(value)
}

pub fn write(value: f64, ty: Type, out: &mut Vec<u8>) {
    match value {
        _ if value.is_nan() => out.extend(b"NaN"),
        f64::INFINITY => out.extend(b"Infinity"),
        f64::NEG_INFINITY => out.extend(b"-Infinity"),
        _ if ty == Type::Float4 && (1e-4..1e6).contains(&value.abs()) => write_plain(value as f32, out),
        _ if ty != Type::Float4 && (1e-4..1e15).contains(&value.abs()) => write_plain(value, out),
        _ if ty == Type::Float4 => write_finite(value as f32, REAL, out),
        _ => write_finite(value, DOUBLE, out),
    }
}

/// Writes a finite number as `float8out` does while `extra_float_digits` is not above zero: by `%.*g`.
pub fn write_rounded(value: f64, ty: Type, extra_digits: i8, out: &mut Vec<u8>) {
    let digits = (if ty == Type::Float4 { REAL } else { DOUBLE }.plain_digits + i32::from(extra_digits)).max(1);
    let scientific = format!("{value:.places$e}", places = digits as usize - 1);
    let (mantissa, exponent) = split(&scientific);
    fn trimmed(number: &str) -> &str {
        if number.contains('.') { number.trim_end_matches('0').trim_end_matches('.') } else { number }
    }
    match (-4..digits).contains(&exponent) {
        true => out.extend(trimmed(&format!("{value:.places$}", places = (digits - 1 - exponent) as usize)).bytes()),
        false => put(out, format_args!("{}e{exponent:+03}", trimmed(mantissa))),
    }
}

/// Writes a number that needs no exponent. PostgreSQL uses Ryu too, and departs from it only for larger numbers.
fn write_plain(value: impl ryu::Float, out: &mut Vec<u8>) {
    let mut buffer = ryu::Buffer::new();
    let text = buffer.format_finite(value);
    out.extend_from_slice(text.strip_suffix(".0").unwrap_or(text).as_bytes());
}

fn write_finite<F: Display + LowerExp + FromStr + PartialEq>(value: F, shape: Shape, out: &mut Vec<u8>) {
    let shortest = format!("{value:e}");
    let (mantissa, exponent) = split(&shortest);
    let places = mantissa.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    if (-4..shape.plain_digits).contains(&exponent) {
        let places = (places as i32 - exponent).max(0) as usize;
        return put(out, format_args!("{value:.places$}"));
    }
    // Rust breaks a tie between two shortest forms upwards, and PostgreSQL to even, as a precision does.
    let rounded = |places: usize| format!("{value:.places$e}");
    let reads_back = |text: &String| text.parse().is_ok_and(|read: F| read == value);
    let mut forms = std::iter::once(Some(rounded(places)).filter(reads_back).unwrap_or(shortest))
        .chain((places + 1..).map(rounded));
    let form = forms.find(|form| !is_halfway(form, shape)).expect("the exact digits are not halfway");
    let (mantissa, exponent) = split(&form);
    put(out, format_args!("{mantissa}e{exponent:+03}"));
}

fn split(scientific: &str) -> (&str, i32) {
    let (mantissa, exponent) = scientific.split_once('e').expect("a finite float has an exponent");
    (mantissa, exponent.parse().expect("an exponent is a number"))
}

/// Whether a whole number lies just between two floats, as it does if it needs exactly one bit more
/// than they have. It reads back by the luck of rounding to even, which PostgreSQL does not rely on.
fn is_halfway(scientific: &str, shape: Shape) -> bool {
    let (mantissa, exponent) = split(scientific);
    let digits = mantissa.replace(['-', '.'], "");
    let fives = u32::try_from(exponent + 1 - digits.len() as i32).ok().and_then(|zeros| 5u128.checked_pow(zeros));
    let bits = fives.zip(digits.parse().ok()).and_then(|(fives, digits)| fives.checked_mul(digits));
    bits.is_some_and(|bits| bits.leading_zeros() + bits.trailing_zeros() + shape.bits + 1 == u128::BITS)
}
