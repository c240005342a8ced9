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
//!
//! A *hold* is a fence that reads some columns, so that they are computed although nothing else reads them. It stays in the plan,
//! and lets any condition on other columns pass.

use std::iter::successors;
use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{
    ColumnarValue, Expr, Filter, LogicalPlan, LogicalPlanBuilder, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, Volatility, lit,
};

/// Puts a fence above `rows`.
pub fn fenced(rows: LogicalPlan) -> Result<LogicalPlan> {
    holding(rows, Vec::new())
}

/// Puts a hold on `columns` above `rows`.
pub fn holding(rows: LogicalPlan, columns: Vec<Expr>) -> Result<LogicalPlan> {
    let fence = ScalarUDF::from(Fence(Signature::variadic_any(Volatility::Immutable)));
    Filter::try_new(fence.call([vec![lit(true)], columns].concat()), Arc::new(rows)).map(LogicalPlan::Filter)
}

/// Puts a hold on no column above `rows`. The columns that are read above it are then computed for all those rows.
pub fn computed_here(rows: LogicalPlan) -> Result<LogicalPlan> {
    holding(rows, vec![lit(true)])
}

/// Whether the top node of `plan` is from [`computed_here`].
pub fn is_computed_here(plan: &LogicalPlan) -> bool {
    matches!(held_by(plan), Some([Expr::Literal(..)]))
}

/// The first `count` of `rows`, with their held columns computed for no others. `None` unless that spares some.
pub fn limited_beneath_holds(rows: &LogicalPlan, count: usize) -> Result<Option<LogicalPlan>> {
    let keeps_every_row = |node: &LogicalPlan| matches!(node, LogicalPlan::Projection(_)) || is_fence(node);
    let mut steps = Vec::from_iter(successors(Some(rows), |node| keeps_every_row(node).then(|| node.inputs()[0])));
    let source = steps.pop().expect("it has at least `rows`");
    let is_hold = |node: &&LogicalPlan| is_fence(node) && !is_bare_fence(node);
    if !steps.iter().any(is_hold) || source.max_rows().is_some_and(|most| most <= count) {
        return Ok(None);
    }
    let limited = LogicalPlanBuilder::from(source.clone()).limit(0, Some(count))?.build()?;
    steps.into_iter().try_rfold(limited, |input, node| node.with_new_exprs(node.expressions(), vec![input])).map(Some)
}

/// The columns that the top node of `plan` holds, if it is a fence.
pub fn held_by(plan: &LogicalPlan) -> Option<&[Expr]> {
    let LogicalPlan::Filter(Filter { predicate: Expr::ScalarFunction(call), .. }) = plan else { return None };
    call.func.inner().downcast_ref::<Fence>().map(|_| &call.args[1..])
}

/// Whether the top node of `plan` is a fence.
pub fn is_fence(plan: &LogicalPlan) -> bool {
    held_by(plan).is_some()
}

/// Whether the top node of `plan` is a fence that holds no column, and so may be taken out.
pub fn is_bare_fence(plan: &LogicalPlan) -> bool {
    held_by(plan).is_some_and(<[_]>::is_empty)
}

/// Takes the fences out of a plan in which no condition will move again.
pub fn without_fences(plan: LogicalPlan) -> Result<LogicalPlan> {
    let bare = plan.transform_up_with_subqueries(|node| {
        Ok(if is_bare_fence(&node) { Transformed::yes(node.inputs()[0].clone()) } else { Transformed::no(node) })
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
