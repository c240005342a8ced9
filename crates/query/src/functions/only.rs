//! The value of a correlated scalar subquery, from its first value and its number of rows. Too many
//! rows are an error only for an outer row that asks.

use datafusion::arrow::array::AsArray;
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use freshet_sql::error::too_many_rows;

use super::operation::check_typed;
use crate::error::external;

pub fn only(first: Expr, rows: Expr) -> Expr {
    ScalarUDF::from(Only(Signature::any(2, Volatility::Immutable))).call(vec![first, rows])
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Only(Signature);

impl ScalarUDFImpl for Only {
    fn name(&self) -> &str {
        "only"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        check_typed(&call)?;
        let rows = call.args[1].to_array(call.number_rows)?;
        if rows.as_primitive::<Int64Type>().iter().any(|rows| rows > Some(1)) {
            return Err(external(too_many_rows()));
        }
        Ok(call.args.swap_remove(0))
    }
}
