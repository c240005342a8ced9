//! Floats as text: the shortest digits that read back the same, laid out as C's `%g` would.

use std::fmt::{Display, LowerExp};

use freshet_types::{SqlError, SqlResult, SqlState, Type};

use super::{invalid_text, put, type_name};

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
        _ if ty == Type::Float4 => write_finite(value as f32, f32::DIGITS, out),
        _ => write_finite(value, f64::DIGITS, out),
    }
}

fn write_finite(value: impl Display + LowerExp, plain_digits_max: u32, out: &mut Vec<u8>) {
    let scientific = format!("{value:e}");
    let (mantissa, exponent) = scientific.split_once('e').expect("a finite float has an exponent");
    let exponent: i32 = exponent.parse().expect("an exponent is a number");
    if (-4..plain_digits_max as i32).contains(&exponent) {
        put(out, format_args!("{value}"));
    } else {
        put(out, format_args!("{mantissa}e{exponent:+03}"));
    }
}
