//! Changes of the source of which its stream says nothing.

use super::promises::{PGOUTPUT, follow, wait_for_answer, wait_for_log};
use super::repeated_keys::ALARM;
use super::right_or_refused::try_sql;
use super::{ORDERS, Trio, many_orders};
use crate::harness::{Postgres, Shows, assert_mentions, expect_failure, reads_wal, rows_or_refusal, sql, wait_for};

const SURGERY: &str = "CREATE EXTENSION pg_surgery; SELECT heap_force_kill('orders', ARRAY['(0,1)'::tid])";

async fn before_surgery() -> Trio {
    let postgres = Postgres::start_with_extension("pg_surgery", &["wal_level=logical"]).await;
    sql(&postgres.connect().await, &format!("{ORDERS} INSERT INTO orders VALUES (1), (2)")).await;
    let trio = follow(postgres, &PGOUTPUT).await;
    trio.assert_returns("orders").await;
    trio
}

#[tokio::test]
async fn with_pgoutput_a_row_that_pg_surgery_removes_is_gone() {
    let trio = before_surgery().await;
    trio.run(SURGERY).await;
    assert_mentions(&trio.wait_until_set_aside("orders").await, &["DROP EXTENSION pg_surgery"]);
    trio.run("DROP EXTENSION pg_surgery").await;
    trio.assert_returns("orders").await;
}

/// Waits until the replica has as many rows of the table as the source, and compares them.
async fn assert_comes_to_agree(trio: &Trio, table: &str) {
    let count = format!("SELECT count(*) FROM {table}");
    wait_for_answer(&trio.replica, &count, &trio.run(&count).await[0]).await;
    trio.assert_returns(table).await;
}

#[tokio::test]
async fn so_it_is_after_a_count_if_pg_surgery_has_come_and_gone_unseen() {
    let mut trio = before_surgery().await;
    trio.decoder.kill();
    trio.run(&format!("{SURGERY}; DROP EXTENSION pg_surgery")).await;
    trio.decoder.start();
    assert_comes_to_agree(&trio, "orders").await;
}

#[tokio::test]
async fn so_it_is_under_a_running_decoder() {
    let trio = before_surgery().await;
    trio.run(&format!("{SURGERY}; DROP EXTENSION pg_surgery")).await;
    assert_comes_to_agree(&trio, "orders").await;
}

#[tokio::test]
async fn and_in_a_table_with_no_key_too() {
    let trio = before_surgery().await;
    trio.run("ALTER TABLE orders REPLICA IDENTITY FULL, DROP CONSTRAINT orders_pkey").await;
    trio.assert_returns("orders").await;
    trio.run(&format!("{SURGERY}; DROP EXTENSION pg_surgery")).await;
    let shows = Shows::Saying("a row of orders differs");
    expect_failure("pgoutput-misses-changes-by-pg-surgery", shows, trio.assert_returns("orders")).await;
}

/// Runs `life` while the decoder is paused, and returns whether the replica ever answers `query` with a row.
async fn ever_shows(trio: &Trio, life: impl Future, query: &str) -> bool {
    let reader = trio.catch_up(&trio.replica).await;
    trio.decoder.pause();
    life.await;
    trio.decoder.resume();
    let read = async { while rows_or_refusal(&reader, query).await.unwrap_or_default().is_empty() {} };
    tokio::select! {
        _ = trio.catch_up(&trio.replica) => false,
        () = read => true,
    }
}

/// A large transaction, before which a replica stops for a moment.
const FILL: &str = "INSERT INTO orders SELECT g, repeat('x', 1900) FROM generate_series(1, 1000) g; DELETE FROM orders";

#[tokio::test]
async fn a_replica_does_not_deny_a_large_object_that_has_lived_between_two_readings() {
    let trio = Trio::start_with(&format!("{ORDERS} CREATE TABLE documents (body oid PRIMARY KEY)"), &PGOUTPUT).await;
    wait_for_answer(&trio.replica, "SELECT count(*) FROM pg_largeobject_metadata", "0").await;
    let life = format!(
        "BEGIN; INSERT INTO documents VALUES (lo_from_bytea(0, 'the only copy')); COMMIT;
         BEGIN; SELECT lo_unlink(body) FROM documents; DELETE FROM documents; {FILL}; COMMIT"
    );
    let dangling = "SELECT 1 FROM documents WHERE NOT EXISTS (SELECT FROM pg_largeobject_metadata)";
    for _ in 0..10 {
        assert!(
            !ever_shows(&trio, trio.run(&life), dangling).await,
            "the replica shows the row, and denies the object"
        );
    }
}

