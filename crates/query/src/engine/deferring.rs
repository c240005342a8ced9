//! Ends a [marked](crate::functions::deferred) subquery with no row where it would fail, and keeps its error.

use std::fmt;
use std::future::ready;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::scalar_subquery::ScalarSubqueryExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::StreamExt;

use crate::error::explain;
use crate::functions::deferred::Failure;

type Plan = Arc<dyn ExecutionPlan>;

pub fn defer_failures(plan: Plan) -> Result<Plan> {
    let deferred = plan.transform_up(|node| {
        let Some(all) = node.downcast_ref::<ScalarSubqueryExec>() else { return Ok(Transformed::no(node)) };
        let mut subqueries = all.subqueries().to_vec();
        for subquery in &mut subqueries {
            if let Some(failure) = failure_of(&subquery.plan) {
                subquery.plan = Arc::new(Deferring { input: subquery.plan.clone(), failure });
            }
        }
        let all = ScalarSubqueryExec::new(all.input().clone(), subqueries, all.results().clone());
        Ok(Transformed::yes(Arc::new(all) as Plan))
    });
    Ok(deferred?.data)
}

/// Only operators that pass on their first input lie above the mark.
fn failure_of(plan: &Plan) -> Option<Failure> {
    let mut exprs = plan.downcast_ref::<ProjectionExec>().into_iter().flat_map(ProjectionExec::expr);
    let marked = exprs.find_map(|it| Failure::marked_by(it.expr.downcast_ref::<ScalarFunctionExpr>()?.fun()));
    marked.or_else(|| failure_of(plan.children().first()?))
}

#[derive(Debug)]
struct Deferring {
    input: Plan,
    failure: Failure,
}

impl DisplayAs for Deferring {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for Deferring {
    fn name(&self) -> &str {
        "Deferring"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(Deferring { input: children[0].clone(), failure: self.failure.clone() }))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, partition: usize, task: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let failure = self.failure.clone();
        let batches = self
            .input
            .execute(partition, task)?
            .take_while(move |batch| ready(!matches!(batch, Err(error) if failure.keep(explain(error.find_root())))));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
