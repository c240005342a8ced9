//! Rows that move, are replaced, or come without all of their values.

use futures::SinkExt;

use super::{ORDERS, Trio, decoder_at, many_orders};
use crate::harness::{Node, Postgres, assert_mentions, only_pgoutput, sql};

/// 320 kB that do not compress, and so are stored apart from their row.
const TOASTED: &str = "(SELECT string_agg(md5(g::text), '') FROM generate_series(1, 10000) g)";
const IS_BLOCKED: &str = "EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'transactionid')";

#[tokio::test]
async fn a_toasted_value_stays_with_its_row_through_updates_and_changes_of_key() {
    let table = "CREATE TABLE papers (id int PRIMARY KEY, reads int, body text);";
    let trio = Trio::start(&format!("{table} ALTER TABLE papers REPLICA IDENTITY FULL")).await;
    trio.run(&format!("INSERT INTO papers VALUES (1, 0, {TOASTED}), (2, 0, NULL); UPDATE papers SET reads = 1")).await;
    trio.run("UPDATE papers SET id = id + 10; UPDATE papers SET id = 1, reads = 2 WHERE id = 12").await;
    trio.assert_same("papers").await;
    assert_eq!(trio.copies().await, 1);
}

#[tokio::test]
async fn a_row_that_cannot_be_held_sets_its_table_aside_until_it_is_gone() {
    let trio = Trio::start(&format!("{ORDERS} CREATE TABLE papers (id int PRIMARY KEY, body text, n int)")).await;
    trio.run(&format!("INSERT INTO papers VALUES (1, {TOASTED}, 1)")).await;
    trio.run("UPDATE papers SET n = 2").await;
    trio.assert_same("papers").await;
    trio.run("UPDATE papers SET n = 3, body = repeat('x', 15000000)").await;
    trio.run("UPDATE papers SET n = 4").await;
    trio.assert_same("papers").await;
    assert_eq!(trio.copies_of("papers"), 0);

    trio.run("UPDATE papers SET body = repeat('x', 17000000); INSERT INTO orders VALUES (1)").await;
    assert_mentions(&trio.wait_until_set_aside("papers").await, &["one row takes", "change or delete that row"]);
    trio.assert_same("orders").await;
    trio.run("UPDATE papers SET body = 'short'").await;
    trio.assert_returns("papers").await;
    assert_eq!(trio.copies().await, 1);
}

#[tokio::test]
async fn a_truncation_of_several_tables_is_part_of_its_transaction() {
    let lines = "CREATE TABLE lines (id int PRIMARY KEY); INSERT INTO lines VALUES (1);";
    let mut trio = Trio::start(&format!("{ORDERS} {lines} {}", many_orders(0))).await;
    let job = trio.begin(&format!("{} TRUNCATE orders, lines; {}", many_orders(50_000), many_orders(10_000))).await;
    trio.wait_for_staging().await;
    assert_eq!(trio.read("SELECT count(*), (SELECT count(*) FROM lines) FROM orders").await, ["20000|1"]);
    sql(&job, "COMMIT").await;
    trio.assert_same("lines").await;
    trio.run("INSERT INTO lines VALUES (2); TRUNCATE lines; INSERT INTO lines VALUES (3)").await;
    trio.assert_same("orders").await;

    // A decoder must remember which table it is that now has the name.
    trio.decoder.restart().await;
    trio.run("INSERT INTO lines VALUES (4)").await;
    trio.assert_same("lines").await;
    assert_eq!(trio.copies().await, 0);
}

/// The insert is logged, and streamed, and only then waits to learn whether its key is free.
#[tokio::test]
async fn an_insert_outlives_a_delete_that_is_logged_after_it_but_commits_first() {
    let trio = Trio::start(&format!("{ORDERS} INSERT INTO orders VALUES (7, 'old')")).await;
    let (deleter, inserter) = (trio.begin("UPDATE orders SET note = 'doomed'").await, trio.begin("").await);
    let insert = format!("{} INSERT INTO orders VALUES (7, {TOASTED})", many_orders(100));
    tokio::join!(sql(&inserter, &insert), async {
        trio.wait_on_source(IS_BLOCKED).await;
        trio.wait_for_staging().await;
        sql(&deleter, "DELETE FROM orders; COMMIT").await;
    });
    assert_eq!(trio.read("SELECT count(*) FROM orders").await, ["0"]);
    sql(&inserter, "COMMIT").await;
    trio.assert_same("orders").await;
    assert!(!trio.decoder.log().contains("sent again"), "row by row, nothing needs to be");
}

/// COPY logs all these rows before it checks the key of the first.
#[tokio::test]
async fn so_does_a_row_of_a_copy() {
    let wide = "ALTER TABLE orders ALTER note SET DEFAULT repeat('x', 5000), ALTER note SET STORAGE PLAIN;";
    let trio = Trio::start(&format!("{ORDERS} {wide} INSERT INTO orders VALUES (1, 'old')")).await;
    let (deleter, inserter) = (trio.begin("UPDATE orders SET note = 'doomed'").await, trio.begin("").await);
    let copy = async {
        let mut sink = std::pin::pin!(inserter.copy_in("COPY orders (id) FROM STDIN").await.unwrap());
        sink.send(bytes::Bytes::from((1..=500).map(|id| format!("{id}\n")).collect::<String>())).await.unwrap();
        sink.finish().await.unwrap();
    };
    tokio::join!(copy, async {
        trio.wait_on_source(IS_BLOCKED).await;
        trio.wait_for_staging().await;
        sql(&deleter, "DELETE FROM orders; COMMIT").await;
    });
    sql(&inserter, "COMMIT").await;
    trio.assert_same("orders").await;
    assert_mentions(&trio.decoder.log(), &["a COPY must be sent again"]);
    assert_eq!(trio.copies().await, 1);
}

/// After a reconnect the sender forgets to say that the savepoint was rolled back, and its keys are free for others.
#[tokio::test]
async fn a_delete_does_not_overtake_an_insert_that_was_rolled_back() {
    let trio = Trio::start(ORDERS).await;
    let job = trio.begin(&format!("INSERT INTO orders VALUES (1); SAVEPOINT a; {}", many_orders(100))).await;
    trio.reconnect().await;
    sql(&job, "INSERT INTO orders VALUES (0)").await;
    trio.wait_for_staging().await;
    sql(&job, "ROLLBACK TO a").await;
    trio.run(&format!("{} DELETE FROM orders WHERE id > 100", many_orders(100))).await;
    sql(&job, "COMMIT").await;
    trio.assert_same("orders").await;
    assert!(!trio.decoder.log().contains("sent again"));
}

#[tokio::test]
async fn an_index_is_no_key_while_its_columns_not_null_is_not_valid() {
    let _front_end = only_pgoutput();
    let postgres = Postgres::start_at_least(18, &["wal_level=logical"]).await;
    let table = |name| {
        format!(
            "CREATE TABLE {name} (email text UNIQUE, id int); INSERT INTO {name} VALUES (NULL, 1), (NULL, 2);
             ALTER TABLE {name} ADD NOT NULL email NOT VALID;"
        )
    };
    let schema = format!("{} {} ALTER TABLE whole REPLICA IDENTITY FULL", table("whole"), table("keyless"));
    sql(&postgres.connect().await, &schema).await;
    let mut decoder = decoder_at(&postgres.address, &[]);
    decoder.restart().await;
    let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    trio.assert_same("whole").await;
    assert_mentions(&trio.wait_until_set_aside("keyless").await, &["REPLICA IDENTITY FULL"]);
}
