//! Decimals as text, and in PostgreSQL's binary form: groups of four digits around the point.

use freshet_types::{Numeric, SqlError, SqlResult, SqlState, Type};

use super::{invalid_binary, invalid_text};

const NUMERIC: Type = Type::Numeric(None);
const DIGITS_MAX: i64 = Numeric::PRECISION_MAX as i64;
const POSITIVE: u16 = 0;
const NEGATIVE: u16 = 0x4000;
/// Each with its name, and the sign that stands for it in the binary form.
const SPECIALS: [(Numeric, &str, u16); 3] = [
    (Numeric::NAN, "NaN", 0xc000),
    (Numeric::INFINITY, "Infinity", 0xd000),
    (Numeric::NEG_INFINITY, "-Infinity", 0xf000),
];

/// Precision and scale, if the type has them.
type Declared = Option<(u8, u8)>;

pub fn parse(text: &str, declared: Declared) -> SqlResult<Numeric> {
    let number = text.trim_ascii();
    let unsigned = number.strip_prefix(['+', '-']).unwrap_or(number);
    if number.eq_ignore_ascii_case("nan") {
        return Ok(Numeric::NAN);
    }
    if ["inf", "infinity"].iter().any(|word| unsigned.eq_ignore_ascii_case(word)) {
        return Ok(if number.starts_with('-') { Numeric::NEG_INFINITY } else { Numeric::INFINITY });
    }
    let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits: Vec<u8> = whole.bytes().chain(fraction.bytes()).collect();
    let well_formed = !digits.is_empty() && digits.iter().all(u8::is_ascii_digit);
    let exponent = exponent.parse::<i32>().ok().filter(|_| well_formed).ok_or_else(|| invalid_text(text, NUMERIC))?;
    let scale = fraction.len() as i64 - i64::from(exponent);
    assemble(number.starts_with('-'), &digits, -scale, scale.max(0), declared)
}

pub fn parse_binary(bytes: &[u8], declared: Declared) -> SqlResult<Numeric> {
    let (words, odd) = bytes.as_chunks::<2>();
    let words: Vec<u16> = words.iter().copied().map(u16::from_be_bytes).collect();
    let (&[count, weight, sign, scale], groups) = words.split_first_chunk().ok_or_else(|| invalid_binary(NUMERIC))?;
    if let Some(&(special, ..)) = SPECIALS.iter().find(|special| special.2 == sign) {
        return Ok(special);
    }
    let whole = odd.is_empty() && groups.len() == usize::from(count);
    if !whole || !matches!(sign, POSITIVE | NEGATIVE) || groups.iter().any(|&group| group > 9999) {
        return Err(invalid_binary(NUMERIC));
    }
    let digits = groups.iter().flat_map(|group| [1000, 100, 10, 1].map(|unit| b'0' + (group / unit % 10) as u8));
    let exponent = 4 * (i64::from(weight as i16) + 1 - i64::from(count));
    assemble(sign == NEGATIVE, &digits.collect::<Vec<u8>>(), exponent, scale.into(), declared)
}

/// The number `digits * 10^exponent`, with `scale` places if there is room for them. Places that do
/// not fit are dropped only if they are zeros, or if rounding to the declared scale will not miss them.
fn assemble(negative: bool, digits: &[u8], exponent: i64, scale: i64, declared: Declared) -> SqlResult<Numeric> {
    let digits = &digits[digits.iter().take_while(|&&digit| digit == b'0').count()..];
    let whole_digits = if digits.is_empty() { 0 } else { digits.len() as i64 + exponent };
    let kept_scale = scale.min(DIGITS_MAX - whole_digits.max(0));
    let kept = (whole_digits + kept_scale).max(0) as usize;
    let exact = kept_scale == scale || digits.iter().skip(kept).all(|&digit| digit == b'0');
    if kept_scale < 0 || !(exact || declared.is_some_and(|(_, scale)| i64::from(scale) < kept_scale)) {
        return Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format")
            .with_detail(format!("A numeric holds at most {DIGITS_MAX} digits.")));
    }
    let padded = digits.iter().chain(std::iter::repeat(&b'0')).take(kept);
    let magnitude = padded.fold(0i128, |sum, digit| sum * 10 + i128::from(digit - b'0'));
    Ok(Numeric { digits: if negative { -magnitude } else { magnitude }, scale: kept_scale as u8 })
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

pub fn write_binary(number: Numeric, out: &mut Vec<u8>) {
    if let Some(&(.., sign)) = SPECIALS.iter().find(|special| special.0 == number) {
        return out.extend([0, 0, sign, 0].map(u16::to_be_bytes).as_flattened());
    }
    let fraction_groups = number.scale.div_ceil(4);
    // The last group is filled up with zeros, so it takes only part of its digits from the number.
    let mut padding = 10u128.pow(u32::from(fraction_groups) * 4 - u32::from(number.scale));
    let (mut rest, mut groups) = (number.digits.unsigned_abs(), Vec::new());
    while rest > 0 {
        let taken = 10_000 / padding;
        groups.push((rest % taken * padding) as u16);
        (rest, padding) = (rest / taken, 1);
    }
    let weight = if groups.is_empty() { 0 } else { groups.len() as i16 - i16::from(fraction_groups) - 1 };
    let groups = &groups[groups.iter().take_while(|&&group| group == 0).count()..];
    let sign = if number.digits < 0 { NEGATIVE } else { POSITIVE };
    let header = [groups.len() as u16, weight as u16, sign, number.scale.into()];
    out.extend(header.iter().chain(groups.iter().rev()).flat_map(|word| word.to_be_bytes()));
}
