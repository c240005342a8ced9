//! Intervals as text: `1 year 2 mons -3 days +04:05:06`. They are also read in the ISO 8601 form `P1Y2M-3DT4H5M6S`.

use freshet_types::{Interval, SqlError, SqlResult, SqlState};

use super::time_of_day::write_clock;
use super::{MICROS_PER_DAY, put};
use crate::interval::{MICROS_PER_HOUR, MICROS_PER_MINUTE, MICROS_PER_SECOND};

#[derive(Clone, Copy)]
enum Unit {
    Micros(i64),
    Days(i64),
    Month,
    Years(i64),
}

/// The first five are those that a clock such as `04:05:06` gives.
const UNITS: [(Unit, &str); 12] = [
    (Unit::Micros(1), "us usec usecs microsecond microseconds"),
    (Unit::Micros(1000), "ms msec msecs millisecond milliseconds"),
    (Unit::Micros(MICROS_PER_SECOND), "s sec secs second seconds"),
    (Unit::Micros(MICROS_PER_MINUTE), "m min mins minute minutes"),
    (Unit::Micros(MICROS_PER_HOUR), "h hr hrs hour hours"),
    (Unit::Days(1), "d day days"),
    (Unit::Days(7), "w week weeks"),
    (Unit::Month, "mon mons month months"),
    (Unit::Years(1), "y yr yrs year years"),
    (Unit::Years(10), "decade decades"),
    (Unit::Years(100), "century centuries"),
    (Unit::Years(1000), "millennium millennia"),
];
const CLOCK_UNITS: u16 = 0b11111;
/// How near to half a microsecond the errors of floats can decide which way it is rounded.
const HALF_TOLERANCE: f64 = 1e-3;

/// Reads an interval as PostgreSQL 15 and later do. Behind 14, which rounds otherwise, refuses one whose rounding is in doubt.
pub fn parse(text: &str, major_version: u32) -> SqlResult<Interval> {
    let sum = match text.trim_ascii().to_ascii_lowercase().as_str() {
        "infinity" | "+infinity" => return Ok(Interval::INFINITY),
        "-infinity" => return Ok(Interval::NEG_INFINITY),
        _ if let Some(iso) = text.strip_prefix('P') => read_iso(iso),
        words => read_words(
            &words.strip_prefix('@').unwrap_or(words).trim_ascii_start().replace(" - ", " -").replace(" + ", " +"),
        ),
    };
    let Some(Sum { months, days, micros, is_rounded, .. }) = sum else {
        return Err(SqlError::unsupported(format_args!("the interval '{text}'"))
            .with_hint("Write quantities and units, each unit once, as in '1 day 2 hours'."));
    };
    if is_rounded && major_version == 14 {
        return Err(SqlError::unsupported(format_args!("the interval '{text}' before PostgreSQL 15"))
            .with_hint("Write whole months and whole microseconds."));
    }
    let fit = || {
        Some(Interval { months: months.try_into().ok()?, days: days.try_into().ok()?, micros: micros.try_into().ok()? })
    };
    fit().ok_or_else(|| {
        SqlError::new(SqlState::INTERVAL_FIELD_OVERFLOW, format!("interval field value out of range: \"{text}\""))
    })
}

fn read_words(text: &str) -> Option<Sum> {
    let (mut rest, sign) = text.strip_suffix(" ago").map_or((text, 1), |text| (text, -1));
    let mut sum = Sum::default();
    loop {
        let (quantity, after) = split_while(rest, |c| c.is_ascii_digit() || "+-.:".contains(c));
        let (unit, after) = split_while(after, |c| c.is_ascii_alphabetic());
        match (unit, after) {
            ("", "") if quantity.contains(':') => sum.add_clock(quantity)?,
            ("", "") if sign > 0 => sum.add(quantity, "s")?,
            ("", clock) if clock.contains(':') && !clock.contains(' ') => sum.add(quantity, "d")?,
            _ => sum.add(quantity, unit)?,
        }
        if after.is_empty() {
            return Some(Sum { months: sum.months * sign, days: sum.days * sign, micros: sum.micros * sign, ..sum });
        }
        rest = after;
    }
}

fn read_iso(text: &str) -> Option<Sum> {
    let ((date, time), mut sum) = (text.split_once('T').unwrap_or((text, "")), Sum::default());
    let date_units = [('Y', "y"), ('M', "mon"), ('W', "w"), ('D', "d")];
    for (mut rest, units) in [(date, &date_units[..]), (time, &[('H', "h"), ('M', "min"), ('S', "s")])] {
        for &(letter, unit) in units {
            if let Some((quantity, after)) = rest.split_once(letter) {
                // PostgreSQL reads this form as one float, which can move a half microsecond.
                let number: f64 = read_quantity(quantity).and(quantity.parse().ok())?;
                sum.add_parts((number as i128, number.fract()), unit)?;
                rest = after;
            }
        }
        rest.is_empty().then_some(())?;
    }
    (sum.given != 0).then_some(sum)
}

#[derive(Default)]
struct Sum {
    months: i128,
    days: i128,
    micros: i128,
    /// A bit for each of [`UNITS`].
    given: u16,
    /// Whether it had a part of a month in its years, or half a microsecond.
    is_rounded: bool,
}

impl Sum {
    fn take(&mut self, units: u16) -> Option<()> {
        (self.given & units == 0).then(|| self.given |= units)
    }

    fn add(&mut self, quantity: &str, unit: &str) -> Option<()> {
        self.add_parts(read_quantity(quantity)?, unit)
    }

