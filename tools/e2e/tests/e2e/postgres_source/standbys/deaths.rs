//! The ordinary failover: the primary's machine dies in silence, while its standby is a little late.

use std::time::Duration;

use tokio::time::Instant;

use super::super::promises::{allow_for, wait_for_answer, wait_for_log};
use super::super::{Trio, many_orders};
use super::{another, flags_for, follow, servers, with_patience};
use crate::harness::link::{Link, State};
use crate::harness::{Postgres, sql, wait_for};

const COUNT: &str = "SELECT count(*) FROM orders";
const GIVEN_UP: &str = "commits no longer wait for";

/// The standby streams through the link, is awaited, and has a slot that would outlast its promotion.
/// Replicas show two orders.
async fn ready_to_fail_over() -> (Trio, Postgres, Link) {
    let (primary, mut standby) = servers(&[]).await;
    let link = Link::to(&primary.address).await;
    standby.restart_with(&format!("primary_conninfo=postgres://freshet@{}/postgres", link.address)).await;
    let trio = follow(flags_for(&[&primary, &standby], ""), primary).await;
    let on_standby = standby.connect().await;
    let slot = "SELECT FROM pg_replication_slots WHERE synced AND NOT temporary OR slot_name ~ '_wal_'";
    wait_for("the standby to have the slot", async || {
        trio.run("SELECT pg_log_standby_snapshot(), pg_logical_emit_message(true, 'test', '')").await;
        sql(&on_standby, slot).await.pop()
    })
    .await;
    trio.run("INSERT INTO orders VALUES (-1)").await;
    standby.wait_until_streamed_from(&trio.postgres).await;
    wait_for("the standby to be awaited", async || is_awaited(&trio).then_some(())).await;
    (trio, standby, link)
}

fn is_awaited(trio: &Trio) -> bool {
    let log = trio.decoder.log();
    log.rfind("commits wait until") > log.rfind(GIVEN_UP)
}

/// Promotes the standby, and reads a write to it from the replica, which must never have stopped.
async fn assert_goes_on(trio: &mut Trio, standby: &mut Postgres, link: &Link) {
    link.set(State::Reset);
    trio.promote(standby).await;
    let reader = trio.replica.connect().await;
    let written = &trio.run("INSERT INTO orders VALUES (-2); COMMIT; SELECT pg_current_wal_insert_lsn()").await[0];
    sql(&reader, &format!("WAIT FOR LSN '{written}'")).await;
    assert_eq!(sql(&reader, "SELECT id FROM orders ORDER BY id").await, ["-2", "-1", "0"]);
    assert!(!trio.decoder.log().contains("told to answer no query"), "replicas were stopped");
    assert_eq!(trio.copies().await, 1);

    // The next session starts from what this one has stored.
    trio.decoder.restart().await;
    trio.run(&many_orders(100_000)).await;
    trio.assert_same("orders").await;
    assert_eq!((trio.copies().await, trio.replica.status().await.kept_copies.len()), (0, 0));
}

#[tokio::test]
async fn what_a_late_standby_lacks_never_shows_once_the_primary_has_gone_silent() {
    // On a machine so busy that the standby is five seconds late before the death, the story is another.
    let (mut trio, mut standby, link) = loop {
        let (mut trio, standby, link) = ready_to_fail_over().await;
        let (source, began) = (trio.postgres.connect().await, Instant::now());
        trio.catch_up(&trio.replica).await;
        let was_awaited = is_awaited(&trio);
        link.set(State::Cut);
        sql(&source, "INSERT INTO orders VALUES (1, 'lost'); COMMIT; SELECT pg_sleep(0.3)").await;
        trio.postgres.die_in_silence();
        if was_awaited && began.elapsed() < Duration::from_secs(5) {
            break (trio, standby, link);
        }
    };
    let is_shown = allow_for(7, wait_for_answer(&trio.replica, COUNT, "3")).await;
    assert!(!is_shown, "the replica shows a commit that the failover will lose");
    assert_goes_on(&mut trio, &mut standby, &link).await;
}

/// The stream passes WAL that the new primary never gets, and at whose places that has new commits.
#[tokio::test]
async fn a_failover_that_loses_only_an_open_job_stops_no_replica() {
    let (mut trio, mut standby, link) = ready_to_fail_over().await;
    link.set(State::Cut);
    let _job = trio.begin(&many_orders(1)).await;
    trio.wait_for_staging().await;
    assert!(!is_awaited(&trio));
    trio.postgres.die_in_silence();
    assert_goes_on(&mut trio, &mut standby, &link).await;
}

/// The first streams through a slot, and the second through none.
#[tokio::test]
async fn commits_do_not_wait_for_a_standby_that_has_stopped() {
    let (primary, mut first) = servers(&[]).await;
    let mut second = another(&mut first, &primary).await;
    let trio = follow(with_patience(flags_for(&[&primary, &first, &second], ""), "1h"), primary).await;
    for (standby, id) in [(&mut second, 1), (&mut first, 2)] {
        wait_for_log(&trio.decoder, &format!("commits wait until {}", standby.address)).await;
        standby.stop().await;
        trio.run(&format!("INSERT INTO orders VALUES ({id})")).await;
        wait_for_answer(&trio.replica, COUNT, &(id + 1).to_string()).await;
    }
}

#[tokio::test]
async fn with_endless_patience_they_do_even_after_a_restart_of_the_decoder() {
    let (primary, mut standby) = servers(&[]).await;
    let mut trio = follow(with_patience(flags_for(&[&primary, &standby], ""), "forever"), primary).await;
    let reader = trio.catch_up(&trio.replica).await;
    standby.stop().await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    for is_restarted in [false, true] {
        if is_restarted {
            trio.decoder.kill();
            trio.decoder.start();
        }
        trio.decoder.wait_until("names it", |it| it.cause.iter().any(|cause| cause.contains(&standby.address))).await;
        assert!(!allow_for(6, wait_for_answer(&trio.replica, COUNT, "2")).await, "the standby lacks that commit");
        assert_eq!(sql(&reader, COUNT).await, ["1"]);
    }
    standby.restart().await;
    wait_for_answer(&trio.replica, COUNT, "2").await;
}
