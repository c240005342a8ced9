//! Rows are known by their file. So a job may fill a file that is not yet its table's, and needs no copy.

use super::super::{ORDERS, Trio, many_orders};
use crate::harness::sql;

const DOCUMENTS: &str = "CREATE TABLE documents (id serial PRIMARY KEY, body text, tags int[]);
                         ALTER TABLE documents ALTER body SET STORAGE EXTERNAL; CREATE INDEX ON documents USING gin (tags);";
const LOAD_DOCUMENTS: &str =
    "INSERT INTO documents (body, tags) SELECT repeat(md5(g::text), 100), ARRAY[g] FROM generate_series(1, 500) g;";
const DAYS: &str = "CREATE TABLE days (id int PRIMARY KEY) PARTITION BY RANGE (id);
                    CREATE TABLE early PARTITION OF days FOR VALUES FROM (0) TO (20000);
                    CREATE TABLE late PARTITION OF days DEFAULT; INSERT INTO days VALUES (0), (-1);";

#[tokio::test]
async fn a_load_after_a_truncation_needs_no_copy() {
    let schema = format!("{ORDERS} {DOCUMENTS} {DAYS} {} {LOAD_DOCUMENTS}", many_orders(0));
    let trio = Trio::reading_wal_with(&schema, &["max_prepared_transactions=2"]).await;
    let [first, second, third] = [100_000, 200_000, 300_000].map(many_orders);
    for statements in [
        &[&*format!("TRUNCATE orders; {first}")][..],
        &[&format!("UPDATE orders SET note = ''; TRUNCATE orders; {second} TRUNCATE orders; {third}")],
        &[&format!("BEGIN; SAVEPOINT a; TRUNCATE orders; {first} ROLLBACK TO a; {second} COMMIT")],
        &[&format!("BEGIN; SAVEPOINT a; TRUNCATE orders; {first} ROLLBACK TO a; TRUNCATE orders; {second} COMMIT")],
        &[&format!(
            "BEGIN; TRUNCATE orders; {first} SAVEPOINT a; TRUNCATE orders; {second} ROLLBACK TO a; {third} END"
        )],
        &[&format!("BEGIN; TRUNCATE orders; {second} ROLLBACK")],
        &[&format!("TRUNCATE documents, orders RESTART IDENTITY; {first} {LOAD_DOCUMENTS}")],
        &[&format!(
            "TRUNCATE orders; TRUNCATE documents; {LOAD_DOCUMENTS} {second} DELETE FROM orders WHERE id % 3 = 0"
        )],
        &["TRUNCATE days; COPY days FROM PROGRAM 'seq 40000'"],
        &["TRUNCATE orders; COPY orders (id) FROM PROGRAM 'seq 40000' (FREEZE)"],
        &[&format!(
            "TRUNCATE orders; ALTER TABLE orders DROP CONSTRAINT orders_pkey; {first} ALTER TABLE orders ADD PRIMARY KEY (id)"
        )],
        &[&format!("BEGIN; TRUNCATE orders; {third} PREPARE TRANSACTION 'p'"), "COMMIT PREPARED 'p'"],
        &[&format!("TRUNCATE orders; {second} ALTER TABLE orders ADD n int DEFAULT 7")],
    ] {
        trio.run_each(statements).await;
        trio.run("UPDATE orders SET note = 'later' WHERE id % 1000 = 0; UPDATE documents SET tags = '{}'").await;
        for table in ["orders", "documents", "early", "late"] {
            trio.assert_streamed(table).await;
        }
    }
}

#[tokio::test]
async fn a_load_is_staged_while_the_old_rows_answer_and_outlasts_restarts() {
    let mut trio = Trio::reading_wal(&format!("{ORDERS} INSERT INTO orders VALUES (1)")).await;
    let job = trio.begin(&format!("TRUNCATE orders; {}", many_orders(100_000))).await;
    trio.wait_for_staging().await;
    trio.decoder.restart().await;
    sql(&job, &many_orders(200_000)).await;
    trio.replica.restart().await;

    let (reader, count) = (trio.catch_up(&trio.replica).await, "SELECT count(*) FROM orders");
    sql(&reader, "BEGIN ISOLATION LEVEL REPEATABLE READ").await;
    assert_eq!(sql(&reader, count).await, ["1"]);
    sql(&job, "COMMIT").await;
    trio.assert_streamed("orders").await;
    assert_eq!(sql(&reader, count).await, ["1"]);
}

#[tokio::test]
async fn rows_are_right_when_their_table_was_altered_around_its_truncation() {
    let trio = Trio::reading_wal("CREATE TABLE items (id int PRIMARY KEY, n int)").await;
    let load = "INSERT INTO items SELECT g, g + 1 FROM generate_series(1, 20000) g;";
    for job in [
        format!("ALTER TABLE items ALTER n TYPE real; TRUNCATE items; {load}"),
        format!("BEGIN; ALTER TABLE items ALTER n TYPE int; SAVEPOINT a; TRUNCATE items; {load} COMMIT"),
        format!("TRUNCATE items; {load} ALTER TABLE items ALTER n TYPE int USING -n"),
        format!("TRUNCATE items; ALTER TABLE items DROP n, ADD n int; {load}"),
        format!("TRUNCATE items; {load} CLUSTER items USING items_pkey; DELETE FROM items WHERE id % 2 = 0"),
        format!(
            "TRUNCATE items; {load} ALTER TABLE items REPLICA IDENTITY NOTHING; UPDATE items SET id = -id;
             ALTER TABLE items REPLICA IDENTITY DEFAULT; {load}"
        ),
        format!("TRUNCATE items; {load} ALTER TABLE items DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (n)"),
    ] {
        trio.run_each(&[&job, "DELETE FROM items WHERE id % 1000 = 1"]).await;
        trio.assert_returns("items").await;
    }
}
