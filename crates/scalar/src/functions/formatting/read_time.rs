//! `to_date` and `to_timestamp`. The text may end before its template does, and a sign of punctuation stands for any other.

use chrono::{NaiveDate, Weekday};
use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::format::MICROS_PER_DAY;
use freshet_value::interval::MICROS_PER_SECOND;

use super::template::{self, MONTHS, Piece, WEEKDAYS, refusal};
use crate::functions::Arguments;

#[derive(Default)]
struct Fields {
    year: Option<i64>,
    month: Option<i64>,
    day: Option<i64>,
    day_of_year: Option<i64>,
    iso_year: Option<i64>,
    iso_week: Option<i64>,
    iso_day: Option<i64>,
    hour: Option<i64>,
    minute: Option<i64>,
    second: Option<i64>,
    micros: Option<i64>,
    /// 0 or 1.
    afternoon: Option<i64>,
    weekday: Option<i64>,
    has_twelve_hours: bool,
    is_west: bool,
    zone_hours: Option<i64>,
    zone_minutes: Option<i64>,
}

pub fn read(a: Arguments<'_>) -> SqlResult<Value> {
    let (source, template) = (a.text(0)?, a.text(1)?);
    let misfit = || {
        SqlError::new(
            SqlState::INVALID_DATETIME_FORMAT,
            format!("\"{source:.80}\" does not fit the template '{template:.80}'"),
        )
        .with_hint("Here the text must have the template's punctuation, and nothing more.")
        .in_doubt()
    };
    let (mut fields, mut rest) = (Fields::default(), source.trim_ascii());
    let pieces = template::of_time(template, a.context.locale.conventions.major_version)?;
    if source.starts_with(|first: char| first.is_ascii_whitespace()) && !matches!(pieces[..], [Piece::Field(..), ..]) {
        return Err(misfit());
    }
    for (index, piece) in pieces.iter().enumerate() {
        let Some(next) = rest.chars().next() else { break };
        let taken = match *piece {
            Piece::Field("FM", _) => Some(0),
            Piece::Field(name, _) => {
                // A number has a fixed width only where another follows it directly.
                let is_open = index > 0 && matches!(pieces[index - 1], Piece::Field("FM", _))
                    || match pieces[index + 1..].iter().find(|it| !matches!(it, Piece::Field("FM", _))) {
                        Some(Piece::Field(next, _)) => width_of(next).is_none(),
                        Some(Piece::Plain(next) | Piece::Quoted(next)) => !next.is_ascii_digit(),
                        None => true,
                    };
                fields.take(name, rest, is_open).ok_or_else(|| refusal(template))?
            }
            Piece::Plain(wanted) if wanted.is_ascii() && !wanted.is_ascii_alphanumeric() => (next == ' '
                || next.is_ascii_punctuation() && (next == wanted || !template.contains("TZH")))
            .then_some(1),
            Piece::Plain(wanted) | Piece::Quoted(wanted) => (next == wanted && next != ' ').then_some(next.len_utf8()),
        };
        rest = &rest[taken.ok_or_else(misfit)?..];
    }
    let local = fields.local().ok_or_else(|| {
        let message = format!("date/time field value out of range: \"{source:.80}\"");
        let error = SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message);
        if rest.is_empty() && fields.is_plain() { error.certain() } else { error.in_doubt() }
    })?;
    match (a.returns, fields.zone_hours) {
        _ if !rest.is_empty() && (a.returns != Type::Date || !rest.starts_with([' ', 'T'])) => Err(misfit()),
        (_, Some(16..)) => Err(misfit()),
        (Type::Date, _) => Ok(Value::Date(local.div_euclid(MICROS_PER_DAY) as i32)),
        (_, None) if fields.zone_minutes.is_none() => a.context.locale.zone.to_utc(local).map(Value::Timestamp),
        (_, Some(hours @ ..=15)) if let minutes @ ..60 = fields.zone_minutes.unwrap_or(0) => {
            let east = (hours * 60 + minutes) * if fields.is_west { -60 } else { 60 };
            Ok(Value::Timestamp(local - east * MICROS_PER_SECOND))
        }
        _ => Err(misfit()),
    }
}

/// Of a field that is a number.
fn width_of(name: &str) -> Option<usize> {
    match name {
        "YYYY" | "IYYY" => Some(4),
        "ID" => Some(1),
        "DDD" | "MS" | "FF3" => Some(3),
        "YY" | "MM" | "DD" | "HH24" | "HH12" | "HH" | "MI" | "SS" | "TZM" | "IW" => Some(2),
        "US" | "FF6" => Some(6),
        _ => None,
    }
}

