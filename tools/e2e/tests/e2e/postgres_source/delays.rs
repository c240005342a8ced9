//! Open bugs that only delay. Their tests go by the clock, so each may or may not show.

use std::time::{Duration, Instant};

use super::{ORDERS, Trio};
use crate::harness::{Shows, expect_failure, sql};

const HELD_UP: Shows = Shows::SometimesSaying("it was held up");

async fn assert_at_most(took: Duration, millis_max: u128) {
    assert!(took.as_millis() <= millis_max, "it was held up for {took:?}");
}

/// How long a wait takes for the first commit after a restart of the source.
async fn wait_after_a_restart() -> Duration {
    let mut trio = Trio::start(ORDERS).await;
    let reader = trio.catch_up(&trio.replica).await;
    trio.postgres.stop().await;
    trio.postgres.restart().await;
    let written = trio.run("INSERT INTO orders VALUES (1); COMMIT; SELECT pg_current_wal_lsn()").await.remove(0);
    let began = Instant::now();
    sql(&reader, &format!("WAIT FOR LSN '{written}'")).await;
    began.elapsed()
}

#[tokio::test]
async fn a_wait_that_spans_a_reconnection_ends_with_it() {
    let took = wait_after_a_restart().await;
    expect_failure("wait-across-a-reconnection-takes-a-second-more", HELD_UP, assert_at_most(took, 900)).await;
}
