//! A replica answers for only so long with no word that the source still has its commits.

use std::time::{Duration, Instant};

use tokio::time::sleep;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::lost_in_restores::{LOST, put_back};
use super::promises::{drop_slots, is_copy_held_by_a_job};
use super::right_or_refused::{try_sql, until_lost_order_is_withdrawn};
use super::{ORDERS, Trio, decoder_at, source_with};
use crate::harness::{Machine, Node, Setting, assert_mentions, sql, wait_for};

const NOTES: &str = "SELECT note FROM orders";

async fn is_refused_for_silence(reader: &Client, query: &str) -> bool {
    let Err(error) = try_sql(reader, query).await else { return false };
    assert_eq!(error.code(), Some(&SqlState::CANNOT_CONNECT_NOW));
    error.as_db_error().unwrap().message().contains("max_source_silence")
}

async fn until_refused(reader: &Client) {
    wait_for("a refusal", async || is_refused_for_silence(reader, NOTES).await.then_some(())).await;
}

/// Waits for a vouch that was made well after this call, and so is not left over from before it.
async fn until_vouched_afresh(replica: &Node) {
    let began = Instant::now();
    let is_since = |silence: f64| silence + 5.0 < began.elapsed().as_secs_f64();
    replica.wait_until("is vouched for", |status| status.source_silence_seconds.is_some_and(is_since)).await;
}

#[tokio::test]
async fn lost_commits_are_shown_for_no_longer_than_the_bound() {
    let mut trio = Trio::start(ORDERS).await;
    assert_eq!(sql(&trio.replica.connect().await, "SHOW max_source_silence").await, ["5min"]);
    assert_eq!(trio.replica.status().await.source_silence_max_seconds, Some(300.0));
    trio.replica.flags.extend(["--max-source-silence".into(), "8s".into()]);
    trio.replica.restart().await;
    let backup = trio.back_up().await;
    trio.run(LOST).await;
    let reader = trio.catch_up(&trio.replica).await;
    trio.restore(&backup).await;

    until_refused(&reader).await;
    for query in ["SELECT note FROM orders WHERE id = 1", "SELECT count(*) FROM orders", "WAIT FOR LSN '0/1'"] {
        assert!(is_refused_for_silence(&reader, query).await, "{query}");
    }
    let (code, why) = trio.replica.get("/health").await.unwrap();
    assert_eq!(code, 503);
    assert_mentions(&why, &["no decoder has confirmed"]);
    let (_, metrics) = trio.replica.get("/metrics").await.unwrap();
    assert_mentions(&metrics, &["freshet_source_silence_seconds{", "freshet_source_silence_max_seconds{"]);

    let newcomer = trio.replica.connect().await;
    sql(&newcomer, "SET max_source_silence = 0").await;
    assert_eq!(sql(&newcomer, NOTES).await, ["lost"]);
    sql(&newcomer, "RESET max_source_silence").await;
    assert!(is_refused_for_silence(&newcomer, NOTES).await);

    trio.decoder.restart().await;
    trio.assert_returns("orders").await;
    trio.replica.wait_until("is ready again", |status| status.ready).await;
}

#[tokio::test]
async fn a_decoder_without_its_source_vouches_for_nothing_until_that_is_back() {
    let mut trio = Trio::start(ORDERS).await;
    let reader = trio.catch_up(&trio.replica).await;
    sql(&reader, "SET max_source_silence = '4s'").await;
    trio.postgres.crash();
    until_refused(&reader).await;
    assert_eq!(trio.replica.get("/health").await.unwrap().0, 200, "the node's own bound is longer");
    assert_eq!(trio.replica.get("/health?max_lag=1h").await.unwrap().0, 200);
    for mistake in ["max_lag=soon", "max_lag", "max-lag=2s", "maxLag=2s"] {
        assert_eq!(trio.replica.get(&format!("/health?{mistake}")).await.unwrap().0, 400);
    }
    wait_for("too much lag", async || (trio.replica.get("/health?max_lag=2s").await?.0 == 503).then_some(())).await;

    trio.postgres.restart().await;
    wait_for("an answer", async || try_sql(&reader, NOTES).await.ok()).await;
    wait_for("little lag", async || (trio.replica.get("/health?max_lag=2s").await?.0 == 200).then_some(())).await;
}

