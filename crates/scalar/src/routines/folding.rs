//! The parts of a function's query that rest on its variables alone.
//!
//! PostgreSQL's `eval_const_expressions` computes those while it plans, so they fail even if no row needs them:
//!
//! ```sql
//! PERFORM FROM t WHERE id < 0 AND id = x::int;  -- 22P02 if x is 'z'
//! ```
//!
//! A replica computes them when a row does. Within a block that has handlers, the difference would be another answer, so
//! there each part is also computed by itself.

use std::ops::ControlFlow;

use freshet_context::system::PG_CATALOG;
use freshet_syntax::{parse_query, walk};
use sqlparser::ast::{
    self, BinaryOperator, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, SelectItem, SetExpr, Visitor,
};

use super::variables::parameter_of;
use crate::{Function, Volatility, name_in_schema};

/// A query for each such part of `query`, with the same parameters.
pub fn folded_parts(query: &ast::Query) -> Vec<ast::Query> {
    let mut finder = Finder::default();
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
    let is_subquery = |it: &Expr| matches!(it, Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. });
    super::sql_body::expression_of(query).is_some_and(|expr| !has_any(expr, is_subquery))
}

#[derive(Default)]
struct Finder {
    parts: Vec<Expr>,
    /// The constant conditions under which the planner drops the place that is being visited, as `x = ''` does in
    /// `x = '' OR id = x::int`.
    guards: Vec<Expr>,
}

impl Finder {
    fn find(&mut self, expr: &Expr) {
        let outer_guards = self.guards.len();
        match expr {
            _ if parameter_of(expr).is_some() => {}
            _ if is_constant(expr) => self.add(expr),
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
        if !has_any(part, |it| parameter_of(it).is_some()) {
            return;
        }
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
    !has_any(expr, |part| match part {
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) => parameter_of(part).is_none(),
        Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. } => true,
        Expr::Function(call) => !name_in_schema(&call.name, PG_CATALOG).is_some_and(|name| {
            matches!(&*name, "coalesce" | "nullif") || Function::volatility_of(&name) == Some(Volatility::Immutable)
        }),
        _ => false,
    })
}

fn has_any(expr: &Expr, is_wanted: impl Fn(&Expr) -> bool) -> bool {
    let find = |part: &Expr| if is_wanted(part) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    walk::visit_expressions(expr, find).is_break()
}