/// A savepoint leaves a dead index entry, which a scan clears just as the type makes its own.
#[tokio::test]
async fn a_replica_does_not_deny_a_type_that_has_lived_between_two_readings() {
    let trio =
        Trio::start_with(&format!("{ORDERS} CREATE SCHEMA other; CREATE TABLE alive (id int PRIMARY KEY)"), &PGOUTPUT)
            .await;
    wait_for_answer(&trio.replica, "SELECT count(*) FROM pg_type WHERE typname = 'alive'", "1").await;
    let life = format!(
        "SET enable_seqscan = off; SET enable_bitmapscan = off;
         SELECT count(*) FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = 'other'::regnamespace;
         BEGIN; CREATE TYPE mood AS ENUM ('a'); INSERT INTO alive VALUES (1); COMMIT;
         BEGIN; DROP TYPE mood; DELETE FROM alive; {FILL}; COMMIT"
    );
    let denied = "SELECT 1 FROM alive WHERE NOT EXISTS (SELECT FROM pg_type WHERE typname = 'mood')";
    expect_failure("short-lived-type-can-go-unseen", Shows::SometimesSaying("denies the type"), async {
        for _ in 0..10 {
            let other = trio.begin("SAVEPOINT made; CREATE TYPE other.scrap AS ENUM ()").await;
            let life = async {
                sql(&other, "ROLLBACK TO made").await;
                trio.run(&life).await
            };
            assert!(!ever_shows(&trio, life, denied).await, "the replica shows the row, and denies the type");
        }
    })
    .await;
}

#[tokio::test]
async fn a_comment_and_an_index_are_in_the_catalog_with_their_commit() {
    let trio = Trio::start(ORDERS).await;
    wait_for_answer(&trio.replica, "SELECT count(*) FROM pg_indexes WHERE tablename = 'orders'", "1").await;
    let query =
        "SELECT obj_description('orders'::regclass, 'pg_class'), count(*) FROM pg_indexes WHERE tablename = 'orders'";
    expect_failure(
        "comments-and-indexes-reach-the-catalog-late",
        Shows::SometimesSaying("the catalog is old"),
        async {
            for change in
                ["COMMENT ON TABLE orders IS 'a'", "CREATE INDEX ON orders (note)", "COMMENT ON TABLE orders IS 'b'"]
            {
                trio.run(change).await;
                assert_eq!(trio.read(query).await, trio.run(query).await, "the catalog is old");
            }
        },
    )
    .await;
}

#[tokio::test]
async fn after_a_wait_the_catalog_has_every_comment_and_index() {
    let trio = Trio::start(ORDERS).await;
    let replica = trio.catch_up(&trio.replica).await;
    let query = "SELECT obj_description('orders'::regclass, 'pg_class'), pg_get_indexdef(indexrelid) FROM pg_index
        WHERE indrelid IN (SELECT unnest(ARRAY[oid, reltoastrelid]) FROM pg_class WHERE relname = 'orders') ORDER BY indexrelid";
    for change in ["COMMENT ON TABLE orders IS 'a'", "CREATE INDEX ON orders (note)", "COMMENT ON TABLE orders IS 'b'"]
    {
        trio.run(change).await;
        sql(&replica, &format!("WAIT FOR LSN '{}'", trio.run("SELECT pg_current_wal_lsn()").await[0])).await;
        assert_eq!(sql(&replica, query).await, trio.run(query).await, "{change}");
    }
}

#[tokio::test]
async fn a_column_that_is_dropped_after_a_rewrite_has_toasted_its_default_leaves_its_table_whole() {
    let add = "DO $$ BEGIN
        EXECUTE format('ALTER TABLE orders ADD terms text DEFAULT %L', string_agg(md5(g::text), '')) FROM generate_series(1, 120) g;
    END $$;";
    let rest =
        "CLUSTER orders USING orders_pkey; UPDATE orders SET note = length(terms); ALTER TABLE orders DROP terms";
    for is_one_transaction in [false, true] {
        let trio = Trio::start(&format!("{ORDERS} INSERT INTO orders VALUES (1), (2)")).await;
        if reads_wal() {
            wait_for_log(&trio.decoder, "from the WAL from now on").await;
        }
        if !is_one_transaction {
            trio.run(add).await;
            trio.assert_returns("orders").await;
        }
        trio.run(&format!("{} {rest}", if is_one_transaction { add } else { "" })).await;
        trio.assert_returns("orders").await;
    }
}

