//! A primary is restored on its timeline while no decoder runs, and streams its new WAL over that of its standby.

use std::path::{Path, PathBuf};
use std::process::Command;

use super::super::lost_in_restores::{put_back, wait_for_a_landmark_after};
use super::super::promises::{wait_for_log, wait_for_row};
use super::super::{Trio, many_orders};
use super::{ON_A_STANDBY, flags_for, follow, servers};
use crate::harness::{Postgres, Shows, expect_failure, output_of, sql, wait_for};

const OUR_SLOT: &str = "FROM pg_replication_slots WHERE slot_name ~ '^freshet' AND NOT temporary";

/// The standby has a slot of ours, and the primary a backup from after our last commit and its landmark.
async fn with_a_backup(parameters: &str) -> (Trio, Postgres, PathBuf) {
    let (primary, standby) = servers(&[]).await;
    let mut trio = follow(flags_for(&[&primary, &standby], parameters), primary).await;
    let xid = &trio.run("INSERT INTO orders VALUES (1, 'kept') RETURNING pg_current_xact_id()").await[0];
    wait_for_a_landmark_after(&trio, xid).await;
    move_the_slot_on(&trio, &standby).await;
    trio.decoder.kill();
    trio.postgres.stop().await;
    let backup = trio.postgres.data.with_extension("backup");
    output_of(Command::new("cp").arg("-a").args([&trio.postgres.data, &backup]));
    trio.postgres.restart().await;
    (trio, standby, backup)
}

/// Returns once our slot on the standby has passed all that the primary has written so far.
async fn move_the_slot_on(trio: &Trio, standby: &Postgres) {
    let (session, written) = (standby.connect().await, &trio.run("SELECT pg_current_wal_insert_lsn()").await[0]);
    let has_passed = format!("SELECT {OUR_SLOT} AND coalesce(confirmed_flush_lsn, restart_lsn) >= '{written}'");
    wait_for("the standby's slot to move", async || {
        trio.run("SELECT pg_log_standby_snapshot(), pg_logical_emit_message(true, 'test', '')").await;
        sql(&session, &has_passed).await.pop()
    })
    .await;
}

/// Returns once the standby has written the new WAL over its own, which must be the longer.
async fn restore_and_write(trio: &mut Trio, backup: &Path, statement: &str) {
    put_back(trio, backup).await;
    trio.run(statement).await;
    let written = &trio.run("SELECT pg_current_wal_flush_lsn()").await[0];
    let has_written = format!("write_lsn BETWEEN '{written}' AND pg_current_wal_flush_lsn()");
    trio.wait_on_source(&format!("EXISTS (SELECT FROM pg_stat_replication WHERE {has_written})")).await;
}

/// The restore loses no commit. The standby restarts, and so replays the new WAL, with our slot where the old had put it.
async fn leave_the_slot_past_new_commits(parameters: &str) -> (Trio, Postgres) {
    let (mut trio, mut standby, backup) = with_a_backup(parameters).await;
    trio.decoder.start();
    trio.run("SELECT pg_logical_emit_message(true, 'test', repeat('x', 100000))").await;
    move_the_slot_on(&trio, &standby).await;
    trio.decoder.kill();
    // That saves the slot.
    sql(&standby.connect().await, "CHECKPOINT").await;
    restore_and_write(&mut trio, &backup, "INSERT INTO orders VALUES (2, 'early')").await;
    standby.crash();
    trio.run(&many_orders(9)).await;
    standby.restart().await;
    standby.wait_until_streamed_from(&trio.postgres).await;
    (trio, standby)
}

