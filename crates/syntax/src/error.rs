//! Errors that more than one part of the front gives, in PostgreSQL's words.

use std::fmt::Display;

use freshet_types::{Column, SqlError, SqlResult, SqlState};

pub fn syntax_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::SYNTAX_ERROR, message)
}

pub fn ambiguous_column(name: &str) -> SqlError {
    SqlError::new(SqlState::AMBIGUOUS_COLUMN, format!("column reference \"{name}\" is ambiguous"))
}

/// The error for a column called `name` that no table in scope has. `written` is how the message shows it.
pub fn undefined_column(name: &str, written: impl Display) -> SqlError {
    if ["tableoid", "ctid", "xmin", "xmax", "cmin", "cmax"].contains(&name) {
        return SqlError::unsupported(format_args!("the system column {name}"));
    }
    SqlError::new(SqlState::UNDEFINED_COLUMN, format!("column {written} does not exist"))
}

pub fn no_parameter(placeholder: impl Display) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_PARAMETER, format!("there is no parameter {placeholder}"))
}

pub fn too_many_rows() -> SqlError {
    SqlError::new(SqlState::CARDINALITY_VIOLATION, "more than one row returned by a subquery used as an expression")
        .certain()
}

pub fn expression_too_deep(depth_max: usize) -> SqlError {
    SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, "expression is nested too deeply")
        .with_hint(format!("Keep it within {depth_max} levels."))
}

/// Leaves a query of a refused column to the query engine, which refuses it only if it is really read.
pub fn check_replicated(column: &Column) -> SqlResult<()> {
    match column.unreadable_type {
        None => Ok(()),
        Some(_) => Err(SqlError::unsupported(format_args!("reading the column {}", column.name))),
    }
}
