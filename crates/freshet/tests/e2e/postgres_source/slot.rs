//! What the decoder tells the slot, and what it does when the slot has been tampered with.

use freshet_net::status::NodeStatus;

use super::{ORDERS, Trio, decoder_at, many_orders};
use crate::harness::{Node, assert_mentions, sql, wait_for};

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
    let trio = Trio::start(ORDERS).await;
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
