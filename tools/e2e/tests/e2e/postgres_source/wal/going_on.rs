//! Whatever else the server's WAL holds, and wherever its records end, commits go on arriving.

use std::cell::Cell;

use freshet_net::status::Role;
use rand::RngCore;
use tokio::sync::Mutex;
use tokio_postgres::Client;

use super::super::promises::{WAL, follow_database, log_in, wait_for_answer, wait_for_row};
use super::super::{ORDERS, Trio, decoder_at, source_with};
use crate::harness::{Node, Relay, sql, wait_for};

const COUNT: &str = "SELECT count(*) FROM orders";

/// Each new column puts two invalidations in the record, which is cheaper than 4.5 million subtransactions.
#[tokio::test]
async fn a_commit_record_of_18_mb_in_another_database_is_passed_over() {
    let trio = Trio::reading_wal(ORDERS).await;
    trio.postgres.create_database("other").await;
    let other = log_in(&trio.postgres, "freshet", "other").await;
    let columns: Vec<_> = (0..1600).map(|n| format!("c{n} int")).collect();
    sql(&other, "BEGIN").await;
    for n in 0..360 {
        sql(&other, &format!("CREATE TABLE wide{n} ({})", columns.join(", "))).await;
    }
    sql(&other, "COMMIT").await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    wait_for_answer(&trio.replica, COUNT, "1").await;
    assert_eq!(trio.copies().await, 1);
}

/// Writes a record that begins on one page, and ends 8 bytes past the next one's header.
async fn end_just_past_a_header(source: &Client) {
    const END: i64 = 32;
    let offset = async || -> i64 {
        sql(source, "SELECT (pg_current_wal_insert_lsn() - '0/0') % 8192").await[0].parse().unwrap()
    };
    let emit = async |bytes: i64| {
        sql(source, &format!("SELECT pg_logical_emit_message(false, 'p', repeat(' ', {bytes}))")).await;
    };
    while offset().await != END {
        let before = offset().await;
        emit(1000).await;
        if (1000..6000).contains(&before) {
            let after = offset().await;
            emit(8192 - after + END - 24 - (after - before - 1000)).await;
        }
    }
}

#[tokio::test]
async fn a_slot_may_be_made_when_the_last_record_has_just_run_over_its_page() {
    let postgres = source_with(&format!("{ORDERS} INSERT INTO orders VALUES (1)")).await;
    let (relay, padder) = (Relay::to(&postgres.address).await, Mutex::new(postgres.connect().await));
    let is_making_slot = Cell::new(false);
    let pad = async |request: &str| {
        let padder = padder.lock().await;
        if request.contains("pg_create_physical_replication_slot") {
            is_making_slot.set(true);
        } else if request.contains("CREATE_REPLICATION_SLOT") {
            is_making_slot.set(false);
        } else if is_making_slot.get() {
            end_just_past_a_header(&padder).await;
        }
    };
    let story = async {
        let mut decoder = decoder_at(&relay.address, &WAL);
        let mut replica = Node::new(Role::Replica, &["--upstream", &decoder.peer_address]);
        decoder.start();
        replica.start();
        decoder.wait_until("has copied", |status| status.totals.base_backups > 0).await;
        sql(&postgres.connect().await, "INSERT INTO orders VALUES (2)").await;
        wait_for_answer(&replica, COUNT, "2").await;
    };
    relay.during(pad, story).await;
}

#[tokio::test]
async fn no_slot_keeps_wal_for_a_database_that_was_swapped_out_by_renames() {
    let postgres = source_with("").await;
    for (database, id) in [("shop", 1), ("shop_new", 2)] {
        postgres.create_database(database).await;
        sql(&log_in(&postgres, "freshet", database).await, &format!("{ORDERS} INSERT INTO orders VALUES ({id})")).await;
    }
    let trio = follow_database(postgres, "shop", &[WAL, ["--max-source-wal", "20MB"]].concat()).await;
    let source = trio.postgres.connect().await;
    sql(&source, "ALTER DATABASE shop ALLOW_CONNECTIONS false").await;
    wait_for("the databases to be swapped", async || {
        sql(&source, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname ~ '^shop'").await;
        let swap = "ALTER DATABASE shop RENAME TO shop_old; ALTER DATABASE shop_new RENAME TO shop";
        source.simple_query(swap).await.ok()
    })
    .await;
    wait_for_answer(&trio.replica, "SELECT id FROM orders", "2").await;

    let began = &trio.run("SELECT pg_current_wal_lsn()").await[0];
    trio.run_each(&["SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal()"; 3]).await;
    trio.wait_on_source(&format!("NOT EXISTS (SELECT FROM pg_replication_slots WHERE restart_lsn <= '{began}')")).await;
}

#[tokio::test]
async fn nor_on_any_host_for_one_that_was_dropped_or_renamed_with_none_in_its_place() {
    for statement in ["DROP DATABASE shop", "ALTER DATABASE shop RENAME TO shop_old"] {
        let mut postgres = source_with("").await;
        postgres.create_database("shop").await;
        let standby = postgres.standby().await;
        let url = format!("postgres://freshet@{},{}/shop", postgres.address, standby.address);
        let mut decoder = Node::new(Role::Decoder, &["--source", &url, "--read", "wal", "--max-source-wal", "20MB"]);
        decoder.restart().await;
        let (source, other) = (postgres.connect().await, standby.connect().await);
        let ours = "SELECT FROM pg_replication_slots WHERE slot_name ~ '^freshet'";
        wait_for_row(&other, ours).await;
        sql(&source, "ALTER DATABASE shop ALLOW_CONNECTIONS false").await;
        wait_for("the database to go", async || {
            sql(&source, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'shop'").await;
            source.simple_query(statement).await.ok()
        })
        .await;
        for _ in 0..3 {
            sql(&source, "SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal()").await;
        }
        for host in [&source, &other] {
            wait_for_row(host, &format!("SELECT WHERE NOT EXISTS ({ours})")).await;
        }
    }
}

#[tokio::test]
async fn a_long_value_shows_beside_open_jobs_that_have_written_such_values() {
    let trio = Trio::reading_wal("CREATE TABLE files (id int PRIMARY KEY, body bytea)").await;
    let (mut jobs, mut file) = (Vec::new(), vec![0; 1_000_000]);
    rand::rng().fill_bytes(&mut file);
    for id in 0..70 {
        let job = trio.begin("").await;
        job.execute("INSERT INTO files VALUES ($1, $2)", &[&id, &file]).await.unwrap();
        jobs.push(job);
    }
    sql(jobs.last().unwrap(), "COMMIT").await;
    trio.run("INSERT INTO files VALUES (-1, 'small')").await;
    assert_eq!(trio.read("SELECT sum(length(body)) FROM files").await, ["1000005"]);
}

#[tokio::test]
async fn a_commit_of_another_database_that_waits_for_a_standby_holds_up_none_of_ours() {
    let trio = Trio::reading_wal_with(ORDERS, &["synchronous_standby_names=away", "synchronous_commit=local"]).await;
    trio.postgres.create_database("other").await;
    let other = log_in(&trio.postgres, "freshet", "other").await;
    tokio::spawn(async move { other.simple_query("SET synchronous_commit = on; CREATE TABLE unrelated ()").await });
    let is_held = "EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND datname = 'other')";
    trio.wait_on_source(is_held).await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    wait_for_answer(&trio.replica, COUNT, "1").await;
    assert_eq!(trio.run(&format!("SELECT {is_held}")).await, ["t"]);
}
