//! What is streamed and then rolled back must never show, however the source tells of it, or fails to.

use tokio_postgres::Client;

use super::promises::WAL;
use super::right_or_refused::PGOUTPUT;
use super::{ORDERS, Trio, decoder_at, many_orders, source_with};
use crate::harness::{Machine, Node, Setting, Shows, expect_failure, sql, wait_for};

/// After a reconnect the source reads the savepoint back from its spill, and then forgets to say that it was
/// rolled back. Its own subscribers keep those rows.
#[tokio::test]
async fn a_rollback_that_the_source_never_reports_leaves_no_row() {
    let trio = Trio::start(ORDERS).await;
    let ten = "INSERT INTO orders SELECT generate_series(1, 10);";
    let job = trio.begin(&format!("{ten} SAVEPOINT a; {}", many_orders(11))).await;
    trio.reconnect().await;
    sql(&job, "INSERT INTO orders VALUES (0); ROLLBACK TO a; COMMIT").await;
    assert_eq!(trio.read("SELECT count(*) FROM orders").await, ["10"]);

    // The same with a truncation among what is void, and rows after it that survive.
    let job = trio.begin(&format!("SAVEPOINT a; TRUNCATE orders; {}", many_orders(11))).await;
    trio.reconnect().await;
    sql(&job, &format!("INSERT INTO orders VALUES (0); ROLLBACK TO a; {} COMMIT", many_orders(15_000))).await;
    trio.assert_same("orders").await;
    assert_eq!(trio.copies().await, 1);
}

#[tokio::test]
async fn a_savepoint_takes_its_own_rows_and_its_childrens_and_no_others() {
    let trio = Trio::start(ORDERS).await;
    let [kept, child, parent, later] = [0, 100_000, 200_000, 300_000].map(many_orders);
    // The child writes before its parent does. The grandparent never does, and so gets no abort of its own.
    let message = "SELECT pg_logical_emit_message(true, 'job', 'names the whole transaction');";
    let nested = format!("SAVEPOINT grandparent; SAVEPOINT parent; SAVEPOINT child; {child} {message} RELEASE child;");
    let job = trio.begin(&format!("{kept} {nested} {parent}")).await;
    trio.wait_for_staging().await;
    assert_eq!(trio.read("SELECT count(*) FROM orders").await, ["0"]);

    sql(&job, &format!("ROLLBACK TO grandparent; SAVEPOINT again; {later} RELEASE again; COMMIT")).await;
    trio.assert_same("orders").await;
    assert!(trio.decoder.status().await.totals.cuts > 0, "the rollback should have cut what was streamed");

    let job = trio.begin("UPDATE orders SET note = 'void'").await;
    trio.wait_for_staging().await;
    sql(&job, "ROLLBACK").await;
    trio.assert_same("orders").await;
}

#[tokio::test]
async fn a_reconnect_voids_every_open_stream_whether_it_returns_or_not() {
    let mut trio = Trio::start(ORDERS).await;
    let (streamed_again, sent_whole) = (trio.begin(&many_orders(0)).await, trio.begin(&many_orders(100_000)).await);
    let never_heard_of = trio.begin(&many_orders(200_000)).await;
    trio.wait_for_staging().await;
    trio.decoder.kill();
    sql(&never_heard_of, "ROLLBACK").await;
    sql(&sent_whole, "COMMIT").await;
    // With room for all of it, the sender does not stream.
    trio.decoder.flags[1] = trio.decoder.flags[1].replace("64kB", "64MB");
    trio.decoder.restart().await;
    trio.assert_same("orders").await;

    trio.decoder.flags[1] = trio.decoder.flags[1].replace("64MB", "64kB");
    trio.decoder.restart().await;
    sql(&streamed_again, "UPDATE orders SET note = 'again' WHERE id < 5000").await;
    trio.wait_for_staging().await;
    sql(&streamed_again, "COMMIT").await;
    trio.assert_same("orders").await;
    assert!(trio.replica.status().await.open_transactions.is_empty());
    assert_eq!(trio.copies().await, 0);
}

/// A crash puts the slot back to the last checkpoint, and aborts what was open without logging that.
#[tokio::test]
async fn after_the_source_crashes_no_commit_comes_twice_and_no_job_stays_open() {
    let mut trio = Trio::start(ORDERS).await;
    let _job = trio.begin(&many_orders(100)).await;
    for id in 1..=5 {
        trio.run(&format!("INSERT INTO orders VALUES ({id})")).await;
    }
    trio.wait_for_staging().await;
    let commits = trio.decoder.status().await.totals.commits;

    trio.postgres.restart().await;
    trio.run("DELETE FROM orders WHERE id = 1; CHECKPOINT").await;
    trio.assert_same("orders").await;
    assert_eq!(trio.decoder.status().await.totals.commits, commits + 1);
    trio.replica.wait_until("has no open transaction", |status| status.open_transactions.is_empty()).await;
    assert_eq!(trio.copies().await, 1);
}

