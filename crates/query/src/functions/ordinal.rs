//! A float as an integer that sorts as it does, and from which it can be had back. Unlike its
//! [comparable](super::comparable) form, this keeps the sign of a zero. NaN comes last.

use std::sync::Arc;

use datafusion::arrow::array::AsArray;
use datafusion::arrow::datatypes::{DataType, Float64Type, Int64Type};
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use super::operation::check_typed;

pub fn to_ordinal(float: Expr) -> Expr {
    convert(float, DataType::Int64)
}

pub fn from_ordinal(ordinal: Expr) -> Expr {
    convert(ordinal, DataType::Float64)
}

fn convert(value: Expr, to: DataType) -> Expr {
    ScalarUDF::from(Convert { to, signature: Signature::any(1, Volatility::Immutable) }).call(vec![value])
}

/// The ordinal of one float.
#[inline(always)]
pub fn ordinal_of(float: f64) -> i64 {
    mirror_negatives(if float.is_nan() { f64::NAN.abs() } else { float }.to_bits().cast_signed())
}

/// The bits of negative floats count the wrong way. This is its own inverse.
fn mirror_negatives(bits: i64) -> i64 {
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Convert {
    to: DataType,
    signature: Signature,
}

impl ScalarUDFImpl for Convert {
    fn name(&self) -> &str {
        if self.to.is_floating() { "from_ordinal" } else { "to_ordinal" }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.to.clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        check_typed(&call)?;
        let values = call.args[0].to_array(call.number_rows)?;
        Ok(ColumnarValue::Array(if self.to.is_floating() {
            let float = |ordinal| f64::from_bits(mirror_negatives(ordinal).cast_unsigned());
            Arc::new(values.as_primitive::<Int64Type>().unary::<_, Float64Type>(float))
        } else {
            Arc::new(values.as_primitive::<Float64Type>().unary::<_, Int64Type>(ordinal_of))
        }))
    }
}
