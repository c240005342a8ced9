//! Tells a scan by column that nothing depends on the order of its rows. The store then need not merge its segments.
//!
//! A scan claims key order, and DataFusion may have relied on that without a trace, as when it drops a sort. So the
//! order is given up only beneath an aggregate that makes no use of it, through operators that are known to make none.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::aggregates::order::GroupClusteringMode;
use datafusion::physical_plan::repartition::RepartitionExec;

use super::origins::with_children;
use super::table::TableScan;

type Plan = Arc<dyn ExecutionPlan>;

/// Each gives the same rows in whatever order its inputs come.
const INDIFFERENT: [&str; 7] = [
    "FilterExec",
    "ProjectionExec",
    "HashJoinExec",
    "UnionExec",
    "CoalescePartitionsExec",
    "CooperativeExec",
    "Unordered",
];

/// Lets each scan in the plan give its rows in any order, if it may.
pub fn free_scans_of_order(plan: Plan) -> Result<Plan> {
    free(&plan, false)
}

fn free(node: &Plan, is_free: bool) -> Result<Plan> {
    if let Some(scan) = node.downcast_ref::<TableScan>().filter(|_| is_free).and_then(TableScan::in_any_order) {
        return Ok(Arc::new(scan));
    }
    let are_inputs_free = if let Some(aggregate) = node.downcast_ref::<AggregateExec>() {
        matches!(aggregate.group_clustering_mode(), GroupClusteringMode::None)
            && aggregate.aggr_expr().iter().all(|call| call.order_bys().is_empty())
    } else if let Some(repartition) = node.downcast_ref::<RepartitionExec>() {
        is_free && !repartition.preserve_order()
    } else {
        is_free && node.fetch().is_none() && INDIFFERENT.contains(&node.name())
    };
    with_children(node, node.children().into_iter().map(|child| free(child, are_inputs_free)).collect::<Result<_>>()?)
}
