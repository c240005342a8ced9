//! A table that is written without a pause is copied all the same, and only when it must be.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::sleep;

use super::promises::{PGOUTPUT, wait_for_answer};
use super::{ORDERS, Trio, decoder_at};
use crate::harness::{Node, Postgres, Relay, Shows, expect_failure, sql, wait_for, within};

const EVENTS: &str = "CREATE TABLE events (id bigserial PRIMARY KEY, n int, body text);
                      INSERT INTO events (n) VALUES (7);";
const MIGRATION: &str = "ALTER TABLE events ALTER n TYPE bigint";
const FIRST_EVENT: &str = "SELECT n FROM events WHERE id = 1";

/// Each batch is large enough to be streamed, and one is always open.
#[tokio::test]
async fn a_table_is_copied_beside_loaders_whose_batches_overlap() {
    let trio = Trio::start_with(EVENTS, &PGOUTPUT).await;
    let batch = "INSERT INTO events (n, body) SELECT g, repeat('x', 1000) FROM generate_series(1, 200) g";
    trio.decoder.pause();
    trio.run(MIGRATION).await;
    let mut open = VecDeque::from([trio.begin(batch).await, trio.begin(batch).await]);
    trio.decoder.resume();
    trio.catch_up(&trio.replica).await;
    let load = async {
        loop {
            open.push_back(trio.begin(batch).await);
            sleep(Duration::from_millis(300)).await;
            sql(&open.pop_front().unwrap(), "COMMIT").await;
        }
    };
    expect_failure("copy-starves-beside-overlapping-loaders", Shows::Sometimes, async {
        tokio::select! {
            () = load => {}
            () = within(8, "the copy", wait_for_answer(&trio.replica, FIRST_EVENT, "7")) => {}
        }
    })
    .await;
}

#[tokio::test]
async fn a_busy_table_is_copied_from_a_standby_that_is_40_ms_away() {
    let mut primary = Postgres::start_at_least(16, &["wal_level=logical"]).await;
    sql(&primary.connect().await, &format!("{ORDERS} {EVENTS} CREATE PUBLICATION reports FOR ALL TABLES")).await;
    let standby = primary.standby().await;
    let relay = Relay::to(&standby.address).await;
    let mut decoder = decoder_at(&relay.address, &[&PGOUTPUT[..], &["--publication", "reports"]].concat());
    let (source, writer) = (primary.connect().await, primary.connect().await);
    let load = async {
        loop {
            sql(&writer, "INSERT INTO events (n) VALUES (1)").await;
            sleep(Duration::from_millis(1)).await;
        }
    };
    let story = async {
        decoder.start();
        wait_for("the decoder to be ready", async || {
            sql(&source, "SELECT pg_log_standby_snapshot()").await;
            decoder.status().await.ready.then_some(())
        })
        .await;
        let replica = Node::replica(&[&decoder], &[]).await;
        let migrate = async {
            sql(&source, &format!("{MIGRATION}; INSERT INTO orders VALUES (1)")).await;
            wait_for_answer(&replica, "SELECT id FROM orders", "1").await;
            let copied = within(10, "the copy", wait_for_answer(&replica, FIRST_EVENT, "7"));
            expect_failure("standby-copy-restarts-for-ever", Shows::Sometimes, copied).await;
        };
        tokio::select! {
            () = load => {}
            () = migrate => {}
        }
    };
    relay.during(async |_| sleep(Duration::from_millis(40)).await, story).await;
}

/// The source sends the job's rows the first time, when its cache has the table as published, and not the second.
#[tokio::test]
async fn a_restart_after_a_job_that_wrote_a_table_as_it_was_published_costs_no_copy() {
    let schema = format!("{ORDERS} CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t REPLICA IDENTITY NOTHING");
    let mut trio = Trio::start_with(&schema, &PGOUTPUT).await;
    trio.decoder.pause();
    trio.run("ALTER TABLE t REPLICA IDENTITY DEFAULT").await;
    let job = trio.begin("INSERT INTO t VALUES (1)").await;
    trio.decoder.resume();
    trio.wait_on_source("EXISTS (SELECT FROM pg_publication_tables WHERE tablename = 't')").await;
    trio.run("INSERT INTO t VALUES (2)").await;
    trio.catch_up(&trio.replica).await;
    sql(&job, "COMMIT").await;
    wait_for_answer(&trio.replica, "SELECT count(*) FROM t", "2").await;

    trio.postgres.restart().await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    wait_for_answer(&trio.replica, "SELECT id FROM orders", "1").await;
    assert!(!trio.decoder.log().contains("afresh"), "all tables were copied again");
}
