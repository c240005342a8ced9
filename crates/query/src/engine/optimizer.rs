//! The steps from a plan as it was bound to the logical plan that runs.
//!
//! DataFusion's rules first move conditions down and find the joins' keys. Our own steps then choose how to join and which
//! kernels to use. Common subexpressions are set apart last, since that hides them from the others.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::optimizer::common_subexpr_eliminate::CommonSubexprEliminate;
use datafusion::optimizer::optimize_projections::OptimizeProjections;
use datafusion::optimizer::{Optimizer, OptimizerConfig, OptimizerContext, OptimizerRule};

use super::copied_conditions::MoveConditions;
use super::fences::LimitHolds;
use super::first_rows::count_first_rows;
use super::semi_joins::reduce_semi_joins;
use crate::dependencies::{Rule, without_dependencies};
use crate::functions::bound::specialize;
use crate::functions::fence::without_fences;
use crate::joins::{Samples, order_joins};

/// The binder leaves these nothing to do, and each would walk the whole plan several times.
const IDLE_RULES: [&str; 7] = [
    "rewrite_set_comparison",
    "unions_to_filter",
    "decorrelate_predicate_subquery",
    "decorrelate_lateral_join",
    "filter_null_join_keys",
    "extract_leaf_expressions",
    "push_down_leaf_projections",
];

pub fn first_rules() -> Vec<Rule> {
    let mut rules = Optimizer::new().rules;
    rules.retain(|rule| rule.name() != "common_sub_expression_eliminate" && !IDLE_RULES.contains(&rule.name()));
    rules.push(Arc::new(LimitHolds));
    let own: Rule = Arc::new(MoveConditions::default());
    stoppable(rules.into_iter().map(|rule| if rule.name() == own.name() { own.clone() } else { rule }).collect())
}

fn stoppable(rules: Vec<Rule>) -> Vec<Rule> {
    without_dependencies(rules).into_iter().flat_map(|rule| [Arc::new(StopHere), rule]).collect()
}

/// The session has the [`first_rules`].
pub fn optimize(plan: &LogicalPlan, samples: &Samples, session: &SessionState) -> Result<LogicalPlan> {
    let plan = reduce_semi_joins(session.optimize(plan)?)?;
    let plan = use_kernels(count_first_rows(without_fences(order_joins(plan, samples, session)?)?)?)?;
    let last_rules: Vec<Rule> = vec![Arc::new(CommonSubexprEliminate::new()), Arc::new(OptimizeProjections::new())];
    let once = OptimizerContext::new().with_max_passes(1);
    Optimizer::with_rules(stoppable(last_rules)).optimize(plan, &once, |_, _| {})
}

/// A scan's filters stay as they are, since it finds its keys in them.
fn use_kernels(plan: LogicalPlan) -> Result<LogicalPlan> {
    let specialized = plan.transform_up_with_subqueries(|node| {
        if matches!(node, LogicalPlan::TableScan(_)) {
            return Ok(Transformed::no(node));
        }
        let names = NamePreserver::new(&node);
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(Transformed::yes(name.restore(specialize(expr))))
        })
    });
    Ok(specialized?.data)
}

#[derive(Debug)]
struct StopHere;

impl OptimizerRule for StopHere {
    fn name(&self) -> &str {
        "stop_here"
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        crate::patience::check().map(|()| Transformed::no(plan))
    }
}
