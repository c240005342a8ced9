//! Decimals as text, and in PostgreSQL's binary form: groups of four digits around the point.

use freshet_types::row::Field;
use freshet_types::{Numeric, SqlResult, Value};
use smallvec::SmallVec;

use super::{invalid_binary, invalid_text};
use crate::numeric::{NUMERIC, from_digits};

const POSITIVE: u16 = 0;
const NEGATIVE: u16 = 0x4000;
/// Each with its name, and the sign that stands for it in the binary form.
const SPECIALS: [(Numeric, &str, u16); 3] = [
    (Numeric::NAN, "NaN", 0xc000),
    (Numeric::INFINITY, "Infinity", 0xd000),
    (Numeric::NEG_INFINITY, "-Infinity", 0xf000),
];

/// It means nothing, but is what PostgreSQL sends.
const INFINITY_SCALE: u16 = 32;

type Digits = SmallVec<[u8; 64]>;

pub fn parse(text: &str) -> SqlResult<Value> {
    let number = text.trim_ascii();
    let (is_negative, unsigned) = (number.starts_with('-'), number.strip_prefix(['+', '-']).unwrap_or(number));
    if number.eq_ignore_ascii_case("nan") {
        return Ok(Value::Numeric(Numeric::NAN));
    }
    if ["inf", "infinity"].iter().any(|word| unsigned.eq_ignore_ascii_case(word)) {
        return Ok(Value::Numeric(if is_negative { Numeric::NEG_INFINITY } else { Numeric::INFINITY }));
    }
    let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits: Digits = whole.bytes().chain(fraction.bytes()).collect();
    let well_formed = !digits.is_empty() && digits.iter().all(u8::is_ascii_digit);
    let exponent = exponent.parse::<i32>().ok().filter(|_| well_formed).ok_or_else(|| invalid_text(text, NUMERIC))?;
    let scale = fraction.len() as i64 - i64::from(exponent);
    from_digits(is_negative, &digits, -scale, scale.max(0))
}

pub fn parse_binary(bytes: &[u8]) -> SqlResult<Value> {
    let (words, odd) = bytes.as_chunks::<2>();
    let words: Vec<u16> = words.iter().copied().map(u16::from_be_bytes).collect();
    let (&[count, weight, sign, scale], groups) = words.split_first_chunk().ok_or_else(|| invalid_binary(NUMERIC))?;
    if let Some(&(special, ..)) = SPECIALS.iter().find(|special| special.2 == sign) {
        return Ok(Value::Numeric(special));
    }
    let whole = odd.is_empty() && groups.len() == usize::from(count);
    if !whole || !matches!(sign, POSITIVE | NEGATIVE) || groups.iter().any(|&group| group > 9999) {
        return Err(invalid_binary(NUMERIC));
    }
    let digits = groups.iter().flat_map(|group| [1000, 100, 10, 1].map(|unit| b'0' + (group / unit % 10) as u8));
    let exponent = 4 * (i64::from(weight as i16) + 1 - i64::from(count));
    from_digits(sign == NEGATIVE, &digits.collect::<Digits>(), exponent, scale.into())
}

pub fn write(number: Numeric, out: &mut Vec<u8>) {
    if let Some((_, name, _)) = SPECIALS.iter().find(|special| special.0 == number) {
        return out.extend(name.bytes());
    }
    let (mut buffer, scale) = (itoa::Buffer::new(), usize::from(number.scale));
    let digits = buffer.format(number.digits.unsigned_abs()).as_bytes();
    out.extend((number.digits < 0).then_some(b'-'));
    out.extend(std::iter::repeat_n(b'0', (scale + 1).saturating_sub(digits.len())));
    out.extend_from_slice(digits);
    if scale > 0 {
        out.insert(out.len() - scale, b'.');
    }
}

pub fn write_binary(number: Field<'_>, out: &mut Vec<u8>) {
    let mut buffer = itoa::Buffer::new();
    let text = match number {
        Field::Numeric(number) if let Some(&(.., sign)) = SPECIALS.iter().find(|special| special.0 == number) => {
            let scale = if number == Numeric::NAN { 0 } else { INFINITY_SCALE };
            return out.extend([0, 0, sign, scale].map(u16::to_be_bytes).as_flattened());
        }
        Field::Numeric(number) => buffer.format(number.digits).as_bytes(),
        Field::BigNumeric(text) => text,
        _ => panic!("{number:?} is no numeric"),
    };
    let scale = crate::numeric::scale(number) as usize;
    let mut digits: Digits =
        text.iter().copied().filter(u8::is_ascii_digit).skip_while(|&digit| digit == b'0').collect();
    digits.extend(std::iter::repeat_n(b'0', scale.next_multiple_of(4) - scale));
    let group = |digits: &[u8]| digits.iter().fold(0, |group, digit| group * 10 + u16::from(digit - b'0'));
    let mut groups: SmallVec<[u16; 16]> = digits.rchunks(4).rev().map(group).collect();
    let weight = groups.len() as i32 - scale.div_ceil(4) as i32 - 1;
    groups.truncate(groups.iter().rposition(|&group| group != 0).map_or(0, |last| last + 1));
    let sign = if text.starts_with(b"-") { NEGATIVE } else { POSITIVE };
    let header = [groups.len() as u16, if groups.is_empty() { 0 } else { weight as u16 }, sign, scale as u16];
    out.extend(header.iter().chain(&groups).flat_map(|word| word.to_be_bytes()));
}
