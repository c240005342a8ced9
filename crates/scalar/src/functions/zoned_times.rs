//! Functions of `timetz`. That type is opaque, so here a value is the text that PostgreSQL prints, such as
//! `23:59:00.5+05:30`, and the binder gives it its type. A value is worked on as that time of one fixed day.

use freshet_types::Type::{Int4, Text, Time, TimestampTz};
use freshet_types::{SqlError, SqlResult, Value};
use freshet_value::cast::output;
use freshet_value::error::mistyped;
use freshet_value::format::parse_text;
use freshet_value::locale::TimeZone;

use super::{Arguments, Function, immutable, stable, text};

/// The fields that a `timetz` has in common with its `time`.
const CLOCK_FIELDS: [&str; 5] = ["hour", "minute", "second", "millisecond", "microsecond"];

pub(super) static FUNCTIONS: &[Function] = &[
    stable("current_time", Text, |a| time_of(now(a), &a.context.locale.zone, a)),
    Function { arguments: &[Int4], ..stable("current_time", Text, rounded_now) },
    Function { arguments: &[Text, Text], ..stable("timezone of timetz", Text, in_zone) },
    immutable("time of timetz", &[Text], Time, |a| {
        parse_text(a.text(0)?.split(['+', '-']).next().unwrap_or_default(), Time, &a.context.locale)
    }),
    immutable("field of timetz", &[Text], Text, |a| match a.text(0)? {
        field if CLOCK_FIELDS.contains(&field.to_ascii_lowercase().trim_end_matches('s')) => text(field),
        field => Err(SqlError::unsupported(format_args!("the field \"{field}\" of a time with time zone"))),
    }),
];

fn now(a: Arguments<'_>) -> i64 {
    a.context.session.transaction_time.0 as i64
}

fn rounded_now(a: Arguments<'_>) -> SqlResult<Value> {
    let unit = 10_i64.pow(6 - a.integer(0)?.clamp(0, 6) as u32);
    time_of((now(a) + unit / 2) / unit * unit, &a.context.locale.zone, a)
}

/// As in PostgreSQL's `timetz_zone`, a zone stands for the offset that it has as the transaction begins.
fn in_zone(a: Arguments<'_>) -> SqlResult<Value> {
    let (locale, zone) = (&a.context.locale, a.context.locale.zone.named(a.text(0)?)?);
    let Value::Timestamp(instant) = parse_text(&format!("2000-01-01 {}", a.text(1)?), TimestampTz, locale)? else {
        return Err(mistyped());
    };
    time_of(instant, &zone.fixed(zone.offset_at(now(a))), a)
}

/// What the clocks of a zone show at an instant, with its offset.
fn time_of(instant: i64, zone: &TimeZone, a: Arguments<'_>) -> SqlResult<Value> {
    let mut locale = a.context.locale.clone();
    locale.zone = zone.clone();
    text(output(&Value::Timestamp(instant), TimestampTz, &locale)?.split_once(' ').ok_or_else(mistyped)?.1)
}