#[tokio::test]
async fn a_vouch_passes_through_replicas_and_they_cannot_keep_it_young_between_them() {
    let mut trio = Trio::start(ORDERS).await;
    let below = Node::replica(&[&trio.replica], &[]).await;
    let upstreams = format!("{},{}", trio.decoder.peer_address, below.peer_address);
    trio.replica.flags = vec!["--upstream".into(), upstreams];
    trio.replica.restart().await;
    until_vouched_afresh(&below).await;

    trio.decoder.kill();
    let killed = Instant::now();
    sleep(Duration::from_secs(5)).await;
    for replica in [&trio.replica, &below] {
        let least = killed.elapsed().as_secs_f64();
        assert!(replica.status().await.source_silence_seconds.unwrap() >= least);
    }
}

#[tokio::test]
async fn a_decoder_vouches_while_its_copy_waits() {
    let mut trio = Trio::start(ORDERS).await;
    trio.catch_up(&trio.replica).await;
    trio.decoder.kill();
    drop_slots(&trio.postgres).await;
    let _job = trio.begin("INSERT INTO orders VALUES (0, 'a job')").await;
    trio.decoder.start();
    trio.decoder.wait_until("waits", is_copy_held_by_a_job).await;
    until_vouched_afresh(&trio.replica).await;
}

#[tokio::test]
async fn and_while_it_cannot_stream() {
    let mut trio = Trio::start(ORDERS).await;
    trio.catch_up(&trio.replica).await;
    trio.postgres.restart_with("max_wal_senders=0").await;
    until_vouched_afresh(&trio.replica).await;
}

#[tokio::test]
async fn and_while_its_disk_or_the_replicas_is_full() {
    let mut trio = Trio::start(ORDERS).await;
    let machines = [&mut trio.decoder, &mut trio.replica].map(|node| Machine::under(node, &[]));
    trio.decoder.restart().await;
    trio.replica.restart().await;
    for (machine, node) in machines.iter().zip([&trio.decoder, &trio.replica]).rev() {
        machine.set(Setting::NoInodes, 1);
        node.wait_until("is full", |status| status.disk.is_full).await;
        until_vouched_afresh(&trio.replica).await;
    }
}

/// No transaction is open, so the replica has no abort to look ahead for.
#[tokio::test]
async fn a_replica_that_waits_for_room_hears_of_a_restore_long_before_the_bound() {
    let mut trio = Trio::start(ORDERS).await;
    let machine = Machine::under(&mut trio.replica, &[]);
    trio.replica.restart().await;
    let backup = trio.back_up().await;
    trio.run(LOST).await;
    trio.catch_up(&trio.replica).await;
    machine.set(Setting::NoInodes, 1);
    trio.replica.wait_until("has long been full", |it| it.disk.is_full && it.lag_seconds > Some(3.0)).await;
    trio.decoder.kill();
    put_back(&mut trio, &backup).await;
    trio.decoder.start();
    until_lost_order_is_withdrawn(&trio.replica).await;
}

#[tokio::test]
async fn a_decoder_vouches_while_it_stands_by() {
    let postgres = source_with(ORDERS).await;
    let mut decoders = [(); 2].map(|()| decoder_at(&postgres.address, &[]));
    let both = decoders.each_ref().map(|node| node.peer_address.clone()).join(",");
    for decoder in &mut decoders {
        decoder.flags.extend(["--decoders".into(), both.clone()]);
        decoder.restart().await;
    }
    until_vouched_afresh(&Node::replica(&[&decoders[1]], &[]).await).await;
}

/// Reports from before the suspend are waiting in its socket when it wakes.
#[tokio::test]
async fn a_vouch_runs_out_while_the_replicas_machine_is_suspended() {
    let mut trio = Trio::start(ORDERS).await;
    let machine = Machine::under(&mut trio.replica, &[]);
    trio.replica.restart().await;
    let reader = trio.catch_up(&trio.replica).await;
    trio.replica.pause();
    let paused = Instant::now();
    sleep(Duration::from_millis(500)).await;
    trio.decoder.kill();
    sleep(Duration::from_secs(5)).await;
    machine.set(Setting::SuspendedNanoseconds, paused.elapsed().as_nanos() as u64);
    trio.replica.resume();
    sql(&reader, "SET max_source_silence = '5s'").await;
    for _ in 0..10 {
        assert!(is_refused_for_silence(&reader, NOTES).await);
        sleep(Duration::from_millis(50)).await;
    }
}
