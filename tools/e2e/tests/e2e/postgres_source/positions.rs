//! The positions that clients wait for behind PostgreSQL.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio_postgres::error::SqlState;

use super::lost_in_restores::{LOST, follow_a_standby, keep_writing};
use super::promises::{drop_slots, is_copy_held_by_a_job};
use super::right_or_refused::try_sql;
use super::{ORDERS, Trio};
use crate::harness::link::{Link, State};
use crate::harness::{DEADLINE, Node, only_pgoutput, promptly, sql};

/// The next record's place is then past a page's header, where the WAL of an idle source never ends.
/// On a primary the decoder writes a record to move it on, but on a standby it cannot.
#[tokio::test]
async fn a_wait_for_the_insert_position_ends_though_the_last_record_fills_its_page() {
    wait_at_the_ends_of_pages(&Trio::start(ORDERS).await, "").await;

    let (trio, _standby) = follow_a_standby(false).await;
    let source = trio.postgres.connect().await;
    tokio::select! { () = trio.assert_returns("orders") => {}, () = keep_writing(&source) => {} }
    // With the primary in its URL, the decoder would write there. Without, a wait must ask nobody.
    wait_at_the_ends_of_pages(&trio, "SET confirm_waits = off").await;
}

async fn wait_at_the_ends_of_pages(trio: &Trio, setting: &str) {
    let (writer, reader) = (trio.postgres.connect().await, trio.catch_up(&trio.replica).await);
    sql(&reader, setting).await;
    let fill_the_page = "DO $$BEGIN WHILE (pg_current_wal_insert_lsn() - '0/0') % 8192 <> 24 LOOP
        PERFORM pg_logical_emit_message(false, 'test', repeat(' ', (random() * 40)::int)); END LOOP; END$$";
    for _ in 0..3 {
        for move_on in [fill_the_page, "SELECT pg_switch_wal()"] {
            sql(&writer, move_on).await;
            let position = sql(&writer, "SELECT pg_current_wal_insert_lsn()").await.remove(0);
            // Sooner than the source's own next record, which may be 15 s in coming.
            assert_eq!(sql(&reader, &format!("SELECT wait_for_lsn('{position}', '10s')")).await, ["success"]);
        }
    }
}

#[tokio::test]
async fn a_wait_for_the_insert_position_finds_an_asynchronous_commit() {
    let trio = Trio::start(ORDERS).await;
    let (writer, reader) = (trio.postgres.connect().await, trio.catch_up(&trio.replica).await);
    sql(&writer, "SET synchronous_commit = off").await;
    for id in 1..=20 {
        sql(&writer, &format!("INSERT INTO orders VALUES ({id}, 'mine')")).await;
        let position = sql(&writer, "SELECT pg_current_wal_insert_lsn()").await.remove(0);
        assert_eq!(sql(&reader, &format!("WAIT FOR LSN '{position}'")).await, ["success"]);
        assert_eq!(sql(&reader, "SELECT count(*) FROM orders").await, [id.to_string()]);
    }
}

#[tokio::test]
async fn a_replicas_position_holds_on_another_until_the_source_has_lost_commits() {
    let mut trio = Trio::start(ORDERS).await;
    let other = Node::replica(&[&trio.decoder], &[]).await;
    let backup = trio.back_up().await;
    trio.run(LOST).await;
    let seen = trio.read("SELECT freshet_position()").await.remove(0);
    let (wait, reader) = (format!("WAIT FOR LSN '{seen}'"), other.connect().await);
    assert_eq!(sql(&reader, &wait).await, ["success"]);
    assert_eq!(sql(&reader, "SELECT note FROM orders").await, ["lost"]);

    trio.restore(&backup).await;
    trio.decoder.restart().await;
    trio.assert_returns("orders").await;
    let reader = trio.replica.connect().await;
    let refusal = try_sql(&reader, &wait).await.expect_err("the commit is not there");
    assert_eq!(refusal.code(), Some(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE));
    let seen = sql(&reader, "SELECT freshet_position()").await.remove(0);
    assert_eq!(sql(&reader, &format!("SELECT wait_for_lsn('{seen}', '60s')")).await, ["success"]);
}

