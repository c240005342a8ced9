//! An aggregate over a sliding frame, computed afresh whenever that moves. Some aggregates cannot take a
//! value back out, and a sum of floats must not: `1e20 + 1 - 1e20` is 0. PostgreSQL does the same.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, new_empty_array};
use datafusion::arrow::compute::concat;
use datafusion::arrow::datatypes::{DataType, FieldRef, Schema};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility};
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};

/// Whether the function can take a value back out by itself, and exactly.
pub fn retracts(function: &AggregateUDF, returns: &DataType) -> bool {
    matches!(function.name(), "count" | "exact_sum" | "min" | "max" | "sum") && !returns.is_floating()
}

pub fn sliding(function: Arc<AggregateUDF>) -> Arc<AggregateUDF> {
    Arc::new(Sliding { function, signature: Signature::variadic_any(Volatility::Immutable) }.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Sliding {
    function: Arc<AggregateUDF>,
    signature: Signature,
}

impl AggregateUDFImpl for Sliding {
    fn name(&self) -> &str {
        self.function.name()
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.function.return_type(types)
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let aggregate = AggregateExprBuilder::new(self.function.clone(), call.exprs.to_vec());
        let aggregate = aggregate.schema(Arc::new(Schema::clone(call.schema))).alias(call.name).build()?;
        let empty = |field: &FieldRef| new_empty_array(field.data_type());
        Ok(Box::new(Frame { aggregate, arguments: call.expr_fields.iter().map(empty).collect(), result: None }))
    }
}

#[derive(Debug)]
struct Frame {
    aggregate: AggregateFunctionExpr,
    arguments: Vec<ArrayRef>,
    /// Peers have one frame, and there may be any number of them.
    result: Option<ScalarValue>,
}

impl Accumulator for Frame {
    fn update_batch(&mut self, entering: &[ArrayRef]) -> Result<()> {
        self.result = None;
        for (held, entering) in self.arguments.iter_mut().zip(entering) {
            *held = concat(&[held, entering])?;
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn retract_batch(&mut self, leaving: &[ArrayRef]) -> Result<()> {
        self.result = None;
        let leaving = leaving[0].len();
        self.arguments.iter_mut().for_each(|held| *held = held.slice(leaving, held.len() - leaving));
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        if let Some(result) = &self.result {
            return Ok(result.clone());
        }
        let mut accumulator = self.aggregate.create_accumulator()?;
        accumulator.update_batch(&self.arguments)?;
        Ok(self.result.insert(accumulator.evaluate()?).clone())
    }

    fn size(&self) -> usize {
        self.arguments.iter().map(Array::get_array_memory_size).chain(self.result.iter().map(ScalarValue::size)).sum()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a frame is never split")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a frame is never split")
    }
}
