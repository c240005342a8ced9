//! A call that may raise an error or change something is made for the rows that PostgreSQL makes it for.
//!
//! ```sql
//! WITH allowed AS (SELECT require_payroll()) SELECT staff.* FROM allowed, staff
//! SELECT pg_terminate_backend(pid) FROM pg_stat_activity ORDER BY query_start LIMIT 1
//! ```
//!
//! The first call must not be dropped with its column (`remove_unused_subquery_outputs`), so that
//! column is [held](crate::functions::fence). The second must come after the sort and the limit
//! (`make_sort_input_target`).

use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Expr, LogicalPlan};
use freshet_sql::routines::RoutineUse;
use freshet_types::SqlResult;

use super::guards::can_fail;
use super::refuse;
use super::relation::{Relation, build};
use super::shared::count_nodes;
use super::unnest::has_subquery;
use crate::error::Explained;
use crate::functions::fence::{held_by, holding};
use crate::functions::operation::Operation;

/// How many calls of the source's functions have been bound.
#[derive(Clone, Copy, Default)]
pub struct CallCounts {
    /// The calls that [must run](RoutineUse::must_run).
    pub volatile: usize,
}

impl CallCounts {
    /// Counts these calls too.
    pub fn add(&mut self, uses: &[RoutineUse]) {
        self.volatile += uses.iter().filter(|used| used.must_run()).count();
    }
}

/// Whether `expr` calls a function that changes a session.
pub fn acts(expr: &Expr) -> bool {
    let is_action = |node: &Expr| {
        Ok(matches!(node, Expr::ScalarFunction(call)
            if call.func.inner().downcast_ref::<Operation>().is_some_and(Operation::acts)))
    };
    matches!(expr.exists(is_action), Ok(true))
}

/// Has the columns at these places computed, whether or not anything reads them.
pub fn hold(rows: Relation, places: impl IntoIterator<Item = usize>) -> SqlResult<Relation> {
    let columns = Vec::from_iter(places.into_iter().map(|place| rows.attributes[place].expr()));
    if columns.is_empty() {
        return Ok(rows);
    }
    Ok(Relation { plan: holding(rows.plan, columns).explained()?, ..rows })
}

/// Whether a column of `rows` may fail, and so guard a query that does not read it.
pub fn may_guard(rows: &LogicalPlan) -> bool {
    let computes = |node: &LogicalPlan| matches!(node, LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_));
    count_nodes(rows, |node| computes(node) && node.expressions().iter().any(can_fail)) > 0
}

/// Fails if a limit of `take` may drop some of `rows`, for which a call would already have changed a session.
pub fn check_acts_for_all(rows: &LogicalPlan, take: Option<usize>) -> SqlResult<()> {
    let may_drop = take.is_some_and(|take| rows.max_rows().is_none_or(|most| most > take));
    let has_acted = || count_nodes(rows, |node| node.expressions().iter().any(acts)) > 0;
    refuse(may_drop && has_acted(), "a call that changes a session, beneath this LIMIT,")
}

/// Applies OFFSET and LIMIT to the plan of a SELECT. Outputs that [act](acts) or are held are computed afterwards.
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
    let outputs = match node {
        LogicalPlan::Projection(outputs) if !held.is_empty() || outputs.expr.iter().any(acts) => outputs,
        _ => return check_acts_for_all(&select, take).and_then(|()| build(select, |plan| plan.limit(skip, take))),
    };
    let (mut early, mut late) = (Vec::new(), Vec::new());
    for (output, id) in outputs.expr.iter().zip(outputs.schema.columns()) {
        let is_sorted_by = order.iter().any(|by| by.expr.column_refs().contains(&id));
        refuse(acts(output) && skip > 0, "a call that changes a session, beside OFFSET,")?;
        if (acts(output) || held.contains(&Expr::Column(id.clone()))) && !is_sorted_by && !has_subquery(output) {
            late.push(output.clone());
        } else {
            early.push(output.clone());
            late.push(Expr::Column(id));
        }
    }
    early.extend(outputs.input.schema().columns().into_iter().map(Expr::Column));
    let mut rows = build((*outputs.input).clone(), |plan| plan.project(early))?;
    check_acts_for_all(&rows, take)?;
    if !order.is_empty() {
        rows = build(rows, |plan| plan.sort(order))?;
    }
    rows = build(rows, |plan| plan.limit(skip, take)?.project(late))?;
    if !held.is_empty() {
        rows = holding(rows, held).explained()?;
    }
    build(rows, |plan| plan.project(select.schema().columns().into_iter().map(Expr::Column)))
}
