//! Arithmetic on intervals, and between them and timestamps. A month counts as 30 days, and a day as 24 hours, only
//! where a part of one has to be expressed.

use std::cmp::Ordering;

use chrono::{DateTime, Datelike, Months};
use freshet_types::{Interval, SqlError, SqlResult, SqlState};

use crate::error::division_by_zero;
use crate::format::{MICROS_PER_DAY, checked_timestamp, is_infinite_timestamp};
use crate::locale::TimeZone;

pub const MICROS_PER_SECOND: i64 = 1_000_000;
pub const MICROS_PER_MINUTE: i64 = 60 * MICROS_PER_SECOND;
pub const MICROS_PER_HOUR: i64 = 60 * MICROS_PER_MINUTE;

fn out_of_range() -> SqlError {
    SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, "interval out of range")
}

/// A result whose parts are `None` where they overflowed.
fn finite(months: Option<i32>, days: Option<i32>, micros: Option<i64>) -> SqlResult<Interval> {
    let interval = || Some(Interval { months: months?, days: days?, micros: micros? });
    interval().filter(|interval| interval.is_finite()).ok_or_else(out_of_range)
}

pub fn negate(interval: Interval) -> SqlResult<Interval> {
    match interval {
        Interval::INFINITY => Ok(Interval::NEG_INFINITY),
        Interval::NEG_INFINITY => Ok(Interval::INFINITY),
        Interval { months, days, micros } => finite(months.checked_neg(), days.checked_neg(), micros.checked_neg()),
    }
}

pub fn add(a: Interval, b: Interval) -> SqlResult<Interval> {
    match (a.is_finite(), b.is_finite()) {
        (true, true) => {
            finite(a.months.checked_add(b.months), a.days.checked_add(b.days), a.micros.checked_add(b.micros))
        }
        (false, false) if a != b => Err(out_of_range()),
        (true, false) => Ok(b),
        (false, _) => Ok(a),
    }
}

pub fn multiply(interval: Interval, factor: f64) -> SqlResult<Interval> {
    scale(interval, |part| part * factor)
}

pub fn divide(interval: Interval, divisor: f64) -> SqlResult<Interval> {
    if divisor == 0.0 { Err(division_by_zero()) } else { scale(interval, |part| part / divisor) }
}

/// The fraction of a month goes to the days, and that of a day to the microseconds. Each is rounded to six places on
/// the way, as PostgreSQL rounds it.
fn scale(interval: Interval, scaled: impl Fn(f64) -> f64) -> SqlResult<Interval> {
    const SECONDS_PER_DAY: f64 = 86_400.0;
    match scaled(1.0) {
        _ if interval.is_finite() => {}
        unit if unit > 0.0 => return Ok(interval),
        unit if unit < 0.0 => return negate(interval),
        _ => return Err(out_of_range()),
    }
    let six_places = |value: f64| (value * 1e6).round_ties_even() / 1e6;
    let (months, days) = (scaled(interval.months.into()), scaled(interval.days.into()));
    let carried_days = six_places(months.fract() * 30.0);
    let seconds = six_places((days.fract() + carried_days - carried_days.trunc()) * SECONDS_PER_DAY);
    let full_days = (seconds / SECONDS_PER_DAY).trunc();
    let micros = scaled(interval.micros as f64) + (seconds - full_days * SECONDS_PER_DAY) * 1e6;
    let whole = |value: f64| (value.abs() < i64::MAX as f64).then_some(value as i64);
    let narrow = |value: f64| whole(value)?.try_into().ok();
    finite(narrow(months), narrow(days.trunc() + full_days + carried_days.trunc()), whole(micros.round_ties_even()))
}

/// Months come first, and stop at the end of a shorter month. They and the days move the zone's clock, so a day
/// may have 23 hours. A timestamp without a zone is moved in UTC.
pub fn add_to_timestamp(mut instant: i64, interval: Interval, zone: &TimeZone) -> SqlResult<i64> {
    if !interval.is_finite() {
        let (infinity, opposite) = if interval.months < 0 { (i64::MIN, i64::MAX) } else { (i64::MAX, i64::MIN) };
        return if instant == opposite { checked_timestamp(i128::MAX) } else { Ok(infinity) };
    }
    if is_infinite_timestamp(instant) {
        return Ok(instant);
    }
    if interval.months != 0 {
        let (time, months) = (zone.to_local(instant)?, Months::new(interval.months.unsigned_abs()));
        let moved = DateTime::from_timestamp_micros(time).and_then(|time| {
            if interval.months < 0 { time.checked_sub_months(months) } else { time.checked_add_months(months) }
        });
        instant = zone.to_utc(checked_timestamp(moved.map_or(i128::MAX, |time| time.timestamp_micros().into()))?)?;
    }
    if interval.days != 0 {
        let moved = i128::from(zone.to_local(instant)?) + i128::from(interval.days) * i128::from(MICROS_PER_DAY);
        instant = zone.to_utc(checked_timestamp(moved)?)?;
    }
    checked_timestamp(i128::from(instant) + i128::from(interval.micros))
}

/// A time of day goes round the clock.
pub fn add_to_time(time: i64, interval: Interval) -> SqlResult<i64> {
    let moved = (time + interval.micros % MICROS_PER_DAY).rem_euclid(MICROS_PER_DAY);
    interval.is_finite().then_some(moved).ok_or_else(out_of_range)
}

/// `later - earlier`, in days of 24 hours.
pub fn difference(later: i64, earlier: i64) -> SqlResult<Interval> {
    if is_infinite_timestamp(later) || is_infinite_timestamp(earlier) {
        return infinite_difference(later, earlier);
    }
    let micros = later.checked_sub(earlier).ok_or_else(out_of_range)?;
    Ok(Interval { months: 0, days: (micros / MICROS_PER_DAY) as i32, micros: micros % MICROS_PER_DAY })
}

/// `later - earlier` on the zone's calendar. A month that is borrowed has as many days as that of the earlier one.
pub fn age(later: i64, earlier: i64, zone: &TimeZone) -> SqlResult<Interval> {
    if is_infinite_timestamp(later) || is_infinite_timestamp(earlier) {
        return infinite_difference(later, earlier);
    }
    if later < earlier {
        return negate(age(earlier, later, zone)?);
    }
    let parts = |instant| -> SqlResult<_> {
        let local = zone.to_local(instant)?;
        Ok((DateTime::from_timestamp_micros(local).ok_or_else(out_of_range)?, local.rem_euclid(MICROS_PER_DAY)))
    };
    let ((to, to_time), (from, from_time)) = (parts(later)?, parts(earlier)?);
    let days = to.day() as i32 - from.day() as i32 - i32::from(to_time < from_time);
    let month_days = i32::from(from.num_days_in_month());
    let months = (to.year() - from.year()) * 12 + to.month() as i32 - from.month() as i32;
    let borrowed = (-days.div_euclid(month_days)).max(0);
    let micros = (to_time - from_time).rem_euclid(MICROS_PER_DAY);
    Ok(Interval { months: months - borrowed, days: days + borrowed * month_days, micros })
}

fn infinite_difference(later: i64, earlier: i64) -> SqlResult<Interval> {
    match later.cmp(&earlier) {
        Ordering::Greater => Ok(Interval::INFINITY),
        Ordering::Less => Ok(Interval::NEG_INFINITY),
        Ordering::Equal => Err(out_of_range()),
    }
}
