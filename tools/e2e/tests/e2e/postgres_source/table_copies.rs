//! The copy of one table, beside the stream.

use tokio_postgres::error::SqlState;

use super::promises::PGOUTPUT;
use super::{ORDERS, Trio, many_orders};
use crate::harness::{assert_mentions, sql, wait_for};

const LINES: &str = "CREATE TABLE lines (id int PRIMARY KEY, n int);";

/// `ALTER PUBLICATION` does not wait for the writer, whose first row is never sent.
#[tokio::test]
async fn a_copy_waits_for_those_who_wrote_the_table_before_it_was_published_and_so_do_queries() {
    let trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    let job_elsewhere = trio.begin(&many_orders(100)).await;
    trio.decoder.pause();
    trio.run(LINES).await;
    let writer = trio.begin("INSERT INTO lines VALUES (1, 1)").await;
    trio.decoder.resume();
    trio.wait_on_source("EXISTS (SELECT FROM pg_publication_tables WHERE tablename = 'lines')").await;
    trio.run("INSERT INTO lines VALUES (2, 2); INSERT INTO orders VALUES (1)").await;
    trio.assert_same("orders").await;

    let (report, dashboard) = (trio.replica.connect().await, trio.replica.connect().await);
    sql(&report, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM orders").await;
    let refusal = report.simple_query("SELECT * FROM lines").await.unwrap_err();
    assert_eq!(refusal.code(), Some(&SqlState::T_R_SERIALIZATION_FAILURE));
    let timed_out = dashboard.simple_query("SET statement_timeout = '100ms'; SELECT * FROM lines").await.unwrap_err();
    assert_eq!(timed_out.code(), Some(&SqlState::QUERY_CANCELED), "it waits");

    sql(&writer, "INSERT INTO lines VALUES (3, 3); COMMIT").await;
    trio.assert_returns("lines").await;
    sql(&job_elsewhere, "COMMIT").await;
    trio.assert_same("orders").await;
    assert_eq!(trio.copies().await, 1);
}

#[tokio::test]
async fn a_copy_that_a_kill_interrupts_starts_over() {
    let mut trio = Trio::start(&format!("{ORDERS} {LINES}")).await;
    trio.run("INSERT INTO lines SELECT g, g FROM generate_series(1, 100000) g").await;
    for round in 0..3 {
        trio.run("ALTER TABLE lines ALTER n TYPE int USING n + 1").await;
        trio.catch_up(&trio.replica).await;
        trio.run(&format!("DELETE FROM lines WHERE id % 10 = {round}")).await;
        trio.decoder.restart().await;
        trio.run("UPDATE lines SET n = 0 WHERE id % 1000 = 7").await;
        trio.assert_returns("lines").await;
    }
    assert_eq!(trio.copies().await, 0);
}

#[tokio::test]
async fn the_first_copy_and_one_tables_copy_both_go_to_segments() {
    let trio = Trio::start_with(&format!("{ORDERS} {}", many_orders(1)), &["--copy-range", "8MB"]).await;
    trio.assert_same("orders").await;
    let first = trio.replica.status().await.totals.sealed_segments;
    assert!(first > 0);

    trio.run("ALTER TABLE orders ALTER note TYPE text USING note || '!'; DELETE FROM orders WHERE id = 7").await;
    trio.assert_returns("orders").await;
    assert!(trio.replica.status().await.totals.sealed_segments > first);
}

/// As on a managed service.
#[tokio::test]
async fn a_user_who_owns_only_some_tables_follows_those_and_the_others_once_it_may() {
    let schema = format!(
        "CREATE ROLE ann LOGIN REPLICATION; CREATE ROLE bob; GRANT CREATE ON DATABASE postgres TO ann;
         {ORDERS} ALTER TABLE orders OWNER TO ann;
         CREATE TABLE wages (id int PRIMARY KEY); ALTER TABLE wages OWNER TO ann, ENABLE ROW LEVEL SECURITY;
         CREATE TABLE scratch (n int)"
    );
    let trio = Trio::start_as("ann", &schema, &["--read", "pgoutput", "--exclude", "scratch"]).await;
    trio.run(&format!(
        "{LINES} ALTER TABLE lines OWNER TO bob; INSERT INTO lines VALUES (1); INSERT INTO orders VALUES (1)"
    ))
    .await;
    trio.assert_same("orders").await;
    let replica = trio.replica.connect().await;
    let absence = replica.simple_query("SELECT * FROM scratch").await.unwrap_err();
    assert_eq!(absence.code(), Some(&SqlState::UNDEFINED_TABLE));

    for remedy in ["GRANT SELECT ON public.lines TO ann", "GRANT bob TO ann"] {
        wait_for(remedy, async || trio.wait_until_set_aside("lines").await.contains(remedy).then_some(())).await;
        trio.run(remedy).await;
    }
    trio.assert_returns("lines").await;

    trio.assert_returns("wages").await;
    trio.run("ALTER TABLE wages FORCE ROW LEVEL SECURITY").await;
    assert_mentions(&trio.wait_until_set_aside("wages").await, &["a policy hides", "ALTER ROLE ann BYPASSRLS"]);
    trio.run("ALTER ROLE ann BYPASSRLS").await;
    trio.run("INSERT INTO wages VALUES (1)").await;
    trio.assert_returns("wages").await;
    assert_eq!(trio.copies().await, 1, "all tables have been copied again");
}
