//! The source holds several rows under one primary key, although its catalog says that it cannot.

use super::super::{ORDERS, Trio};
use crate::harness::{Shows, expect_failure};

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
    expect_failure("index-switched-off-between-readings-loses-rows", LOST, trio.assert_returns("orders")).await;
}

#[tokio::test]
async fn repeated_keys_are_deleted_only_once_the_index_is_on_again() {
    let trio = trio_with_an_order().await;
    trio.run_each(&[SWITCH_OFF, LOAD, SWITCH_ON]).await;
    let replica = trio.catch_up(&trio.replica).await;
    crate::harness::wait_for("the copy", async || replica.simple_query("TABLE orders").await.ok()).await;
    trio.run_each(&[MEND, "REINDEX TABLE orders"]).await;
    expect_failure("duplicates-removed-after-a-failed-reindex-lose-rows", LOST, trio.assert_returns("orders")).await;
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
    expect_failure("key-whose-type-loses-a-field-loses-rows", LOST, trio.assert_returns("stock")).await;
}