/// Which of the words the text begins with, and how long that is.
fn word_among<'w>(text: &str, words: impl IntoIterator<Item = &'w str>) -> Option<(i64, usize)> {
    let begins = |word: &&str| text.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word));
    (0..).zip(words).find(|(_, word)| begins(word)).map(|(index, word)| (index, word.len()))
}

impl Fields {
    /// How much of the text the field takes, if that fits it. The outer `None` is a field that we do not read.
    fn take(&mut self, name: &str, text: &str, is_open: bool) -> Option<Option<usize>> {
        let number = |text: &str, width: usize| {
            let digits = text.bytes().take_while(u8::is_ascii_digit).count();
            let length =
                Some(if is_open { digits } else { width }).filter(|it| (1..=digits.min(width)).contains(it))?;
            Some((text[..length].parse::<i64>().ok()?, length))
        };
        let digits = width_of(name).and_then(|width| number(text, width));
        self.has_twelve_hours |= matches!(name, "HH" | "HH12" | "AM" | "PM");
        let (field, found) = match name {
            "YYYY" => (&mut self.year, digits),
            "YY" => (&mut self.year, digits.map(|(year, length)| (year + if year < 70 { 2000 } else { 1900 }, length))),
            "MM" => (&mut self.month, digits),
            "MONTH" => (&mut self.month, word_among(text, MONTHS).map(|(index, length)| (index + 1, length))),
            "MON" => (&mut self.month, word_among(text, MONTHS.map(|it| &it[..3])).map(|(index, _)| (index + 1, 3))),
            "DD" => (&mut self.day, digits),
            "IYYY" => (&mut self.iso_year, digits),
            "IW" => (&mut self.iso_week, digits),
            "ID" => (&mut self.iso_day, digits),
            "DDD" => (&mut self.day_of_year, digits),
            "DAY" => (&mut self.weekday, word_among(text, WEEKDAYS)),
            "DY" => (&mut self.weekday, word_among(text, WEEKDAYS.map(|it| &it[..3]))),
            "HH24" | "HH12" | "HH" => (&mut self.hour, digits),
            "MI" => (&mut self.minute, digits),
            "SS" => (&mut self.second, digits),
            "MS" | "US" | "FF3" | "FF6" => {
                (&mut self.micros, digits.map(|(it, length)| (it * 10_i64.pow(6 - length as u32), length)))
            }
            "AM" | "PM" => (&mut self.afternoon, word_among(text, ["AM", "PM"])),
            "TZH" => {
                self.is_west = text.starts_with('-');
                let hours = text.strip_prefix(['+', '-']).and_then(|text| number(text, 2));
                (&mut self.zone_hours, hours.map(|(hours, length)| (hours, length + 1)))
            }
            "TZM" => (&mut self.zone_minutes, digits),
            _ => return None,
        };
        Some(found.filter(|(value, _)| field.replace(*value).is_none()).map(|(_, length)| length))
    }

    /// Whether they are a year, a month and a day, and perhaps a time of 24 hours, which PostgreSQL holds to our ranges.
    /// It takes a zero for a field that is missing, and has rules of its own for the other kinds.
    fn is_plain(&self) -> bool {
        [self.year, self.month, self.day].iter().all(|&field| field > Some(0))
            && self.day_of_year.or(self.iso_year).or(self.iso_week).or(self.iso_day).is_none()
            && !self.has_twelve_hours
    }

    /// With no year, it is 1 BC.
    fn local(&self) -> Option<i64> {
        let year = self.year.map_or(Some(0), |year| Some(year as i32).filter(|year| *year > 0))?;
        let date = match (self.day_of_year, self.month, self.day) {
            (None, None, None) if self.iso_year > Some(0) && self.year.or(self.weekday).is_none() => {
                let day = Weekday::try_from(u8::try_from(self.iso_day.unwrap_or(1) - 1).ok()?).ok()?;
                NaiveDate::from_isoywd_opt(self.iso_year? as i32, self.iso_week? as u32, day)?
            }
            _ if self.iso_year.or(self.iso_week).or(self.iso_day).is_some() => return None,
            (None, month, day) => NaiveDate::from_ymd_opt(year, month.unwrap_or(1) as u32, day.unwrap_or(1) as u32)?,
            (Some(day), None, None) => NaiveDate::from_yo_opt(year, day as u32).filter(|_| year > 0)?,
            _ => return None,
        };
        let hour = match self.hour.unwrap_or(0) {
            hour @ 1..=12 if self.has_twelve_hours => hour % 12 + 12 * self.afternoon.unwrap_or(0),
            hour => Some(hour).filter(|_| !self.has_twelve_hours)?,
        };
        let (minute, second) = (self.minute.unwrap_or(0), self.second.unwrap_or(0));
        let time = date.and_hms_opt(hour as u32, minute as u32, second as u32)?;
        Some(time.and_utc().timestamp_micros() + self.micros.unwrap_or(0))
    }
}
