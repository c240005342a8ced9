//! Errors that operations on values have in common.

use freshet_types::{SqlError, SqlResult, SqlState};

/// No expression builds a text or bytea value longer than this. It is a few times the largest row.
const VALUE_BYTES_MAX: usize = 64 << 20;

pub fn check_length(bytes: usize) -> SqlResult<()> {
    if bytes <= VALUE_BYTES_MAX {
        return Ok(());
    }
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "requested length too large")
        .with_detail(format!("A value may have {VALUE_BYTES_MAX} bytes.")))
}

pub fn out_of_range(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message).certain()
}

pub fn division_by_zero() -> SqlError {
    SqlError::new(SqlState::DIVISION_BY_ZERO, "division by zero").certain()
}

/// The binder rules this out, so it can only come of a row that does not fit its table.
pub fn mistyped() -> SqlError {
    SqlError::new(SqlState::INTERNAL_ERROR, "a value does not have the type of its expression")
}
