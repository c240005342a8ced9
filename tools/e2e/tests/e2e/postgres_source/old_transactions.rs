//! A decoder with no checkpoint of the catalog starts beside a transaction that is older than its knowledge of the catalog's pages.

use super::promises::{WAL, log_in, wait_for_answer, wait_for_log};
use super::{ORDERS, Trio};
use crate::harness::{Shows, expect_failure, rows_or_refusal, sql, wait_for, within};

const HANDED_OVER: &str = "the catalog is taken from the WAL";

async fn start() -> Trio {
    let roles = "CREATE ROLE clerks; CREATE ROLE ann LOGIN IN ROLE clerks; GRANT SELECT ON orders TO clerks";
    let trio = Trio::start_with(&format!("{ORDERS} {roles}"), &WAL).await;
    wait_for_answer(&trio.replica, "SELECT count(*) FROM orders", "0").await;
    wait_for_log(&trio.decoder, HANDED_OVER).await;
    trio
}

async fn wait_for_second_hand_over(trio: &Trio) {
    wait_for("polling to end", async || trio.decoder.log().matches(HANDED_OVER).nth(1).map(drop)).await;
}

#[tokio::test]
async fn one_of_another_database_is_not_awaited_and_its_change_of_roles_arrives() {
    let mut trio = start().await;
    trio.postgres.create_database("other").await;
    let old = log_in(&trio.postgres, "freshet", "other").await;
    sql(&old, "BEGIN; SAVEPOINT s; REVOKE clerks FROM ann").await;
    trio.run("CHECKPOINT").await;
    trio.decoder.kill_and_lose_catalog();
    trio.decoder.restart().await;
    wait_for_second_hand_over(&trio).await;
    let ann = trio.replica_as("ann").await;
    sql(&ann, "TABLE orders").await;
    sql(&old, "COMMIT").await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    trio.assert_returns("orders").await;
    assert!(rows_or_refusal(&ann, "TABLE orders").await.is_err(), "ann has kept her right");
}

#[tokio::test]
async fn nor_is_one_that_idles_in_ours() {
    let mut trio = start().await;
    let _idle = trio.begin("SELECT pg_current_xact_id()").await;
    trio.decoder.kill_and_lose_catalog();
    trio.decoder.restart().await;
    let promise = within(3, "polling to end", wait_for_second_hand_over(&trio));
    expect_failure("open-job-keeps-the-catalog-polled", Shows::Saying("polling to end"), promise).await;
}
