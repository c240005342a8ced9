//! What drivers and their pools do by themselves has the same outcome on a replica as on the source.

use futures::future::join_all;
use tokio_postgres::types::Type;

use super::DIRECTORY;
use crate::clients::python;
use crate::harness::{Shows, expect_failure, output_of, sql, wait_for};
use crate::postgres_source::Trio;

const SCHEMA: &str = "
    CREATE EXTENSION citext;
    CREATE ROLE admin; CREATE ROLE web LOGIN NOINHERIT IN ROLE admin;
    CREATE TABLE entries (id int PRIMARY KEY, debit int, credit int);
    INSERT INTO entries SELECT g, 5, 0 FROM generate_series(1, 1000) g;
    GRANT SELECT ON entries TO admin";

/// Runs the function of this name in `pools.py` against each server.
async fn assert_both_print(story: &str, outcome: &str) {
    let trio = Trio::start(SCHEMA).await;
    trio.assert_returns("entries").await;
    for url in [trio.postgres.url(), trio.replica.url()] {
        let printed = output_of(python().args([&format!("{DIRECTORY}/pools.py"), story, &url, &trio.postgres.url()]));
        assert_eq!(printed.trim(), outcome, "{url}");
    }
}

#[tokio::test]
async fn a_later_error_in_its_pipeline_does_not_undo_discard_all() {
    assert_both_print("discard_all", "('web', '') 25001").await;
}

#[tokio::test]
async fn asyncpgs_pool_resets_its_connections_and_outlasts_a_migration() {
    assert_both_print("pool", "one more column").await;
}

#[tokio::test]
async fn a_prepared_fetch_has_the_columns_of_the_present_cursor() {
    assert_both_print("prepared_fetch", "[5000, 5000, 5000]").await;
}

#[tokio::test]
async fn settings_are_read_as_postgresql_reads_them() {
    assert_both_print("settings", r"CORP\ann b\ 7").await;
}

#[tokio::test]
async fn a_session_that_has_only_prepared_is_not_idle_in_a_transaction() {
    assert_both_print("rest_after_preparing", "5").await;
}

#[tokio::test]
async fn a_named_cursor_is_listed_while_it_is_open() {
    assert_both_print("named_cursors", "[('used', False)] []").await;
}

#[tokio::test]
async fn a_statement_is_prepared_with_no_grant_and_runs_only_with_one() {
    assert_both_print("prepare_before_set_role", "42501 5 42501 42501 5 42501").await;
}

#[tokio::test]
async fn asyncpg_takes_a_codec() {
    assert_both_print("codecs", "3").await;
}

#[tokio::test]
async fn asyncpg_reads_the_catalogs_vectors_as_lists() {
    assert_both_print("vectors", "[1] [0] [1978]").await;
}

#[tokio::test]
async fn asyncpg_passes_a_range() {
    assert_both_print("ranges", "5 2 0").await;
}

#[tokio::test]
async fn a_time_may_come_with_an_offset() {
    assert_both_print("times", "10:00:00 10:00:00.5 22:00:00").await;
}

#[tokio::test]
async fn asyncpg_is_not_taken_for_jdbc() {
    assert_both_print("with_jdbcs_settings", "1").await;
}

#[tokio::test]
async fn a_tenants_setting_may_be_long() {
    assert_both_print("long_setting", "100000").await;
}

#[tokio::test]
async fn a_query_that_is_not_prepared_does_not_fail_beside_a_migration() {
    let trio = Trio::start(SCHEMA).await;
    trio.assert_returns("entries").await;
    let read = async |query| {
        let replica = trio.replica.connect().await;
        loop {
            match replica.query_typed(query, &[(&7, Type::INT4)]).await {
                Ok(rows) if rows[0].len() == 3 + 40 => break,
                Ok(rows) => assert_eq!(rows[0].get::<_, i32>(0), 7),
                Err(error) => assert_eq!(error.code().unwrap().code(), "55006", "{error:?}"),
            }
        }
    };
    let migrate = async {
        let source = trio.postgres.connect().await;
        for number in 0..40 {
            sql(&source, &format!("ALTER TABLE entries ADD COLUMN c{number} int")).await;
            trio.read("SELECT * FROM entries WHERE id = 1").await;
        }
    };
    let queries = ["SELECT * FROM entries WHERE id = $1", "SELECT * FROM entries WHERE id + 0 = $1"];
    tokio::join!(join_all(queries.map(read)), migrate);
}

