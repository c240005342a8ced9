//! IS NOT DISTINCT FROM, as a plain equality of bytes that are never NULL.
//!
//! DataFusion has joins in which NULLs match, but when it reorders joins it hands that setting on to
//! their neighbours. It is never given one.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, lit,
};

use super::comparable::canonical_floats;
use super::operation::check_typed;

/// The two lists must have the same types.
pub fn same(left: Vec<Expr>, right: Vec<Expr>) -> Expr {
    let encode = ScalarUDF::from(Encode(Signature::variadic_any(Volatility::Immutable)));
    if left.is_empty() { lit(true) } else { encode.call(left).eq(encode.call(right)) }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Encode(Signature);

impl ScalarUDFImpl for Encode {
    fn name(&self) -> &str {
        "row"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Binary)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        check_typed(&call)?;
        let columns = call.args.iter().map(|column| column.to_array(call.number_rows).map(canonical_floats));
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let fields = columns.iter().map(|column| SortField::new(column.data_type().clone())).collect();
        Ok(ColumnarValue::Array(Arc::new(RowConverter::new(fields)?.convert_columns(&columns)?.try_into_binary()?)))
    }
}
