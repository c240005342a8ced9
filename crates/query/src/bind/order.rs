//! The order of rows: what ORDER BY sorts by, and keeping a subquery's order.

use datafusion::logical_expr::{LogicalPlan, SortExpr};
use freshet_sql::error::syntax_error;
use freshet_sql::scalar::Purpose;
use freshet_types::{SqlError, SqlResult, SqlState};
use sqlparser::ast;

use super::relation::{Typed, build};
use super::{Binder, identifier};
use crate::error::Explained;

/// As good as no limit, with room left for adding an offset.
pub const ROWS_MAX: usize = 1 << 48;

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
        ast::Expr::Identifier(name) => {
            let name = identifier(name);
            let mut named = (0..outputs.len()).filter(|&index| outputs[index].0 == name);
            let first = named.next();
            match first.is_some_and(|first| named.any(|other| outputs[other].1 != outputs[first].1)) {
                true => Err(SqlError::new(SqlState::AMBIGUOUS_COLUMN, format!("{clause} \"{name}\" is ambiguous"))),
                false => Ok(first),
            }
        }
        _ => Ok(None),
    }
}

pub fn bad_reference(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message)
}

impl Binder<'_> {
    pub fn sort(&mut self, value: Typed, item: &ast::OrderByExpr) -> SqlResult<SortExpr> {
        let descending = match &item.options.sort {
            None | Some(ast::OrderBySort::Asc) => false,
            Some(ast::OrderBySort::Desc) => true,
            Some(ast::OrderBySort::Using(_)) => return Err(SqlError::unsupported("ORDER BY … USING")),
        };
        Ok(self.key(Purpose::Order, value)?.sort(!descending, item.options.nulls_first.unwrap_or(descending)))
    }
}

/// DataFusion drops a subquery's ORDER BY unless it has a limit. SQL allows that, but PostgreSQL's
/// manual offers a sorted subquery as a way to order an aggregate's input.
pub fn keep_order(plan: LogicalPlan) -> SqlResult<LogicalPlan> {
    match &plan {
        LogicalPlan::Sort(_) => build(plan, |plan| plan.limit(0, Some(ROWS_MAX))),
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) => {
            plan.with_new_exprs(plan.expressions(), vec![keep_order(plan.inputs()[0].clone())?]).explained()
        }
        _ => Ok(plan),
    }
}
