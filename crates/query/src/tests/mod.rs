//! What a client cannot see: how much is read, and what happens under pressure. What queries mean is
//! held against PostgreSQL by the `report_*.slt` scripts.

mod by_column;
mod cache;
mod fixture;
mod hierarchy;
mod joins;
mod kernels;
mod shared;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use freshet_sql::statement::QueryEngine;
use freshet_types::{SqlState, Type, Value};
use freshet_value::cast::{Coercion, cast};
use freshet_value::format::parse_text;
use freshet_value::locale::Locale;

use self::fixture::{Fixture, POISON, parse};
use crate::scan::StoredTable;

const MB: u64 = 1 << 20;

/// `events (id, kind, note)`, whose notes are all different and do not compress.
fn events(query_memory_bytes: u64, rows: i64) -> Fixture {
    let fixture = Fixture::new(query_memory_bytes);
    let table = fixture.table("events", &[("id", Type::Int8), ("kind", Type::Int4), ("note", Type::Text)], 1);
    let note = |id: i64| {
        (1..=4).map(|round| format!("{:016x}", (id * 4 + round).wrapping_mul(0x2545_f491_4f6c_dd1d))).collect()
    };
    fixture.insert(&table, (1..=rows).map(|id| vec![Value::Int(id), Value::Int(id % 7), Value::Text(note(id))]));
    fixture.store.flush().unwrap();
    fixture
}

#[tokio::test]
async fn a_condition_on_the_key_reads_only_the_rows_that_pass() {
    let fixture = Fixture::new(64 * MB);
    let table = fixture.table("lines", &[("a", Type::Int4), ("b", Type::Text)], 2);
    let row = |a: i64| ["", "x", "xa", "y"].map(|b| vec![Value::Int(a), Value::Text(b.to_owned())]);
    fixture.insert(&table, (-5..5).flat_map(row));
    for (condition, rows) in [
        ("a = 1", 4),
        ("a > -2 AND a <= 1", 12),
        ("3 <= a", 8),
        ("a = 1 AND b > 'x'", 2),
        ("a = 1 AND b <= 'x'", 2),
        ("a IN (4, -5, 4, 0, 77) AND b IN ('x', 'y')", 6),
        ("(a = 1 OR a = 3) AND b >= 'xa'", 4),
        ("a BETWEEN 3 AND 1", 0),
        ("a > 9223372036854775807", 0),
        ("a <= 9223372036854775807", 40),
    ] {
        assert_eq!(fixture.query(&format!("SELECT count(*) FROM lines WHERE {condition}")).await, [rows.to_string()]);
        assert_eq!(fixture.take_read(), rows, "{condition}");
    }
}

#[tokio::test]
async fn a_key_range_never_loses_a_row_of_any_type() {
    let fixture = Fixture::new(64 * MB);
    let cases: [(Type, &[&str], &[&str]); 9] = [
        (Type::Bool, &["f", "t"], &[]),
        (Type::Int2, &["-32768", "0", "2", "32767"], &["1.5", "2.0", "100000", "-2e0::float8"]),
        (Type::Float8, &["-Infinity", "-1.5", "-0", "2", "Infinity", "NaN"], &["0", "2.0"]),
        (Type::Float4, &["0.1", "0.5"], &["0.1", "0.1::float8"]),
        (
            Type::Numeric(Some((5, 2))),
            &["-1.25", "0", "1.25", "2", "NaN"],
            &["1.251", "-1.251", "2", "1.2500", "1e30", "1.5e36"],
        ),
        (Type::Char(Some(3)), &["", "a", "a b", "ab"], &["'a  '", "'a '::text", "'abcd'"]),
        (Type::Bytea, &["\\x", "\\x00", "\\x0000", "\\x0001", "\\xff"], &[]),
        (Type::Date, &["1969-12-31", "2024-01-01"], &["timestamp '2024-01-01 12:00'"]),
        (Type::Uuid, &["00000000-0000-0000-0000-000000000000", "ffffffff-ffff-ffff-ffff-ffffffffffff"], &[]),
    ];
    for (index, (ty, keys, others)) in cases.into_iter().enumerate() {
        let table = fixture.table(&format!("t{index}"), &[("k", ty), ("copy", ty)], 1);
        let value = |text: &&str| {
            cast(
                parse_text(text, ty, Locale::c()).unwrap(),
                freshet_value::typing::unbounded(ty),
                ty,
                Coercion::Assignment,
                Locale::c(),
            )
            .unwrap()
        };
        fixture.insert(&table, keys.iter().map(|text| vec![value(text); 2]));
        for bound in keys.iter().map(|key| format!("'{key}'")).chain(others.iter().map(ToString::to_string)) {
            for operator in ["=", "<", "<=", ">", ">="] {
                let sql =
                    |column| format!("SELECT k FROM t{index} WHERE {column} {operator} {bound} ORDER BY {column}");
                assert_eq!(fixture.query(&sql("k")).await, fixture.query(&sql("copy")).await, "{}", sql("k"));
            }
        }
        fixture.take_read();
        fixture.query(&format!("SELECT k FROM t{index} WHERE k = '{}'", keys[1])).await;
        assert_eq!(fixture.take_read(), 1, "{ty:?}");
    }
}

