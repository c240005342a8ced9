//! Exact decimal arithmetic, with PostgreSQL's result scales and its rounding (half away from zero).
//!
//! Work is done in 256 bits, which hold any product of two operands. Only a result that needs more than
//! 38 digits is an error. The four operations and the remainder take only finite operands.

use std::cmp::Ordering;

use arrow_buffer::i256;
use freshet_types::{Numeric, SqlError, SqlResult};

use crate::error::{division_by_zero, out_of_range};

const DIGITS_MAX: i32 = Numeric::PRECISION_MAX as i32;

/// A quotient gets at least this many significant digits.
const QUOTIENT_DIGITS_MIN: i32 = 16;

pub fn from_integer(value: i64) -> Numeric {
    Numeric { digits: value.into(), scale: 0 }
}

fn too_wide() -> SqlError {
    out_of_range("value overflows numeric format")
        .with_hint("A numeric holds 38 digits. Round the operands first, or cast them to float8.")
}

/// `10^exponent`, for an exponent of at most twice [`DIGITS_MAX`].
fn power(exponent: i32) -> i256 {
    match 10_i128.checked_pow(exponent.unsigned_abs()) {
        Some(power) => i256::from_i128(power),
        None => i256::from_i128(10).wrapping_pow(exponent.unsigned_abs()),
    }
}

/// The digits that `number` has at a scale no smaller than its own.
fn widen(number: Numeric, scale: u8) -> i256 {
    i256::from_i128(number.digits).wrapping_mul(power(i32::from(scale - number.scale)))
}

fn narrow(digits: i256, scale: i32) -> SqlResult<Numeric> {
    match digits.to_i128() {
        Some(digits) if digits.unsigned_abs() < 10_u128.pow(DIGITS_MAX as u32) && scale <= DIGITS_MAX => {
            Ok(Numeric { digits, scale: scale as u8 })
        }
        _ => Err(too_wide()),
    }
}

fn divide_rounding(dividend: i256, divisor: i256) -> i256 {
    let (quotient, remainder) = (dividend.wrapping_div(divisor), dividend.wrapping_rem(divisor).wrapping_abs());
    if remainder >= divisor.wrapping_abs().wrapping_sub(remainder) {
        quotient.wrapping_add(dividend.signum().wrapping_mul(divisor.signum()))
    } else {
        quotient
    }
}

pub fn compare(left: Numeric, right: Numeric) -> Ordering {
    let scale = left.scale.max(right.scale);
    widen(left, scale).cmp(&widen(right, scale))
}

pub fn negate(number: Numeric) -> Numeric {
    if number == Numeric::NAN { number } else { Numeric { digits: -number.digits, ..number } }
}

pub fn add(left: Numeric, right: Numeric) -> SqlResult<Numeric> {
    let scale = left.scale.max(right.scale);
    narrow(widen(left, scale).wrapping_add(widen(right, scale)), scale.into())
}

pub fn multiply(left: Numeric, right: Numeric) -> SqlResult<Numeric> {
    let digits = i256::from_i128(left.digits).wrapping_mul(i256::from_i128(right.digits));
    narrow(digits, i32::from(left.scale) + i32::from(right.scale))
}

pub fn divide(left: Numeric, right: Numeric) -> SqlResult<Numeric> {
    if right.digits == 0 {
        return Err(division_by_zero());
    }
    let ((left_weight, left_group), (right_weight, right_group)) = (leading_group(left), leading_group(right));
    let weight = left_weight - right_weight - i32::from(left_group <= right_group);
    let scale = (QUOTIENT_DIGITS_MIN - 4 * weight).max(left.scale.max(right.scale).into());
    if scale > DIGITS_MAX {
        return Err(too_wide());
    }
    let shift = power(scale - i32::from(left.scale) + i32::from(right.scale));
    let dividend = i256::from_i128(left.digits).checked_mul(shift).ok_or_else(too_wide)?;
    narrow(divide_rounding(dividend, i256::from_i128(right.digits)), scale)
}

