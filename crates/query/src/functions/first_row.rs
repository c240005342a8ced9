//! A window function that is 1 for one row of each partition, and more for the others. `DISTINCT` in an aggregate is a filter on it.
//!
//! It is `row_number` under another name, which lets [the engine](crate::engine) compute it with no sort.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::Result;
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{
    Expr, PartitionEvaluator, Signature, Volatility, WindowFrame, WindowUDF, WindowUDFImpl,
};

/// The function's name.
pub const FIRST_ROW: &str = "first_row";

/// The call for partitions by `keys`. Its result is unsigned.
pub fn first_row(keys: Vec<Expr>) -> Expr {
    let function = WindowUDF::from(FirstRow(Signature::nullary(Volatility::Immutable)));
    let mut call = WindowFunction::new(Arc::new(function), Vec::new());
    (call.params.partition_by, call.params.window_frame) = (keys, WindowFrame::new(Some(true)));
    call.into()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct FirstRow(Signature);

impl WindowUDFImpl for FirstRow {
    fn name(&self) -> &str {
        FIRST_ROW
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn field(&self, call: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Arc::new(Field::new(call.name(), DataType::UInt64, false)))
    }

    fn partition_evaluator(&self, call: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        row_number_udwf().partition_evaluator_factory(call)
    }
}
