//! The parts of a function's query that rest on no row.
//!
//! PostgreSQL's `eval_const_expressions` computes those while it plans, so they fail even if no row needs them:
//!
//! ```sql
//! PERFORM FROM t WHERE id < 0 AND id = x::int;  -- 22P02 if x is 'z'
//! ```
//!
//! To estimate a condition, `estimate_expression_value` also computes a stable operand, as in `id = current_setting('a.b')::int`.
//!
//! A replica computes them when a row does. Beneath a handler the difference would be another answer, so there each part
//! is also computed by itself.

use std::ops::ControlFlow;

use freshet_context::system::PG_CATALOG;
use freshet_syntax::{parse_query, walk};
use sqlparser::ast::{
    self, BinaryOperator, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, SelectItem, SetExpr, Visitor,
};

use super::variables::parameter_of;
use crate::{Function, Volatility, name_in_schema, unparenthesized};

/// What counts as computed before any row, beside constants and built-in functions that are not volatile.
#[derive(Clone, Copy)]
pub struct First<'a> {
    /// Whether a name means only stable functions of the source's.
    pub is_stable: &'a dyn Fn(&ast::ObjectName) -> bool,
    /// Whether a row is known to have come. In a query's only condition, any call or subquery has then been run for it.
    pub has_met_row: bool,
}

/// A query for each such part of `query`, with the same parameters.
pub fn folded_parts(query: &ast::Query, first: First<'_>) -> Vec<ast::Query> {
    let mut estimated = Estimated { operands: Vec::new(), first };
    let _ = walk::visit(query, &mut estimated);
    let mut finder = Finder { estimated: estimated.operands, ..Finder::default() };
    finder.visit_children(query, 0);
    // A query that is one such part has been computed whole.
    if finder.parts.is_empty() || super::sql_body::expression_of(query).is_some_and(is_constant) {
        return Vec::new();
    }
    let select = |part| {
        let mut query = parse_query("SELECT 1").expect("it is a plain query");
        if let SetExpr::Select(select) = &mut *query.body {
            select.projection = vec![SelectItem::UnnamedExpr(part)];
        }
        query
    };
    finder.parts.into_iter().map(select).collect()
}

/// Whether PL/pgSQL's `exec_simple_check_plan` takes an expression's query, and so plans it without its variables' values.
pub fn is_simple(query: &ast::Query) -> bool {
    super::sql_body::expression_of(query).is_some_and(|expr| !has_any(expr, is_subquery))
}

/// Whether the source's planner may drop an operand for a constant that comes after it, as in `f(x) OR true` and `f(x) + NULL`.
/// Only in a query that is not [simple](is_simple) are variables constants.
pub fn may_drop_operand(query: &ast::Query, is_simple: bool) -> bool {
    let is_null = |it: &Expr| matches!(unparenthesized(it), Expr::Value(literal) if literal.value == ast::Value::Null);
    let is_folded = |it: &Expr| is_constant(it) && !(is_simple && has_any(it, |part| parameter_of(part).is_some()));
    has_any(query, |expr| match expr {
        Expr::BinaryOp { left, op: BinaryOperator::And | BinaryOperator::Or, right } => {
            is_folded(right) && !is_folded(left)
        }
        Expr::BinaryOp { left, right, .. } => is_null(left) || is_null(right),
        Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. }) => {
            let takes_nulls = name_in_schema(name, PG_CATALOG).is_some_and(|it| it == "coalesce" || it == "nullif");
            let is_null =
                |it: &FunctionArg| matches!(it, FunctionArg::Unnamed(FunctionArgExpr::Expr(it)) if is_null(it));
            !takes_nulls && built_in_volatility(name).is_some() && list.args.iter().any(is_null)
        }
        _ => false,
    })
}

/// Whether a node has a query of its own.
pub fn is_subquery(expr: &Expr) -> bool {
    matches!(expr, Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. })
        || matches!(expr, Expr::Function(ast::Function { args: FunctionArguments::Subquery(_), .. }))
}

/// Gathers the stable operands that a `WHERE` or an `ON` compares with something of a row.
struct Estimated<'a> {
    /// Their addresses in the tree.
    operands: Vec<*const Expr>,
    first: First<'a>,
}

impl Estimated<'_> {
    fn gather(&mut self, condition: &Expr, is_alone: bool) {
        let operands: Vec<&Expr> = match unparenthesized(condition) {
            Expr::BinaryOp { left, op: BinaryOperator::And | BinaryOperator::Or, right } => {
                return [left, right].into_iter().for_each(|it| self.gather(it, false));
            }
            Expr::UnaryOp { op: ast::UnaryOperator::Not, expr } => return self.gather(expr, is_alone),
            Expr::BinaryOp { left, right, .. }
            | Expr::AnyOp { left, right, .. }
            | Expr::AllOp { left, right, .. }
            | Expr::IsDistinctFrom(left, right)
            | Expr::IsNotDistinctFrom(left, right)
            | Expr::Like { expr: left, pattern: right, .. }
            | Expr::ILike { expr: left, pattern: right, .. } => vec![left, right],
            Expr::Between { expr, low, high, .. } => vec![expr, low, high],
            Expr::InList { expr, list, .. } => list.iter().chain([&**expr]).collect(),
            _ => return,
        };
        let is_run = is_alone && self.first.has_met_row;
        let may_call = |name: &ast::ObjectName| match built_in_volatility(name) {
            Some(volatility) => volatility != Volatility::Volatile,
            None => is_run || (self.first.is_stable)(name),
        };
        let is_first = |operand: &Expr| match unparenthesized(operand) {
            Expr::Subquery(query) => {
                is_run && super::sql_body::expression_of(query).is_some_and(|it| rests_on_no_row(it, may_call))
            }
            _ => rests_on_no_row(operand, may_call) && !is_constant(operand),
        };
        let found = Vec::from_iter(operands.into_iter().filter(|it| is_first(it)).map(std::ptr::from_ref));
        self.operands.extend(found);
    }
}

