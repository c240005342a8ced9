//! A table that needs a copy answers again while its writers are still open.

use super::super::promises::allow_for;
use super::super::{ORDERS, Trio, many_orders};
use crate::harness::{sql, wait_for};

const OTHER_KEY: &str = "ALTER TABLE orders DROP CONSTRAINT orders_pkey, ADD PRIMARY KEY (id, note)";

#[tokio::test]
async fn a_copy_does_not_wait_for_a_job_that_follows_the_migration() {
    let trio = Trio::following(&format!("{ORDERS} INSERT INTO orders VALUES (-1, 'old'), (-2, 'old')")).await;
    trio.assert_returns("orders").await;
    // The stream meets the job's rows before the copy can begin.
    trio.decoder.pause();
    trio.run(OTHER_KEY).await;
    let job = trio.begin(&format!("UPDATE orders SET note = 'new' WHERE id = -1; {}", many_orders(0))).await;
    trio.run("DELETE FROM orders WHERE id = -2").await;
    trio.decoder.resume();
    trio.assert_returns("orders").await;

    sql(&job, &format!("{} COMMIT", many_orders(100_000))).await;
    trio.assert_same("orders").await;
    assert_eq!(trio.copies_of("orders"), 1);
}

#[tokio::test]
async fn nor_for_a_small_writer_even_if_the_rows_are_counted() {
    let schema = "CREATE TABLE marks (n int, spare int); ALTER TABLE marks REPLICA IDENTITY FULL;
                  INSERT INTO marks VALUES (1), (1), (2)";
    let trio = Trio::following(schema).await;
    trio.assert_returns("marks").await;
    trio.decoder.pause();
    trio.run("ALTER TABLE marks DROP spare").await;
    let writer = trio.begin("INSERT INTO marks VALUES (1); DELETE FROM marks WHERE n = 2").await;
    trio.decoder.resume();
    trio.assert_returns("marks").await;

    sql(&writer, "COMMIT").await;
    assert_eq!(trio.read("SELECT n FROM marks").await, ["1", "1", "1"]);
    assert_eq!(trio.copies_of("marks"), 1);
}

#[tokio::test]
async fn a_table_that_has_never_had_a_row_gets_its_key_with_no_copy() {
    let trio =
        Trio::following("CREATE TABLE events (day int, id int, PRIMARY KEY (day, id)) PARTITION BY LIST (day)").await;
    trio.run_each(&[
        "CREATE TABLE empty (LIKE events); CREATE TABLE loaded (LIKE events)",
        "INSERT INTO loaded VALUES (2, 1)",
        "ALTER TABLE events ATTACH PARTITION empty FOR VALUES IN (1); ALTER TABLE events ATTACH PARTITION loaded FOR VALUES IN (2)",
        "INSERT INTO events VALUES (1, 1), (1, 2); DELETE FROM empty WHERE id = 1",
    ])
    .await;
    trio.assert_returns("events").await;
    assert_eq!([trio.copies_of("empty"), trio.copies_of("loaded")], [0, 1]);
}

/// No old key is logged while the index is invalid. Making it valid again takes no lock against
/// writers, and nor does what is done beside that. An index that is made invalid while the decoder
/// looks on has lapsed, and would not become the key again.
#[tokio::test]
async fn an_update_from_before_a_key_was_valid_again_is_left_to_the_copy() {
    let set_valid = |it| format!("UPDATE pg_index SET indisvalid = {it} WHERE indrelid = 'orders'::regclass");
    for beside in ["", "GRANT SELECT ON orders TO PUBLIC", "ALTER TABLE orders SET (autovacuum_enabled = true)"] {
        let trio = Trio::following(&format!("{ORDERS} INSERT INTO orders VALUES (1), (2); {}", set_valid(false))).await;
        trio.assert_returns("orders").await;
        let writer = trio.begin("UPDATE orders SET id = 3 WHERE id = 1").await;
        trio.run(&format!("{}; {beside}", set_valid(true))).await;
        let reader = trio.catch_up(&trio.replica).await;
        let answers = wait_for("the copy", async || reader.simple_query("TABLE orders").await.ok().map(drop));
        assert!(!allow_for(3, answers).await, "the copy has not waited for the writer, beside {beside:?}");
        sql(&writer, "COMMIT").await;
        trio.assert_returns("orders").await;
        assert_eq!(trio.copies_of("orders"), 1, "the key has not returned");
    }
}

#[tokio::test]
async fn so_is_one_from_while_a_followed_key_was_invalid() {
    let trio = Trio::following(&format!("{ORDERS} INSERT INTO orders VALUES (1), (2)")).await;
    let set_valid = |it| format!("UPDATE pg_index SET indisvalid = {it} WHERE indrelid = 'orders'::regclass");
    trio.run(&set_valid(false)).await;
    trio.assert_returns("orders").await;
    let writer = trio.begin("UPDATE orders SET id = 3 WHERE id = 1").await;
    trio.run(&set_valid(true)).await;
    trio.catch_up(&trio.replica).await;
    sql(&writer, "COMMIT").await;
    trio.assert_returns("orders").await;
}

/// `ALTER TYPE` does not wait for those who write a table that has the type.
#[tokio::test]
async fn a_table_is_not_taken_for_empty_once_an_open_load_has_sent_rows_to_it() {
    let trio = Trio::reading_wal("CREATE TYPE address AS (street text)").await;
    wait_for("the catalog", async || trio.decoder.log().find("taken from the WAL from now on")).await;
    trio.run("CREATE TABLE customers (id int PRIMARY KEY, home address)").await;
    let job =
        trio.begin("INSERT INTO customers SELECT g, ROW(md5(g::text))::address FROM generate_series(1, 20000) g").await;
    trio.wait_for_staging().await;
    trio.run("ALTER TYPE address ADD ATTRIBUTE city text").await;
    sql(&job, "COMMIT").await;
    trio.assert_returns("customers").await;
    assert!(!trio.decoder.log().contains("please report this bug"), "{}", trio.decoder.log());
}
