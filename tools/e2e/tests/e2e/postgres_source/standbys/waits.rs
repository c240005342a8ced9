//! Behind a standby, a wait passes if and only if that still follows its primary.

use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::super::Trio;
use super::super::lost_in_restores::keep_writing;
use super::super::promises::wait_for_row;
use super::{ON_A_STANDBY, another, flags_for, follow, servers};
use crate::harness::link::{Link, State};
use crate::harness::{DEADLINE, Node, Postgres, Shows, assert_mentions, expect_failure, promptly, sql, wait_for};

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

/// A restore of that primary would not show on a standby that another standby or an archive feeds.
#[tokio::test]
async fn a_wait_is_refused_while_the_url_names_no_primary_unless_the_session_asks_nobody() {
    let (primary, mut standby) = servers(&[]).await;
    let other = another(&mut standby, &primary).await;
    let writer = primary.connect().await;
    let story = async {
        let mut trio = follow(flags_for(&[&standby], ON_A_STANDBY), primary).await;
        let relayed = Node::replica(&[&trio.replica], &[]).await;
        for hosts in [&[&standby][..], &[&standby, &other]] {
            trio.decoder.flags = flags_for(hosts, ON_A_STANDBY);
            trio.decoder.restart().await;
            let reader = trio.catch_up(&relayed).await;
            let error = reader.simple_query("WAIT FOR LSN '0/1' WITH (NO_THROW)").await.unwrap_err();
            assert_eq!(error.code(), Some(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE));
            assert_mentions(&format!("{error:?}"), &["names no primary", "--source"]);
            assert_eq!(sql(&reader, "SET confirm_waits = off; WAIT FOR LSN '0/1'").await, ["success"]);
        }
    };
    tokio::select! { () = story => {}, () = keep_writing(&writer) => unreachable!() }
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
