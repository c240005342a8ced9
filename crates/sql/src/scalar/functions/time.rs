//! Functions of dates and timestamps. The session's time zone is always UTC.

use std::time::SystemTime;

use chrono::{DateTime, Datelike, Days, NaiveTime};
use freshet_types::Type::{Date, Float8, Int4, Int8, Text, Timestamp, TimestampTz};
use freshet_types::{Numeric, SqlError, SqlResult, SqlState, Value};
use freshet_value::format::{MICROS_PER_DAY, checked_date, is_infinite_date, is_infinite_timestamp};
use freshet_value::interval::Interval;

use super::{Arguments, Function, NUMERIC, immutable, lacking, stable, volatile};

pub(super) static FUNCTIONS: &[Function] = &[
    stable("now", TimestampTz, transaction_time),
    stable("current_timestamp", TimestampTz, transaction_time),
    stable("transaction_timestamp", TimestampTz, transaction_time),
    stable("localtimestamp", Timestamp, transaction_time),
    stable("statement_timestamp", TimestampTz, |a| Ok(Value::Timestamp(a.context.statement_time.0 as i64))),
    stable("current_date", Date, |a| Ok(Value::Date((a.context.transaction_time.0 as i64 / MICROS_PER_DAY) as i32))),
    volatile("clock_timestamp", TimestampTz, clock_time),
    lacking("current_timestamp", &[Int4]),
    lacking("localtimestamp", &[Int4]),
    immutable("date_trunc", &[Text, TimestampTz], TimestampTz, truncate),
    immutable("date_trunc", &[Text, Timestamp], Timestamp, truncate),
    immutable("extract", &[Text, TimestampTz], NUMERIC, |a| time_field(a).map(Value::Numeric)),
    immutable("extract", &[Text, Timestamp], NUMERIC, |a| time_field(a).map(Value::Numeric)),
    immutable("extract", &[Text, Date], NUMERIC, |a| date_field(a.text(0)?, a.date(1)?.into()).map(Value::Numeric)),
    immutable("date_part", &[Text, TimestampTz], Float8, date_part),
    immutable("date_part", &[Text, Timestamp], Float8, date_part),
    immutable("+", &[Date, Int4], Date, |a| add_days(a.date(0)?, a.integer(1)?)),
    immutable("+", &[Int4, Date], Date, |a| add_days(a.date(1)?, a.integer(0)?)),
    immutable("-", &[Date, Date], Int4, |a| days_between(a.date(1)?, a.date(0)?)),
    immutable("-", &[Date, Int4], Date, |a| add_days(a.date(0)?, -a.integer(1)?)),
    // A timestamp, an interval's months and microseconds, and how many times to add it.
    immutable("+ interval", &[Timestamp, Int8, Int8, Float8], Timestamp, shift),
    immutable("+ interval", &[TimestampTz, Int8, Int8, Float8], TimestampTz, shift),
];

fn transaction_time(a: Arguments<'_>) -> SqlResult<Value> {
    Ok(Value::Timestamp(a.context.transaction_time.0 as i64))
}

fn clock_time(_: Arguments<'_>) -> SqlResult<Value> {
    Ok(Value::Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64))
}

fn add_days(date: i32, days: i64) -> SqlResult<Value> {
    if is_infinite_date(date) { Ok(date) } else { checked_date(i64::from(date) + days) }.map(Value::Date)
}

fn days_between(from: i32, to: i32) -> SqlResult<Value> {
    match is_infinite_date(from) || is_infinite_date(to) {
        true => Err(SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates")),
        false => Ok(Value::Int(i64::from(to) - i64::from(from))),
    }
}

fn shift(a: Arguments<'_>) -> SqlResult<Value> {
    let (interval, factor) = (Interval { months: a.integer(1)?, micros: a.integer(2)? }, a.float(3)?);
    match interval.times(factor) {
        Some(interval) => interval.add_to(a.integer(0)?).map(Value::Timestamp),
        None if interval.months != 0 && factor.fract() != 0.0 => Err(SqlError::unsupported("a fraction of a month")),
        None => Err(SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, "interval out of range")),
    }
}

fn truncate(a: Arguments<'_>) -> SqlResult<Value> {
    let (unit, micros) = (a.text(0)?.to_ascii_lowercase(), a.integer(1)?);
    if is_infinite_timestamp(micros) {
        return Ok(Value::Timestamp(micros));
    }
    let floor = |unit_micros: i64| Some(micros - micros.rem_euclid(unit_micros));
    let date = DateTime::from_timestamp_micros(micros).map(|time| time.date_naive());
    let midnight = |date: Option<chrono::NaiveDate>| Some(date?.and_time(NaiveTime::MIN).and_utc().timestamp_micros());
    let months = |span: u32| midnight(date?.with_day(1)?.with_month0(date?.month0() / span * span));
    let truncated = match unit.as_str() {
        "milliseconds" => floor(1_000),
        "second" => floor(1_000_000),
        "minute" => floor(60_000_000),
        "hour" => floor(3_600_000_000),
        "day" => floor(MICROS_PER_DAY),
        "week" => midnight(date.and_then(|d| d.checked_sub_days(Days::new(d.weekday().num_days_from_monday().into())))),
        "month" => months(1),
        "quarter" => months(3),
        "year" => months(12),
        _ => None,
    };
    truncated.map(Value::Timestamp).ok_or_else(|| SqlError::unsupported(format_args!("date_trunc to \"{unit}\"")))
}

fn date_part(a: Arguments<'_>) -> SqlResult<Value> {
    time_field(a).map(|field| Value::Float(field.digits as f64 / 10_f64.powi(field.scale.into())))
}

fn time_field(a: Arguments<'_>) -> SqlResult<Numeric> {
    let (field, micros) = (a.text(0)?, a.integer(1)?);
    if is_infinite_timestamp(micros) {
        return Err(SqlError::unsupported("a field of an infinite timestamp"));
    }
    let of_day = micros.rem_euclid(MICROS_PER_DAY);
    let (digits, scale) = match field.to_ascii_lowercase().as_str() {
        "epoch" => (micros, 6),
        "hour" => (of_day / 3_600_000_000, 0),
        "minute" => (of_day / 60_000_000 % 60, 0),
        "second" => (of_day % 60_000_000, 6),
        "milliseconds" => (of_day % 60_000_000, 3),
        "microseconds" => (of_day % 60_000_000, 0),
        _ => return date_field(field, micros.div_euclid(MICROS_PER_DAY)),
    };
    Ok(Numeric { digits: digits.into(), scale })
}

fn date_field(field: &str, days: i64) -> SqlResult<Numeric> {
    let refuse = || SqlError::unsupported(format_args!("the field \"{field}\" of this value"));
    let date = DateTime::from_timestamp(days * 86_400, 0).ok_or_else(refuse)?;
    // There is no year 0.
    let year = |year: i32| i64::from(if year > 0 { year } else { year - 1 });
    let value = match field.to_ascii_lowercase().as_str() {
        "epoch" => days * 86_400,
        "year" => year(date.year()),
        "isoyear" => year(date.iso_week().year()),
        "quarter" => (date.month0() / 3 + 1).into(),
        "month" => date.month().into(),
        "week" => date.iso_week().week().into(),
        "day" => date.day().into(),
        "doy" => date.ordinal().into(),
        "dow" => date.weekday().num_days_from_sunday().into(),
        "isodow" => date.weekday().number_from_monday().into(),
        _ => return Err(refuse()),
    };
    Ok(Numeric { digits: value.into(), scale: 0 })
}
