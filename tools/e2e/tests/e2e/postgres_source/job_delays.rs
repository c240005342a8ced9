//! An open job is staged as it goes, and holds up no other commit, whatever becomes of the source's sender.

use std::time::Instant;

use freshet_net::status::Role;

use super::failover::follow;
use super::right_or_refused::PGOUTPUT;
use super::{ORDERS, Trio, decoder_at, many_orders};
use crate::harness::link::{Link, State};
use crate::harness::{
    Node, Postgres, Shows, expect_failure, freshet, only_pgoutput, output_of, promptly, sql, wait_for, within,
};

/// The wait grows with the job. So it is held against the time that the job took, and the job can be small.
#[tokio::test]
async fn a_small_commit_does_not_wait_for_an_idle_job_after_a_reconnect() {
    let ledger = "CREATE TABLE ledger (id int, n int); ALTER TABLE ledger REPLICA IDENTITY FULL";
    let trio = Trio::start(&format!("{ORDERS} {ledger}")).await;
    trio.assert_returns("ledger").await;
    let lag = async |id: u32| {
        let began = Instant::now();
        trio.run(&format!("INSERT INTO orders VALUES ({id})")).await;
        trio.catch_up(&trio.replica).await;
        began.elapsed()
    };
    let began = Instant::now();
    let _job = trio.begin("INSERT INTO ledger SELECT g, g FROM generate_series(1, 1000000) g").await;
    lag(1).await;
    let (job_time, before) = (began.elapsed(), lag(2).await);

    let slot = "FROM pg_replication_slots WHERE starts_with(slot_name, 'freshet')";
    trio.run(&format!("SELECT pg_terminate_backend(active_pid, 60000) {slot}")).await;
    trio.wait_on_source(&format!("active {slot}")).await;
    let after = lag(3).await;
    expect_failure("reconnect-makes-small-commits-wait", Shows::SometimesSaying("for the job"), async {
        assert!(after < before + job_time / 4, "{before:?} before, {after:?} after, and {job_time:?} for the job");
    })
    .await;
}

#[tokio::test]
async fn a_lock_on_a_table_that_is_a_columns_type_holds_up_no_commit() {
    let tables = "CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE history (id int PRIMARY KEY, was users)";
    let trio = Trio::start_with(&format!("{ORDERS} {tables}"), &PGOUTPUT).await;
    trio.assert_returns("history").await;
    // This session then knows the type, and needs no lock for it.
    let writer = trio.begin("INSERT INTO history VALUES (1, '(1)')").await;
    let migration = trio.begin("LOCK users").await;
    sql(&writer, "INSERT INTO orders VALUES (1); COMMIT").await;
    let shown = within(5, "the commit to show", trio.assert_same("orders"));
    expect_failure("row-type-makes-commits-wait-for-a-lock", Shows::Saying("waiting for the commit to show"), shown)
        .await;
    sql(&migration, "COMMIT").await;
    trio.assert_same("history").await;
}

/// The catalog toasts the default, and ANALYZE takes the table out of the sender's cache.
async fn analyze_a_table_with_a_long_default() -> Trio {
    let postgres = Postgres::start_at_least(18, &["wal_level=logical"]).await;
    let source = postgres.connect().await;
    let noise = &sql(&source, "SELECT string_agg(md5(g::text), '') FROM generate_series(1, 250) g").await[0];
    sql(&source, &format!("CREATE TABLE t (id int PRIMARY KEY, a text DEFAULT '{noise}', b int DEFAULT 1)")).await;
    let decoder = decoder_at(&postgres.address, &PGOUTPUT);
    let trio = follow(postgres, decoder).await;
    trio.assert_returns("t").await;

    trio.run("ANALYZE t").await;
    trio
}

/// Until the slot has no more need of what has been written so far.
async fn let_the_slot_move_on(trio: &Trio) {
    let now = trio.run("SELECT format('restart_lsn > %L AND age(catalog_xmin) < age(%L::xid)', pg_current_wal_insert_lsn(), pg_current_xact_id())").await;
    wait_for("the slot to move on", async || {
        trio.run("SELECT pg_logical_emit_message(true, 'test', ''); CHECKPOINT").await;
        trio.run(&format!("SELECT FROM pg_replication_slots WHERE {}", now[0])).await.pop()
    })
    .await;
}

