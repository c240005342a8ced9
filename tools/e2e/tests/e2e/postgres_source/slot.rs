//! What the decoder tells the slot, and what it does when the slot has been tampered with.

use std::fs;

use freshet_net::status::NodeStatus;

use super::promises::{PGOUTPUT, WAL};
use super::{ORDERS, Trio, decoder_at, many_orders};
use crate::harness::{Node, Postgres, assert_mentions, sql, wait_for};

#[tokio::test]
async fn a_slot_that_is_gone_or_has_been_moved_on_brings_a_fresh_copy() {
    let mut trio = Trio::start(ORDERS).await;
    let tamperings = [
        ("pg_replication_slot_advance(slot_name, pg_current_wal_lsn())", "has gone past"),
        ("pg_drop_replication_slot(slot_name)", "is gone"),
    ];
    for (id, (tampering, cause)) in tamperings.into_iter().enumerate() {
        trio.decoder.kill();
        trio.wait_on_source("NOT active FROM pg_replication_slots").await;
        trio.run(&format!("INSERT INTO orders VALUES ({id})")).await;
        trio.run(&format!("SELECT {tampering} FROM pg_replication_slots")).await;
        trio.decoder.restart().await;
        trio.assert_same("orders").await;
        assert_mentions(&trio.decoder.log(), &[cause]);
    }

    let mut rival = decoder_at(&trio.postgres.address, &[]);
    rival.start();
    rival.wait_until("is refused", |status| status.cause.as_ref().is_some_and(|it| it.contains("--slot"))).await;
    assert_eq!(trio.copies().await, 1);
}

#[tokio::test]
async fn the_slot_lets_go_of_wal_that_holds_nothing_for_us() {
    let trio = Trio::start_with(&format!("{ORDERS} CREATE TABLE others (n int)"), &["--tables", "orders"]).await;
    let retained = |status: &NodeStatus| status.disk.source_retained_bytes.unwrap();
    let job = trio.begin("INSERT INTO others SELECT generate_series(1, 100000)").await;
    trio.decoder.wait_until("holds the job's WAL", |status| retained(status) > 5_000_000).await;
    assert_mentions(&trio.decoder.get("/metrics").await.unwrap().1, &["\nfreshet_source_retained_bytes{"]);
    // Nothing has flushed the job's last record, and the sender cannot pass half of it.
    let mut replica = Node::replica(&[&trio.decoder], &[]).await;
    replica.kill();

    sql(&job, "COMMIT").await;
    wait_for("the slot to move on", async || {
        trio.run("CHECKPOINT").await;
        (retained(&trio.decoder.status().await) < 1_000_000).then_some(())
    })
    .await;
}

/// A reserve that no disk can meet stands in for a full one.
#[tokio::test]
async fn a_decoder_with_a_full_disk_confirms_nothing_and_loses_nothing() {
    let mut trio = Trio::start(ORDERS).await;
    let job = trio.begin(&many_orders(0)).await;
    trio.wait_for_staging().await;
    trio.decoder.kill();
    trio.decoder.flags.extend(["--reserve", "1000PB"].map(String::from));
    trio.decoder.start();
    let before = trio.run("SELECT pg_current_wal_lsn()").await.remove(0);
    sql(&job, "COMMIT; INSERT INTO orders VALUES (-1)").await;
    trio.decoder.wait_until("is full", |status| status.cause.iter().any(|cause| cause.contains("is full"))).await;
    trio.decoder.wait_until("shows the WAL that it holds", |it| it.disk.source_retained_bytes > Some(1_000_000)).await;
    assert_eq!(
        trio.run(&format!("SELECT coalesce(confirmed_flush_lsn, restart_lsn) <= '{before}' FROM pg_replication_slots"))
            .await,
        ["t"]
    );

    trio.decoder.flags.truncate(trio.decoder.flags.len() - 2);
    trio.decoder.restart().await;
    trio.assert_same("orders").await;
    assert_eq!(trio.copies().await, 0);
}

/// A commit that waits for a synchronous standby has been sent, but is still in progress for other sessions.
#[tokio::test]
async fn while_a_commit_is_in_doubt_nothing_is_confirmed_and_the_sender_still_hears_from_us() {
    let trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    let job = trio.begin(&format!("SAVEPOINT a; {}", many_orders(0))).await;
    let set_standby = async |name: &str| {
        trio.run(&format!("ALTER SYSTEM SET synchronous_standby_names = '{name}'")).await;
        trio.run("SELECT pg_reload_conf()").await;
    };
    set_standby("absent").await;
    // Commits wait only once the checkpointer has taken the setting in.
    trio.wait_on_source("current_setting('synchronous_standby_names') = 'absent'").await;
    trio.run("CHECKPOINT").await;

    tokio::join!(sql(&job, "COMMIT"), async {
        trio.wait_on_source("EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')").await;
        let committed = &trio.run("SELECT pg_current_wal_lsn()").await[0];
        let backlog = "INSERT INTO orders SELECT g, repeat('x', 1000) FROM generate_series(100000, 130000) g";
        trio.run(&format!("SET synchronous_commit = local; {backlog}")).await;
        trio.wait_on_source("EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'WalSenderWriteData')").await;
        for _ in 0..3 {
            let last = &trio.run("SELECT reply_time FROM pg_stat_replication").await[0];
            trio.wait_on_source(&format!("reply_time > '{last}' FROM pg_stat_replication")).await;
        }
        let confirmed =
            format!("SELECT coalesce(confirmed_flush_lsn, restart_lsn) < '{committed}' FROM pg_replication_slots");
        assert_eq!(trio.run(&confirmed).await, ["t"]);
        assert_eq!(sql(&trio.replica.connect().await, "SELECT count(*) FROM orders").await, ["0"]);
        set_standby("").await;
    });
    trio.assert_same("orders").await;
}

