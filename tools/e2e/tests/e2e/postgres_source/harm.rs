//! The source's own clients must not fail, or be kept waiting, because of Freshet.

use freshet_types::Lsn;

use super::promises::PGOUTPUT;
use super::{ORDERS, Trio, decoder_at, many_orders, source_with};
use crate::harness::{Node, Tap, assert_mentions, freshet, only_pgoutput, output_of, sql, wait_for};

/// The copy is held up in the middle of the table until the migration is over.
#[tokio::test]
async fn a_migration_does_not_wait_for_a_copy_which_then_goes_on() {
    let wide = "INSERT INTO orders SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 40000) g";
    let small = "CREATE TABLE users (id int PRIMARY KEY, name text); INSERT INTO users VALUES (1, 'ann')";
    let postgres = source_with(&format!("{ORDERS} {wide}; {small}")).await;
    let tap = Tap::after_checkpoint(&postgres).await;
    let mut decoder = decoder_at(&tap.address, &[]);
    decoder.start();
    tap.allow(5_000_000);
    let source = postgres.connect().await;
    let readers = "SELECT FROM pg_stat_activity WHERE application_name = 'freshet' AND query LIKE '%orders%ctid%'";
    wait_for("the copy to reach orders", async || sql(&source, readers).await.pop()).await;
    let migration = "ALTER TABLE users RENAME name TO login; ALTER TABLE orders ADD paid bool DEFAULT true";
    sql(&source, &format!("SET lock_timeout = '30s'; {migration}")).await;
    assert_eq!(decoder.status().await.totals.base_backups, 0);

    tap.allow(1 << 30);
    let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    trio.assert_returns("users").await;
    trio.assert_returns("orders").await;
    assert_eq!((trio.copies().await, trio.copies_of("orders")), (1, 0));
}

#[tokio::test]
async fn a_migration_that_locks_tables_in_its_own_order_meets_no_deadlock_and_holds_up_no_other_table() {
    let trio = Trio::start(ORDERS).await;
    trio.decoder.pause();
    trio.run("CREATE TABLE first (id int PRIMARY KEY); CREATE TABLE second (id int PRIMARY KEY)").await;
    let migration = trio.begin("ALTER TABLE second ADD n int").await;
    trio.decoder.resume();
    trio.assert_returns("first").await;
    sql(&migration, "ALTER TABLE first ADD n int; ALTER TABLE orders ADD n int; INSERT INTO second VALUES (1, 1)")
        .await;
    trio.catch_up(&trio.replica).await;
    sql(&migration, "COMMIT").await;
    trio.assert_returns("second").await;
    trio.assert_returns("first").await;
}

#[tokio::test]
async fn a_table_that_loses_its_key_is_withdrawn_so_that_it_can_be_updated() {
    let parts =
        "CREATE TABLE days (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE day PARTITION OF days DEFAULT";
    let trio = Trio::start_with(&format!("{ORDERS} {parts}"), &PGOUTPUT).await;
    trio.run("ALTER TABLE orders DROP CONSTRAINT orders_pkey; ALTER TABLE day REPLICA IDENTITY NOTHING").await;
    trio.wait_on_source("NOT EXISTS (SELECT FROM pg_publication_rel)").await;
    trio.run("INSERT INTO orders VALUES (1), (1); UPDATE orders SET note = 'twice'; DELETE FROM days").await;
    assert_mentions(&trio.wait_until_set_aside("days").await, &["ALTER TABLE public.day REPLICA IDENTITY DEFAULT"]);
}

#[tokio::test]
async fn a_slot_that_holds_too_much_wal_is_given_up() {
    let trio = Trio::start_with(ORDERS, &["--max-source-wal", "20MB"]).await;
    let job = trio.begin(&many_orders(0)).await;
    let began: Lsn = trio.run("SELECT pg_current_wal_lsn()").await[0].parse().unwrap();
    trio.run("SELECT pg_logical_emit_message(true, 'test', repeat('x', 25000000))").await;
    wait_for("the slot to go", async || trio.decoder.log().contains("raise --max-source-wal").then_some(())).await;
    trio.wait_on_source(&format!("NOT EXISTS (SELECT FROM pg_replication_slots WHERE restart_lsn <= '{began}')")).await;
    sql(&job, "COMMIT").await;
    trio.assert_returns("orders").await;
    assert_eq!(trio.copies().await, 2);
}

/// The copy needs the index only to plan its query. If it waited for that with the table locked, this would deadlock.
#[tokio::test]
async fn a_copy_that_meets_a_locked_index_lets_go_of_the_table() {
    let _front_end = only_pgoutput();
    let trio = Trio::start(&format!("{ORDERS} {}", many_orders(0))).await;
    trio.decoder.pause();
    trio.run("ALTER TABLE orders ALTER id TYPE bigint").await;
    let migration = trio.begin("REINDEX INDEX orders_pkey").await;
    trio.decoder.resume();
    wait_for("the copy to ask for a single row", async || {
        let queries = trio.run("SELECT query FROM pg_stat_activity WHERE application_name = 'freshet'").await;
        queries.iter().any(|query| query.contains("LIMIT 1;")).then_some(())
    })
    .await;
    sql(&migration, "ALTER TABLE orders ADD paid bool; COMMIT").await;
    trio.assert_returns("orders").await;
    assert!(!trio.decoder.log().contains("deadlock"));
}

/// Each of the copy's queries has to queue for the lock.
#[tokio::test]
async fn a_wide_row_is_copied_from_a_table_that_its_writers_lock_in_turn() {
    let rows = "INSERT INTO orders VALUES (1, 'narrow'), (2, repeat('x', 3000000)), (3, 'narrow')";
    let trio = Trio::start(&format!("{ORDERS} {rows}")).await;
    let lock = "BEGIN; LOCK TABLE orders; SELECT pg_sleep(0.2); COMMIT";
    let writer = async || {
        let client = trio.postgres.connect().await;
        loop {
            sql(&client, lock).await;
        }
    };
    let copy = async {
        trio.wait_on_source("EXISTS (SELECT FROM pg_locks WHERE relation = 'orders'::regclass AND NOT granted)").await;
        let mut recopy = freshet();
        recopy.args(["source", "recopy", "orders", &trio.decoder.http_address]);
        tokio::task::spawn_blocking(move || output_of(&mut recopy)).await.unwrap();
        wait_for("the copy", async || (trio.copies_of("orders") > 0).then_some(())).await;
    };
    tokio::select! {
        _ = async { tokio::join!(writer(), writer(), writer()) } => {}
        () = copy => {}
    }
    trio.assert_returns("orders").await;
}
