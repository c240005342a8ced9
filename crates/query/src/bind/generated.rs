//! Generated columns that the source does not send: virtual ones, and before PostgreSQL 18 stored ones too.
//!
//! Each is replaced by its expression, which is immutable and so gives what it gave on the source. One whose
//! expression is not supported stays a column of the scan, which refuses to read it. So it fails only the queries
//! that use it.

use std::ops::ControlFlow;

use freshet_sql::syntax::{self, Command};
use freshet_types::{SqlError, SqlResult, Table};
use sqlparser::ast::{
    Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, SelectItem, Statement, visit_expressions_mut,
};

use super::Binder;
use super::relation::{Attribute, Relation, Typed};
use super::scope::Clause;

/// From this version of PostgreSQL on, only those are computed here. Their reader's settings count.
const FIRST_WITH_VIRTUAL_COLUMNS: u32 = 18;

impl Binder<'_> {
    /// `scanned` has each of the table's columns, as stored.
    pub fn with_computed_columns(&mut self, scanned: Relation, table: &Table) -> SqlResult<Relation> {
        if !table.has_computed_columns() {
            return Ok(scanned);
        }
        let outer_scopes = std::mem::take(&mut self.scopes);
        let mut values = Vec::new();
        for (column, stored) in table.columns.iter().zip(&scanned.attributes) {
            let computed = column.computed.as_ref().and_then(|sql| self.compute(sql, stored, &scanned).ok());
            values.push((column.name.clone(), computed.unwrap_or_else(|| stored.typed())));
        }
        self.scopes = outer_scopes;
        self.project(scanned.plan, values)
    }

    fn compute(&mut self, sql: &str, column: &Attribute, scanned: &Relation) -> SqlResult<Typed> {
        let mut expr = expression(sql)?;
        if self.context.locale.conventions.major_version < FIRST_WITH_VIRTUAL_COLUMNS
            && let ControlFlow::Break(error) = visit_expressions_mut(&mut expr, check_zone)
        {
            return Err(error);
        }
        self.in_scope(scanned.attributes.clone(), Clause::Rows("a generated column"), |binder| {
            let value = binder.expr_or(&expr, column.ty)?;
            Ok(Typed { expr: binder.cast(value, column.ty)?, ..column.typed() })
        })
    }
}

fn expression(sql: &str) -> SqlResult<Expr> {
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
