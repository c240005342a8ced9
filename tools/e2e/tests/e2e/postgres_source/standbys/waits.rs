//! Behind a standby, a wait passes if and only if that still follows its primary.

use std::process::Command;

use tokio_postgres::Client;

use super::super::Trio;
use super::super::lost_in_restores::{keep_writing, put_back};
use super::super::promises::wait_for_row;
use super::{ON_A_STANDBY, flags_for, follow, servers};
use crate::harness::link::{Link, State};
use crate::harness::{DEADLINE, Postgres, Shows, expect_failure, output_of, promptly, sql, wait_for};

async fn passes(reader: &Client, position: &str) -> bool {
    reader.simple_query(&format!("WAIT FOR LSN '{position}' WITH (TIMEOUT '5s')")).await.is_ok()
}

async fn until_a_wait_passes(reader: &Client) {
    wait_for("a wait to pass", async || passes(reader, "0/1").await.then_some(())).await;
}

/// Before that, a session that has just begun has only the standby's word.
async fn until_the_primary_is_being_asked(trio: &Trio) {
    let asks = "query LIKE 'SELECT json_build_array(%insert_lsn%' AND query_start > backend_start + '1s'";
    trio.wait_on_source(&format!("EXISTS (SELECT FROM pg_stat_activity WHERE {asks})")).await;
}

/// The standby has been current, and now lacks a commit. Also returns a session on the replica.
async fn behind_a_paused_standby() -> (Trio, Postgres, Client) {
    let (primary, standby) = servers(&[]).await;
    let trio = follow(flags_for(&[&primary, &standby], ON_A_STANDBY), primary).await;
    let (reader, on_standby) = (trio.catch_up(&trio.replica).await, standby.connect().await);
    until_a_wait_passes(&reader).await;
    sql(&on_standby, "SELECT pg_wal_replay_pause()").await;
    wait_for_row(&on_standby, "SELECT WHERE pg_get_wal_replay_pause_state() = 'paused'").await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    (trio, standby, reader)
}

#[tokio::test]
async fn a_wait_passes_behind_a_paused_standby_after_a_reconnection_to_the_primary() {
    let (trio, _standby, reader) = behind_a_paused_standby().await;
    let others = "FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()";
    trio.run(&format!("SELECT pg_terminate_backend(pid, 60000) {others}")).await;
    until_the_primary_is_being_asked(&trio).await;
    until_a_wait_passes(&reader).await;
}

#[tokio::test]
async fn a_wait_passes_behind_a_paused_standby_after_a_restart_of_the_primary() {
    let (mut trio, _standby, reader) = behind_a_paused_standby().await;
    trio.postgres.crash();
    trio.postgres.restart().await;
    until_the_primary_is_being_asked(&trio).await;
    let promise = async { assert!(passes(&reader, "0/1").await, "the wait fails") };
    expect_failure("waits-time-out-behind-a-delayed-standby-after-a-restart", Shows::Saying("the wait fails"), promise)
        .await;
}

/// The URL names only the standby. The pause keeps some WAL for it to replay once its link has dropped.
#[tokio::test]
async fn a_wait_passes_once_a_delayed_standby_replays_more_after_a_dropped_link() {
    let (primary, standby) = servers(&["autovacuum=off"]).await;
    let (writer, on_standby) = (primary.connect().await, standby.connect().await);
    let start = async {
        let trio = follow(flags_for(&[&standby], ON_A_STANDBY), primary).await;
        (trio.catch_up(&trio.replica).await, trio)
    };
    let (reader, trio) = tokio::select! { it = start => it, () = keep_writing(&writer) => unreachable!() };
    // Its last write may still be under way.
    sql(&writer, "SELECT").await;
    standby.wait_until_streamed_from(&trio.postgres).await;
    sql(&on_standby, "ALTER SYSTEM SET recovery_min_apply_delay = '1h'").await;
    sql(&on_standby, "SELECT pg_reload_conf(), pg_wal_replay_pause()").await;
    wait_for_row(&on_standby, "SELECT WHERE pg_get_wal_replay_pause_state() = 'paused'").await;
    wait_for_row(&on_standby, "SELECT WHERE current_setting('recovery_min_apply_delay') = '1h'").await;

    let paused_at = &sql(&on_standby, "SELECT pg_last_wal_replay_lsn()").await[0];
    trio.run("INSERT INTO orders VALUES (1)").await;
    let committed = &trio.run("SELECT pg_current_wal_flush_lsn()").await[0];
    wait_for_row(&on_standby, &format!("SELECT WHERE pg_last_wal_receive_lsn() >= '{committed}'")).await;
    until_a_wait_passes(&reader).await;
    trio.run("SELECT pg_terminate_backend(pid) FROM pg_stat_replication").await;
    wait_for_row(&on_standby, "SELECT WHERE NOT EXISTS (SELECT FROM pg_stat_wal_receiver)").await;
    sql(&on_standby, "SELECT pg_wal_replay_resume()").await;
    wait_for_row(&on_standby, &format!("SELECT WHERE pg_last_wal_replay_lsn() > '{paused_at}'")).await;

    let promise = async { assert!(passes(&reader, "0/1").await, "the wait fails") };
    expect_failure(
        "waits-time-out-behind-a-delayed-standby-after-a-dropped-link",
        Shows::Saying("the wait fails"),
        promise,
    )
    .await;
}

