//! A value under a number, which changes nothing but makes it an expression of its own. So one value can be several keys of
//! grouping sets, and neither the binder nor DataFusion takes one of them for another.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, lit,
};

pub fn numbered_copy(value: Expr, number: usize) -> Expr {
    ScalarUDF::from(NumberedCopy(Signature::any(2, Volatility::Immutable))).call(vec![value, lit(number as u64)])
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct NumberedCopy(Signature);

impl ScalarUDFImpl for NumberedCopy {
    fn name(&self) -> &str {
        "copy"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Ok(call.args.swap_remove(0))
    }
}
