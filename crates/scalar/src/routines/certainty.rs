//! Shows that the source would come to an error that a function's query has had here.
//!
//! An operation may fail alike on both, and yet the source never runs it. It tries a query's conditions in the order of
//! their cost, and its planner drops what a constant makes needless:
//!
//! ```sql
//! SELECT count(*) FROM facts WHERE value::int >= 18 AND lower(key) = 'age'  -- casts only ages
//! ```
//!
//! So beneath a handler a query's error is in doubt unless one of these holds. Each is tried only after an error.
//!
//! - The query is one expression, which both evaluate from left to right, and no constant may make a part needless.
//! - A part that [rests on no row](super::folding) has that error by itself, a policy's too, or the only function in `FROM` has.
//! - Its rows can be counted. Then no condition fails, and the error is of a row that has passed them all.

use std::ops::ControlFlow;

use freshet_context::Context;
use freshet_context::hidden::is_restricted;
use freshet_context::lookup::{Allowed, Found};
use freshet_context::namespace::{PG_CATALOG, Reference, is_reserved};
use freshet_syntax::{parse_query, walk};
use freshet_types::{SqlError, SqlState};
use sqlparser::ast::{self, BinaryOperator, Expr, FunctionArguments, SetExpr, TableFactor, Visitor};

use super::definitions::{Caller, candidates};
use super::folding::{First, folded_parts, has_any, is_subquery};
use super::origin::Origin;
use crate::name_in_schema;

/// The codes, or their classes, that tell a client that its statement was cancelled or is to be run again: later, or
/// for a write on the source. The last is a refusal already.
const PASSED_ON: [&str; 7] = ["08", "25006", "40", "53", "55006", "57", "0A"];

/// How deep views and policies are searched for parts. They may form a loop.
const DEFINITIONS_DEPTH_MAX: u32 = 4;

/// Whether an error keeps its code even where a handler would have met it.
pub fn is_passed_on(error: &SqlError, context: &Context) -> bool {
    // A call that has used up a short statement's steps is run again as a report.
    let is_cut_short = error.state == SqlState::PROGRAM_LIMIT_EXCEEDED && context.frame.spend(0).is_err();
    is_cut_short || PASSED_ON.iter().any(|code| error.state.code().starts_with(code))
}

/// Queries that together try all the conditions of `query`, and compute nothing else. `None` if there are no such.
pub fn counts_of_rows(query: &ast::Query) -> Option<Vec<ast::Query>> {
    let select = query.body.as_select().filter(|select| query.with.is_none() && select.having.is_none())?;
    if select.from.is_empty() && select.selection.is_none() {
        let mut counts = Vec::new();
        let count = |expr: &Expr| {
            match expr {
                Expr::Subquery(inner)
                | Expr::Function(ast::Function { args: FunctionArguments::Subquery(inner), .. }) => {
                    counts.extend(counts_of_rows(inner).map_or(ControlFlow::Break(()), ControlFlow::Continue)?)
                }
                // The source stops these at the first row that decides them.
                _ if is_subquery(expr) => return ControlFlow::Break(()),
                _ => {}
            }
            ControlFlow::Continue(())
        };
        return walk::visit_expressions(query, count).is_continue().then_some(counts);
    }
    let is_named = |it: &TableFactor| matches!(it, TableFactor::Table { .. } | TableFactor::UNNEST { .. });
    let has_subquery = select.projection.iter().any(|item| has_any(item, is_subquery))
        || query.order_by.as_ref().is_some_and(|order| has_any(order, is_subquery));
    (relations(select).all(is_named) && !has_subquery).then(|| vec![count(&select.from, select.selection.as_ref())])
}

/// Whether `query` may name a view, whose columns may have conditions of their own.
pub fn may_read_view(query: &ast::Query, context: &Context) -> bool {
    let find = |name: &ast::ObjectName| match Reference::within(name, context.database_name()) {
        Ok(name) if !context.locale.overrides.have_view_named(&name.table) => ControlFlow::Continue(()),
        _ => ControlFlow::Break(()),
    };
    walk::visit_relations(query, find).is_break()
}

/// A query for each part of `query` that [the source computes first](super::folding), with calls of its own functions too.
pub fn first_parts(query: &ast::Query, origin: &Origin, has_met_row: bool, context: &Context) -> Vec<ast::Query> {
    let is_stable = |name: &ast::ObjectName| {
        let caller = Caller { context, view: context.frame.view()?, is_printed: origin.within().is_some() };
        let all = candidates(&Reference::within(name, context.database_name()).ok()?, caller).ok()?;
        Some(!all.is_empty() && all.iter().all(|routine| routine.volatility != 'v'))
    };
    folded_parts(query, First { is_stable: &|name| is_stable(name) == Some(true), has_met_row })
}

