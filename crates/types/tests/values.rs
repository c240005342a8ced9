//! Values survive their encodings, and keys sort as values do.

use std::cmp::Ordering;

use freshet_types::wire::{Cursor, put_signed, put_varint};
use freshet_types::{Column, Interval, KeyRange, Lsn, Numeric, Table, TableId, Type, Value, key, row};
use proptest::collection::vec;
use proptest::prelude::*;

/// Few distinct bytes, so that strings often share a prefix or meet the terminator's bytes.
fn awkward_bytes() -> impl Strategy<Value = Vec<u8>> {
    vec(prop::sample::select(&[0, 1, 2, 0xfe, 0xff][..]), 0..5)
}

fn values_of(ty: Type) -> BoxedStrategy<Value> {
    let integers = || prop_oneof![any::<i64>(), -2..2i64, Just(i64::MIN), Just(i64::MAX)];
    match ty {
        Type::Bool => any::<bool>().prop_map(Value::Bool).boxed(),
        Type::Int8 => integers().prop_map(Value::Int).boxed(),
        Type::Timestamp => integers().prop_map(Value::Timestamp).boxed(),
        Type::Date => any::<i32>().prop_map(Value::Date).boxed(),
        Type::Float8 => {
            let special = prop::sample::select(&[0.0, -0.0, f64::NAN, -f64::NAN, f64::INFINITY, f64::NEG_INFINITY][..]);
            prop_oneof![any::<f64>(), special].prop_map(Value::Float).boxed()
        }
        Type::Numeric(_) => {
            let digits = prop_oneof![
                Numeric::NEG_INFINITY.digits + 1..Numeric::INFINITY.digits,
                integers().prop_map(i128::from)
            ];
            digits.prop_map(|digits| Value::Numeric(Numeric { digits, scale: 2 })).boxed()
        }
        Type::Bytea => awkward_bytes().prop_map(Value::Bytes).boxed(),
        Type::Uuid => any::<[u8; 16]>().prop_map(Value::Uuid).boxed(),
        _ => "[\x00\x01 aé]{0,4}".prop_map(Value::Text).boxed(),
    }
}

fn types() -> impl Strategy<Value = Type> {
    use Type::*;
    prop::sample::select(vec![Bool, Int8, Timestamp, Date, Float8, Numeric(None), Bytea, Uuid, Text, Char(None)])
}

fn two_values() -> impl Strategy<Value = (Type, Value, Value)> {
    types().prop_flat_map(|ty| (Just(ty), values_of(ty), values_of(ty)))
}

