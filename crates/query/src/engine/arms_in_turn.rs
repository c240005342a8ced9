//! The arms of a `UNION ALL` give their rows in turn, as under every serial plan of PostgreSQL's. People rely on that for "this
//! row, or else a default", and for a total under a report.
//!
//! DataFusion runs all arms at once. It still does beneath a sort, an aggregate or a join, where their order cannot show.
//! Elsewhere each arm is as parallel as before, but starts only when the one before it has ended.
//!
//! Where our plan shuffles rows and PostgreSQL's does not, the binder numbers them instead (`bind/places.rs`).

use std::fmt;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::materialized_cte::MaterializedCteExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties, execute_stream,
};
use futures::{StreamExt, TryStreamExt, stream};

use crate::columns::under_schema;

type Plan = Arc<dyn ExecutionPlan>;

/// Replaces each union whose order can show. It must run before DataFusion decides where to merge partitions.
#[derive(Debug)]
pub struct TakeArmsInTurn;

impl PhysicalOptimizerRule for TakeArmsInTurn {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        take_in_turn(plan, true)
    }

    fn name(&self) -> &str {
        "TakeArmsInTurn"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn take_in_turn(plan: Plan, order_shows: bool) -> Result<Plan> {
    let shows_below = if plan.is::<SortExec>() || plan.is::<AggregateExec>() || plan.name().ends_with("JoinExec") {
        false
    } else if plan.is::<WindowAggExec>() || plan.is::<BoundedWindowAggExec>() {
        plan.required_input_ordering()[0].is_none()
    } else {
        order_shows || plan.is::<GlobalLimitExec>() || plan.is::<LocalLimitExec>() || plan.is::<MaterializedCteExec>()
    };
    let plan = plan.map_children(|input| take_in_turn(input, shows_below).map(Transformed::yes))?.data;
    if !order_shows || !plan.is::<UnionExec>() {
        return Ok(plan);
    }
    let properties = PlanProperties::new(
        EquivalenceProperties::new(plan.schema()),
        Partitioning::UnknownPartitioning(1),
        EmissionType::Incremental,
        Boundedness::Bounded,
    );
    Ok(Arc::new(ArmsInTurn { arms: plan.children().into_iter().cloned().collect(), properties: Arc::new(properties) }))
}

/// A union with one partition, which has all the rows of each arm before any of the next.
#[derive(Debug)]
pub struct ArmsInTurn {
    arms: Vec<Plan>,
    properties: Arc<PlanProperties>,
}

impl DisplayAs for ArmsInTurn {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for ArmsInTurn {
    fn name(&self) -> &str {
        "ArmsInTurn"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        self.arms.iter().collect()
    }

    fn with_new_children(self: Arc<Self>, arms: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(ArmsInTurn { arms, properties: self.properties.clone() }))
    }

    fn benefits_from_input_partitioning(&self) -> Vec<bool> {
        vec![false; self.arms.len()]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, _: usize, task: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let schema = self.schema();
        let batches = stream::iter(self.arms.clone()).map(move |arm| execute_stream(arm, task.clone())).try_flatten();
        let batches = batches.map(move |batch| Ok(under_schema(batch?, &schema)?));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
