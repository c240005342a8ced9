//! The aggregates that have `WITHIN GROUP`. Each is given the group's values as an array in no order, whether the order
//! is descending, and its own arguments.

use std::cmp::Ordering;

use freshet_types::Type::{self, Float8, Int8, Interval};
use freshet_types::row::Field;
use freshet_types::{SqlError, SqlResult, SqlState, Value};
use freshet_value::compare::compare;
use freshet_value::error::mistyped;
use freshet_value::sort_key::needs_key;
use freshet_value::typing::element_type;
use freshet_value::{array, interval};

use super::Arguments;
use super::polymorphic::CollationUse::Order;
use super::polymorphic::Slot::{Array, ArrayOf, Element, Is};
use super::polymorphic::{BOOL, Polymorphic, function};

pub(super) static FUNCTIONS: &[Polymorphic] = &[
    function("ordered percentile_cont", &[ArrayOf(Float8), BOOL, Is(Float8)], Is(Float8), continuous),
    function("ordered percentile_cont", &[ArrayOf(Float8), BOOL, ArrayOf(Float8)], ArrayOf(Float8), continuous),
    function("ordered percentile_cont", &[ArrayOf(Interval), BOOL, Is(Float8)], Is(Interval), continuous),
    function("ordered percentile_cont", &[ArrayOf(Interval), BOOL, ArrayOf(Float8)], ArrayOf(Interval), continuous),
    function("ordered percentile_disc", &[Array, BOOL, Is(Float8)], Element, discrete).using(Order),
    function("ordered percentile_disc", &[Array, BOOL, ArrayOf(Float8)], Array, discrete).using(Order),
    function("ordered mode", &[Array, BOOL], Element, mode).using(Order),
    // These rank a row that is not there. Their third argument says whether NULLs come first.
    function("ordered rank", &[Array, BOOL, BOOL, Element], Is(Int8), |a| {
        Ok(Value::Int(1 + places(a)?.iter().filter(|it| it.is_lt()).count() as i64))
    })
    .taking_nulls()
    .using(Order),
    function("ordered percent_rank", &[Array, BOOL, BOOL, Element], Is(Float8), |a| {
        let places = places(a)?;
        Ok(Value::Float(places.iter().filter(|it| it.is_lt()).count() as f64 / places.len().max(1) as f64))
    })
    .taking_nulls()
    .using(Order),
    function("ordered cume_dist", &[Array, BOOL, BOOL, Element], Is(Float8), |a| {
        let places = places(a)?;
        Ok(Value::Float((1 + places.iter().filter(|it| it.is_le()).count()) as f64 / (1 + places.len()) as f64))
    })
    .taking_nulls()
    .using(Order),
];

fn is_descending(a: Arguments<'_>) -> bool {
    a.values[1] == Value::Bool(true)
}

/// Without the NULLs.
fn sorted(a: Arguments<'_>) -> SqlResult<Vec<Field<'_>>> {
    let (ty, mut values) = (element_type(a.types[0]).ok_or_else(mistyped)?, a.array(0)?.elements);
    values.retain(|value| *value != Field::Null);
    if a.collated.is_some() || needs_key(ty) || matches!(ty, Type::Char(_)) {
        let keyed = values.into_iter().map(|value| Ok((a.keys().of(value, ty)?, value)));
        let mut keyed = keyed.collect::<SqlResult<Vec<_>>>()?;
        keyed.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        values = keyed.into_iter().map(|(_, value)| value).collect();
    } else {
        values.sort_unstable_by(|left, right| compare(*left, *right));
    }
    if is_descending(a) {
        values.reverse();
    }
    Ok(values)
}

/// `percentile_cont` or `percentile_disc` of `count` values, which `nth` gives by their places in the order, from 0.
/// `fractions` is one fraction, or an array of them.
pub fn percentiles_among<'a>(
    fractions: &Value,
    is_continuous: bool,
    count: usize,
    mut nth: impl FnMut(usize) -> Field<'a>,
) -> SqlResult<Value> {
    let mut one = |fraction| match fraction {
        Value::Float(fraction) if !(0.0..=1.0).contains(&fraction) => Err(SqlError::new(
            SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
            format!("percentile value {fraction} is not between 0 and 1"),
        )),
        Value::Float(fraction) if count > 0 && is_continuous => {
            let place = fraction * (count - 1) as f64;
            between(nth(place.floor() as usize), nth(place.ceil() as usize), place.fract())
        }
        Value::Float(fraction) if count > 0 => {
            Ok(nth(((fraction * count as f64).ceil() as usize).saturating_sub(1)).to_value()?)
        }
        _ => Ok(Value::Null),
    };
    match fractions {
        Value::Bytes(_) if count > 0 => array::Array::decode(fractions)?.map(one),
        fraction => one(fraction.clone()),
    }
}

fn between(low: Field<'_>, high: Field<'_>, share: f64) -> SqlResult<Value> {
    match (low, high, share) {
        (only, _, 0.0) => Ok(only.to_value()?),
        (Field::Float(low), Field::Float(high), share) => Ok(Value::Float(low + share * (high - low))),
        (Field::Interval(low), Field::Interval(high), share) => {
            let step = interval::multiply(interval::add(high, interval::negate(low)?)?, share)?;
            interval::add(step, low).map(Value::Interval)
        }
        _ => Err(mistyped()),
    }
}

fn discrete(a: Arguments<'_>) -> SqlResult<Value> {
    sorted(a).and_then(|values| percentiles_among(&a.values[2], false, values.len(), |place| values[place]))
}

fn continuous(a: Arguments<'_>) -> SqlResult<Value> {
    sorted(a).and_then(|values| percentiles_among(&a.values[2], true, values.len(), |place| values[place]))
}

/// Of several that are as frequent, the first.
fn mode(a: Arguments<'_>) -> SqlResult<Value> {
    let keyed = sorted(a)?.into_iter().map(|value| Ok((a.keys().of(value, a.returns)?, value)));
    let keyed = keyed.collect::<SqlResult<Vec<_>>>()?;
    let longest = keyed.chunk_by(|left, right| left.0 == right.0).rev().max_by_key(|run| run.len());
    Ok(longest.map_or(Field::Null, |run| run[0].1).to_value()?)
}

/// Whether each value comes before the last argument or after it.
fn places(a: Arguments<'_>) -> SqlResult<Vec<Ordering>> {
    let key = |value: Field<'_>| (value != Field::Null).then(|| a.keys().of(value, a.types[3])).transpose();
    let (own, nulls_first) = (key((&a.values[3]).into())?, a.values[2] == Value::Bool(true));
    let place = |value| {
        let other = key(value)?;
        let is_reversed = if own.is_some() && other.is_some() { is_descending(a) } else { !nulls_first };
        Ok(if is_reversed { own.cmp(&other) } else { other.cmp(&own) })
    };
    if a.values[0].is_null() { Ok(Vec::new()) } else { a.array(0)?.elements.into_iter().map(place).collect() }
}
