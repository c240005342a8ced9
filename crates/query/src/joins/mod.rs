//! Chooses in what order a plan joins its tables, and which side of each join is held in memory. A wrong estimate costs
//! time, and changes no answer.
//!
//! ```text
//! sample     some rows of each table, kept between queries     estimate   how many rows a plan gives
//! graph      neighbouring joins, as inputs and conditions      search     the cheapest tree for a graph
//! ```

mod estimate;
mod graph;
mod sample;
mod search;

use std::collections::BTreeMap;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{LogicalPlan, MaterializedCteId, MaterializedCtePlan};

use self::estimate::Estimate;
use self::graph::{Graph, mirrored};
pub use self::sample::Samples;

/// For a plan whose conditions have been moved down. In the result, each join is to hold its left side.
pub fn order_joins(plan: LogicalPlan, samples: &Samples, session: &SessionState) -> Result<LogicalPlan> {
    let order_subquery = |subquery| order_joins(subquery, samples, session).map(Transformed::yes);
    let plan = plan.transform_down(|node| node.map_subqueries(order_subquery))?.data;
    // A query that joins nothing takes no samples.
    if !plan.exists(|node| Ok(matches!(node, LogicalPlan::Join(_))))? {
        return Ok(plan);
    }
    Ok(Planner { samples, session, shared: BTreeMap::new() }.order(plan)?.0)
}

struct Planner<'a> {
    samples: &'a Samples,
    session: &'a SessionState,
    /// Of the rows that the query computes once, and reads in several places.
    shared: BTreeMap<MaterializedCteId, Estimate>,
}

impl Planner<'_> {
    fn order(&mut self, plan: LogicalPlan) -> Result<(LogicalPlan, Estimate)> {
        match Graph::of(&plan) {
            Some(graph) => self.order_graph(graph),
            None => self.order_below(plan),
        }
    }

    fn order_graph(&mut self, mut graph: Graph) -> Result<(LogicalPlan, Estimate)> {
        let mut estimates = Vec::new();
        for input in &mut graph.inputs {
            let (plan, estimate) = self.order(std::mem::take(&mut input.plan))?;
            input.plan = plan;
            estimates.push(estimate);
        }
        let tree = search::cheapest(&graph, &estimates);
        let plan = graph.build(&tree.shape)?;
        let estimate = Estimate::of(&plan, vec![Estimate::joined(tree.rows, estimates)]);
        Ok((plan, estimate))
    }

    fn order_below(&mut self, plan: LogicalPlan) -> Result<(LogicalPlan, Estimate)> {
        let shares = match &plan {
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(shared)) => Some(shared.id),
            _ => None,
        };
        let mut inputs = Vec::new();
        let plan = plan.map_children(|input| {
            let (input, estimate) = self.order(input)?;
            if let Some(id) = shares.filter(|_| inputs.is_empty()) {
                self.shared.insert(id, estimate.clone());
            }
            inputs.push(estimate);
            Ok(Transformed::yes(input))
        })?;
        let is_lopsided = matches!(&inputs[..], [left, right] if left.rows > right.rows);
        let estimate = match &plan.data {
            LogicalPlan::TableScan(scan) => Estimate::of_scan(scan, self.samples, self.session),
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) => {
                self.shared.get(&scan.id).cloned().unwrap_or_default()
            }
            node => Estimate::of(node, inputs),
        };
        match plan.data {
            LogicalPlan::Join(join) if is_lopsided && !join.null_aware => Ok((mirrored(join)?, estimate)),
            plan => Ok((plan, estimate)),
        }
    }
}