#[tokio::test]
async fn a_row_older_than_a_column_reads_its_default() {
    let fixture = Fixture::new(64 * MB);
    let mut table = fixture.table("t", &[("id", Type::Int4), ("added", Type::Int4)], 1);
    table.columns[1].missing = Value::Int(7);
    fixture.define(&table);
    fixture.insert(&table, [vec![Value::Int(1)], vec![Value::Int(2), Value::Null], vec![Value::Int(3), Value::Int(9)]]);
    assert_eq!(fixture.query("SELECT added, id FROM t").await, ["7|1", "|2", "9|3"]);
}

#[tokio::test]
async fn a_large_table_is_read_in_parallel_once_and_in_key_order() {
    let fixture = events(256 * MB, 200_000);
    let plan = async |sql| fixture.query(&format!("EXPLAIN {sql}")).await.join("\n");
    assert!(plan("SELECT sum(id) FROM events").await.contains("partitions=4"));
    assert!(plan("SELECT sum(id) FROM events WHERE id < 100").await.contains("partitions=1"));
    assert!(!plan("SELECT kind FROM events ORDER BY id").await.contains("SortExec"));

    assert_eq!(fixture.query("SELECT count(*), sum(id) FROM events").await, ["200000|20000100000"]);
    assert_eq!(fixture.take_read(), 200_000);
    let ids: Vec<_> = (1..=200_000).map(|id| id.to_string()).collect();
    assert!(fixture.query("SELECT id FROM events ORDER BY id").await == ids);
    fixture.take_read();
    assert_eq!(fixture.query("SELECT id FROM events ORDER BY id LIMIT 2").await, ["1", "2"]);
    assert!(fixture.take_read() < 10_000);
}

#[tokio::test]
async fn wide_rows_come_a_few_at_a_time() {
    let fixture = Fixture::new(64 * MB);
    let table = fixture.table("t", &[("id", Type::Int4), ("body", Type::Text)], 1);
    fixture.insert(&table, (0..20).map(|id| vec![Value::Int(id), Value::Text("x".repeat(1 << 20))]));
    // Many times, since the first batch races with a scan's request for smaller ones.
    for sql in ["SELECT body FROM t", "SELECT body FROM t WHERE body <> ''"].repeat(25) {
        let (mut rows, mut seen) = (fixture.start(sql, &[]).await.unwrap(), 0);
        while let Some(batch) = rows.next().await.unwrap() {
            assert!(batch.len() <= 4, "{sql}: {} rows at once", batch.len());
            seen += batch.len();
        }
        assert_eq!(seen, 20);
    }
}

#[tokio::test]
async fn wide_rows_come_a_few_at_a_time_after_narrow_ones_have_been_sent() {
    // With so little memory there is one partition, which meets the narrow rows first.
    let fixture = Fixture::new(31 * MB);
    let table = fixture.table("t", &[("id", Type::Int4), ("body", Type::Text)], 1);
    let body = |id| Value::Text("x".repeat(if id < 10_000 { 1 } else { 1 << 20 }));
    fixture.insert(&table, (0..10_020).map(|id| vec![Value::Int(id), body(id)]));
    let sql = "SELECT body FROM t WHERE body <> ''";
    let (mut rows, mut seen) = (fixture.start(sql, &[]).await.unwrap(), 0);
    while let Some(batch) = rows.next().await.unwrap() {
        let wide = (seen + batch.len()).saturating_sub(seen.max(10_000));
        assert!(wide <= 4, "{wide} wide rows at once");
        seen += batch.len();
    }
    assert_eq!(seen, 10_020);
}

