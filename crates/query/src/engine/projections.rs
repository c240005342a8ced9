//! Nothing is computed for a row that a filter or a limit leaves out. It might fail, and its error might quote a hidden row.
//!
//! DataFusion moves any projection below those, if it has fewer columns than they do. So while it does that, they are covered.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::projection_pushdown::ProjectionPushdown;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::projection::{ProjectionExec, try_embed_projection};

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
        let bare = ProjectionPushdown::new().optimize(covered.data, config)?.transform_up(|node| {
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

/// A filter need copy only the columns that are used.
fn narrow_filter(projection: &ProjectionExec) -> Result<Option<Plan>> {
    match projection.input().downcast_ref::<FilterExec>() {
        Some(filter) => try_embed_projection(projection, filter),
        None => Ok(None),
    }
}
