//! Calendar arithmetic, in UTC. There is no interval type: an interval is a literal, which can be
//! scaled and added to a timestamp.

use chrono::{DateTime, Months};
use freshet_types::{SqlError, SqlResult};

use crate::format::{MICROS_PER_DAY, checked_timestamp, is_infinite_timestamp};

/// In UTC every day is as long as any other, so days count among the microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Interval {
    pub months: i64,
    pub micros: i64,
}

impl Interval {
    /// Reads quantities with their units, such as `1 day -2.5 hours`, and `HH:MM[:SS]`.
    pub fn parse(text: &str) -> SqlResult<Interval> {
        Interval::read(&text.to_ascii_lowercase()).ok_or_else(|| {
            SqlError::unsupported(format_args!("the interval '{text}'"))
                .with_hint("Write quantities and units, as in '1 day 2 hours'.")
        })
    }

    fn read(text: &str) -> Option<Interval> {
        let (mut sum, mut rest) = (Interval::default(), text.trim_start());
        loop {
            let (quantity, after) = split_while(rest, |c| c.is_ascii_digit() || "+-.:".contains(c));
            let (unit, after) = split_while(after, |c| c.is_ascii_alphabetic());
            let part = match unit {
                "" if quantity.contains(':') => Interval::clock(quantity)?,
                "" if !after.is_empty() => return None,
                _ => Interval::unit(unit)?.times(quantity.parse().ok()?)?,
            };
            sum =
                Interval { months: sum.months.checked_add(part.months)?, micros: sum.micros.checked_add(part.micros)? };
            if after.is_empty() {
                return Some(sum);
            }
            rest = after;
        }
    }

    fn clock(text: &str) -> Option<Interval> {
        let (sign, text) = text.strip_prefix('-').map_or((1.0, text), |text| (-1.0, text));
        let mut parts = text.splitn(3, ':');
        let (hours, minutes) = (parts.next()?.parse::<u32>().ok()?, parts.next()?.parse::<u8>().ok()?);
        let seconds = parts.next().map_or(Ok(0.0), str::parse::<f64>).ok()?;
        let total = f64::from(hours) * 3600.0 + f64::from(minutes) * 60.0 + seconds;
        Interval::unit("s").filter(|_| minutes < 60 && (0.0..60.0).contains(&seconds))?.times(sign * total)
    }

    fn unit(name: &str) -> Option<Interval> {
        let (months, micros) = match name {
            "us" | "microsecond" | "microseconds" => (0, 1),
            "ms" | "millisecond" | "milliseconds" => (0, 1_000),
            "" | "s" | "sec" | "secs" | "second" | "seconds" => (0, 1_000_000),
            "m" | "min" | "mins" | "minute" | "minutes" => (0, 60_000_000),
            "h" | "hr" | "hrs" | "hour" | "hours" => (0, 3_600_000_000),
            "d" | "day" | "days" => (0, MICROS_PER_DAY),
            "w" | "week" | "weeks" => (0, 7 * MICROS_PER_DAY),
            "mon" | "mons" | "month" | "months" => (1, 0),
            "y" | "yr" | "yrs" | "year" | "years" => (12, 0),
            _ => return None,
        };
        Some(Interval { months, micros })
    }

    /// `None` if the product overflows, or holds part of a month.
    pub fn times(self, factor: f64) -> Option<Interval> {
        if factor.fract() == 0.0 && factor.abs() < 1e15 {
            let factor = factor as i64;
            return Some(Interval {
                months: self.months.checked_mul(factor)?,
                micros: self.micros.checked_mul(factor)?,
            });
        }
        let (months, micros) = (self.months as f64 * factor, (self.micros as f64 * factor).round_ties_even());
        let fits = months.fract() == 0.0 && months.abs() < 1e9 && micros.abs() < 9e18;
        fits.then_some(Interval { months: months as i64, micros: micros as i64 })
    }

    /// Months come first, and stop at the end of a shorter month.
    pub fn add_to(self, timestamp: i64) -> SqlResult<i64> {
        if is_infinite_timestamp(timestamp) {
            return Ok(timestamp);
        }
        let add_months = || {
            let time = DateTime::from_timestamp_micros(timestamp)?;
            let months = Months::new(self.months.unsigned_abs().try_into().ok()?);
            let moved = if self.months < 0 { time.checked_sub_months(months) } else { time.checked_add_months(months) };
            Some(moved?.timestamp_micros())
        };
        let moved = if self.months == 0 { Some(timestamp) } else { add_months() };
        checked_timestamp(moved.map_or(i128::MAX, |moved| i128::from(moved) + i128::from(self.micros)))
    }
}

fn split_while(text: &str, belongs: impl Fn(char) -> bool) -> (&str, &str) {
    let (head, rest) = text.split_at(text.find(|c| !belongs(c)).unwrap_or(text.len()));
    (head, rest.trim_start())
}
