//! Dates and timestamps as ISO 8601 text, in the proleptic Gregorian calendar. As in PostgreSQL, the two
//! ends of each integer's range stand for the infinities, which therefore sort where they should.

use std::ops::RangeInclusive;

use chrono::{Datelike, NaiveDate};
use freshet_types::{SqlError, SqlResult, SqlState, Type};

use super::identity::base_name;
use super::put;

const MICROS_PER_SECOND: i64 = 1_000_000;
pub const MICROS_PER_DAY: i64 = 86_400 * MICROS_PER_SECOND;
/// The calendar repeats every 400 years, which takes us past the years that chrono knows.
const DAYS_PER_CYCLE: i64 = 146_097;
/// 4714-11-24 BC to 5874897-12-31, as in PostgreSQL.
const DAYS: RangeInclusive<i64> = -2_440_588..=2_145_042_905;

pub fn checked_date(days: i64) -> SqlResult<i32> {
    let days = DAYS.contains(&days).then_some(days as i32);
    days.ok_or_else(|| SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, "date out of range"))
}

pub fn checked_timestamp(micros: i128) -> SqlResult<i64> {
    let micros = i64::try_from(micros).ok().filter(|micros| (DAYS.start() * MICROS_PER_DAY..i64::MAX).contains(micros));
    micros.ok_or_else(|| SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, "timestamp out of range"))
}

pub fn is_infinite_date(days: i32) -> bool {
    matches!(days, i32::MIN | i32::MAX)
}

pub fn is_infinite_timestamp(micros: i64) -> bool {
    matches!(micros, i64::MIN | i64::MAX)
}

pub fn midnight_of(days: i32) -> SqlResult<i64> {
    match days {
        i32::MIN => Ok(i64::MIN),
        i32::MAX => Ok(i64::MAX),
        _ => checked_timestamp(i128::from(days) * i128::from(MICROS_PER_DAY)),
    }
}

pub fn date_of(micros: i64) -> i32 {
    match micros {
        i64::MIN => i32::MIN,
        i64::MAX => i32::MAX,
        _ => micros.div_euclid(MICROS_PER_DAY) as i32,
    }
}

/// As a date.
fn parse_infinity(text: &str) -> Option<i32> {
    let words = [("infinity", i32::MAX), ("+infinity", i32::MAX), ("-infinity", i32::MIN)];
    words.into_iter().find(|(word, _)| text.trim_ascii().eq_ignore_ascii_case(word)).map(|(_, days)| days)
}

pub fn parse_date(text: &str) -> SqlResult<i32> {
    parse_infinity(text).map_or_else(|| checked_date(Moment::parse(text, Type::Date)?.days), Ok)
}

/// A timestamp without time zone ignores the text's zone.
pub fn parse_timestamp(text: &str, ty: Type) -> SqlResult<i64> {
    if let Some(days) = parse_infinity(text) {
        return midnight_of(days);
    }
    let Moment { days, micros, zone_seconds } = Moment::parse(text, ty)?;
    let zone = if ty == Type::TimestampTz { zone_seconds * MICROS_PER_SECOND } else { 0 };
    checked_timestamp(i128::from(days) * i128::from(MICROS_PER_DAY) + i128::from(micros - zone))
}

#[derive(Default)]
struct Moment {
    days: i64,
    micros: i64,
    zone_seconds: i64,
}

enum Flaw {
    Syntax,
    Range,
}

impl Moment {
    fn parse(text: &str, ty: Type) -> SqlResult<Moment> {
        let lowercase = text.trim_ascii().to_ascii_lowercase();
        match lowercase.as_str() {
            "epoch" => Ok(Moment::default()),
            "now" | "today" | "tomorrow" | "yesterday" => {
                Err(SqlError::unsupported(format_args!("the {} \"{text}\"", base_name(ty))))
            }
            iso => Scanner(iso).moment().map_err(|flaw| match flaw {
                Flaw::Syntax => {
                    let message = format!("invalid input syntax for type {}: \"{text}\"", base_name(ty));
                    SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message)
                        .with_hint("Write it in ISO 8601, as in 2027-01-31 23:59:00+01.")
                }
                Flaw::Range => {
                    let message = format!("date/time field value out of range: \"{text}\"");
                    SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message)
                }
            }),
        }
    }
}

struct Scanner<'a>(&'a str);

impl<'a> Scanner<'a> {
    fn moment(mut self) -> Result<Moment, Flaw> {
        let (year, month, day) = self.date()?;
        let timed = self.word("t") || self.0.starts_with(|next: char| next.is_ascii_digit());
        let micros = if timed { self.time()? } else { 0 };
        let era_first = self.word("bc");
        let zone_seconds = self.zone()?;
        let before_christ = era_first || (!self.word("ad") && self.word("bc"));
        if !self.0.is_empty() {
            return Err(Flaw::Syntax);
        }
        let days = days_from_civil(if before_christ { 1 - year } else { year }, month, day).filter(|_| year > 0);
        Ok(Moment { days: days.ok_or(Flaw::Range)?, micros, zone_seconds })
    }

