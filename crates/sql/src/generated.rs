//! The expressions of generated columns that the source does not send: virtual ones, and before
//! PostgreSQL 18 stored ones too. Each is immutable, and so gives what it gave on the source.

use std::ops::ControlFlow;

use freshet_types::{SqlError, SqlResult};
use freshet_value::locale::Locale;
use sqlparser::ast::{Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, SelectItem, Statement};

use crate::syntax::walk;
use crate::syntax::{self, Command};

/// From this version of PostgreSQL on, only those are computed here. Their reader's settings count.
const FIRST_WITH_VIRTUAL_COLUMNS: u32 = 18;

/// Whether the columns that are computed here are stored on the source.
pub fn are_stored(locale: &Locale) -> bool {
    locale.conventions.major_version < FIRST_WITH_VIRTUAL_COLUMNS
}

/// Parses a [computed column's](freshet_types::Column::computed) expression, for a binder to put in the column's place.
pub fn parse_generated(sql: &str, locale: &Locale) -> SqlResult<Expr> {
    let mut expr = expression(sql)?;
    if are_stored(locale)
        && let ControlFlow::Break(error) = walk::visit_expressions_mut(&mut expr, check_zone)
    {
        return Err(error);
    }
    Ok(expr)
}

/// Parses one expression that the source has printed.
pub fn expression(sql: &str) -> SqlResult<Expr> {
    if let Command::Data(statement) = syntax::parse(&format!("SELECT {sql}"))?
        && let Statement::Query(query) = &*statement
        && let Some([SelectItem::UnnamedExpr(expr)]) = query.body.as_select().map(|select| &select.projection[..])
    {
        return Ok(expr.clone());
    }
    Err(SqlError::unsupported(sql))
}

/// A stored column was computed with its writer's `timezone_abbreviations`. Has each row refuse a zone that hangs on those.
fn check_zone(expr: &mut Expr) -> ControlFlow<SqlError> {
    let Some(zone) = zone_of(expr) else { return ControlFlow::Continue(()) };
    match expression(&format!("\"zone of a writer\"({})", syntax::printed(&*zone))) {
        Ok(checked) => *zone = checked,
        Err(error) => return ControlFlow::Break(error),
    }
    ControlFlow::Continue(())
}

fn zone_of(expr: &mut Expr) -> Option<&mut Expr> {
    let (name, arguments) = match expr {
        Expr::AtTimeZone { time_zone, .. } => return Some(time_zone),
        Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) => (name, &mut list.args[..]),
        _ => return None,
    };
    match (name.0.last()?.as_ident()?.value.as_str(), arguments) {
        ("timezone", [FunctionArg::Unnamed(FunctionArgExpr::Expr(zone)), _])
        | ("date_trunc", [_, _, FunctionArg::Unnamed(FunctionArgExpr::Expr(zone))]) => Some(zone),
        _ => None,
    }
}
