//! Arithmetic, casts and rounding of integers, floats and [narrow](Narrow) numerics.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BooleanArray, Float64Array, Int64Array};
use datafusion::arrow::buffer::{BooleanBuffer, NullBuffer};
use datafusion::arrow::compute::nullif;
use datafusion::arrow::datatypes::{Float64Type, Int64Type};
use freshet_types::{Numeric, Type};
use freshet_value::arithmetic::Arithmetic;
use freshet_value::compare::Comparison;

use super::texts::constant_integer;
use crate::numerics::Narrow;

/// A float holds these exactly, so dividing one by the other rounds once, as reading the number's text does.
const EXACT_DIGITS_MAX: u64 = 1 << f64::MANTISSA_DIGITS;
const EXACT_SCALE_MAX: u8 = 22;

pub fn arithmetic(operator: Arithmetic, ty: Type, left: &ArrayRef, right: &ArrayRef) -> Option<ArrayRef> {
    let nulls = match (left.len(), right.len()) {
        (1, _) => left.is_valid(0).then(|| right.nulls().cloned())?,
        (_, 1) => right.is_valid(0).then(|| left.nulls().cloned())?,
        _ => NullBuffer::union(left.nulls(), right.nulls()),
    };
    match ty {
        Type::Int2 | Type::Int4 | Type::Int8 => {
            let [left, right] = [left, right].map(|array| array.as_primitive::<Int64Type>().values());
            narrowed(Int64Array::new(integers(operator, left, right, &nulls)?.into(), nulls), ty)
        }
        Type::Float8 => {
            let [left, right] = [left, right].map(|array| array.as_primitive::<Float64Type>().values());
            Some(Arc::new(Float64Array::new(floats(operator, left, right, &nulls)?.into(), nulls)))
        }
        Type::Numeric(_) if operator != Arithmetic::Divide => {
            let (mut left, mut right) = (Narrow::of(left.as_binary())?, Narrow::of(right.as_binary())?);
            let mut scale = left.scale + right.scale;
            if operator != Arithmetic::Multiply {
                scale = left.scale.max(right.scale);
                (left, right) = (left.rescaled(scale)?, right.rescaled(scale)?);
            }
            let digits = integers(operator, &left.digits, &right.digits, &nulls)?;
            (scale <= Numeric::PRECISION_MAX).then(|| Narrow { digits, scale, nulls }.into_array())
        }
        _ => None,
    }
}

pub fn cast(values: &ArrayRef, from: Type, to: Type) -> Option<ArrayRef> {
    use Type::{Float8, Int2, Int4, Int8};
    match (from, to) {
        (Int2 | Int4 | Int8, Int2 | Int4 | Int8) => narrowed(values.as_primitive().clone(), to),
        (Int2 | Int4 | Int8, Float8) => {
            Some(Arc::new(values.as_primitive::<Int64Type>().unary::<_, Float64Type>(|value| value as f64)))
        }
        (Int2 | Int4 | Int8, Type::Numeric(None)) => {
            let digits = values.as_primitive::<Int64Type>().values().to_vec();
            Some(Narrow { digits, scale: 0, nulls: values.nulls().cloned() }.into_array())
        }
        (Type::Numeric(_), Int2 | Int4 | Int8) => {
            let Narrow { digits, nulls, .. } = rounded("round", Narrow::of(values.as_binary())?, 0)?;
            narrowed(Int64Array::new(digits.into(), nulls), to)
        }
        (Type::Numeric(_), Float8) => {
            let Narrow { digits, scale, nulls } = Narrow::of(values.as_binary())?;
            let is_exact = scale <= EXACT_SCALE_MAX && digits.iter().all(|it| it.unsigned_abs() <= EXACT_DIGITS_MAX);
            let divisor = is_exact.then(|| 10_i128.pow(scale.into()) as f64)?;
            Some(Arc::new(Float64Array::new(digits.iter().map(|&digits| digits as f64 / divisor).collect(), nulls)))
        }
        _ => None,
    }
}

/// `abs`, or a function that rounds to so many places.
pub fn of_numerics(name: &str, values: &BinaryArray, places: u8) -> Option<ArrayRef> {
    let mut numbers =
        matches!(name, "abs" | "round" | "trunc" | "floor" | "ceil" | "ceiling").then(|| Narrow::of(values))??;
    if name == "abs" {
        numbers.digits = numbers.digits.into_iter().map(i64::checked_abs).collect::<Option<_>>()?;
        return Some(numbers.into_array());
    }
    rounded(name, numbers, places).filter(|_| places <= Numeric::PRECISION_MAX).map(Narrow::into_array)
}

fn rounded(name: &str, mut numbers: Narrow, places: u8) -> Option<Narrow> {
    let Some(dropped @ 1..) = numbers.scale.checked_sub(places) else { return numbers.rescaled(places) };
    let unit = 10_i64.checked_pow(dropped.into())?;
    // What is added to a positive number and to a negative one, before a division that rounds toward zero.
    let (up, down) = match name {
        "round" => (unit / 2, -unit / 2),
        "trunc" => (0, 0),
        "floor" => (0, 1 - unit),
        _ => (unit - 1, 0),
    };
    for digits in &mut numbers.digits {
        *digits = digits.checked_add(if *digits < 0 { down } else { up })? / unit;
    }
    Some(Narrow { scale: places, ..numbers })
}

