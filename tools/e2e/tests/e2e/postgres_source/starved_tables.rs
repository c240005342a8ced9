//! With `pgoutput`, no table is kept from its readers for as long as an everyday load goes on.

use std::time::Duration;

use super::promises::follow;
use super::right_or_refused::PGOUTPUT;
use super::{ORDERS, Trio, source_with};
use crate::harness::{Node, Postgres, Shows, connect, expect_failure, rows_or_refusal, sql, wait_for, within};

async fn answers(replica: &Node, query: &str) {
    let answer = async || connect(&replica.url()).await.ok()?.simple_query(query).await.ok();
    within(15, "the table to answer", wait_for("an answer", answer)).await;
}

#[tokio::test]
async fn a_table_whose_writers_take_turns_with_a_lock_is_published() {
    let mut trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    trio.decoder.kill();
    trio.run("CREATE TABLE invoices (number serial PRIMARY KEY)").await;
    for _ in 0..3 {
        let worker = trio.postgres.connect().await;
        let turn = "BEGIN; LOCK invoices IN EXCLUSIVE MODE; INSERT INTO invoices DEFAULT VALUES; SELECT pg_sleep(0.03); COMMIT";
        tokio::spawn(async move { while worker.batch_execute(turn).await.is_ok() {} });
    }
    trio.decoder.restart().await;
    let promise = answers(&trio.replica, "SELECT count(*) FROM invoices");
    let shows = Shows::SometimesSaying("the table to answer");
    expect_failure("table-whose-writers-take-turns-is-never-published", shows, promise).await;
}

#[tokio::test]
async fn a_materialized_view_that_is_refreshed_often_answers() {
    let view = "CREATE MATERIALIZED VIEW totals AS SELECT id FROM generate_series(1, 50000) id; CREATE UNIQUE INDEX ON totals (id)";
    let trio = Trio::start_with(view, &PGOUTPUT).await;
    trio.assert_returns("totals").await;
    let refresher = trio.postgres.connect().await;
    sql(&refresher, "REFRESH MATERIALIZED VIEW totals").await;
    tokio::spawn(async move {
        while refresher.batch_execute("REFRESH MATERIALIZED VIEW totals").await.is_ok() {
            tokio::time::sleep(Duration::from_millis(30)).await;
        }
    });
    trio.catch_up(&trio.replica).await;
    let promise = answers(&trio.replica, "SELECT count(*) FROM totals");
    let shows = Shows::SometimesSaying("the table to answer");
    expect_failure("materialized-view-that-is-refreshed-often-never-answers", shows, promise).await;
}

#[tokio::test]
async fn a_new_owner_of_the_publication_takes_no_table_from_readers() {
    let publication = "CREATE ROLE app; CREATE PUBLICATION replicas FOR TABLE orders";
    let postgres = source_with(&format!("{ORDERS} {publication}")).await;
    let trio = follow(postgres, &["--read", "pgoutput", "--publication", "replicas"]).await;
    trio.assert_returns("orders").await;
    let _job = trio.begin("INSERT INTO orders VALUES (0, 'open')").await;
    trio.run("ALTER PUBLICATION replicas OWNER TO app").await;
    let answer = rows_or_refusal(&trio.catch_up(&trio.replica).await, "SELECT count(*) FROM orders").await;
    let promise = async { assert!(answer.is_ok(), "{answer:?}") };
    expect_failure("new-owner-of-the-publication-costs-a-copy-of-all", Shows::SometimesSaying("55006"), promise).await;
}

#[tokio::test]
async fn a_new_table_whose_first_column_was_widened_is_not_taken_for_an_excluded_partition() {
    let postgres = Postgres::start_at_least(18, &["wal_level=logical"]).await;
    sql(&postgres.connect().await, &format!("{ORDERS} CREATE TABLE audit (id int, day date) PARTITION BY RANGE (day)"))
        .await;
    let mut trio = follow(postgres, &["--read", "pgoutput", "--exclude", "audit"]).await;
    trio.assert_returns("orders").await;
    trio.decoder.kill();
    trio.run("CREATE TABLE uploads (id int PRIMARY KEY, day date)").await;
    trio.run("ALTER TABLE uploads ALTER id TYPE bigint").await;
    trio.decoder.restart().await;
    let promise = answers(&trio.replica, "SELECT count(*) FROM uploads");
    // Only the minor releases from November 2026 on write every later column's row.
    let shows = Shows::SometimesSaying("the table to answer");
    expect_failure("widened-column-is-taken-for-a-detachment", shows, promise).await;
}
