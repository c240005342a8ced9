//! `to_char` of times and intervals.

use chrono::{DateTime, Datelike, NaiveDate};
use freshet_types::{SqlResult, Type, Value};
use freshet_value::format::{MICROS_PER_DAY, is_infinite_timestamp};
use freshet_value::interval::{MICROS_PER_HOUR, MICROS_PER_MINUTE, MICROS_PER_SECOND};

use super::template::{self, MONTHS, Piece, WEEKDAYS, ordinal_suffix, refusal};
use crate::functions::{Arguments, text};

const ROMAN_MONTHS: [&str; 12] = ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"];
/// The Julian day of 1 January 1970.
const JULIAN_EPOCH: i64 = 2_440_588;

/// None of the numbers is negative.
struct Parts {
    year: i64,
    month: i64,
    day: i64,
    micros: i64,
    /// `None` for an interval.
    date: Option<NaiveDate>,
    offset: i32,
    /// We know no zone's abbreviation but that of UTC.
    zone: Option<&'static str>,
}

enum Shown {
    /// With the width that it is padded to.
    Number(i64, usize),
    Word(&'static str, usize),
    Exactly(String),
}

pub fn of_timestamp(a: Arguments<'_>) -> SqlResult<Value> {
    let (instant, zone) = (a.integer(0)?, Some(&a.context.locale.zone).filter(|_| a.types[0] == Type::TimestampTz));
    if is_infinite_timestamp(instant) {
        return Ok(Value::Null);
    }
    let local = zone.map_or(Ok(instant), |zone| zone.to_local(instant))?;
    let date = DateTime::from_timestamp_micros(local).map(|it| it.date_naive()).filter(|it| it.year() > 1);
    let date = date.ok_or(refusal(a.text(1)?))?;
    let parts = Parts {
        year: date.year().into(),
        month: date.month().into(),
        day: date.day().into(),
        micros: local.rem_euclid(MICROS_PER_DAY),
        date: Some(date),
        offset: zone.map_or(0, |zone| zone.offset_at(instant)),
        zone: zone.map_or(Some(""), |zone| matches!(zone.name(), "UTC" | "Etc/UTC").then_some("UTC")),
    };
    write(&parts, a)
}

pub fn of_interval(a: Arguments<'_>) -> SqlResult<Value> {
    let (months, day, micros) = match a.values[0] {
        Value::Interval(it) if !it.is_finite() => return Ok(Value::Null),
        Value::Interval(it) => (i64::from(it.months), i64::from(it.days), it.micros),
        _ => (0, 0, a.integer(0)?),
    };
    if months < 0 || day < 0 || micros < 0 {
        return Err(refusal(a.text(1)?).with_hint("It has a negative part."));
    }
    write(&Parts { year: months / 12, month: months % 12, day, micros, date: None, offset: 0, zone: None }, a)
}

fn write(parts: &Parts, a: Arguments<'_>) -> SqlResult<Value> {
    let template = a.text(1)?;
    let (mut out, mut is_padded, mut follows_number) = (String::new(), true, false);
    for piece in template::of_time(template, a.context.locale.conventions.major_version)? {
        let (was_padded, followed_number) =
            (std::mem::replace(&mut is_padded, true), std::mem::take(&mut follows_number));
        match piece {
            Piece::Plain(next) | Piece::Quoted(next) => out.push(next),
            Piece::Field("FM", _) if was_padded => is_padded = false,
            Piece::Field("TH", spelled) if followed_number => {
                out += &ordinal_suffix(&out[out.len() - digits_shown(&out)..], spelled)
            }
            Piece::Field(name, spelled) => match parts.field(name, was_padded).ok_or_else(|| refusal(template))? {
                Shown::Number(number, width) => {
                    let digits = format!("{number:0width$}", width = if was_padded { width } else { 0 });
                    // A lone digit must not take the one before it for its tens.
                    follows_number = digits.len() > 1 || !out.ends_with('1');
                    out += &digits;
                }
                Shown::Word(word, width) => {
                    let word = match spelled {
                        _ if spelled == name => word.to_ascii_uppercase(),
                        _ if spelled.starts_with(|first: char| first.is_ascii_lowercase()) => word.to_ascii_lowercase(),
                        _ => word.to_owned(),
                    };
                    out += &format!("{word:width$}", width = if was_padded { width } else { 0 });
                }
                Shown::Exactly(text) => out += &text,
            },
        }
    }
    if template.is_empty() { Ok(Value::Null) } else { text(out) }
}

fn digits_shown(out: &str) -> usize {
    out.bytes().rev().take(2).take_while(u8::is_ascii_digit).count()
}

impl Parts {
    fn field(&self, name: &str, is_padded: bool) -> Option<Shown> {
        use Shown::{Exactly, Number, Word};
        let (hour, fraction) = (self.micros / MICROS_PER_HOUR, self.micros % MICROS_PER_SECOND);
        let last_digits =
            |year: i64, count: usize| Number(if count < 4 { year % 10_i64.pow(count as u32) } else { year }, count);
        let decimals = |count: u32| Exactly(format!("{:01$}", fraction / 10_i64.pow(6 - count), count as usize));
        Some(match name {
            "YYYY" | "YYY" | "YY" | "Y" => last_digits(self.year, name.len()),
            "MM" => Number(self.month, 2),
            "DD" => Number(self.day, 2),
            "HH24" => Number(hour, 2),
            "HH12" | "HH" => Number((hour + 11) % 12 + 1, 2),
            "MI" => Number(self.micros / MICROS_PER_MINUTE % 60, 2),
            "SS" => Number(self.micros / MICROS_PER_SECOND % 60, 2),
            "SSSS" | "SSSSS" => Number(self.micros / MICROS_PER_SECOND, 0),
            "MS" => decimals(3),
            "US" => decimals(6),
            _ if let Some(count) = name.strip_prefix("FF") => decimals(count.parse().ok()?),
            "AM" | "PM" => Word(if hour % 24 < 12 { "AM" } else { "PM" }, 0),
            "A.M." | "P.M." => Word(if hour % 24 < 12 { "A.M." } else { "P.M." }, 0),
            "IYYY" | "IYY" | "IY" | "I" => last_digits(self.date?.iso_week().year().into(), name.len()),
            _ => self.calendar_field(name, self.date?, is_padded)?,
        })
    }

