//! Before 19, a logical sender has a segmentation fault at a row of a partition whose `DETACH CONCURRENTLY` was
//! interrupted, if its publication is of all tables and goes by their roots. The whole server then restarts.

use super::promises::PGOUTPUT;
use super::{ORDERS, Trio, source_with};
use crate::harness::{assert_mentions, error_of, freshet, sql, wait_for};

const EVENTS: &str = "CREATE TABLE events (id int PRIMARY KEY) PARTITION BY LIST (id);
    CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1); CREATE PUBLICATION shared FOR ALL TABLES;";
const BY_ROOTS: &str = "ALTER PUBLICATION shared SET (publish_via_partition_root)";
const REFUSAL: &str = "publication shared can make the source crash";
const HAS_THE_FAULT: &str = "SELECT current_setting('server_version_num')::int < 190000";

#[tokio::test]
async fn a_publication_that_can_crash_the_source_is_refused() {
    let postgres = source_with(&format!("{EVENTS} {BY_ROOTS}")).await;
    if sql(&postgres.connect().await, HAS_THE_FAULT).await == ["t"] {
        let check = ["source", "check", "--source", &postgres.url(), "--publication", "shared"];
        assert_mentions(
            &error_of(freshet().args(check).args(PGOUTPUT)),
            &[REFUSAL, "publish_via_partition_root = false"],
        );
    }
}

#[tokio::test]
async fn a_sender_that_has_crashed_twice_is_not_started_there_again() {
    let trio = Trio::start_with(&format!("{ORDERS} {EVENTS}"), &[PGOUTPUT, ["--publication", "shared"]].concat()).await;
    trio.assert_returns("events").await;
    trio.run(BY_ROOTS).await;
    let reader = trio.begin("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT FROM events").await;
    let detacher = trio.postgres.connect().await;
    let interrupt = async {
        trio.wait_on_source("bool_or(inhdetachpending) FROM pg_inherits").await;
        trio.run("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE starts_with(query, 'ALTER TABLE')").await;
    };
    let (detached, ()) =
        tokio::join!(detacher.batch_execute("ALTER TABLE events DETACH PARTITION events_1 CONCURRENTLY"), interrupt);
    assert!(detached.is_err());
    // The crash may come before the answer.
    let _ = reader.batch_execute("COMMIT; INSERT INTO events_1 VALUES (1); INSERT INTO orders VALUES (1)").await;

    let crashes = || trio.postgres.log().matches("terminated by signal").count();
    let replica = trio.replica.connect().await;
    wait_for("the decoder to give up, or to get past the row", async || {
        let has_passed = replica.query_one("TABLE orders", &[]).await.is_ok();
        (has_passed || crashes() > 2 || trio.decoder.log().contains(REFUSAL)).then_some(())
    })
    .await;
    assert!(crashes() <= 2, "the source has crashed {} times", crashes());
}
