//! What the operator's commands and flags must leave as it is, on the source and on the replicas.

use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};

use super::super::promises::{PGOUTPUT, WAL, allow_for, follow, wait_for_log, wait_for_row};
use super::super::{ORDERS, Trio, decoder_at, source_with};
use crate::harness::{Postgres, assert_mentions, error_of, freshet, output_of, sql, wait_for};

/// A migration is paused after its commit is in the WAL, and before `pg_xact` has it.
#[tokio::test]
async fn verify_reads_nothing_while_a_commit_that_its_snapshot_sees_is_under_way() {
    let postgres = Postgres::start_with(&["wal_level=logical", "fsync=on", "commit_siblings=0"]).await;
    sql(&postgres.connect().await, &format!("{ORDERS} CREATE TABLE ticks (id serial PRIMARY KEY)")).await;
    let trio = follow(postgres, &PGOUTPUT).await;
    let (watcher, write) = (trio.postgres.connect().await, "INSERT INTO ticks DEFAULT VALUES");
    let process_of = async |session| sql(session, "SELECT pg_backend_pid()").await.remove(0);
    let await_slot_behind = async |session| {
        let waits =
            format!("SELECT FROM pg_stat_activity WHERE {} = ANY (pg_blocking_pids(pid))", process_of(session).await);
        wait_for_row(&watcher, &waits).await;
    };

    // A new slot waits for two generations of transactions.
    let first = trio.begin(write).await;
    let mut verify = freshet()
        .args(["verify", &trio.decoder.http_address, &trio.replica.http_address])
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    await_slot_behind(&first).await;
    let second = trio.begin(write).await;
    sql(&first, "COMMIT").await;
    await_slot_behind(&second).await;

    // While one commit dawdles with the WAL's lock, the migration's waits for that, and is then flushed with it.
    let migration = trio.postgres.connect().await;
    let process = process_of(&migration).await;
    let (pid, mut columns) = (Pid::from_raw(process.parse().unwrap()).unwrap(), 2);
    let is_waiting = format!(
        "SELECT FROM pg_stat_activity WHERE pid = {process} AND wait_event = 'WALWrite' AND wait_event_type = 'LWLock'"
    );
    wait_for("a pause at the right moment", async || {
        columns += 1;
        sql(&migration, &format!("BEGIN; ALTER TABLE orders ADD extra_{columns} int")).await;
        let slow = trio.begin(&format!("SET commit_delay = 100000; {write}")).await;
        let pause = async {
            sql(&watcher, "SELECT pg_sleep(0.05)").await;
            kill_process(pid, Signal::STOP).unwrap();
            let is_caught = !sql(&watcher, &is_waiting).await.is_empty();
            if is_caught {
                let verifying = async {
                    sql(&second, "COMMIT").await;
                    wait_for("verify to end", async || verify.try_wait().unwrap()).await;
                };
                allow_for(5, verifying).await;
            }
            kill_process(pid, Signal::CONT).unwrap();
            is_caught.then_some(())
        };
        tokio::join!(sql(&slow, "COMMIT"), sql(&migration, "SELECT pg_sleep(0.02); COMMIT"), pause).2
    })
    .await;
    verify.wait().unwrap();
    assert_eq!(trio.run("SELECT relnatts FROM pg_class WHERE relname = 'orders'").await, [columns.to_string()]);
}

#[tokio::test]
async fn source_remove_leaves_a_subscribers_slot_that_has_the_name_of_our_physical_one() {
    let mut trio = Trio::start_with(ORDERS, &WAL).await;
    trio.decoder.kill();
    trio.run("SELECT pg_create_logical_replication_slot('freshet', 'pgoutput')").await;
    trio.wait_on_source("count(*) = 0 FROM pg_stat_replication").await;
    output_of(freshet().args(["source", "remove", "--read", "auto", "--source", &trio.postgres.url()]));
    assert_eq!(trio.run("SELECT slot_name FROM pg_replication_slots").await, ["freshet"]);
}

#[tokio::test]
async fn the_cap_on_wal_holds_when_no_sender_is_free() {
    let mut trio = Trio::start_with(ORDERS, &["--max-source-wal", "20MB"]).await;
    trio.decoder.kill();
    trio.postgres.restart_with("max_wal_senders=0").await;
    trio.run("SELECT count(pg_logical_emit_message(true, 'app', repeat('x', 1000000))) FROM generate_series(1, 30)")
        .await;
    trio.decoder.start();
    trio.wait_on_source("count(*) = 0 FROM pg_replication_slots").await;
}

#[tokio::test]
async fn a_publication_that_does_not_exist_takes_no_table_off_the_replicas() {
    let mut trio = Trio::start_with(&format!("{ORDERS} INSERT INTO orders VALUES (1)"), &WAL).await;
    trio.decoder.kill();
    trio.decoder.flags.push("--publication=misspelt".into());
    trio.decoder.start();
    let status = trio
        .decoder
        .wait_until("has decided", |it| it.ready || it.cause.iter().any(|it| it.contains("misspelt")))
        .await;
    assert!(!status.ready);
    wait_for_log(&trio.decoder, "there is no publication misspelt").await;
    assert_eq!(sql(&trio.replica.connect().await, "SELECT id FROM orders").await, ["1"]);
}

#[tokio::test]
async fn a_decoder_that_has_its_slot_goes_on_when_all_others_are_taken() {
    let mut trio = Trio::start_with(ORDERS, &WAL).await;
    trio.run("SELECT pg_create_physical_replication_slot('other_' || n) FROM generate_series(1, 9) AS n").await;
    trio.decoder.kill();
    trio.decoder.start();
    let status =
        trio.decoder.wait_until("has decided", |it| it.ready || it.cause.iter().any(|it| it.contains("is free"))).await;
    assert!(status.ready, "{:?}", status.cause);
}

#[tokio::test]
async fn the_check_finds_closed_functions_whose_names_do_not_begin_with_pg() {
    let functions = ["inet_server_addr()", "inet_server_port()", "to_regproc(text)", "to_regoper(text)"];
    let postgres = source_with(&format!(
        "CREATE ROLE app LOGIN REPLICATION; REVOKE ALL ON FUNCTION {} FROM PUBLIC",
        functions.join(", ")
    ))
    .await;
    let url = postgres.url().replace("freshet@", "app@");
    assert_mentions(&error_of(freshet().args(["source", "check", "--source", &url])), &functions);
}

#[tokio::test]
async fn damage_before_the_first_copy_leaves_the_choice_of_front_end_open() {
    let postgres = source_with(ORDERS).await;
    // The source's settings are read before the copy begins, and that reads the policies.
    let blocker = postgres.connect().await;
    sql(&blocker, "BEGIN; LOCK pg_policy").await;
    let mut decoder = decoder_at(&postgres.address, &["--read", "auto"]);
    decoder.start();
    wait_for("a first frame", async || decoder.data.join("protections").exists().then_some(())).await;
    decoder.kill();
    std::fs::write(decoder.data.join("stream/catalog"), "").unwrap();
    sql(&blocker, "COMMIT").await;
    decoder.restart().await;
    assert_eq!(sql(&blocker, "SELECT slot_type FROM pg_replication_slots").await, ["physical"]);
}
