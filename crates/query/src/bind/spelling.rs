//! Under several grouping sets, an expression is NULL where a key that is *written* the same is left out. We compare
//! expressions once they are bound, when `k / 3` and `k / (1 + 2)` have become one. So a query that writes a key in two
//! ways is refused.
//!
//! So is one that may do so by a cast such as `t::timestamp(0)`. PostgreSQL drops that if the column has this precision,
//! which a replica is not told.

use std::ops::ControlFlow;

use datafusion::logical_expr::Expr;
use freshet_sql::syntax::walk;
use freshet_types::{SqlError, SqlResult};
use sqlparser::ast;

use super::Binder;
use super::scope::Clause;

impl Binder<'_> {
    /// `keys` are those of `select`, which has several grouping sets.
    pub fn check_spelling(&mut self, select: &ast::Select, order: &[ast::OrderByExpr], keys: &[Expr]) -> SqlResult<()> {
        let mut parts = [parts_of(&select.projection), parts_of(&select.having), parts_of(&select.group_by)].concat();
        parts.extend(order.iter().flat_map(parts_of));
        let mut spellings = vec![Vec::<String>::new(); keys.len()];
        // A part of a subquery may call a set-returning function, which must not repeat the rows of this query.
        let sets = self.scope().sets.clone();
        for part in &parts {
            // A part that has an aggregate, or means nothing by itself, is no key.
            let Ok(value) = self.in_clause(Clause::Rows("GROUP BY"), |binder| binder.expr(part)) else { continue };
            // `+k` is bound as `k`, but may be a key of its own.
            if matches!(part, ast::Expr::UnaryOp { op: ast::UnaryOperator::Plus, .. }) {
                return Err(two_spellings());
            }
            if let Some(plain) = without_precisions(part)
                && let Ok(unrounded) = self.in_clause(Clause::Rows("GROUP BY"), |binder| binder.expr(&plain))
                && unrounded.ty == value.ty
            {
                let (is_key, only_wraps) = (keys.contains(&value.expr), rounded(part).is_some());
                let is_written = || parts.iter().any(|other| spelling(other.clone()) == spelling(plain.clone()));
                if keys.contains(&unrounded.expr) && (is_key || !only_wraps) || is_key && !only_wraps && is_written() {
                    return Err(two_spellings());
                }
            }
            let is_same = |key: &Expr| *key == value.expr && key.try_as_col().is_none();
            let Some(index) = keys.iter().position(is_same) else { continue };
            let new = spelling(part.clone());
            // One that only wraps another, as a cast to the same type does, is NULL whenever that is.
            if spellings[index].iter().any(|known| !known.contains(&new) && !new.contains(known)) {
                return Err(two_spellings());
            }
            spellings[index].push(new);
        }
        self.scope().sets = sets;
        Ok(())
    }
}

pub fn two_spellings() -> SqlError {
    SqlError::unsupported("a key of grouping sets that is written in two ways")
        .with_hint("Write it alike everywhere, or give each a name of its own in a subquery.")
}

/// The operand, if `expr` is a cast to a time or a timestamp of some precision.
fn rounded(expr: &ast::Expr) -> Option<&ast::Expr> {
    use ast::DataType::{Time, Timestamp};
    match expr {
        ast::Expr::Nested(inner) => rounded(inner),
        ast::Expr::Cast { expr, data_type: Timestamp(Some(_), _) | Time(Some(_), _), .. } => Some(expr),
        _ => None,
    }
}

/// `expr` without such casts. `None` if it has none.
fn without_precisions(expr: &ast::Expr) -> Option<ast::Expr> {
    let mut plain = expr.clone();
    let _ = walk::visit_expressions_mut(&mut plain, |part| {
        while let Some(operand) = rounded(part) {
            *part = operand.clone();
        }
        ControlFlow::<()>::Continue(())
    });
    (plain != *expr).then_some(plain)
}

/// Every expression within it, but for names, literals and those that have a subquery.
fn parts_of(node: &impl walk::Tree) -> Vec<ast::Expr> {
    use ast::Expr::{Exists, InSubquery, Subquery};
    let find_subquery = |expr: &ast::Expr| match expr {
        Subquery(_) | Exists { .. } | InSubquery { .. } => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    let mut parts = Vec::new();
    let _ = walk::visit_expressions(node, |expr| {
        if !is_name_or_literal(expr) && walk::visit_expressions(expr, find_subquery).is_continue() {
            parts.push(expr.clone());
        }
        ControlFlow::<()>::Continue(())
    });
    parts
}

pub fn is_name_or_literal(expr: &ast::Expr) -> bool {
    match expr {
        ast::Expr::Nested(inner) => is_name_or_literal(inner),
        _ => matches!(expr, ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_) | ast::Expr::Value(_)),
    }
}

/// Without what PostgreSQL ignores too: parentheses, tables' names and the case of letters.
pub fn spelling(mut expr: ast::Expr) -> String {
    let _ = walk::visit_expressions_mut(&mut expr, |part| {
        match part {
            ast::Expr::Nested(inner) => *part = (**inner).clone(),
            ast::Expr::CompoundIdentifier(names) => *part = ast::Expr::Identifier(names[names.len() - 1].clone()),
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
    expr.to_string().to_lowercase().replace('"', "")
}