#[tokio::test]
async fn a_job_on_a_table_with_a_long_default_is_staged_if_that_was_analyzed_long_before() {
    let _front_end = only_pgoutput();
    let trio = analyze_a_table_with_a_long_default().await;
    let_the_slot_move_on(&trio).await;
    let job = trio.begin("INSERT INTO t SELECT g, 'x' FROM generate_series(1, 30000) g").await;
    trio.catch_up(&trio.replica).await;
    trio.wait_for_staging().await;
    sql(&job, "COMMIT").await;
    trio.assert_same("t").await;
}

/// A sender that had loaded the table as it is now would misread the first row.
#[tokio::test]
async fn such_a_table_is_decoded_as_it_was_when_its_rows_were_written() {
    let _front_end = only_pgoutput();
    let mut trio = analyze_a_table_with_a_long_default().await;
    let_the_slot_move_on(&trio).await;
    trio.decoder.kill();
    trio.run("INSERT INTO t VALUES (1, 'x', 1)").await;
    trio.run("ALTER TABLE t DROP b, ADD c text DEFAULT 'new'; INSERT INTO t VALUES (2, 'y', 'z')").await;
    trio.decoder.restart().await;
    trio.assert_returns("t").await;
}

/// A sender that took the table for a partition already would look for its root, find none, and crash the server.
#[tokio::test]
async fn nor_does_the_sender_see_any_other_table_as_it_is_by_now() {
    let schema =
        "CREATE TABLE day (id int PRIMARY KEY, b text); CREATE TABLE days (LIKE day INCLUDING ALL) PARTITION BY RANGE (id);
                  DO $$ BEGIN
                      EXECUTE format('ALTER TABLE day ALTER b SET DEFAULT %L', string_agg(md5(g::text), '')) FROM generate_series(1, 250) g;
                  END $$;
                  CREATE PUBLICATION reports FOR ALL TABLES WITH (publish_via_partition_root)";
    let flags = ["--read", "pgoutput", "--publication", "reports"];
    let mut trio = Trio::start_with(&format!("{ORDERS} {schema}"), &flags).await;
    trio.catch_up(&trio.replica).await;
    trio.decoder.kill();
    trio.run("INSERT INTO day VALUES (1); COMMIT; ALTER TABLE days ATTACH PARTITION day DEFAULT").await;
    let bystander = trio.postgres.connect().await;
    trio.decoder.restart().await;
    trio.catch_up(&trio.replica).await;
    sql(&bystander, "INSERT INTO orders VALUES (1)").await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn a_job_on_a_table_with_a_long_default_is_staged_while_it_is_open() {
    let _front_end = only_pgoutput();
    let trio = analyze_a_table_with_a_long_default().await;
    let _job = trio.begin("INSERT INTO t SELECT g, 'x' FROM generate_series(1, 30000) g").await;
    trio.catch_up(&trio.replica).await;
    let staged = within(3, "the job to be staged", trio.wait_for_staging());
    expect_failure("long-default-ends-streaming", Shows::SometimesSaying("waiting for the job to be staged"), staged)
        .await;
}

/// The link needs minutes for the copy, and some seconds for the job.
#[tokio::test]
async fn a_job_does_not_wait_for_the_copy_of_another_table() {
    let noise = "(SELECT string_agg(md5(g || ' ' || n), '') FROM generate_series(1, 30) n)";
    let lines = format!(
        "CREATE TABLE lines (id int PRIMARY KEY, note text);
                         INSERT INTO lines SELECT g, {noise} FROM generate_series(1, 40000) g"
    );
    let trio = Trio::start(&format!("{ORDERS} {lines}")).await;
    let link = Link::to(&trio.decoder.peer_address).await;
    let mut far = Node::new(Role::Replica, &["--upstream", &link.address]);
    far.restart().await;
    trio.catch_up(&far).await;
    link.set(State::Thin(200_000));
    output_of(freshet().args(["source", "recopy", "lines", &trio.decoder.http_address]));
    wait_for("the copy", async || (trio.copies_of("lines") > 0).then_some(())).await;
    trio.run("INSERT INTO orders VALUES (-1)").await;
    trio.assert_same_on(&far, "orders").await;

    trio.run(&many_orders(0)).await;
    promptly(30, "the job", trio.assert_same_on(&far, "orders")).await;
}
