//! An operator that passes its input on, and hides what DataFusion believes of it. No sort is moved below it, either.

use std::fmt;
use std::sync::Arc;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Constraints, Result, Statistics};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr, PhysicalSortExpr};
use datafusion::physical_plan::statistics::{ChildStats, StatisticsArgs};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::StreamExt;

use crate::columns::under_schema;

type Plan = Arc<dyn ExecutionPlan>;

/// Its input's rows, with no claim to unique columns, or to an order by any column from `first` on. If that is the first, nothing is
/// claimed of them at all.
#[derive(Debug)]
pub struct Unordered {
    input: Plan,
    first: usize,
    properties: Arc<PlanProperties>,
}

impl Unordered {
    /// One that hides no order, and only keeps a rule from seeing `input`.
    pub fn cover(input: &Plan) -> Plan {
        Unordered::from_column(usize::MAX, input)
    }

    pub fn covered(&self) -> Option<Plan> {
        (self.first == usize::MAX).then(|| self.input.clone())
    }

    pub fn from_column(first: usize, input: &Plan) -> Plan {
        let is_kept =
            |sort: &&PhysicalSortExpr| collect_columns(&sort.expr).iter().all(|column| column.index() < first);
        let mut claims = EquivalenceProperties::new(input.schema());
        if first > 0 {
            claims = input.properties().eq_properties.clone().with_constraints(Constraints::default());
            claims.clear_orderings();
            let claimed = input.properties().eq_properties.oeq_class();
            claims.add_orderings(claimed.iter().map(|order| order.iter().take_while(is_kept).cloned()));
        }
        let properties = Arc::new(PlanProperties::clone(input.properties()).with_eq_properties(claims));
        Arc::new(Unordered { input: input.clone(), first, properties })
    }
}

impl DisplayAs for Unordered {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for Unordered {
    fn name(&self) -> &str {
        "Unordered"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        Ok(Unordered::from_column(self.first, &children[0]))
    }

    fn benefits_from_input_partitioning(&self) -> Vec<bool> {
        vec![false]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn child_stats_requests(&self, partition: Option<usize>) -> Vec<ChildStats> {
        vec![ChildStats::At(partition)]
    }

    fn statistics_from_inputs(&self, inputs: &[Arc<Statistics>], _: &StatisticsArgs) -> Result<Arc<Statistics>> {
        Ok(inputs[0].clone())
    }

    /// Some operators, such as UNION, pass on batches whose schema is not quite their own. A nested loop refuses to keep those.
    fn execute(&self, partition: usize, task: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let schema = self.schema();
        let batches = self.input.execute(partition, task)?.map(move |batch| Ok(under_schema(batch?, &schema)?));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
