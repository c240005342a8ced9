//! A primary key's bytes. No column's encoding is a prefix of another's, so keys of several columns sort column by
//! column. [`Type::key_is_exact`] and [`Type::key_is_ordered`] say for which types they compare as the values do.
//! A key of any other type only tells rows apart.
//!
//! A row holds its key's columns too, so only a delete's key needs to be [decoded](decode).

use crate::row::Field;
use crate::wire::Cursor;
use crate::{Interval, Malformed, Numeric, Type, Value};

const BAD_KEY: Malformed = Malformed("a key does not decode");

/// Appends one column of a key. The value must not be NULL.
#[inline]
pub fn encode<'a>(value: impl Into<Field<'a>>, ty: Type, out: &mut Vec<u8>) {
    let signed = |out: &mut Vec<u8>, value: i64| out.extend((value as u64 ^ 1 << 63).to_be_bytes());
    match value.into() {
        Field::Null => panic!("a key holds no NULL"),
        Field::Bool(value) => out.push(u8::from(value)),
        Field::Int(value) | Field::Timestamp(value) => signed(out, value),
        Field::Date(days) => signed(out, i64::from(days)),
        Field::Float(value) => {
            // As in PostgreSQL, the two zeros are equal, and so are all NaNs, which sort last.
            let bits = if value.is_nan() { f64::NAN.abs() } else { value + 0.0 }.to_bits();
            out.extend(if bits >> 63 == 1 { !bits } else { bits | 1 << 63 }.to_be_bytes());
        }
        Field::Numeric(number) => numeric(number, out),
        Field::BigNumeric(text) => {
            let scale = text.iter().rev().position(|&byte| byte == b'.').unwrap_or(0);
            let digits: Vec<u8> = text.iter().copied().filter(u8::is_ascii_digit).collect();
            decimal_digits(text.starts_with(b"-"), &digits, scale, out);
        }
        Field::Text(text) if matches!(ty, Type::Char(_)) => {
            terminated(&text[..text.iter().rposition(|&byte| byte != b' ').map_or(0, |last| last + 1)], out);
        }
        Field::Text(bytes) | Field::Bytes(bytes) => terminated(bytes, out),
        Field::Uuid(uuid) => out.extend(uuid),
        Field::Interval(interval) => out.extend((interval.span() ^ i128::MIN).to_be_bytes()),
    }
}

/// Reads one column of a key. The value *equals* the one that was encoded, and so finds the same row, but it may print
/// otherwise: `1.50` comes back as `1.5`, `-0` as `0`, `24 hours` as `1 day`, and a `char` without its padding.
pub fn decode(key: &mut Cursor, ty: Type) -> Result<Value, Malformed> {
    let signed = |key: &mut Cursor| key.array().map(|bytes| (u64::from_be_bytes(bytes) ^ 1 << 63) as i64);
    Ok(match ty {
        Type::Bool => Value::Bool(key.byte()? != 0),
        Type::Int2 | Type::Int4 | Type::Int8 | Type::Time | Type::Enum(_) | Type::Oid(_) => Value::Int(signed(key)?),
        Type::Timestamp | Type::TimestampTz => Value::Timestamp(signed(key)?),
        Type::Date => Value::Date(signed(key)?.try_into().map_err(|_| BAD_KEY)?),
        Type::Float4 | Type::Float8 => {
            let bits = u64::from_be_bytes(key.array()?);
            Value::Float(f64::from_bits(if bits >> 63 == 1 { bits ^ 1 << 63 } else { !bits }))
        }
        Type::Numeric(_) => decode_numeric(key)?,
        Type::Text
        | Type::Varchar(_)
        | Type::Char(_)
        | Type::Json
        | Type::Jsonb
        | Type::Citext(_)
        | Type::Opaque(_) => Value::Text(String::from_utf8(decode_terminated(key)?).map_err(|_| BAD_KEY)?),
        Type::Bytea | Type::Inet | Type::Cidr | Type::Array(_) => Value::Bytes(decode_terminated(key)?),
        Type::Uuid => Value::Uuid(key.array()?),
        Type::Interval => {
            Value::Interval(Interval::from_span(i128::from_be_bytes(key.array()?) ^ i128::MIN).ok_or(BAD_KEY)?)
        }
    })
}

// A numeric begins with four bytes: one of these, or its sign and the place of its first digit.
const NEG_INFINITY: u32 = 0;
const ZERO: u32 = 0x8000_0000;
const POSITIVE: u32 = 0xc000_0000;
const INFINITY: u32 = u32::MAX - 1;
const NAN: u32 = u32::MAX;

/// The significant digits follow, this many to a word. So `1.5` and `1.50` have one key, and nearly all keys one word.
const WORD_DIGITS: u32 = 18;

