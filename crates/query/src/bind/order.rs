//! The order of rows: what ORDER BY sorts by, and keeping a subquery's order.
//!
//! In PostgreSQL a query that reads only a sorted subquery meets its rows in that order, and people rely on it. Plans here shuffle
//! rows freely. So the subquery hands up its sort keys as hidden columns, and whatever depends on the order sorts by them.

use datafusion::logical_expr::{LogicalPlan, SortExpr};
use freshet_sql::error::syntax_error;
use freshet_sql::scalar::{Purpose, is_bare_call, refuse_negated_position};
use freshet_types::{SqlError, SqlResult, SqlState, Type};
use sqlparser::ast;

use super::domain::is_correlated;
use super::relation::{Typed, build, extend};
use super::shared::as_mark;
use super::window::row_number;
use super::{Binder, identifier, refuse};
use crate::error::Explained;
use crate::functions::fence::is_fence;

/// The output that `expr` stands for, if any. A number is its position, and a bare name is its name before it is a column's.
pub fn named_output(expr: &ast::Expr, outputs: &[(String, Typed)], clause: &str) -> SqlResult<Option<usize>> {
    match expr {
        ast::Expr::Nested(inner) => named_output(inner, outputs, clause),
        ast::Expr::Value(literal) if !matches!(literal.value, ast::Value::Placeholder(_)) => {
            let position = literal.to_string().parse::<usize>();
            let position = position.map_err(|_| syntax_error(format!("non-integer constant in {clause}")))?;
            match (1..=outputs.len()).contains(&position) {
                true => Ok(Some(position - 1)),
                false => Err(bad_reference(format!("{clause} position {position} is not in select list"))),
            }
        }
        ast::Expr::Identifier(name) if is_bare_call(name) => Ok(None),
        ast::Expr::Identifier(name) => {
            let name = identifier(name);
            let mut named = (0..outputs.len()).filter(|&index| outputs[index].0 == name);
            let first = named.next();
            match first.is_some_and(|first| named.any(|other| outputs[other].1 != outputs[first].1)) {
                true => Err(SqlError::new(SqlState::AMBIGUOUS_COLUMN, format!("{clause} \"{name}\" is ambiguous"))),
                false => Ok(first),
            }
        }
        _ => refuse_negated_position(expr).map(|()| None),
    }
}

pub fn bad_reference(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message)
}

fn without_parentheses(mut expr: &ast::Expr) -> &ast::Expr {
    while let ast::Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

impl Binder<'_> {
    /// The output with a subquery that `expr` repeats. No two subqueries are bound alike, so their texts are compared.
    pub fn repeated_output(&mut self, expr: &ast::Expr) -> Option<usize> {
        let mut outputs = self.scope().subquery_outputs.iter();
        outputs.find(|(_, written)| without_parentheses(written) == without_parentheses(expr)).map(|(index, _)| *index)
    }

    pub fn sort(&mut self, value: Typed, item: &ast::OrderByExpr) -> SqlResult<SortExpr> {
        let descending = match &item.options.sort {
            None | Some(ast::OrderBySort::Asc) => false,
            Some(ast::OrderBySort::Desc) => true,
            Some(ast::OrderBySort::Using(_)) => return Err(SqlError::unsupported("ORDER BY … USING")),
        };
        Ok(self.key(Purpose::Order, value)?.sort(!descending, item.options.nulls_first.unwrap_or(descending)))
    }

    /// If `plan` is sorted, adds its sort keys to its columns, and says how to sort by them.
    pub fn with_sort_keys(&mut self, plan: LogicalPlan) -> SqlResult<(LogicalPlan, Vec<SortExpr>)> {
        match &plan {
            _ if !is_sorted(&plan) => Ok((plan, Vec::new())),
            LogicalPlan::Sort(sort) => {
                let (mut keys, mut order) = (Vec::new(), Vec::new());
                for by in &sort.expr {
                    let key = self.attribute("sort", Type::Bytea);
                    keys.push(key.defined_as(by.expr.clone()));
                    order.push(by.with_expr(key.expr()));
                }
                Ok((build(extend((*sort.input).clone(), keys)?, |plan| plan.sort(order.clone()))?, order))
            }
            LogicalPlan::Projection(projection) => {
                let (input, order) = self.with_sort_keys((*projection.input).clone())?;
                let columns = projection.expr.iter().chain(order.iter().map(|by| &by.expr)).cloned();
                Ok((build(input, |plan| plan.project(columns))?, order))
            }
            _ if matches!(plan, LogicalPlan::Limit(_)) || is_fence(&plan) => {
                let (input, order) = self.with_sort_keys(plan.inputs()[0].clone())?;
                Ok((plan.with_new_exprs(plan.expressions(), vec![input]).explained()?, order))
            }
            // Shared rows can gain no column, but they are kept in their order, and so can be numbered.
            _ => {
                refuse(
                    is_correlated(&plan),
                    "a WITH query that is sorted, has a LIMIT, and uses an outer query's column",
                )?;
                let place = self.attribute("place", Type::Int8);
                let numbered = build(plan, |plan| plan.window([place.defined_as(row_number(Vec::new(), Vec::new()))]))?;
                Ok((numbered, vec![place.expr().sort(true, false)]))
            }
        }
    }
}

fn is_sorted(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Sort(_) => true,
        LogicalPlan::Projection(_) | LogicalPlan::Limit(_) => is_sorted(plan.inputs()[0]),
        _ if is_fence(plan) => is_sorted(plan.inputs()[0]),
        _ => as_mark(plan).is_some_and(|mark| is_sorted(&mark.cte)),
    }
}
