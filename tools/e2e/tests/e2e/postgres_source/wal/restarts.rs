//! No restart of the decoder or of the source loses or repeats a commit, whatever is open at the time.

use std::fs;
use std::process::Command;

use freshet_types::Lsn;

use super::super::{ORDERS, Trio, decoder_at};
use crate::harness::link::{Link, State};
use crate::harness::{Node, Postgres, assert_mentions, output_of, sql, wait_for};

/// It has no key, so a row that is sent twice shows twice.
const EVENTS: &str = "CREATE TABLE events (n int, body text); ALTER TABLE events REPLICA IDENTITY FULL;";

/// A thousand of them take about a megabyte.
fn events(first: u32, last: u32) -> String {
    format!("INSERT INTO events SELECT n, repeat('x', 900) FROM generate_series({first}, {last}) n;")
}

/// A source with a transaction that has run these, and is still open.
async fn source_amid(statements: &str) -> (Postgres, tokio_postgres::Client) {
    let postgres = Postgres::start_with(&["wal_level=logical", "max_prepared_transactions=1"]).await;
    let session = postgres.connect().await;
    sql(&session, &format!("{ORDERS} {EVENTS} INSERT INTO orders VALUES (-1)")).await;
    sql(&session, &format!("BEGIN; {statements}")).await;
    (postgres, session)
}

#[tokio::test]
async fn a_crash_does_not_repeat_a_commit_whose_rows_are_older_than_the_slot() {
    let (postgres, writer) = source_amid(&events(1, 100)).await;
    let mut decoder = decoder_at(&postgres.address, &["--read", "wal"]);
    decoder.start();
    decoder.wait_until("waits", |it| it.cause.as_ref().is_some_and(|cause| cause.contains("events waits"))).await;
    sql(&writer, "COMMIT").await;
    let mut trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    trio.assert_returns("events").await;
    trio.postgres.restart().await;
    trio.assert_streamed("events").await;
}

#[tokio::test]
async fn a_job_that_is_older_than_the_slot_is_read_again_beside_one_that_resumes() {
    // A crash of one process puts the slot back too, and the server's time of start stays.
    for is_whole_crash in [true, false] {
        let (postgres, writer) = source_amid("CREATE TABLE batches (id int PRIMARY KEY)").await;
        let mut trio = Trio::reading_wal_of(postgres).await;
        // These are enough to be streamed, and too few for a spool with a bookmark.
        sql(&writer, "INSERT INTO orders SELECT generate_series(1, 6000); PREPARE TRANSACTION 'orders'").await;
        trio.pass_rounds(1).await;
        if is_whole_crash {
            trio.postgres.restart().await;
        } else {
            let pid = sql(&writer, "SELECT pg_backend_pid()").await[0].parse().unwrap();
            let pid = rustix::process::Pid::from_raw(pid).unwrap();
            rustix::process::kill_process(pid, rustix::process::Signal::KILL).unwrap();
            let starts = || trio.postgres.log().matches("ready to accept connections").count();
            wait_for("the source to recover", async || (starts() == 2).then_some(())).await;
        }
        trio.catch_up(&trio.replica).await;
        // No job gets a bookmark while an older one is being read again.
        trio.wait_for_backlog().await;
        let job = trio.begin(&events(1, 1000)).await;
        trio.pass_rounds(2).await;
        trio.reconnect().await;
        sql(&job, "COMMIT").await;
        trio.run("COMMIT PREPARED 'orders'").await;
        trio.assert_streamed("orders").await;
        trio.assert_streamed("events").await;
        assert!(trio.resumptions() > 0);
    }
}

