//! Functions that make dates, times and intervals of their parts, or tidy them.

use chrono::{DateTime, Datelike, NaiveDate};
use freshet_types::Type::{self, Bool, Date, Float8, Int4, Int8, Text, Time, Timestamp, TimestampTz};
use freshet_types::{Interval, SqlError, SqlResult, SqlState, Value};
use freshet_value::cast::{Coercion, cast};
use freshet_value::compare::compare;
use freshet_value::format::{MICROS_PER_DAY, checked_timestamp, date_of, is_infinite_date, is_infinite_timestamp};
use freshet_value::interval::{self, MICROS_PER_HOUR, MICROS_PER_MINUTE, MICROS_PER_SECOND};
use freshet_value::locale::{Locale, TimeZone};

use super::polymorphic::Slot::Is;
use super::polymorphic::{BOOL, Polymorphic, function};
use super::time::unit_named;
use super::{Arguments, Function, immutable};

const INTERVAL: Type = Type::Interval;
/// From 1970 to 2000, from which PostgreSQL counts, and so rounds.
const MICROS_TO_2000: i64 = 10_957 * MICROS_PER_DAY;

pub(super) static FIXED: &[Function] = &[
    immutable("make_date", &[Int4; 3], Date, |a| make_date(a).map(Value::Date)),
    immutable("make_time", &[Int4, Int4, Float8], Time, |a| make_time(a, 0).map(Value::Int)),
    immutable("make_timestamp", &[Int4, Int4, Int4, Int4, Int4, Float8], Timestamp, make_timestamp),
    immutable("make_timestamptz", &[Int4, Int4, Int4, Int4, Int4, Float8], TimestampTz, make_timestamp),
    immutable("make_interval", &[Int4, Int4, Int4, Int4, Int4, Int4, Float8], INTERVAL, make_interval),
    immutable("to_timestamp", &[Float8], TimestampTz, from_epoch),
    immutable("date_bin", &[INTERVAL, TimestampTz, TimestampTz], TimestampTz, bin),
    immutable("date_bin", &[INTERVAL, Timestamp, Timestamp], Timestamp, bin),
    immutable("date_trunc", &[Text, INTERVAL], INTERVAL, truncate),
    immutable("justify_hours", &[INTERVAL], INTERVAL, |a| justify(a, true, false)),
    immutable("justify_days", &[INTERVAL], INTERVAL, |a| justify(a, false, true)),
    immutable("justify_interval", &[INTERVAL], INTERVAL, |a| justify(a, true, true)),
    immutable("isfinite", &[Date], Bool, |a| Ok(Value::Bool(!is_infinite_date(a.date(0)?)))),
    immutable("isfinite", &[Timestamp], Bool, |a| Ok(Value::Bool(!is_infinite_timestamp(a.integer(0)?)))),
    immutable("isfinite", &[TimestampTz], Bool, |a| Ok(Value::Bool(!is_infinite_timestamp(a.integer(0)?)))),
    immutable("isfinite", &[INTERVAL], Bool, |a| Ok(Value::Bool(a.interval(0)?.is_finite()))),
    immutable("with precision", &[TimestampTz, Int4], TimestampTz, |a| round(a, MICROS_TO_2000).map(Value::Timestamp)),
    immutable("with precision", &[Timestamp, Int4], Timestamp, |a| round(a, MICROS_TO_2000).map(Value::Timestamp)),
    immutable("with precision", &[Time, Int4], Time, |a| round(a, 0).map(Value::Int)),
    immutable("place in frame", &[TimestampTz, INTERVAL, INTERVAL], Int8, place_in_frame),
    immutable("place in frame", &[Timestamp, INTERVAL, INTERVAL], Int8, place_in_frame),
];

pub(super) static FUNCTIONS: &[Polymorphic] = &[
    function("overlaps", &[Is(TimestampTz); 4], BOOL, overlaps).taking_nulls(),
    function("overlaps", &[Is(Timestamp); 4], BOOL, overlaps).taking_nulls(),
    function("overlaps", &[Is(Time); 4], BOOL, overlaps).taking_nulls(),
    function("nullif in zone", &[Is(Timestamp), Is(TimestampTz)], Is(Timestamp), null_if).taking_nulls(),
    function("nullif in zone", &[Is(Date), Is(TimestampTz)], Is(Date), null_if).taking_nulls(),
];

fn null_if(a: Arguments<'_>) -> SqlResult<Value> {
    let instant = cast(a.values[0].clone(), a.types[0], TimestampTz, Coercion::Implicit, &a.context.locale)?;
    Ok(if instant == a.values[1] { Value::Null } else { a.values[0].clone() })
}

fn out_of_range(what: &str) -> SqlError {
    SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, format!("{what} out of range"))
}