/// A query that only runs the function which is all that `query` has in `FROM`, if it has one.
pub fn only_function(query: &ast::Query) -> Option<ast::Query> {
    let select = match super::sql_body::expression_of(query) {
        Some(Expr::Subquery(inner) | Expr::Exists { subquery: inner, .. }) => inner.body.as_select()?,
        _ => query.body.as_select()?,
    };
    let all = Vec::from_iter(relations(select));
    let is_call = matches!(all[..], [TableFactor::Table { args: Some(_), .. } | TableFactor::UNNEST { .. }]);
    is_call.then(|| count(&select.from, None))
}

/// The [`first_parts`] of the views that `query` reads and of the policies that hold it, each with its origin. The source
/// plans those with the query.
pub fn first_parts_beneath(
    query: &ast::Query,
    origin: &Origin,
    depth: u32,
    context: &Context,
) -> Vec<(ast::Query, Origin)> {
    let definition = |name: &ast::ObjectName| {
        let table = Reference::within(name, context.database_name()).ok()?;
        if !is_restricted(context) && !context.locale.overrides.have_view_named(&table.table) {
            return None;
        }
        match table.find_within(origin.within().map(|it| &**it), context, context.frame.view()?).ok()?? {
            Allowed { found: Found::View(name, view), .. } if !is_reserved(&name.schema) => {
                Some((parse_query(&view.sql).ok()?, Origin::Printed(view.into())))
            }
            // The table is left out, or its policy would be met again.
            Allowed { policy: Some(policy), .. } => {
                let guarded = parse_query(&format!("SELECT FROM (SELECT) AS its_rows WHERE {}", policy.sql)).ok()?;
                Some((guarded, Origin::Printed(policy)))
            }
            _ => None,
        }
    };
    let mut parts = Vec::new();
    let _ = walk::visit_relations(query, |name| {
        if let Some((inner, origin)) = definition(name).filter(|_| depth < DEFINITIONS_DEPTH_MAX) {
            parts.extend(first_parts(&inner, &origin, false, context).into_iter().map(|part| (part, origin.clone())));
            parts.extend(first_parts_beneath(&inner, &origin, depth + 1, context));
        }
        ControlFlow::<()>::Continue(())
    });
    parts
}

/// Whether the source's planner may drop a subquery of `query`, or with `of_calls` a call, and so ask no grant for it.
pub fn may_drop_part(query: &ast::Query, of_calls: bool) -> bool {
    walk::visit(query, &mut Droppable { of_calls, depth: 0 }).is_break()
}

struct Droppable {
    of_calls: bool,
    /// How many queries enclose the place.
    depth: usize,
}

impl Droppable {
    fn has_part(&self, tree: &impl walk::Tree) -> bool {
        has_any(tree, |it| is_subquery(it) || self.of_calls && matches!(it, Expr::Function(_)))
    }
}

impl Visitor for Droppable {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        self.depth += 1;
        break_if(query.with.is_some())
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    /// An inner query's column is dropped if nothing reads it.
    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
        break_if(self.depth > 1 && select.projection.iter().any(|item| self.has_part(item)))
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        let has_branches = match expr {
            Expr::Case { .. } | Expr::BinaryOp { op: BinaryOperator::And | BinaryOperator::Or, .. } => true,
            Expr::Function(call) => name_in_schema(&call.name, PG_CATALOG).is_some_and(|name| name == "coalesce"),
            _ => false,
        };
        break_if(has_branches && self.has_part(expr))
    }
}

fn break_if(condition: bool) -> ControlFlow<()> {
    if condition { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
}

fn relations(select: &ast::Select) -> impl Iterator<Item = &TableFactor> {
    select.from.iter().flat_map(|it| [&it.relation].into_iter().chain(it.joins.iter().map(|join| &join.relation)))
}

fn count(from: &[ast::TableWithJoins], condition: Option<&Expr>) -> ast::Query {
    let mut query = parse_query("SELECT pg_catalog.count(*)").expect("it is a plain query");
    if let SetExpr::Select(select) = &mut *query.body {
        (select.from, select.selection) = (from.to_vec(), condition.cloned());
    }
    query
}
