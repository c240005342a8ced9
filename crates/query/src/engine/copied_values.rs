//! `first_value` and its kin can give one long value for every row, and so can `lag` and `lead`, by their default. What their
//! results have beyond their input is [charged](super::window_memory) before they are made. They are otherwise the same.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{ExpressionArgs, PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::window_state::WindowAggState;
use datafusion::logical_expr::{LimitEffect, PartitionEvaluator, ReversedUDWF, Signature, WindowUDF, WindowUDFImpl};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Literal;

use super::window_memory::{SHORT_BYTES_MAX, charge_results};

pub fn charged(function: Arc<WindowUDF>) -> Arc<WindowUDF> {
    match function.name() {
        "first_value" | "last_value" | "nth_value" | "lag" | "lead" => Arc::new(Charged(function).into()),
        _ => function,
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Charged(Arc<WindowUDF>);

impl WindowUDFImpl for Charged {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(types)
    }

    fn expressions(&self, call: ExpressionArgs) -> Vec<Arc<dyn PhysicalExpr>> {
        self.0.expressions(call)
    }

    fn field(&self, call: WindowUDFFieldArgs) -> Result<FieldRef> {
        self.0.field(call)
    }

    fn limit_effect(&self, arguments: &[Arc<dyn PhysicalExpr>]) -> LimitEffect {
        self.0.inner().limit_effect(arguments)
    }

    fn reverse_expr(&self) -> ReversedUDWF {
        match self.0.reverse_expr() {
            ReversedUDWF::Reversed(function) => ReversedUDWF::Reversed(charged(function)),
            other => other,
        }
    }

    fn partition_evaluator(&self, call: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        let constant = |index: usize| Some(call.input_exprs().get(index)?.downcast_ref::<Literal>()?.value());
        let long_default = constant(2).filter(|value| value.size() > SHORT_BYTES_MAX).cloned();
        let offset = if let Some(ScalarValue::Int64(Some(rows))) = constant(1) {
            rows.unsigned_abs() as usize
        } else {
            usize::MAX
        };
        let values = self.0.partition_evaluator_factory(call)?;
        Ok(Box::new(Copies { values, long_default, offset, has_met_long: false }))
    }
}

#[derive(Debug)]
struct Copies {
    values: Box<dyn PartitionEvaluator>,
    long_default: Option<ScalarValue>,
    /// So many rows of a partition get the default.
    offset: usize,
    /// A value may be remembered when its row has gone.
    has_met_long: bool,
}

/// Where each value ends, for a type whose values differ in length.
fn offsets(values: &ArrayRef) -> Option<&[i32]> {
    let of_text = values.as_string_opt::<i32>().map(|texts| texts.value_offsets());
    of_text.or_else(|| values.as_binary_opt::<i32>().map(|bytes| bytes.value_offsets()))
}

impl PartitionEvaluator for Copies {
    fn evaluate_ranges(&mut self, values: &[ArrayRef], frames: &[Range<usize>]) -> Result<ArrayRef> {
        if let Some(ends @ [first, .., last]) = offsets(&values[0]) {
            let is_long = |ends: &[i32]| (ends[1] - ends[0]) as usize > SHORT_BYTES_MAX;
            self.has_met_long = self.has_met_long || ends.windows(2).any(is_long);
            let mut input_bytes = (last - first) as usize + frames.len() * SHORT_BYTES_MAX;
            for frame in frames.iter().take_while(|_| self.has_met_long) {
                let bytes = self.values.evaluate(values, frame)?.size();
                if bytes > input_bytes {
                    charge_results(bytes - input_bytes)?;
                }
                input_bytes = input_bytes.saturating_sub(bytes);
            }
        }
        self.values.evaluate_ranges(values, frames)
    }

    fn evaluate(&mut self, values: &[ArrayRef], rows: &Range<usize>) -> Result<ScalarValue> {
        let result = self.values.evaluate(values, rows)?;
        if self.long_default.as_ref() == Some(&result) {
            charge_results(result.size())?;
        }
        Ok(result)
    }

    fn evaluate_all(&mut self, values: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        if let Some(default) = &self.long_default {
            charge_results(default.size().saturating_mul(self.offset.min(rows)))?;
        }
        self.values.evaluate_all(values, rows)
    }

    fn memoize(&mut self, state: &mut WindowAggState) -> Result<()> {
        self.values.memoize(state)
    }

    fn get_range(&self, row: usize, rows: usize) -> Result<Range<usize>> {
        self.values.get_range(row, rows)
    }

    fn is_causal(&self) -> bool {
        self.values.is_causal()
    }

    fn supports_bounded_execution(&self) -> bool {
        self.values.supports_bounded_execution()
    }

    fn uses_window_frame(&self) -> bool {
        self.values.uses_window_frame()
    }
}
