//! Arrow compares what is stored. For three types that is not what PostgreSQL compares: `1.5` equals
//! `1.50`, the two float zeros are equal, and `char(n)` ignores trailing spaces. Whatever compares,
//! sorts, groups or joins such values does so on their *comparable* form.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{ArrayRef, AsArray, Decimal256Array, Float64Array, StringArray};
use datafusion::arrow::datatypes::{DataType, Float64Type, i256};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use freshet_types::{Numeric, SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::format::type_name;

use super::operation::check_typed;
use crate::columns;

const SCALE: u8 = Numeric::PRECISION_MAX;
const DECIMAL: DataType = DataType::Decimal256(2 * SCALE, SCALE as i8);

static COMPARABLE: LazyLock<ScalarUDF> = LazyLock::new(|| Comparable(Signature::any(1, Volatility::Immutable)).into());

/// For comparing with a value whose length or scale may differ.
pub fn comparable(expr: Expr, ty: Type) -> Expr {
    match ty {
        Type::Float4 | Type::Float8 | Type::Numeric(_) | Type::Char(_) => COMPARABLE.call(vec![expr]),
        _ => expr,
    }
}

/// For comparing the values of one expression with each other.
pub fn sort_key(expr: Expr, ty: Type) -> SqlResult<Expr> {
    match ty {
        Type::Json => {
            let message = format!("could not identify a comparison operator for type {}", type_name(ty));
            Err(SqlError::new(SqlState::UNDEFINED_FUNCTION, message))
        }
        Type::Jsonb => Err(SqlError::unsupported("comparing jsonb")),
        _ if sorts_as_stored(ty) => Ok(expr),
        _ => Ok(comparable(expr, ty)),
    }
}

pub fn sorts_as_stored(ty: Type) -> bool {
    !matches!(ty, Type::Float4 | Type::Float8 | Type::Numeric(None) | Type::Char(_) | Type::Json | Type::Jsonb)
}

/// Undoes [`comparable`].
pub fn original(expr: &Expr) -> &Expr {
    match expr {
        Expr::ScalarFunction(call) if *call.func == *COMPARABLE => &call.args[0],
        _ => expr,
    }
}

/// The value of a column of type `ty` whose comparable form is `literal`, if there is one.
pub fn value_of(literal: &ScalarValue, ty: Type) -> Option<Value> {
    match (literal, ty) {
        (ScalarValue::Decimal256(Some(wide), ..), Type::Numeric(Some((_, scale)))) => {
            let digits = wide.checked_div(unit(scale))?.to_i128()?;
            let number = Numeric { digits, scale };
            (number.is_finite() && widen(number) == *wide).then_some(Value::Numeric(number))
        }
        (_, Type::Numeric(_)) => None,
        (ScalarValue::Utf8(Some(text)), Type::Char(_)) if text.ends_with(' ') => None,
        _ if literal.is_null() || literal.data_type() != columns::data_type(ty) => None,
        _ => columns::value(literal, ty).ok(),
    }
}

/// Leaves one zero and one NaN. An array of anything but floats is left as it is.
pub fn canonical_floats(values: ArrayRef) -> ArrayRef {
    let Some(floats) = values.as_primitive_opt::<Float64Type>() else { return values };
    Arc::<Float64Array>::new(floats.unary(|value| if value.is_nan() { f64::NAN.abs() } else { value + 0.0 }))
}

/// The number in units of 10^-38.
pub fn widen(number: Numeric) -> i256 {
    i256::from_i128(number.digits) * unit(number.scale)
}

fn unit(scale: u8) -> i256 {
    i256::from_i128(10_i128.pow((SCALE - scale).into()))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Comparable(Signature);

impl ScalarUDFImpl for Comparable {
    fn name(&self) -> &str {
        "comparable"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(if matches!(types[0], DataType::FixedSizeBinary(_)) { DECIMAL } else { types[0].clone() })
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        check_typed(&call)?;
        let values = call.args[0].to_array(call.number_rows)?;
        let keys: ArrayRef = match values.data_type() {
            DataType::Float64 => canonical_floats(values),
            DataType::Utf8 => {
                let trimmed = values.as_string::<i32>().iter().map(|text| Some(text?.trim_end_matches(' ')));
                Arc::new(trimmed.collect::<StringArray>())
            }
            _ => {
                let widened = values.as_fixed_size_binary().iter().map(|bytes| Some(widen(columns::unpack(bytes?))));
                Arc::new(widened.collect::<Decimal256Array>().with_data_type(DECIMAL))
            }
        };
        Ok(keys.into())
    }
}
