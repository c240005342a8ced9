//! What PostgreSQL leaves of the subquery of an EXISTS, by `simplify_EXISTS_query`.
//!
//! `EXISTS (SELECT guard() FROM t)` never calls the function, but `EXISTS (SELECT guard() FROM t OFFSET 0)` does.

use sqlparser::ast::{self, GroupByExpr, LimitClause, SetExpr};

/// The subquery without its outputs, groups, order and limit. `None` if a clause makes PostgreSQL keep them all.
/// So do aggregates, windows and set-returning functions, which only the caller can tell from other calls.
pub fn simplified_exists(query: &ast::Query) -> Option<ast::Query> {
    let keeps_a_row = |count: &ast::Expr| match count {
        ast::Expr::Value(count) => {
            count.value == ast::Value::Null || count.to_string().parse().is_ok_and(|n: u64| n > 0)
        }
        _ => false,
    };
    let limit = match &query.limit_clause {
        None => query.fetch.as_ref().and_then(|fetch| fetch.quantity.as_ref()),
        Some(LimitClause::LimitOffset { limit, offset: None, .. }) => limit.as_ref(),
        Some(_) => return None,
    };
    if !limit.is_none_or(keeps_a_row) {
        return None;
    }
    let is_set = |key: &ast::Expr| {
        matches!(key, ast::Expr::Rollup(_) | ast::Expr::Cube(_) | ast::Expr::GroupingSets(_) | ast::Expr::Tuple(_))
    };
    let is_plain = |by: &GroupByExpr| matches!(by, GroupByExpr::Expressions(keys, _) if !keys.iter().any(is_set));
    let body = match &*query.body {
        SetExpr::Query(inner) => SetExpr::Query(simplified_exists(inner)?.into()),
        SetExpr::Select(select) if select.having.is_none() && is_plain(&select.group_by) => {
            let (projection, group_by) = (Vec::new(), GroupByExpr::Expressions(Vec::new(), Vec::new()));
            SetExpr::Select(ast::Select { projection, group_by, distinct: None, ..(**select).clone() }.into())
        }
        _ => return None,
    };
    Some(ast::Query { body: body.into(), order_by: None, limit_clause: None, fetch: None, ..query.clone() })
}