#[tokio::test]
async fn a_join_gives_wide_rows_a_few_at_a_time_after_narrow_ones_have_been_sent() {
    let fixture = Fixture::new(31 * MB);
    let (table, kinds) = (
        fixture.table("t", &[("id", Type::Int4), ("kind", Type::Int4), ("body", Type::Text)], 1),
        fixture.table("kinds", &[("kind", Type::Int4)], 1),
    );
    let body = |id| Value::Text("x".repeat(if id < 10_000 { 1 } else { 100_000 }));
    fixture.insert(&table, (0..10_300).map(|id| vec![Value::Int(id), Value::Int(1), body(id)]));
    fixture.insert(&kinds, (1..3).map(|kind| vec![Value::Int(kind)]));
    for join in ["JOIN kinds USING (kind)", "LEFT JOIN kinds USING (kind)", "JOIN kinds ON t.kind < kinds.kind"] {
        let (mut rows, mut seen) = (fixture.start(&format!("SELECT body FROM t {join}"), &[]).await.unwrap(), 0);
        while let Some(batch) = rows.next().await.unwrap() {
            let wide = batch.iter().filter(|row| row[0] != body(0)).count();
            assert!(wide <= 100, "{wide} wide rows at once from {join}");
            seen += batch.len();
        }
        assert_eq!(seen, 10_300);
    }
}

#[tokio::test]
async fn only_columns_with_no_declared_length_may_have_all_of_a_wide_row() {
    let fixture = Fixture::new(31 * MB);
    let columns =
        [("id", Type::Int4), ("name", Type::Varchar(Some(100))), ("body", Type::Text), ("size", Type::Numeric(None))];
    let stored = StoredTable { table: Arc::new(fixture.table("t", &columns, 1)), view: fixture.view() };
    let declared = [&[0][..], &[0, 1], &[1, 2], &[3]].map(|columns| stored.declared_bytes_max(columns));
    assert_eq!(declared, [0, 400, usize::MAX, usize::MAX]);
}

#[tokio::test]
async fn sorts_groups_and_joins_larger_than_memory_spill() {
    let fixture = events(16 * MB, 300_000);
    let sorted = fixture.query("SELECT note FROM events ORDER BY note").await;
    assert!(sorted.len() == 300_000 && sorted.is_sorted());
    let groups = "SELECT count(*), sum(total) FROM (SELECT note, sum(id) AS total FROM events GROUP BY note) g";
    assert_eq!(fixture.query(groups).await, ["300000|45000150000"]);
    let counted = "SELECT count(*) FROM (SELECT note, count(*) OVER () AS n FROM events) w WHERE length(note) < n";
    assert_eq!(fixture.query(counted).await, ["300000"]);
    assert_eq!(fixture.query("SELECT count(DISTINCT note) FROM events").await, ["300000"]);
    assert_eq!(fixture.query("SELECT count(*) FROM events a JOIN events b USING (note)").await, ["300000"]);
}

#[tokio::test]
async fn a_query_that_cannot_fit_fails_alone_and_names_the_setting() {
    let fixture = events(8 * MB, 300_000);
    for sql in ["SELECT length(string_agg(note, '')) FROM events", "SELECT note, max(note) OVER () FROM events"] {
        let error = fixture.error(sql).await;
        assert_eq!(error.state, SqlState::OUT_OF_MEMORY);
        assert!(error.hint.unwrap().contains("--query-memory"));
    }
    assert_eq!(fixture.query("SELECT count(DISTINCT kind) FROM events").await, ["7"]);
}