/// PostgreSQL 15 keeps none of the new rows. A server that keeps them must be followed too.
/// PostgreSQL loses a row only if the index has it before its dead successor, so all are by `id`.
#[tokio::test]
async fn rows_that_the_source_loses_in_a_cluster_leave_the_replicas_too() {
    let others = "CREATE TABLE unmarked (LIKE orders INCLUDING ALL); CREATE INDEX twin ON unmarked (id);
        CREATE TABLE reloaded (LIKE orders INCLUDING ALL);
        CREATE TABLE unindexed (LIKE orders INCLUDING ALL); CREATE INDEX passing ON unindexed (id);
        CREATE TABLE keyless (LIKE orders); ALTER TABLE keyless REPLICA IDENTITY FULL; CREATE INDEX by_id ON keyless (id);
        CREATE TABLE fleeting (LIKE orders INCLUDING ALL);
        CREATE TABLE bare (LIKE orders); ALTER TABLE bare REPLICA IDENTITY FULL; CREATE INDEX gone ON bare (id);";
    let trio = Trio::start(&format!("{ORDERS} {others} INSERT INTO orders VALUES (0)")).await;
    if reads_wal() {
        wait_for_log(&trio.decoder, "from the WAL from now on").await;
    }
    for (table, before, index, after) in [
        ("orders", "", "orders_pkey", ""),
        ("unmarked", "", "twin", "ALTER TABLE unmarked SET WITHOUT CLUSTER"),
        ("reloaded", "TRUNCATE reloaded", "reloaded_pkey", "INSERT INTO reloaded VALUES (11)"),
        ("unindexed", "", "passing", "DROP INDEX passing"),
        ("keyless", "", "by_id", ""),
        ("fleeting", "CREATE INDEX brief ON fleeting (id)", "brief", "DROP INDEX brief"),
        ("bare", "", "gone", "DROP INDEX gone"),
        ("bare", "CREATE INDEX brief ON bare (id)", "brief", "DROP INDEX brief"),
    ] {
        trio.assert_returns(table).await;
        trio.run(&format!(
            "BEGIN; {before}; INSERT INTO {table} SELECT generate_series(1, 10);
             SAVEPOINT edit; UPDATE {table} SET note = 'undone'; ROLLBACK TO edit;
             CLUSTER {table} USING {index}; {after}; COMMIT"
        ))
        .await;
        let (replica, count) = (trio.catch_up(&trio.replica).await, format!("SELECT count(*) FROM {table}"));
        let first_answer = wait_for("an answer", async || try_sql(&replica, &count).await.ok()).await;
        assert_eq!(first_answer, trio.run(&count).await, "the number of rows in {table}");
        trio.assert_same(table).await;
    }
}

/// A polled catalog shows nothing but a `TRUNCATE`.
#[tokio::test]
async fn so_they_do_after_a_count_in_the_background_if_the_cluster_has_left_no_sign() {
    let trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    trio.assert_returns("orders").await;
    trio.run(
        "BEGIN; TRUNCATE orders; CREATE INDEX brief ON orders (id); INSERT INTO orders SELECT generate_series(1, 10);
         SAVEPOINT edit; UPDATE orders SET note = 'undone'; ROLLBACK TO edit;
         CLUSTER orders USING brief; DROP INDEX brief; INSERT INTO orders VALUES (11); COMMIT",
    )
    .await;
    assert_comes_to_agree(&trio, "orders").await;
}

/// Some of the writes commit before the count's snapshot, and some after it.
#[tokio::test]
async fn a_count_in_the_background_that_agrees_costs_no_copy() {
    let mut trio = Trio::start_with(&format!("{ORDERS} {}", many_orders(1)), &PGOUTPUT).await;
    trio.decoder.variables.push(("FRESHET_LOG", "info,freshet_postgres::session::table_copies=debug".into()));
    trio.decoder.restart().await;
    trio.assert_returns("orders").await;
    let writer = trio.postgres.connect().await;
    sql(&writer, "VACUUM FULL orders").await;
    let mut id = 0;
    while !trio.decoder.log().contains("in the background") {
        id += 1;
        sql(
            &writer,
            &format!("INSERT INTO orders VALUES (-{id}), ({id} + 500000); DELETE FROM orders WHERE id = {id}"),
        )
        .await;
        assert!(id < 400_000, "the table is never counted");
    }
    // A reader of so small a table waits for the replica's own count.
    trio.assert_returns("orders").await;
    assert_eq!(trio.copies_of("orders"), 0);
}

#[tokio::test]
async fn a_cluster_that_loses_nothing_costs_a_count_and_no_copy() {
    const COUNTED: &str = "the source has counted table orders";
    let index = "CREATE INDEX by_note ON orders (note)";
    let mut trio = Trio::start(&format!("{ORDERS} {index}")).await;
    trio.assert_returns("orders").await;
    if reads_wal() {
        wait_for_log(&trio.decoder, "from the WAL from now on").await;
    }
    for other in [&format!("DROP INDEX by_note; TRUNCATE orders; {} {index}", many_orders(1)), "VACUUM FULL orders"] {
        trio.run(other).await;
        trio.assert_returns("orders").await;
    }
    assert!(!trio.decoder.log().contains(COUNTED));

    // Some of these commit before the count's snapshot, and some after it.
    let writer = trio.postgres.connect().await;
    sql(&writer, "CLUSTER orders USING orders_pkey").await;
    for id in 1..=100 {
        sql(&writer, &format!("INSERT INTO orders VALUES (-{id}), ({id} + 50000); DELETE FROM orders WHERE id = {id}"))
            .await;
    }
    trio.assert_returns("orders").await;
    assert_eq!((trio.decoder.log().matches(COUNTED).count(), trio.copies_of("orders")), (1, 0));

    // A count that has yet to end outlasts the decoder.
    sql(&writer, "CLUSTER orders; COMMIT; BEGIN; LOCK orders").await;
    trio.catch_up(&trio.replica).await;
    trio.decoder.restart().await;
    sql(&writer, "COMMIT; DELETE FROM orders WHERE id < 0").await;
    trio.assert_returns("orders").await;
    assert!(!trio.replica.log().contains(ALARM), "{}", trio.replica.log());
}
