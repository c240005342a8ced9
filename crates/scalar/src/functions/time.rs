//! Functions of dates and timestamps. One with a time zone is taken apart on the session's clock.

use std::borrow::Cow;
use std::cell::RefCell;
use std::time::SystemTime;

use chrono::{DateTime, Datelike, Days, NaiveTime};
use freshet_types::Type::{Date, Float8, Int4, Interval, Text, Time, Timestamp, TimestampTz};
use freshet_types::{Numeric, SqlError, SqlResult, SqlState, Value};
use freshet_value::cast::{Coercion, cast};
use freshet_value::error::mistyped;
use freshet_value::format::{
    MICROS_PER_DAY, checked_date, checked_timestamp, date_of, is_infinite_date, is_infinite_timestamp,
};
use freshet_value::locale::TimeZone;

use super::{Arguments, Function, NUMERIC, immutable, stable, volatile};

pub(super) static FUNCTIONS: &[Function] = &[
    stable("now", TimestampTz, transaction_time),
    stable("current_timestamp", TimestampTz, transaction_time),
    stable("transaction_timestamp", TimestampTz, transaction_time),
    stable("localtimestamp", Timestamp, |a| local_time(a).map(Value::Timestamp)),
    stable("statement_timestamp", TimestampTz, |a| Ok(Value::Timestamp(a.context.statement_time.0 as i64))),
    stable("current_date", Date, |a| Ok(Value::Date(date_of(local_time(a)?)))),
    volatile("clock_timestamp", TimestampTz, clock_time),
    stable("localtime", Time, |a| Ok(Value::Int(local_time(a)?.rem_euclid(MICROS_PER_DAY)))),
    immutable("date_trunc", &[Text, TimestampTz], TimestampTz, |a| truncate_in(a, &a.context.locale.zone)),
    immutable("date_trunc", &[Text, TimestampTz, Text], TimestampTz, |a| truncate_in(a, &zone(a, 2)?)),
    immutable("date_trunc", &[Text, Timestamp], Timestamp, |a| {
        truncate(a.text(0)?, a.integer(1)?).map(Value::Timestamp)
    }),
    immutable("timezone", &[Text, TimestampTz], Timestamp, |a| {
        zone(a, 0)?.to_local(a.integer(1)?).map(Value::Timestamp)
    }),
    immutable("timezone", &[Text, Timestamp], TimestampTz, |a| zone(a, 0)?.to_utc(a.integer(1)?).map(Value::Timestamp)),
    immutable("timezone", &[Interval, TimestampTz], Timestamp, |a| {
        fixed_zone(a)?.to_local(a.integer(1)?).map(Value::Timestamp)
    }),
    immutable("timezone", &[Interval, Timestamp], TimestampTz, |a| {
        fixed_zone(a)?.to_utc(a.integer(1)?).map(Value::Timestamp)
    }),
    immutable("zone of a writer", &[Text], Text, zone_of_writer),
    immutable("zone of a writer", &[Interval], Interval, |a| a.interval(0).map(Value::Interval)),
    immutable("extract", &[Text, TimestampTz], NUMERIC, |a| zoned_field(a).map(Value::Numeric)),
    immutable("extract", &[Text, Timestamp], NUMERIC, |a| time_field(a.text(0)?, a.integer(1)?).map(Value::Numeric)),
    immutable("extract", &[Text, Date], NUMERIC, |a| date_field(a.text(0)?, a.date(1)?.into()).map(Value::Numeric)),
    immutable("date_part", &[Text, TimestampTz], Float8, |a| date_part(a, zoned_field(a)?)),
    immutable("date_part", &[Text, Timestamp], Float8, |a| date_part(a, time_field(a.text(0)?, a.integer(1)?)?)),
    immutable("date_part", &[Text, Date], Float8, |a| date_part(a, time_field(a.text(0)?, start_of_day(a)?)?)),
    immutable("+", &[Date, Int4], Date, |a| add_days(a.date(0)?, a.integer(1)?)),
    immutable("+", &[Int4, Date], Date, |a| add_days(a.date(1)?, a.integer(0)?)),
    immutable("-", &[Date, Date], Int4, |a| days_between(a.date(1)?, a.date(0)?)),
    immutable("-", &[Date, Int4], Date, |a| add_days(a.date(0)?, -a.integer(1)?)),
];