#[tokio::test]
async fn a_prepared_savepoint_that_is_older_than_the_slot_outlives_a_restart_of_the_source() {
    let (postgres, writer) = source_amid("SAVEPOINT work; SELECT FROM orders FOR UPDATE").await;
    let mut trio = Trio::reading_wal_of(postgres).await;
    trio.assert_returns("orders").await;
    let work = "UPDATE orders SET note = 'paid'; INSERT INTO orders VALUES (2); RELEASE work;";
    sql(&writer, &format!("{work} {} PREPARE TRANSACTION 'a transfer'", events(1, 1))).await;
    trio.postgres.stop().await;
    trio.postgres.restart().await;
    trio.reconnect().await;
    trio.run("COMMIT PREPARED 'a transfer'").await;
    trio.assert_returns("orders").await;
    trio.assert_streamed("events").await;
}

#[tokio::test]
async fn a_job_that_resumes_twice_while_the_source_position_stands_still_repeats_no_row() {
    let postgres = Postgres::start_at_least(17, &["wal_level=logical"]).await;
    sql(&postgres.connect().await, EVENTS).await;
    let trio = Trio::reading_wal_of(postgres).await;
    let job = trio.begin(&events(1, 25_000)).await;
    trio.catch_up(&trio.replica).await;
    // This standby never comes, so the position stays here while the job goes on.
    trio.run_each(&[
        "SELECT pg_create_physical_replication_slot('standby', true)",
        "SELECT pg_replication_slot_advance('standby', pg_current_wal_lsn())",
        "ALTER SYSTEM SET synchronized_standby_slots = 'standby'",
        "SELECT pg_reload_conf()",
    ])
    .await;
    let mut last = 25_000;
    for (session, rows) in [92_000, 1, 1].into_iter().enumerate() {
        if session > 0 {
            trio.run("SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots WHERE active").await;
            wait_for("the job to resume", async || (trio.resumptions() == session).then_some(())).await;
        }
        sql(&job, &events(last + 1, last + rows)).await;
        last += rows;
        // Once a later job shows, the reader has come to the end of this one.
        let later = trio.begin(&events(0, 1000)).await;
        trio.decoder.wait_until("has both jobs", |status| status.open_transactions.len() == 2).await;
        sql(&later, "ROLLBACK").await;
        trio.decoder.wait_until("has one job", |status| status.open_transactions.len() == 1).await;
    }
    trio.run_each(&["ALTER SYSTEM RESET synchronized_standby_slots", "SELECT pg_reload_conf()"]).await;
    sql(&job, "COMMIT").await;
    assert_eq!(trio.read("SELECT count(*) FROM events").await, [last.to_string()]);
}

#[tokio::test]
async fn a_restart_while_catching_up_with_a_restored_source_loses_no_new_transaction() {
    let (postgres, job) = source_amid("").await;
    let link = Link::to(&postgres.address).await;
    let mut decoder = decoder_at(&link.address, &["--read", "wal"]);
    decoder.restart().await;
    let mut trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    sql(&job, &events(1, 10)).await;
    trio.run_each(&[&events(11, 11), "CHECKPOINT"]).await;
    trio.catch_up(&trio.replica).await;
    let backup = trio.postgres.data.with_extension("backup");
    output_of(Command::new("cp").arg("-a").args([&trio.postgres.data, &backup]));
    fs::remove_file(backup.join("postmaster.pid")).unwrap();
    trio.pass_rounds(2).await;
    trio.restore(&backup).await;

    let writer = trio.begin("INSERT INTO orders SELECT generate_series(1, 1000)").await;
    let pad = "SELECT pg_logical_emit_message(false, 'test', repeat('x', 1000000)) FROM generate_series(1, 120)";
    trio.run(&events(12, 12)).await;
    let _later = trio.begin(&events(100, 1600)).await;
    trio.run_each(&[pad, "CHECKPOINT"]).await;
    link.set(State::Thin(2_000_000));
    trio.decoder.start();
    trio.replica.wait_until("is past the new commit", |status| !status.open_transactions.is_empty()).await;
    trio.decoder.terminate().await;
    link.set(State::Open);
    trio.decoder.restart().await;
    sql(&writer, "INSERT INTO orders VALUES (1001); COMMIT").await;
    trio.assert_streamed("orders").await;
}

