//! The order of rows: what ORDER BY sorts by, and keeping a subquery's order.

use datafusion::logical_expr::{LogicalPlan, SortExpr};
use freshet_sql::scalar::Purpose;
use freshet_types::{SqlError, SqlResult};
use sqlparser::ast;

use super::Binder;
use super::relation::{Typed, build};
use crate::error::Explained;

/// As good as no limit, with room left for adding an offset.
pub const ROWS_MAX: usize = 1 << 48;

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
