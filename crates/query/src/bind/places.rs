//! `VALUES`, a series, a recursive query and `UNION ALL` give their rows in an order of their own, which PostgreSQL keeps under
//! every serial plan.
//!
//! So do we, unless something shuffles them, as the join to a [domain](super::domain) does. Wherever that would show, under a `LIMIT`
//! and in an aggregate that lists its values, the rows are numbered as they come. Nothing else pays for that, since such rows may have no end.

use std::iter::successors;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::common::JoinType::{Left, LeftAnti, LeftSemi};
use datafusion::datasource::source_as_provider;
use datafusion::functions_table::generate_series::GenerateSeriesTable;
use datafusion::logical_expr::{Expr, LogicalPlan, SortExpr, Union, lit};
use freshet_sql::scalar::name_in_schema;
use freshet_sql::syntax::walk;
use freshet_sql::system::PG_CATALOG;
use freshet_types::{SqlResult, Type};
use sqlparser::ast::{self, Visitor};

use super::Binder;
use super::aggregate::COLLECTING;
use super::domain::{is_correlated, is_key};
use super::relation::{Attribute, build, extend};
use super::scope::outer_columns_within;
use super::shared::{NUMBERED, as_mark, kept_scan};
use super::window::row_number;
use crate::error::Explained;

const PLACE: &str = "place";
/// A row's place in a union has its arm's number above this many bits, and its place in the arm below.
const ARM_SHIFT: u32 = 48;

impl Binder<'_> {
    /// If the rows have an order of their own, adds their places to their columns, and says how to sort by those.
    pub fn with_places(&mut self, plan: LogicalPlan) -> SqlResult<(LogicalPlan, Vec<SortExpr>)> {
        if !has_own_order(&plan) {
            return Ok((plan, Vec::new()));
        }
        let place = self.attribute(PLACE, Type::Int8);
        Ok((self.numbered(&plan, &place)?, vec![place.expr().sort(true, false)]))
    }

    /// The same for the rows that a limit gives, which are in that order, and have an end.
    pub fn with_places_after(&mut self, limit: LogicalPlan) -> SqlResult<(LogicalPlan, Vec<SortExpr>)> {
        if !has_own_order(&limit) {
            return Ok((limit, Vec::new()));
        }
        let place = self.attribute(PLACE, Type::Int8);
        Ok((numbered_as_they_come(limit, &place)?, vec![place.expr().sort(true, false)]))
    }

    /// Sorts the rows by their places, if they have an order of their own.
    pub fn in_own_order(&mut self, plan: LogicalPlan) -> SqlResult<LogicalPlan> {
        let columns = plan.schema().columns().into_iter().map(Expr::Column);
        let (plan, order) = self.with_places(plan)?;
        if order.is_empty() { Ok(plan) } else { build(plan, |plan| plan.sort(order)?.project(columns)) }
    }

    /// For a whole query: sorts the rows of a union back into their arms' order, if a subquery has shuffled them.
    pub fn with_arms_in_turn(&mut self, plan: LogicalPlan) -> SqlResult<LogicalPlan> {
        if reads_union(&plan) && is_shuffled(&plan) { self.in_own_order(plan) } else { Ok(plan) }
    }

    fn numbered(&mut self, plan: &LogicalPlan, place: &Attribute) -> SqlResult<LogicalPlan> {
        if let Some(last) = kept_scan(plan).and_then(|scan| scan.schema.columns().pop()) {
            return extend(plan.clone(), vec![place.defined_as(last.into())]);
        }
        if let LogicalPlan::Union(union) = plan {
            return self.numbered_by_arm(union, place);
        }
        // A limit has a union's rows in their order already, and may be all that ends them.
        let limits_union = is_limit(plan)
            && keeps_order_of_union(plan)
            && !is_correlated(plan)
            && outer_columns_within(plan).is_empty();
        let Some(input) = leading_input(plan).filter(|_| !limits_union) else {
            return numbered_as_they_come(plan.clone(), place);
        };
        let input = self.numbered(input, place)?;
        if let LogicalPlan::Projection(projection) = plan {
            return build(input, |plan| plan.project(projection.expr.iter().cloned().chain([place.expr()])));
        }
        let inputs = [input].into_iter().chain(plan.inputs().into_iter().skip(1).cloned());
        plan.with_new_exprs(plan.expressions(), inputs.collect()).explained()
    }

    /// An arm that has no order gives all its rows one place, so it stays parallel.
    fn numbered_by_arm(&mut self, union: &Union, place: &Attribute) -> SqlResult<LogicalPlan> {
        let mut arms = Vec::new();
        for (number, arm) in (0_u64..).zip(&union.inputs) {
            let (rows, order) = self.with_sort_keys(LogicalPlan::clone(arm))?;
            let (mut rows, order) = if order.is_empty() { self.with_places(rows)? } else { (rows, order) };
            let mut value = lit(number << ARM_SHIFT);
            if !order.is_empty() {
                let within = self.attribute("row", Type::Int8);
                rows = build(rows, |plan| plan.window([within.defined_as(row_number(Vec::new(), order))]))?;
                value = value + within.expr();
            }
            let columns = arm.schema().columns().into_iter().map(Expr::Column).chain([place.defined_as(value)]);
            arms.push(Arc::new(build(rows, |plan| plan.project(columns))?));
        }
        Union::try_new_with_loose_types(arms).map(LogicalPlan::Union).explained()
    }
}

