//! Positions in the log. There is no `pg_lsn` type: a position is text, which does not sort as its
//! number does. So where an operand is plainly a position, it is compared or subtracted as a number.

use freshet_types::SqlResult;
use sqlparser::ast::DataType;

use super::{Binder, Typed};
use crate::scalar::{Expr, name_in_schema};
use crate::system::PG_CATALOG;

pub(super) fn is_position_type(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Custom(name, _) if name_in_schema(name, PG_CATALOG).is_some_and(|name| name == "pg_lsn"))
}

pub(super) fn is_position(value: &Typed) -> bool {
    gives_position(&value.expr)
}

fn gives_position(expr: &Expr) -> bool {
    match expr {
        Expr::Call(function, _) => function.name.ends_with("_lsn"),
        Expr::Coalesce(values) => values.iter().any(gives_position),
        Expr::Case { branches, otherwise } => {
            gives_position(otherwise) || branches.iter().any(|(_, result)| gives_position(result))
        }
        _ => false,
    }
}

impl Binder<'_> {
    /// How many bytes `left` is past `right`.
    pub(super) fn distance(&mut self, left: Typed, right: Typed) -> SqlResult<Typed> {
        self.call("pg_wal_lsn_diff", vec![left, right])
    }
}
