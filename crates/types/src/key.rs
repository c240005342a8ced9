//! A primary key's bytes. They sort as the values do, and no column's encoding is a prefix of
//! another's, so keys of several columns sort column by column.
//!
//! Keys are never decoded: the row holds the key's columns too.

use crate::{Type, Value};

/// Appends one column of a key. The value must not be NULL, and must already have the column's
/// type: a numeric must have the column's scale.
pub fn encode(value: &Value, ty: Type, out: &mut Vec<u8>) {
    let signed = |out: &mut Vec<u8>, value: i64| out.extend((value as u64 ^ 1 << 63).to_be_bytes());
    match value {
        Value::Null => panic!("a key holds no NULL"),
        Value::Bool(value) => out.push(u8::from(*value)),
        Value::Int(value) | Value::Timestamp(value) => signed(out, *value),
        Value::Date(days) => signed(out, i64::from(*days)),
        Value::Float(value) => {
            // As in PostgreSQL, the two zeros are equal, and so are all NaNs, which sort last.
            let bits = if value.is_nan() { f64::NAN.abs() } else { value + 0.0 }.to_bits();
            out.extend(if bits >> 63 == 1 { !bits } else { bits | 1 << 63 }.to_be_bytes());
        }
        Value::Numeric(number) => out.extend((number.digits as u128 ^ 1 << 127).to_be_bytes()),
        Value::Text(text) if matches!(ty, Type::Char(_)) => terminated(text.trim_end_matches(' ').as_bytes(), out),
        Value::Text(text) => terminated(text.as_bytes(), out),
        Value::Bytes(bytes) => terminated(bytes, out),
        Value::Uuid(uuid) => out.extend(uuid),
    }
}

fn terminated(bytes: &[u8], out: &mut Vec<u8>) {
    for &byte in bytes {
        out.push(byte);
        if byte == 0 {
            out.push(0xff);
        }
    }
    out.extend([0, 1]);
}

/// The least byte string above everything that starts with `prefix`, if there is one.
pub fn successor(prefix: &[u8]) -> Option<Vec<u8>> {
    let last = prefix.iter().rposition(|&byte| byte != 0xff)?;
    let mut next = prefix[..=last].to_vec();
    next[last] += 1;
    Some(next)
}

/// The keys `start <= key < end` of one table. A bound is a whole key, its leading columns, or the
/// [`successor`] of either. The default is the whole table.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyRange {
    pub start: Vec<u8>,
    pub end: Option<Vec<u8>>,
}

impl KeyRange {
    pub fn with_prefix(prefix: Vec<u8>) -> KeyRange {
        KeyRange { end: successor(&prefix), start: prefix }
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        key >= self.start.as_slice() && self.end.as_deref().is_none_or(|end| key < end)
    }

    pub fn is_empty(&self) -> bool {
        self.end.as_ref().is_some_and(|end| *end <= self.start)
    }
}