    /// A fraction of a year goes to whole months, and any other down to the microseconds.
    fn add_parts(&mut self, (whole, fraction): (i128, f64), unit: &str) -> Option<()> {
        let index = UNITS.iter().position(|(_, names)| names.split(' ').any(|name| name == unit))?;
        self.take(1 << index)?;
        let (mut days, mut micros) = (0.0, 0.0);
        match UNITS[index].0 {
            Unit::Micros(each) => {
                (self.micros, micros) = (self.micros + whole * i128::from(each), fraction * each as f64)
            }
            Unit::Days(each) => (self.days, days) = (self.days + whole * i128::from(each), fraction * each as f64),
            Unit::Month => (self.months, days) = (self.months + whole, fraction * 30.0),
            Unit::Years(each) => {
                self.is_rounded |= (fraction * 12.0 * each as f64).fract() != 0.0;
                self.months +=
                    whole * i128::from(each * 12) + (fraction * each as f64 * 12.0).round_ties_even() as i128;
            }
        }
        micros += days.fract() * MICROS_PER_DAY as f64;
        self.days += days as i128;
        self.is_rounded |= (micros.fract().abs() - 0.5).abs() < HALF_TOLERANCE;
        self.micros += micros as i128 + if micros.fract().abs() > 0.5 { micros.signum() as i128 } else { 0 };
        Some(())
    }

    fn add_clock(&mut self, text: &str) -> Option<()> {
        self.take(CLOCK_UNITS)?;
        let (sign, text) = split_sign(text);
        let mut parts = text.splitn(3, ':');
        let (hours, minutes) = (digits(parts.next()?)?, digits(parts.next()?)?);
        let (seconds, fraction) = read_quantity(parts.next().unwrap_or("0"))?;
        (minutes < 60 && seconds < 60 && !text.contains(['+', '-'])).then_some(())?;
        let whole = ((hours * 60 + minutes) * 60 + seconds) * i128::from(MICROS_PER_SECOND);
        self.micros += sign * (whole + (fraction * MICROS_PER_SECOND as f64).round_ties_even() as i128);
        Some(())
    }
}

/// The whole part and the fraction, each with the sign.
fn read_quantity(text: &str) -> Option<(i128, f64)> {
    let (sign, text) = split_sign(text);
    let Some((whole, places)) = text.split_once('.') else { return Some((sign * digits(text)?, 0.0)) };
    let fraction: f64 = text[whole.len()..].parse().ok().filter(|_| places.bytes().all(|it| it.is_ascii_digit()))?;
    Some((if whole.is_empty() { 0 } else { sign * digits(whole)? }, sign as f64 * fraction))
}

fn digits(text: &str) -> Option<i128> {
    text.parse::<u64>().ok().filter(|_| !text.starts_with('+')).map(i128::from)
}

fn split_sign(text: &str) -> (i128, &str) {
    (if text.starts_with('-') { -1 } else { 1 }, text.strip_prefix(['+', '-']).unwrap_or(text))
}

fn split_while(text: &str, belongs: impl Fn(char) -> bool) -> (&str, &str) {
    let (head, rest) = text.split_at(text.find(|c| !belongs(c)).unwrap_or(text.len()));
    (head, rest.trim_ascii_start())
}

/// Writes as `IntervalStyle = iso_8601` has it.
pub fn write_iso(Interval { months, days, micros }: Interval, out: &mut Vec<u8>) {
    let put_parts = |out: &mut Vec<u8>, parts: &[(i64, char)]| {
        parts.iter().filter(|part| part.0 != 0).for_each(|(count, unit)| put(out, format_args!("{count}{unit}")));
    };
    out.push(b'P');
    put_parts(out, &[((months / 12).into(), 'Y'), ((months % 12).into(), 'M'), (days.into(), 'D')]);
    let (is_zero, seconds) = ((months, days, micros) == (0, 0, 0), micros % MICROS_PER_MINUTE);
    out.extend((is_zero || micros != 0).then_some(b'T'));
    put_parts(out, &[(micros / MICROS_PER_HOUR, 'H'), (micros % MICROS_PER_HOUR / MICROS_PER_MINUTE, 'M')]);
    if is_zero || seconds != 0 {
        let digits = format!("{}.{:06}", seconds.abs() / MICROS_PER_SECOND, seconds.abs() % MICROS_PER_SECOND);
        let sign = if seconds < 0 { "-" } else { "" };
        put(out, format_args!("{sign}{}S", digits.trim_end_matches('0').trim_end_matches('.')));
    }
}

/// A positive part that follows a negative one shows its sign.
pub fn write(interval: Interval, may_be_infinite: bool, out: &mut Vec<u8>) {
    let Interval { months, days, micros } = interval;
    if may_be_infinite && !interval.is_finite() {
        return out.extend(if months < 0 { "-infinity" } else { "infinity" }.bytes());
    }
    let (mut space, mut plus) = ("", "");
    for (count, unit) in [(months / 12, "year"), (months % 12, "mon"), (days, "day")] {
        if count != 0 {
            let (sign, plural) = (if count > 0 { plus } else { "" }, if count == 1 { "" } else { "s" });
            put(out, format_args!("{space}{sign}{count} {unit}{plural}"));
            (space, plus) = (" ", if count < 0 { "+" } else { "" });
        }
    }
    if micros != 0 || space.is_empty() {
        put(out, format_args!("{space}{}", if micros < 0 { "-" } else { plus }));
        write_clock(micros.unsigned_abs(), out);
    }
}
