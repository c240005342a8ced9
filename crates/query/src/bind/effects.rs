//! A call that may raise an error or change something is made for the rows that PostgreSQL makes it for.
//!
//! ```sql
//! WITH allowed AS (SELECT require_payroll()) SELECT staff.* FROM allowed, staff
//! SELECT pg_terminate_backend(pid) FROM pg_stat_activity ORDER BY query_start LIMIT 1
//! ```
//!
//! The first call must not be dropped with its column (`remove_unused_subquery_outputs`), so that
//! column is [held](crate::functions::fence). The second must come after the sort and the limit
//! (`make_sort_input_target`). PostgreSQL also computes the outputs of the rows that OFFSET skips,
//! and every key of an ORDER BY, needed or not.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};
use freshet_sql::routines::RoutineUse;
use freshet_types::SqlResult;

use super::guards::{any_can_fail, can_fail};
use super::refuse;
use super::relation::{Relation, build};
use super::shared::count_nodes;
use super::unnest::has_subquery;
use crate::error::Explained;
use crate::functions::fence::{held_by, holding, limited_beneath_holds};
use crate::functions::operation::Operation;

/// How many calls of the source's functions have been bound.
#[derive(Clone, Copy, Default)]
pub struct CallCounts {
    /// The calls that [must run](RoutineUse::must_run).
    pub volatile: usize,
    /// The calls that [may guard](RoutineUse::may_guard).
    pub guards: usize,
}

impl CallCounts {
    /// Counts these calls too.
    pub fn add(&mut self, uses: &[RoutineUse]) {
        self.volatile += uses.iter().filter(|used| used.must_run()).count();
        self.guards += uses.iter().filter(|used| used.may_guard()).count();
    }
}

/// Whether `expr` calls a function that changes a session.
pub fn acts(expr: &Expr) -> bool {
    has_operation(expr, Operation::acts)
}

/// Whether `expr` calls a function of the source's that has not been inlined.
pub fn calls_routine(expr: &Expr) -> bool {
    has_operation(expr, Operation::is_routine)
}

fn has_operation(expr: &Expr, is_meant: fn(&Operation) -> bool) -> bool {
    let is_found = |node: &Expr| {
        Ok(matches!(node, Expr::ScalarFunction(call) if call.func.inner().downcast_ref().is_some_and(is_meant)))
    };
    matches!(expr.exists(is_found), Ok(true))
}

/// Has the keys of `windows` that call functions computed for all of `rows`, even if no sort needs them.
pub fn hold_keys<'w>(rows: LogicalPlan, windows: impl Iterator<Item = &'w Expr>) -> SqlResult<LogicalPlan> {
    let mut keys = Vec::new();
    for window in windows {
        let visited = window.apply(|node| {
            if let Expr::WindowFunction(call) = node {
                let all = call.params.partition_by.iter().chain(call.params.order_by.iter().map(|by| &by.expr));
                keys.extend(all.filter(|key| calls_routine(key)).cloned());
            }
            Ok(TreeNodeRecursion::Continue)
        });
        visited.explained()?;
    }
    if keys.is_empty() { Ok(rows) } else { holding(rows, keys).explained() }
}

/// Fails if a later row's error may come before the first row: PostgreSQL makes a subquery's volatile calls after its sort.
pub fn check_fails_in_turn(plan: &LogicalPlan) -> SqlResult<()> {
    let is_hold = |node: &LogicalPlan| held_by(node).is_some_and(|columns| !columns.is_empty());
    let sorts_held = |node: &LogicalPlan| matches!(node, LogicalPlan::Sort(_)) && count_nodes(node, is_hold) > 0;
    refuse(count_nodes(plan, sorts_held) > 0, "a call beneath this sort")
}

/// Has the columns at these places computed, whether or not anything reads them.
pub fn hold(rows: Relation, places: impl IntoIterator<Item = usize>) -> SqlResult<Relation> {
    let columns = Vec::from_iter(places.into_iter().map(|place| rows.attributes[place].expr()));
    if columns.is_empty() {
        return Ok(rows);
    }
    Ok(Relation { plan: holding(rows.plan, columns).explained()?, ..rows })
}

/// Has every column that can fail computed, whether or not anything reads it.
pub fn hold_all(rows: Relation) -> SqlResult<Relation> {
    let may_fail = |&place: &usize| any_can_fail(&[rows.attributes[place].id.clone()].into(), &rows.plan);
    let places = Vec::from_iter((0..rows.attributes.len()).filter(may_fail));
    hold(rows, places)
}

