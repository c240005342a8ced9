//! Functions of numbers. Those of floats are the C library's, as on the source.

use freshet_types::Type::{Bool, Float4, Float8, Int2, Int4, Int8};
use freshet_types::{Numeric, SqlError, SqlResult, SqlState, Value};
use freshet_value::arithmetic::{Arithmetic, check_float, fit_integer};
use freshet_value::cast::output;
use freshet_value::compare::compare;
use freshet_value::locale::Locale;
use freshet_value::numeric::{self, Rounding, powers};

use super::{Arguments, Function, NUMERIC, immutable};

/// Half of the places that a numeric can have.
const EXACTLY_SQUARED_SCALE_MAX: i64 = 8191;
const RADIANS_PER_DEGREE: f64 = std::f64::consts::PI / 180.0;

pub(super) static FUNCTIONS: &[Function] = &[
    immutable("-", &[Int2], Int2, negate),
    immutable("-", &[Int4], Int4, negate),
    immutable("-", &[Int8], Int8, negate),
    immutable("-", &[Float4], Float4, negate),
    immutable("-", &[Float8], Float8, negate),
    immutable("-", &[NUMERIC], NUMERIC, negate),
    immutable("abs", &[Int2], Int2, absolute),
    immutable("abs", &[Int4], Int4, absolute),
    immutable("abs", &[Int8], Int8, absolute),
    immutable("abs", &[Float4], Float4, absolute),
    immutable("abs", &[Float8], Float8, absolute),
    immutable("abs", &[NUMERIC], NUMERIC, absolute),
    immutable("mod", &[Int2, Int2], Int2, modulo),
    immutable("mod", &[Int4, Int4], Int4, modulo),
    immutable("mod", &[Int8, Int8], Int8, modulo),
    immutable("mod", &[NUMERIC, NUMERIC], NUMERIC, modulo),
    immutable("sign", &[Float8], Float8, |a| float(a, |x| f64::from(i8::from(x > 0.0) - i8::from(x < 0.0)))),
    immutable("sign", &[NUMERIC], NUMERIC, sign),
    immutable("round", &[Float8], Float8, |a| float(a, f64::round_ties_even)),
    immutable("round", &[NUMERIC], NUMERIC, |a| round(a, Rounding::Nearest)),
    immutable("round", &[NUMERIC, Int4], NUMERIC, |a| round(a, Rounding::Nearest)),
    immutable("trunc", &[Float8], Float8, |a| float(a, f64::trunc)),
    immutable("trunc", &[NUMERIC], NUMERIC, |a| round(a, Rounding::TowardZero)),
    immutable("trunc", &[NUMERIC, Int4], NUMERIC, |a| round(a, Rounding::TowardZero)),
    immutable("floor", &[Float8], Float8, |a| float(a, f64::floor)),
    immutable("floor", &[NUMERIC], NUMERIC, |a| round(a, Rounding::Down)),
    immutable("ceil", &[Float8], Float8, |a| float(a, f64::ceil)),
    immutable("ceil", &[NUMERIC], NUMERIC, |a| round(a, Rounding::Up)),
    immutable("ceiling", &[Float8], Float8, |a| float(a, f64::ceil)),
    immutable("ceiling", &[NUMERIC], NUMERIC, |a| round(a, Rounding::Up)),
    immutable("pi", &[], Float8, |_| Ok(Value::Float(std::f64::consts::PI))),
    immutable("sqrt", &[Float8], Float8, square_root),
    immutable("power", &[Float8, Float8], Float8, power),
    immutable("pow", &[Float8, Float8], Float8, power),
    immutable("exp", &[Float8], Float8, exponential),
    immutable("ln", &[Float8], Float8, logarithm),
    immutable("log", &[Float8], Float8, |a| logarithm(a).and(float(a, f64::log10))),
    immutable("log10", &[Float8], Float8, |a| logarithm(a).and(float(a, f64::log10))),
    immutable("sqrt", &[NUMERIC], NUMERIC, |a| powers::square_root(a.field(0))),
    immutable("variance of", &[Int8, NUMERIC, NUMERIC, Bool], NUMERIC, variance),
    immutable("place in frame", &[NUMERIC], Int8, |a| frame_place(&a.values[0]).map(Value::Int)),
    immutable("lcm", &[Int4, Int4], Int4, common_multiple),
    immutable("lcm", &[Int8, Int8], Int8, common_multiple),
    immutable("deviation of", &[NUMERIC], NUMERIC, |a| powers::root_at(a.field(0), numeric::scale(a.field(0)))),
    immutable("power", &[NUMERIC, NUMERIC], NUMERIC, exact_power),
    immutable("pow", &[NUMERIC, NUMERIC], NUMERIC, exact_power),
    immutable("exp", &[NUMERIC], NUMERIC, |a| powers::exp(a.field(0))),
    immutable("ln", &[NUMERIC], NUMERIC, |a| powers::ln(a.field(0))),
    immutable("log", &[NUMERIC], NUMERIC, decimal_logarithm),
    immutable("log10", &[NUMERIC], NUMERIC, decimal_logarithm),
    immutable("log", &[NUMERIC, NUMERIC], NUMERIC, |a| powers::log(a.field(0), a.field(1))),
    immutable("div", &[NUMERIC, NUMERIC], NUMERIC, |a| powers::whole_quotient(a.field(0), a.field(1))),
    immutable("scale", &[NUMERIC], Int4, |a| {
        Ok(numeric::special(a.field(0)).map_or(Value::Int(numeric::scale(a.field(0))), |_| Value::Null))
    }),
    immutable("trim_scale", &[NUMERIC], NUMERIC, |a| {
        let printed = output(&a.values[0], NUMERIC, Locale::c())?;
        let zeros = (printed.len() - printed.trim_end_matches('0').len()) as i64;
        numeric::round(a.field(0), (numeric::scale(a.field(0)) - zeros).max(0), Rounding::Nearest)
    }),
    immutable("gcd", &[Int4, Int4], Int4, common_divisor),
    immutable("gcd", &[Int8, Int8], Int8, common_divisor),
    immutable("width_bucket", &[NUMERIC, NUMERIC, NUMERIC, Int4], Int4, bucket),
    immutable("width_bucket", &[Float8, Float8, Float8, Int4], Int4, bucket),
    immutable("radians", &[Float8], Float8, |a| scaled(a, |x| x * RADIANS_PER_DEGREE)),
    immutable("degrees", &[Float8], Float8, |a| scaled(a, |x| x / RADIANS_PER_DEGREE)),
    immutable("sin", &[Float8], Float8, |a| within_domain(a, f64::sin)),
    immutable("cos", &[Float8], Float8, |a| within_domain(a, f64::cos)),
    immutable("tan", &[Float8], Float8, |a| within_domain(a, f64::tan)),
    immutable("asin", &[Float8], Float8, |a| within_domain(a, f64::asin)),
    immutable("acos", &[Float8], Float8, |a| within_domain(a, f64::acos)),
    immutable("atan", &[Float8], Float8, |a| float(a, f64::atan)),
    immutable("atan2", &[Float8, Float8], Float8, |a| Ok(Value::Float(a.float(0)?.atan2(a.float(1)?)))),
    immutable("sinh", &[Float8], Float8, |a| float(a, f64::sinh)),
    immutable("cosh", &[Float8], Float8, |a| float(a, f64::cosh)),
    immutable("tanh", &[Float8], Float8, |a| float(a, f64::tanh)),
    immutable("&", &[Int2, Int2], Int2, |a| bits(a, |x, y| x & y)),
    immutable("&", &[Int4, Int4], Int4, |a| bits(a, |x, y| x & y)),
    immutable("&", &[Int8, Int8], Int8, |a| bits(a, |x, y| x & y)),
    immutable("|", &[Int2, Int2], Int2, |a| bits(a, |x, y| x | y)),
    immutable("|", &[Int4, Int4], Int4, |a| bits(a, |x, y| x | y)),
    immutable("|", &[Int8, Int8], Int8, |a| bits(a, |x, y| x | y)),
    immutable("#", &[Int2, Int2], Int2, |a| bits(a, |x, y| x ^ y)),
    immutable("#", &[Int4, Int4], Int4, |a| bits(a, |x, y| x ^ y)),
    immutable("#", &[Int8, Int8], Int8, |a| bits(a, |x, y| x ^ y)),
    immutable("<<", &[Int2, Int4], Int2, |a| bits(a, |x, y| ((x as i32).wrapping_shl(y as u32) as i16).into())),
    immutable("<<", &[Int4, Int4], Int4, |a| bits(a, |x, y| (x as i32).wrapping_shl(y as u32).into())),
    immutable("<<", &[Int8, Int4], Int8, |a| bits(a, |x, y| x.wrapping_shl(y as u32))),
    immutable(">>", &[Int2, Int4], Int2, |a| bits(a, |x, y| (x as i32).wrapping_shr(y as u32).into())),
    immutable(">>", &[Int4, Int4], Int4, |a| bits(a, |x, y| (x as i32).wrapping_shr(y as u32).into())),
    immutable(">>", &[Int8, Int4], Int8, |a| bits(a, |x, y| x.wrapping_shr(y as u32))),
];

