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

/// The number `digits / 10^scale`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numeric {
    pub digits: i128,
    pub scale: u8,
}

impl Numeric {
    pub const PRECISION_MAX: u8 = 38;
}

impl Value {
    pub fn is_null(&self) -> bool {
        matches!(self, Value::Null)
    }
}
