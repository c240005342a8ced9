//! An aggregate over a window that looks at its query's cancellation before each row's result, and has a long one
//! [charged](super::window_memory). It is otherwise the same.

use std::sync::Arc;

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, ReversedUDAF, SetMonotonicity, Signature};

use super::cancellation::Cancellation;
use super::window_memory::{SHORT_BYTES_MAX, charge_results};
use crate::error::external;

pub fn watched(function: Arc<AggregateUDF>, cancellation: Cancellation) -> Arc<AggregateUDF> {
    Arc::new(Watched { function, cancellation }.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Watched {
    function: Arc<AggregateUDF>,
    cancellation: Cancellation,
}

impl Watched {
    fn frame(&self, values: Box<dyn Accumulator>) -> Box<dyn Accumulator> {
        Box::new(Frame { values, cancellation: self.cancellation.clone(), first_rows: Some(0) })
    }
}

impl AggregateUDFImpl for Watched {
    fn name(&self) -> &str {
        self.function.name()
    }

    fn signature(&self) -> &Signature {
        self.function.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.function.coerce_types(types)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.function.return_type(types)
    }

    fn return_field(&self, arguments: &[FieldRef]) -> Result<FieldRef> {
        self.function.return_field(arguments)
    }

    fn default_value(&self, returns: &DataType) -> Result<ScalarValue> {
        self.function.default_value(returns)
    }

    fn set_monotonicity(&self, returns: &DataType) -> SetMonotonicity {
        self.function.inner().set_monotonicity(returns)
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        match self.function.reverse_udf() {
            ReversedUDAF::Reversed(function) => ReversedUDAF::Reversed(watched(function, self.cancellation.clone())),
            other => other,
        }
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(self.frame(self.function.accumulator(call)?))
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(self.frame(self.function.create_sliding_accumulator(call)?))
    }
}

#[derive(Debug)]
struct Frame {
    values: Box<dyn Accumulator>,
    cancellation: Cancellation,
    /// How many rows have entered, until the first result. That may be the only one, and be copied for each of them.
    first_rows: Option<usize>,
}

impl Accumulator for Frame {
    fn update_batch(&mut self, entering: &[ArrayRef]) -> Result<()> {
        self.first_rows = self.first_rows.map(|rows| rows + entering.first().map_or(0, |values| values.len()));
        self.values.update_batch(entering)
    }

    fn supports_retract_batch(&self) -> bool {
        self.values.supports_retract_batch()
    }

    fn retract_batch(&mut self, leaving: &[ArrayRef]) -> Result<()> {
        self.values.retract_batch(leaving)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.cancellation.check().map_err(external)?;
        let (result, rows) = (self.values.evaluate()?, self.first_rows.take().unwrap_or(1).max(1));
        if result.size() > SHORT_BYTES_MAX {
            charge_results(result.size().saturating_mul(rows))?;
        }
        Ok(result)
    }

    fn size(&self) -> usize {
        self.values.size()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.values.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.values.merge_batch(states)
    }
}