/// Whether a column of `rows` may fail, and so guard a query that does not read it.
pub fn may_guard(rows: &LogicalPlan) -> bool {
    let computes = |node: &LogicalPlan| {
        matches!(node, LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_) | LogicalPlan::Window(_))
    };
    count_nodes(rows, |node| computes(node) && node.expressions().iter().any(can_fail)) > 0
}

/// Fails if a limit of `take` may drop some of `rows`, for which a call would already have changed a session.
pub fn check_acts_for_all(rows: &LogicalPlan, take: Option<usize>) -> SqlResult<()> {
    let may_drop = take.is_some_and(|take| rows.max_rows().is_none_or(|most| most > take));
    let has_acted = || count_nodes(rows, |node| node.expressions().iter().any(acts)) > 0;
    refuse(may_drop && has_acted(), "a call that changes a session, beneath this LIMIT,")
}

/// Applies OFFSET and LIMIT to the plan of a SELECT. Outputs that call functions or are held are computed afterwards.
pub fn cut(select: LogicalPlan, skip: usize, take: Option<usize>) -> SqlResult<LogicalPlan> {
    // The plan is a stack of these, of which only the last is always there: the columns that are
    // shown, the sort, the hold, and the outputs.
    let (mut node, mut order, mut held) = (&select, Vec::new(), Vec::new());
    if let LogicalPlan::Projection(shown) = node
        && shown.expr.iter().all(|column| column.try_as_col().is_some())
    {
        node = &shown.input;
    }
    if let LogicalPlan::Sort(sort) = node {
        (node, order) = (&sort.input, sort.expr.clone());
    }
    if let Some(columns @ [_, ..]) = held_by(node) {
        (node, held) = (node.inputs()[0], columns.to_vec());
    }
    let has_call = |output: &Expr| acts(output) || calls_routine(output);
    let outputs = match node {
        LogicalPlan::Projection(outputs) if !held.is_empty() || outputs.expr.iter().any(has_call) => outputs,
        _ => return limited(select, skip, take),
    };
    let is_sorted_by = |column: &Expr| order.iter().any(|by| !by.expr.column_refs().is_disjoint(&column.column_refs()));
    let (held_keys, held): (Vec<_>, Vec<_>) = held.into_iter().partition(is_sorted_by);
    let (mut early, mut late) = (Vec::new(), Vec::new());
    for (output, id) in outputs.expr.iter().zip(outputs.schema.columns().into_iter().map(Expr::Column)) {
        refuse(acts(output) && skip > 0, "a call that changes a session, beside OFFSET,")?;
        // The join for a subquery would shuffle the rows.
        let keeps_order = !has_subquery(output) || take == Some(1);
        if (has_call(output) || held.contains(&id) && *output != id) && !is_sorted_by(&id) && keeps_order {
            late.push(output.clone());
        } else {
            early.push(output.clone());
            late.push(id);
        }
    }
    let carried = outputs.input.schema().columns().into_iter().filter(|id| !outputs.schema.has_column(id));
    early.extend(carried.map(Expr::Column));
    let mut rows = build((*outputs.input).clone(), |plan| plan.project(early))?;
    if !held_keys.is_empty() {
        rows = holding(rows, held_keys).explained()?;
    }
    if !order.is_empty() {
        rows = build(rows, |plan| plan.sort(order))?;
    }
    rows = build(limited(rows, skip, take)?, |plan| plan.project(late))?;
    if !held.is_empty() {
        rows = holding(rows, held).explained()?;
    }
    build(rows, |plan| plan.project(select.schema().columns().into_iter().map(Expr::Column)))
}

/// Applies OFFSET and LIMIT, so that no held column is computed for a row that the limit does not reach.
fn limited(rows: LogicalPlan, skip: usize, take: Option<usize>) -> SqlResult<LogicalPlan> {
    let first = take.map(|take| limited_beneath_holds(&rows, skip + take)).transpose().explained()?.flatten();
    let mut source = &rows;
    while first.is_some() && (matches!(source, LogicalPlan::Projection(_)) || held_by(source).is_some()) {
        source = source.inputs()[0];
    }
    check_acts_for_all(source, take)?;
    build(first.unwrap_or(rows), |plan| plan.limit(skip, take))
}