    fn date(&mut self) -> Result<(i64, i64, i64), Flaw> {
        let first = self.digits();
        let year = i64::from(first.parse::<u32>().map_err(|_| Flaw::Syntax)?);
        match ["-", "/"].into_iter().find(|separator| self.eat(separator)) {
            // A shorter first field would be a month to PostgreSQL.
            Some(separator) if first.len() > 2 => {
                let month = self.number()?;
                self.eat(separator).then_some(()).ok_or(Flaw::Syntax)?;
                Ok((year, month, self.number()?))
            }
            None if first.len() == 8 => Ok((year / 10_000, year / 100 % 100, year % 100)),
            _ => Err(Flaw::Syntax),
        }
    }

    fn time(&mut self) -> Result<i64, Flaw> {
        let hours = self.number()?;
        self.eat(":").then_some(()).ok_or(Flaw::Syntax)?;
        let (minutes, mut seconds, mut fraction) = (self.number()?, 0, 0.0);
        if self.eat(":") {
            seconds = self.number()?;
            if self.eat(".") {
                fraction = format!("0.{}", self.digits()).parse::<f64>().map_err(|_| Flaw::Syntax)?;
            }
        }
        if hours > 24 || minutes > 59 || seconds > 60 {
            return Err(Flaw::Range);
        }
        let micros = ((hours * 60 + minutes) * 60 + seconds) * MICROS_PER_SECOND;
        let micros = micros + (fraction * MICROS_PER_SECOND as f64).round_ties_even() as i64;
        if micros > MICROS_PER_DAY { Err(Flaw::Range) } else { Ok(micros) }
    }

    /// Seconds east of UTC.
    fn zone(&mut self) -> Result<i64, Flaw> {
        let named = ["z", "utc", "gmt"].into_iter().any(|name| self.word(name));
        let sign = match () {
            () if named => return Ok(0),
            () if self.word("+") => 1,
            () if self.word("-") => -1,
            () => return Ok(0),
        };
        let first = self.digits();
        let number = i64::from(first.parse::<u16>().map_err(|_| Flaw::Syntax)?);
        let mut parts = if first.len() > 2 { [number / 100, number % 100, 0] } else { [number, 0, 0] };
        for part in &mut parts[1..] {
            if self.eat(":") {
                *part = self.number()?;
            }
        }
        match parts {
            [hours @ ..=15, minutes @ ..=59, seconds @ ..=59] => Ok(sign * ((hours * 60 + minutes) * 60 + seconds)),
            _ => Err(Flaw::Range),
        }
    }

    fn eat(&mut self, prefix: &str) -> bool {
        self.0.strip_prefix(prefix).map(|rest| self.0 = rest).is_some()
    }

    /// Skips spaces, whether or not the word follows.
    fn word(&mut self, word: &str) -> bool {
        self.0 = self.0.trim_ascii_start();
        self.eat(word)
    }

    fn digits(&mut self) -> &'a str {
        let digits;
        (digits, self.0) = self.0.split_at(self.0.bytes().take_while(u8::is_ascii_digit).count());
        digits
    }

    fn number(&mut self) -> Result<i64, Flaw> {
        self.digits().parse::<u32>().map(i64::from).map_err(|_| Flaw::Syntax)
    }
}

fn days_from_civil(year: i64, month: i64, day: i64) -> Option<i64> {
    let date = NaiveDate::from_ymd_opt(year.rem_euclid(400) as i32, month as u32, day as u32)?;
    Some(i64::from(date.to_epoch_days()) + year.div_euclid(400) * DAYS_PER_CYCLE)
}

/// Writes the date, then whatever `time` writes, then the era.
fn write_around(days: i64, out: &mut Vec<u8>, time: impl FnOnce(&mut Vec<u8>)) {
    let date = NaiveDate::from_epoch_days(days.rem_euclid(DAYS_PER_CYCLE) as i32).expect("a date before 2370");
    let year = i64::from(date.year()) + days.div_euclid(DAYS_PER_CYCLE) * 400;
    let (year, era) = if year > 0 { (year, "") } else { (1 - year, " BC") };
    put(out, format_args!("{year:04}-{:02}-{:02}", date.month(), date.day()));
    time(out);
    out.extend(era.bytes());
}

pub fn write_date(days: i32, out: &mut Vec<u8>) {
    match days {
        i32::MIN => out.extend(b"-infinity"),
        i32::MAX => out.extend(b"infinity"),
        _ => write_around(days.into(), out, |_| {}),
    }
}

pub fn write_timestamp(micros: i64, ty: Type, out: &mut Vec<u8>) {
    if is_infinite_timestamp(micros) {
        return write_date(date_of(micros), out);
    }
    let of_day = micros.rem_euclid(MICROS_PER_DAY);
    let (seconds, fraction) = (of_day / MICROS_PER_SECOND, of_day % MICROS_PER_SECOND);
    write_around(micros.div_euclid(MICROS_PER_DAY), out, |out| {
        put(out, format_args!(" {:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60));
        if fraction > 0 {
            put(out, format_args!(".{fraction:06}"));
            while out.pop_if(|digit| *digit == b'0').is_some() {}
        }
        if ty == Type::TimestampTz {
            out.extend(b"+00");
        }
    });
}
