//! One SQL value. Its column's [`Type`](crate::Type) says how it is bounded and printed.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value {
    Null,
    Bool(bool),
    /// smallint, int and bigint; a time, in microseconds since midnight; the oid of an enum's label.
    Int(i64),
    /// float8, and real widened without loss.
    Float(f64),
    Numeric(Numeric),
    /// Every type that is [stored as text](crate::Type::is_stored_as_text). A char is padded.
    Text(String),
    /// bytea, and the stored forms of network addresses and arrays.
    Bytes(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Days since 1970.
    Date(i32),
    /// timestamp and timestamptz: microseconds since 1970, in UTC for the latter.
    Timestamp(i64),
    Uuid([u8; 16]),
    Interval(Interval),
    /// A numeric that has too many digits or places to be a [`Numeric`], as it is printed.
    BigNumeric(String),
}

/// The number `digits / 10^scale`, with at most 38 digits and 38 places.
///
/// The infinities and NaN have digits that no number has, chosen so that they sort
/// as in PostgreSQL, where NaN is the greatest and equals itself. So only arithmetic need know of them.
///
/// A `Numeric` is aligned to 8 bytes, and so is every [`Value`]. At an `i128`'s own 16, Rust 1.95
/// can copy a `Result<Value, _>` to a less aligned stack slot with an instruction that faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[repr(C, packed(8))]
pub struct Numeric {
    pub digits: i128,
    pub scale: u8,
}

const _: () = assert!(align_of::<Value>() == 8);

impl Numeric {
    pub const PRECISION_MAX: u8 = 38;
    pub const INFINITY: Numeric = Numeric { digits: 10_i128.pow(Numeric::PRECISION_MAX as u32), scale: 0 };
    pub const NEG_INFINITY: Numeric = Numeric { digits: -Numeric::INFINITY.digits, scale: 0 };
    pub const NAN: Numeric = Numeric { digits: Numeric::INFINITY.digits + 1, scale: 0 };

    #[inline]
    pub fn is_finite(self) -> bool {
        self.digits.unsigned_abs() < Numeric::INFINITY.digits.unsigned_abs()
    }

    /// The same value as a float, if it is NaN or infinite.
    pub fn to_special(self) -> Option<f64> {
        match self {
            Numeric::NAN => Some(f64::NAN),
            Numeric::INFINITY => Some(f64::INFINITY),
            Numeric::NEG_INFINITY => Some(f64::NEG_INFINITY),
            _ => None,
        }
    }

    /// Undoes [`Numeric::to_special`].
    pub fn from_special(value: f64) -> Option<Numeric> {
        match value {
            f64::INFINITY => Some(Numeric::INFINITY),
            f64::NEG_INFINITY => Some(Numeric::NEG_INFINITY),
            _ => value.is_nan().then_some(Numeric::NAN),
        }
    }
}

/// The three parts are independent, since months and days have no fixed length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

impl Interval {
    pub const INFINITY: Interval = Interval { months: i32::MAX, days: i32::MAX, micros: i64::MAX };
    pub const NEG_INFINITY: Interval = Interval { months: i32::MIN, days: i32::MIN, micros: i64::MIN };

    pub fn is_finite(self) -> bool {
        self != Interval::INFINITY && self != Interval::NEG_INFINITY
    }

    /// What intervals are compared by: the microseconds, if a month has 30 days and a day 24 hours.
    pub fn span(self) -> i128 {
        (i128::from(self.months) * 30 + i128::from(self.days)) * 86_400_000_000 + i128::from(self.micros)
    }

    /// The interval of this [span](Interval::span) that has the most months, and then the most days.
    pub fn from_span(mut span: i128) -> Option<Interval> {
        const DAY_MICROS: i128 = 86_400_000_000;
        let [months, days] = [30 * DAY_MICROS, DAY_MICROS].map(|unit| {
            let count = (span / unit).clamp(i32::MIN.into(), i32::MAX.into());
            span -= count * unit;
            count as i32
        });
        Some(Interval { months, days, micros: span.try_into().ok()? })
    }

    /// PostgreSQL's binary form.
    pub fn to_bytes(self) -> [u8; 16] {
        let [months, days] = [self.months, self.days].map(|part| u128::from(part as u32));
        (u128::from(self.micros as u64) << 64 | days << 32 | months).to_be_bytes()
    }

    pub fn from_bytes(bytes: [u8; 16]) -> Interval {
        let all = u128::from_be_bytes(bytes);
        Interval { months: all as i32, days: (all >> 32) as i32, micros: (all >> 64) as i64 }
    }
}

impl Value {
    pub fn is_null(&self) -> bool {
        matches!(self, Value::Null)
    }
}
