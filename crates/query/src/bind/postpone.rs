//! A correlated subquery in a select list is computed after the conditions, joins and limits above it that do not use it.
//!
//! Once it is [a join](super::unnest) it runs for all the rows that reach its own level, and would fail for one that is dropped
//! later. So before that it is moved up, and the columns that it reads are carried along. No view's fence is crossed.

use std::collections::HashSet;

use datafusion::common::Column;
use datafusion::common::JoinType::{Inner, Left, Right};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{Expr, FetchType, Join, LogicalPlan, Projection, SortExpr};
use freshet_types::SqlResult;

use super::Binder;
use super::domain::is_correlated;
use super::guards::{Copying, can_fail};
use super::relation::{build, filtered};
use super::scope::columns_used;
use super::shared::{ROWS_MAX, count_nodes, is_volatile, reads_work_table};
use crate::error::{Explained, external};
use crate::functions::fence::is_computed_here;

/// Each subquery above a join has a copy of that.
const COPIED_TABLES_MAX: usize = 48;

/// A plan, taken apart.
struct Parts {
    /// They have its other columns, and all that `late` and `order` read.
    rows: LogicalPlan,
    /// The columns that have yet to be computed, with their ids.
    late: Vec<(Column, Expr)>,
    order: Vec<SortExpr>,
}

impl Parts {
    fn whole(rows: &LogicalPlan) -> Parts {
        Parts { rows: rows.clone(), late: Vec::new(), order: Vec::new() }
    }

    fn is_needed_by(&self, expr: &Expr) -> bool {
        columns_of(expr).iter().any(|id| self.definition(id).is_some())
    }

    fn definition(&self, id: &Column) -> Option<&Expr> {
        self.late.iter().find(|(late, _)| late == id).map(|(_, value)| value)
    }

    /// With the columns of `original`.
    fn put_together(self, original: &LogicalPlan) -> SqlResult<LogicalPlan> {
        let shown = original.schema().columns();
        let column =
            |id: &Column| self.definition(id).map_or_else(|| id.clone().into(), |it| it.clone().alias(&id.name));
        let keys = self.order.iter().flat_map(|by| columns_of(&by.expr));
        let columns = Vec::from_iter(shown.iter().map(column).chain(others(keys, &shown)));
        let plan = build(self.rows, |plan| plan.project(columns))?;
        if self.order.is_empty() {
            return Ok(plan);
        }
        build(plan, |plan| plan.sort(self.order)?.project(shown.into_iter().map(Expr::Column)))
    }
}

impl Binder<'_> {
    pub fn postpone_subqueries(&mut self, plan: LogicalPlan) -> SqlResult<LogicalPlan> {
        if self.copying == Copying::Forbidden {
            return Ok(plan);
        }
        let postponed = plan.transform_up(|node| {
            let moved = moved_above(&node, self);
            if !matches!(moved, Ok(None)) {
                self.copying = Copying::Done;
            }
            Ok(moved.map_err(external)?.map_or(Transformed::no(node), Transformed::yes))
        });
        Ok(postponed.explained()?.data)
    }
}

fn moved_above(node: &LogicalPlan, binder: &mut Binder<'_>) -> SqlResult<Option<LogicalPlan>> {
    match node {
        LogicalPlan::Filter(filter) if !is_computed_here(node) => {
            let Some(parts) = movable(&filter.input)? else { return Ok(None) };
            let conditions = split_conjunction_owned(filter.predicate.clone()).into_iter();
            let (above, below) = conditions.partition(|it| parts.is_needed_by(it) || it.is_volatile());
            let rows = filtered(parts.rows, below)?;
            filtered(Parts { rows, ..parts }.put_together(node)?, above).map(Some)
        }
        LogicalPlan::Limit(limit) if !matches!(limit.get_fetch_type(), Ok(FetchType::Literal(Some(ROWS_MAX)))) => {
            let Some(parts) = movable(&limit.input)? else { return Ok(None) };
            let rows = node.with_new_exprs(node.expressions(), vec![parts.rows]).explained()?;
            let (rows, order) =
                if parts.order.is_empty() { binder.with_places_after(rows)? } else { (rows, parts.order) };
            Parts { rows, order, late: parts.late }.put_together(node).map(Some)
        }
        LogicalPlan::Join(join) => moved_above_join(node, join),
        _ => Ok(None),
    }
}