#[inline]
fn numeric(number: Numeric, out: &mut Vec<u8>) {
    let (is_negative, magnitude) = (number.digits < 0, number.digits.unsigned_abs());
    if (1..10_u128.pow(WORD_DIGITS)).contains(&magnitude) {
        let count = (magnitude as u64).ilog10() + 1;
        let word = magnitude as u64 * 10_u64.pow(WORD_DIGITS - count);
        return decimal_words(is_negative, count as i32 - i32::from(number.scale), &[word], out);
    }
    match number {
        Numeric::NEG_INFINITY => out.extend(NEG_INFINITY.to_be_bytes()),
        Numeric::INFINITY => out.extend(INFINITY.to_be_bytes()),
        Numeric::NAN => out.extend(NAN.to_be_bytes()),
        Numeric { digits: 0, .. } => out.extend(ZERO.to_be_bytes()),
        _ => decimal_digits(is_negative, magnitude.to_string().as_bytes(), number.scale.into(), out),
    }
}

fn decimal_digits(is_negative: bool, digits: &[u8], scale: usize, out: &mut Vec<u8>) {
    let is_significant = |digit: &u8| *digit != b'0';
    let Some((first, last)) = digits.iter().position(is_significant).zip(digits.iter().rposition(is_significant))
    else {
        return out.extend(ZERO.to_be_bytes());
    };
    let word = |digits: &[u8]| {
        let value = digits.iter().fold(0, |value, digit| value * 10 + u64::from(digit - b'0'));
        value * 10_u64.pow(WORD_DIGITS - digits.len() as u32)
    };
    let words: Vec<_> = digits[first..=last].chunks(WORD_DIGITS as usize).map(word).collect();
    decimal_words(is_negative, (digits.len() - first) as i32 - scale as i32, &words, out);
}

/// A word's lowest bit says whether another follows. A negative number has every bit inverted.
#[inline]
fn decimal_words(is_negative: bool, exponent: i32, words: &[u64], out: &mut Vec<u8>) {
    let inverted = if is_negative { u64::MAX } else { 0 };
    out.extend((POSITIVE.wrapping_add_signed(exponent) ^ inverted as u32).to_be_bytes());
    for (index, word) in words.iter().enumerate() {
        out.extend(((word << 1 | u64::from(index + 1 < words.len())) ^ inverted).to_be_bytes());
    }
}

fn decode_numeric(key: &mut Cursor) -> Result<Value, Malformed> {
    /// PostgreSQL allows so many digits before the point, and fewer after it.
    const EXPONENT_MAX: u32 = 131_072;
    let head = match u32::from_be_bytes(key.array()?) {
        NEG_INFINITY => return Ok(Value::Numeric(Numeric::NEG_INFINITY)),
        ZERO => return Ok(Value::Numeric(Numeric { digits: 0, scale: 0 })),
        INFINITY => return Ok(Value::Numeric(Numeric::INFINITY)),
        NAN => return Ok(Value::Numeric(Numeric::NAN)),
        head => head,
    };
    let (sign, inverted) = if head < ZERO { ("-", u64::MAX) } else { ("", 0) };
    let exponent = (head ^ inverted as u32).wrapping_sub(POSITIVE) as i32;
    if exponent.unsigned_abs() > EXPONENT_MAX {
        return Err(BAD_KEY);
    }
    let (mut words, mut has_more) = (String::new(), true);
    while has_more {
        let word = u64::from_be_bytes(key.array()?) ^ inverted;
        words += &format!("{:01$}", word >> 1, WORD_DIGITS as usize);
        has_more = word & 1 == 1;
    }

    // The number is 0.significant times ten to the exponent.
    let (significant, whole_digits) = (words.trim_end_matches('0'), exponent.max(0) as usize);
    let digits = "0".repeat(-exponent.min(0) as usize)
        + significant
        + &"0".repeat(whole_digits.saturating_sub(significant.len()));
    let (whole, fraction) = digits.split_at(whole_digits);
    if digits.len() <= Numeric::PRECISION_MAX.into() {
        let digits = format!("{sign}{digits}").parse().map_err(|_| BAD_KEY)?;
        return Ok(Value::Numeric(Numeric { digits, scale: fraction.len() as u8 }));
    }
    let (whole, point) = (if whole.is_empty() { "0" } else { whole }, if fraction.is_empty() { "" } else { "." });
    Ok(Value::BigNumeric(format!("{sign}{whole}{point}{fraction}")))
}

fn decode_terminated(key: &mut Cursor) -> Result<Vec<u8>, Malformed> {
    let mut bytes = Vec::new();
    loop {
        match key.byte()? {
            0 => match key.byte()? {
                1 => return Ok(bytes),
                0xff => bytes.push(0),
                _ => return Err(BAD_KEY),
            },
            byte => bytes.push(byte),
        }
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