/// Of n, Σx, Σx², and whether the values are a sample: (n Σx² − (Σx)²) / n (n − 1), or over n² for a whole population.
fn variance(a: Arguments<'_>) -> SqlResult<Value> {
    use Arithmetic::{Divide, Multiply, Subtract};
    let (count, total, squares) = (a.integer(0)?, &a.values[1], &a.values[2]);
    let freedom = count - i64::from(a.values[3] == Value::Bool(true));
    if freedom <= 0 {
        return Ok(Value::Null);
    }
    if numeric::scale(total.into()) > EXACTLY_SQUARED_SCALE_MAX {
        return Err(SqlError::unsupported("the variance of numbers with so many places"));
    }
    let [count, freedom, zero] = [count, freedom, 0].map(numeric::from_integer);
    let times = |left, right| Multiply.apply(left, right, NUMERIC);
    let spread = Subtract.apply(&times(&count, squares)?, &times(total, total)?, NUMERIC)?;
    if compare((&spread).into(), (&zero).into()).is_eq() {
        return Ok(zero);
    }
    Divide.apply(&spread, &times(&count, &freedom)?, NUMERIC)
}

fn float(a: Arguments<'_>, function: fn(f64) -> f64) -> SqlResult<Value> {
    Ok(Value::Float(function(a.float(0)?)))
}

