//! Dates and timestamps as ISO 8601 text, in the proleptic Gregorian calendar.

use chrono::{Datelike, NaiveDate};
use freshet_types::{SqlError, SqlResult, SqlState, Type};

use super::identity::base_name;
use super::spelled_dates::MONTHS;
use super::{put_padded, put_two_digits};
use crate::calendar::{
    MICROS_PER_DAY, MICROS_PER_SECOND, checked_date, checked_timestamp, date_of, is_infinite_timestamp, midnight_of,
};
use crate::locale::TimeZone;

/// The calendar repeats every 400 years, which takes us past the years that chrono knows.
const DAYS_PER_CYCLE: i64 = 146_097;

/// As a date.
fn parse_infinity(text: &str) -> Option<i32> {
    let words = [("infinity", i32::MAX), ("+infinity", i32::MAX), ("-infinity", i32::MIN)];
    words.into_iter().find(|(word, _)| text.trim_ascii().eq_ignore_ascii_case(word)).map(|(_, days)| days)
}

pub fn parse_date(text: &str) -> SqlResult<i32> {
    parse_infinity(text).map_or_else(|| checked_date(Moment::parse(text, Type::Date, &TimeZone::default())?.days), Ok)
}

/// A timestamp without time zone ignores the text's zone. One with a zone is in the session's if the text names none.
pub fn parse_timestamp(text: &str, ty: Type, session: &TimeZone) -> SqlResult<i64> {
    if let Some(days) = parse_infinity(text) {
        return midnight_of(days);
    }
    let Moment { days, micros, zone } = Moment::parse(text, ty, session)?;
    let second = days * 86_400 + micros / MICROS_PER_SECOND;
    let offset = match zone {
        _ if ty != Type::TimestampTz => 0,
        Some(Zone::Offset(seconds)) => seconds,
        Some(Zone::Named(zone)) => zone.offset_of_local(second).into(),
        None => session.offset_of_local(second).into(),
    };
    checked_timestamp(i128::from(days) * i128::from(MICROS_PER_DAY) + i128::from(micros - offset * MICROS_PER_SECOND))
}

struct Moment {
    days: i64,
    micros: i64,
    zone: Option<Zone>,
}

enum Zone {
    /// Seconds east of UTC.
    Offset(i64),
    Named(TimeZone),
}

enum Flaw {
    Syntax,
    Range,
    Offset,
    Zone(SqlError),
}

impl Moment {
    fn parse(text: &str, ty: Type, session: &TimeZone) -> SqlResult<Moment> {
        let lowercase = text.trim_ascii().to_ascii_lowercase();
        match lowercase.as_str() {
            "epoch" => Ok(Moment { days: 0, micros: 0, zone: Some(Zone::Offset(0)) }),
            "now" | "today" | "tomorrow" | "yesterday" => {
                Err(SqlError::unsupported(format_args!("the {} \"{text}\"", base_name(ty))))
            }
            iso => Scanner(iso).moment(session).map_err(|flaw| match flaw {
                Flaw::Zone(error) => error,
                Flaw::Syntax => {
                    let message = format!("invalid input syntax for type {}: \"{text}\"", base_name(ty));
                    SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message)
                        .with_hint("Write it in ISO 8601, as in 2027-01-31 23:59:00+01.")
                }
                Flaw::Offset => SqlError::new(
                    SqlState::INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                    format!("time zone displacement out of range: \"{text}\""),
                ),
                Flaw::Range => {
                    let message = format!("date/time field value out of range: \"{text}\"");
                    SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message)
                }
            }),
        }
    }
}

/// To PostgreSQL such a word before a `+` does not begin the name of a zone, though before a `-` it does.
fn is_keyword(word: &str) -> bool {
    const WORDS: &str = "am pm ad bc at on dst allballs epoch infinity now today tomorrow yesterday d dow doy h isodow \
        isoyear j jd julian m mm s t y sun sunday mon monday tue tues tuesday wed weds wednesday thu thur thurs thursday \
        fri friday sat saturday sept";
    let is_month = |month: &&str| month.eq_ignore_ascii_case(word) || month[..3].eq_ignore_ascii_case(word);
    WORDS.split(' ').any(|known| known == word) || MONTHS.iter().any(is_month)
}