#[tokio::test]
async fn dropping_the_rows_stops_a_query_that_would_never_end() {
    let fixture = events(64 * MB, 100_000);
    // Each is deep in its loop once it has read that many rows.
    for (rows_first, sql) in [
        (100_001, "SELECT count(*) FROM events a, events b WHERE md5(a.note || b.note) = ''"),
        (100_000, "SELECT count(*) FROM events, generate_series(1, 9000000000000) g WHERE g + id < 0"),
        (
            100_001,
            "SELECT sum(a.id + b.id) FROM events a JOIN events b ON a.kind / 7 = b.kind / 7, generate_series(1, 9) g",
        ),
        (
            100_000,
            "WITH RECURSIVE t (n) AS (SELECT min(id) FROM events UNION ALL SELECT n FROM t) SELECT count(*) FROM t",
        ),
    ] {
        let rows = fixture.start(sql, &[]).await.unwrap();
        wait_until(|| fixture.read.load(Ordering::Relaxed) >= rows_first).await;
        drop(rows);
        wait_until(|| Arc::strong_count(&fixture.read) == 1).await;
        fixture.take_read();
    }
    assert_eq!(fixture.query("SELECT count(*) FROM events").await, ["100000"]);
}

#[tokio::test]
async fn a_brief_query_does_not_wait_behind_long_ones() {
    let (fixture, mut endless) = (events(48 * MB, 50_000), Vec::new());
    for _ in 0..12 {
        let long = "SELECT count(*) FROM events, generate_series(1, 9000000000000000000) g WHERE id = 1 AND g = kind";
        endless.push(fixture.start(long, &[]).await.unwrap());
    }
    wait_until(|| fixture.read.load(Ordering::Relaxed) >= 4).await;
    let brief = fixture.query("SELECT count(*), max(kind) FROM events WHERE id BETWEEN 100 AND 199");
    assert_eq!(tokio::time::timeout(Duration::from_secs(60), brief).await.unwrap(), ["100|6"]);
}

#[tokio::test]
async fn a_light_query_does_not_wait_for_heavy_ones_that_never_yield() {
    let (fixture, mut heavy) = (events(256 * MB, 100_000), Vec::new());
    // As many as the fixture has threads. Each compares a batch with the whole table, for hours, and lets no row through.
    for started in 1..=4 {
        let sql = "SELECT count(*) FROM events a, events b WHERE md5(repeat(a.note || b.note, 100)) = ''";
        heavy.push(fixture.start(sql, &[]).await.unwrap());
        wait_until(|| fixture.read.load(Ordering::Relaxed) > started * 100_000).await;
    }
    for (light, answer) in [("SELECT sum(kind) FROM events WHERE id < 4", "6"), ("SELECT max(kind) FROM events", "6")] {
        assert_eq!(tokio::time::timeout(Duration::from_secs(60), fixture.query(light)).await.unwrap(), [answer]);
    }
}

#[tokio::test]
async fn a_search_among_repeated_values_does_not_visit_every_pair() {
    // There are 13 billion pairs of rows of one kind.
    let fixture = events(256 * MB, 300_000);
    let exists = "SELECT count(*) FROM events a WHERE EXISTS (SELECT FROM events b WHERE b.kind = a.kind AND";
    for (sql, answer) in [
        ("SELECT count(*) FROM events WHERE kind IN (SELECT kind FROM events WHERE id > 10)", "300000"),
        ("SELECT count(*) FROM events WHERE kind NOT IN (SELECT kind FROM events WHERE kind > 0)", "42857"),
        ("SELECT count(*) FROM events WHERE id >= ALL (SELECT id FROM events)", "1"),
        (&format!("{exists} b.id > a.id)"), "299993"),
        (&format!("{exists} b.note <> a.note)"), "300000"),
        (&format!("{exists} (b.kind = 1 OR a.id = 2))"), "42859"),
        ("SELECT count(*) FROM (SELECT kind FROM events INTERSECT SELECT kind FROM events WHERE id > 10) t", "7"),
        ("SELECT kind FROM events EXCEPT SELECT kind FROM events WHERE kind > 0", "0"),
    ] {
        let plan = fixture.query(&format!("EXPLAIN {sql}")).await.join("\n");
        assert!(plan.contains("searched#"), "{sql} searches all the rows:\n{plan}");
        assert_eq!(fixture.query(sql).await, [answer], "{sql}");
    }
    let by_key = fixture.query("EXPLAIN SELECT count(*) FROM events WHERE id IN (SELECT kind FROM events)").await;
    assert!(!by_key.concat().contains("searched#"), "keys do not repeat: {by_key:?}");
}