fn bits(a: Arguments<'_>, function: fn(i64, i64) -> i64) -> SqlResult<Value> {
    Ok(Value::Int(function(a.integer(0)?, a.integer(1)?)))
}

fn negate(a: Arguments<'_>) -> SqlResult<Value> {
    match a.values[0] {
        Value::Int(value) => fit_integer(value.checked_neg(), a.returns).map(Value::Int),
        Value::Float(value) => Ok(Value::Float(-value)),
        ref number => numeric::negate(number.into()),
    }
}

fn absolute(a: Arguments<'_>) -> SqlResult<Value> {
    match a.values[0] {
        Value::Int(..0) => negate(a),
        ref number if numeric::signum(number.into()) < 0 => negate(a),
        Value::Float(value) => Ok(Value::Float(value.abs())),
        _ => Ok(a.values[0].clone()),
    }
}

fn sign(a: Arguments<'_>) -> SqlResult<Value> {
    Ok(match &a.values[0] {
        Value::Numeric(Numeric::NAN) => Value::Numeric(Numeric::NAN),
        number => numeric::from_integer(numeric::signum(number.into())),
    })
}

fn modulo(a: Arguments<'_>) -> SqlResult<Value> {
    Arithmetic::Modulo.apply(&a.values[0], &a.values[1], a.returns)
}

fn round(a: Arguments<'_>, rounding: Rounding) -> SqlResult<Value> {
    let places = if a.values.len() > 1 { a.integer(1)? } else { 0 };
    numeric::round((&a.values[0]).into(), places, rounding)
}

fn square_root(a: Arguments<'_>) -> SqlResult<Value> {
    if a.float(0)? < 0.0 {
        return Err(SqlError::new(
            SqlState::INVALID_ARGUMENT_FOR_POWER,
            "cannot take square root of a negative number",
        )
        .certain());
    }
    float(a, f64::sqrt)
}

fn power(a: Arguments<'_>) -> SqlResult<Value> {
    let (base, exponent) = (a.float(0)?, a.float(1)?);
    if base == 0.0 && exponent < 0.0 || base < 0.0 && exponent.fract().abs() > 0.0 {
        let message = format!("{base} raised to the power {exponent} is not a real number");
        return Err(SqlError::new(SqlState::INVALID_ARGUMENT_FOR_POWER, message).certain());
    }
    let infinite = base.is_infinite() || exponent.is_infinite();
    check_float(base.powf(exponent), infinite, infinite || base == 0.0).map(Value::Float)
}

fn exponential(a: Arguments<'_>) -> SqlResult<Value> {
    let exponent = a.float(0)?;
    check_float(exponent.exp(), exponent.is_infinite(), exponent.is_infinite()).map(Value::Float)
}

fn logarithm(a: Arguments<'_>) -> SqlResult<Value> {
    if a.float(0)? <= 0.0 {
        return Err(
            SqlError::new(SqlState::INVALID_ARGUMENT_FOR_LOG, "only a positive number has a logarithm").certain()
        );
    }
    float(a, f64::ln)
}

fn scaled(a: Arguments<'_>, function: fn(f64) -> f64) -> SqlResult<Value> {
    let x = a.float(0)?;
    check_float(function(x), x.is_infinite(), x == 0.0).map(Value::Float)
}

fn within_domain(a: Arguments<'_>, function: fn(f64) -> f64) -> SqlResult<Value> {
    match (a.float(0)?, function(a.float(0)?)) {
        (x, y) if y.is_nan() && !x.is_nan() => {
            Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "input is out of range").certain())
        }
        (_, y) => Ok(Value::Float(y)),
    }
}