/// The place and value of a number's first digit in base 10,000, which is how PostgreSQL sizes a quotient.
fn leading_group(number: Numeric) -> (i32, u128) {
    let magnitude = number.digits.unsigned_abs();
    let Some(log) = magnitude.checked_ilog10() else { return (0, 0) };
    let weight = (log as i32 - i32::from(number.scale)).div_euclid(4);
    let shift = 4 * weight + i32::from(number.scale);
    let power = 10_u128.pow(shift.unsigned_abs());
    (weight, if shift >= 0 { magnitude / power } else { magnitude * power })
}

pub fn modulo(left: Numeric, right: Numeric) -> SqlResult<Numeric> {
    let scale = left.scale.max(right.scale);
    narrow(widen(left, scale).checked_rem(widen(right, scale)).ok_or_else(division_by_zero)?, scale.into())
}

#[derive(Clone, Copy)]
pub enum Rounding {
    Nearest,
    TowardZero,
    Down,
    Up,
}

/// Rounds to `places` after the point, or before it if that is negative.
pub fn round(number: Numeric, places: i64, rounding: Rounding) -> SqlResult<Numeric> {
    if !number.is_finite() {
        return Ok(number);
    }
    if places > DIGITS_MAX.into() {
        return Err(too_wide());
    }
    // One place more than a number has rounds it to zero, as does any larger count.
    let places = places.max((i32::from(number.scale) - DIGITS_MAX - 1).into()) as i32;
    if places >= number.scale.into() {
        return narrow(widen(number, places as u8), places);
    }
    let (digits, unit) = (i256::from_i128(number.digits), power(i32::from(number.scale) - places));
    let (whole, rest) = (digits.wrapping_div(unit), digits.wrapping_rem(unit).signum());
    let rounded = match rounding {
        Rounding::Nearest => divide_rounding(digits, unit),
        Rounding::TowardZero => whole,
        Rounding::Down => whole.wrapping_add(rest.min(i256::ZERO)),
        Rounding::Up => whole.wrapping_add(rest.max(i256::ZERO)),
    };
    narrow(rounded.wrapping_mul(power(places.min(0))), places.max(0))
}

/// The number as a `numeric(precision, scale)`.
pub fn fit(number: Numeric, precision: u8, scale: u8) -> SqlResult<Numeric> {
    let rounded = if number.scale == scale { Ok(number) } else { round(number, scale.into(), Rounding::Nearest) };
    let fits =
        |number: &Numeric| number.digits.unsigned_abs() < 10_u128.pow(precision.into()) || *number == Numeric::NAN;
    rounded.ok().filter(fits).ok_or_else(|| {
        out_of_range("numeric field overflow").with_detail(format!(
            "A field with precision {precision}, scale {scale} must round to an absolute value less than 10^{}.",
            precision - scale
        ))
    })
}

/// Keeps `significant` digits of a float, less any trailing zeros. Digits past the 38th place are
/// dropped only if `rounded_later` says that the caller would drop them anyway.
pub fn from_float(value: f64, significant: usize, rounded_later: bool) -> SqlResult<Numeric> {
    if let Some(special) = Numeric::from_special(value) {
        return Ok(special);
    }
    let text = format!("{value:.*e}", significant - 1);
    let (mantissa, exponent) = text.split_once('e').expect("a finite float has an exponent");
    let mut digits: i128 = mantissa.replace('.', "").parse().expect("a mantissa is decimal digits");
    let mut scale = significant as i32 - 1 - exponent.parse::<i32>().expect("an exponent is a small integer");
    while scale > 0 && (digits % 10 == 0 || rounded_later && scale > DIGITS_MAX) {
        (digits, scale) = (digits / 10, scale - 1);
    }
    if scale < -DIGITS_MAX {
        return Err(too_wide());
    }
    narrow(i256::from_i128(digits).wrapping_mul(power(scale.min(0))), scale.max(0))
}

/// Goes through text, so that the result is rounded once.
pub fn to_float<F: std::str::FromStr<Err: std::fmt::Debug>>(number: Numeric) -> F {
    let text = number.to_special().map_or_else(|| format!("{}e-{}", number.digits, number.scale), |it| it.to_string());
    text.parse().expect("digits and an exponent make a float")
}
