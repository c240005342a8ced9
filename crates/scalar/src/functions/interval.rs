//! Operators and functions of intervals and times of day.

use freshet_types::Type::{Date, Float8, Interval, Text, Time, Timestamp, TimestampTz};
use freshet_types::{Numeric, SqlError, SqlResult, Value};
use freshet_value::format::{MICROS_PER_DAY, midnight_of};
use freshet_value::interval::{self, MICROS_PER_HOUR, MICROS_PER_MINUTE, negate};
use freshet_value::locale::{Locale, TimeZone};

use super::time::{field_named, to_float};
use super::{Arguments, Function, NUMERIC, immutable};

pub(super) static FUNCTIONS: &[Function] = &[
    immutable("-", &[Interval], Interval, |a| negate(a.interval(0)?).map(Value::Interval)),
    immutable("+", &[Interval, Interval], Interval, |a| sum(a, a.interval(1)?)),
    immutable("-", &[Interval, Interval], Interval, |a| sum(a, negate(a.interval(1)?)?)),
    immutable("*", &[Interval, Float8], Interval, |a| product(a, 0, 1)),
    immutable("*", &[Float8, Interval], Interval, |a| product(a, 1, 0)),
    immutable("/", &[Interval, Float8], Interval, |a| {
        interval::divide(a.interval(0)?, a.float(1)?).map(Value::Interval)
    }),
    immutable("+", &[Timestamp, Interval], Timestamp, |a| moved(a, 0, a.interval(1)?)),
    immutable("+", &[Interval, Timestamp], Timestamp, |a| moved(a, 1, a.interval(0)?)),
    immutable("-", &[Timestamp, Interval], Timestamp, |a| moved(a, 0, negate(a.interval(1)?)?)),
    immutable("+", &[TimestampTz, Interval], TimestampTz, |a| moved(a, 0, a.interval(1)?)),
    immutable("+", &[Interval, TimestampTz], TimestampTz, |a| moved(a, 1, a.interval(0)?)),
    immutable("-", &[TimestampTz, Interval], TimestampTz, |a| moved(a, 0, negate(a.interval(1)?)?)),
    immutable("+", &[Date, Interval], Timestamp, |a| moved(a, 0, a.interval(1)?)),
    immutable("+", &[Interval, Date], Timestamp, |a| moved(a, 1, a.interval(0)?)),
    immutable("-", &[Date, Interval], Timestamp, |a| moved(a, 0, negate(a.interval(1)?)?)),
    immutable("+", &[Time, Interval], Time, |a| moved(a, 0, a.interval(1)?)),
    immutable("+", &[Interval, Time], Time, |a| moved(a, 1, a.interval(0)?)),
    immutable("-", &[Time, Interval], Time, |a| moved(a, 0, negate(a.interval(1)?)?)),
    immutable("+", &[Date, Time], Timestamp, |a| moved(a, 0, of_micros(a.integer(1)?))),
    immutable("+", &[Time, Date], Timestamp, |a| moved(a, 1, of_micros(a.integer(0)?))),
    immutable("-", &[Time, Time], Interval, |a| Ok(Value::Interval(of_micros(a.integer(0)? - a.integer(1)?)))),
    immutable("-", &[Timestamp, Timestamp], Interval, difference),
    immutable("-", &[TimestampTz, TimestampTz], Interval, difference),
    immutable("age", &[Timestamp, Timestamp], Interval, |a| age(a, &Locale::c().zone)),
    immutable("age", &[TimestampTz, TimestampTz], Interval, |a| age(a, &a.context.locale.zone)),
    immutable("extract", &[Text, Interval], NUMERIC, |a| field(a.text(0)?, a.interval(1)?).map(Value::Numeric)),
    immutable("extract", &[Text, Time], NUMERIC, |a| clock_field(a.text(0)?, a.integer(1)?).map(Value::Numeric)),
    immutable("date_part", &[Text, Interval], Float8, |a| float_field(a.text(0)?, a.interval(1)?)),
    immutable("date_part", &[Text, Time], Float8, |a| {
        clock_field(a.text(0)?, a.integer(1)?)?;
        float_field(a.text(0)?, of_micros(a.integer(1)?))
    }),
];

