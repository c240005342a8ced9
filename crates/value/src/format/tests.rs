use std::net::IpAddr;

use freshet_types::row::Field;
use freshet_types::{Interval, Numeric, Type, Value};
use proptest::prelude::*;

use super::*;
use crate::array::Array;
use crate::network::Network;

const NUMERIC: Type = Type::Numeric(None);

fn text_of(value: &Value, ty: Type) -> String {
    let mut out = Vec::new();
    write_text(value, ty, &mut out, Locale::c());
    String::from_utf8(out).unwrap()
}

fn binary_of(value: &Value, ty: Type) -> Vec<u8> {
    let mut out = Vec::new();
    write_binary(value, ty, &mut out);
    out
}

/// Each input, and how it is printed or the SQLSTATE that refuses it.
#[track_caller]
fn reads(ty: Type, cases: &[(&str, &str)]) {
    for (input, expected) in cases {
        let outcome = parse_text(input, ty, Locale::c())
            .map_or_else(|error| error.state.to_string(), |value| text_of(&value, ty));
        assert_eq!(outcome, *expected, "{input:?} as {ty:?}");
    }
}

#[test]
fn booleans_and_integers() {
    reads(Type::Bool, &[(" TRUE ", "t"), ("y", "t"), ("of", "f"), ("0", "f"), ("o", "22P02"), ("", "22P02")]);
    reads(Type::Int2, &[(" +7 ", "7"), ("-32768", "-32768"), ("32768", "22003"), ("1.0", "22P02"), ("", "22P02")]);
    reads(Type::Int8, &[("9223372036854775808", "22003")]);
}

#[test]
fn floats_change_to_an_exponent_where_postgresql_does() {
    reads(Type::Float8, &[("1e14", "100000000000000"), ("1e15", "1e+15"), (".0001", "0.0001"), (".00001", "1e-05")]);
    reads(
        Type::Float8,
        &[("-0", "-0"), ("nan", "NaN"), ("-inf", "-Infinity"), ("1e999", "22003"), ("1e-999", "22003")],
    );
    reads(Type::Float4, &[("0.1", "0.1"), ("123456", "123456"), ("1234567", "1.234567e+06"), ("1e39", "22003")]);
}

#[test]
fn floats_avoid_digits_that_are_halfway_and_break_ties_to_even() {
    reads(Type::Float8, &[("1e23", "9.999999999999999e+22"), ("1e22", "1e+22")]);
    reads(Type::Float4, &[("4.15e9", "4.1500001e+09"), ("262144.125", "262144.12")]);
}

#[test]
fn numerics_keep_their_scale_and_never_lose_a_digit_in_silence() {
    reads(NUMERIC, &[("1.50", "1.50"), ("-.05", "-0.05"), ("1.5e3", "1500"), ("15e-3", "0.015"), ("-0.0", "0.0")]);
    reads(NUMERIC, &[("1e131072", "22003"), ("1e-16384", "22003"), (".", "22P02"), ("1e", "22P02")]);
    reads(NUMERIC, &[("nan", "NaN"), ("+inf", "Infinity"), ("-INFINITY", "-Infinity"), ("-NaN", "22P02")]);
    let third = format!("0.{}", "3".repeat(50));
    reads(NUMERIC, &[(&third, &third), ("-1e38", &format!("-1{:038}", 0)), ("1e-39", &format!("0.{:039}", 1))]);
    let number = parse_text("-12345.6", NUMERIC, Locale::c()).unwrap();
    assert_eq!(binary_of(&number, NUMERIC), [0, 3, 0, 1, 0x40, 0, 0, 1, 0, 1, 0x09, 0x29, 0x17, 0x70]);
}

#[test]
fn dates_and_timestamps() {
    reads(Type::Date, &[("2024-2-29", "2024-02-29"), ("20240229", "2024-02-29"), ("0044-03-15 BC", "0044-03-15 BC")]);
    reads(Type::Date, &[("2023-02-29", "22008"), ("0000-01-01", "22008"), ("soon", "22007"), ("today", "0A000")]);
    reads(Type::Date, &[("5874897-12-31", "5874897-12-31"), ("5874898-01-01", "22008"), ("4714-11-23 BC", "22008")]);
    reads(Type::Timestamp, &[("2027-01-04T10:20:30.50+02", "2027-01-04 10:20:30.5"), ("2027-01-04 25:00", "22008")]);
    reads(Type::Timestamp, &[("1969-12-31 23:59:59.9999996", "1970-01-01 00:00:00")]);
    reads(Type::TimestampTz, &[("2027-01-01 01:00 +05:30", "2026-12-31 19:30:00+00"), ("2027-01-01 Mars", "22007")]);
    reads(Type::TimestampTz, &[(" Infinity", "infinity"), ("-infinity", "-infinity")]);
    assert_eq!(
        binary_of(&parse_text("infinity", Type::Date, Locale::c()).unwrap(), Type::Date),
        i32::MAX.to_be_bytes()
    );
    assert_eq!(binary_of(&parse_text("2000-01-02", Type::Date, Locale::c()).unwrap(), Type::Date), [0, 0, 0, 1]);
}

