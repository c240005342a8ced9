//! The common operations, for a whole array at once.
//!
//! A kernel gives the results that the row evaluator would, or gives up: on an overflow, a division by zero, an unusual
//! value. The evaluator then does that batch. So no kernel has an error of its own, or needs to know every case.
//!
//! ```text
//! numbers   arithmetic and casts       like   patterns that are a constant
//! sums      exact sums of groups       days   functions of a day, computed once for each
//! groups    numbers for a few groups
//! ```

pub mod days;
pub mod groups;
mod like;
mod numbers;
pub mod sums;

use datafusion::arrow::array::{ArrayRef, Scalar};
use datafusion::arrow::compute::is_not_null;
use datafusion::arrow::compute::kernels::zip::zip;
use freshet_sql::scalar::Expr;

/// `node` has the columns of a row as its operands. One that is constant may be an array of one.
pub fn compute(node: &Expr, operands: &[ArrayRef], rows: usize) -> Option<ArrayRef> {
    if rows < 2 || operands.iter().all(|operand| operand.len() < rows) {
        return None;
    }
    match (node, operands) {
        (Expr::Arithmetic { operator, ty, .. }, [left, right]) => numbers::arithmetic(*operator, *ty, left, right),
        (Expr::Cast { from, to, .. }, [values]) => numbers::cast(values, *from, *to),
        (Expr::Call(function, _), [texts, pattern, escape]) if matches!(function.name, "~~" | "~~*") => {
            like::like(texts, pattern, escape, function.name == "~~*")
        }
        (Expr::Coalesce(_), [values, otherwise]) if values.len() == rows => coalesce(values, otherwise),
        _ => None,
    }
}

fn coalesce(values: &ArrayRef, otherwise: &ArrayRef) -> Option<ArrayRef> {
    // Copies of a long constant must be counted as they are made.
    const CONSTANT_BYTES_MAX: usize = 256;
    let is_given = is_not_null(values).ok()?;
    match otherwise.len() {
        1 if otherwise.get_buffer_memory_size() > CONSTANT_BYTES_MAX => None,
        1 => zip(&is_given, values, &Scalar::new(otherwise)).ok(),
        _ => zip(&is_given, values, otherwise).ok(),
    }
}
