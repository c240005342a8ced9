//! A table of millions of rows has a few thousand days. So a function of a date, or of the day of a timestamp, is computed
//! for the first row of each day, and remembered for the others. It lasts for one statement, in which a function that is
//! not volatile keeps its meaning.
//!
//! A result is remembered under all that it depends on: the day, and the other operands. Those are the same throughout a
//! batch, but a CASE may give others in the next.

use freshet_sql::scalar::Expr;
use freshet_types::row::Field;
use freshet_types::{SqlResult, Type, Value};
use freshet_value::format::{date_of, is_infinite_timestamp};
use freshet_value::locale::TimeZone;
use parking_lot::Mutex;

/// Eleven years. A day takes the place of one that is a multiple of this away.
const SLOTS: usize = 4096;
const BATCH_ROWS_MIN: usize = 256;
const TEXT_BYTES_MAX: usize = 32;
const OTHERS_BYTES_MAX: usize = 1024;

/// Of `date_trunc` and `extract`, the units that do not look at the time of day.
const UNITS: [&str; 9] = ["day", "week", "month", "quarter", "year", "isoyear", "doy", "dow", "isodow"];

/// Every pattern of `to_char` that looks at the time of day, or at the zone's offset, holds one of these.
const PATTERNS_OF_TIME: [&str; 12] = ["HH", "MI", "SS", "MS", "US", "FF", "AM", "PM", "A.M", "P.M", "TZ", "OF"];

#[derive(Default)]
struct Slots {
    /// The place of the operand that varies, and the others as a row holds them.
    others: (usize, Vec<u8>),
    results: Vec<(Option<i32>, Value)>,
}

/// For one expression: a set of slots for each thread that has computed it at once.
#[derive(Default)]
pub struct Days(Mutex<Vec<Slots>>);

/// For one batch.
pub struct Remembered<'a> {
    owner: &'a Days,
    slots: Slots,
    /// If the operand is a timestamp with a time zone.
    zone: Option<&'a TimeZone>,
}

impl Days {
    /// `None` unless the result of `node` depends only on the day of its one operand that varies, whose type is `ty`.
    /// `operands` are those of any row, and `varying` is its place among them.
    pub fn begin<'a>(
        &'a self,
        node: &Expr,
        (varying, ty): (usize, Type),
        operands: &[Field<'_>],
        rows: usize,
        zone: &'a TimeZone,
    ) -> Option<Remembered<'a>> {
        let is_of_day = match (ty, node, operands) {
            (Type::Date, ..) => true,
            (Type::Timestamp | Type::TimestampTz, Expr::Cast { to: Type::Date, .. }, _) => true,
            (Type::Timestamp | Type::TimestampTz, Expr::Call(function, _), [Field::Text(unit), _]) => {
                matches!(function.name, "date_trunc" | "extract" | "date_part")
                    && UNITS.iter().any(|known| known.as_bytes().eq_ignore_ascii_case(unit))
            }
            (Type::Timestamp | Type::TimestampTz, Expr::Call(function, _), [_, Field::Text(template)]) => {
                let template = String::from_utf8_lossy(template).to_ascii_uppercase();
                function.name == "to_char" && !PATTERNS_OF_TIME.iter().any(|pattern| template.contains(pattern))
            }
            _ => false,
        };
        (is_of_day && rows >= BATCH_ROWS_MIN).then(|| {
            let mut others = (varying, Vec::new());
            operands[..varying].iter().chain(&operands[varying + 1..]).for_each(|it| it.encode(&mut others.1));
            let kept = self.0.lock().pop().filter(|slots| slots.others == others);
            let slots = kept.unwrap_or_else(|| Slots { others, results: vec![(None, Value::Null); SLOTS] });
            Remembered { owner: self, slots, zone: (ty == Type::TimestampTz).then_some(zone) }
        })
    }
}

impl Remembered<'_> {
    #[inline(always)]
    pub fn result(&mut self, operand: Field<'_>, compute: impl FnOnce() -> SqlResult<Value>) -> SqlResult<&Value> {
        let day = match (operand, self.zone) {
            (Field::Date(day), _) => Some(day),
            (Field::Timestamp(micros), _) if is_infinite_timestamp(micros) => None,
            (Field::Timestamp(micros), None) => Some(date_of(micros)),
            (Field::Timestamp(micros), Some(zone)) => zone.to_local(micros).ok().map(date_of),
            _ => None,
        };
        let slot = &mut self.slots.results[day.map_or(0, |day| day as usize % SLOTS)];
        if day.is_none() || slot.0 != day {
            *slot = (day, compute()?);
        }
        Ok(&slot.1)
    }
}

impl Drop for Remembered<'_> {
    fn drop(&mut self) {
        let is_small = |(_, value): &(_, Value)| match value {
            Value::Text(text) => text.capacity() <= TEXT_BYTES_MAX,
            Value::Bytes(_) | Value::BigNumeric(_) => false,
            _ => true,
        };
        if self.slots.others.1.len() <= OTHERS_BYTES_MAX && self.slots.results.iter().all(is_small) {
            self.owner.0.lock().push(std::mem::take(&mut self.slots));
        }
    }
}