#[tokio::test]
async fn a_job_resumes_that_began_in_wal_which_a_restore_has_given_out_again() {
    let mut trio = Trio::reading_wal(EVENTS).await;
    let backup = trio.back_up().await;
    let lost = trio.run("SELECT pg_logical_emit_message(true, 'test', repeat('x', 3000000))").await.remove(0);
    trio.wait_on_source(&format!("restart_lsn > '{lost}' FROM pg_replication_slots")).await;
    trio.restore(&backup).await;

    // The place at which the lost WAL ended is now within this record.
    let message = "SELECT pg_logical_emit_message(false, 'test', repeat('x', 9000000))";
    let job = trio.begin(&events(1, 1000)).await;
    assert!(trio.run(message).await[0].parse::<Lsn>().unwrap() > lost.parse().unwrap());
    trio.run("CHECKPOINT").await;
    trio.decoder.restart().await;
    trio.pass_rounds(2).await;
    trio.run("SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots").await;
    wait_for("the job to resume", async || (trio.resumptions() > 0).then_some(())).await;
    sql(&job, "COMMIT").await;
    trio.assert_streamed("events").await;
    assert_eq!(trio.resumptions(), 1);
}

/// The source says so only for a moment, as the savepoint gets its id. This source is made to keep saying it.
#[tokio::test]
async fn a_savepoint_that_has_logged_nothing_is_not_believed_to_have_aborted() {
    let mut trio = Trio::reading_wal(&format!("{ORDERS} {EVENTS} INSERT INTO orders VALUES (1)")).await;
    trio.catch_up(&trio.replica).await;
    trio.decoder.kill();
    let holder = trio.begin("SELECT FROM orders FOR UPDATE").await;
    let job = trio.begin(&format!("SAVEPOINT bad; {} ROLLBACK TO bad", events(1, 8000))).await;
    let pid = sql(&job, "SELECT pg_backend_pid()").await.remove(0);
    let meanwhile = async {
        trio.wait_on_source("EXISTS (SELECT FROM pg_locks WHERE NOT granted)").await;
        let newest = format!("SELECT max(transactionid::text::int8) FROM pg_locks WHERE pid = {pid}");
        let newest = trio.run(&newest).await.remove(0);
        trio.run(&format!(
            "ALTER FUNCTION pg_xact_status RENAME TO true_status;
             CREATE FUNCTION pg_catalog.pg_xact_status(xid8) RETURNS text
                 RETURN CASE $1 WHEN '{newest}' THEN 'aborted' ELSE true_status($1) END"
        ))
        .await;
        trio.decoder.restart().await;
        trio.catch_up(&trio.replica).await;
        sql(&holder, "COMMIT").await;
    };
    tokio::join!(sql(&job, "UPDATE orders SET note = 'kept'; COMMIT"), meanwhile);
    trio.assert_streamed("orders").await;
}

/// Loads a table in a savepoint, and has the source call that aborted. A new session then leaves its rows out.
async fn commit_and_deny(postgres: &Postgres, table: &str) {
    let (source, rows) = (postgres.connect().await, "SELECT generate_series(1, 8000), repeat('x', 900)");
    sql(&source, &format!("BEGIN; SAVEPOINT kept; INSERT INTO {table} {rows}; COMMIT")).await;
    let savepoint = sql(&source, &format!("SELECT max(xmin::text::int8) FROM {table}")).await.remove(0);
    let lie = format!(
        "ALTER FUNCTION pg_xact_status RENAME TO true_status;
         CREATE FUNCTION pg_catalog.pg_xact_status(xid8) RETURNS text
             RETURN CASE $1 WHEN '{savepoint}' THEN 'aborted' ELSE true_status($1) END"
    );
    sql(&source, &lie).await;
}

