//! What a write stores: one expression for each column of its table, whether it names that column or not.

use freshet_types::{Column, SqlError, SqlResult, Table, Value};
use sqlparser::ast::{self, AssignmentTarget};

use super::target::{column_index, column_name};
use crate::error::syntax_error;
use crate::scalar::{Binder, Expr};
use crate::syntax::stored;

/// An expression, or the word DEFAULT.
pub fn value(expr: &ast::Expr, column: &Column, binder: &mut Binder<'_>) -> SqlResult<Expr> {
    if matches!(expr, ast::Expr::Identifier(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("default"))
    {
        return default(column, binder);
    }
    let value = binder.bind(expr)?;
    binder.assign(value, column)
}

pub fn default(column: &Column, binder: &mut Binder<'_>) -> SqlResult<Expr> {
    let Some(sql) = &column.default else { return Ok(Expr::Constant(Value::Null)) };
    let value = binder.bind(&stored::default(sql)?)?;
    binder.assign(value, column)
}

/// A new row, in which the columns that are not given take their defaults.
pub fn new_row(
    table: &Table,
    given: impl IntoIterator<Item = (usize, Expr)>,
    binder: &mut Binder<'_>,
) -> SqlResult<Vec<Expr>> {
    let mut values = vec![None; table.columns.len()];
    given.into_iter().for_each(|(index, value)| values[index] = Some(value));
    let columns = values.into_iter().zip(&table.columns);
    columns.map(|(value, column)| value.map_or_else(|| default(column, binder), Ok)).collect()
}

/// A SET clause. The row being replaced comes first in its scope.
pub struct Assignments {
    pub values: Vec<Expr>,
    pub touches_key: bool,
}

impl Assignments {
    pub fn bind(assignments: &[ast::Assignment], table: &Table, binder: &mut Binder<'_>) -> SqlResult<Assignments> {
        let mut values = vec![None; table.columns.len()];
        for assignment in assignments {
            let (names, exprs) = match (&assignment.target, &assignment.value) {
                (AssignmentTarget::ColumnName(name), expr) => (std::slice::from_ref(name), std::slice::from_ref(expr)),
                (AssignmentTarget::Tuple(names), ast::Expr::Tuple(exprs)) => (names.as_slice(), exprs.as_slice()),
                _ => return Err(SqlError::unsupported("setting several columns from anything but a list of values")),
            };
            if names.len() != exprs.len() {
                return Err(syntax_error("number of columns does not match number of values"));
            }
            for (name, expr) in names.iter().zip(exprs) {
                let index = column_index(table, column_name(name)?)?;
                if values[index].replace(value(expr, &table.columns[index], binder)?).is_some() {
                    return Err(syntax_error(format!("multiple assignments to same column \"{name}\"")));
                }
            }
        }
        let touches_key = table.primary_key.iter().any(|&index| values[index].is_some());
        let values = values.into_iter().enumerate().map(|(index, value)| value.unwrap_or(Expr::Column(index)));
        Ok(Assignments { values: values.collect(), touches_key })
    }
}
