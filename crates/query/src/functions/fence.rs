//! A fence is a filter that lets every row pass, and that no condition which can fail is moved beneath.
//!
//! The binder puts one wherever PostgreSQL's planner moves no condition (`subquery_is_pushdown_safe` and `SS_process_ctes`).
//! People rely on those places to keep a cast or a division from rows that it would fail for:
//!
//! ```sql
//! WITH clean AS MATERIALIZED (SELECT * FROM answers JOIN questions USING (id) WHERE is_number)
//! SELECT * FROM clean WHERE answer::int > 5 AND id < 100
//! ```
//!
//! Here the cast stays above the join, while `id < 100` still narrows the scans. Fences are taken out once the joins have been
//! ordered, so they cost nothing when the query runs.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{
    ColumnarValue, Expr, Filter, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, lit,
};

/// Puts a fence above `rows`.
pub fn fenced(rows: LogicalPlan) -> Result<LogicalPlan> {
    let passes = ScalarUDF::from(Fence(Signature::any(1, Volatility::Immutable))).call(vec![lit(true)]);
    Filter::try_new(passes, Arc::new(rows)).map(LogicalPlan::Filter)
}

/// Whether the top node of `plan` is a fence.
pub fn is_fence(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Filter(Filter { predicate: Expr::ScalarFunction(call), .. })
        if call.func.inner().downcast_ref::<Fence>().is_some())
}

/// Takes the fences out of a plan in which no condition will move again.
pub fn without_fences(plan: LogicalPlan) -> Result<LogicalPlan> {
    let bare = plan.transform_up_with_subqueries(|node| {
        Ok(if is_fence(&node) { Transformed::yes(node.inputs()[0].clone()) } else { Transformed::no(node) })
    });
    Ok(bare?.data)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Fence(Signature);

impl ScalarUDFImpl for Fence {
    fn name(&self) -> &str {
        "fence"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn should_evaluate_const(&self, _: &[&ScalarValue]) -> bool {
        false
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Ok(call.args.swap_remove(0))
    }
}
