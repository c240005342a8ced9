//! Fields and truncations of a timestamp that look at its time of day. [`days`](super::days) has the others.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, Int64Array};
use datafusion::arrow::datatypes::Int64Type;
use freshet_value::format::{checked_timestamp, is_infinite_timestamp};
use freshet_value::locale::TimeZone;

use crate::numerics::Narrow;

// In microseconds.
const SECOND: i64 = 1_000_000;
const MINUTE: i64 = 60 * SECOND;
const HOUR: i64 = 60 * MINUTE;
const DAY: i64 = 24 * HOUR;

/// `extract` or `date_trunc` of each of `times`, as the clocks of `zone` show it.
pub fn call(name: &str, unit: &str, times: &Int64Array, zone: &TimeZone) -> Option<ArrayRef> {
    let numerics = |digits: Int64Array, scale| {
        let (_, digits, nulls) = digits.into_parts();
        Narrow { digits: digits.into(), scale, nulls }.into_array()
    };
    let less = |time: i64, rest: i64| checked_timestamp(i128::from(time) - i128::from(rest)).ok();
    Some(match (name, &*unit.to_ascii_lowercase()) {
        ("extract", "epoch") => numerics(each(times, zone, |time, _| Some(time))?, 6),
        ("extract", "hour") => numerics(each(times, zone, |_, local| Some(local.rem_euclid(DAY) / HOUR))?, 0),
        ("extract", "minute") => numerics(each(times, zone, |_, local| Some(local.rem_euclid(HOUR) / MINUTE))?, 0),
        ("extract", "second") => numerics(each(times, zone, |_, local| Some(local.rem_euclid(MINUTE)))?, 6),
        ("date_trunc", "hour") => Arc::new(each(times, zone, |time, local| less(time, local.rem_euclid(HOUR)))?),
        ("date_trunc", "minute") => Arc::new(each(times, zone, |time, local| less(time, local.rem_euclid(MINUTE)))?),
        ("date_trunc", "second") => Arc::new(each(times, zone, |time, local| less(time, local.rem_euclid(SECOND)))?),
        _ => return None,
    })
}

/// `function` is given each time, and the same on the zone's clock.
#[inline(always)]
fn each(times: &Int64Array, zone: &TimeZone, function: impl Fn(i64, i64) -> Option<i64>) -> Option<Int64Array> {
    let is_utc = zone.is_utc();
    let result = |time| match is_infinite_timestamp(time) {
        true => None,
        false => function(time, if is_utc { time } else { zone.to_local(time).ok()? }),
    };
    times.try_unary::<_, Int64Type, ()>(|time| result(time).ok_or(())).ok()
}
