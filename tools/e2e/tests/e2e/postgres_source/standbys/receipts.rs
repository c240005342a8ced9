//! Which hosts commits wait for, and what counts as a standby's having received them.

use std::process::Command;

use super::super::Trio;
use super::super::lost_in_restores::put_back;
use super::super::promises::{allow_for, wait_for_answer, wait_for_log};
use super::super::signs_of_life::stall_the_prober;
use super::{another, flags_for, follow, servers, with_patience};
use crate::harness::link::{Link, State};
use crate::harness::{Postgres, output_of, sql, wait_for};

const COUNT: &str = "SELECT count(*) FROM orders";
const GIVEN_UP: &str = "commits no longer wait for";
const MUCH_WAL: &str = "SELECT pg_logical_emit_message(true, 'test', repeat('x', 20000000))";

async fn until_awaited(trio: &Trio, address: &str) {
    wait_for_log(&trio.decoder, &format!("commits wait until {address} has")).await;
}

/// Commits a second order, which must not show while the decoder names the host at `address`.
async fn assert_is_held_by(trio: &Trio, address: &str) {
    trio.run("INSERT INTO orders VALUES (1)").await;
    assert!(!allow_for(4, wait_for_answer(&trio.replica, COUNT, "2")).await, "the standby lacks that commit");
    trio.decoder.wait_until("names it", |it| it.cause.iter().any(|cause| cause.contains(address))).await;
}

#[tokio::test]
async fn a_new_session_goes_on_waiting_for_a_standby_that_is_silent() {
    let (primary, standby) = servers(&[]).await;
    let to_standby = Link::to(&standby.address).await;
    let mut flags = with_patience(flags_for(&[&primary, &standby], ""), "1h");
    flags[1] = flags[1].replace(&standby.address, &to_standby.address);
    let trio = follow(flags, primary).await;
    until_awaited(&trio, &to_standby.address).await;

    to_standby.set(State::Cut);
    trio.run("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_replication WHERE application_name = 'freshet'")
        .await;
    assert_is_held_by(&trio, &to_standby.address).await;
    to_standby.set(State::Open);
    wait_for_answer(&trio.replica, COUNT, "2").await;
}

/// Returns once the decoder has given the standby up for `reason`, and never has it taken for sound.
async fn assert_never_counts(trio: &Trio, standby: &Postgres, reason: &str) {
    let (awaited, given_up) =
        (format!("wait until {} has", standby.address), format!("{}, which {reason}", standby.address));
    trio.run("INSERT INTO orders VALUES (1)").await;
    let has_decided = |log: &String| log.contains(&awaited) || log.contains(&given_up);
    let log = wait_for("the decoder to decide", async || Some(trio.decoder.log()).filter(has_decided)).await;
    assert!(!log.contains(&awaited), "it counts as having received our commits");
}

#[tokio::test]
async fn a_standby_that_follows_the_old_primary_has_received_nothing() {
    let (old, mut new) = servers(&[]).await;
    let left_behind = another(&mut new, &old).await;
    new.promote().await;
    sql(&old.connect().await, MUCH_WAL).await;
    left_behind.wait_until_streamed_from(&old).await;
    let trio = follow(flags_for(&[&new, &left_behind], ""), new).await;
    assert_never_counts(&trio, &left_behind, "is on timeline 1").await;
}

#[tokio::test]
async fn nor_has_one_that_is_ahead_of_its_restored_primary() {
    let (mut primary, standby) = servers(&[]).await;
    let backup = primary.data.with_extension("backup");
    primary.stop().await;
    output_of(Command::new("cp").arg("-a").args([&primary.data, &backup]));
    primary.restart().await;
    let flags = flags_for(&[&primary, &standby], "");
    let mut trio = follow(flags.clone(), primary).await;
    trio.run(MUCH_WAL).await;
    standby.wait_until_streamed_from(&trio.postgres).await;
    trio.decoder.kill();
    put_back(&mut trio, &backup).await;
    let trio = follow(flags, trio.postgres).await;
    assert_never_counts(&trio, &standby, "has WAL that its primary lacks").await;
}

#[tokio::test]
async fn with_endless_patience_commits_wait_for_an_old_primary_that_has_answered_and_gone_down() {
    let (mut old, new) = servers(&[]).await;
    new.promote().await;
    let trio = follow(with_patience(flags_for(&[&old, &new], ""), "forever"), new).await;
    trio.catch_up(&trio.replica).await;
    old.crash();
    assert_is_held_by(&trio, &old.address).await;
}