/// Returns the name of the file that the WAL was in, which is now four behind.
async fn leave_the_file_of_the_wal(trio: &Trio) -> String {
    let name = trio.run("SELECT pg_walfile_name(pg_logical_emit_message(true, 'test', ''))").await.remove(0);
    trio.run(&"SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal();".repeat(4)).await;
    trio.run("CHECKPOINT").await;
    name
}

/// So it is after `pg_resetwal`, or a restore with only the WAL that recovery needs. The slot looks as good as ever.
#[tokio::test]
async fn a_slot_whose_wal_has_been_deleted_brings_a_fresh_copy() {
    for front_end in [PGOUTPUT, WAL] {
        let mut trio = Trio::start_with(ORDERS, &front_end).await;
        let backup = trio.back_up().await;
        trio.run("INSERT INTO orders VALUES (1, 'lost')").await;
        trio.restore(&backup).await;
        trio.run("INSERT INTO orders VALUES (2, 'in its place')").await;
        let file = leave_the_file_of_the_wal(&trio).await;
        fs::remove_file(trio.postgres.data.join("pg_wal").join(file)).unwrap();
        trio.decoder.start();
        trio.assert_returns("orders").await;
    }
}

#[tokio::test]
async fn so_it_does_if_only_an_old_job_needs_that() {
    let mut trio = Trio::start_with(ORDERS, &WAL).await;
    let job = trio.begin("INSERT INTO orders VALUES (1, 'of a job')").await;
    let file = leave_the_file_of_the_wal(&trio).await;
    for id in 2..5 {
        trio.run(&format!("INSERT INTO orders VALUES ({id})")).await;
        trio.catch_up(&trio.replica).await;
    }
    trio.decoder.kill();
    fs::remove_file(trio.postgres.data.join("pg_wal").join(file)).unwrap();
    sql(&job, "COMMIT").await;
    trio.decoder.start();
    trio.assert_returns("orders").await;
    assert_mentions(&trio.decoder.log(), &["its sender keeps failing"]);
}

/// The sender reads the catalog as it was, so it is of no use to take the filter away again.
#[tokio::test]
async fn and_if_the_sender_can_never_pass_a_row() {
    let postgres = Postgres::start_at_least(15, &["wal_level=logical"]).await;
    let schema = "CREATE TABLE shares (units int PRIMARY KEY); CREATE PUBLICATION reports FOR TABLE orders, shares";
    sql(&postgres.connect().await, &format!("{ORDERS} {schema}")).await;
    let mut decoder = decoder_at(&postgres.address, &["--read", "pgoutput", "--publication", "reports"]);
    decoder.restart().await;
    let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    trio.run("ALTER PUBLICATION reports SET TABLE orders, shares WHERE (10 / units > 1)").await;
    trio.run("INSERT INTO shares VALUES (0)").await;
    trio.run("ALTER PUBLICATION reports SET TABLE orders, shares; INSERT INTO orders VALUES (1)").await;
    trio.assert_returns("orders").await;
    trio.assert_returns("shares").await;
}

#[tokio::test]
async fn the_retained_wal_is_measured_while_the_decoder_cannot_stream() {
    let trio = Trio::start(&format!("{ORDERS} ALTER ROLE freshet SET synchronous_commit = local")).await;
    trio.run("ALTER SYSTEM SET synchronous_standby_names = '*'").await;
    trio.run("SELECT pg_reload_conf()").await;
    trio.decoder.wait_until("has hung up", |it| it.cause.iter().any(|it| it.contains("cannot follow"))).await;
    trio.run("SELECT count(pg_logical_emit_message(true, 'app', repeat('x', 1000000))) FROM generate_series(1, 30)")
        .await;
    trio.decoder.wait_until("shows what its slot holds", |it| it.disk.source_retained_bytes > Some(30_000_000)).await;
}

#[tokio::test]
async fn a_decoder_that_has_lost_its_catalog_file_takes_up_its_slot_again() {
    let mut trio = Trio::start(ORDERS).await;
    trio.decoder.kill();
    std::fs::remove_file(trio.decoder.data.join("stream/catalog")).unwrap();
    trio.decoder.restart().await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    trio.assert_returns("orders").await;
}