impl Visitor for Estimated<'_> {
    type Break = ();

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
        use ast::JoinOperator::{Inner, Join, Left, LeftOuter, Right, RightOuter};
        if let (Some(condition), [first, others @ ..]) = (&select.selection, &select.from[..]) {
            self.gather(condition, others.is_empty() && first.joins.is_empty());
        }
        for join in select.from.iter().flat_map(|it| &it.joins) {
            if let Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on) = &join.join_operator
                && let ast::JoinConstraint::On(condition) = on
            {
                self.gather(condition, false);
            }
        }
        ControlFlow::Continue(())
    }
}

#[derive(Default)]
struct Finder {
    parts: Vec<Expr>,
    /// The constant conditions under which the planner drops the place that is being visited, as `x = ''` does in
    /// `x = '' OR id = x::int`.
    guards: Vec<Expr>,
    estimated: Vec<*const Expr>,
}

impl Finder {
    fn find(&mut self, expr: &Expr) {
        let outer_guards = self.guards.len();
        match expr {
            _ if parameter_of(expr).is_some() => {}
            _ if self.estimated.contains(&std::ptr::from_ref(expr)) => self.add(expr),
            _ if is_constant(expr) && has_any(expr, |it| parameter_of(it).is_some()) => self.add(expr),
            _ if is_constant(expr) => {}
            Expr::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => self.find_in_chain(expr, op),
            Expr::Case { operand, conditions, else_result, .. } => {
                operand.iter().for_each(|operand| self.find(operand));
                for ast::CaseWhen { condition, result } in conditions {
                    self.find(condition);
                    let equals = |operand: &Expr| Expr::BinaryOp {
                        left: Expr::Nested(operand.clone().into()).into(),
                        op: BinaryOperator::Eq,
                        right: Expr::Nested(condition.clone().into()).into(),
                    };
                    let condition = &operand.as_deref().map_or_else(|| condition.clone(), equals);
                    let earlier_guards = self.guards.len();
                    self.guard(condition, Expr::IsNotTrue);
                    self.find(result);
                    self.guards.truncate(earlier_guards);
                    self.guard(condition, Expr::IsTrue);
                }
                else_result.iter().for_each(|result| self.find(result));
            }
            Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. })
                if name_in_schema(name, PG_CATALOG).is_some_and(|name| name == "coalesce") =>
            {
                for argument in &list.args {
                    if let FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) = argument {
                        self.find(argument);
                        self.guard(argument, Expr::IsNotNull);
                    }
                }
            }
            _ => self.visit_children(expr, 1),
        }
        self.guards.truncate(outer_guards);
    }

    /// Visits the operands of `a AND b AND …`, or of the same with OR. Each may guard those after it.
    fn find_in_chain(&mut self, expr: &Expr, chained: &BinaryOperator) {
        match expr {
            Expr::BinaryOp { left, op, right } if op == chained => {
                [left, right].into_iter().for_each(|operand| self.find_in_chain(operand, chained))
            }
            operand => {
                self.find(operand);
                self.guard(operand, if *chained == BinaryOperator::And { Expr::IsFalse } else { Expr::IsTrue });
            }
        }
    }

    fn guard(&mut self, condition: &Expr, drops_what_follows: fn(Box<Expr>) -> Expr) {
        if is_constant(condition) {
            self.guards.push(drops_what_follows(Expr::Nested(condition.clone().into()).into()));
        }
    }

    fn add(&mut self, part: &Expr) {
        let computed = Expr::IsNull(Expr::Nested(part.clone().into()).into());
        let or = |rest: Expr, guard: &Expr| Expr::BinaryOp {
            left: guard.clone().into(),
            op: BinaryOperator::Or,
            right: rest.into(),
        };
        self.parts.push(self.guards.iter().rev().fold(computed, or));
    }

    /// Visits the expressions of `node` that lie within `depth` others.
    fn visit_children(&mut self, node: &impl walk::Tree, depth: usize) {
        let _ = walk::visit(node, &mut Children { finder: self, wanted_depth: depth, depth: 0 });
    }
}

struct Children<'a> {
    finder: &'a mut Finder,
    wanted_depth: usize,
    depth: usize,
}

impl Visitor for Children<'_> {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        if self.depth == self.wanted_depth {
            self.finder.find(expr);
        }
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }
}

/// Whether it has no column, no subquery, and no call but of a built-in function that is immutable.
fn is_constant(expr: &Expr) -> bool {
    rests_on_no_row(expr, |name| built_in_volatility(name) == Some(Volatility::Immutable))
}

/// Whether it has no column, no subquery, and no call but those that `may_call` accepts.
fn rests_on_no_row(expr: &Expr, may_call: impl Fn(&ast::ObjectName) -> bool) -> bool {
    !has_any(expr, |part| match part {
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) => parameter_of(part).is_none(),
        _ if is_subquery(part) => true,
        Expr::Function(call) => !may_call(&call.name),
        _ => false,
    })
}

fn built_in_volatility(name: &ast::ObjectName) -> Option<Volatility> {
    match &*name_in_schema(name, PG_CATALOG)? {
        "coalesce" | "nullif" => Some(Volatility::Immutable),
        name => Function::volatility_of(name),
    }
}

/// Whether `is_wanted` accepts any expression within a tree.
pub fn has_any(tree: &impl walk::Tree, is_wanted: impl Fn(&Expr) -> bool) -> bool {
    let find = |part: &Expr| if is_wanted(part) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    walk::visit_expressions(tree, find).is_break()
}
