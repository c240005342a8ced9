//! What a statement is told when no operator takes its operands.

use freshet_types::{SqlError, SqlState};

use super::Typed;

pub(super) fn describe(left: &Typed, symbol: &str, right: &Typed) -> String {
    format!("{} {symbol} {}", left.type_name(), right.type_name())
}

pub(super) fn no_such_operator(operation: &str) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_FUNCTION, format!("operator does not exist: {operation}"))
        .with_hint("Cast the operands to types that it takes.")
}

pub(super) fn ambiguous(operation: &str) -> SqlError {
    SqlError::new(SqlState::AMBIGUOUS_FUNCTION, format!("operator is not unique: {operation}"))
        .with_hint("Cast the operands to the types that you mean.")
}
