//! The names that PostgreSQL gives to output columns.

use std::borrow::Cow;

use freshet_syntax::as_collate;
use freshet_types::{SqlError, SqlResult};
use freshet_value::format::catalog_name;
use freshet_value::typing::element_type;
use sqlparser::ast;

use super::names::{identifier, system_type_name, trim_function, unparenthesized};
use super::type_of;

/// The name of an output column that has no alias.
pub fn output_name(expr: &ast::Expr) -> String {
    output_name_given(expr, &|_| None)
}

/// Gives the name of a scalar subquery's column.
type SubqueryName<'a> = &'a dyn Fn(&ast::Query) -> Option<String>;

/// As [`output_name`], for a caller that has bound the subqueries, and so knows what a `*` in one stands for.
pub fn output_name_given(expr: &ast::Expr, subquery_name: SubqueryName<'_>) -> String {
    own_name(expr, subquery_name).or_else(|| fallback_name(expr)).unwrap_or(Cow::Borrowed("?column?")).into_owned()
}

/// The parser takes `mood 'sad'` for a column and its alias, where PostgreSQL reads a literal of the type `mood`.
pub fn alias_name(alias: &ast::Ident) -> SqlResult<String> {
    if alias.quote_style == Some('\'') {
        return Err(SqlError::unsupported(format_args!("the string {alias} after a name or an expression"))
            .with_hint("Write a literal as 'text'::type, and an alias in double quotes."));
    }
    Ok(identifier(alias).into_owned())
}

/// The name of a query's first column, as far as its text shows it.
fn first_name(body: &ast::SetExpr) -> Option<String> {
    match body {
        ast::SetExpr::Values(_) => Some("column1".to_owned()),
        ast::SetExpr::Query(query) => first_name(&query.body),
        ast::SetExpr::SetOperation { left, .. } => first_name(left),
        _ => match body.as_select()?.projection.first()? {
            ast::SelectItem::UnnamedExpr(expr) => Some(output_name(expr)),
            ast::SelectItem::ExprWithAlias { alias, .. } => Some(identifier(alias).into_owned()),
            _ => None,
        },
    }
}

/// A name that comes from a column or a function, and survives a cast.
fn own_name<'e>(mut expr: &'e ast::Expr, subquery_name: SubqueryName<'_>) -> Option<Cow<'e, str>> {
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
        Subquery(query) => return subquery_name(query).or_else(|| first_name(&query.body)).map(Cow::Owned),
        Exists { negated: false, .. } => "exists",
        AtTimeZone { .. } => "timezone",
        Array(_) => "array",
        CompoundFieldAccess { root, access_chain } => {
            let last = access_chain
                .iter()
                .rev()
                .find_map(|part| if let ast::AccessExpr::Dot(name) = part { Some(name) } else { None });
            return own_name(last.unwrap_or(root), subquery_name);
        }
        Extract { .. } => "extract",
        Ceil { .. } => "ceil",
        Floor { .. } => "floor",
        Overlay { .. } => "overlay",
        BinaryOp { op: ast::BinaryOperator::Overlaps, .. } => "overlaps",
        Position { .. } => "position",
        Substring { shorthand: true, .. } => "substr",
        Substring { .. } => "substring",
        Trim { trim_where, .. } => trim_function(trim_where),
        _ => return None,
    }))
}

fn fallback_name(expr: &ast::Expr) -> Option<Cow<'_, str>> {
    match unparenthesized(expr) {
        inner if let Some((operand, _)) = as_collate(inner) => fallback_name(operand),
        ast::Expr::Cast { data_type: ast::DataType::Time(..), .. } => Some("time".into()),
        ast::Expr::Cast { data_type: ast::DataType::Timestamp(_, zone), .. } => Some(
            if matches!(zone, ast::TimezoneInfo::Tz | ast::TimezoneInfo::WithTimeZone) {
                "timestamptz"
            } else {
                "timestamp"
            }
            .into(),
        ),
        ast::Expr::Cast { data_type, .. } | ast::Expr::TypedString(ast::TypedString { data_type, .. }) => {
            type_of(data_type)
                .ok()
                .map(|ty| catalog_name(element_type(ty).unwrap_or(ty)).into())
                .or_else(|| source_type_name(data_type))
        }
        ast::Expr::CompoundFieldAccess { root, .. } => fallback_name(root),
        ast::Expr::Interval(_) => Some("interval".into()),
        ast::Expr::Case { .. } => Some("case".into()),
        _ => None,
    }
}

fn source_type_name(data_type: &ast::DataType) -> Option<Cow<'_, str>> {
    match data_type {
        ast::DataType::Array(ast::ArrayElemTypeDef::SquareBracket(element, _)) => source_type_name(element),
        ast::DataType::Custom(name, _) => name.0.last()?.as_ident().map(identifier),
        other => system_type_name(other),
    }
}
