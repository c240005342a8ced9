//! A condition that can fail is asked only of the rows that it was written for.
//!
//! As DataFusion moves a condition on a join's key down, it copies it to the key of the other side, for whose values it may fail.
//! The copies only save work. They are told from the rest by moving the conditions past the same join without its keys.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Filter, Join, LogicalPlan};
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use super::fences::{ends_in_fence, pass_barrier, pass_fence};
use crate::bind::can_fail;

/// Stands in for DataFusion's rule, under its name.
#[derive(Debug, Default)]
pub struct MoveConditions(PushDownFilter);

impl OptimizerRule for MoveConditions {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        if ends_in_fence(&plan) {
            return pass_fence(plan);
        }
        if let Some(plan) = pass_barrier(&plan)? {
            return Ok(Transformed::yes(plan));
        }
        if join_of(&plan).is_none_or(|join| join.on.is_empty()) || !has_failing_condition(&plan) {
            return self.0.rewrite(plan, config);
        }
        let keyless = map_join(plan.clone(), |join| Ok(Join { on: Vec::new(), ..join }))?;
        let uncopied = self.0.rewrite(keyless, config)?.data;
        let moved = self.0.rewrite(plan, config)?;
        let Some(uncopied) = join_of(&uncopied) else { return Ok(moved) };
        moved.map_data(|plan| {
            map_join(plan, |join| {
                let left = without_failing_copies(join.left, &uncopied.left)?;
                let right = without_failing_copies(join.right, &uncopied.right)?;
                Ok(Join { left, right, ..join })
            })
        })
    }
}

/// The rule takes any number of filters above a join in one step.
fn join_of(plan: &LogicalPlan) -> Option<&Join> {
    match plan {
        LogicalPlan::Filter(filter) => join_of(&filter.input),
        LogicalPlan::Join(join) => Some(join),
        _ => None,
    }
}

fn map_join(plan: LogicalPlan, change: impl FnOnce(Join) -> Result<Join>) -> Result<LogicalPlan> {
    Ok(match plan {
        LogicalPlan::Filter(mut filter) => {
            filter.input = Arc::new(map_join(Arc::unwrap_or_clone(filter.input), change)?);
            LogicalPlan::Filter(filter)
        }
        LogicalPlan::Join(join) => LogicalPlan::Join(change(join)?),
        other => other,
    })
}

fn has_failing_condition(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Filter(filter) => fails_by_row(&filter.predicate) || has_failing_condition(&filter.input),
        LogicalPlan::Join(join) => join.filter.as_ref().is_some_and(fails_by_row),
        _ => false,
    }
}

/// Whether it can fail for one row, and not for another.
fn fails_by_row(condition: &Expr) -> bool {
    let fails = |part: &Expr| Ok(matches!(part, Expr::ScalarFunction(_)) && part.any_column_refs() && can_fail(part));
    matches!(condition.exists(fails), Ok(true))
}

fn without_failing_copies(side: Arc<LogicalPlan>, uncopied: &LogicalPlan) -> Result<Arc<LogicalPlan>> {
    let LogicalPlan::Filter(filter) = &*side else { return Ok(side) };
    let own = match uncopied {
        LogicalPlan::Filter(filter) => split_conjunction(&filter.predicate),
        _ => Vec::new(),
    };
    let kept = split_conjunction(&filter.predicate).into_iter().filter(|it| own.contains(it) || !fails_by_row(it));
    Ok(match conjunction(kept.cloned()) {
        Some(predicate) => Arc::new(LogicalPlan::Filter(Filter::try_new(predicate, filter.input.clone())?)),
        None => filter.input.clone(),
    })
}