fn exact_power(a: Arguments<'_>) -> SqlResult<Value> {
    powers::power(a.field(0), a.field(1), a.context.locale.conventions.major_version)
}

fn decimal_logarithm(a: Arguments<'_>) -> SqlResult<Value> {
    powers::log((&numeric::from_integer(10)).into(), a.field(0))
}

fn common_divisor(a: Arguments<'_>) -> SqlResult<Value> {
    let (mut x, mut y) = (a.integer(0)?.unsigned_abs(), a.integer(1)?.unsigned_abs());
    while y != 0 {
        (x, y) = (y, x % y);
    }
    fit_integer(x.try_into().ok(), a.returns).map(Value::Int)
}

fn common_multiple(a: Arguments<'_>) -> SqlResult<Value> {
    if a.integer(0)? == 0 || a.integer(1)? == 0 {
        return Ok(Value::Int(0));
    }
    let Value::Int(divisor) = common_divisor(a)? else { unreachable!("a divisor of integers is one") };
    fit_integer((a.integer(0)? / divisor).checked_mul(a.integer(1)?).and_then(i64::checked_abs), a.returns)
        .map(Value::Int)
}

/// A numeric in millionths, for a window's order or the offset of its frame.
pub fn frame_place(number: &Value) -> SqlResult<i64> {
    let millionths = Arithmetic::Multiply.apply(number, &numeric::from_integer(1_000_000), NUMERIC)?;
    match numeric::round((&millionths).into(), 0, Rounding::Nearest)? {
        whole @ Value::Numeric(number)
            if compare((&whole).into(), (&millionths).into()).is_eq()
                && let Ok(place) = { number.digits }.try_into() =>
        {
            Ok(place)
        }
        _ => Err(SqlError::unsupported("a RANGE frame over numerics of more than 12 digits or 6 places")
            .with_hint("Round them.")),
    }
}

fn bucket(a: Arguments<'_>) -> SqlResult<Value> {
    let (count, ty, direction) = (a.integer(3)?, a.types[0], compare(a.field(1), a.field(2)));
    let special = |index| if ty == Float8 { a.float(index).ok() } else { numeric::special(a.field(index)) };
    let version = a.context.locale.conventions.major_version;
    let is_bounded = [1, 2].into_iter().all(|index| special(index).is_none_or(f64::is_finite));
    if count <= 0 || direction.is_eq() || !is_bounded || version < 19 && special(0).is_some_and(f64::is_nan) {
        let message = "width_bucket takes a number, two finite bounds that differ, and a count above zero";
        return Err(SqlError::new(SqlState::INVALID_ARGUMENT_FOR_WIDTH_BUCKET, message).certain());
    }
    if compare(a.field(0), a.field(1)) == direction {
        return Ok(Value::Int(0));
    }
    if compare(a.field(0), a.field(2)) != direction {
        return fit_integer(Some(count + 1), Int4).map(Value::Int);
    }
    if ty == Float8 {
        return float_bucket(a.float(0)?, a.float(1)?, a.float(2)?, count, version).map(Value::Int);
    }
    let from_start = |index: usize| Arithmetic::Subtract.apply(&a.values[index], &a.values[1], ty);
    let (scaled, all) =
        (Arithmetic::Multiply.apply(&from_start(0)?, &numeric::from_integer(count), ty)?, from_start(2)?);
    // Before version 18 the quotient was rounded, like any other, before its fraction was cut off.
    let whole = match version {
        ..18 => numeric::round((&Arithmetic::Divide.apply(&scaled, &all, ty)?).into(), 0, Rounding::Down)?,
        _ => powers::whole_quotient((&scaled).into(), (&all).into())?,
    };
    let before = if let Value::Numeric(whole) = whole { whole.digits as i64 } else { count };
    fit_integer(Some(if version < 16 { before } else { before.min(count - 1) } + 1), Int4).map(Value::Int)
}

/// The bucket of a value between the bounds, by the very steps of that version's `width_bucket_float8`: each step rounds.
fn float_bucket(value: f64, start: f64, end: f64, count: i64, version: u32) -> SqlResult<i64> {
    if version < 16 {
        let bucket = count as f64 * (value - start) / (end - start) + 1.0;
        // What C makes of a float that is no int depends on the source's processor.
        let is_int = bucket < f64::from(i32::MAX) + 1.0;
        return is_int
            .then_some(bucket as i64)
            .ok_or_else(|| SqlError::unsupported("width_bucket of numbers so large"));
    }
    let scale = if (end - start).is_finite() { 1.0 } else { 0.5 };
    let share = (value * scale - start * scale) / (end * scale - start * scale);
    Ok(((count as f64 * share) as i64).min(count - 1) + 1)
}
