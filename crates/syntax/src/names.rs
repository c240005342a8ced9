//! Identifiers, as PostgreSQL folds and cuts them.

use std::borrow::Cow;

pub use freshet_types::name::PG_CATALOG;
use freshet_types::{SqlError, SqlResult};
use sqlparser::ast::{self, Ident, ObjectName, ObjectNamePart, TrimWhereField};

pub const INFORMATION_SCHEMA: &str = "information_schema";

/// PostgreSQL cuts a longer name.
pub const IDENTIFIER_BYTES_MAX: usize = 63;

/// Cut to PostgreSQL's length.
pub fn truncated(name: &str) -> &str {
    &name[..name.floor_char_boundary(IDENTIFIER_BYTES_MAX)]
}

/// Lower case unless quoted, and [`truncated`].
pub fn identifier(ident: &Ident) -> Cow<'_, str> {
    let name = truncated(&ident.value);
    if ident.quote_style.is_none() && name.bytes().any(|byte| byte.is_ascii_uppercase()) {
        Cow::Owned(name.to_ascii_lowercase())
    } else {
        Cow::Borrowed(name)
    }
}

/// The last part of `name`, if it stands alone or is qualified by `schema`.
pub fn name_in_schema<'a>(name: &'a ObjectName, schema: &str) -> Option<Cow<'a, str>> {
    use ObjectNamePart::Identifier;
    match name.0.as_slice() {
        [Identifier(name)] => Some(identifier(name)),
        [Identifier(qualifier), Identifier(name)] if identifier(qualifier) == schema => Some(identifier(name)),
        _ => None,
    }
}

/// Whether this is a call that needs no parentheses and that the parser takes for a name. It never means an output column.
pub fn is_bare_call(ident: &Ident) -> bool {
    ident.quote_style.is_none()
        && ["current_schema", "current_role"].iter().any(|it| ident.value.eq_ignore_ascii_case(it))
}

pub fn unparenthesized(mut expr: &ast::Expr) -> &ast::Expr {
    while let ast::Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

/// The name of a type that is PostgreSQL's rather than the standard's, such as `oid`.
pub fn system_type_name(data_type: &ast::DataType) -> Option<Cow<'_, str>> {
    match data_type {
        ast::DataType::Regclass => Some("regclass".into()),
        ast::DataType::TsVector => Some("tsvector".into()),
        ast::DataType::TsQuery => Some("tsquery".into()),
        ast::DataType::Custom(name, modifiers) if modifiers.is_empty() => name_in_schema(name, PG_CATALOG),
        _ => None,
    }
}

pub fn trim_function(side: &Option<TrimWhereField>) -> &'static str {
    match side {
        Some(TrimWhereField::Leading) => "ltrim",
        Some(TrimWhereField::Trailing) => "rtrim",
        Some(TrimWhereField::Both) | None => "btrim",
    }
}

/// PostgreSQL takes `-1` and `- -1` for literals, and so for positions in ORDER BY and its kin.
pub fn refuse_negated_position(expr: &ast::Expr) -> SqlResult<()> {
    let (mut operand, mut is_negated) = (unparenthesized(expr), false);
    while let ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr } = operand {
        (operand, is_negated) = (unparenthesized(expr), true);
    }
    match operand {
        ast::Expr::Value(literal) if is_negated && matches!(literal.value, ast::Value::Number(..)) => {
            Err(SqlError::unsupported("a position with a minus"))
        }
        _ => Ok(()),
    }
}
