//! Columns and constraints, from their syntax into a table's definition.

use freshet_types::{Column, SqlError, SqlResult, SqlState, Table};
use sqlparser::ast::{self, ColumnOption, OrderByOptions, PrimaryKeyConstraint, TableConstraint};

use super::literals::pin;
use crate::error::syntax_error;
use crate::plan::refuse;
use crate::plan::target::column_list;
use crate::scalar::{Binder, identifier, type_of};
use crate::statement::Context;
use crate::syntax::stored;
use crate::syntax::stored_text;

const COLUMNS_MAX: usize = 1600;

pub fn add_column(table: &mut Table, definition: &ast::ColumnDef, context: &Context) -> SqlResult<()> {
    let (name, ty) = (identifier(&definition.name).into_owned(), type_of(&definition.data_type)?);
    if table.column_index(&name).is_some() {
        return Err(duplicate_column(table, &name));
    }
    if table.columns.len() == COLUMNS_MAX {
        return Err(SqlError::new(
            SqlState::TOO_MANY_COLUMNS,
            format!("tables can have at most {COLUMNS_MAX} columns"),
        ));
    }
    let mut column = Column::new(name, ty);
    let (mut nullable, mut is_key) = (false, false);
    for option in &definition.options {
        match &option.option {
            ColumnOption::Null => nullable = true,
            ColumnOption::NotNull => column.not_null = true,
            ColumnOption::Default(_) if column.default.is_some() => {
                return Err(syntax_error(format!("multiple default values specified for column \"{}\"", column.name)));
            }
            ColumnOption::Default(expr) => column.default = Some(default_sql(expr, &column, context)?),
            ColumnOption::PrimaryKey(key) if is_plain(key) => is_key = true,
            ColumnOption::Collation(name) if name.to_string() == "\"C\"" => {}
            other => return Err(SqlError::unsupported(format_args!("the column constraint {other}"))),
        }
    }
    if nullable && column.not_null {
        return Err(syntax_error(format!("conflicting NULL/NOT NULL declarations for column \"{}\"", column.name)));
    }
    table.columns.push(column);
    if is_key { set_primary_key(table, vec![table.columns.len() - 1]) } else { Ok(()) }
}

pub fn duplicate_column(table: &Table, name: &str) -> SqlError {
    SqlError::new(
        SqlState::DUPLICATE_COLUMN,
        format!("column \"{name}\" of relation \"{}\" already exists", table.names().table),
    )
}

/// Checks a default, and gives the text that the catalog keeps.
fn default_sql(expr: &ast::Expr, column: &Column, context: &Context) -> SqlResult<String> {
    let mut default = expr.clone();
    pin(&mut default, context, |default, literals| {
        let mut binder = Binder::new(&[], &[], &context.locale);
        binder.stored_literals = Some(literals);
        let value = binder.bind(default).map_err(|error| match error.state {
            SqlState::UNDEFINED_COLUMN | SqlState::UNDEFINED_TABLE => SqlError::unsupported("a column in a default"),
            _ => error,
        })?;
        binder.assign(value, column)?;
        match binder.parameters.is_empty() {
            true => Ok(()),
            false => Err(SqlError::new(SqlState::UNDEFINED_PARAMETER, "a default cannot have parameters")),
        }
    })?;
    stored_text(default, stored::default)
}

pub fn add_constraint(table: &mut Table, constraint: &TableConstraint) -> SqlResult<()> {
    let refused = || SqlError::unsupported(format_args!("the constraint {constraint}"));
    let key = match constraint {
        TableConstraint::PrimaryKey(key) if is_plain(key) => key,
        _ => return Err(refused()),
    };
    let names = key.columns.iter().map(|column| match column {
        ast::IndexColumn {
            column:
                ast::OrderByExpr {
                    expr: ast::Expr::Identifier(name),
                    options: OrderByOptions { sort: None, nulls_first: None },
                    with_fill: None,
                },
            operator_class: None,
        } => Ok(name),
        _ => Err(refused()),
    });
    set_primary_key(table, column_list(table, names.collect::<SqlResult<Vec<_>>>()?)?)
}

/// A constraint's name is accepted, but not kept.
fn is_plain(key: &PrimaryKeyConstraint) -> bool {
    matches!(key, PrimaryKeyConstraint { index_name: None, index_type: None, characteristics: None, .. })
        && key.include.is_empty()
        && key.index_options.is_empty()
}

fn set_primary_key(table: &mut Table, columns: Vec<usize>) -> SqlResult<()> {
    if !table.primary_key.is_empty() {
        let message = format!("multiple primary keys for table \"{}\" are not allowed", table.names().table);
        return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
    }
    for &index in &columns {
        refuse(&[(!table.columns[index].ty.key_is_exact(), "json or an array in a primary key")])?;
        table.columns[index].not_null = true;
    }
    table.primary_key = columns;
    Ok(())
}
