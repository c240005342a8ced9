//! Moves conditions past a [fence](crate::functions::fence), if they cannot fail however far down they go.
//! A limit passes one too.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, FetchType, Filter, Limit, LogicalPlan, SkipType};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use crate::barrier::{behind_barrier, beneath_barrier, is_leakproof};
use crate::bind::{ROWS_MAX, any_can_fail, can_fail, columns_of};
use crate::functions::fence::{held_by, holding, is_fence, limited_beneath_holds};

/// Whether `plan` is a fence, or a run of filters that ends in one.
pub fn ends_in_fence(plan: &LogicalPlan) -> bool {
    is_fence(plan) || matches!(plan, LogicalPlan::Filter(filter) if ends_in_fence(&filter.input))
}

/// Moves the harmless conditions beneath the fence, in a plan that [ends in one](ends_in_fence).
pub fn pass_fence(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let (mut conditions, mut fence) = (Vec::new(), &plan);
    while !is_fence(fence)
        && let LogicalPlan::Filter(filter) = fence
    {
        conditions.splice(..0, split_conjunction(&filter.predicate).into_iter().cloned());
        fence = &filter.input;
    }
    let (rows, columns) = (fence.inputs()[0], held_by(fence).unwrap_or_default());
    let is_harmless = |condition: &Expr| {
        let named = columns_of([condition]);
        match columns {
            _ if condition.is_volatile() => false,
            [] => !can_fail(condition) && !any_can_fail(&named, rows),
            _ => named.is_disjoint(&columns_of(columns)),
        }
    };
    let (passing, held): (Vec<_>, Vec<_>) = conditions.into_iter().partition(is_harmless);
    if passing.is_empty() {
        return Ok(Transformed::no(plan));
    }
    filtered(holding(filtered(rows.clone(), passing)?, columns.to_vec())?, held).map(Transformed::yes)
}

/// Moves the plain comparisons of a filter beneath the [barrier](crate::barrier) that it stands on. `None` if there are none.
pub fn pass_barrier(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::Filter(filter) = plan else { return Ok(None) };
    let Some(rows) = beneath_barrier(&filter.input) else { return Ok(None) };
    let is_harmless = |condition: &Expr| is_leakproof(condition) && !any_is_computed(&columns_of([condition]), rows);
    let (passing, held): (Vec<_>, Vec<_>) =
        split_conjunction(&filter.predicate).into_iter().cloned().partition(is_harmless);
    if passing.is_empty() {
        return Ok(None);
    }
    filtered(behind_barrier(filtered(rows.clone(), passing)?.into())?.build()?, held).map(Some)
}

/// Whether any of these columns of `rows` is more than a stored one under another name.
fn any_is_computed(columns: &HashSet<Column>, rows: &LogicalPlan) -> bool {
    let LogicalPlan::Projection(projection) = rows else {
        return rows.inputs().into_iter().any(|input| any_is_computed(columns, input));
    };
    let places = columns.iter().filter_map(|id| rows.schema().maybe_index_of_column(id));
    let values = Vec::from_iter(places.map(|place| projection.expr[place].clone().unalias()));
    !values.iter().all(is_leakproof) || any_is_computed(&columns_of(&values), &projection.input)
}

fn filtered(rows: LogicalPlan, conditions: Vec<Expr>) -> Result<LogicalPlan> {
    let Some(condition) = conjunction(conditions) else { return Ok(rows) };
    Filter::try_new(condition, Arc::new(rows)).map(LogicalPlan::Filter)
}

/// Copies a limit beneath the holds that it stands on, once the conditions between them have moved down.
#[derive(Debug)]
pub struct LimitHolds;

impl OptimizerRule for LimitHolds {
    fn name(&self) -> &str {
        "limit_holds"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        if let LogicalPlan::Limit(limit) = &plan
            && let SkipType::Literal(skip) = limit.get_skip_type()?
            && let FetchType::Literal(Some(take @ ..ROWS_MAX)) = limit.get_fetch_type()?
            && let Some(input) = limited_beneath_holds(&limit.input, skip + take)?
        {
            return Ok(Transformed::yes(LogicalPlan::Limit(Limit { input: input.into(), ..limit.clone() })));
        }
        Ok(Transformed::no(plan))
    }
}
