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

use super::refuse;
use super::relation::{Relation, build};
use super::unnest::has_subquery;
use crate::error::Explained;
use crate::functions::fence::{held_by, holding};

/// How many calls of the source's functions have been bound.
#[derive(Clone, Copy, Default)]
pub struct CallCounts {
    pub all: usize,
    /// The calls that [must run](RoutineUse::must_run).
    pub volatile: usize,
}

impl CallCounts {
    /// Counts these calls too.
    pub fn add(&mut self, uses: &[RoutineUse]) {
        self.all += uses.len();
        self.volatile += uses.iter().filter(|used| used.must_run()).count();
    }
}

/// Whether `expr` calls a built-in function that changes a session.
pub fn acts(expr: &Expr) -> bool {
    let is_action = |node: &Expr| {
        Ok(matches!(node, Expr::ScalarFunction(call)
            if matches!(call.name(), "pg_cancel_backend" | "pg_terminate_backend" | "set_config")))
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

/// Applies OFFSET and LIMIT to the plan of a SELECT. Outputs that [act](acts) are computed afterwards.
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
        LogicalPlan::Projection(outputs) if outputs.expr.iter().any(acts) => outputs,
        _ => return build(select, |plan| plan.limit(skip, take)),
    };
    let (mut early, mut late) = (Vec::new(), Vec::new());
    for (output, id) in outputs.expr.iter().zip(outputs.schema.columns()) {
        if acts(output) && !order.iter().any(|by| by.expr.column_refs().contains(&id)) {
            refuse(has_subquery(output) || skip > 0, "a call that changes a session, beside this OFFSET or LIMIT,")?;
            late.push(output.clone());
        } else {
            early.push(output.clone());
            late.push(Expr::Column(id));
        }
    }
    early.extend(outputs.input.schema().columns().into_iter().map(Expr::Column));
    let mut rows = build((*outputs.input).clone(), |plan| plan.project(early))?;
    if !order.is_empty() {
        rows = build(rows, |plan| plan.sort(order))?;
    }
    rows = build(rows, |plan| plan.limit(skip, take)?.project(late))?;
    if !held.is_empty() {
        rows = holding(rows, held).explained()?;
    }
    build(rows, |plan| plan.project(select.schema().columns().into_iter().map(Expr::Column)))
}
