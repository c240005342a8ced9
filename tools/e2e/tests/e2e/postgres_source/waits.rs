//! Waits that PostgreSQL cannot see the end of, since they pass through the decoder. It must be the one to give way.

use std::cell::Cell;
use std::future::pending;

use tokio_postgres::Client;

use super::between_readings::{POLLER, Stopped};
use super::promises::{allow_for, log_in, wait_for_row};
use super::{ORDERS, Trio, decoder_at, many_orders, source_with};
use crate::harness::{Node, Postgres, Relay, Tap, only_pgoutput, sql, wait_for};

const OTHER: &str = "CREATE TABLE other (id int PRIMARY KEY, n int);";
/// It waits for every older snapshot.
const BUILD_INDEX: &str = "CREATE INDEX CONCURRENTLY ON other (n)";
const OURS: &str = "FROM pg_stat_activity WHERE application_name = 'freshet'";

/// The migration goes on to want the table that is being indexed.
async fn migrate_beside_a_blocked_copy(lock: &str) {
    let trio = Trio::start(&format!("{ORDERS} {OTHER} {}", many_orders(0))).await;
    trio.decoder.pause();
    trio.run("ALTER TABLE orders ALTER id TYPE bigint").await;
    let migration = trio.begin("REINDEX INDEX orders_pkey").await;
    trio.decoder.resume();
    trio.wait_on_source(&format!("EXISTS (SELECT {OURS} AND query LIKE '%orders%ctid%')")).await;
    sql(&migration, lock).await;
    trio.run(BUILD_INDEX).await;
    sql(&migration, "ALTER TABLE other ADD paid bool; COMMIT").await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn a_copy_that_waits_for_its_table_gives_up_a_snapshot_that_another_waits_for() {
    let _front_end = only_pgoutput();
    migrate_beside_a_blocked_copy("ALTER TABLE orders ADD paid bool").await;
}

#[tokio::test]
async fn so_does_one_that_waits_for_an_index() {
    let _front_end = only_pgoutput();
    migrate_beside_a_blocked_copy("SELECT").await;
}

/// The first copy has come to the middle of `orders` when a transaction runs `lock`. Returns that transaction too.
async fn lock_during_the_first_copy(lock: &str) -> (Postgres, Node, Tap, Client) {
    let wide = "INSERT INTO orders SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 40000) g";
    let postgres = source_with(&format!("{ORDERS} {OTHER} {wide}")).await;
    let tap = Tap::after_checkpoint(&postgres).await;
    let mut decoder = decoder_at(&tap.address, &[]);
    decoder.start();
    tap.allow(5_000_000);
    let (source, migration) = (postgres.connect().await, postgres.connect().await);
    let readers = format!("SELECT {OURS} AND query LIKE '%orders%ctid%'");
    wait_for("the copy to reach orders", async || sql(&source, &readers).await.pop()).await;
    sql(&migration, &format!("BEGIN; {lock}")).await;
    (postgres, decoder, tap, migration)
}

#[tokio::test]
async fn the_copy_of_all_tables_leaves_such_a_table_for_later() {
    let (postgres, decoder, tap, migration) = lock_during_the_first_copy("ALTER TABLE orders ADD paid bool").await;
    tap.allow(1 << 30);
    sql(&postgres.connect().await, BUILD_INDEX).await;
    sql(&migration, "ALTER TABLE other ADD paid bool; COMMIT").await;

    let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    trio.assert_returns("orders").await;
    assert_eq!(trio.copies().await, 1);
}

/// The index is waiting for the copy's snapshot when the copy meets the lock. Then the locker goes on with `rest`.
async fn copies_of_orders_after(rest: &str) -> usize {
    let (postgres, decoder, tap, migration) = lock_during_the_first_copy("LOCK orders").await;
    let (source, builder) = (postgres.connect().await, postgres.connect().await);
    tokio::join!(sql(&builder, BUILD_INDEX), async {
        let waits = "SELECT FROM pg_locks WHERE locktype = 'virtualxid' AND NOT granted";
        wait_for("the index to wait", async || sql(&source, waits).await.pop()).await;
        tap.allow(1 << 30);
        sql(&migration, rest).await;
    });
    let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    trio.assert_returns("orders").await;
    trio.copies_of("orders")
}

#[tokio::test]
async fn a_lock_that_soon_goes_costs_no_copy_although_an_index_is_waiting() {
    assert_eq!(copies_of_orders_after("SELECT pg_sleep(1); COMMIT").await, 0);
}

#[tokio::test]
async fn a_migration_that_waits_for_that_index_meets_no_deadlock() {
    copies_of_orders_after("SELECT pg_sleep(1); ALTER TABLE other ADD paid bool; COMMIT").await;
}

/// The stream waits for the poller, as it does when that has queued behind a `VACUUM FULL` of a catalog. The functions
/// are more than the mirror keeps in memory.
#[tokio::test]
async fn the_mirror_holds_nothing_on_the_source_while_it_waits_for_the_stream() {
    let _front_end = only_pgoutput();
    let trio = Trio::start(ORDERS).await;
    trio.read("SELECT count(*) FROM pg_proc").await;
    let source = trio.postgres.connect().await;
    let resting = format!("SELECT pid {OURS} AND query LIKE '%SELECT xmin FROM pg_%'");
    let mirror = wait_for("the mirror to rest", async || sql(&source, &resting).await.pop()).await;

    let functions = trio.begin(
        "DO $$ BEGIN FOR n IN 1..300 LOOP
             EXECUTE format('CREATE FUNCTION f_%s() RETURNS text LANGUAGE sql AS %L', n,
                            format('SELECT %L', repeat(md5(n::text), 2000)));
         END LOOP; END $$",
    );
    let functions = functions.await;
    let poller = Stopped::new(&trio, POLLER).await;
    sql(&functions, "INSERT INTO orders VALUES (1); COMMIT").await;
    let is_not_done = "(xact_start IS NOT NULL OR query LIKE '%SELECT xmin FROM pg_%')";
    let is_blocked = format!("SELECT {OURS} AND pid = {mirror} AND {is_not_done}");
    wait_for("the mirror to let go", async || sql(&source, &is_blocked).await.is_empty().then_some(())).await;
    drop(poller);
    trio.run("VACUUM FULL pg_proc").await;

    let (replica, count) = (trio.catch_up(&trio.replica).await, "SELECT count(*) FROM pg_proc WHERE proname ~ '^f_'");
    wait_for("the functions to be mirrored", async || (sql(&replica, count).await == ["300"]).then_some(())).await;
    assert!(!trio.decoder.log().contains("does not answer"));
}

#[tokio::test]
async fn a_decoder_that_comes_to_be_named_as_a_synchronous_standby_is_passed_over_and_hangs_up() {
    let _front_end = only_pgoutput();
    let trio = Trio::start(ORDERS).await;
    trio.catch_up(&trio.replica).await;
    let set_standbys = async |names: &str| {
        trio.run(&format!("ALTER SYSTEM SET synchronous_standby_names = '{names}'")).await;
        trio.run("SELECT pg_reload_conf()").await;
        trio.wait_on_source(&format!("current_setting('synchronous_standby_names') = '{names}'")).await;
    };
    for (id, names) in ["*", "FIRST 1 (freshet, east)"].into_iter().enumerate() {
        // Even a decoder that cannot hang up is passed over.
        trio.decoder.pause();
        set_standbys(names).await;
        trio.wait_on_source("flush_lsn IS NULL AND sync_state = 'async' FROM pg_stat_replication").await;
        trio.decoder.resume();
        trio.wait_on_source("NOT EXISTS (SELECT FROM pg_stat_replication WHERE state <> 'startup')").await;
        let advice = "name only your standbys in synchronous_standby_names";
        wait_for("the advice", async || trio.decoder.log().contains(advice).then_some(())).await;
        set_standbys("").await;
        trio.run(&format!("INSERT INTO orders VALUES ({id})")).await;
        trio.assert_same("orders").await;
    }
    assert_eq!(trio.copies().await, 1);
}

/// The prober's question is held up, which draws out the moment before it sees the setting.
#[tokio::test]
async fn no_commit_is_released_on_our_word_before_the_decoder_has_seen_that_it_is_named() {
    let postgres = source_with("CREATE DATABASE other").await;
    let (source, other) = (postgres.connect().await, log_in(&postgres, "freshet", "other").await);
    sql(&source, ORDERS).await;
    let (relay, is_to_be_held, is_held) = (Relay::to(&postgres.address).await, Cell::new(false), Cell::new(false));
    let hold = async |request: &str| {
        if is_to_be_held.get() && request.contains("EXECUTE probe") {
            is_held.set(true);
            pending().await
        }
    };
    let story = async {
        let mut decoder = decoder_at(&relay.address, &[]);
        decoder.restart().await;
        let _replica = Node::replica(&[&decoder], &[]).await;
        let now = sql(&source, "SELECT pg_logical_emit_message(true, '', '')").await.remove(0);
        wait_for_row(&source, &format!("SELECT 1 FROM pg_stat_replication WHERE replay_lsn > '{now}'")).await;
        is_to_be_held.set(true);
        wait_for("the prober", async || is_held.get().then_some(())).await;
        sql(&source, "ALTER SYSTEM SET synchronous_standby_names = '*'").await;
        sql(&source, "SELECT pg_reload_conf()").await;
        wait_for_row(&source, "SELECT 1 WHERE current_setting('synchronous_standby_names') = '*'").await;
        // Commits wait only once the checkpointer has seen the setting.
        sql(&source, "CHECKPOINT").await;
        let commit = async { drop(sql(&other, "CREATE TABLE payments ()").await) };
        assert!(!allow_for(4, commit).await, "it was acknowledged, and no standby has it");
    };
    relay.during(hold, story).await;
}

/// To print a generated column's expression, the poller locks this view. That keeps it in its transaction until the pause.
#[tokio::test]
async fn a_decoder_that_is_paused_as_it_reads_the_schemas_keeps_no_lock_on_the_catalog() {
    let trio = Trio::start_with(ORDERS, &["--read", "pgoutput"]).await;
    let obstacle = trio.begin("ALTER VIEW information_schema.routines SET (security_barrier = false)").await;
    let is_stored_sent = trio.run("SELECT current_setting('server_version_num')::int >= 180000").await == ["t"];
    let kind = if is_stored_sent { "VIRTUAL" } else { "STORED" };
    trio.run(&format!("CREATE TABLE doubles (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) {kind})"))
        .await;
    let is_waiting = "relation = 'information_schema.routines'::regclass AND waitstart < now() - interval '0.5 s'";
    trio.wait_on_source(&format!("EXISTS (SELECT FROM pg_locks WHERE {is_waiting})")).await;
    trio.decoder.pause();
    sql(&obstacle, "ROLLBACK").await;
    trio.run("VACUUM FULL pg_proc").await;
    trio.decoder.resume();
    trio.run("INSERT INTO orders VALUES (1)").await;
    trio.assert_same("orders").await;
}