/// Whether its leading rows have been joined to a domain, for which they are read to the end. A union's are also
/// shuffled by a `NOT IN`, of which PostgreSQL makes no join.
pub fn is_shuffled(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Join(join) if join.right.schema().columns().iter().any(is_key))
        || matches!(plan, LogicalPlan::Join(join) if join.join_type == LeftAnti && keeps_order_of_union(plan))
        || kept_scan(plan).is_some()
        || leading_input(plan).is_some_and(is_shuffled)
}

/// Whether `select` shows the order of the rows of `from`, and so must number them: it has an aggregate that lists its
/// values, or a window over a union that a subquery may shuffle.
pub fn shows_order(select: &ast::Select, from: &LogicalPlan, has_subquery: fn(&Expr) -> bool) -> bool {
    let mut find = FindCollecting::default();
    let collects =
        walk::visit(&select.projection, &mut find).is_break() || walk::visit(&select.having, &mut find).is_break();
    let _ = walk::visit(&select.selection, &mut find);
    let mut steps = successors(Some(from), |step| leading_input(step));
    let mut is_to_be_shuffled = || find.has_subquery || steps.any(|step| step.expressions().iter().any(has_subquery));
    collects || find.has_window && reads_union(from) && (is_shuffled(from) || is_to_be_shuffled())
}

fn reads_union(plan: &LogicalPlan) -> bool {
    let mut steps = successors(Some(plan), |step| leading_input(step));
    steps.find(|step| is_limit(step) || is_union(step)).is_some_and(is_union)
}

#[derive(Default)]
struct FindCollecting {
    depth: usize,
    has_window: bool,
    has_subquery: bool,
}

impl Visitor for FindCollecting {
    type Break = ();

    fn pre_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.depth += 1;
        self.has_subquery = true;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<()> {
        self.has_window |= self.depth == 0 && matches!(expr, ast::Expr::Function(call) if call.over.is_some());
        match expr {
            ast::Expr::Function(call)
                if let Some(name) = name_in_schema(&call.name, PG_CATALOG)
                    && self.depth == 0
                    && (name == "string_agg" || COLLECTING.contains(&&*name)) =>
            {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        }
    }
}

/// The input whose order it keeps.
fn leading_input(plan: &LogicalPlan) -> Option<&LogicalPlan> {
    match plan {
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::Limit(_) => Some(plan.inputs()[0]),
        LogicalPlan::Join(join) if matches!(join.join_type, Left | LeftSemi | LeftAnti) => Some(&join.left),
        _ => None,
    }
}

fn has_own_order(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Values(_) | LogicalPlan::RecursiveQuery(_) | LogicalPlan::Union(_) => true,
        LogicalPlan::TableScan(scan) => {
            source_as_provider(&scan.source).is_ok_and(|table| table.downcast_ref::<GenerateSeriesTable>().is_some())
        }
        LogicalPlan::Sort(sort) => {
            matches!(&sort.expr[..], [by] if by.expr.try_as_col().is_some_and(|id| id.name.starts_with(PLACE)))
                && has_own_order(&sort.input)
        }
        // What an aggregate has had numbered, a limit beneath it may need numbered too.
        LogicalPlan::Window(window) if let [Expr::Alias(call)] = &window.window_expr[..] => {
            call.name.starts_with(PLACE) && has_own_order(&window.input)
        }
        _ if let Some(mark) = as_mark(plan) => !is_correlated(plan) && has_own_order(&mark.cte),
        _ if let Some(scan) = kept_scan(plan) => scan.name == NUMBERED,
        _ => leading_input(plan).is_some_and(has_own_order),
    }
}

fn numbered_as_they_come(plan: LogicalPlan, place: &Attribute) -> SqlResult<LogicalPlan> {
    build(plan, |plan| plan.window([place.defined_as(row_number(Vec::new(), Vec::new()))]))
}

fn keeps_order_of_union(plan: &LogicalPlan) -> bool {
    successors(Some(plan), |step| leading_input(step)).any(is_union)
}

fn is_limit(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Limit(_))
}

fn is_union(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Union(_))
}
