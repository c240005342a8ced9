use proptest::prelude::*;

use super::*;
use crate::format::numeric::parse;

/// On both sides of 18 and of 38 digits, with many that are equal or begin alike.
fn numbers() -> impl Strategy<Value = Value> {
    "-?([019]{1,3}|[019]{17,20}|[0-9]{36,41})(\\.[05]{1,2}|\\.[0-9]{17,40})?".prop_map(|text| parse(&text).unwrap())
}

fn in_full(left: &Value, right: &Value, operation: impl FnOnce(Big, Big) -> Big) -> Value {
    operate_in_full(left.into(), right.into(), operation).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn the_fast_path_gives_what_big_numbers_give(left in numbers(), right in numbers(), places in -45..45_i64) {
        let (a, b) = (Field::from(&left), Field::from(&right));
        prop_assert_eq!(add(a, b).unwrap(), in_full(&left, &right, Big::plus));
        prop_assert_eq!(multiply(a, b).unwrap(), in_full(&left, &right, Big::times));
        for rounding in [Rounding::Nearest, Rounding::TowardZero, Rounding::Down, Rounding::Up] {
            prop_assert_eq!(round(a, places, rounding).unwrap(), in_full(&left, &right, |a, _| a.rounded(places, rounding)));
        }
        if let Ok(quotient) = divide(a, b) {
            prop_assert_eq!(&quotient, &in_full(&left, &right, |a, b| a.over(b, scale((&quotient).into()))));
            prop_assert_eq!(modulo(a, b).unwrap(), in_full(&left, &right, Big::remainder));
        }
    }

    #[test]
    fn keys_sort_as_the_numbers_do_whatever_follows_them(left in numbers(), right in numbers()) {
        let order = signum((&in_full(&left, &right, |a, b| a.plus(b.negated()))).into()).cmp(&0);
        let keyed = |number: &Value, next: u8| {
            let mut bytes = Vec::new();
            key::encode(number, NUMERIC, &mut bytes);
            [bytes, vec![next]].concat()
        };
        prop_assert_eq!(compare((&left).into(), (&right).into()), order);
        prop_assert_eq!(keyed(&left, 0xff).cmp(&keyed(&right, 0)), order.then(Ordering::Greater));
    }
}