struct Scanner<'a>(&'a str);

impl<'a> Scanner<'a> {
    fn moment(mut self, session: &TimeZone) -> Result<Moment, Flaw> {
        let (year, month, day) = self.date()?;
        let timed = self.word("t") || self.0.starts_with(|next: char| next.is_ascii_digit());
        let micros = if timed { self.time()? } else { 0 };
        let era_first = self.word("bc");
        let zone = self.zone(session)?;
        let before_christ = era_first || (!self.word("ad") && self.word("bc"));
        if !self.0.is_empty() {
            return Err(Flaw::Syntax);
        }
        let days = days_from_civil(if before_christ { 1 - year } else { year }, month, day).filter(|_| year > 0);
        Ok(Moment { days: days.ok_or(Flaw::Range)?, micros, zone })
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

    fn zone(&mut self, session: &TimeZone) -> Result<Option<Zone>, Flaw> {
        let name = self.0.split_ascii_whitespace().next().unwrap_or_default();
        // Every time that a source prints ends in `+00`, with no word to look up.
        if name.split_once('+').is_some_and(|(word, _)| !word.is_empty() && is_keyword(word)) {
            return Err(Flaw::Syntax);
        }
        if name.starts_with(|first: char| first.is_ascii_alphabetic()) && !matches!(name, "ad" | "bc") {
            self.word(name);
            return match session.named(name) {
                Ok(zone) => Ok(Some(Zone::Named(zone))),
                Err(error) if name.contains('/') => Err(Flaw::Zone(error)),
                Err(_) => Err(Flaw::Syntax),
            };
        }
        let sign = match () {
            () if self.word("+") => 1,
            () if self.word("-") => -1,
            () => return Ok(None),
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
            [hours @ ..=15, minutes @ ..=59, seconds @ ..=59] => {
                Ok(Some(Zone::Offset(sign * ((hours * 60 + minutes) * 60 + seconds))))
            }
            _ => Err(Flaw::Offset),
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
    put_padded(out, year as u64, 4);
    put_two_digits(out, b'-', date.month());
    put_two_digits(out, b'-', date.day());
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

/// With a zone, `micros` is an instant.
pub fn write_timestamp(micros: i64, zone: Option<&TimeZone>, out: &mut Vec<u8>) {
    if is_infinite_timestamp(micros) {
        return write_date(date_of(micros), out);
    }
    let offset = zone.map(|zone| zone.offset_at(micros));
    let of_day = micros.rem_euclid(MICROS_PER_DAY) + i64::from(offset.unwrap_or(0)) * MICROS_PER_SECOND;
    let (days, of_day) =
        (micros.div_euclid(MICROS_PER_DAY) + of_day.div_euclid(MICROS_PER_DAY), of_day.rem_euclid(MICROS_PER_DAY));
    let (seconds, fraction) = ((of_day / MICROS_PER_SECOND) as u32, of_day % MICROS_PER_SECOND);
    write_around(days, out, |out| {
        put_two_digits(out, b' ', seconds / 3600);
        put_two_digits(out, b':', seconds / 60 % 60);
        put_two_digits(out, b':', seconds % 60);
        if fraction > 0 {
            out.push(b'.');
            put_padded(out, fraction as u64, 6);
            while out.pop_if(|digit| *digit == b'0').is_some() {}
        }
        offset.into_iter().for_each(|offset| write_offset(offset, out));
    });
}

fn write_offset(offset: i32, out: &mut Vec<u8>) {
    let (sign, size) = (if offset < 0 { b'-' } else { b'+' }, offset.unsigned_abs());
    out.push(sign);
    put_padded(out, (size / 3600).into(), 2);
    if size % 3600 != 0 {
        put_two_digits(out, b':', size / 60 % 60);
    }
    if size % 60 != 0 {
        put_two_digits(out, b':', size % 60);
    }
}
