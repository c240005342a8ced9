//! A kernel must give what the row evaluator does. A query of one row never uses one, and is the judge.

use freshet_types::{Type, Value};
use freshet_value::format::parse_text;

use super::fixture::Fixture;
use super::{MB, events};

const ROWS: usize = 300;

/// `t (id, x)`, in which `x` takes `values` in turn.
fn table_of(ty: Type, values: &[&str]) -> Fixture {
    let fixture = Fixture::new(64 * MB);
    let table = fixture.table("t", &[("id", Type::Int4), ("x", ty)], 1);
    let parse =
        |text: &str| if text == "NULL" { Ok(Value::Null) } else { parse_text(text, ty, &fixture.context.locale) };
    fixture
        .insert(&table, (0..2 * ROWS).map(|id| vec![Value::Int(id as i64), parse(values[id % values.len()]).unwrap()]));
    fixture
}

async fn check(ty: Type, values: &[&str], expressions: &[&str]) {
    let fixture = table_of(ty, values);
    for expression in expressions {
        let ask = async |condition: &str| {
            let rows =
                fixture.try_query(&format!("SELECT {expression} FROM t WHERE {condition} ORDER BY id"), &[]).await;
            rows.map_err(|error| error.state)
        };
        let mut alone = Vec::new();
        for id in 0..values.len() {
            alone.push(ask(&format!("id = {id}")).await.map(|row| row.concat()));
        }
        let expected: Result<Vec<_>, _> = alone.into_iter().cycle().take(2 * ROWS).collect();
        assert_eq!(ask("true").await, expected, "{expression} of {values:?}");
    }
}

#[tokio::test]
async fn arithmetic_has_the_digits_and_the_errors_of_one_row_at_a_time() {
    let operations = [
        "x + x",
        "1 - x",
        "x * x",
        "x * 1.50",
        "x - 0.001",
        "7 / x",
        "x % -3",
        "x::float8",
        "x::int2",
        "coalesce(x, 1)",
    ];
    let numerics: [&[_]; 5] = [
        &["1.25", "-0.10", "NULL", "99999.99"],
        &["1.5", "1.50", "0"],
        &["92233720368547758.07", "-92233720368547758.08", "90071992547409.93"],
        &["NaN", "2", "1e60"],
        &["1e-20", "3e-20"],
    ];
    for values in numerics {
        check(Type::Numeric(None), values, &operations).await;
    }
    check(Type::Int4, &["3", "NULL", "-7"], &operations).await;
    check(Type::Int4, &["2147483647", "0"], &operations).await;
    check(Type::Int8, &["-9223372036854775808", "5"], &["x / -1", "x % -1", "x - 1", "x::int4", "x::numeric"]).await;
    for values in [&["1.5", "-0", "NULL"][..], &["1e308", "2"], &["1e-200", "2"], &["NaN", "Infinity", "1"]] {
        check(Type::Float8, values, &operations).await;
    }
}

#[tokio::test]
async fn a_pattern_never_matches_across_two_values() {
    let patterns = ["%ab%", "a%", "%b", "a%a", "%a%b%", "%ba%ab", "%é%", "%%", "ab", "a_", "%\\%%"];
    let tests: Vec<_> =
        patterns.iter().map(|it| format!("x LIKE '{it}', x NOT ILIKE '{it}', x LIKE '{it}' ESCAPE 'a'")).collect();
    let tests: Vec<_> = tests.iter().flat_map(|test| test.split(", ")).collect();
    check(Type::Text, &["a", "b", "", "NULL", "aba", "bab", "baab", "AB", "É é", "5%"], &tests).await;
}

#[tokio::test]
async fn days_that_share_a_slot_keep_their_own_results() {
    let functions = ["extract(year FROM x)", "date_trunc('month', x)", "date_trunc('hour', x)", "x::date", "x::text"];
    // The first two are 4,096 days apart.
    let moments = ["2001-01-01 10:00", "2012-03-20 10:00", "2001-01-01 23:59:59", "1969-12-31 12:00", "NULL"];
    for ty in [Type::Timestamp, Type::TimestampTz] {
        check(ty, &moments, &functions).await;
    }
    check(Type::Date, &["2001-01-01", "2012-03-20", "NULL", "1970-01-01"], &functions).await;
}

#[tokio::test]
async fn a_numeric_is_compared_with_a_constant_of_any_scale() {
    let fixture = table_of(Type::Numeric(None), &["-1.00", "0.00", "0.05", "0.06", "NULL", "92233720368547758.07"]);
    for constant in ["0", "0.05", "0.050", "0.055", "-1", "1e30", "-1e30", "92233720368547758.07", "'NaN'::numeric"] {
        for operator in ["<", "<=", "=", "<>", ">=", ">"] {
            let differ = format!("(x {operator} {constant}) IS DISTINCT FROM (x {operator} {constant} + 0 * id)");
            assert_eq!(fixture.query(&format!("SELECT count(*) FROM t WHERE {differ}")).await, ["0"], "{differ}");
        }
    }
}

#[tokio::test]
async fn a_groups_sum_outgrows_64_bits_and_keeps_its_own_scale() {
    let fixture = table_of(Type::Numeric(None), &["92233720368547758.07", "-92233720368547758.08", "NULL", "1.10"]);
    let sums = "SELECT sum(x), sum(x) FILTER (WHERE id < 4), sum(CASE WHEN id % 4 = 3 THEN 2 ELSE x END) FROM t GROUP BY id % 4 ORDER BY id % 4";
    let expected = [
        "13835058055282163710.50|92233720368547758.07|13835058055282163710.50",
        "-13835058055282163712.00|-92233720368547758.08|-13835058055282163712.00",
        "||",
        "165.00|1.10|300",
    ];
    assert_eq!(fixture.query(sums).await, expected);
}

#[tokio::test]
async fn groups_stay_apart_and_whole_when_a_few_become_many() {
    let fixture = events(256 * MB, 200_000);
    // Texts of every length around that of a word, an empty one and NULL.
    let text = "repeat('x', nullif(id % 20, 19)::int)";
    for (keys, groups) in [
        (format!("{text}, kind = 0"), "40"),
        (format!("{text}, greatest(id, 190000)"), "10020"),
        ("CASE WHEN id > 199000 THEN note || note END".to_owned(), "1001"),
    ] {
        let grouped =
            format!("SELECT count(*) n, sum(id) FILTER (WHERE kind > 0) + 0 * max(kind) s FROM events GROUP BY {keys}");
        let totals = fixture.query(&format!("SELECT count(*), sum(n), sum(s) FROM ({grouped}) g")).await;
        assert_eq!(totals, [format!("{groups}|200000|17142942858")], "{keys}");
    }
}