#[test]
fn bytes_uuids_and_json() {
    reads(Type::Bytea, &[(r"\xDE ad", r"\xdead"), (r"a\\\001", r"\x615c01"), (r"\xd", "22023"), (r"\9", "22P02")]);
    let uuid = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";
    reads(Type::Uuid, &[(uuid, uuid), ("{A0EEBC999C0B4EF8BB6D6BB9BD380A11}", uuid), (&uuid[1..], "22P02")]);
    reads(Type::Json, &[(r#"{"a": [1e999]}"#, r#"{"a": [1e999]}"#), ("{a}", "22P02"), ("1 2", "22P02")]);
    assert_eq!(binary_of(&Value::Text("1".into()), Type::Jsonb), b"\x011");
    assert_eq!(parse_binary(b"a\0", Type::Text).unwrap_err().state.code(), "22021");
}

fn typed_values() -> impl Strategy<Value = (Type, Value)> {
    let numeric = (any::<i128>(), 0..=38u32, 0..=38u8)
        .prop_map(|(digits, width, scale)| Numeric { digits: digits % 10i128.pow(width), scale });
    prop_oneof![
        any::<i32>().prop_map(|value| (Type::Int4, Value::Int(value.into()))),
        any::<f32>().prop_map(|value| (Type::Float4, Value::Float(value.into()))),
        any::<f64>().prop_map(|value| (Type::Float8, Value::Float(value))),
        prop::sample::select(&[Numeric::NAN, Numeric::INFINITY, Numeric::NEG_INFINITY][..])
            .prop_map(|value| (NUMERIC, Value::Numeric(value))),
        numeric.prop_map(|value| (NUMERIC, Value::Numeric(value))),
        "-?[0-9]{1,60}(\\.[0-9]{1,60})?".prop_map(|text| (NUMERIC, parse_text(&text, NUMERIC, Locale::c()).unwrap())),
        (0..=MICROS_PER_DAY).prop_map(|micros| (Type::Time, Value::Int(micros))),
        any::<[u8; 16]>().prop_map(|bytes| (Type::Interval, Value::Interval(Interval::from_bytes(bytes)))),
        (any::<IpAddr>(), 0..=32u8).prop_map(|(address, bits)| (Type::Inet, Network { address, bits }.to_value())),
        prop::collection::vec(prop::option::of("[ \t\"\\\\{},a]{0,4}|null"), 0..4).prop_map(|texts| {
            let elements =
                texts.iter().map(|text| text.as_ref().map_or(Field::Null, |text| Field::Text(text.as_bytes())));
            (Type::array_of(Type::Text), Array::list(elements.collect()).to_value().unwrap())
        }),
        any::<Vec<u8>>().prop_map(|value| (Type::Bytea, Value::Bytes(value))),
        prop::sample::select(&[i32::MIN, i32::MAX][..]).prop_map(|days| (Type::Date, Value::Date(days))),
        prop::sample::select(&[i64::MIN, i64::MAX][..]).prop_map(|micros| (Type::Timestamp, Value::Timestamp(micros))),
        (-2_440_588..3_000_000).prop_map(|days| (Type::Date, Value::Date(days))),
        (-(1i64 << 57)..1 << 58).prop_map(|micros| (Type::TimestampTz, Value::Timestamp(micros))),
        any::<[u8; 16]>().prop_map(|value| (Type::Uuid, Value::Uuid(value))),
    ]
}

proptest! {
    #[test]
    fn both_forms_read_back((ty, value) in typed_values()) {
        prop_assert_eq!(&parse_text(&text_of(&value, ty), ty, Locale::c()).unwrap(), &value);
        prop_assert_eq!(&parse_binary(&binary_of(&value, ty), ty).unwrap(), &value);
    }

    #[test]
    fn no_input_panics((ty, _) in typed_values(), text in "[-+0-9.:eT\\\\x é{}\\[\\],=\"/PDdy]{0,30}", bytes: Vec<u8>) {
        let _ = (parse_text(&text, ty, Locale::c()), parse_binary(&bytes, ty));
    }
}
