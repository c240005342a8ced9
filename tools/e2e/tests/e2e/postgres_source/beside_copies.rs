//! Migrations and maintenance on the source while a table is being copied, and beside the operator's commands.

mod commands;

use super::promises::{WAL, allow_for, wait_for_answer, wait_for_log};
use super::{ORDERS, Trio, decoder_at, source_with};
use crate::harness::{Shows, expect_failure, freshet, output_of, sql, wait_for};

const LETTERS: &str = "
    INSERT INTO orders VALUES (1);
    CREATE TABLE letters (id int PRIMARY KEY, body text);
    ALTER TABLE letters ALTER body SET STORAGE EXTERNAL;
    INSERT INTO letters SELECT g, repeat(md5(g::text), 124) FROM generate_series(1, 100) g;
    CREATE FUNCTION digest(body text) RETURNS text IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN PERFORM pg_catalog.pg_advisory_xact_lock(7); RETURN pg_catalog.md5(body); END'";

#[tokio::test]
async fn the_end_of_a_copy_fails_no_create_index_and_leaves_no_error_in_the_sources_log() {
    let trio = Trio::start(&format!("{ORDERS} {LETTERS}")).await;
    // The mirror's first reading has a snapshot too, which would keep the deleted rows.
    wait_for_answer(&trio.replica, "SELECT count(*) FROM pg_class WHERE relname = 'letters'", "1").await;
    // The copy keeps its snapshot for as long as its table's index is locked.
    let blocker = trio.begin("ALTER INDEX orders_pkey SET TABLESPACE pg_default").await;
    output_of(freshet().args(["source", "recopy", "orders", &trio.decoder.http_address]));
    trio.wait_on_source("count(backend_xmin) > 0 FROM pg_stat_activity WHERE query LIKE '-- %orders%'").await;
    trio.run("DELETE FROM letters WHERE id % 2 = 0").await;
    let toast = trio.run("SELECT reltoastrelid::regclass FROM pg_class WHERE relname = 'letters'").await.remove(0);

    // The build must begin after the blocker has ended, or its own snapshot would keep the deleted rows.
    trio.decoder.pause();
    sql(&blocker, "ROLLBACK; SELECT pg_advisory_lock(7)").await;
    let end_the_copy = async {
        trio.wait_on_source(
            "count(*) > 0 FROM pg_stat_progress_create_index JOIN pg_locks USING (pid) WHERE NOT granted",
        )
        .await;
        trio.decoder.resume();
        wait_for("the copy", async || (trio.copies_of("orders") > 0).then_some(())).await;
        trio.run(&format!("VACUUM {toast}")).await;
        sql(&blocker, "SELECT pg_advisory_unlock(7)").await;
    };
    tokio::join!(trio.run("CREATE INDEX ON letters (digest(body))"), end_the_copy);
    let log = trio.postgres.log();
    assert!(!log.contains("pg_stat_progress_cluster"), "{log}");
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn the_former_owner_of_a_table_can_be_dropped_during_its_copy() {
    let trio = Trio::start(&format!("{ORDERS} INSERT INTO orders VALUES (1); CREATE ROLE old")).await;
    trio.run("ALTER TABLE orders OWNER TO old").await;
    trio.assert_returns("orders").await;
    let _blocker = trio.begin("REINDEX INDEX orders_pkey").await;
    output_of(freshet().args(["source", "recopy", "orders", &trio.decoder.http_address]));
    trio.wait_on_source("count(*) > 0 FROM pg_stat_activity WHERE query LIKE '-- %orders%'").await;
    // Whatever else the role owns makes DROP ROLE fail, once the table has another owner.
    let owned = "SELECT pg_describe_object(classid, objid, 0) FROM pg_shdepend WHERE refobjid = 'old'::regrole";
    let owned = trio.run(owned).await;
    let promise = async { assert_eq!(owned, ["table orders"]) };
    expect_failure("copy-leaves-a-procedure-that-fails-drop-role", Shows::Saying("freshet_reads_as"), promise).await;
}

#[tokio::test]
async fn and_also_after_a_crash_of_the_source_amid_that_copy() {
    let mut trio = Trio::start(&format!("{ORDERS} INSERT INTO orders VALUES (1); CREATE ROLE old")).await;
    trio.run("ALTER TABLE orders OWNER TO old").await;
    trio.assert_returns("orders").await;
    let _blocker = trio.begin("REINDEX INDEX orders_pkey").await;
    output_of(freshet().args(["source", "recopy", "orders", &trio.decoder.http_address]));
    trio.wait_on_source("count(*) > 0 FROM pg_proc WHERE proowner = 'old'::regrole").await;
    trio.decoder.pause();
    trio.postgres.restart().await;
    trio.run("ALTER TABLE orders OWNER TO freshet").await;
    trio.decoder.restart().await;
    trio.run("DROP ROLE old").await;
}

/// The first copy gives up on a table after a minute.
#[tokio::test]
async fn a_first_copy_does_not_end_without_a_table_that_is_locked() {
    let postgres = source_with(&format!("{ORDERS} INSERT INTO orders VALUES (1)")).await;
    let locker = postgres.connect().await;
    sql(&locker, "BEGIN; LOCK orders").await;
    let mut decoder = decoder_at(&postgres.address, &WAL);
    decoder.start();
    wait_for_log(&decoder, "copying from the source").await;
    let has_ended = allow_for(110, wait_for_log(&decoder, "leaves some to be copied later")).await;
    let promise = async { assert!(!has_ended, "the copy has ended without its table") };
    expect_failure("first-copy-ends-without-a-locked-table", Shows::Saying("without its table"), promise).await;
}
