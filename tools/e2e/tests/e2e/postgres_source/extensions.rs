//! Tables whose rows an extension keeps outside their heap. Plain SQL stands in for TimescaleDB 2.32 and Citus 14: it
//! makes their rows of `pg_extension` and `pg_depend`, their registries, and the same moves of rows.

use super::promises::{PGOUTPUT, wait_for_answer, wait_for_log};
use super::{ORDERS, Trio};
use crate::harness::{Shows, assert_mentions, expect_failure, reads_wal, rows_or_refusal};

const OLD_TIMESCALEDB: &str = "INSERT INTO pg_extension VALUES (99998, 'timescaledb', 10, 2200, false, '2');";
const SETTINGS: &str = "CREATE SCHEMA _timescaledb_catalog;
    CREATE TABLE _timescaledb_catalog.compression_settings (relid regclass PRIMARY KEY, compress_relid regclass);";
const READINGS: &str =
    "CREATE TABLE readings (id int PRIMARY KEY); CREATE TABLE chunk (PRIMARY KEY (id)) INHERITS (readings);
    INSERT INTO chunk VALUES (1), (2);";
const COMPRESS: &str = "CREATE TABLE compressed AS SELECT array_agg(id) FROM chunk; TRUNCATE chunk;
    INSERT INTO _timescaledb_catalog.compression_settings VALUES ('readings', NULL)";
const CITUS: &str =
    "INSERT INTO pg_extension VALUES (99999, 'citus', 10, 11, false, '14'); SET allow_system_table_mods = on;
    CREATE TABLE pg_catalog.pg_dist_partition (logicalrelid regclass NOT NULL, partmethod text);";
const USERS: &str = "CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1);";
/// With shards on other servers, no row of `pg_class` need change.
const DISTRIBUTE: &str = "INSERT INTO pg_dist_partition VALUES ('users', 'h');
    INSERT INTO pg_depend VALUES ('pg_class'::regclass, 'users'::regclass, 0, 'pg_extension'::regclass, 99999, 0, 'n')";

/// The default front end then learns of the next statements from the WAL alone.
async fn start(schema: &str) -> Trio {
    let trio = Trio::start(&format!("{ORDERS} {schema}")).await;
    if reads_wal() {
        wait_for_log(&trio.decoder, "from the WAL from now on").await;
    }
    trio
}

async fn assert_unpublished(trio: &Trio, table: &str) {
    trio.wait_on_source(&format!("NOT EXISTS (SELECT FROM pg_publication_tables WHERE tablename = '{table}')")).await;
}

#[tokio::test]
async fn a_hypertable_is_followed_but_while_it_has_compression() {
    let mut trio = start(&format!("{OLD_TIMESCALEDB} {SETTINGS} {READINGS}")).await;
    trio.assert_returns("readings").await;
    trio.run(COMPRESS).await;
    let answer = rows_or_refusal(&trio.catch_up(&trio.replica).await, "TABLE readings").await;
    assert!(answer.is_err(), "the replica answers {answer:?}");
    for _ in ["as it has happened", "after a restart"] {
        for table in ["readings", "chunk"] {
            assert_mentions(&trio.wait_until_set_aside(table).await, &["TimescaleDB", "compress"]);
        }
        trio.assert_returns("orders").await;
        trio.decoder.restart().await;
    }
    assert_unpublished(&trio, "chunk").await;
    trio.run("INSERT INTO chunk VALUES (1), (2); DROP TABLE compressed; DELETE FROM _timescaledb_catalog.compression_settings")
        .await;
    trio.assert_returns("readings").await;
}

#[tokio::test]
async fn a_timescaledb_that_does_not_say_what_it_compresses_costs_only_tables_that_inherit() {
    let trio = start(READINGS).await;
    trio.run(OLD_TIMESCALEDB).await;
    assert_mentions(&trio.wait_until_set_aside("readings").await, &["update that extension"]);
    trio.assert_returns("orders").await;
    trio.run(SETTINGS).await;
    trio.assert_returns("readings").await;
    trio.run(COMPRESS).await;
    assert_mentions(&trio.wait_until_set_aside("readings").await, &["TimescaleDB may keep"]);
}

