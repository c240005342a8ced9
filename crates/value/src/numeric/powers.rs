//! Roots, logarithms and powers. Each is worked out to more places than it shows, and rounded once. How many it shows is
//! PostgreSQL's choice, which aims at sixteen significant digits from a rough estimate of the result.

use std::f64::consts::{LN_10, LOG10_E};

use freshet_types::row::Field;
use freshet_types::{SqlError, SqlResult, SqlState, Value};
use num_bigint::BigInt;

use super::big::{Big, power_of_ten};
use super::{
    QUOTIENT_DIGITS_MIN as DIGITS, QUOTIENT_SCALE_MAX, Rounding, leading_group, narrow, scale, signum, special, widen,
};

const GUARD_DIGITS: i64 = 25;
/// The time that a result takes grows with the cube of its digits, and it cannot be cancelled.
const DIGITS_MAX: i64 = 1500;

fn finite(number: Field<'_>) -> SqlResult<Big> {
    let number = widen(number).ok().filter(|it| special(number).is_none() && it.magnitude().len() as i64 <= DIGITS_MAX);
    number.ok_or_else(|| SqlError::unsupported("this function of NaN, of infinity or of so long a number"))
}

fn shown_scale(wanted: i64, operands: &[Field<'_>]) -> i64 {
    operands.iter().map(|&it| scale(it)).fold(wanted.max(0), i64::max).min(QUOTIENT_SCALE_MAX)
}

fn shown(result: Big, scale: i64) -> SqlResult<Value> {
    narrow(result.rounded(scale, Rounding::Nearest))
}

/// The decimal logarithm of the magnitude, roughly.
fn rough_log(number: &Big) -> f64 {
    let digits = number.magnitude();
    let leading: f64 = format!("0.{digits:.17}").parse().expect("they are digits");
    leading.log10() + (digits.len() as i64 - number.scale) as f64
}

fn rough(number: &Big) -> f64 {
    format!("{}e{}", number.digits, -number.scale).parse().expect("it is a number")
}

fn at_scale(number: &Big, scale: i64) -> BigInt {
    number.clone().rounded(scale, Rounding::Nearest).digits
}

pub fn square_root(number: Field<'_>) -> SqlResult<Value> {
    root_at(number, shown_scale(DIGITS - (2 * leading_group(number)?.0 + 1), &[number]))
}

/// A square root with this many places.
pub fn root_at(number: Field<'_>, scale: i64) -> SqlResult<Value> {
    if signum(number) < 0 {
        return Err(SqlError::new(
            SqlState::INVALID_ARGUMENT_FOR_POWER,
            "cannot take square root of a negative number",
        )
        .certain());
    }
    if let Field::Numeric(special) = number
        && !special.is_finite()
    {
        return Ok(Value::Numeric(special));
    }
    let digits = finite(number)?.rounded(2 * (scale + 1), Rounding::TowardZero).digits.sqrt();
    shown(Big { digits, scale: scale + 1 }, scale)
}

/// Square roots bring the number near 1, where the series of 2 atanh((x - 1) / (x + 1)) is short.
fn ln_at(number: &Big, wanted: i64) -> Big {
    let scale = wanted + GUARD_DIGITS + (-rough_log(number)).max(0.0) as i64;
    let (one, mut x, mut doublings) = (power_of_ten(scale), at_scale(number, scale), 1);
    while (&x - &one).magnitude() * 20_u8 > *one.magnitude() {
        (x, doublings) = ((x * &one).sqrt(), doublings + 1);
    }
    let ratio = (&x - &one) * &one / (x + &one);
    let (square, mut term, mut sum, mut odd) = (&ratio * &ratio / &one, ratio, BigInt::ZERO, 1_u32);
    while term != BigInt::ZERO {
        sum += &term / odd;
        (term, odd) = (term * &square / &one, odd + 2);
    }
    Big { digits: sum << doublings, scale }
}

/// Halving brings the exponent near 0, where the series is short, and squaring undoes that.
fn exp_at(exponent: &Big, wanted: i64) -> SqlResult<Big> {
    let weight = rough(exponent) * LOG10_E;
    if weight.abs() > DIGITS_MAX as f64 {
        return Err(SqlError::unsupported("so large or so small a numeric power").with_hint("Cast it to float8."));
    }
    let (scale, halvings) = (wanted + GUARD_DIGITS + weight.max(0.0) as i64, 4 + (weight.abs() as u32 + 1).ilog2() + 3);
    let (one, x) = (power_of_ten(scale), at_scale(exponent, scale) / (1_u32 << halvings));
    let (mut term, mut sum, mut count) = (one.clone(), BigInt::ZERO, 1_u32);
    while term != BigInt::ZERO {
        sum += &term;
        (term, count) = (term * &x / &one / count, count + 1);
    }
    Ok(Big { digits: (0..halvings).fold(sum, |root, _| &root * &root / &one), scale })
}

/// The power of ten of a logarithm's first digit, as PostgreSQL estimates it.
fn weight_of_ln(number: &Big) -> i64 {
    let tenths = |count: i64| number.clone().plus(Big { digits: (-count).into(), scale: 1 });
    if tenths(9).is_negative() || tenths(11).digits > BigInt::ZERO {
        // It looks at just the first two digits in base 10,000.
        let group = (number.magnitude().len() as i64 - 1 - number.scale).div_euclid(4);
        return (rough_log(&number.clone().rounded(4 - 4 * group, Rounding::TowardZero)) * LN_10).abs().log10() as i64;
    }
    let distance = tenths(10);
    if distance.digits == BigInt::ZERO { 0 } else { distance.magnitude().len() as i64 - 1 - distance.scale }
}

fn positive(number: Field<'_>) -> SqlResult<Big> {
    if signum(number) <= 0 {
        return Err(
            SqlError::new(SqlState::INVALID_ARGUMENT_FOR_LOG, "only a positive number has a logarithm").certain()
        );
    }
    finite(number)
}

pub fn ln(number: Field<'_>) -> SqlResult<Value> {
    let x = positive(number)?;
    let scale = shown_scale(DIGITS - weight_of_ln(&x), &[number]);
    shown(ln_at(&x, scale), scale)
}

pub fn log(base: Field<'_>, number: Field<'_>) -> SqlResult<Value> {
    let (b, x) = (positive(base)?, positive(number)?);
    let scale = shown_scale(DIGITS - (weight_of_ln(&x) - weight_of_ln(&b)), &[base, number]);
    let places = scale + 2 * weight_of_ln(&b).abs();
    let divisor = Some(ln_at(&b, places)).filter(|it| it.digits != BigInt::ZERO);
    narrow(ln_at(&x, places).over(divisor.ok_or_else(crate::error::division_by_zero)?, scale))
}

pub fn exp(number: Field<'_>) -> SqlResult<Value> {
    let x = finite(number)?;
    let scale = shown_scale(DIGITS - (rough(&x) * LOG10_E).clamp(-2000.0, 2000.0) as i64, &[number]);
    shown(exp_at(&x, scale)?, scale)
}

/// Before version 16, PostgreSQL gave a whole power sixteen places, however large or small it was.
pub fn power(base: Field<'_>, exponent: Field<'_>, major_version: u32) -> SqlResult<Value> {
    let (b, e) = (finite(base)?, finite(exponent)?);
    let whole = Some(at_scale(&e, 0)).filter(|whole| whole * power_of_ten(e.scale) == e.digits);
    if signum(base) == 0 && signum(exponent) < 0 || signum(base) < 0 && whole.is_none() {
        return Err(SqlError::new(SqlState::INVALID_ARGUMENT_FOR_POWER, "this power is not a real number").certain());
    }
    let weight = if signum(base) == 0 { 0.0 } else { rough(&e) * rough_log(&b) };
    if weight.abs() > DIGITS_MAX as f64 || rough(&e).abs() > 1e9 {
        return Err(SqlError::unsupported("so large or so small a numeric power").with_hint("Cast it to float8."));
    }
    let scale = match &whole {
        Some(_) if major_version < 16 => shown_scale(DIGITS, &[base]),
        None if signum(base) == 0 => DIGITS,
        None => {
            let places = (8 - weight_of_ln(&b)).max(0);
            let estimate = ln_at(&b, places)
                .rounded(places, Rounding::Nearest)
                .times(e.clone())
                .rounded(places, Rounding::Nearest);
            shown_scale(DIGITS - (rough(&estimate) * LOG10_E) as i64, &[base, exponent])
        }
        // PostgreSQL's own estimate may fall on either side.
        _ if weight.abs() > 0.5 && (weight - weight.round()).abs() < 1e-9 && weight.fract() != 0.0 => {
            return Err(SqlError::unsupported("a numeric power so near a power of ten").with_hint("Cast it to float8."));
        }
        _ => shown_scale(DIGITS - weight as i64, &[base, exponent]),
    };
    let times = whole.as_ref().and_then(|whole| u32::try_from(whole.magnitude()).ok());
    if let Some(times) =
        times.filter(|&times| i64::from(times) * (b.magnitude().len() as i64).max(b.scale) < 20 * DIGITS_MAX)
    {
        let product = Big { digits: b.digits.pow(times), scale: b.scale * i64::from(times) };
        return if e.is_negative() {
            narrow(Big { digits: 1.into(), scale: 0 }.over(product, scale))
        } else {
            shown(product, scale)
        };
    }
    if signum(base) == 0 {
        return shown(b, scale);
    }
    let size = if b.is_negative() { b.clone().negated() } else { b.clone() };
    let result = exp_at(&ln_at(&size, scale + weight.max(0.0) as i64 + 10).times(e), scale)?;
    shown(if b.is_negative() && whole.is_some_and(|whole| whole.bit(0)) { result.negated() } else { result }, scale)
}

/// A quotient without its fraction.
pub fn whole_quotient(dividend: Field<'_>, divisor: Field<'_>) -> SqlResult<Value> {
    if signum(divisor) == 0 {
        return Err(crate::error::division_by_zero());
    }
    let (left, right) = (finite(dividend)?, finite(divisor)?);
    let scale = left.scale.max(right.scale);
    narrow(Big { digits: at_scale(&left, scale) / at_scale(&right, scale), scale: 0 })
}
