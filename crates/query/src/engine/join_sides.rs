//! How hash joins run, once the [planner](crate::joins) has put the smaller side of each on the left.
//!
//! All partitions share one table of that side. So the larger side is never shuffled, and keeps its order.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};

/// It takes the place of DataFusion's choice, whose estimates are only guesses.
#[derive(Debug)]
pub struct HoldLeftSides;

impl PhysicalOptimizerRule for HoldLeftSides {
    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        let chosen = plan.transform_up(|node| match node.downcast_ref::<HashJoinExec>() {
            Some(join) => Ok(Transformed::yes(Arc::new(
                join.builder().with_partition_mode(PartitionMode::CollectLeft).build()?,
            ) as _)),
            None => Ok(Transformed::no(node)),
        });
        Ok(chosen?.data)
    }

    fn name(&self) -> &str {
        "HoldLeftSides"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