    fn calendar_field(&self, name: &str, date: NaiveDate, is_padded: bool) -> Option<Shown> {
        use Shown::{Exactly, Number, Word};
        let (month, weekday) =
            (MONTHS[date.month0() as usize], WEEKDAYS[date.weekday().num_days_from_sunday() as usize]);
        let (week, iso_day) = (i64::from(date.iso_week().week()), i64::from(date.weekday().number_from_monday()));
        let (sign, hours, minutes) =
            (if self.offset < 0 { '-' } else { '+' }, self.offset.abs() / 3600, self.offset.abs() / 60 % 60);
        Some(match name {
            "MONTH" => Word(month, 9),
            "MON" => Word(&month[..3], 0),
            "DAY" => Word(weekday, 9),
            "DY" => Word(&weekday[..3], 0),
            "RM" => Word(ROMAN_MONTHS[date.month0() as usize], 4),
            "AD" | "BC" => Word("AD", 0),
            "A.D." | "B.C." => Word("A.D.", 0),
            "DDD" => Number(date.ordinal().into(), 3),
            "IDDD" => Number((week - 1) * 7 + iso_day, 3),
            "D" => Number(iso_day % 7 + 1, 0),
            "ID" => Number(iso_day, 0),
            "W" => Number((self.day - 1) / 7 + 1, 0),
            "WW" => Number(i64::from(date.ordinal0() / 7) + 1, 2),
            "IW" => Number(week, 2),
            "Q" => Number((self.month - 1) / 3 + 1, 0),
            "CC" => Number((self.year - 1) / 100 + 1, 2),
            "J" => Number(i64::from(date.to_epoch_days()) + JULIAN_EPOCH, 0),
            "Y,YYY" => Exactly(format!("{},{:03}", self.year / 1000, self.year % 1000)),
            "TZ" => Word(self.zone?, 0),
            "TZH" => Exactly(format!("{sign}{hours:02}")),
            "TZM" => Exactly(format!("{minutes:02}")),
            "OF" if is_padded && self.offset % 3600 == 0 => Exactly(format!("{sign}{hours:02}")),
            "OF" if is_padded => Exactly(format!("{sign}{hours:02}:{minutes:02}")),
            _ => return None,
        })
    }
}
