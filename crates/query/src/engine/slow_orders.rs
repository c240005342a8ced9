//! DataFusion makes use of an order wherever it can. In two places that is slower than doing without.
//!
//! - It moves a sort below a join, and so sorts a whole table of which the join may keep a few rows.
//! - It keeps groups in their table's order from one stage to the next. A scan's partitions are consecutive ranges of keys,
//!   so they then take turns. That is worth it only if the query wants that order, or if the groups might not fit in memory.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};

use super::unordered::Unordered;
use crate::scan::table::TableScan;

type Plan = Arc<dyn ExecutionPlan>;

/// Of the pool, for each row that may be a group.
const GROUP_BYTES: usize = 128;

#[derive(Debug)]
pub struct AvoidSlowOrders {
    pub pool_bytes: usize,
}

impl PhysicalOptimizerRule for AvoidSlowOrders {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        Ok(self.visit(plan, false)?.data)
    }

    fn name(&self) -> &str {
        "AvoidSlowOrders"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

impl AvoidSlowOrders {
    /// `is_order_wanted` if what lies above would have to sort, or to wait for all rows, were they to lose their order.
    fn visit(&self, node: Plan, is_order_wanted: bool) -> Result<Transformed<Plan>> {
        let mode = node.downcast_ref::<AggregateExec>().map(|aggregate| *aggregate.mode());
        let (sort, is_sort) = (node.downcast_ref::<SortExec>(), node.is::<SortExec>());
        let wants_order = match sort {
            Some(sort) => sort.input().equivalence_properties().ordering_satisfy(sort.expr().clone())?,
            None => node.fetch().is_some() || is_order_wanted && (keeps_rows_apart(&node) || mode.is_some()),
        };
        let visited = node.map_children(|child| {
            let child = self.visit(child, wants_order)?;
            Ok(match is_sort && !wants_order && is_join(&child.data) {
                true => Transformed::yes(Unordered::from_column(0, &child.data)),
                false => child,
            })
        })?;
        let node = &visited.data;
        let takes_turns = mode == Some(AggregateMode::Partial)
            && node.output_ordering().is_some()
            && node.output_partitioning().partition_count() > 1;
        Ok(match takes_turns && !is_order_wanted && scanned_rows(node) <= self.pool_bytes / GROUP_BYTES {
            true => Transformed::yes(Unordered::from_column(0, node)),
            false => visited,
        })
    }
}

fn keeps_rows_apart(node: &Plan) -> bool {
    node.is::<ProjectionExec>() || node.is::<FilterExec>()
}

fn is_join(node: &Plan) -> bool {
    node.is::<HashJoinExec>() || keeps_rows_apart(node) && is_join(node.children()[0])
}

/// About how many rows the scans within `node` read.
pub fn scanned_rows(node: &Plan) -> usize {
    node.downcast_ref::<TableScan>()
        .map_or_else(|| node.children().into_iter().map(scanned_rows).sum(), |scan| scan.rows)
}