#[tokio::test]
async fn a_promoted_standbys_slot_skips_no_commit_of_a_restored_primary() {
    let (mut trio, mut standby) = leave_the_slot_past_new_commits("").await;
    trio.postgres.crash();
    trio.promote(&mut standby).await;
    trio.decoder.start();
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn nor_does_it_if_no_second_sender_is_free_to_read_the_wal() {
    let (mut trio, mut standby) = leave_the_slot_past_new_commits("").await;
    trio.postgres.crash();
    trio.promote(&mut standby).await;
    trio.postgres.restart_with("max_wal_senders=1").await;
    trio.decoder.start();
    wait_for_log(&trio.decoder, "afresh").await;
    trio.postgres.restart_with("max_wal_senders=10").await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn nor_does_that_of_a_standby_that_is_followed() {
    let (mut trio, _standby) = leave_the_slot_past_new_commits(ON_A_STANDBY).await;
    trio.decoder.start();
    trio.assert_returns("orders").await;
}

/// The standby runs on, so its tables have the old history. In the second case the new records are as long as the old.
#[tokio::test]
async fn commits_that_a_promoted_standby_has_are_not_lost_with_their_wal() {
    for note in ["a longer one than before", "new"] {
        let (mut trio, mut standby, backup) = with_a_backup("").await;
        trio.run("INSERT INTO orders VALUES (2, 'old')").await;
        trio.run("INSERT INTO orders SELECT g, 'old' FROM generate_series(10, 2000) g").await;
        standby.wait_until_streamed_from(&trio.postgres).await;
        let now = &trio.run("SELECT now()").await[0];
        wait_for_row(&trio.postgres.connect().await, &format!("SELECT WHERE now() - '{now}' > '1.5s'")).await;
        restore_and_write(&mut trio, &backup, &format!("INSERT INTO orders VALUES (3, '{note}')")).await;
        trio.postgres.crash();
        trio.promote(&mut standby).await;
        trio.decoder.start();
        trio.assert_returns("orders").await;
    }
}

/// The standby runs on with the lost commit, and the URL names its primary too.
#[tokio::test]
async fn a_commit_that_only_the_followed_standby_still_has_is_not_shown_for_ever() {
    let (mut trio, mut standby, backup) = with_a_backup(ON_A_STANDBY).await;
    trio.decoder.start();
    trio.run("SELECT pg_switch_wal(); INSERT INTO orders VALUES (2, 'lost')").await;
    let reader = trio.catch_up(&trio.replica).await;
    put_back(&mut trio, &backup).await;
    let is_shown = async || reader.query("SELECT FROM orders WHERE id = 2", &[]).await.is_ok_and(|it| it.len() == 1);
    wait_for("a refusal", async || (!is_shown().await).then_some(())).await;

    trio.decoder.kill();
    trio.decoder.start();
    let is_advice = |cause: &String| cause.contains("primary has lost commits");
    trio.decoder.wait_until("says what to do", |status| status.cause.iter().any(is_advice)).await;
    wait_for("a refusal", async || (!is_shown().await).then_some(())).await;

    trio.postgres.crash();
    trio.promote(&mut standby).await;
    trio.assert_returns("orders").await;
    assert_eq!(trio.read("SELECT note FROM orders WHERE id = 2").await, ["lost"]);
}

/// Nothing is restored. Our physical slot is moved no further than the standby has replayed, which is into the job.
#[tokio::test]
async fn a_failover_to_a_standby_that_lags_within_a_rolled_back_job_costs_no_copy() {
    let (primary, mut standby) = servers(&[]).await;
    let flags = [&flags_for(&[&primary, &standby], "")[..2], &["--read".into(), "wal".into()]].concat();
    let mut trio = follow(flags, primary).await;
    let xid = &trio.run("INSERT INTO orders VALUES (1, 'kept') RETURNING pg_current_xact_id()").await[0];
    wait_for_a_landmark_after(&trio, xid).await;
    move_the_slot_on(&trio, &standby).await;

    let (job, on_standby) = (trio.begin("INSERT INTO orders VALUES (2, 'undone')").await, standby.connect().await);
    standby.wait_until_streamed_from(&trio.postgres).await;
    sql(&on_standby, "SELECT pg_wal_replay_pause()").await;
    wait_for_row(&on_standby, "SELECT WHERE pg_get_wal_replay_pause_state() = 'paused'").await;
    sql(&job, "ROLLBACK").await;
    trio.catch_up(&trio.replica).await;
    wait_for_row(&on_standby, &format!("SELECT {OUR_SLOT} AND restart_lsn >= pg_last_wal_replay_lsn()")).await;

    trio.decoder.kill();
    trio.postgres.stop().await;
    trio.promote(&mut standby).await;
    trio.decoder.start();
    trio.run("INSERT INTO orders VALUES (3, 'later')").await;
    trio.assert_returns("orders").await;
    let is_doubted = trio.decoder.log().contains("is of another history than our slot");
    let promise = async { assert!(!is_doubted, "all tables are copied for another history") };
    expect_failure("failover-after-a-rolled-back-job-costs-a-copy", Shows::Saying("for another history"), promise)
        .await;
}