#[tokio::test]
async fn a_wait_does_not_pass_on_a_lost_history_while_the_decoder_is_down() {
    let mut trio = Trio::start(ORDERS).await;
    let far = Node::replica(&[&trio.replica], &[]).await;
    let backup = trio.back_up().await;
    trio.run(&format!("{LOST}; SELECT pg_switch_wal()")).await;
    let readers = [trio.catch_up(&trio.replica).await, trio.catch_up(&far).await];
    trio.restore(&backup).await;
    trio.run("INSERT INTO orders VALUES (2, 'mine')").await;
    let wait = format!("WAIT FOR LSN '{}'", trio.run("SELECT pg_current_wal_insert_lsn()").await[0]);
    for reader in &readers {
        assert_eq!(sql(reader, &format!("{wait} WITH (TIMEOUT '300ms', NO_THROW)")).await, ["timeout"]);
    }
    let unbounded = format!("SET max_source_silence = 0; {wait} WITH (TIMEOUT '300ms', NO_THROW)");
    assert_eq!(
        sql(&trio.replica.connect().await, &unbounded).await,
        ["timeout"],
        "no bound on silence skips the proof"
    );
    let unguarded = format!("SET confirm_waits = off; {wait}");
    assert_eq!(sql(&trio.replica.connect().await, &unguarded).await, ["success"], "the LSN has been given out twice");

    trio.decoder.start();
    for reader in &readers {
        assert_eq!(sql(reader, &wait).await, ["success"]);
        assert_eq!(sql(reader, "SELECT note FROM orders").await, ["mine"]);
    }
}

/// Ten waits begin each second, so each question outlasts some of them.
#[tokio::test]
async fn waits_pass_again_after_a_stall_in_which_they_have_timed_out() {
    let mut trio = Trio::start(ORDERS).await;
    let link = Link::to(&trio.decoder.peer_address).await;
    trio.replica.flags = vec!["--upstream".into(), link.address.clone()];
    trio.replica.restart().await;
    let wait = async || sql(&trio.replica.connect().await, "WAIT FOR LSN '0/1' WITH (TIMEOUT '4s', NO_THROW)").await;
    let (mut waits, mut ticks) = (FuturesUnordered::new(), tokio::time::interval(Duration::from_millis(100)));
    link.set(State::Cut);
    promptly(DEADLINE.as_secs(), "a wait to pass", async {
        loop {
            tokio::select! {
                _ = ticks.tick(), if waits.len() < 50 => waits.push(wait()),
                Some(outcome) = waits.next() => match outcome == ["success"] {
                    true => break,
                    false => link.set(State::Distant),
                },
            }
        }
    })
    .await;
}

#[tokio::test]
async fn a_wait_for_an_old_position_passes_while_a_fresh_copy_waits_for_its_slot() {
    let _front_end = only_pgoutput();
    let mut trio = Trio::start(ORDERS).await;
    let reader = trio.catch_up(&trio.replica).await;
    trio.decoder.kill();
    drop_slots(&trio.postgres).await;
    let _job = trio.begin("INSERT INTO orders VALUES (0, 'a job')").await;
    trio.decoder.start();
    trio.decoder.wait_until("waits", is_copy_held_by_a_job).await;
    assert_eq!(sql(&reader, "SELECT wait_for_lsn('0/1', '60s')").await, ["success"]);
}

/// The restore loses no commit. No session gets as far as to read the new one.
#[tokio::test]
async fn but_not_for_a_new_one_in_wal_that_a_restore_has_written_anew() {
    let _front_end = only_pgoutput();
    let mut trio = Trio::start(ORDERS).await;
    trio.run("INSERT INTO orders VALUES (1, 'kept')").await;
    let backup = trio.back_up().await;
    trio.run("SELECT pg_logical_emit_message(true, 'test', repeat('x', 500000))").await;
    trio.restore(&backup).await;
    let written = &trio.run("INSERT INTO orders VALUES (2, 'early'); COMMIT; SELECT pg_current_wal_lsn()").await[0];
    trio.run("SELECT pg_logical_emit_message(true, 'test', repeat('x', 1000000))").await;
    let _job = trio.begin("INSERT INTO orders VALUES (0, 'a job')").await;
    for _ in 0..2 {
        trio.decoder.kill();
        drop_slots(&trio.postgres).await;
        trio.decoder.start();
        trio.decoder.wait_until("waits", is_copy_held_by_a_job).await;
        let outcome = sql(&trio.replica.connect().await, &format!("SELECT wait_for_lsn('{written}', '2s')")).await;
        assert_eq!(outcome, ["timeout"]);
    }
}