/// As PostgreSQL orders them.
fn order((ty, a, b): &(Type, Value, Value)) -> Ordering {
    match (a, b) {
        (Value::Bool(a), Value::Bool(b)) => a.cmp(b),
        (Value::Int(a), Value::Int(b)) | (Value::Timestamp(a), Value::Timestamp(b)) => a.cmp(b),
        (Value::Date(a), Value::Date(b)) => a.cmp(b),
        (Value::Float(a), Value::Float(b)) => a.partial_cmp(b).unwrap_or(a.is_nan().cmp(&b.is_nan())),
        (Value::Numeric(a), Value::Numeric(b)) => i128::cmp(&{ a.digits }, &{ b.digits }),
        (Value::Bytes(a), Value::Bytes(b)) => a.cmp(b),
        (Value::Uuid(a), Value::Uuid(b)) => a.cmp(b),
        (Value::Text(a), Value::Text(b)) if *ty == Type::Text => a.cmp(b),
        (Value::Text(a), Value::Text(b)) => a.trim_end_matches(' ').cmp(b.trim_end_matches(' ')),
        _ => unreachable!("both values are of one type"),
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn keys_sort_column_by_column_as_their_values_do(columns in vec(two_values(), 1..4)) {
        let (mut left, mut right) = (Vec::new(), Vec::new());
        for (ty, a, b) in &columns {
            key::encode(a, *ty, &mut left);
            key::encode(b, *ty, &mut right);
        }
        prop_assert_eq!(left.cmp(&right), columns.iter().map(order).fold(Ordering::Equal, Ordering::then));
    }

    #[test]
    fn a_key_decodes_to_equal_values(columns in vec(two_values(), 1..4)) {
        let (mut bytes, mut again) = (Vec::new(), Vec::new());
        columns.iter().for_each(|(ty, value, _)| key::encode(value, *ty, &mut bytes));
        let mut cursor = Cursor(&bytes);
        for (ty, value, _) in &columns {
            let decoded = key::decode(&mut cursor, *ty).unwrap();
            prop_assert_eq!(std::mem::discriminant(&decoded), std::mem::discriminant(value));
            key::encode(&decoded, *ty, &mut again);
        }
        prop_assert!(cursor.is_empty());
        prop_assert_eq!(again, bytes);
    }

    #[test]
    fn a_prefix_range_holds_exactly_the_keys_with_that_prefix(prefix in awkward_bytes(), key in awkward_bytes()) {
        prop_assert_eq!(KeyRange::with_prefix(prefix.clone()).contains(&key), key.starts_with(&prefix));
    }

    #[test]
    fn rows_round_trip(values in vec(prop_oneof![1 => Just(Value::Null), 9 => types().prop_flat_map(values_of)], 0..8)) {
        let mut bytes = Vec::new();
        row::encode(&values, &mut bytes);
        // Printed, a NaN equals itself and the two zeros differ.
        prop_assert_eq!(format!("{:?}", row::decode(&bytes).unwrap()), format!("{values:?}"));
    }

    #[test]
    fn numbers_round_trip(unsigned: u64, signed: i64, shift in 0..64) {
        let (unsigned, signed, mut bytes) = (unsigned >> shift, signed >> shift, Vec::new());
        put_varint(&mut bytes, unsigned);
        put_signed(&mut bytes, signed);
        let mut cursor = Cursor(&bytes);
        prop_assert_eq!((cursor.varint(), cursor.signed(), cursor.is_empty()), (Ok(unsigned), Ok(signed), true));
        prop_assert_eq!(Lsn(unsigned).to_string().parse(), Ok(Lsn(unsigned)));
    }

    #[test]
    fn arbitrary_bytes_never_panic(bytes in vec(prop_oneof![0..12u8, any::<u8>()], 0..40), text: String, ty in types()) {
        let _ = (key::decode(&mut Cursor(&bytes), ty), key::decode(&mut Cursor(&bytes), Type::Interval));
        let _ = (row::decode(&bytes), Table::from_catalog_row(&bytes), text.parse::<Lsn>());
    }
}

#[test]
fn a_key_gives_back_the_shortest_of_equal_numerics_and_intervals() {
    let number = |digits, scale| Value::Numeric(Numeric { digits, scale });
    let big = |text: String| Value::BigNumeric(text);
    let interval = |months, days, micros| Value::Interval(Interval { months, days, micros });
    let (zeros, hour) = ("0".repeat(60), 3_600_000_000);
    let changed = [
        (number(150, 2), number(15, 1)),
        (number(0, 9), number(0, 0)),
        (big(format!("-1.5{zeros}")), number(-15, 1)),
        (interval(0, 31, -23 * hour), interval(1, 0, hour)),
    ];
    let kept = [
        number(-1200, 0),
        number(7, 38),
        Value::Numeric(Numeric::NAN),
        Value::Numeric(Numeric::NEG_INFINITY),
        big(format!("-1{zeros}")),
        big(format!("0.{zeros}1")),
        big(format!("1{zeros}.{zeros}1")),
        Value::Interval(Interval::INFINITY),
        Value::Interval(Interval::NEG_INFINITY),
    ];
    for (value, expected) in changed.into_iter().chain(kept.map(|value| (value.clone(), value))) {
        let ty = if matches!(value, Value::Interval(_)) { Type::Interval } else { Type::Numeric(None) };
        let table = Table { columns: vec![Column::new("id", ty)], primary_key: vec![0], ..Table::new(TableId(9), "t") };
        assert_eq!(table.decode_key(&table.key_of(&[value])), Ok(vec![expected]));
    }
}

#[test]
fn a_row_from_before_add_column_reads_the_missing_value() {
    let column = |name: &str, missing| Column {
        name: name.into(),
        ty: Type::Int8,
        not_null: false,
        default: None,
        missing,
        gap: 0,
        is_generated: false,
        computed: None,
        collation: None,
        declared: Default::default(),
        unreadable_type: None,
    };
    let columns = vec![column("id", Value::Null), column("added", Value::Int(7))];
    let table = Table {
        id: TableId(9),
        name: "orders".into(),
        columns,
        primary_key: vec![0],
        children: Vec::new(),
        indexes: Vec::new(),
        partitioning: None,
        view: None,
        excluded_columns: Vec::new(),
        state: Default::default(),
    };
    assert_eq!(Table::from_catalog_row(&table.to_catalog_row()).as_ref(), Ok(&table));

    let mut bytes = Vec::new();
    row::encode(&[Value::Int(1)], &mut bytes);
    assert_eq!(table.decode_row(&bytes), Ok(vec![Value::Int(1), Value::Int(7)]));
    row::encode(&[Value::Int(2), Value::Int(3)], &mut bytes);
    assert_eq!(table.decode_row(&bytes), Ok(vec![Value::Int(1), Value::Int(2)]), "the third column has been dropped");
    let mut table = table;
    table.columns[1].gap = 1;
    assert_eq!(table.decode_row(&bytes), Ok(vec![Value::Int(1), Value::Int(3)]), "the second has");
    table.columns[1].gap = 2;
    assert_eq!(table.decode_row(&bytes), Ok(vec![Value::Int(1), Value::Int(7)]), "both have, and another been added");
}

#[test]
fn a_type_that_nests_arrays_without_end_is_an_error() {
    let array = Type::array_of(Type::Bool);
    let bytes = postcard::to_stdvec(&array).unwrap();
    assert_eq!(postcard::from_bytes::<Type>(&bytes), Ok(array));
    assert!(postcard::from_bytes::<Type>(&vec![bytes[0]; 1 << 20]).is_err());
    assert_eq!(postcard::from_bytes::<Type>(&bytes), Ok(array), "the failure leaves nothing behind");
}
