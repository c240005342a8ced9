//! What PostgreSQL leaves of the subquery of an EXISTS, by `simplify_EXISTS_query`.
//!
//! `EXISTS (SELECT guard() FROM t)` never calls the function, but `EXISTS (SELECT guard() FROM t OFFSET 0)` does.

use sqlparser::ast::{self, GroupByExpr, LimitClause, SetExpr};

/// The subquery without its outputs, groups and order. `None` if a clause makes PostgreSQL keep them all.
/// So do aggregates, windows and set-returning functions, which only the caller can tell from other calls.
pub fn simplified_exists(query: &ast::Query) -> Option<ast::Query> {
    if !matches!(query.limit_clause, None | Some(LimitClause::LimitOffset { offset: None, .. })) {
        return None;
    }
    // PostgreSQL drops a limit once it has seen that its value keeps a row. Here it stays, whatever its value.
    let fetch = query.fetch.clone().map(|fetch| ast::Fetch { with_ties: false, ..fetch });
    let is_set = |key: &ast::Expr| {
        matches!(key, ast::Expr::Rollup(_) | ast::Expr::Cube(_) | ast::Expr::GroupingSets(_))
            || matches!(key, ast::Expr::Tuple(keys) if keys.is_empty())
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
    Some(ast::Query { body: body.into(), order_by: None, fetch, ..query.clone() })
}