#[tokio::test]
async fn a_described_statement_gives_a_driver_that_reads_text_the_sources_types() {
    let trio = Trio::start("CREATE TABLE devices (id int PRIMARY KEY, active bit(1))").await;
    trio.assert_returns("devices").await;
    let told =
        |story: &str, url: String| output_of(python().args([&format!("{DIRECTORY}/pools.py"), story, &url, &url]));
    let compare = |story| {
        assert_eq!(told(story, trio.replica.url()), told(story, trio.postgres.url()), "the column has another type")
    };
    compare("described");
    let promise = async { compare("described_as_billing") };
    expect_failure("jdbc-values-change-type-at-the-fifth-run", Shows::Saying("another type"), promise).await;
}

#[tokio::test]
async fn a_temporary_table_on_the_source_leaves_no_index_without_its_definition() {
    let trio = Trio::start(SCHEMA).await;
    let job = trio.postgres.connect().await;
    sql(&job, "CREATE TEMPORARY TABLE staging (id int PRIMARY KEY); CREATE TABLE later (id int PRIMARY KEY)").await;
    wait_for("the catalog", async || trio.read("SELECT 1 FROM pg_class WHERE relname = 'later'").await.pop()).await;
    let undefined = trio.read("SELECT indexname FROM pg_indexes WHERE indexdef IS NULL").await;
    assert!(undefined.is_empty(), "{undefined:?}");
}

#[tokio::test]
async fn a_statement_that_is_parsed_and_run_in_one_transaction_outlasts_a_migration() {
    let trio = Trio::start(SCHEMA).await;
    trio.assert_returns("entries").await;
    let replica = trio.replica.connect().await;
    sql(&replica, "BEGIN").await;
    let statement = replica.prepare("SELECT * FROM entries WHERE id = 1").await.unwrap();
    let report =
        replica.prepare("SELECT DISTINCT 8, e.*, 9 FROM entries e WHERE id + 0 = $1 ORDER BY 5").await.unwrap();
    trio.run("ALTER TABLE entries ADD COLUMN note text").await;
    trio.assert_returns("entries").await;
    assert_eq!(replica.query_one(&statement, &[]).await.unwrap().len(), 3);
    assert_eq!(replica.query_one(&report, &[&1]).await.unwrap().get::<_, i32>(4), 9);
    sql(&replica, "COMMIT").await;
    assert_eq!(replica.query(&statement, &[]).await.unwrap_err().code().unwrap().code(), "0A000");

    sql(&replica, "BEGIN").await;
    let statement = replica.prepare("SELECT * FROM entries").await.unwrap();
    trio.run("ALTER TABLE entries RENAME note TO old_note; ALTER TABLE entries ADD COLUMN note text").await;
    trio.assert_returns("entries").await;
    assert_eq!(replica.query(&statement, &[]).await.unwrap_err().code().unwrap().code(), "0A000");
}

#[tokio::test]
async fn a_cursor_that_is_declared_beside_a_migration_can_be_fetched() {
    let (trio, has_ended) = (Trio::start(SCHEMA).await, std::cell::Cell::new(false));
    trio.assert_returns("entries").await;
    let read = async |()| {
        let replica = trio.replica.connect().await;
        while !has_ended.get() {
            let outcome = replica.simple_query("DECLARE c CURSOR FOR SELECT * FROM entries; FETCH 1 FROM c").await;
            outcome.err().iter().for_each(|error| assert_eq!(error.code().unwrap().code(), "55006", "{error:?}"));
        }
    };
    let migrate = async {
        for number in 0..60 {
            trio.run(&format!("ALTER TABLE entries ADD COLUMN c{number} int")).await;
            trio.read("SELECT * FROM entries WHERE id = 1").await;
        }
        has_ended.set(true);
    };
    tokio::join!(join_all([(); 6].map(read)), migrate);
}