#[tokio::test]
async fn a_search_by_the_first_column_of_a_key_is_reduced_only_if_that_repeats_much() {
    let fixture = Fixture::new(64 * MB);
    for (name, lines_per_order, is_reduced) in [("few", 4, false), ("many", 500, true)] {
        let table = fixture.table(name, &[("o", Type::Int8), ("line", Type::Int8)], 2);
        fixture.insert(&table, (0..1000).map(|line| vec![Value::Int(line / lines_per_order), Value::Int(line)]));
        let sql = format!(
            "EXPLAIN SELECT FROM {name} a WHERE EXISTS (SELECT FROM {name} b WHERE b.o = a.o AND b.line <> a.line)"
        );
        assert_eq!(fixture.query(&sql).await.concat().contains("searched#"), is_reduced, "{name}");
    }
}

async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll).await.expect("the condition never held");
}

#[tokio::test]
async fn a_query_that_would_take_too_long_to_plan_is_refused() {
    let fixture = events(64 * MB, 1);
    let double = |level| format!(", t{} AS (SELECT * FROM t{level} UNION ALL SELECT * FROM t{level})", level + 1);
    let doubled = format!("WITH t0 AS (SELECT 1){} SELECT * FROM t40", (0..40).map(double).collect::<String>());
    for sql in [doubled, format!("SELECT id{} FROM events", " + 1".repeat(120))] {
        assert_eq!(fixture.error(&sql).await.state, SqlState::STATEMENT_TOO_COMPLEX);
    }
}

#[tokio::test]
async fn a_panic_fails_only_its_query() {
    let fixture = Fixture::new(64 * MB);
    let table = fixture.table("t", &[("id", Type::Int4), ("body", Type::Text)], 1);
    fixture.insert(&table, [vec![Value::Int(1), Value::Null], vec![Value::Int(2), Value::Text(POISON.to_owned())]]);
    assert_eq!(fixture.error("SELECT count(*) FROM t").await.state, SqlState::INTERNAL_ERROR);
    assert_eq!(fixture.query("SELECT count(*) FROM t WHERE id = 1").await, ["1"]);
}

#[tokio::test]
async fn parameters_take_their_types_from_the_query_and_narrow_its_range() {
    let fixture = events(64 * MB, 100);
    let sql =
        "SELECT count(*), $4 FROM events WHERE id <= $1 AND kind IN (SELECT g FROM generate_series(0, $2) g) LIMIT $3";
    let signature = fixture.reports.describe(&parse(sql), &[], fixture.view(), &fixture.context).unwrap();
    assert_eq!(signature.parameters, [Type::Int8, Type::Int4, Type::Int8, Type::Text]);
    let values = [Value::Int(14), Value::Int(1), Value::Int(1), Value::Text("tag".to_owned())];
    let parameters: Vec<_> = signature.parameters.into_iter().zip(values).collect();
    assert_eq!(fixture.try_query(sql, &parameters).await.unwrap(), ["4|tag"]);
    assert_eq!(fixture.take_read(), 14);
    assert_eq!(fixture.error(sql).await.state, SqlState::UNDEFINED_PARAMETER);
}

#[tokio::test]
async fn a_report_knows_its_transaction_and_its_node() {
    let fixture = events(64 * MB, 1);
    assert_eq!(fixture.query("SELECT now(), pg_is_in_recovery() FROM events").await, ["2023-11-14 22:13:20+00|t"]);
}

#[tokio::test]
async fn nothing_reaches_a_file_or_is_silently_ignored() {
    let fixture = events(64 * MB, 1);
    let file = fixture.directory.path().join("out.csv");
    for sql in [
        &format!("COPY events TO '{}'", file.display()),
        "SELECT * FROM read_csv('/etc/passwd')",
        "CREATE TABLE copy AS SELECT * FROM events",
        "SET datafusion.execution.batch_size = 1",
        "EXPLAIN ANALYZE DELETE FROM events",
        "SELECT * INTO copy FROM events",
        "SELECT * FROM (SELECT * FROM events FOR UPDATE) locked",
        "WITH gone AS (DELETE FROM events RETURNING id) SELECT * FROM gone",
        "SELECT * FROM events TABLESAMPLE SYSTEM (1)",
        "SELECT (SELECT id + random()) FROM events",
    ] {
        assert_eq!(fixture.error(sql).await.state, SqlState::FEATURE_NOT_SUPPORTED, "{sql}");
    }
    assert_eq!(fixture.error("SELECT * FROM '/etc/passwd'").await.state, SqlState::UNDEFINED_TABLE);
    assert!(!file.exists());
}
