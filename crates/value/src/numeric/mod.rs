//! Exact decimal arithmetic, with PostgreSQL's result scales and its rounding (half away from zero).
//!
//! A value is a [`Numeric`] whenever it fits one, and only otherwise a [`Value::BigNumeric`]. Each operation is tried
//! in 128 bits, and done again in [`big`] numbers if that overflows.

mod big;
pub mod powers;
#[cfg(test)]
mod tests;

use std::cmp::Ordering;

use freshet_types::row::Field;
use freshet_types::{Numeric, SqlError, SqlResult, Type, Value, key};

use self::big::Big;
use crate::error::{division_by_zero, mistyped, out_of_range};

pub const NUMERIC: Type = Type::Numeric(None);

/// PostgreSQL's limits on the digits before and after the point.
const WHOLE_DIGITS_MAX: i64 = 131_072;
const SCALE_MAX: i64 = 16_383;
/// A quotient gets at least this many significant digits, within this many places.
const QUOTIENT_DIGITS_MIN: i64 = 16;
const QUOTIENT_SCALE_MAX: i64 = 1000;

const POWERS: [i128; Numeric::PRECISION_MAX as usize + 1] = {
    let (mut powers, mut exponent) = ([1; _], 1);
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rounding {
    Nearest,
    TowardZero,
    Down,
    Up,
}

impl Rounding {
    /// Whether a quotient that was cut toward zero, and left a remainder, must move away from zero.
    fn goes_outward(self, is_negative: bool, is_half_or_more: bool) -> bool {
        match self {
            Rounding::Nearest => is_half_or_more,
            Rounding::TowardZero => false,
            Rounding::Down => is_negative,
            Rounding::Up => !is_negative,
        }
    }
}

pub fn from_integer(value: i64) -> Value {
    Value::Numeric(Numeric { digits: value.into(), scale: 0 })
}

/// The number `digits * 10^exponent`, cut or padded to `scale` places. The digits are in ASCII.
pub fn from_digits(is_negative: bool, digits: &[u8], exponent: i64, scale: i64) -> SqlResult<Value> {
    let digits = &digits[digits.iter().take_while(|&&digit| digit == b'0').count()..];
    let count = if digits.is_empty() { 0 } else { (digits.len() as i64 + exponent + scale).max(0) };
    if count - scale > WHOLE_DIGITS_MAX || scale > SCALE_MAX {
        return Err(overflow());
    }
    let padded = digits.iter().copied().chain(std::iter::repeat(b'0')).take(count as usize);
    if count.max(scale) <= Numeric::PRECISION_MAX.into() {
        let magnitude = padded.fold(0, |sum: i128, digit| sum * 10 + i128::from(digit - b'0'));
        return Ok(Value::Numeric(Numeric {
            digits: if is_negative { -magnitude } else { magnitude },
            scale: scale as u8,
        }));
    }
    let mut text = String::from(if is_negative && count > 0 { "-" } else { "" });
    text.extend(std::iter::repeat_n(b'0', (scale + 1 - count).max(0) as usize).chain(padded).map(char::from));
    if scale > 0 {
        text.insert(text.len() - scale as usize, '.');
    }
    Ok(Value::BigNumeric(text))
}

fn overflow() -> SqlError {
    out_of_range("value overflows numeric format")
}

/// The same value as a float, if it is NaN or infinite.
#[inline(always)]
pub fn special(number: Field<'_>) -> Option<f64> {
    match number {
        Field::Numeric(number) if !number.is_finite() => number.to_special(),
        _ => None,
    }
}

/// -1, 0 or 1. NaN counts as positive.
pub fn signum(number: Field<'_>) -> i64 {
    match number {
        Field::Numeric(number) => number.digits.signum() as i64,
        Field::BigNumeric([b'-', ..]) => -1,
        Field::BigNumeric(text) => text.iter().any(|digit| matches!(digit, b'1'..=b'9')).into(),
        _ => 0,
    }
}

/// How many places it shows.
pub fn scale(number: Field<'_>) -> i64 {
    match number {
        Field::Numeric(number) => number.scale.into(),
        Field::BigNumeric(text) => text.iter().rev().position(|&byte| byte == b'.').unwrap_or(0) as i64,
        _ => 0,
    }
}

#[inline(always)]
fn small(digits: i128, scale: i64) -> Option<Numeric> {
    let number = Numeric { digits, scale: scale as u8 };
    (number.is_finite() && scale <= Numeric::PRECISION_MAX.into()).then_some(number)
}

/// Checking a product of 128 bits is slow, and one of two 64-bit numbers needs no check.
#[inline(always)]
fn product(left: i128, right: i128) -> Option<i128> {
    match (i64::try_from(left), i64::try_from(right)) {
        (Ok(left), Ok(right)) => Some(i128::from(left) * i128::from(right)),
        _ => left.checked_mul(right),
    }
}

/// `digits * 10^places`.
#[inline(always)]
fn shifted(digits: i128, places: i64) -> Option<i128> {
    if places == 0 { Some(digits) } else { product(digits, *POWERS.get(usize::try_from(places).ok()?)?) }
}

/// The digits of both at the larger of their scales, and that scale.
#[inline(always)]
fn aligned(left: Numeric, right: Numeric) -> Option<(i128, i128, i64)> {
    let scale = left.scale.max(right.scale);
    let digits = |number: Numeric| shifted(number.digits, (scale - number.scale).into());
    Some((digits(left)?, digits(right)?, scale.into()))
}

fn quotient(dividend: i128, divisor: i128, rounding: Rounding) -> i128 {
    let (whole, rest) = (dividend / divisor, (dividend % divisor).unsigned_abs());
    let sign = dividend.signum() * divisor.signum();
    let goes_outward = rest > 0 && rounding.goes_outward(sign < 0, rest >= divisor.unsigned_abs() - rest);
    if goes_outward { whole + sign } else { whole }
}

/// Both operands are finite.
#[inline(always)]
fn operate(
    left: Field<'_>,
    right: Field<'_>,
    in_128_bits: impl FnOnce(Numeric, Numeric) -> Option<Numeric>,
    in_full: impl FnOnce(Big, Big) -> Big,
) -> SqlResult<Value> {
    if let (Field::Numeric(left), Field::Numeric(right)) = (left, right)
        && let Some(result) = in_128_bits(left, right)
    {
        return Ok(Value::Numeric(result));
    }
    operate_in_full(left, right, in_full)
}

#[cold]
fn operate_in_full(left: Field<'_>, right: Field<'_>, operation: impl FnOnce(Big, Big) -> Big) -> SqlResult<Value> {
    narrow(operation(widen(left)?, widen(right)?))
}

fn widen(number: Field<'_>) -> SqlResult<Big> {
    Big::of(number).ok_or_else(mistyped)
}

fn narrow(number: Big) -> SqlResult<Value> {
    from_digits(number.is_negative(), number.magnitude().as_bytes(), -number.scale, number.scale.max(0))
}

#[inline(always)]
pub fn compare(left: Field<'_>, right: Field<'_>) -> Ordering {
    if let (Field::Numeric(left), Field::Numeric(right)) = (left, right)
        && (left.scale == right.scale || left.is_finite() && right.is_finite())
        && let Some((left, right, _)) = aligned(left, right)
    {
        return left.cmp(&right);
    }
    let [left, right] = [left, right].map(|number| {
        let mut bytes = Vec::new();
        key::encode(number, NUMERIC, &mut bytes);
        bytes
    });
    left.cmp(&right)
}

pub fn negate(number: Field<'_>) -> SqlResult<Value> {
    match number {
        Field::Numeric(Numeric::NAN) => Ok(Value::Numeric(Numeric::NAN)),
        Field::Numeric(number) => Ok(Value::Numeric(Numeric { digits: -number.digits, ..number })),
        _ => narrow(widen(number)?.negated()),
    }
}

/// `None` unless both are finite, and the sum fits.
#[inline(always)]
pub fn add_small(left: Numeric, right: Numeric) -> Option<Numeric> {
    let (a, b, scale) = aligned(left, right).filter(|_| left.is_finite() && right.is_finite())?;
    small(a.checked_add(b)?, scale)
}

// These five take only finite operands.

#[inline(always)]
pub(crate) fn add(left: Field<'_>, right: Field<'_>) -> SqlResult<Value> {
    operate(left, right, add_small, Big::plus)
}

#[inline(always)]
pub(crate) fn subtract(left: Field<'_>, right: Field<'_>) -> SqlResult<Value> {
    let in_128_bits = |a, b: Numeric| add_small(a, Numeric { digits: -b.digits, ..b });
    operate(left, right, in_128_bits, |a, b| a.plus(b.negated()))
}

#[inline(always)]
pub(crate) fn multiply(left: Field<'_>, right: Field<'_>) -> SqlResult<Value> {
    let in_128_bits = |a: Numeric, b: Numeric| small(product(a.digits, b.digits)?, i64::from(a.scale + b.scale));
    operate(left, right, in_128_bits, |a, b| {
        let scale = (a.scale + b.scale).min(SCALE_MAX);
        a.times(b).rounded(scale, Rounding::Nearest)
    })
}

pub(crate) fn divide(left: Field<'_>, right: Field<'_>) -> SqlResult<Value> {
    if signum(right) == 0 {
        return Err(division_by_zero());
    }
    let ((left_weight, left_group), (right_weight, right_group)) = (leading_group(left)?, leading_group(right)?);
    let weight = left_weight - right_weight - i64::from(left_group <= right_group);
    let places = (QUOTIENT_DIGITS_MIN - 4 * weight).max(scale(left)).max(scale(right)).min(QUOTIENT_SCALE_MAX);
    let in_128_bits = |a: Numeric, b: Numeric| {
        let dividend = shifted(a.digits, places - i64::from(a.scale) + i64::from(b.scale))?;
        small(quotient(dividend, b.digits, Rounding::Nearest), places)
    };
    operate(left, right, in_128_bits, |a, b| a.over(b, places))
}

pub(crate) fn modulo(left: Field<'_>, right: Field<'_>) -> SqlResult<Value> {
    if signum(right) == 0 {
        return Err(division_by_zero());
    }
    operate(left, right, |a, b| aligned(a, b).and_then(|(a, b, scale)| small(a % b, scale)), Big::remainder)
}

/// The power of ten of the first digit that is not zero, and the four digits from there on. `None` for zero.
fn leading_digits(number: Field<'_>) -> SqlResult<Option<(i64, i128)>> {
    let (log, first) = match number {
        _ if signum(number) == 0 => return Ok(None),
        Field::Numeric(Numeric { digits, .. }) => {
            let log = digits.abs().ilog10() as usize;
            (log, if log >= 3 { digits.abs() / POWERS[log - 3] } else { digits.abs() * POWERS[3 - log] })
        }
        _ => {
            let digits = widen(number)?.magnitude();
            (digits.len() - 1, format!("{digits:0<4.4}").parse().map_err(|_| mistyped())?)
        }
    };
    Ok(Some((log as i64 - scale(number), first)))
}

/// The place and value of a number's first digit in base 10,000, which is how PostgreSQL sizes a quotient.
fn leading_group(number: Field<'_>) -> SqlResult<(i64, i128)> {
    let group = |(log, first): (i64, i128)| (log.div_euclid(4), first / POWERS[3 - log.rem_euclid(4) as usize]);
    Ok(leading_digits(number)?.map_or((0, 0), group))
}

/// Rounds to `places` after the point, or before it if that is negative.
pub fn round(number: Field<'_>, places: i64, rounding: Rounding) -> SqlResult<Value> {
    let places = places.clamp(-WHOLE_DIGITS_MAX - 1, SCALE_MAX);
    let in_128_bits = |number: Numeric| match usize::try_from(i64::from(number.scale) - places) {
        _ if !number.is_finite() => Some(number),
        Ok(dropped @ 1..) => {
            let rounded = quotient(number.digits, *POWERS.get(dropped)?, rounding);
            small(shifted(rounded, (-places).max(0))?, places.max(0))
        }
        _ => small(shifted(number.digits, places - i64::from(number.scale))?, places),
    };
    match number {
        Field::Numeric(number) if let Some(rounded) = in_128_bits(number) => Ok(Value::Numeric(rounded)),
        _ => narrow(widen(number)?.rounded(places, rounding)),
    }
}

/// The number as a `numeric(precision, scale)`.
pub fn fit(number: Field<'_>, precision: u16, scale: i16) -> SqlResult<Value> {
    let (rounded, log_limit) =
        (round(number, scale.into(), Rounding::Nearest)?, i64::from(precision) - i64::from(scale));
    let fits = match rounded {
        Value::Numeric(number) if !number.is_finite() => number == Numeric::NAN,
        Value::Numeric(number) if scale >= 0 => {
            POWERS.get(usize::from(precision)).is_none_or(|&limit| number.digits.abs() < limit)
        }
        _ => leading_digits((&rounded).into())?.is_none_or(|(log, _)| log < log_limit),
    };
    fits.then_some(rounded).ok_or_else(|| {
        out_of_range("numeric field overflow").with_detail(format!(
            "A field with precision {precision}, scale {scale} must round to an absolute value less than 10^{log_limit}."
        ))
    })
}

/// Keeps `significant` digits of a float, less any trailing zeros.
pub fn from_float(value: f64, significant: usize) -> SqlResult<Value> {
    if let Some(special) = Numeric::from_special(value) {
        return Ok(Value::Numeric(special));
    }
    let text = format!("{:.*e}", significant - 1, value.abs());
    let (mantissa, exponent) = text.split_once('e').expect("a finite float has an exponent");
    let digits = mantissa.replace('.', "");
    let digits = digits.trim_end_matches('0');
    let exponent = exponent.parse::<i64>().expect("an exponent is a small integer") + 1 - digits.len() as i64;
    from_digits(value < 0.0, digits.as_bytes(), exponent, (-exponent).max(0))
}