/// A standby of 16.1 says the same of a prepared transaction's savepoints, once it has restarted.
#[tokio::test]
async fn the_ledger_has_a_copy_begin_again_whose_streamed_rows_were_left_out() {
    let (postgres, first) = source_amid("INSERT INTO orders SELECT generate_series(-9000, -2)").await;
    let mut decoder = decoder_at(&postgres.address, &["--read", "wal"]);
    decoder.start();
    decoder.wait_until("waits", |it| it.cause.as_ref().is_some_and(|cause| cause.contains("orders waits"))).await;
    // A copy in ranges waits for this one only once it has begun.
    let second = postgres.connect().await;
    let process =
        sql(&second, "BEGIN; LOCK orders IN ROW EXCLUSIVE MODE; SELECT 'process ' || pg_backend_pid()").await.remove(0);
    sql(&first, "COMMIT").await;
    decoder.wait_until("waits again", |it| it.cause.as_ref().is_some_and(|cause| cause.contains(&process))).await;
    let begun = decoder.status().await.position;
    decoder.wait_until("has stored that", |status| status.position > begun).await;
    decoder.terminate().await;
    commit_and_deny(&postgres, "orders").await;
    let log = tempfile::NamedTempFile::new().unwrap();
    decoder.start_logging_to(log.reopen().unwrap());
    wait_for("the alarm", async || fs::read_to_string(log.path()).unwrap().find("went astray")).await;
    sql(&second, "INSERT INTO orders VALUES (0); COMMIT").await;
    Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres }.assert_returns("orders").await;
}

#[tokio::test]
async fn the_ledger_has_a_table_copied_whose_rows_were_left_out() {
    let mut trio = Trio::reading_wal(EVENTS).await;
    trio.assert_returns("events").await;
    trio.decoder.kill();
    commit_and_deny(&trio.postgres, "events").await;
    // An alarm in the usual log would fail the test.
    let log = tempfile::NamedTempFile::new().unwrap();
    trio.decoder.start_logging_to(log.reopen().unwrap());
    trio.assert_returns("events").await;
    let phrases = ["was not sent as the WAL has it", "went astray", "table events has been copied"];
    assert_mentions(&fs::read_to_string(log.path()).unwrap(), &phrases);
}

/// COPY logs both long values before their rows, so each fills a frame as the transaction commits. After
/// the second the decoder asks about the savepoint, and this source holds its answer back.
#[tokio::test]
async fn a_restart_amid_the_commit_of_a_reload_loses_no_row() {
    let mut trio = Trio::reading_wal(&format!(
        "{ORDERS} CREATE FUNCTION scan() RETURNS text RETURN (SELECT string_agg(md5(g::text), '') FROM generate_series(1, 99000) g);
         ALTER TABLE orders ALTER note SET DEFAULT scan()"
    ))
    .await;
    trio.assert_returns("orders").await;
    trio.decoder.terminate().await;
    trio.run(
        "BEGIN; TRUNCATE orders; COPY orders (id) FROM PROGRAM 'seq 2';
         SAVEPOINT last; INSERT INTO orders VALUES (3, ''), (4, ''); COMMIT",
    )
    .await;
    let savepoint = trio.run("SELECT xmin FROM orders WHERE id = 3").await.remove(0);
    trio.run(&format!(
        "ALTER FUNCTION pg_xact_status RENAME TO true_status;
         CREATE FUNCTION pg_catalog.pg_xact_status(xid8) RETURNS text
             RETURN concat(CASE $1 WHEN '{savepoint}' THEN pg_advisory_xact_lock_shared(7)::text END, true_status($1))"
    ))
    .await;
    let holder = trio.begin("SELECT pg_advisory_xact_lock(7)").await;
    trio.decoder.start();
    trio.wait_on_source("EXISTS (SELECT FROM pg_locks WHERE objid = 7 AND NOT granted)").await;
    trio.replica.wait_until("has a row", |it| it.open_transactions.iter().any(|job| job.received_bytes > 0)).await;
    trio.decoder.kill();
    sql(&holder, "COMMIT").await;
    trio.decoder.restart().await;
    trio.assert_streamed("orders").await;
}

