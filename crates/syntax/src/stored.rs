//! Reads the defaults and views that the built-in primary has stored as text.
//!
//! Releases up to format 9 took some forms that PostgreSQL rejects. No statement can store them now, so wherever stored
//! text has one it is old, and is given today's spelling of what it meant.
//!
//! | Stored | Read as |
//! |---|---|
//! | `a < b = c` | `(a < b) = c` |
//! | `AS 'name'` | `AS "name"` |
//! | A `WINDOW` that no call names | Nothing, since its keys were never computed. One with a call stays, and is refused, since an aggregate there grouped the query |

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::ControlFlow;

use freshet_types::{SqlError, SqlResult};
use sqlparser::ast::{
    self, BinaryOperator, Expr, Ident, NamedWindowDefinition, NamedWindowExpr, VisitorMut, WindowType,
};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;

use crate::names::identifier;
use crate::source_reading::lexemes;
use crate::walk::{self, Tree};

/// Parses a column's stored default.
pub fn default(text: &str) -> SqlResult<Expr> {
    let parsed = Parser::new(&PostgreSqlDialect {}).try_with_sql(text).and_then(|mut parser| parser.parse_expr());
    let mut default = parsed.map_err(|_| SqlError::unsupported(format_args!("the default {text}")))?;
    enclose_chained_comparisons(&mut default);
    Ok(default)
}

/// Gives a stored view's text the aliases that [`parse_query`](crate::parse_query) takes.
pub fn with_quoted_aliases(text: &str) -> Cow<'_, str> {
    // The text was printed from a tree, so its spacing and its case are known.
    if !text.contains(" AS '") {
        return text.into();
    }
    let respelled = lexemes(text).scan(false, |is_after_as, lexeme| {
        let alias = lexeme.strip_prefix('\'').and_then(|it| it.strip_suffix('\'')).filter(|_| *is_after_as);
        *is_after_as = lexeme == "AS" || *is_after_as && lexeme == " ";
        Some(alias.map_or(lexeme.into(), |it| Ident::with_quote('"', it.replace("''", "'")).to_string()))
    });
    Cow::Owned(respelled.collect())
}

/// Gives a stored view's query the forms that a binder takes.
pub fn respell(query: &mut ast::Query) {
    enclose_chained_comparisons(query);
    let mut used = BTreeSet::new();
    let _ = walk::visit_expressions(query, |expr| {
        if let Expr::Function(ast::Function { over: Some(over), .. }) = expr {
            let name = match over {
                WindowType::NamedWindow(name) => Some(name),
                WindowType::WindowSpec(spec) => spec.window_name.as_ref(),
            };
            used.extend(name.map(|name| identifier(name).into_owned()));
        }
        ControlFlow::<()>::Continue(())
    });
    let _ = walk::visit_mut(query, &mut KeepWindows(used));
}

fn enclose_chained_comparisons(tree: &mut impl Tree) {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let is_comparison = |expr: &Expr| matches!(expr, Expr::BinaryOp { op: Eq | NotEq | Lt | LtEq | Gt | GtEq, .. });
    let _ = walk::visit_expressions_mut(tree, |expr| {
        if is_comparison(expr)
            && let Expr::BinaryOp { left, .. } = expr
            && is_comparison(left)
        {
            let inner = std::mem::replace(&mut **left, Expr::value(ast::Value::Null));
            **left = Expr::Nested(Box::new(inner));
        }
        ControlFlow::<()>::Continue(())
    });
}

/// Keeps the windows of these names, those that they build on, and those with a call.
struct KeepWindows(BTreeSet<String>);

impl VisitorMut for KeepWindows {
    type Break = ();

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        // A window can build only on an earlier one.
        for NamedWindowDefinition(name, definition) in select.named_window.iter().rev() {
            let base = match definition {
                NamedWindowExpr::NamedWindow(base) => Some(base),
                NamedWindowExpr::WindowSpec(spec) => spec.window_name.as_ref(),
            };
            if self.0.contains(&*identifier(name)) {
                self.0.extend(base.map(|base| identifier(base).into_owned()));
            }
        }
        select.named_window.retain(|NamedWindowDefinition(name, definition)| {
            self.0.contains(&*identifier(name)) || has_call(definition)
        });
        ControlFlow::Continue(())
    }
}

fn has_call(window: &NamedWindowExpr) -> bool {
    let NamedWindowExpr::WindowSpec(spec) = window else { return false };
    let stop_at_call =
        |it: &Expr| if let Expr::Function(_) = it { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    let mut keys = spec.partition_by.iter().chain(spec.order_by.iter().map(|item| &item.expr));
    keys.any(|key| walk::visit_expressions(key, stop_at_call).is_break())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unused_window_goes_unless_it_may_have_an_aggregate() {
        let mut query =
            crate::parse_query("SELECT 1 FROM t WINDOW v AS (ORDER BY a / 0), w AS (ORDER BY sum(a))").unwrap();
        respell(&mut query);
        assert_eq!(query.to_string(), "SELECT 1 FROM t WINDOW w AS (ORDER BY sum(a))");
    }
}
