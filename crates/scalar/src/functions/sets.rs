//! Set-returning functions. Each column of one is an ordinary function that gives all its rows as an array, and a query
//! unnests those side by side. So the rows of one call are bounded as a value is.

use std::cmp::Ordering;

use freshet_types::Type::{self, Int4, Int8, Interval, Timestamp, TimestampTz};
use freshet_types::{SqlError, SqlResult, SqlState, Value};
use freshet_value::arithmetic::Arithmetic;
use freshet_value::compare::compare;
use freshet_value::format::is_infinite_timestamp;
use freshet_value::interval::add_to_timestamp;
use freshet_value::locale::Locale;
use freshet_value::numeric;

use super::polymorphic::Slot::{Array, ArrayOf, Is};
use super::polymorphic::{BOOL, INT, Polymorphic, function};
use super::{Arguments, NUMERIC, list};

pub struct SetColumn {
    /// `None` if it is named after the function or its alias.
    pub name: Option<&'static str>,
    pub function: &'static str,
    /// Its values are arrays of text, which the function gives as bytes.
    pub has_arrays: bool,
}

/// `None` unless the function returns a set.
pub fn set_columns(name: &str) -> Option<Vec<SetColumn>> {
    let column = |name, function| SetColumn { name, function, has_arrays: false };
    let value = |function| column(Some("value"), function);
    Some(match name {
        "unnest" => vec![column(None, "elements of")],
        "generate_series" => vec![column(None, "series of")],
        "generate_subscripts" => vec![column(None, "subscripts of")],
        "string_to_table" => vec![column(None, "string_to_array")],
        "regexp_split_to_table" => vec![column(None, "regexp_split_to_array")],
        "regexp_matches" => vec![SetColumn { has_arrays: true, ..column(None, "matches of") }],
        "json_array_elements" | "jsonb_array_elements" => vec![value("items of")],
        "json_array_elements_text" | "jsonb_array_elements_text" => vec![value("item texts of")],
        "jsonb_path_query" => vec![column(None, "items at path")],
        "json_object_keys" | "jsonb_object_keys" => vec![column(None, "keys of")],
        "json_each" | "jsonb_each" => vec![column(Some("key"), "keys of"), value("members of")],
        "json_each_text" | "jsonb_each_text" => vec![column(Some("key"), "keys of"), value("member texts of")],
        "pg_get_sequence_data" => {
            vec![column(Some("last_value"), "value of sequence"), column(Some("is_called"), "state of sequence")]
        }
        _ => return None,
    })
}

pub(super) static FUNCTIONS: &[Polymorphic] = &[
    function("elements of", &[Array], Array, |a| Ok(a.values[0].clone())),
    function("subscripts of", &[Array, INT, BOOL], ArrayOf(Int4), subscripts).optional(1),
];

/// The most values of a [brief series](BRIEF_SERIES).
const BRIEF_SERIES_VALUES_MAX: usize = 4096;
/// The function of a `generate_series` in a short query, which fails before it has taken much time or memory.
pub const BRIEF_SERIES: &str = "brief series of";

pub(super) static SERIES: [[Polymorphic; 5]; 2] = [series_named("series of"), series_named(BRIEF_SERIES)];

const fn series_named(name: &'static str) -> [Polymorphic; 5] {
    [
        function(name, &[INT, INT, INT], ArrayOf(Int4), integers).optional(1),
        function(name, &[Is(Int8); 3], ArrayOf(Int8), integers).optional(1),
        function(name, &[Is(NUMERIC); 3], ArrayOf(NUMERIC), numerics).optional(1),
        function(name, &[Is(TimestampTz), Is(TimestampTz), Is(Interval)], ArrayOf(TimestampTz), times),
        function(name, &[Is(Timestamp), Is(Timestamp), Is(Interval)], ArrayOf(Timestamp), times),
    ]
}

fn subscripts(a: Arguments<'_>) -> SqlResult<Value> {
    let dimension = a.array(0)?.dimensions.get((a.integer(1)? - 1) as usize).copied();
    let mut all: Vec<_> = dimension.into_iter().flat_map(|it| it.lower.into()..=it.upper()).collect();
    if a.values.get(2) == Some(&Value::Bool(true)) {
        all.reverse();
    }
    list(all.into_iter().map(|subscript| Ok(Value::Int(subscript))))
}

/// From the first argument to the second. `direction` is how the step compares with zero.
fn series(
    a: Arguments<'_>,
    direction: Ordering,
    next: impl Fn(&Value) -> Option<SqlResult<Value>>,
) -> SqlResult<Value> {
    if direction.is_eq() {
        return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "step size cannot equal zero"));
    }
    let values = std::iter::successors(Some(Ok(a.values[0].clone())), |last| next(last.as_ref().ok()?));
    let values =
        values.take_while(|it| !matches!(it, Ok(it) if compare(it.into(), (&a.values[1]).into()) == direction));
    let count_max = if a.name == BRIEF_SERIES { BRIEF_SERIES_VALUES_MAX } else { usize::MAX };
    let too_long = || Err(SqlError::unsupported("so long a series here"));
    list(values.enumerate().map(|(place, value)| if place < count_max { value } else { too_long() }))
}

fn integers(a: Arguments<'_>) -> SqlResult<Value> {
    let step = if a.values.len() > 2 { a.integer(2)? } else { 1 };
    series(a, step.cmp(&0), |last| match last {
        Value::Int(last) => last.checked_add(step).map(|next| Ok(Value::Int(next))),
        _ => None,
    })
}

fn numerics(a: Arguments<'_>) -> SqlResult<Value> {
    if a.values.iter().any(|value| numeric::special(value.into()).is_some()) {
        return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "a series must have finite bounds and steps"));
    }
    let step = a.values.get(2).cloned().unwrap_or(numeric::from_integer(1));
    series(a, numeric::signum((&step).into()).cmp(&0), |last| Some(Arithmetic::Add.apply(last, &step, NUMERIC)))
}

fn times(a: Arguments<'_>) -> SqlResult<Value> {
    let step = a.interval(2)?;
    if !step.is_finite() || is_infinite_timestamp(a.integer(0)?) && is_infinite_timestamp(a.integer(1)?) {
        return Err(SqlError::unsupported("an infinite series"));
    }
    let zone = if a.types[0] == Type::TimestampTz { &a.context.locale.zone } else { &Locale::c().zone };
    series(a, step.span().cmp(&0), |last| match last {
        Value::Timestamp(last) => Some(add_to_timestamp(*last, step, zone).map(Value::Timestamp)),
        _ => None,
    })
}
