//! Arithmetic and casts of integers, floats and [narrow](Narrow) numerics.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Float64Array, Int64Array};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::datatypes::{Float64Type, Int64Type};
use freshet_types::{Numeric, Type};
use freshet_value::arithmetic::Arithmetic;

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
        (Type::Numeric(_), Float8) => {
            let Narrow { digits, scale, nulls } = Narrow::of(values.as_binary())?;
            let is_exact = scale <= EXACT_SCALE_MAX && digits.iter().all(|it| it.unsigned_abs() <= EXACT_DIGITS_MAX);
            let divisor = is_exact.then(|| 10_i128.pow(scale.into()) as f64)?;
            Some(Arc::new(Float64Array::new(digits.iter().map(|&digits| digits as f64 / divisor).collect(), nulls)))
        }
        _ => None,
    }
}

fn narrowed(values: Int64Array, ty: Type) -> Option<ArrayRef> {
    let fits = match ty {
        Type::Int2 => values.values().iter().all(|&value| i16::try_from(value).is_ok()),
        Type::Int4 => values.values().iter().all(|&value| i32::try_from(value).is_ok()),
        _ => true,
    };
    fits.then(|| Arc::new(values) as _)
}

fn integers(operator: Arithmetic, left: &[i64], right: &[i64], nulls: &Option<NullBuffer>) -> Option<Vec<i64>> {
    match operator {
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