/// While streaming this, the sender of PostgreSQL 15 says that `pg_attribute` is missing an attribute, however often it is asked.
#[tokio::test]
async fn a_migration_that_the_sender_cannot_stream_is_sent_whole_and_streaming_then_resumes() {
    let mut trio = Trio::start(ORDERS).await;
    trio.decoder.kill();
    let statistics = |target| format!("ALTER TABLE orders ALTER note SET STATISTICS {target};");
    let [first, second, third] = [1, 2, 3].map(statistics);
    let orders = many_orders(1);
    trio.run(&format!("BEGIN; {first} SAVEPOINT s; {second} ROLLBACK TO s; TRUNCATE orders; {orders} {third} COMMIT"))
        .await;
    trio.decoder.restart().await;
    trio.assert_returns("orders").await;

    let has_resumed = |log: String| log.contains("sender has failed") == log.contains("may stream again");
    wait_for("streaming to resume", async || has_resumed(trio.decoder.log()).then_some(())).await;
    let _job = trio.begin(&many_orders(100_000)).await;
    trio.wait_for_staging().await;
    assert_eq!(trio.copies().await, 0, "no copy since the restart");
}

/// The second migration's rows of `pg_class` take the places of the first one's. The sender of PostgreSQL 15.18 then sees them
/// too early, and fails whether it streams or not. That of 18.7 does not.
#[tokio::test]
async fn a_migration_that_is_rolled_back_vacuumed_and_done_again_costs_no_copy_of_all() {
    let trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    trio.assert_same("orders").await;
    let (vacuum, rename) =
        ("VACUUM (INDEX_CLEANUP ON) pg_class", "ALTER TABLE orders RENAME TO o; ALTER TABLE o RENAME TO orders");
    trio.run(vacuum).await;
    let migration = trio.begin(&format!("SAVEPOINT s; {rename}; ROLLBACK TO s")).await;
    trio.run(vacuum).await;
    sql(&migration, &format!("CREATE SCHEMA other; INSERT INTO orders VALUES (1); {rename}; COMMIT")).await;
    trio.assert_returns("orders").await;

    let copies = trio.copies().await;
    expect_failure("migration-done-again-costs-a-copy-of-all", Shows::SometimesSaying("copies of all tables"), async {
        assert_eq!(copies, 1, "copies of all tables")
    })
    .await;
}

/// An open transaction that has written 80 MB.
async fn fill(trio: &Trio, decoder: &Node) -> Client {
    let noise = ["md5(random()::text)"; 32].join(" || ");
    let job = trio.begin(&format!("INSERT INTO orders SELECT g, {noise} FROM generate_series(1, 80000) g")).await;
    decoder.wait_until("is full", |status| status.cause.iter().any(|cause| cause.contains("is full"))).await;
    job
}

async fn with_small_disk(flags: &[&str]) -> (Trio, Machine) {
    let postgres = source_with(ORDERS).await;
    let mut decoder = decoder_at(&postgres.address, flags);
    let machine = Machine::under(&mut decoder, &[(Setting::DiskBytes, 32 << 20)]);
    decoder.restart().await;
    (Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres }, machine)
}

async fn with_small_standby() -> (Trio, Node, Machine) {
    let postgres = source_with(ORDERS).await;
    let [mut decoder, mut standby] = [(); 2].map(|()| decoder_at(&postgres.address, &[]));
    let both = format!("{},{}", decoder.peer_address, standby.peer_address);
    [&mut decoder, &mut standby].into_iter().for_each(|node| node.flags.extend(["--decoders".into(), both.clone()]));
    let machine = Machine::under(&mut standby, &[(Setting::DiskBytes, 32 << 20)]);
    decoder.restart().await;
    standby.restart().await;
    (Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres }, standby, machine)
}

#[tokio::test]
async fn a_decoder_of_postgres_that_a_job_has_filled_goes_on_once_the_job_is_rolled_back() {
    let (trio, _machine) = with_small_disk(&[]).await;
    let job = fill(&trio, &trio.decoder).await;
    sql(&job, "ROLLBACK").await;
    trio.catch_up(&trio.replica).await;
}

#[tokio::test]
async fn a_decoder_that_a_job_has_filled_goes_on_once_that_is_rolled_back_to_a_savepoint_and_commits() {
    let (trio, _machine) = with_small_disk(&[]).await;
    let noise = ["md5(random()::text)"; 32].join(" || ");
    let rows = format!("INSERT INTO orders SELECT g, {noise} FROM generate_series(1, 80000) g");
    let job = trio.begin(&format!("SAVEPOINT s; {rows}")).await;
    trio.decoder.wait_until("is full", |status| status.cause.iter().any(|cause| cause.contains("is full"))).await;
    sql(&job, "ROLLBACK TO s; COMMIT").await;
    trio.catch_up(&trio.replica).await;
}