/// A unit's usual name, or nothing.
pub(super) fn unit_named(name: &str) -> &'static str {
    const UNITS: [&[&str]; 13] = [
        &["year", "years", "y", "yr", "yrs"],
        &["month", "months", "mon", "mons"],
        &["day", "days", "d"],
        &["week", "weeks", "w"],
        &["quarter", "qtr"],
        &["hour", "hours", "h", "hr", "hrs"],
        &["minute", "minutes", "m", "min", "mins"],
        &["second", "seconds", "s", "sec", "secs"],
        &["milliseconds", "millisecond", "ms", "msec"],
        &["microseconds", "microsecond", "us", "usec"],
        &["decade", "decades"],
        &["century", "centuries"],
        &["millennium", "millennia"],
    ];
    UNITS.iter().find(|names| names.iter().any(|it| it.eq_ignore_ascii_case(name))).map_or("", |names| names[0])
}

/// The same for a field, which need not be a unit.
pub(super) fn field_named(name: &str) -> Cow<'static, str> {
    Some(unit_named(name)).filter(|unit| !unit.is_empty()).map_or_else(|| name.to_ascii_lowercase().into(), Cow::from)
}

fn transaction_time(a: Arguments<'_>) -> SqlResult<Value> {
    Ok(Value::Timestamp(a.context.session.transaction_time.0 as i64))
}

fn local_time(a: Arguments<'_>) -> SqlResult<i64> {
    a.context.locale.zone.to_local(a.context.session.transaction_time.0 as i64)
}

/// The zone that an argument names.
fn zone(a: Arguments<'_>, index: usize) -> SqlResult<TimeZone> {
    thread_local! {
        /// A name, the session's zone, and what the name means there. Most statements use one name on many rows.
        static LAST: RefCell<Option<(String, TimeZone, TimeZone)>> = const { RefCell::new(None) };
    }
    let (name, session) = (a.text(index)?, &a.context.locale.zone);
    LAST.with_borrow_mut(|last| match last {
        Some(last) if last.0 == name && last.1 == *session => Ok(last.2.clone()),
        _ => Ok(last.insert((name.to_owned(), session.clone(), session.named(name)?)).2.clone()),
    })
}

/// The zone that is as far east of UTC as the first argument says.
fn fixed_zone(a: Arguments<'_>) -> SqlResult<TimeZone> {
    match a.interval(0)? {
        freshet_types::Interval { months: 0, days: 0, micros }
            if let Ok(seconds @ -1_000_000..=1_000_000) = i32::try_from(micros / 1_000_000) =>
        {
            Ok(TimeZone::default().fixed(seconds))
        }
        _ => {
            Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "interval time zone must not include months or days"))
        }
    }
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

/// An hour or less keeps its offset, so that an hour which the clocks show twice stays two hours.
fn truncate_in(a: Arguments<'_>, zone: &TimeZone) -> SqlResult<Value> {
    let (unit, instant) = (a.text(0)?, a.integer(1)?);
    let local = zone.to_local(instant)?;
    let truncated = truncate(unit, local)?;
    let is_short = ["microseconds", "milliseconds", "second", "minute", "hour"].contains(&unit_named(unit));
    Ok(Value::Timestamp(match is_short && !is_infinite_timestamp(instant) {
        true => checked_timestamp(i128::from(instant) - i128::from(local - truncated))?,
        false => zone.to_utc(truncated)?,
    }))
}

