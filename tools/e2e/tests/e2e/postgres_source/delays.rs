//! Open bugs that only delay. Their tests go by the clock, so each may or may not show.

use std::time::{Duration, Instant};

use futures::future::join_all;

use super::right_or_refused::try_sql;
use super::{ORDERS, Trio};
use crate::harness::{Shows, expect_failure, sql, wait_for};

const HELD_UP: Shows = Shows::SometimesSaying("it was held up");

async fn assert_at_most(took: Duration, millis_max: u128) {
    assert!(took.as_millis() <= millis_max, "it was held up for {took:?}");
}

/// How long a wait takes for the first commit after a restart of the source.
async fn wait_after_a_restart(schema: &str) -> Duration {
    let mut trio = Trio::start(&format!("{ORDERS} {schema}")).await;
    let reader = trio.catch_up(&trio.replica).await;
    trio.postgres.stop().await;
    trio.postgres.restart().await;
    let written = trio.run("INSERT INTO orders VALUES (1); COMMIT; SELECT pg_current_wal_lsn()").await.remove(0);
    let began = Instant::now();
    sql(&reader, &format!("WAIT FOR LSN '{written}'")).await;
    began.elapsed()
}

#[tokio::test]
async fn a_collated_key_does_not_hold_up_commits_after_a_restart() {
    let took = wait_after_a_restart(r#"CREATE TABLE accounts (name text COLLATE "und-x-icu" PRIMARY KEY);"#).await;
    expect_failure("restart-waits-for-all-collations-and-zones", HELD_UP, assert_at_most(took, 900)).await;
}

#[tokio::test]
async fn a_recount_holds_up_no_reader_of_another_table() {
    const LOOKUP: &str = "SELECT n FROM visits WHERE id = 0";
    let visits = "CREATE TABLE visits (id int8 PRIMARY KEY, n int);
        INSERT INTO visits SELECT hashint8extended(g, 0), 0 FROM generate_series(1, 700000) AS g;";
    let trio = Trio::start(&format!("{ORDERS} {visits}")).await;
    let other = trio.catch_up(&trio.replica).await;
    wait_for("the copy", async || try_sql(&other, LOOKUP).await.ok()).await;
    let readers = join_all((0..16).map(|_| trio.catch_up(&trio.replica))).await;
    trio.run("UPDATE visits SET n = 1 WHERE id % 3 = 0").await;
    trio.run("INSERT INTO visits VALUES (0, 0); REINDEX TABLE visits").await;
    let until_shown = readers.iter().map(async |reader| while sql(reader, LOOKUP).await.is_empty() {});
    let mut slowest = Duration::ZERO;
    let read_orders = async {
        loop {
            let began = Instant::now();
            sql(&other, "TABLE orders").await;
            slowest = slowest.max(began.elapsed());
        }
    };
    tokio::select! {
        _ = join_all(until_shown) => {}
        () = read_orders => {}
    }
    expect_failure("recount-holds-up-readers-of-all-tables", HELD_UP, assert_at_most(slowest, 50)).await;
}
