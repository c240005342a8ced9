//! Nothing is computed for a row that a filter or a limit leaves out. It might fail, and its error might quote a hidden row.
//!
//! DataFusion moves any projection below those, if it has fewer columns than they do. So while it does that, they are covered.
//!
//! It also computes the parts of a nested loop's condition that use one side alone for all of that side's rows, even if a `CASE`
//! or an `OR` guards them. That step cannot be told to pass over one join, so a plan that has such a guard does without it.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, CaseExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::projection_pushdown::ProjectionPushdown;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::NestedLoopJoinExec;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::projection::{ProjectionExec, remove_unnecessary_projections, try_embed_projection};

use super::unordered::Unordered;

type Plan = Arc<dyn ExecutionPlan>;

#[derive(Debug)]
pub struct ProjectKeptRows;

impl PhysicalOptimizerRule for ProjectKeptRows {
    fn optimize(&self, plan: Plan, config: &ConfigOptions) -> Result<Plan> {
        let covered = plan.transform_up(|node| {
            let drops_rows = node.is::<FilterExec>() || node.is::<GlobalLimitExec>() || node.fetch().is_some();
            Ok(if drops_rows { Transformed::yes(Unordered::cover(&node)) } else { Transformed::no(node) })
        })?;
        let moved = match covered.data.exists(has_guarded_call)? {
            true => covered.data.transform_down(remove_unnecessary_projections)?.data,
            false => ProjectionPushdown::new().optimize(covered.data, config)?,
        };
        let bare = moved.transform_up(|node| {
            let replacement = match node.downcast_ref::<ProjectionExec>() {
                Some(projection) => narrow_filter(projection)?,
                None => node.downcast_ref::<Unordered>().and_then(Unordered::covered),
            };
            Ok(replacement.map_or(Transformed::no(node), Transformed::yes))
        });
        Ok(bare?.data)
    }

    fn name(&self) -> &str {
        "project_kept_rows"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// Whether `node` is a nested loop whose condition calls a function under a guard. All that can fail is a function.
fn has_guarded_call(node: &Plan) -> Result<bool> {
    let Some(filter) = node.downcast_ref::<NestedLoopJoinExec>().and_then(NestedLoopJoinExec::filter) else {
        return Ok(false);
    };
    filter.expression().exists(|part| {
        let is_guard =
            part.is::<CaseExpr>() || part.downcast_ref::<BinaryExpr>().is_some_and(|it| *it.op() == Operator::Or);
        Ok(is_guard && part.exists(|inner| Ok(inner.is::<ScalarFunctionExpr>()))?)
    })
}

/// A filter need copy only the columns that are used.
fn narrow_filter(projection: &ProjectionExec) -> Result<Option<Plan>> {
    match projection.input().downcast_ref::<FilterExec>() {
        Some(filter) => try_embed_projection(projection, filter),
        None => Ok(None),
    }
}
