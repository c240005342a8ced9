//! DataFusion runs a query's scalar subqueries all at once, before the rest. But one may read shared rows
//! that need another's value. So in a query that shares rows they run one by one. They are listed in the
//! plan's order, where shared rows come before all that read them.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::materialized_cte::MaterializedCteExec;
use datafusion::physical_plan::scalar_subquery::ScalarSubqueryExec;

pub fn sequence_subqueries(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    let sequenced = plan.transform_up(|node| match node.downcast_ref::<ScalarSubqueryExec>() {
        Some(all) if all.input().exists(|node| Ok(node.is::<MaterializedCteExec>()))? => {
            let chain = all.subqueries().iter().rfold(all.input().clone(), |rest, first| {
                Arc::new(ScalarSubqueryExec::new(rest, vec![first.clone()], all.results().clone()))
            });
            Ok(Transformed::yes(chain))
        }
        _ => Ok(Transformed::no(node)),
    });
    Ok(sequenced?.data)
}
