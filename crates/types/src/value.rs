//! One SQL value. Its column's [`Type`](crate::Type) says how it is bounded and printed.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value {
    Null,
    Bool(bool),
    /// smallint, int and bigint.
    Int(i64),
    /// float8, and real widened without loss.
    Float(f64),
    Numeric(Numeric),
    /// text, varchar, char (padded), json and jsonb.
    Text(String),
    Bytes(Vec<u8>),
    /// Days since 1970.
    Date(i32),
    /// timestamp and timestamptz: microseconds since 1970, in UTC for the latter.
    Timestamp(i64),
    Uuid([u8; 16]),
}

/// The number `digits / 10^scale`. The infinities and NaN have digits that no number has, chosen so that they sort
/// as in PostgreSQL, where NaN is the greatest and equals itself. So only arithmetic need know of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numeric {
    pub digits: i128,
    pub scale: u8,
}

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

impl Value {
    pub fn is_null(&self) -> bool {
        matches!(self, Value::Null)
    }
}
