//! A primary key's bytes. No column's encoding is a prefix of another's, so keys of several columns sort column by
//! column. [`Type::key_is_exact`] and [`Type::key_is_ordered`] say for which types they compare as the values do.
//! A key of any other type only tells rows apart.
//!
//! Keys are never decoded: the row holds the key's columns too.

use crate::row::Field;
use crate::{Numeric, Type};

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