fn truncate(unit: &str, micros: i64) -> SqlResult<i64> {
    if is_infinite_timestamp(micros) && !unit_named(unit).is_empty() {
        return Ok(micros);
    }
    let floor = |unit_micros: i64| Some(micros - micros.rem_euclid(unit_micros));
    let date = DateTime::from_timestamp_micros(micros).map(|time| time.date_naive());
    let midnight = |date: Option<chrono::NaiveDate>| Some(date?.and_time(NaiveTime::MIN).and_utc().timestamp_micros());
    let months = |span: u32| midnight(date?.with_day(1)?.with_month0(date?.month0() / span * span));
    let years = |span: i32, first: i32| {
        let year = (Some(date?.year()).filter(|year| *year > 0)? - first) / span * span + first;
        midnight(chrono::NaiveDate::from_yo_opt(year, 1))
    };
    let truncated = match unit_named(unit) {
        "microseconds" => Some(micros),
        "milliseconds" => floor(1_000),
        "second" => floor(1_000_000),
        "minute" => floor(60_000_000),
        "hour" => floor(3_600_000_000),
        "day" => floor(MICROS_PER_DAY),
        "week" => midnight(date.and_then(|d| d.checked_sub_days(Days::new(d.weekday().num_days_from_monday().into())))),
        "month" => months(1),
        "quarter" => months(3),
        "year" => months(12),
        "decade" => years(10, 0),
        "century" => years(100, 1),
        "millennium" => years(1000, 1),
        _ => None,
    };
    truncated.ok_or_else(|| SqlError::unsupported(format_args!("date_trunc to \"{unit}\"")))
}

/// The second argument, which is a date, as a timestamp without a zone.
fn start_of_day(a: Arguments<'_>) -> SqlResult<i64> {
    match cast(a.values[1].clone(), Date, Timestamp, Coercion::Implicit, &a.context.locale)? {
        Value::Timestamp(micros) => Ok(micros),
        _ => Err(mistyped()),
    }
}

fn date_part(a: Arguments<'_>, field: Numeric) -> SqlResult<Value> {
    let is_epoch = a.text(0)?.eq_ignore_ascii_case("epoch");
    Ok(Value::Float(if is_epoch { field.digits as f64 / 1e6 } else { to_float(field) }))
}

/// A field with the digits that PostgreSQL gives it, by adding whole seconds and their fraction.
pub(super) fn to_float(Numeric { digits, scale }: Numeric) -> f64 {
    let (unit, fraction) = (10_i128.pow(scale.into()), digits % if scale == 0 { 1 } else { 1_000_000 });
    ((digits - fraction) / unit) as f64 + fraction as f64 / unit as f64
}

/// Of the abbreviations that we know, PostgreSQL's own sets differ in these.
fn zone_of_writer(a: Arguments<'_>) -> SqlResult<Value> {
    let name = a.text(0)?;
    if ["CST", "EST", "SAST"].iter().any(|it| it.eq_ignore_ascii_case(name)) {
        return Err(SqlError::unsupported(format_args!("computing a stored generated column in the zone \"{name}\""))
            .with_detail("The source does not send the column, and the zone depends on its writer's settings.")
            .with_hint("Name the zone, as in America/New_York, or leave the column out of the query."));
    }
    Ok(Value::Text(name.into()))
}

fn zoned_field(a: Arguments<'_>) -> SqlResult<Numeric> {
    let (field, instant, zone) = (a.text(0)?, a.integer(1)?, &a.context.locale.zone);
    let units = [("timezone", 1, i32::MAX), ("timezone_hour", 3600, i32::MAX), ("timezone_minute", 60, 60)];
    match units.into_iter().find(|(name, ..)| name.eq_ignore_ascii_case(field)) {
        _ if field.eq_ignore_ascii_case("epoch") || is_infinite_timestamp(instant) => time_field(field, instant),
        Some((_, seconds, span)) => Ok(Numeric { digits: (zone.offset_at(instant) / seconds % span).into(), scale: 0 }),
        None => time_field(field, zone.to_local(instant)?),
    }
}

fn time_field(field: &str, micros: i64) -> SqlResult<Numeric> {
    if is_infinite_timestamp(micros) {
        return Err(SqlError::unsupported("a field of an infinite timestamp"));
    }
    let of_day = micros.rem_euclid(MICROS_PER_DAY);
    let (digits, scale) = match &*field_named(field) {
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
    let value = match &*field_named(field) {
        "epoch" => days * 86_400,
        "year" => year(date.year()),
        "isoyear" => year(date.iso_week().year()),
        "decade" if date.year() > 0 => (date.year() / 10).into(),
        "century" if date.year() > 0 => ((date.year() + 99) / 100).into(),
        "millennium" if date.year() > 0 => ((date.year() + 999) / 1000).into(),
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