fn of_micros(micros: i64) -> freshet_types::Interval {
    freshet_types::Interval { months: 0, days: 0, micros }
}

fn sum(a: Arguments<'_>, addend: freshet_types::Interval) -> SqlResult<Value> {
    interval::add(a.interval(0)?, addend).map(Value::Interval)
}

fn product(a: Arguments<'_>, interval: usize, factor: usize) -> SqlResult<Value> {
    if a.float(factor)?.is_infinite()
        && a.interval(interval)?.is_finite()
        && a.context.locale.conventions.major_version >= 17
    {
        return Err(SqlError::unsupported("an interval times infinity"));
    }
    interval::multiply(a.interval(interval)?, a.float(factor)?).map(Value::Interval)
}

fn moved(a: Arguments<'_>, index: usize, by: freshet_types::Interval) -> SqlResult<Value> {
    let start = if let Value::Date(days) = a.values[index] { midnight_of(days)? } else { a.integer(index)? };
    match a.returns {
        Time => interval::add_to_time(start, by).map(Value::Int),
        TimestampTz => interval::add_to_timestamp(start, by, &a.context.locale.zone).map(Value::Timestamp),
        _ => interval::add_to_timestamp(start, by, &Locale::c().zone).map(Value::Timestamp),
    }
}

fn difference(a: Arguments<'_>) -> SqlResult<Value> {
    interval::difference(a.integer(0)?, a.integer(1)?).map(Value::Interval)
}

fn age(a: Arguments<'_>, zone: &TimeZone) -> SqlResult<Value> {
    interval::age(a.integer(0)?, a.integer(1)?, zone).map(Value::Interval)
}

/// In an epoch a year has 365.25 days, and each month that is left over 30.
fn field(name: &str, interval: freshet_types::Interval) -> SqlResult<Numeric> {
    let (years, months) = (i128::from(interval.months / 12), i128::from(interval.months % 12));
    let (digits, scale) = match &*field_named(name) {
        _ if !interval.is_finite() => return Err(SqlError::unsupported("a field of an infinite interval")),
        "year" => (years, 0),
        "month" => (months, 0),
        "day" => (interval.days.into(), 0),
        "epoch" => {
            let quarter_days = years * 1461 + (months * 30 + i128::from(interval.days)) * 4;
            (quarter_days * i128::from(MICROS_PER_DAY / 4) + i128::from(interval.micros), 6)
        }
        _ => return clock_field(name, interval.micros),
    };
    Ok(Numeric { digits, scale })
}

fn clock_field(name: &str, micros: i64) -> SqlResult<Numeric> {
    let (digits, scale) = match &*field_named(name) {
        "epoch" => (micros, 6),
        "hour" => (micros / MICROS_PER_HOUR, 0),
        "minute" => (micros / MICROS_PER_MINUTE % 60, 0),
        "second" => (micros % MICROS_PER_MINUTE, 6),
        "milliseconds" => (micros % MICROS_PER_MINUTE, 3),
        "microseconds" => (micros % MICROS_PER_MINUTE, 0),
        _ => return Err(SqlError::unsupported(format_args!("the field \"{name}\" of this value"))),
    };
    Ok(Numeric { digits: digits.into(), scale })
}

/// The parts are added in PostgreSQL's order, which decides the last digit.
fn float_field(name: &str, interval: freshet_types::Interval) -> SqlResult<Value> {
    let exact = field(name, interval)?;
    Ok(Value::Float(if name.eq_ignore_ascii_case("epoch") {
        let days =
            [365.25 * f64::from(interval.months / 12), 30.0 * f64::from(interval.months % 12), interval.days.into()];
        days.into_iter().fold(interval.micros as f64 / 1e6, |seconds, days| seconds + days * 86_400.0)
    } else {
        to_float(exact)
    }))
}
