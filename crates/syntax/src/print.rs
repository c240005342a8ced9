//! From a tree back to text that is read as the same tree.
//!
//! sqlparser's own printing is for messages only. It does not double a quote that follows a quote or a backslash, so the rest
//! of a string would be read as SQL, and it prints `- -1` as a comment.

use std::fmt::Display;
use std::ops::ControlFlow;

use freshet_types::{SqlError, SqlResult};
use sqlparser::ast::{Expr, Ident, LimitClause, Query, UnaryOperator, Value, ValueWithSpan, VisitorMut};

use super::walk;

pub fn printed(tree: &(impl Clone + Display + walk::Tree)) -> String {
    let mut tree = tree.clone();
    let _ = walk::visit_mut(&mut tree, &mut Printable);
    let _ = walk::visit_mut(&mut tree, &mut Quoted);
    tree.to_string()
}

/// Text that is to be kept, and so is first read back.
pub fn stored_text<T: Clone + Display + PartialEq + walk::Tree>(
    mut tree: T,
    parse: impl FnOnce(&str) -> SqlResult<T>,
) -> SqlResult<String> {
    let _ = walk::visit_mut(&mut tree, &mut Printable);
    let text = printed(&tree);
    match parse(&text) {
        Ok(read) if read == tree => Ok(text),
        _ => Err(SqlError::unsupported(format_args!("storing {text:.80}"))),
    }
}

/// Gives a tree the shape that its text will have, and leaves its meaning alone.
struct Printable;

impl VisitorMut for Printable {
    type Break = ();

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Expr::UnaryOp { op, expr: operand } = expr
            && *op != UnaryOperator::Not
            && matches!(**operand, Expr::UnaryOp { .. })
        {
            let signed = std::mem::replace(&mut **operand, Expr::value(Value::Null));
            **operand = Expr::Nested(Box::new(signed));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        query.limit_clause.take_if(|it| matches!(it, LimitClause::LimitOffset { limit: None, offset: None, .. }));
        ControlFlow::Continue(())
    }
}

/// Puts in the place of each string and quoted name what is printed as it stands.
struct Quoted;

impl VisitorMut for Quoted {
    type Break = ();

    fn pre_visit_value(&mut self, literal: &mut ValueWithSpan) -> ControlFlow<()> {
        if let Value::SingleQuotedString(text) = &literal.value {
            literal.value = Value::Placeholder(quoted(text, '\''));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_ident(&mut self, name: &mut Ident) -> ControlFlow<()> {
        if let Some(quote) = name.quote_style.take() {
            name.value = quoted(&name.value, quote);
        }
        ControlFlow::Continue(())
    }
}

fn quoted(text: &str, quote: char) -> String {
    format!("{quote}{}{quote}", text.replace(quote, &format!("{quote}{quote}")))
}
