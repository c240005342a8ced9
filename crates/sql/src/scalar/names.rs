//! Identifiers, and the names that PostgreSQL gives to output columns.

use std::borrow::Cow;

use freshet_value::format::catalog_name;
use sqlparser::ast::{self, Ident, ObjectName, ObjectNamePart, TrimWhereField};

use super::type_of;
use crate::system::PG_CATALOG;

const IDENTIFIER_BYTES_MAX: usize = 63;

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

/// The parser takes this function, which needs no parentheses, for a column.
pub fn is_current_schema(ident: &Ident) -> bool {
    ident.quote_style.is_none() && ident.value.eq_ignore_ascii_case("current_schema")
}

/// The name of an output column that has no alias.
pub fn output_name(expr: &ast::Expr) -> String {
    own_name(expr).or_else(|| fallback_name(expr)).unwrap_or(Cow::Borrowed("?column?")).into_owned()
}

/// A name that comes from a column or a function, and survives a cast.
fn own_name(mut expr: &ast::Expr) -> Option<Cow<'_, str>> {
    use ast::Expr::*;
    while let Nested(inner)
    | Cast { expr: inner, .. }
    | Collate { expr: inner, .. }
    | Case { else_result: Some(inner), .. } = expr
    {
        expr = inner;
    }
    Some(Cow::Borrowed(match expr {
        Identifier(name) => return Some(identifier(name)),
        CompoundIdentifier(parts) => return parts.last().map(identifier),
        Function(function) => return function.name.0.last()?.as_ident().map(identifier),
        Subquery(query) => match query.body.as_select()?.projection.first()? {
            ast::SelectItem::UnnamedExpr(expr) => return Some(Cow::Owned(output_name(expr))),
            ast::SelectItem::ExprWithAlias { alias, .. } => return Some(identifier(alias)),
            _ => return None,
        },
        Exists { negated: false, .. } => "exists",
        Extract { .. } => "extract",
        Ceil { .. } => "ceil",
        Floor { .. } => "floor",
        Position { .. } => "position",
        Substring { shorthand: true, .. } => "substr",
        Substring { .. } => "substring",
        Trim { trim_where, .. } => trim_function(trim_where),
        _ => return None,
    }))
}

pub fn unparenthesized(mut expr: &ast::Expr) -> &ast::Expr {
    while let ast::Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

fn fallback_name(expr: &ast::Expr) -> Option<Cow<'_, str>> {
    match unparenthesized(expr) {
        ast::Expr::Cast { data_type, .. } | ast::Expr::TypedString(ast::TypedString { data_type, .. }) => {
            type_of(data_type).ok().map(|ty| catalog_name(ty).into()).or_else(|| system_type_name(data_type))
        }
        ast::Expr::Case { .. } => Some("case".into()),
        _ => None,
    }
}

/// The name of a type that is PostgreSQL's rather than the standard's, such as `oid`.
pub(super) fn system_type_name(data_type: &ast::DataType) -> Option<Cow<'_, str>> {
    match data_type {
        ast::DataType::Regclass => Some("regclass".into()),
        ast::DataType::Custom(name, modifiers) if modifiers.is_empty() => name_in_schema(name, PG_CATALOG),
        _ => None,
    }
}

pub(super) fn trim_function(side: &Option<TrimWhereField>) -> &'static str {
    match side {
        Some(TrimWhereField::Leading) => "ltrim",
        Some(TrimWhereField::Trailing) => "rtrim",
        Some(TrimWhereField::Both) | None => "btrim",
    }
}
