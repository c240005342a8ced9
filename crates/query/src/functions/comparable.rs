//! Arrow compares what is stored. For many types that is not what PostgreSQL compares: `1.5` equals `1.50`, the two
//! float zeros are equal, `char(n)` ignores trailing spaces, and a month equals 30 days. Whatever compares,
//! sorts, groups or joins such values does so on their *comparable* form.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BinaryBuilder, Float64Array, StringArray};
use datafusion::arrow::datatypes::{DataType, Float64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use freshet_types::row::Field;
use freshet_types::{Numeric, SqlResult, Type, key};
use freshet_value::numeric::NUMERIC;
use freshet_value::sort_key::check_comparable;

use super::operation::{check_typed, like_operand};
use crate::columns::{self, Reader};

static COMPARABLE: LazyLock<ScalarUDF> = LazyLock::new(|| Comparable::function(false));
static COMPARABLE_NUMERIC: LazyLock<ScalarUDF> = LazyLock::new(|| Comparable::function(true));

/// For comparing with a value whose length or scale may differ.
pub fn comparable(expr: Expr, ty: Type) -> Expr {
    match ty {
        Type::Numeric(_) => COMPARABLE_NUMERIC.call(vec![expr]),
        Type::Float4 | Type::Float8 | Type::Char(_) | Type::Interval => COMPARABLE.call(vec![expr]),
        _ => expr,
    }
}

/// For comparing the values of one expression with each other, where no collation or sort key is needed.
pub fn sort_key(expr: Expr, ty: Type) -> SqlResult<Expr> {
    check_comparable(ty).map(|()| if sorts_as_stored(ty) { expr } else { comparable(expr, ty) })
}

/// Whether Arrow finds the same values equal as PostgreSQL does, and sorts them as a primary key does.
pub fn sorts_as_stored(ty: Type) -> bool {
    const DIGITS_MAX: u8 = Numeric::PRECISION_MAX;
    match ty {
        Type::Numeric(bounds) => bounds.is_some_and(|(precision, scale)| {
            precision <= DIGITS_MAX.into() && (0..=DIGITS_MAX.into()).contains(&scale)
        }),
        Type::Float4 | Type::Float8 | Type::Char(_) | Type::Interval => false,
        _ => ty.key_is_exact(),
    }
}

/// Undoes [`comparable`].
pub fn original(expr: &Expr) -> &Expr {
    match expr {
        Expr::ScalarFunction(call) if *call.func == *COMPARABLE => &call.args[0],
        _ => original_numeric(expr).unwrap_or(expr),
    }
}

/// The numeric whose comparable form `expr` is.
pub fn original_numeric(expr: &Expr) -> Option<&Expr> {
    match expr {
        Expr::ScalarFunction(call) if *call.func == *COMPARABLE_NUMERIC => Some(&call.args[0]),
        _ => None,
    }
}

/// The key of the value of a column of type `ty` whose comparable form is `literal`, if there is one.
pub fn key_of(literal: &ScalarValue, ty: Type) -> Option<Vec<u8>> {
    match (literal, ty) {
        (ScalarValue::Binary(key), Type::Numeric(_) | Type::Interval) => key.clone(),
        (ScalarValue::Utf8(Some(text)), Type::Char(_)) if text.ends_with(' ') => None,
        _ if literal.is_null() || literal.data_type() != columns::data_type(ty) => None,
        _ => {
            let mut bytes = Vec::new();
            key::encode(&columns::value(literal, ty).ok()?, ty, &mut bytes);
            Some(bytes)
        }
    }
}

/// Leaves one zero and one NaN. An array of anything but floats is left as it is.
pub fn canonical_floats(values: ArrayRef) -> ArrayRef {
    let Some(floats) = values.as_primitive_opt::<Float64Type>() else { return values };
    Arc::<Float64Array>::new(floats.unary(|value| if value.is_nan() { f64::NAN.abs() } else { value + 0.0 }))
}

/// Numerics and intervals are compared by the bytes that they would have in a primary key.
pub fn keys(values: &ArrayRef, ty: Type) -> ArrayRef {
    let (reader, mut key) = (Reader::new(values, ty), Vec::new());
    let mut keys = BinaryBuilder::with_capacity(values.len(), 12 * values.len());
    for field in (0..values.len()).map(|row| reader.field(row)) {
        if matches!(field, Field::Null) {
            keys.append_null();
        } else {
            key.clear();
            key::encode(field, ty, &mut key);
            keys.append_value(&key);
        }
    }
    Arc::new(keys.finish())
}

/// Whether `function` is the one that [`comparable`] calls.
pub fn is_comparable(function: &ScalarUDF) -> bool {
    function.inner().downcast_ref::<Comparable>().is_some()
}

/// The comparable form of floats, chars, numerics or intervals.
pub fn comparable_array(values: ArrayRef) -> ArrayRef {
    match values.data_type() {
        DataType::Float64 => canonical_floats(values),
        DataType::Utf8 => {
            let trimmed = values.as_string::<i32>().iter().map(|text| Some(text?.trim_end_matches(' ')));
            Arc::new(trimmed.collect::<StringArray>())
        }
        DataType::Binary => keys(&values, NUMERIC),
        _ => keys(&values, Type::Interval),
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Comparable {
    of_numerics: bool,
    signature: Signature,
}

impl Comparable {
    fn function(of_numerics: bool) -> ScalarUDF {
        Comparable { of_numerics, signature: Signature::any(1, Volatility::Immutable) }.into()
    }
}

impl ScalarUDFImpl for Comparable {
    fn name(&self) -> &str {
        "comparable"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(if matches!(types[0], DataType::FixedSizeBinary(_)) { DataType::Binary } else { types[0].clone() })
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        check_typed(&call)?;
        like_operand(comparable_array(call.args[0].to_array(1)?), &call.args[0])
    }
}
