//! The source holds several rows under one primary key, although its catalog says that it cannot.

use super::super::{ORDERS, Trio};
use crate::harness::{Shows, expect_failure, wait_for};

const SWITCH_OFF: &str = "UPDATE pg_index SET indisready = false WHERE indrelid = 'orders'::regclass";
const SWITCH_ON: &str = "UPDATE pg_index SET indisready = true WHERE indrelid = 'orders'::regclass";
const LOAD: &str = "INSERT INTO orders VALUES (1, 'new')";
const MEND: &str = "DELETE FROM orders WHERE note = 'old'";
const LOST: Shows = Shows::Saying("the number of rows");

async fn trio_with_an_order() -> Trio {
    let trio = Trio::following(&format!("{ORDERS} INSERT INTO orders VALUES (1, 'old')")).await;
    trio.assert_returns("orders").await;
    trio
}

#[tokio::test]
async fn an_index_is_switched_off_and_on_between_two_readings() {
    let mut trio = trio_with_an_order().await;
    trio.run_unseen(&[SWITCH_OFF, LOAD, MEND, SWITCH_ON, "REINDEX TABLE orders"]).await;
    trio.assert_returns("orders").await;
    let reload = format!("TRUNCATE orders; INSERT INTO orders VALUES (1, 'old'); {SWITCH_OFF}; {LOAD}; {SWITCH_ON}");
    let reload = format!("{reload}; {MEND}; REINDEX TABLE orders");
    trio.wait_for_hand_overs(2).await;
    trio.run(&reload).await;
    trio.assert_returns("orders").await;
    trio.run_unseen(&[&reload]).await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn an_index_that_was_off_unseen_is_no_key_until_it_is_rebuilt() {
    let mut trio = trio_with_an_order().await;
    // The index lacks the first of these rows, and so lets its key in again. No query here may use it.
    let (insert, query) = ("INSERT INTO orders VALUES (2, 'new')", "SELECT * FROM orders ORDER BY note");
    for statements in [&[SWITCH_OFF, insert, SWITCH_ON][..], &[insert]] {
        trio.run_unseen(statements).await;
        let replica = trio.catch_up(&trio.replica).await;
        wait_for("the copy", async || replica.simple_query(query).await.ok()).await;
        assert_eq!(trio.read(query).await, trio.run(query).await);
    }
}

#[tokio::test]
async fn with_pgoutput_a_table_is_set_aside_until_its_index_is_rebuilt() {
    let schema = format!("{ORDERS} INSERT INTO orders VALUES (1, 'old')");
    let mut trio = Trio::start_with(&schema, &["--read", "pgoutput"]).await;
    trio.assert_returns("orders").await;
    trio.run_unseen(&[SWITCH_OFF, LOAD, SWITCH_ON]).await;
    assert!(trio.wait_until_set_aside("orders").await.contains("REINDEX INDEX public.orders_pkey"));
    trio.run_each(&[MEND, "REINDEX INDEX public.orders_pkey"]).await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn ordinary_upkeep_of_a_key_costs_no_copy() {
    // The update leaves a chain that has the new index marked with `indcheckxmin`, which REINDEX clears.
    let mut trio = Trio::start(
        "CREATE TABLE orders (id int, note text); INSERT INTO orders VALUES (0); UPDATE orders SET id = 1;
         ALTER TABLE orders ADD PRIMARY KEY (id)",
    )
    .await;
    trio.assert_returns("orders").await;
    assert_eq!(trio.run("SELECT indcheckxmin FROM pg_index WHERE indrelid = 'orders'::regclass").await, ["t"]);
    for upkeep in [
        "REINDEX TABLE orders",
        "ALTER TABLE orders CLUSTER ON orders_pkey",
        "REINDEX TABLE CONCURRENTLY orders",
        "ALTER TABLE orders REPLICA IDENTITY USING INDEX orders_pkey",
        "VACUUM (FULL, FREEZE) pg_index",
    ] {
        trio.run_unseen(&[upkeep]).await;
        trio.assert_returns("orders").await;
        assert_eq!(trio.copies_of("orders"), 0, "{upkeep}");
    }
}

#[tokio::test]
async fn an_index_is_switched_off_and_then_replaced_between_two_readings() {
    let mut trio = trio_with_an_order().await;
    trio.run_unseen(&[SWITCH_OFF, LOAD, MEND, SWITCH_ON, "REINDEX TABLE CONCURRENTLY orders"]).await;
    expect_failure("index-switched-off-and-replaced-unseen-loses-rows", LOST, trio.assert_returns("orders")).await;
}

#[tokio::test]
async fn repeated_keys_are_deleted_only_once_the_index_is_on_again() {
    let trio = trio_with_an_order().await;
    trio.run_each(&[SWITCH_OFF, LOAD, SWITCH_ON]).await;
    let replica = trio.catch_up(&trio.replica).await;
    wait_for("the copy", async || replica.simple_query("TABLE orders").await.ok()).await;
    assert_eq!(trio.read("SELECT note FROM orders WHERE id = 1 ORDER BY note").await, ["new", "old"]);
    trio.run_each(&[MEND, "REINDEX TABLE orders"]).await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn the_type_of_a_key_loses_the_field_that_told_its_rows_apart() {
    let trio = Trio::following(
        "CREATE TYPE place AS (aisle int, shelf int); CREATE TABLE stock (n int, at place PRIMARY KEY);
         INSERT INTO stock VALUES (1, '(1,1)'), (1, '(1,2)')",
    )
    .await;
    trio.assert_returns("stock").await;
    trio.run("ALTER TYPE place DROP ATTRIBUTE shelf").await;
    trio.assert_returns("stock").await;
}