/// Not from a side that the join may fill with NULLs.
fn moved_above_join(node: &LogicalPlan, join: &Join) -> SqlResult<Option<LogicalPlan>> {
    let on = node.expressions();
    let side = |rows: &LogicalPlan, kept_by| -> SqlResult<Parts> {
        let parts = if [Inner, kept_by].contains(&join.join_type) { movable(rows)? } else { None };
        Ok(parts.filter(|parts| !on.iter().any(|it| parts.is_needed_by(it))).unwrap_or_else(|| Parts::whole(rows)))
    };
    let (left, right) = (side(&join.left, Left)?, side(&join.right, Right)?);
    let late = [left.late, right.late].concat();
    let tables = || count_nodes(node, |node| node.inputs().is_empty());
    let can_copy = || !is_correlated(node) && !is_volatile(node) && !reads_work_table(node);
    if late.is_empty() || late.len() * tables() > COPIED_TABLES_MAX || !can_copy() {
        return Ok(None);
    }
    let rows = node.with_new_exprs(on, vec![left.rows, right.rows]).explained()?;
    Parts { rows, late, order: Vec::new() }.put_together(node).map(Some)
}

fn movable(plan: &LogicalPlan) -> SqlResult<Option<Parts>> {
    Ok(taken_apart(plan)?.filter(|_| !is_correlated(plan)))
}

/// `None` if there is nothing to postpone.
fn taken_apart(plan: &LogicalPlan) -> SqlResult<Option<Parts>> {
    match plan {
        LogicalPlan::Projection(projection) => {
            let input = taken_apart(&projection.input)?.filter(|input| only_renames(projection, input));
            projected(projection, input.unwrap_or_else(|| Parts::whole(&projection.input)))
        }
        LogicalPlan::Sort(sort) => {
            let parts = taken_apart(&sort.input)?;
            let is_free =
                |parts: &Parts| sort.expr.iter().all(|by| !parts.is_needed_by(&by.expr) && !by.expr.is_volatile());
            let Some(Parts { rows, late, .. }) = parts.filter(is_free) else { return Ok(None) };
            Ok(Some(Parts { rows: build(rows, |plan| plan.sort(sort.expr.clone()))?, late, order: sort.expr.clone() }))
        }
        _ => Ok(None),
    }
}

/// Whether it does no more with the late columns than pass each on, once.
fn only_renames(projection: &Projection, input: &Parts) -> bool {
    let mut passed = HashSet::new();
    let mut users = projection.expr.iter().filter(|it| input.is_needed_by(it));
    users.all(|it| unaliased(it).try_as_col().is_some_and(|id| passed.insert(id)))
}

fn projected(projection: &Projection, input: Parts) -> SqlResult<Option<Parts>> {
    let (mut early, mut ids, mut late) = (Vec::new(), Vec::new(), Vec::new());
    for (id, column) in projection.schema.columns().into_iter().zip(&projection.expr) {
        let value = unaliased(column);
        match value.try_as_col().and_then(|id| input.definition(id)).or(is_late(value).then_some(value)) {
            Some(value) => late.push((id, value.clone())),
            None => {
                early.push(column);
                ids.push(id);
            }
        }
    }
    if late.is_empty() {
        return Ok(None);
    }
    let read = late.iter().map(|(_, value)| value).chain(input.order.iter().map(|by| &by.expr)).flat_map(columns_of);
    let carried = others(read.filter(|id| input.rows.schema().has_column(id)), &ids);
    let rows = build(input.rows, |plan| plan.project(early.into_iter().cloned().chain(carried)))?;
    Ok(Some(Parts { rows, late, order: input.order }))
}

fn is_late(value: &Expr) -> bool {
    let is_correlated = |node: &Expr| Ok(node.try_as_col().is_none() && !columns_used(node).is_empty());
    matches!(value.exists(is_correlated), Ok(true)) && can_fail(value) && !value.is_volatile()
}

fn unaliased(column: &Expr) -> &Expr {
    if let Expr::Alias(alias) = column { &alias.expr } else { column }
}

/// Also those that its subqueries read.
fn columns_of(expr: &Expr) -> Vec<Column> {
    let mut all = Vec::new();
    let visited = expr.apply(|node| {
        all.extend(columns_used(node));
        Ok(TreeNodeRecursion::Continue)
    });
    visited.expect("listing cannot fail");
    all
}

/// Those that are not `known`, each once.
fn others(ids: impl Iterator<Item = Column>, known: &[Column]) -> Vec<Expr> {
    let mut seen: HashSet<_> = known.iter().cloned().collect();
    ids.filter(|id| seen.insert(id.clone())).map(Expr::Column).collect()
}