/// A function of one float that cannot fail for these values.
pub fn of_floats(name: &str, values: &Float64Array) -> Option<ArrayRef> {
    Some(Arc::<Float64Array>::new(match name {
        "abs" => values.unary(f64::abs),
        "round" => values.unary(f64::round_ties_even),
        "trunc" => values.unary(f64::trunc),
        "floor" => values.unary(f64::floor),
        "ceil" | "ceiling" => values.unary(f64::ceil),
        "sqrt" if values.values().iter().all(|&value| value >= 0.0) => values.unary(f64::sqrt),
        _ => return None,
    }))
}

/// `abs` of integers of the type `ty`.
pub fn absolute(values: &Int64Array, ty: Type) -> Option<ArrayRef> {
    narrowed(values.try_unary(|value| value.checked_abs().ok_or(())).ok()?, ty)
}

/// `nullif` of integers and a constant.
pub fn null_if(values: &ArrayRef, other: &ArrayRef) -> Option<ArrayRef> {
    let (integers, other) = (values.as_primitive_opt::<Int64Type>()?, constant_integer(other)?);
    let are_equal = BooleanBuffer::collect_bool(integers.len(), |row| integers.value(row) == other);
    nullif(values, &BooleanArray::from(are_equal)).ok()
}

/// `least` or `greatest` of two integers that are never NULL.
pub fn extreme(beats: Comparison, left: &ArrayRef, right: &ArrayRef) -> Option<ArrayRef> {
    let [left, right] = [left, right].map(|it| it.as_primitive_opt::<Int64Type>().filter(|it| it.null_count() == 0));
    let best = |a: i64, b: i64| Some(if beats == Comparison::Less { a.min(b) } else { a.max(b) });
    Some(Arc::new(Int64Array::from(pairwise(left?.values(), right?.values(), &None, best)?)))
}

fn narrowed(values: Int64Array, ty: Type) -> Option<ArrayRef> {
    // With no branch, so that it is done for several values at once.
    let fits_in =
        |bits: u32| values.values().iter().fold(0, |all, value| all | value.wrapping_add(1 << (bits - 1))) >> bits == 0;
    let fits = match ty {
        Type::Int2 => fits_in(i16::BITS),
        Type::Int4 => fits_in(i32::BITS),
        _ => true,
    };
    fits.then(|| Arc::new(values) as _)
}

fn integers(operator: Arithmetic, left: &[i64], right: &[i64], nulls: &Option<NullBuffer>) -> Option<Vec<i64>> {
    // No sum or difference of 32-bit integers overflows, and without the check several are computed at once.
    let are_small = |values: &[i64]| values.iter().fold(0, |all, value| all | value.wrapping_add(1 << 31)) >> 32 == 0;
    match operator {
        Arithmetic::Add if are_small(left) && are_small(right) => {
            pairwise(left, right, nulls, |a, b| Some(a.wrapping_add(b)))
        }
        Arithmetic::Subtract if are_small(left) && are_small(right) => {
            pairwise(left, right, nulls, |a, b| Some(a.wrapping_sub(b)))
        }
        Arithmetic::Add => pairwise(left, right, nulls, i64::checked_add),
        Arithmetic::Subtract => pairwise(left, right, nulls, i64::checked_sub),
        Arithmetic::Multiply => pairwise(left, right, nulls, i64::checked_mul),
        Arithmetic::Divide => pairwise(left, right, nulls, i64::checked_div),
        Arithmetic::Modulo => pairwise(left, right, nulls, i64::checked_rem),
    }
}

/// An infinity or a zero may be an overflow or an underflow, which are errors.
fn floats(operator: Arithmetic, left: &[f64], right: &[f64], nulls: &Option<NullBuffer>) -> Option<Vec<f64>> {
    let checked =
        |result: f64, may_be_zero: bool| (result.is_finite() & (may_be_zero | (result != 0.0))).then_some(result);
    match operator {
        Arithmetic::Add => pairwise(left, right, nulls, |a, b| checked(a + b, true)),
        Arithmetic::Subtract => pairwise(left, right, nulls, |a, b| checked(a - b, true)),
        Arithmetic::Multiply => pairwise(left, right, nulls, |a, b| checked(a * b, (a == 0.0) | (b == 0.0))),
        Arithmetic::Divide => pairwise(left, right, nulls, |a, b| checked(a / b, a == 0.0)),
        Arithmetic::Modulo => None,
    }
}

/// `None` if `operation` fails for a row that is not NULL.
#[inline(always)]
fn pairwise<T: Copy + Default>(
    left: &[T],
    right: &[T],
    nulls: &Option<NullBuffer>,
    operation: impl Fn(T, T) -> Option<T>,
) -> Option<Vec<T>> {
    let mut has_failed = false;
    let mut apply = |a, b| {
        let result = operation(a, b);
        has_failed |= result.is_none();
        result.unwrap_or_default()
    };
    let results = match (left, right) {
        (&[a], _) => right.iter().map(|&b| apply(a, b)).collect(),
        (_, &[b]) => left.iter().map(|&a| apply(a, b)).collect(),
        _ => left.iter().zip(right).map(|(&a, &b)| apply(a, b)).collect(),
    };
    let at = |values: &[T], row: usize| values[row.min(values.len() - 1)];
    let succeeds = |row| operation(at(left, row), at(right, row)).is_some();
    (!has_failed || nulls.as_ref()?.valid_indices().all(succeeds)).then_some(results)
}
