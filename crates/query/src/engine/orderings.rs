//! DataFusion skips a sort, or ends a group early, when it believes that the rows are in order. Some of what it
//! believes is hidden from it here, before it decides where to sort.
//!
//! - It takes a join's rows to be sorted by the order of the side that streams, and then by the order of the other side. That
//!   is false wherever the first order has ties.
//! - It takes a running `max` to ascend with its NULLs last, though they come first. Nothing is believed of a window's results.
//! - It takes rows that are sorted by a unique column to be sorted by any further columns. That is true, but a window that it
//!   plans on those grounds refuses to run. So may one that it plans on the grounds that two expressions are equal, or that a key of its partitions is constant.
//! - It runs a window backwards over rows that come in the opposite order. A running aggregate must then take values back out,
//!   which only some can.
//! - It loses track of a UNION's order when one column repeats another, and then rejects its own plan.
//! - It takes the columns of an aggregate's only row for constants, and may then plan a sort by nothing.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_expr::window::{PlainAggregateWindowExpr, WindowExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::execution_plan::{ChildrenPropertiesMode, ReplaceChildrenOptions};
use datafusion::physical_plan::joins::{NestedLoopJoinExec, SortMergeJoinExec};
use datafusion::physical_plan::union::UnionExec;

use super::arms_in_turn::TakeArmsInTurn;
use super::first_rows::HashFirstRows;
use super::join_sides::HoldLeftSides;
use super::projections::ProjectKeptRows;
use super::slow_orders::AvoidSlowOrders;
use super::unordered::Unordered;
use super::window_calls::window_calls;
use crate::functions::sliding::retracts;

type Plan = Arc<dyn ExecutionPlan>;

pub fn physical_rules(pool_bytes: usize) -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    let mut rules = PhysicalOptimizer::new().rules;
    // It answers an aggregate from statistics, which no table here has, and may take an inner aggregate for the outer one.
    rules.retain(|rule| rule.name() != "aggregate_statistics");
    // Conditions have been moved down already, and these would only lengthen the planning.
    rules.retain(|rule| !rule.name().starts_with("FilterPushdown"));
    let chooses_sides = rules.iter_mut().find(|rule| rule.name() == "join_selection");
    *chooses_sides.expect("DataFusion has this rule") = Arc::new(HoldLeftSides);
    for rule in rules.iter_mut().filter(|rule| rule.name() == "ProjectionPushdown") {
        *rule = Arc::new(ProjectKeptRows);
    }
    let places_sorts = rules.iter().position(|rule| rule.name() == "EnsureRequirements");
    let places_sorts = places_sorts.expect("DataFusion has this rule");
    rules.insert(places_sorts, Arc::new(HideOrderings));
    rules.insert(places_sorts, Arc::new(AvoidSlowOrders { pool_bytes }));
    rules.insert(places_sorts, Arc::new(TakeArmsInTurn));
    rules.insert(places_sorts, Arc::new(HashFirstRows));
    rules
}

#[derive(Debug)]
struct HideOrderings;

impl PhysicalOptimizerRule for HideOrderings {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        Ok(plan.transform_up(hide)?.data)
    }

    fn name(&self) -> &str {
        "HideOrderings"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn hide(node: Plan) -> Result<Transformed<Plan>> {
    let with_children = |children| {
        node.clone().replace_children(children, ReplaceChildrenOptions::new(ChildrenPropertiesMode::Recompute))
    };
    Ok(Transformed::yes(match (&node.children()[..], &node.maintains_input_order()[..]) {
        // It needs the order of both sides, so its own is hidden instead.
        _ if node.is::<SortMergeJoinExec>() => Unordered::from_column(0, &node),
        ([built, streamed], kept)
            if node.is::<NestedLoopJoinExec>() || kept == [false, true] && node.name().ends_with("JoinExec") =>
        {
            with_children(vec![Unordered::from_column(0, built), Arc::clone(streamed)])?
        }
        _ if node.is::<UnionExec>() || is_one_total(&node) => Unordered::from_column(0, &node),
        ([rows], _) if let Some(calls) = window_calls(&node) => {
            let claims = &rows.properties().eq_properties;
            let mut keys = calls.iter().flat_map(|call| call.partition_by());
            let may_trust = claims.constraints().is_empty()
                && keys.all(|key| claims.is_expr_constant(key).is_none())
                && claims.eq_group().iter().all(|equals| equals.len() < 2)
                && calls.iter().all(can_run_backwards);
            let window = if !may_trust { with_children(vec![Unordered::from_column(0, rows)])? } else { node.clone() };
            Unordered::from_column(rows.schema().fields().len(), &window)
        }
        _ => return Ok(Transformed::no(node)),
    }))
}

fn is_one_total(node: &Plan) -> bool {
    node.downcast_ref::<AggregateExec>()
        .is_some_and(|it| it.group_expr().is_empty() && *it.mode() != AggregateMode::Partial)
}

fn can_run_backwards(call: &Arc<dyn WindowExpr>) -> bool {
    let running = call.as_any().downcast_ref::<PlainAggregateWindowExpr>().map(|call| call.get_aggregate_expr());
    running.is_none_or(|aggregate| retracts(aggregate.fun(), aggregate.field().data_type()))
}