#[tokio::test]
async fn only_the_tables_that_citus_has_distributed_are_set_aside() {
    let mut trio = start(&format!("{CITUS} {USERS}")).await;
    trio.run(&format!("BEGIN; SAVEPOINT s; {DISTRIBUTE}; ROLLBACK TO s; COMMIT")).await;
    trio.run("VACUUM FULL pg_dist_partition").await;
    trio.assert_returns("users").await;
    trio.run(DISTRIBUTE).await;
    for _ in ["as it has happened", "after a restart"] {
        assert_mentions(&trio.wait_until_set_aside("users").await, &["Citus", "undistribute_table"]);
        trio.run("INSERT INTO orders SELECT count(*) FROM orders").await;
        trio.assert_returns("orders").await;
        trio.decoder.restart().await;
    }
    assert_unpublished(&trio, "users").await;
}

#[tokio::test]
async fn an_extension_that_comes_with_its_first_table_is_noticed() {
    let trio = start(USERS).await;
    trio.run(&format!("{CITUS} {DISTRIBUTE}")).await;
    assert_mentions(&trio.wait_until_set_aside("users").await, &["Citus keeps"]);
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn a_table_of_another_access_method_is_never_published_and_chooses_no_front_end() {
    let other = "CREATE ACCESS METHOD other TYPE TABLE HANDLER heap_tableam_handler;
                 CREATE TABLE archive (id int PRIMARY KEY) USING other";
    let trio = start(&format!("{USERS} {other}")).await;
    trio.run("ALTER TABLE users SET ACCESS METHOD other").await;
    for table in ["archive", "users"] {
        assert_mentions(&trio.wait_until_set_aside(table).await, &["its access method is not heap"]);
        assert_unpublished(&trio, table).await;
    }
    trio.run("ALTER TABLE users SET ACCESS METHOD heap").await;
    trio.assert_returns("users").await;
}

#[tokio::test]
async fn beside_timescaledb_a_new_table_is_published_only_from_its_first_row() {
    let trio = Trio::start_with(&format!("{ORDERS} {OLD_TIMESCALEDB} {SETTINGS}"), &PGOUTPUT).await;
    trio.assert_returns("orders").await;
    trio.run("CREATE TABLE readings (id int PRIMARY KEY)").await;
    assert_mentions(&trio.wait_until_set_aside("readings").await, &["no hypertable", "first row"]);
    assert_eq!(trio.run("SELECT count(*) FROM pg_publication_rel WHERE prrelid = 'readings'::regclass").await, ["0"]);
    trio.run("INSERT INTO readings VALUES (1)").await;
    wait_for_answer(&trio.replica, "TABLE readings", "1").await;
}

/// TimescaleDB asks `GetRelationPublications`, which sees what its own transaction has done.
#[tokio::test]
async fn a_published_table_can_become_a_hypertable() {
    let create = "CREATE FUNCTION create_hypertable(it regclass) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        IF EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = it) THEN RAISE 'it is part of a publication'; END IF;
    END $$;";
    let trio = Trio::start_with(&format!("{USERS} {OLD_TIMESCALEDB} {SETTINGS} {create}"), &PGOUTPUT).await;
    trio.assert_returns("users").await;
    let outcome = rows_or_refusal(&trio.postgres.connect().await, "SELECT create_hypertable('users')").await;
    let shows = Shows::Saying("part of a publication");
    expect_failure("create-hypertable-fails-on-the-source", shows, async { drop(outcome.unwrap()) }).await;

    let publication = trio.publication().await;
    trio.run(&format!("ALTER PUBLICATION \"{publication}\" DROP TABLE users; SELECT create_hypertable('users')")).await;
    trio.run("INSERT INTO users VALUES (2)").await;
    wait_for_answer(&trio.replica, "SELECT count(*) FROM users", "2").await;
}