fn zone_of(a: Arguments<'_>, ty: Type) -> &TimeZone {
    if ty == TimestampTz { &a.context.locale.zone } else { &Locale::c().zone }
}

/// A negative year is BC.
fn make_date(a: Arguments<'_>) -> SqlResult<i32> {
    let (year, month, day) = (a.integer(0)?, a.integer(1)?, a.integer(2)?);
    let date = NaiveDate::from_ymd_opt((year + i64::from(year < 0)) as i32, month as u32, day as u32);
    date.filter(|_| year != 0 && year > -4714).map(|date| date.to_epoch_days()).ok_or_else(|| {
        match out_of_range("date field value") {
            // PostgreSQL has later years than the calendar here.
            error if year > 9999 => error,
            error => error.certain(),
        }
    })
}

fn make_time(a: Arguments<'_>, first: usize) -> SqlResult<i64> {
    let (hours, minutes, micros) =
        (a.integer(first)?, a.integer(first + 1)?, (a.float(first + 2)? * 1e6).round_ties_even());
    let fits = (0..=24).contains(&hours) && (0..60).contains(&minutes) && (0.0..=60e6).contains(&micros);
    let time = fits.then(|| hours * MICROS_PER_HOUR + minutes * MICROS_PER_MINUTE + micros as i64);
    time.filter(|time| *time <= MICROS_PER_DAY).ok_or_else(|| out_of_range("time field value").certain())
}

fn make_timestamp(a: Arguments<'_>) -> SqlResult<Value> {
    let local =
        checked_timestamp(i128::from(make_date(a)?) * i128::from(MICROS_PER_DAY) + i128::from(make_time(a, 3)?))?;
    zone_of(a, a.returns).to_utc(local).map(Value::Timestamp)
}

fn fit(months: i128, days: i128, micros: i128) -> SqlResult<Value> {
    let fit = || {
        Some(Interval { months: months.try_into().ok()?, days: days.try_into().ok()?, micros: micros.try_into().ok()? })
    };
    fit().map(Value::Interval).ok_or_else(|| out_of_range("interval"))
}

fn make_interval(a: Arguments<'_>) -> SqlResult<Value> {
    let (part, micros) = (|index| a.integer(index).map(i128::from), (a.float(6)? * 1e6).round_ties_even());
    let micros = if micros.abs() < 1e20 { micros as i128 } else { return Err(out_of_range("interval")) };
    fit(
        part(0)? * 12 + part(1)?,
        part(2)? * 7 + part(3)?,
        (part(4)? * 60 + part(5)?) * i128::from(MICROS_PER_MINUTE) + micros,
    )
}

fn from_epoch(a: Arguments<'_>) -> SqlResult<Value> {
    let micros = ((a.float(0)? - (MICROS_TO_2000 / MICROS_PER_SECOND) as f64) * 1e6).round_ties_even();
    Ok(Value::Timestamp(match micros {
        _ if a.float(0)?.is_infinite() => {
            if micros < 0.0 {
                i64::MIN
            } else {
                i64::MAX
            }
        }
        _ if micros.abs() < 1e20 => checked_timestamp(micros as i128 + i128::from(MICROS_TO_2000))?,
        _ => return Err(out_of_range("timestamp")),
    }))
}

fn bin(a: Arguments<'_>) -> SqlResult<Value> {
    let (stride, time, origin) = (a.interval(0)?, a.integer(1)?, a.integer(2)?);
    match stride.span() {
        _ if is_infinite_timestamp(time) => Ok(Value::Timestamp(time)),
        _ if is_infinite_timestamp(origin) => Err(out_of_range("origin")),
        _ if stride.months != 0 => {
            Err(SqlError::unsupported("binning into months or years").with_hint("Use date_trunc."))
        }
        span if span > i64::MAX.into() => Err(out_of_range("interval")),
        ..=0 => Err(SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, "stride must be greater than zero")),
        span => checked_timestamp(i128::from(time) - (i128::from(time) - i128::from(origin)).rem_euclid(span))
            .map(Value::Timestamp),
    }
}

fn truncate(a: Arguments<'_>) -> SqlResult<Value> {
    let whole @ Interval { months, days, micros } = a.interval(1)?;
    let of_months = |span: i32| Interval { months: months / span * span, days: 0, micros: 0 };
    let of_micros = |span: i64| Interval { months, days, micros: micros / span * span };
    Ok(Value::Interval(match unit_named(a.text(0)?) {
        "week" | "" => {
            return Err(SqlError::unsupported(format_args!("date_trunc of an interval to \"{}\"", a.text(0)?)));
        }
        _ if !whole.is_finite() => whole,
        "millennium" => of_months(12_000),
        "century" => of_months(1200),
        "decade" => of_months(120),
        "year" => of_months(12),
        "quarter" => of_months(3),
        "month" => of_months(1),
        "day" => Interval { micros: 0, ..whole },
        "hour" => of_micros(MICROS_PER_HOUR),
        "minute" => of_micros(MICROS_PER_MINUTE),
        "second" => of_micros(MICROS_PER_SECOND),
        "milliseconds" => of_micros(1000),
        _ => whole,
    }))
}

