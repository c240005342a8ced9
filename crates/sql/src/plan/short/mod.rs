//! Short plans: queries that reach every table by its key, and run a row at a time on the
//! session's thread.
//!
//! ```text
//! tree ─loops→ the order of the tables, and the way into each ─run→ all the rows ─→ the client
//!                                                               └─ too long, or failed ─→ a report
//! ```
//!
//! A run never waits, has a [budget](budget) of rows and bytes, and sends nothing until it has
//! ended. So it can always be given up, and the statement run as a report in the same snapshot.
//! That is done after an error too. The loops may ask a condition or a subquery of a row that
//! PostgreSQL would not have asked it of, and such an error must not be the statement's.
//!
//! Nothing volatile is taken, since it could then be evaluated twice.

mod budget;
mod explain;
mod groups;
mod loops;
mod reader;
mod run;
mod way;

use std::sync::Arc;

use freshet_types::database::View;
use freshet_types::{SqlResult, Value};

use self::loops::Loops;
pub use self::way::Planning;
use super::refuse;
use super::select::Select;
use super::tree::{NODES_MAX, Query, Tree, Usage};
use super::walk::operands;
use crate::scalar::{Expr, Scope};

pub struct ShortPlan {
    tree: Tree,
    loops: Loops,
    /// The loops of each of the tree's subqueries.
    subqueries: Vec<Loops>,
}

/// How a query is run by row.
pub enum RowPlan {
    /// One table in the order of its key. It holds nothing back, and so may be of any length.
    Streamed(Box<Select>),
    Short(Box<ShortPlan>),
}

impl ShortPlan {
    /// Fails if some table could only be searched.
    pub fn new(tree: Tree, planning: Planning<'_>) -> SqlResult<ShortPlan> {
        let loops = Loops::plan(&tree.query, is_one_table(&tree) && tree.query.grouping.is_none(), &tree, planning)?;
        let subqueries =
            tree.subqueries.iter().map(|it| Loops::plan(&it.query, matches!(it.usage, Usage::Exists), &tree, planning));
        let subqueries = subqueries.collect::<SqlResult<_>>()?;
        Ok(ShortPlan { tree, loops, subqueries })
    }

    /// Chooses between streaming the rows and gathering them.
    pub fn into_row_plan(self) -> SqlResult<RowPlan> {
        let access = self.loops.steps.first().and_then(|step| step.way.key_access());
        let Some((items, access)) = self.streamed_outputs().zip(access) else {
            refuse(&[
                (self.tree.is_volatile, "a volatile function here"),
                (self.tree.nodes > NODES_MAX, "so large a query here"),
            ])?;
            let all_can =
                can_be_report(&self.tree.query) && self.tree.subqueries.iter().all(|it| can_be_report(&it.query));
            refuse(&[(!all_can, "what could not start again as a report")])?;
            return Ok(RowPlan::Short(Box::new(self)));
        };
        let Query { mut tables, filter, offset, limit, .. } = self.tree.query;
        let table = tables.remove(0).table;
        let filter = (!filter.is_empty()).then(|| Expr::And(filter.into_iter().map(|it| it.expr).collect()));
        let select = Select::of_table(table, access, filter, items);
        Ok(RowPlan::Streamed(Box::new(match self.loops.needs_one_row {
            true => select.first_or_null(),
            false => select.within(offset, limit),
        })))
    }

    /// The outputs in terms of the table's row, if the plan is one loop that holds nothing back.
    /// The only table's slots are the first, and so are the numbers of its columns.
    fn streamed_outputs(&self) -> Option<Vec<Expr>> {
        let query = &self.tree.query;
        if !is_one_table(&self.tree) || self.loops.sorts {
            return None;
        }
        let Some(grouping) = &query.grouping else { return Some(query.outputs.clone()) };
        let is_bare = grouping.having.is_empty() && query.limit.is_none() && query.offset.is_none();
        match (&query.outputs[..], &grouping.aggregates[..]) {
            ([Expr::Column(slot)], [extreme]) if self.loops.needs_one_row && is_bare && *slot == extreme.slot => {
                Some(vec![extreme.argument.clone()])
            }
            _ => None,
        }
    }

    /// All the rows of the answer. After an error, the statement is to be run as a report.
    pub fn run(&self, view: &Arc<dyn View>, scope: Scope<'_>) -> SqlResult<Vec<Vec<Value>>> {
        run::all_rows(self, view, scope)
    }
}

/// Rules out the forms that reports are known to refuse. Such a query would work only until its rows were too many.
fn can_be_report(query: &Query) -> bool {
    fn is_plain(count: &Expr) -> bool {
        matches!(count, Expr::Constant(_) | Expr::Parameter(_) | Expr::Cast { .. } | Expr::Arithmetic { .. })
            && operands(count).into_iter().all(is_plain)
    }
    let mut outer_conditions = query.tables.iter().filter(|joined| joined.is_left_joined).flat_map(|joined| &joined.on);
    outer_conditions.all(|condition| condition.needs.subqueries.is_empty())
        && query.limit.iter().chain(&query.offset).all(is_plain)
}

fn is_one_table(tree: &Tree) -> bool {
    tree.query.tables.len() == 1 && tree.subqueries.is_empty() && tree.query.distinct.is_none()
}