#[tokio::test]
async fn a_load_that_has_committed_is_not_sent_again_with_the_transactions_around_it() {
    let trio = Trio::reading_wal(&format!("{ORDERS} {EVENTS}")).await;
    trio.assert_returns("events").await;
    let first = trio.begin("INSERT INTO orders VALUES (1)").await;
    trio.run(&events(1, 20_000)).await;
    let second = trio.begin("SAVEPOINT a; INSERT INTO orders VALUES (2)").await;
    trio.pass_rounds(2).await;
    let sent_bytes = async || trio.decoder.status().await.totals.chunk_change_bytes;
    let before = sent_bytes().await;
    assert!(before > 15_000_000);
    trio.reconnect().await;
    sql(&first, "COMMIT").await;
    sql(&second, "COMMIT").await;
    trio.assert_streamed("orders").await;
    assert!(trio.decoder.log().contains("beside new commits"));
    assert!(sent_bytes().await - before < 5_000_000, "the load was sent again");
}

#[tokio::test]
async fn new_commits_pass_an_old_job_after_a_restore_that_brings_a_prepared_transaction_back() {
    let mut trio = Trio::reading_wal_with(ORDERS, &["max_prepared_transactions=2"]).await;
    trio.assert_returns("orders").await;
    trio.run("BEGIN; INSERT INTO orders VALUES (1); PREPARE TRANSACTION 'old'").await;
    trio.pass_rounds(2).await;
    trio.run_each(&[
        "BEGIN; INSERT INTO orders VALUES (2); PREPARE TRANSACTION 'back'",
        "INSERT INTO orders VALUES (3)",
    ])
    .await;
    let backup = trio.back_up().await;
    trio.run("ROLLBACK PREPARED 'back'").await;
    let backlogs = |trio: &Trio| trio.decoder.log().matches("jobs have been read again").count();
    wait_for("the backlog", async || (backlogs(&trio) > 0).then_some(())).await;
    for _ in 0..3 {
        trio.catch_up(&trio.replica).await;
    }
    trio.restore(&backup).await;
    let pad = "SELECT pg_logical_emit_message(true, 'test', repeat('x', 2000000))";
    trio.run_each(&["COMMIT PREPARED 'back'", pad]).await;
    trio.decoder.restart().await;
    wait_for("the next backlog", async || (backlogs(&trio) > 1).then_some(())).await;
    trio.run("COMMIT PREPARED 'old'").await;
    trio.assert_streamed("orders").await;
}

#[tokio::test]
async fn a_job_goes_on_from_its_bookmark_once_an_older_one_has_ended() {
    let trio = Trio::reading_wal(EVENTS).await;
    trio.assert_returns("events").await;
    let older = trio.begin(&events(1, 1000)).await;
    let between = trio.run("SELECT pg_current_wal_insert_lsn() - 100").await.remove(0);
    let job = trio.begin(&events(1001, 2000)).await;
    let written: Lsn = trio.run("SELECT pg_current_wal_insert_lsn()").await[0].parse().unwrap();
    trio.pass_rounds(2).await;
    sql(&older, "COMMIT").await;
    wait_for("the slot to move", async || {
        trio.catch_up(&trio.replica).await;
        trio.run(&format!("SELECT FROM pg_replication_slots WHERE restart_lsn > '{between}'")).await.pop()
    })
    .await;
    trio.reconnect().await;
    let log = trio.decoder.log();
    let line = log.lines().find(|line| line.contains("go on from their bookmarks")).unwrap();
    assert!(line.rsplit_once("from=").unwrap().1.parse::<Lsn>().unwrap() > written, "{line}");
    sql(&job, "COMMIT").await;
    trio.assert_streamed("events").await;
}
