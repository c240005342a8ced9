//! No session comes to its verdict on the source. What that has lost must go from the replicas all the same.

use std::process::{Child, Command, Stdio};

use super::failover::follow;
use super::lookalikes::HIDE_THE_WAL;
use super::lost_in_restores::{LOST, restore_a_standby_with_its_primary};
use super::promises::{allow_for, drop_slots, wait_for_log, wait_for_row};
use super::right_or_refused::{PGOUTPUT, until_lost_order_is_withdrawn};
use super::{ORDERS, Trio, decoder_at, many_orders, source_with};
use crate::harness::link::Link;
use crate::harness::{Postgres, sql};

/// They end as these are dropped.
async fn take_senders(server: &Postgres, count: usize) -> Vec<Child> {
    let url = format!("{}?replication=database", server.url());
    let start = |_| Command::new("psql").args(["-X", &url]).stdin(Stdio::piped()).spawn().unwrap();
    let clients = (0..count).map(start).collect();
    let are_taken = format!("SELECT FROM pg_stat_replication HAVING count(*) = {count}");
    wait_for_row(&server.connect().await, &are_taken).await;
    clients
}

/// The decoder is down afterwards, and has room on its disk.
async fn restore_a_standby() -> (Trio, Postgres) {
    let (mut trio, standby) = restore_a_standby_with_its_primary().await;
    trio.decoder.flags.truncate(trio.decoder.flags.len() - 2);
    (trio, standby)
}

/// Without the WAL, nothing shows the loss once the source has written enough.
#[tokio::test]
async fn lost_commits_are_withdrawn_while_others_have_all_the_senders() {
    for has_written in [false, true] {
        let mut trio = Trio::start(ORDERS).await;
        let backup = trio.back_up().await;
        trio.run(&format!("{LOST}; SELECT pg_logical_emit_message(true, 'test', repeat(' ', 100000))")).await;
        trio.restore(&backup).await;
        if has_written {
            trio.run(&many_orders(100)).await;
        }
        trio.postgres.restart_with("max_wal_senders=1").await;
        let others = take_senders(&trio.postgres, 1).await;
        trio.decoder.start();
        until_lost_order_is_withdrawn(&trio.replica).await;

        drop(others);
        trio.assert_returns("orders").await;
    }
}

#[tokio::test]
async fn so_they_are_if_that_is_on_a_standby() {
    let (mut trio, standby) = restore_a_standby().await;
    let _others = take_senders(&standby, 10).await;
    trio.decoder.start();
    until_lost_order_is_withdrawn(&trio.replica).await;
}

#[tokio::test]
async fn or_if_the_standby_never_streams_from_its_primary() {
    let (mut trio, mut standby) = restore_a_standby().await;
    standby.restart_with("primary_conninfo=").await;
    trio.decoder.start();
    wait_for_log(&trio.decoder, "has yet to stream").await;
    until_lost_order_is_withdrawn(&trio.replica).await;
}

#[tokio::test]
async fn or_if_it_stays_away_and_only_its_primary_answers() {
    let (mut trio, mut standby) = restore_a_standby().await;
    standby.crash();
    trio.decoder.start();
    wait_for_log(&trio.decoder, "a host that is away").await;
    until_lost_order_is_withdrawn(&trio.replica).await;
}

/// Only the slot could give proof, and the catalog must be read before that is.
#[tokio::test]
async fn or_if_each_session_fails_before_the_slot_has_answered() {
    let mut trio = Trio::start_with(&format!("{ORDERS} {HIDE_THE_WAL}"), &PGOUTPUT).await;
    let backup = trio.back_up().await;
    trio.run(LOST).await;
    trio.restore(&backup).await;
    trio.run(&format!("ALTER FUNCTION hashint8extended RENAME TO gone; {}", many_orders(100))).await;
    trio.decoder.start();
    until_lost_order_is_withdrawn(&trio.replica).await;
}

/// The decoder says that it is unfit only once it has judged it.
#[tokio::test]
async fn an_old_primary_that_comes_back_as_a_standby_stops_no_replica() {
    let mut trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    trio.run("INSERT INTO orders VALUES (1, 'kept')").await;
    trio.catch_up(&trio.replica).await;
    trio.decoder.kill();
    trio.postgres.stop().await;
    trio.postgres.install("standby.signal", b"");
    trio.postgres.restart().await;
    trio.decoder.start();
    wait_for_log(&trio.decoder, "Freshet can make no publication").await;
    assert!(!trio.decoder.log().contains("answer no query"));
    assert_eq!(sql(&trio.replica.connect().await, "SELECT note FROM orders").await, ["kept"]);
}

/// No stream can begin, so the replicas alone say what there is to lose.
#[tokio::test]
async fn a_decoder_that_has_lost_its_disk_withdraws_what_an_unfit_source_has_lost() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    trio.run(LOST).await;
    trio.restore(&backup).await;
    drop_slots(&trio.postgres).await;
    trio.postgres.restart_with("max_replication_slots=0").await;
    trio.decoder.wipe();
    trio.decoder.start();
    until_lost_order_is_withdrawn(&trio.replica).await;

    trio.postgres.restart_with("max_replication_slots=10").await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn but_nothing_if_that_has_not_restarted_or_is_a_stranger() {
    let (postgres, stranger) = (source_with(ORDERS).await, Postgres::start_with(&["max_replication_slots=0"]).await);
    let address = Link::to(&postgres.address).await;
    let mut trio = follow(postgres, decoder_at(&address.address, &[])).await;
    trio.run("INSERT INTO orders VALUES (1, 'kept')").await;
    trio.catch_up(&trio.replica).await;
    trio.decoder.wipe();
    trio.wait_on_source("NOT EXISTS (SELECT FROM pg_stat_replication)").await;
    let _others = take_senders(&trio.postgres, 10).await;
    trio.decoder.start();
    for server in [&trio.postgres, &stranger] {
        address.move_to(&server.address);
        assert!(!allow_for(4, wait_for_log(&trio.decoder, "answer no query")).await);
    }
    assert_eq!(sql(&trio.replica.connect().await, "SELECT note FROM orders").await, ["kept"]);
}