/// Whether a wait passes for a write that the replica lacks.
async fn is_misled_by_a_restore(mut primary: Postgres, standby: &Postgres) -> bool {
    let backup = primary.data.with_extension("backup");
    primary.stop().await;
    output_of(Command::new("cp").arg("-a").args([&primary.data, &backup]));
    primary.restart().await;
    let writer = primary.connect().await;
    let start = async {
        let trio = follow(flags_for(&[standby], ON_A_STANDBY), primary).await;
        trio.run("SELECT pg_switch_wal(); INSERT INTO orders VALUES (1)").await;
        (trio.catch_up(&trio.replica).await, trio)
    };
    let (reader, mut trio) = tokio::select! { it = start => it, () = keep_writing(&writer) => unreachable!() };
    until_a_wait_passes(&reader).await;

    put_back(&mut trio, &backup).await;
    let written = &trio.run("INSERT INTO orders VALUES (2); COMMIT; SELECT pg_current_wal_insert_lsn()").await[0];
    let has_passed = reader.simple_query(&format!("WAIT FOR LSN '{written}' WITH (TIMEOUT '60s')")).await.is_ok();
    has_passed && sql(&reader, "SELECT id FROM orders WHERE id = 2").await.is_empty()
}

#[tokio::test]
async fn a_wait_does_not_pass_after_a_restore_of_a_primary_that_the_url_does_not_name() {
    let (primary, standby) = servers(&[]).await;
    assert!(!is_misled_by_a_restore(primary, &standby).await, "the replica lacks that write");
}

#[tokio::test]
async fn nor_if_another_standby_stands_between_the_two() {
    let (primary, mut between) = servers(&[]).await;
    let mut standby = between.standby().await;
    standby.restart_with("sync_replication_slots=off").await;
    let is_misled = is_misled_by_a_restore(primary, &standby).await;
    let promise = async { assert!(!is_misled, "the replica lacks that write") };
    expect_failure(
        "wait-passes-behind-a-standby-of-an-unnamed-restored-primary",
        Shows::Saying("lacks that write"),
        promise,
    )
    .await;
}

#[tokio::test]
async fn but_waits_pass_again_after_a_mere_restart_of_that_primary() {
    let (primary, standby) = servers(&[]).await;
    let writer = primary.connect().await;
    let start = async {
        let trio = follow(flags_for(&[&standby], ON_A_STANDBY), primary).await;
        (trio.catch_up(&trio.replica).await, trio)
    };
    let (reader, mut trio) = tokio::select! { it = start => it, () = keep_writing(&writer) => unreachable!() };
    trio.postgres.restart().await;
    standby.wait_until_streamed_from(&trio.postgres).await;
    let writer = trio.postgres.connect().await;
    tokio::select! { () = until_a_wait_passes(&reader) => {}, () = keep_writing(&writer) => unreachable!() }
    until_a_wait_passes(&reader).await;
}

/// The old primary runs on, and has long passed that LSN.
#[tokio::test]
async fn a_wait_does_not_pass_for_a_write_to_a_standby_that_has_just_been_promoted() {
    let (primary, mut standby) = servers(&[]).await;
    let link = Link::to(&primary.address).await;
    standby.restart_with(&format!("primary_conninfo=postgres://freshet@{}/postgres", link.address)).await;
    link.set(State::Reset);
    let trio = follow(flags_for(&[&primary, &standby], ""), primary).await;
    trio.run("SELECT pg_logical_emit_message(true, 'test', repeat('x', 1000000))").await;
    let (reader, writer) = (trio.catch_up(&trio.replica).await, standby.connect().await);
    until_a_wait_passes(&reader).await;

    sql(&writer, "SELECT pg_promote(false)").await;
    let write = "INSERT INTO orders VALUES (1) RETURNING pg_current_wal_insert_lsn()::text";
    let written: String = promptly(DEADLINE.as_secs(), "the promotion", async {
        loop {
            if let Ok(row) = writer.query_one(write, &[]).await {
                break row.get(0);
            }
        }
    })
    .await;
    if passes(&reader, &written).await {
        let found = reader.query("SELECT FROM orders WHERE id = 1", &[]).await;
        assert!(!found.is_ok_and(|rows| rows.is_empty()), "the replica lacks that write");
    }
}
