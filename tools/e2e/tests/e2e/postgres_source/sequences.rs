//! A sequence's value is never behind the rows of the snapshot that reads it.

use freshet_translate::{Catalog, Sequencer};
use freshet_types::sequences::Sequences;
use freshet_types::{CommitRecord, Located, Lsn, Record, SourcePosition};

use super::Trio;
use crate::harness::{Shows, assert_right_or_refused, expect_failure, rows_or_refusal, sql, wait_for};

#[tokio::test]
async fn an_old_snapshot_refuses_a_sequence_that_setval_has_put_back_and_reads_one_that_descends() {
    let trio = Trio::start(
        "CREATE TABLE imports (id serial PRIMARY KEY); INSERT INTO imports SELECT FROM generate_series(1, 9);
         CREATE SEQUENCE countdown INCREMENT -1; SELECT nextval('countdown')",
    )
    .await;
    let (replica, value) = (trio.catch_up(&trio.replica).await, "SELECT last_value FROM imports_id_seq");
    assert_eq!(sql(&replica, value).await, ["9"]);
    assert_eq!(sql(&replica, &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {value}")).await, ["9"]);
    trio.run("TRUNCATE imports; SELECT setval('imports_id_seq', 1, false), nextval('countdown')").await;
    assert_eq!(trio.read(value).await, ["1"]);
    assert_eq!(sql(&replica, "SELECT last_value FROM countdown").await, ["-2"]);
    assert_right_or_refused(rows_or_refusal(&replica, value).await, &["9"], &["55006", "40001"]);
}

/// Has each reading of sequences take two seconds, during which replicas have only the reading before.
const SLOW_READINGS: &str = "ALTER FUNCTION pg_catalog.pg_sequence_last_value RENAME TO real_last_value;
    CREATE FUNCTION pg_catalog.pg_sequence_last_value(sequence regclass) RETURNS int8 LANGUAGE plpgsql
    AS 'BEGIN PERFORM pg_sleep(2); RETURN real_last_value(sequence); END'";

#[tokio::test]
async fn no_reading_outlasts_a_restore_that_has_lost_commits() {
    restore_and_use_more_ids("INSERT INTO imports DEFAULT VALUES").await;
}

#[tokio::test]
async fn nor_one_that_has_lost_only_wal() {
    restore_and_use_more_ids("SELECT").await;
}

/// The lost history's reading claims more WAL than the restored source has.
async fn restore_and_use_more_ids(lost: &str) {
    let mut trio =
        Trio::start("CREATE TABLE imports (id serial PRIMARY KEY); INSERT INTO imports DEFAULT VALUES").await;
    let (backup, value) = (trio.back_up().await, "SELECT last_value FROM imports_id_seq");
    trio.run(lost).await;
    trio.run(&"SELECT pg_logical_emit_message(false, 'test', ''), pg_switch_wal();".repeat(3)).await;
    let replica = trio.catch_up(&trio.replica).await;
    assert_eq!(sql(&replica, value).await, trio.run(value).await);
    trio.restore(&backup).await;
    trio.run(SLOW_READINGS).await;
    trio.run("INSERT INTO imports SELECT FROM generate_series(1, 100)").await;
    trio.decoder.restart().await;
    let has_rows = async || rows_or_refusal(&replica, "SELECT 1 FROM imports OFFSET 100").await.ok()?.pop();
    wait_for("the new rows", has_rows).await;
    assert_eq!(sql(&replica, value).await, trio.run(value).await);
}

/// Its predecessor may have met a restore, and have ended before it read them.
#[test]
fn a_sessions_first_commit_withdraws_the_reading_of_an_earlier_one() {
    let position = SourcePosition { passed: Lsn(1000), ..SourcePosition::default() };
    let mut log = Sequencer::new(Lsn::FIRST, Lsn::FIRST + 1, position, Catalog::default());
    log.begin_term(1);
    let is_withdrawal =
        |it: &Located| matches!(&it.record, Record::Commit { changes, .. } if *changes == Sequences::forget());
    let withdrawals = [2000, 3000].map(|end| {
        log.note_commit(end, CommitRecord { end: Lsn(end.into()), ..CommitRecord::default() }, true);
        log.finish_frame().frame.records().unwrap().into_iter().filter(is_withdrawal).count()
    });
    assert_eq!(withdrawals, [1, 0]);
}

/// The decoder rests for a second between two readings. The story is told again if one slips in.
#[tokio::test]
async fn an_old_snapshot_refuses_a_sequence_that_setval_has_put_back_a_little() {
    let trio = Trio::start("CREATE TABLE imports (id serial PRIMARY KEY); INSERT INTO imports DEFAULT VALUES").await;
    let (replica, value) = (trio.catch_up(&trio.replica).await, "SELECT last_value FROM imports_id_seq");
    let mut is_behind = false;
    for _ in 0..5 {
        trio.read(value).await;
        let last = trio.run("INSERT INTO imports SELECT FROM generate_series(1, 9) RETURNING id").await.pop().unwrap();
        trio.catch_up(&trio.replica).await;
        sql(&replica, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE imports").await;
        trio.run(&format!("DELETE FROM imports WHERE id = {last}; SELECT setval('imports_id_seq', {last} - 1)")).await;
        trio.read(value).await;
        is_behind = rows_or_refusal(&replica, value).await.is_ok_and(|shown| shown != [last]);
        sql(&replica, "ROLLBACK").await;
        if is_behind {
            break;
        }
    }
    let promise = async { assert!(!is_behind, "the sequence is behind the rows") };
    expect_failure("dump-misses-a-small-backward-setval", Shows::SometimesSaying("behind the rows"), promise).await;
}