#[tokio::test]
async fn a_dropped_connection_does_not_give_up_a_cascaded_standby() {
    let (primary, mut near) = servers(&[]).await;
    let mut far = near.standby().await;
    for setting in ["sync_replication_slots=off", "primary_slot_name="] {
        far.restart_with(setting).await;
    }
    let trio = follow(with_patience(flags_for(&[&primary, &near, &far], ""), "1h"), primary).await;
    until_awaited(&trio, &far.address).await;
    let on_far = far.connect().await;
    for id in 1..=3 {
        let ours = "FROM pg_stat_activity WHERE application_name = 'freshet' AND pid <> pg_backend_pid()";
        sql(&on_far, &format!("SELECT pg_terminate_backend(pid, 60000) {ours}")).await;
        trio.run(&format!("INSERT INTO orders VALUES ({id})")).await;
        wait_for_answer(&trio.replica, COUNT, &(id + 1).to_string()).await;
    }
    assert!(!trio.decoder.log().contains(GIVEN_UP), "a healthy standby was given up");
}

#[tokio::test]
async fn commits_do_not_wait_for_a_stopped_standby_with_no_slot_beside_another_sender() {
    let (primary, mut unnamed) = servers(&[]).await;
    let mut named = another(&mut unnamed, &primary).await;
    unnamed.wait_until_streamed_from(&primary).await;
    let trio = follow(with_patience(flags_for(&[&primary, &named], ""), "1h"), primary).await;
    until_awaited(&trio, &named.address).await;
    named.stop().await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    wait_for_answer(&trio.replica, COUNT, "2").await;
}

/// An ordinary user sees a standby's slot, and a member of `pg_monitor` also sees a standby that has none.
#[tokio::test]
async fn behind_one_address_commits_wait_for_the_standbys_that_the_primary_has() {
    for has_slot in [true, false] {
        let (primary, mut standby) = servers(&[]).await;
        let role = format!(
            "CREATE ROLE app LOGIN REPLICATION IN ROLE pg_read_all_data{}",
            if has_slot { "" } else { ", pg_monitor" }
        );
        sql(&primary.connect().await, &role).await;
        let link = Link::to(&primary.address).await;
        standby.restart_with("sync_replication_slots=off").await;
        if !has_slot {
            standby.restart_with("primary_slot_name=").await;
        }
        standby.restart_with(&format!("primary_conninfo=postgres://freshet@{}/postgres", link.address)).await;
        let mut flags = with_patience(flags_for(&[&primary], ""), "1h");
        flags[1] = flags[1].replace("freshet@", "app@");
        let trio = follow(flags, primary).await;
        wait_for_log(&trio.decoder, "commits wait until the standby of").await;

        link.set(State::Cut);
        assert_is_held_by(&trio, "the standby of").await;
        link.set(State::Open);
        wait_for_answer(&trio.replica, COUNT, "2").await;
    }
}

/// The prober commits now and then, and so waits for the source's disk.
#[tokio::test]
async fn what_such_a_standby_has_received_does_not_wait_for_the_probers_connection() {
    let (primary, _standby) = servers(&[]).await;
    let trio = follow(with_patience(flags_for(&[&primary], ""), "1h"), primary).await;
    wait_for_log(&trio.decoder, "commits wait until the standby of").await;
    let reader = trio.catch_up(&trio.replica).await;
    let _stopped = stall_the_prober(&trio).await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    wait_for("the order", async || (sql(&reader, COUNT).await == ["2"]).then_some(())).await;
    assert!(!trio.decoder.log().contains("opened again"), "it has waited for another connection");
}

#[tokio::test]
async fn but_only_for_the_patience_and_again_once_such_a_standby_is_back() {
    let (primary, mut standby) = servers(&[]).await;
    let trio = follow(flags_for(&[&primary], ""), primary).await;
    let is_awaited = async || {
        let log = trio.decoder.log();
        (log.rfind("commits wait until") > log.rfind(GIVEN_UP)).then_some(())
    };
    wait_for("the standby to be awaited", is_awaited).await;
    standby.stop().await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    wait_for_answer(&trio.replica, COUNT, "2").await;
    assert!(is_awaited().await.is_none(), "the commit has not waited");
    standby.restart().await;
    wait_for("the standby to be awaited again", is_awaited).await;
}
