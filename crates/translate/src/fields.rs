//! From the source's values straight to the fields of a row, with no [`Value`](freshet_types::Value)
//! between them. The WAL, copies and `pgoutput` all come this way.
//!
//! Invariant: a field is just what the general parser of that form would give. Whatever is rare,
//! needs memory of its own or may be bad is left to that parser, which also words the error.

use freshet_pgwal::value::{read_scalar, read_sent_scalar};
use freshet_types::Type;
use freshet_types::row::Field;

use crate::pgoutput::Datum;

/// The field for a value of this type, unless it needs the general parser.
#[inline(always)]
pub(crate) fn direct<'a>(datum: Datum<'a>, ty: &Type) -> Option<Field<'a>> {
    match datum {
        Datum::Stored(bytes) => read_scalar(bytes, ty),
        Datum::Binary(bytes) => read_sent_scalar(bytes, ty),
        Datum::Text(text) if ty.is_stored_as_text() => {
            (is_ascii(text) || str::from_utf8(text).is_ok()).then_some(Field::Text(text))
        }
        Datum::Text(text) => printed_integer(text, ty).map(Field::Int),
        Datum::Null | Datum::Unchanged => None,
    }
}

/// Looks at a word at a time, and the last word overlaps the one before. The library's own takes up to 31 bytes singly.
#[inline(always)]
fn is_ascii(text: &[u8]) -> bool {
    let Some(last) = text.last_chunk() else { return text.iter().all(u8::is_ascii) };
    let bits = text.as_chunks().0.iter().fold(u64::from_ne_bytes(*last), |bits, word| bits | u64::from_ne_bytes(*word));
    bits & 0x8080_8080_8080_8080 == 0
}

fn printed_integer(text: &[u8], ty: &Type) -> Option<i64> {
    let text = || str::from_utf8(text).ok();
    match ty {
        Type::Int2 => text()?.parse::<i16>().ok().map(i64::from),
        Type::Int4 => text()?.parse::<i32>().ok().map(i64::from),
        Type::Int8 => text()?.parse().ok(),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use freshet_types::{Value, key};
    use freshet_value::format::{parse_binary, parse_printed, write_text};
    use freshet_value::locale::Locale;
    use rand::prelude::*;

    use super::*;

    const CASES: usize = 20_000;

    /// Returns whether the datum has gone the direct way. If so, it must give the bytes of `general`.
    fn check(datum: Datum, ty: Type, general: Option<&Value>) -> bool {
        let bytes = |field: Field| {
            let (mut row, mut key) = (Vec::new(), Vec::new());
            field.encode(&mut row);
            key::encode(field, ty, &mut key);
            (row, key)
        };
        let found = direct(datum, &ty).map(bytes);
        assert!(found.is_none() || found == general.map(|value| bytes(value.into())), "{datum:?} as {ty:?}");
        found.is_some()
    }

    /// Checks one value in all three forms, and counts those that have gone the direct way.
    fn check_forms(stored: &[u8], sent: &[u8], ty: Type, counts: &mut [usize; 3]) {
        let general = parse_binary(sent, ty).ok();
        counts[1] += usize::from(check(Datum::Binary(sent), ty, general.as_ref()));
        let general = general.map(|value| match value {
            Value::Float(float) if float.is_nan() => Value::Float(f64::NAN),
            other => other,
        });
        counts[0] += usize::from(check(Datum::Stored(stored), ty, general.as_ref()));
        if let Some(value) = general {
            let mut text = Vec::new();
            write_text(&value, ty, &mut text, Locale::c());
            let parsed = parse_printed(str::from_utf8(&text).unwrap(), ty).ok();
            counts[2] += usize::from(check(Datum::Text(&text), ty, parsed.as_ref()));
        }
    }

    #[test]
    fn values_of_a_fixed_size_have_the_bytes_that_their_parsers_give() {
        use Type::*;
        let mut random = StdRng::seed_from_u64(1);
        let types = [Bool, Int2, Int4, Int8, Float4, Float8, Date, Time, Timestamp, TimestampTz, Uuid, Bytea];
        for (ty, size) in types.into_iter().zip([1, 2, 4, 8, 4, 8, 4, 8, 8, 8, 16, 5]) {
            let mut counts = [0; 3];
            for _ in 0..CASES {
                // Every magnitude is as likely, and so are the ends of each type's range.
                let number = match random.random_range(0..8) {
                    0 => (1_i128 << random.random_range(0..65)) + random.random_range(-2..2),
                    _ => random.random::<i128>() >> random.random_range(128 - 8 * size..128),
                };
                let stored = &number.to_le_bytes()[..size - usize::from(random.random_ratio(1, 50))];
                let sent =
                    if matches!(ty, Uuid | Bytea) { stored.to_vec() } else { stored.iter().rev().copied().collect() };
                check_forms(stored, &sent, ty, &mut counts);
            }
            let ways = [true, !matches!(ty, Float4 | Float8), matches!(ty, Int2 | Int4 | Int8)];
            assert_eq!(counts.map(|count| count > CASES / 8), ways, "{ty:?}: {counts:?}");
        }
    }

    #[test]
    fn stored_numerics_have_the_bytes_that_their_parser_gives() {
        let (mut random, mut counts) = (StdRng::seed_from_u64(2), [0; 3]);
        for _ in 0..10 * CASES {
            let (is_negative, scale, weight) =
                (random.random::<bool>(), random.random_range(0..44_u16), random.random_range(-12..12_i16));
            let count = random.random_range(0..7);
            let mut groups = Vec::from_iter((0..count).map(|_| random.random_range(0..10_050_u16)));
            // As in PostgreSQL, no digit lies beyond the scale.
            for (index, group) in (0..).zip(&mut groups) {
                let unit = 10_u32.pow((4 * (index - i32::from(weight)) - i32::from(scale)).clamp(0, 5) as u32);
                *group = (u32::from(*group) / unit * unit) as u16;
            }
            let sign = u16::from(is_negative) << 14;
            let header = match random.random() {
                true => vec![0x8000 | sign >> 1 | scale << 7 | weight as u16 & 0x7f],
                false => vec![sign | scale, weight as u16],
            };
            let stored = Vec::from_iter(header.iter().chain(&groups).flat_map(|word| word.to_le_bytes()));
            let sent = [count, weight as u16, sign, scale].into_iter().chain(groups).flat_map(u16::to_be_bytes);
            check_forms(&stored, &Vec::from_iter(sent), Type::Numeric(None), &mut counts);
        }
        assert!(counts[0] > CASES, "{counts:?}");
    }

    #[test]
    fn text_goes_the_direct_way_only_if_it_is_valid() {
        for (text, ty, is_direct) in [
            (&b"plain  "[..], Type::Char(Some(7)), true),
            ("größe".as_bytes(), Type::Text, true),
            (b"gr\xf6\xdfe", Type::Text, false),
            (b"32768", Type::Int2, false),
            (b"", Type::Int8, false),
        ] {
            let general = str::from_utf8(text).ok().and_then(|text| parse_printed(text, ty).ok());
            assert_eq!(check(Datum::Text(text), ty, general.as_ref()), is_direct);
        }
        for (length, place) in (0..40).flat_map(|length| (0..length).map(move |place| (length, place))) {
            let text = Vec::from_iter((0..length).map(|index| if index == place { 0xff } else { b'a' }));
            assert!(!check(Datum::Text(&text), Type::Text, None));
        }
    }
}