/// Each row of the savepoint is in a subtransaction of its own. The job goes on, and has rows on both sides of it.
async fn roll_back_what_fills(trio: &Trio, decoder: &Node) {
    let noise = ["md5(random()::text)"; 32].join(" || ");
    let row = format!("BEGIN INSERT INTO orders VALUES (g, {noise}); EXCEPTION WHEN unique_violation THEN NULL; END;");
    let rows = format!("DO $$ BEGIN FOR g IN 1..80000 LOOP {row} END LOOP; END $$");
    let job = trio.begin(&format!("{} SAVEPOINT s; {rows}", many_orders(100_000))).await;
    decoder.wait_until("is full", |status| status.cause.iter().any(|cause| cause.contains("is full"))).await;
    sql(&job, &format!("ROLLBACK TO s; {}", many_orders(200_000))).await;
    trio.catch_up(&trio.replica).await;
    sql(&job, "COMMIT").await;
    trio.assert_same("orders").await;
}

#[tokio::test]
async fn a_full_decoder_of_the_wal_passes_over_a_savepoint_that_was_rolled_back_and_its_children() {
    let (trio, _machine) = with_small_disk(&WAL).await;
    roll_back_what_fills(&trio, &trio.decoder).await;
}

#[tokio::test]
async fn a_full_standby_decoder_is_in_sync_again_after_a_rollback_to_a_savepoint() {
    let (trio, standby, _machine) = with_small_standby().await;
    roll_back_what_fills(&trio, &standby).await;
    let received = trio.decoder.status().await.received;
    standby.wait_until("has caught up", |status| status.ready && status.received >= received).await;
    assert_eq!(standby.status().await.totals.refills, 0);
}

/// The other job commits while the decoder is full, and must not be taken for aborted.
#[tokio::test]
async fn a_full_decoder_of_the_wal_that_has_been_restarted_passes_over_only_the_job_that_was_rolled_back() {
    let (mut trio, _machine) = with_small_disk(&WAL).await;
    let other = trio.begin(&many_orders(100_000)).await;
    let job = fill(&trio, &trio.decoder).await;
    trio.decoder.kill();
    sql(&other, "COMMIT").await;
    sql(&job, "ROLLBACK").await;
    trio.decoder.start();
    trio.assert_same("orders").await;
    assert_eq!(trio.copies().await, 0);
}

#[tokio::test]
async fn a_standby_decoder_that_a_job_has_filled_is_in_sync_again_once_the_job_is_rolled_back() {
    let (trio, standby, _machine) = with_small_standby().await;
    let job = fill(&trio, &standby).await;
    sql(&job, "ROLLBACK; INSERT INTO orders VALUES (1)").await;
    trio.assert_same("orders").await;
    let received = trio.decoder.status().await.received;
    standby.wait_until("has caught up", |status| status.ready && status.received >= received).await;
}

/// A sender before 17 that spilled each of them would slow with every one, and need many minutes.
#[tokio::test]
async fn a_reconnect_beside_a_job_of_very_many_savepoints_does_not_stall_the_stream() {
    let trio = Trio::start_with(&format!("{ORDERS} CREATE TABLE numbers (id int PRIMARY KEY)"), &PGOUTPUT).await;
    let each = "BEGIN INSERT INTO numbers VALUES (id); EXCEPTION WHEN unique_violation THEN NULL; END";
    let job = trio.begin(&format!("DO $$ BEGIN FOR id IN 1 .. 250000 LOOP {each}; END LOOP; END $$")).await;
    trio.run("INSERT INTO numbers VALUES (0)").await;
    let copies = trio.copies().await;
    trio.reconnect().await;
    assert_eq!(trio.read("SELECT count(*) FROM numbers").await, ["1"]);
    sql(&job, "COMMIT").await;
    assert_eq!(trio.read("SELECT count(*) FROM numbers").await, ["250001"]);

    // Once the slot has moved on, which takes a record of the running transactions, a small job is streamed again.
    wait_for("an open job to reach the replica", async || {
        trio.run("CHECKPOINT").await;
        let job = trio.begin(&many_orders(1)).await;
        trio.catch_up(&trio.replica).await;
        let open = trio.replica.status().await.open_transactions;
        sql(&job, "ROLLBACK").await;
        (!open.is_empty()).then_some(())
    })
    .await;
    assert_eq!(trio.copies().await, copies);
}

/// The sender's room is always full in the middle of a long value, so it spills one savepoint, and never streams.
#[tokio::test]
async fn a_job_with_a_savepoint_for_each_long_value_is_streamed() {
    let trio =
        Trio::start_with(&format!("{ORDERS} ALTER TABLE orders ALTER note SET STORAGE EXTERNAL"), &PGOUTPUT).await;
    let each =
        "BEGIN INSERT INTO orders VALUES (id, repeat('x', 4000)); EXCEPTION WHEN unique_violation THEN NULL; END";
    let job = trio.begin(&format!("DO $$ BEGIN FOR id IN 1 .. 1000 LOOP {each}; END LOOP; END $$")).await;
    trio.catch_up(&trio.replica).await;
    let open = trio.replica.status().await.open_transactions;
    sql(&job, "COMMIT").await;
    trio.assert_same("orders").await;
    expect_failure(
        "job-of-savepoints-and-long-values-is-not-streamed",
        Shows::SometimesSaying("nothing of 4 MB"),
        async { assert!(!open.is_empty(), "nothing of 4 MB had reached the replica before the commit") },
    )
    .await;
}
