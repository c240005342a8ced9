//! A table that is written without a pause is copied all the same, and only when it must be.

use std::cell::Cell;
use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::sleep;

use super::promises::{PGOUTPUT, WAL, wait_for_answer};
use super::{ORDERS, Trio, decoder_at};
use crate::harness::{Node, Postgres, Relay, freshet, output_of, sql, wait_for};

const EVENTS: &str = "CREATE TABLE events (id bigserial PRIMARY KEY, n int, body text);
                      INSERT INTO events (n) VALUES (7);";
const LEDGER: &str = "CREATE TABLE ledger (batch int, body text); ALTER TABLE ledger REPLICA IDENTITY FULL;";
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
    tokio::select! {
        () = load => {}
        () = wait_for_answer(&trio.replica, FIRST_EVENT, "7") => {}
    }
    trio.assert_same("events").await;
}

/// A table with no key shows a row that came twice. Of the batches that are open as the copy begins, some have committed on the
/// source, some will, and some roll back, in whole or in part.
async fn load_while_it_is_copied(trio: &Trio, source: &Postgres) {
    let (is_copied, batches) = (Cell::new(false), Cell::new(0));
    let load = async |pause| {
        let loader = source.connect().await;
        while !is_copied.get() {
            let batch = batches.replace(batches.get() + 1);
            let rows = format!("INSERT INTO ledger SELECT {batch}, repeat('x', 1000) FROM generate_series(1, 400)");
            sql(&loader, &format!("BEGIN; {rows}; INSERT INTO orders VALUES ({batch}); SAVEPOINT s; {rows}")).await;
            sleep(Duration::from_millis(pause)).await;
            let change = format!(
                "UPDATE ledger SET body = 'changed' WHERE ctid = (SELECT min(ctid) FROM ledger WHERE batch = {batch})"
            );
            let end = ["COMMIT", "ROLLBACK TO s; COMMIT", &format!("ROLLBACK TO s; {change}; COMMIT"), "ROLLBACK"];
            sql(&loader, end[batch % end.len()]).await;
        }
    };
    let read = async {
        let client = source.connect().await;
        for _ in 0..2 {
            let copies = trio.copies_of("ledger");
            wait_for("a batch", async || (batches.get() > 3).then_some(())).await;
            output_of(freshet().args(["source", "recopy", "ledger", &trio.decoder.http_address]));
            wait_for("the copy", async || (trio.copies_of("ledger") > copies).then_some(())).await;
        }
        let replica = trio.replica.connect().await;
        let whole = "SELECT (SELECT count(DISTINCT batch) FROM ledger) = (SELECT count(*) FROM orders)";
        let answer = wait_for("the table to answer", async || replica.query_one(whole, &[]).await.ok()).await;
        assert!(answer.get::<_, bool>(0), "a batch shows in one table and not in the other");
        is_copied.set(true);
        client
    };
    let (.., client) = tokio::join!(load(170), load(290), load(530), read);
    sql(&client, "INSERT INTO orders VALUES (-1)").await;
    wait_for_answer(&trio.replica, "SELECT min(id) FROM orders", "-1").await;
    wait_for_answer(&trio.replica, "SELECT count(*) > 0 FROM ledger", "true").await;
    let sums = "SELECT count(*), sum(batch), count(*) FILTER (WHERE body = 'changed') FROM ledger";
    assert_eq!(sql(&trio.replica.connect().await, sums).await, sql(&client, sums).await);
}

#[tokio::test]
async fn a_copy_and_the_batches_that_overlap_it_add_up_exactly() {
    for front_end in [PGOUTPUT, WAL] {
        let trio = Trio::start_with(&format!("{ORDERS} {LEDGER}"), &front_end).await;
        load_while_it_is_copied(&trio, &trio.postgres).await;
    }
}

#[tokio::test]
async fn a_copy_from_a_standby_and_the_batches_that_overlap_it_add_up_exactly() {
    let mut primary = Postgres::start_at_least(16, &["wal_level=logical"]).await;
    sql(&primary.connect().await, &format!("{ORDERS} {LEDGER} CREATE PUBLICATION reports FOR ALL TABLES")).await;
    let (postgres, source) = (primary.standby().await, primary.connect().await);
    let mut decoder = decoder_at(&postgres.address, &[&PGOUTPUT[..], &["--publication", "reports"]].concat());
    decoder.start();
    wait_for("the decoder to be ready", async || {
        sql(&source, "SELECT pg_log_standby_snapshot()").await;
        decoder.status().await.ready.then_some(())
    })
    .await;
    let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    load_while_it_is_copied(&trio, &primary).await;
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
            wait_for_answer(&replica, FIRST_EVENT, "7").await;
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
