//! One of two equal values, where we cannot tell which of them PostgreSQL shows. It refuses if they look different.

use datafusion::arrow::compute::kernels::cmp::distinct;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use freshet_types::SqlError;

use crate::error::external;

/// Both have the same type.
pub fn alike(first: Expr, second: Expr) -> Expr {
    ScalarUDF::from(Alike(Signature::variadic_any(Volatility::Immutable))).call(vec![first, second])
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Alike(Signature);

impl ScalarUDFImpl for Alike {
    fn name(&self) -> &str {
        "alike"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[0].clone())
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arrays = ColumnarValue::values_to_arrays(&call.args)?;
        if distinct(&arrays[0], &arrays[1])?.true_count() > 0 {
            let refusal = SqlError::unsupported("this USING column, whose equal values look different,");
            return Err(external(refusal.with_hint("Name the table whose column you want.")));
        }
        Ok(call.args.swap_remove(0))
    }
}
