//! Scalar expressions with PostgreSQL's meaning: its types, casts, overflows and NULLs.
//!
//! A [`Binder`] resolves names and types once, and leaves an [`Expr`] in which every conversion is
//! spelled out. Evaluating that against a row looks nothing up.
//!
//! Where we cannot give PostgreSQL's answer we give an error, never another answer: a numeric of more
//! than 38 digits is `22003`, and what is not implemented is `0A000`.

mod arithmetic;
mod bind;
mod cast;
mod compare;
mod expr;
mod functions;
mod interval;
mod names;
mod numeric;
mod types;

pub use arithmetic::Arithmetic;
pub use bind::{Binder, Relation, SetSource, Subquery, SubqueryUse, Typed, comparison_type};
pub use cast::{Coercion, cast};
pub use compare::{Comparison, ValueSet, compare};
pub use expr::{Expr, OwnedScope, Scope};
use freshet_types::{SqlError, SqlResult, SqlState};
pub use functions::{Function, Volatility};
pub use names::{identifier, is_current_schema, name_in_schema, output_name, truncated, unparenthesized};
pub use types::{common_type, type_of, unbounded};

/// No expression builds a text or bytea value longer than this. It is a few times the largest row.
const VALUE_BYTES_MAX: usize = 64 << 20;

fn check_length(bytes: usize) -> SqlResult<()> {
    if bytes <= VALUE_BYTES_MAX {
        return Ok(());
    }
    Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "requested length too large")
        .with_detail(format!("A value may have {VALUE_BYTES_MAX} bytes.")))
}

fn out_of_range(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)
}

fn division_by_zero() -> SqlError {
    SqlError::new(SqlState::DIVISION_BY_ZERO, "division by zero")
}

/// The binder rules this out, so it can only come of a row that does not fit its table.
fn mistyped() -> SqlError {
    SqlError::new(SqlState::INTERNAL_ERROR, "a value does not have the type of its expression")
}
