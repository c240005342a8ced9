//! A correlated subquery as a function of the outer values that it uses, for [the third plan](crate::third_plan).
//!
//! Each call puts those values in the subquery's plan and runs it, which takes about a millisecond
//! at the least. Small results and failures are remembered, so equal values cost one run.

use std::collections::HashMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, new_empty_array};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::{
    ColumnarValue, Expr, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use freshet_types::SqlResult;
use freshet_types::change::ROW_BYTES_MAX;
use parking_lot::Mutex;

use super::operation::{PER_ROW, check_typed};
use crate::error::{Explained, external, out_of_memory};

/// For one run's values and result together. The runner bounds the number of runs.
const REMEMBERED_BYTES_MAX: usize = 1024;

/// Runs a whole plan that has at most one row, and gives that.
pub type Runner = Arc<dyn Fn(LogicalPlan) -> SqlResult<Option<RecordBatch>> + Send + Sync>;

/// `plan` with `$1`, `$2` and so on in the place of its outer columns, and the reference that each stands for.
pub fn with_placeholders(plan: LogicalPlan) -> SqlResult<(LogicalPlan, Vec<Expr>)> {
    let mut references = Vec::new();
    let mut replace = |part: Expr| {
        let Expr::OuterReferenceColumn(field, _) = &part else { return Ok(Transformed::no(part)) };
        let index = references.iter().position(|known| *known == part).unwrap_or_else(|| {
            references.push(part.clone());
            references.len() - 1
        });
        let placeholder = Placeholder::new_with_field(format!("${}", index + 1), Some(field.clone()));
        Ok(Transformed::yes(Expr::Placeholder(placeholder)))
    };
    let plan = plan.transform_up_with_subqueries(|node| node.map_expressions(|expr| expr.transform_up(&mut replace)));
    Ok((plan.explained()?.data, references))
}

/// The only value of `plan`, or NULL if it has no row. `operands` give its placeholders their values.
pub fn per_row(plan: LogicalPlan, operands: Vec<Expr>, runner: Runner) -> Expr {
    let signature = Signature::variadic_any(Volatility::Immutable);
    ScalarUDF::from(PerRow { plan, runner, signature, results: Mutex::default() }).call(operands)
}

struct PerRow {
    plan: LogicalPlan,
    runner: Runner,
    signature: Signature,
    results: Mutex<HashMap<Vec<ScalarValue>, SqlResult<ScalarValue>>>,
}

impl PerRow {
    fn returns(&self) -> &DataType {
        self.plan.schema().field(0).data_type()
    }

    fn result_for(&self, values: Vec<ScalarValue>) -> SqlResult<ScalarValue> {
        if let Some(result) = self.results.lock().get(&values) {
            return result.clone();
        }
        let plan = self.plan.clone().with_param_values(values.clone()).explained()?;
        let result = (self.runner)(plan).and_then(|row| match row {
            Some(row) => ScalarValue::try_from_array(row.column(0), 0).explained(),
            None => ScalarValue::try_from(self.returns()).explained(),
        });
        let result_bytes = result.as_ref().map_or_else(|error| error.message.len(), ScalarValue::size);
        if ScalarValue::size_of_vec(&values) + result_bytes <= REMEMBERED_BYTES_MAX {
            self.results.lock().insert(values, result.clone());
        }
        result
    }
}

impl ScalarUDFImpl for PerRow {
    fn name(&self) -> &str {
        PER_ROW
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.returns().clone())
    }

    fn should_evaluate_const(&self, _: &[&ScalarValue]) -> bool {
        false
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        check_typed(&call)?;
        if call.number_rows == 0 {
            return Ok(new_empty_array(self.returns()).into());
        }
        let arrays = call.args.iter().map(|it| it.to_array(call.number_rows)).collect::<Result<Vec<_>>>()?;
        let (mut results, mut bytes) = (Vec::new(), 0);
        for row in 0..call.number_rows {
            let values = arrays.iter().map(|array| ScalarValue::try_from_array(array, row)).collect::<Result<_>>()?;
            let result = self.result_for(values).map_err(external)?;
            // The memory pool does not see a batch that is being built.
            bytes += result.size();
            if bytes > ROW_BYTES_MAX {
                return Err(external(out_of_memory()));
            }
            results.push(result);
        }
        Ok(ScalarValue::iter_to_array(results)?.into())
    }
}

impl fmt::Debug for PerRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PER_ROW} {self:p}")
    }
}

impl PartialEq for PerRow {
    fn eq(&self, other: &PerRow) -> bool {
        std::ptr::eq(self, other)
    }
}

impl Eq for PerRow {}

impl Hash for PerRow {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}
