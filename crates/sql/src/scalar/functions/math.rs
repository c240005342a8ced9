//! Functions of numbers. Those whose numeric result PostgreSQL works out to arbitrary precision exist
//! only for float8.

use freshet_types::Type::{Float4, Float8, Int2, Int4, Int8};
use freshet_types::{Numeric, SqlError, SqlResult, SqlState, Value};
use freshet_value::arithmetic::{Arithmetic, check_float, fit_integer};
use freshet_value::numeric::{self, Rounding};

use super::{Arguments, Function, NUMERIC, immutable, lacking};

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
    lacking("sqrt", &[NUMERIC]),
    lacking("power", &[NUMERIC, NUMERIC]),
    lacking("pow", &[NUMERIC, NUMERIC]),
    lacking("exp", &[NUMERIC]),
    lacking("ln", &[NUMERIC]),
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
        ));
    }
    float(a, f64::sqrt)
}

fn power(a: Arguments<'_>) -> SqlResult<Value> {
    let (base, exponent) = (a.float(0)?, a.float(1)?);
    if base == 0.0 && exponent < 0.0 || base < 0.0 && exponent.fract().abs() > 0.0 {
        let message = format!("{base} raised to the power {exponent} is not a real number");
        return Err(SqlError::new(SqlState::INVALID_ARGUMENT_FOR_POWER, message));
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
        return Err(SqlError::new(SqlState::INVALID_ARGUMENT_FOR_LOG, "only a positive number has a logarithm"));
    }
    float(a, f64::ln)
}
