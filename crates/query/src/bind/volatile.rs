//! A condition with `random()` or its kin is asked once for each of the rows that PostgreSQL would ask it of.
//!
//! Those are the rows that it is written over, unless all the columns that it names come from one of a join's tables: then it
//! is a condition on that table. DataFusion would move it further, below a grouping, and take two that look alike for one.
//! So it is computed as a column, past which no condition on that column can move.

use std::sync::Arc;

use datafusion::common::JoinType::{Inner, Left, LeftAnti, LeftSemi, Right};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::utils::{conjunction, split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{Case, Expr, Join, LogicalPlan};
use freshet_types::{SqlResult, Type};

use super::Binder;
use super::relation::{build, extend, filtered};
use super::shared::is_volatile;
use super::unnest::has_subquery;
use crate::error::{Explained, external};
use crate::functions::fence::is_fence;
use crate::functions::pinned::pinned;

impl Binder<'_> {
    /// For a whole query, whose subqueries have been unnested.
    pub fn hold_volatile_conditions(&mut self, plan: LogicalPlan) -> SqlResult<LogicalPlan> {
        if !is_volatile(&plan) {
            return Ok(plan);
        }
        let held = plan.transform_up_with_subqueries(|node| {
            let held = match node {
                LogicalPlan::Filter(filter) if filter.predicate.is_volatile() => {
                    let (volatile, plain) = parts_of(Some(filter.predicate));
                    let volatile = volatile.iter().map(|condition| unguarded(condition, &plain).clone()).collect();
                    filtered(Arc::unwrap_or_clone(filter.input), plain).and_then(|rows| self.ask_all(rows, volatile))
                }
                LogicalPlan::Join(join) if join.filter.iter().any(Expr::is_volatile) => self.hold_in_join(join),
                node => return Ok(Transformed::no(node)),
            };
            held.map(Transformed::yes).map_err(external)
        });
        Ok(held.explained()?.data)
    }

    fn hold_in_join(&mut self, mut join: Join) -> SqlResult<LogicalPlan> {
        let (volatile, mut kept) = parts_of(join.filter.take());
        let mut after = Vec::new();
        for condition in volatile {
            let bare = unguarded(&condition, &kept);
            match join.join_type {
                Inner => after.push(bare.clone()),
                Left if names_only(bare, &join.right) => self.ask(Arc::make_mut(&mut join.right), bare)?,
                Right if names_only(bare, &join.left) => self.ask(Arc::make_mut(&mut join.left), bare)?,
                _ => kept.push(pinned(condition, &join)),
            }
        }
        self.ask_all(LogicalPlan::Join(Join { filter: conjunction(kept), ..join }), after)
    }

    fn ask_all(&mut self, mut rows: LogicalPlan, conditions: Vec<Expr>) -> SqlResult<LogicalPlan> {
        conditions.iter().try_for_each(|condition| self.ask(&mut rows, condition))?;
        Ok(rows)
    }

    fn ask(&mut self, rows: &mut LogicalPlan, condition: &Expr) -> SqlResult<()> {
        if has_subquery(condition) || !self.ask_of_one_table(rows, condition, true)? {
            self.count_relations(1)?;
            let (columns, holds) = (rows.schema().columns(), self.attribute("holds", Type::Bool));
            let asked = extend(std::mem::take(rows), vec![holds.defined_as(condition.clone())])?;
            *rows = build(asked, |plan| plan.filter(holds.expr())?.project(columns.into_iter().map(Expr::Column)))?;
        }
        Ok(())
    }

    /// Returns whether it could. A function in the query's own FROM is joined, and one in a subquery's select list is not.
    fn ask_of_one_table(&mut self, rows: &mut LogicalPlan, condition: &Expr, is_own_from: bool) -> SqlResult<bool> {
        let table = match rows {
            _ if is_fence(rows) => return Ok(false),
            LogicalPlan::Filter(filter) => {
                return self.ask_of_one_table(Arc::make_mut(&mut filter.input), condition, is_own_from);
            }
            LogicalPlan::Projection(projection) => {
                let below = condition.clone().transform_up(|expr| {
                    let index = expr.try_as_col().and_then(|id| projection.schema.maybe_index_of_column(id));
                    Ok(Transformed::yes(index.map_or(expr, |index| projection.expr[index].clone().unalias())))
                });
                let (below, input) = (below.explained()?.data, Arc::make_mut(&mut projection.input));
                let is_drawn =
                    |id| projection.schema.maybe_index_of_column(id).map(|at| projection.expr[at].is_volatile());
                return match condition.column_refs().into_iter().any(|id| is_drawn(id) == Some(true)) {
                    true => Ok(false),
                    false => self.ask_of_one_table(input, &below, is_own_from && below == *condition),
                };
            }
            LogicalPlan::Join(join) => match join.join_type {
                Inner | Left | LeftSemi | LeftAnti if names_only(condition, &join.left) => &mut join.left,
                Inner | Right if names_only(condition, &join.right) => &mut join.right,
                _ => return Ok(false),
            },
            LogicalPlan::Unnest(unnest)
                if is_own_from
                    && condition.any_column_refs()
                    && condition.column_refs().iter().all(|id| !unnest.exec_columns.contains(id)) =>
            {
                &mut unnest.input
            }
            _ => return Ok(false),
        };
        self.ask(Arc::make_mut(table), condition).map(|()| true)
    }
}

/// The volatile ones first.
fn parts_of(condition: Option<Expr>) -> (Vec<Expr>, Vec<Expr>) {
    condition.into_iter().flat_map(split_conjunction_owned).partition(Expr::is_volatile)
}

/// One that may fail was bound to be asked only where the conditions before it hold, which has it name their columns too.
/// Those are asked first anyway.
fn unguarded<'e>(condition: &'e Expr, others: &[Expr]) -> &'e Expr {
    match condition {
        Expr::Case(Case { expr: None, when_then_expr, else_expr: None })
            if let [(when, bare)] = &when_then_expr[..]
                && let Expr::IsNotFalse(guard) = &**when
                && split_conjunction(guard).into_iter().all(|part| others.contains(part)) =>
        {
            bare
        }
        _ => condition,
    }
}

fn names_only(condition: &Expr, side: &LogicalPlan) -> bool {
    condition.any_column_refs() && condition.column_refs().iter().all(|id| side.schema().has_column(id))
}
