//! The common operations, for a whole array at once.
//!
//! A kernel gives the results that the row evaluator would, or gives up: on an overflow, a division by zero, an unusual
//! value. The evaluator then does that batch. So no kernel has an error of its own, or needs to know every case.
//!
//! ```text
//! numbers   arithmetic and casts       like   patterns that are a constant
//! sums      exact sums of groups       days   functions of a day, computed once for each
//! groups    numbers for a few groups   times  functions of the time of day
//! texts     functions of one text      jsonb  members and containment
//! hashes    of the keys of rows
//! repeats   any other function of a text, computed once for each
//! ```

pub mod days;
pub mod groups;
pub mod hashes;
mod jsonb;
mod like;
mod numbers;
pub mod repeats;
pub mod sums;
mod texts;
mod times;

use datafusion::arrow::array::{ArrayRef, AsArray, Scalar};
use datafusion::arrow::compute::is_not_null;
use datafusion::arrow::compute::kernels::zip::zip;
use freshet_sql::scalar::{Expr, Function};
use freshet_types::Type;
use freshet_value::locale::{Encoding, Locale, TimeZone};

use self::texts::{constant_integer, constant_text};

/// `node` has the columns of a row as its operands. One that is constant may be an array of one.
pub fn compute(node: &Expr, operands: &[ArrayRef], rows: usize, locale: &Locale) -> Option<ArrayRef> {
    let encoding = locale.conventions.encoding;
    if encoding == Encoding::SqlAscii || rows < 2 || operands.iter().all(|operand| operand.len() < rows) {
        return None;
    }
    match (node, operands) {
        (Expr::Arithmetic { operator, ty, .. }, [left, right]) => numbers::arithmetic(*operator, *ty, left, right),
        (Expr::Cast { from, to, .. }, [values]) => numbers::cast(values, *from, *to),
        (Expr::Call(function, _), [texts, pattern, escape]) if matches!(function.name, "~~" | "~~*") => {
            like::like(texts.as_string(), pattern, escape, function.name == "~~*")
        }
        (Expr::Coalesce(_), [values, otherwise]) if values.len() == rows => coalesce(values, otherwise),
        (Expr::NullIf(_), [values, other]) if values.len() == rows => numbers::null_if(values, other),
        (Expr::Extreme { beats, .. }, [left, right]) => numbers::extreme(*beats, left, right),
        (Expr::Concat(_), _) => texts::concat(operands, rows),
        (Expr::Call(function, _), _) if encoding == Encoding::Utf8 => call(function, operands, locale),
        _ => None,
    }
}

/// Each of these has one operand that varies, and finds the others to be constants or gives up.
fn call(function: &Function, operands: &[ArrayRef], locale: &Locale) -> Option<ArrayRef> {
    let collation = |number| locale.collations.numbered(constant_integer(number)? as usize);
    match (function.name, function.arguments, operands) {
        (name, [Type::Text, Type::Timestamp], [unit, times]) => {
            times::call(name, constant_text(unit)?, times.as_primitive(), &TimeZone::default())
        }
        (name, [Type::Text, Type::TimestampTz], [unit, times]) => {
            times::call(name, constant_text(unit)?, times.as_primitive(), &locale.zone)
        }
        (name, [Type::Jsonb, _], [documents, other]) => jsonb::call(name, documents.as_string(), constant_text(other)?),
        (name @ ("collated lower" | "collated upper"), _, [texts, number]) => {
            texts::change_case(texts.as_string(), collation(number)?, name == "collated upper")
        }
        ("collated ~~*", _, [texts, pattern, escape, number]) => {
            like::in_lower_case(texts.as_string(), pattern, escape, collation(number)?)
        }
        (name, [Type::Numeric(_)], [values]) => numbers::of_numerics(name, values.as_binary(), 0),
        (name, [Type::Numeric(_), Type::Int4], [values, places]) => {
            numbers::of_numerics(name, values.as_binary(), constant_integer(places)?.try_into().ok()?)
        }
        (name, [Type::Float8], [values]) => numbers::of_floats(name, values.as_primitive()),
        ("abs", [ty @ (Type::Int2 | Type::Int4 | Type::Int8)], [values]) => {
            numbers::absolute(values.as_primitive(), *ty)
        }
        (name, [Type::Text, ..], [texts, others @ ..]) => texts::call(name, texts.as_string(), others),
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
