//! Types, schemas, and changes to tables, of which the stream says little.

use super::{ORDERS, Trio, many_orders, reads_wal};
use crate::harness::{assert_mentions, sql, wait_for};

#[tokio::test]
async fn values_are_the_same_whether_copied_or_streamed_and_whatever_the_servers_defaults() {
    let tables = r#"
        CREATE SCHEMA "Odd.One"; CREATE TYPE mood AS ENUM ('calm');
        CREATE TABLE "Odd.One".things (
            id int, a bool, b int2, c int8, d float4, e float8, f numeric(10, 2), g numeric, h varchar(9), i char(4),
            j bytea, k date, l timestamp, m timestamptz, n uuid, o json, p jsonb, q int[], r interval, s mood,
            PRIMARY KEY (h, id));
        CREATE TABLE events (id numeric PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE early PARTITION OF events FOR VALUES FROM (0) TO (10);
        CREATE TABLE late PARTITION OF events DEFAULT;
        INSERT INTO events VALUES (1.50), (20);
        ALTER ROLE freshet SET bytea_output = escape; ALTER ROLE freshet SET DateStyle = German;
        ALTER ROLE freshet SET extra_float_digits = -5;"#;
    let rows = |id: i32| {
        format!(
            r#"INSERT INTO "Odd.One".things VALUES
               ({id}, true, -2, 9007199254740993, 'NaN', 0.30000000000000004, -1.5, 1.250, E'é\t\\', 'ab', '\x00ff',
                '0044-03-15 BC', '2027-01-04 23:59:59.000001', '2027-01-04 01:00+05:30', gen_random_uuid(),
                '{{"a":  1}}', '{{"b": [2]}}', '{{1,NULL}}', '1 day 2 hours', 'calm');
               INSERT INTO "Odd.One".things (id, f, g, h, k, m)
               VALUES ({id} + 1, 'NaN', '-Infinity', '', '-infinity', 'infinity');"#
        )
    };
    let trio = Trio::start(&format!("{tables} {}", rows(1))).await;
    trio.run(&format!("{} UPDATE events SET id = 30 WHERE id = 1.5; ALTER ROLE freshet RESET ALL", rows(3))).await;
    trio.assert_same(r#""Odd.One".things"#).await;
    trio.assert_same("events").await;
    let sums = trio.read(r#"SELECT sum(f), sum(g), max(k), count(*) FROM "Odd.One".things WHERE g = 1.25"#).await;
    assert_eq!(sums, ["-3.00|2.500|0044-03-15 BC|2"]);
    assert_eq!(trio.copies().await, 1);
}

#[tokio::test]
async fn a_nullable_column_flows_through_once_its_transaction_has_committed() {
    let trio = Trio::start(&format!("{ORDERS} INSERT INTO orders VALUES (1, 'one')")).await;
    let widen =
        "ALTER TABLE orders ADD weight int; INSERT INTO orders SELECT g, '', g FROM generate_series(2, 50000) g";
    let job = trio.begin(&format!("SAVEPOINT a; {widen}")).await;
    trio.wait_for_staging().await;
    assert_eq!(trio.read("SELECT * FROM orders").await, ["1|one"]);
    sql(&job, &format!("ROLLBACK TO a; {} COMMIT", many_orders(100_000))).await;
    trio.assert_same("orders").await;

    trio.run(widen).await;
    trio.run("UPDATE orders SET weight = 0 WHERE id = 2").await;
    trio.assert_same("orders").await;

    trio.run("ALTER TABLE orders ADD never_written date").await;
    let replica = trio.replica.connect().await;
    wait_for("the column", async || replica.simple_query("SELECT never_written FROM orders").await.ok()).await;
    trio.run("ANALYZE orders; CREATE INDEX ON orders (weight); DELETE FROM orders WHERE id = 3").await;
    trio.assert_same("orders").await;
    assert_eq!(trio.copies().await, 1);
}

#[tokio::test]
async fn a_table_that_was_described_only_in_a_stream_is_known_to_all_once_that_commits() {
    let trio = Trio::start(ORDERS).await;
    trio.run(&many_orders(0)).await;
    trio.run("DELETE FROM orders WHERE id = 1").await;
    trio.assert_same("orders").await;
    assert!(!trio.decoder.log().contains("out of turn"));
}

/// Each change comes with a write, whose commit must not show beside rows of the old shape.
#[tokio::test]
async fn a_change_that_the_catalog_cannot_prove_has_its_table_copied_before_its_next_write_shows() {
    let trio = Trio::start("CREATE TABLE orders (id int PRIMARY KEY, n int); INSERT INTO orders VALUES (1, 1)").await;
    let changes = [
        ("ADD flag bool DEFAULT true", 0),
        ("ADD luck float8 DEFAULT random(), ALTER luck SET DEFAULT NULL", 1),
        ("DROP luck, ADD luck float8", 2),
        ("ALTER n TYPE int USING n * 100", 3),
        ("ALTER n TYPE text", 4),
        ("RENAME n TO m", 4),
        ("DROP flag", 4),
    ];
    for (id, (change, copies)) in (2..).zip(changes) {
        trio.run(&format!("ALTER TABLE orders {change}; INSERT INTO orders VALUES ({id})")).await;
        trio.assert_returns("orders").await;
        if !reads_wal() {
            assert_eq!(trio.copies_of("orders"), copies, "after {change}");
        }
    }
    assert_eq!(trio.copies().await, 1);
    assert_eq!(trio.replica.status().await.totals.base_backups, 1, "the replica went on from what it had");
}

#[tokio::test]
async fn tables_come_and_go_and_one_without_a_key_stops_nothing() {
    let trio = Trio::start(ORDERS).await;
    trio.run("CREATE TABLE scratch (n int); CREATE TABLE lines (id int PRIMARY KEY); INSERT INTO lines VALUES (1)")
        .await;
    trio.assert_returns("lines").await;
    if reads_wal() {
        trio.assert_returns("scratch").await;
    } else {
        assert_mentions(
            &trio.wait_until_set_aside("scratch").await,
            &["no replica identity", "ALTER TABLE public.scratch"],
        );
    }
    trio.run("INSERT INTO scratch VALUES (1); UPDATE scratch SET n = 2; DROP TABLE orders").await;
    assert!(trio.catch_up(&trio.replica).await.simple_query("SELECT * FROM orders").await.is_err());
    trio.run("ALTER TABLE scratch ADD PRIMARY KEY (n)").await;
    trio.assert_returns("scratch").await;
    assert_eq!(trio.copies().await, 1);
}

/// None of these writes a row to the table that it changes, so the stream has only the entry in the diary.
#[tokio::test]
async fn no_later_commit_shows_beside_the_rows_that_a_table_has_lost() {
    let tables = "
        CREATE TABLE diary (id int PRIMARY KEY);
        CREATE TABLE prices (id int PRIMARY KEY, n int); INSERT INTO prices VALUES (1, 1);
        CREATE TABLE tomorrow (id int PRIMARY KEY, n int); INSERT INTO tomorrow VALUES (1, 2);
        CREATE TABLE events (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE old PARTITION OF events DEFAULT; INSERT INTO events VALUES (1);
        CREATE TABLE sums (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED);
        INSERT INTO sums VALUES (1)";
    let trio = Trio::start(tables).await;
    let changes = [
        ("prices", "DROP TABLE prices; ALTER TABLE tomorrow RENAME TO prices"),
        ("prices", "ALTER TABLE prices ALTER n TYPE int USING n * 100"),
        ("events", "DROP TABLE old"),
        ("sums", "ALTER TABLE sums ALTER twice DROP EXPRESSION"),
    ];
    for (id, (table, change)) in changes.into_iter().enumerate() {
        trio.run(&format!("{change}; INSERT INTO diary VALUES ({id})")).await;
        trio.assert_same(table).await;
    }
}

#[tokio::test]
async fn copy_tells_an_empty_schema_of_the_source_from_a_missing_one() {
    let trio = Trio::start("CREATE SCHEMA empty").await;
    let replica = trio.catch_up(&trio.replica).await;
    for (table, expected) in [("nowhere.t", "3F000"), ("empty.t", "42P01")] {
        let state = wait_for("the catalog to be known", async || {
            let error = replica.batch_execute(&format!("COPY {table} TO STDOUT")).await.unwrap_err();
            Some(error.code().unwrap().code().to_owned()).filter(|state| state != "55006")
        });
        assert_eq!(state.await, expected, "{table}");
    }
}