/// Carries hours into days, days into months, or both, so that those parts have one sign.
fn justify(a: Arguments<'_>, hours: bool, days: bool) -> SqlResult<Value> {
    let (it, day) = (a.interval(0)?, i128::from(MICROS_PER_DAY));
    let (all_days, all_micros) =
        (i128::from(it.months) * 30 + i128::from(it.days), i128::from(it.days) * day + i128::from(it.micros));
    match (hours, days) {
        _ if !it.is_finite() => Ok(a.values[0].clone()),
        (true, false) => fit(it.months.into(), all_micros / day, all_micros % day),
        (false, _) => fit(all_days / 30, all_days % 30, it.micros.into()),
        (true, true) => fit(it.span() / day / 30, it.span() / day % 30, it.span() % day),
    }
}

/// To so many places, with a half away from `zero`.
fn round(a: Arguments<'_>, zero: i64) -> SqlResult<i64> {
    let (time, unit) = (a.integer(0)?, 10_i128.pow(6 - a.integer(1)?.clamp(0, 6) as u32));
    let distance = i128::from(time) - i128::from(zero);
    let rounded = (distance.abs() + unit / 2) / unit * unit * distance.signum() + i128::from(zero);
    if is_infinite_timestamp(time) { Ok(time) } else { checked_timestamp(rounded) }
}

/// A number for a window's order, from which the numbers of its frame's ends are always as far, though the two intervals
/// that lead there may have months, or days of 23 hours. Where that does not hold, it fails.
fn place_in_frame(a: Arguments<'_>) -> SqlResult<Value> {
    let (time, zone, steps) = (a.integer(0)?, zone_of(a, a.types[0]), [a.interval(1)?, a.interval(2)?]);
    let (has_months, has_days) = (steps.iter().any(|it| it.months != 0), steps.iter().any(|it| it.days != 0));
    let place = |time: i64| {
        let local = if has_months || has_days {
            zone.to_local(time).ok().filter(|it| zone.to_utc(*it).ok() == Some(time))?
        } else {
            time
        };
        let date = DateTime::from_timestamp_micros(local)?;
        let days = i64::from(date.year() * 12 + date.month0() as i32) * FRAME_DAYS_PER_MONTH + i64::from(date.day());
        if has_months {
            days.checked_mul(MICROS_PER_DAY)?.checked_add(local.rem_euclid(MICROS_PER_DAY))
        } else {
            Some(local)
        }
    };
    let is_even = |own: &i64| {
        let moved = |step: &Interval| place(interval::add_to_timestamp(time, *step, zone).ok()?);
        steps.iter().all(|step| moved(step).map(i128::from) == Some(i128::from(*own) + frame_distance(*step)))
    };
    place(time).filter(is_even).map(Value::Int).ok_or_else(|| {
        SqlError::unsupported(format_args!("this RANGE frame around {}", shown(time)))
            .with_hint("It ends on a day or an hour that is missing or repeated. Give the offset in hours or days, or order by a date.")
    })
}

fn shown(time: i64) -> String {
    freshet_value::cast::output(&Value::Date(date_of(time)), Date, Locale::c()).unwrap_or_default()
}

const FRAME_DAYS_PER_MONTH: i64 = 31;

/// How far an offset moves a "place in frame".
pub fn frame_distance(step: Interval) -> i128 {
    (i128::from(step.months) * i128::from(FRAME_DAYS_PER_MONTH) + i128::from(step.days)) * i128::from(MICROS_PER_DAY)
        + i128::from(step.micros)
}

/// A period with one NULL end starts at the other, and may reach any distance.
fn overlaps(a: Arguments<'_>) -> SqlResult<Value> {
    let period = |first: usize| {
        let mut ends = [a.field(first), a.field(first + 1)];
        ends.sort_by(|left, right| compare(*left, *right));
        ends.map(|end| {
            end.to_value()
                .ok()
                .and_then(|end| if let Value::Int(it) | Value::Timestamp(it) = end { Some(it) } else { None })
        })
    };
    let mut periods = [period(0), period(2)];
    periods.sort_by_key(|[start, _]| *start);
    Ok(match periods {
        [[Some(_), Some(end)], [Some(later), other_end]]
            if later < end && (other_end.is_some() || periods[0][0] < Some(later)) =>
        {
            Value::Bool(true)
        }
        [[Some(start), Some(_)], [Some(later), Some(_)]] => Value::Bool(start == later),
        _ => Value::Null,
    })
}
