//! The command that docs/tools.md gives for pg_dump either dumps all the data, or fails.

use std::process::Command;

use super::Trio;
use super::promises::follow;
use crate::harness::needs::path_with_recent_clients;
use crate::harness::{
    Postgres, assert_mentions, assert_right_or_refused, error_of, output_of, rows_or_refusal, sql, wait_for,
};

const PAGE: &str = include_str!("../../../../../docs/tools.md");

fn documented_dump(trio: &Trio) -> Command {
    let (_, section) = PAGE.split_once("## pg_dump").unwrap();
    let script = section.split("```").nth(1).unwrap().trim_start_matches("sh");
    let replica = format!("{}/postgres", trio.replica.sql_address);
    let mut bash = Command::new("bash");
    bash.args(["-e", "-c", &script.replace("127.0.0.1:7401/orders", &replica)]);
    bash
}

#[tokio::test]
async fn the_documented_dump_has_sequences_whatever_they_and_the_tables_are_called() {
    let trio = Trio::start(
        r#"CREATE TABLE protein_seq (id serial PRIMARY KEY, residues text); INSERT INTO protein_seq VALUES (1, 'MKTAYIAKQR');
           CREATE SEQUENCE tickets; CREATE SEQUENCE "protein*"; CREATE SCHEMA "Far away"; CREATE SEQUENCE "Far away"."a.""b""#,
    )
    .await;
    trio.catch_up(&trio.replica).await;
    assert_mentions(
        &output_of(&mut documented_dump(&trio)),
        &["MKTAYIAKQR", "CREATE SEQUENCE public.tickets", "setval('public.tickets', 1, false)"],
    );
}

#[tokio::test]
async fn the_documented_dump_works_with_the_pg_dump_of_postgresql_18() {
    let postgres = Postgres::start_at_least(18, &["wal_level=logical"]).await;
    let schema = "CREATE TABLE proteins (id serial PRIMARY KEY, residues text NOT NULL);
        INSERT INTO proteins VALUES (DEFAULT, 'MKTAYIAKQR'); CREATE VIEW lengths AS SELECT length(residues) FROM proteins";
    sql(&postgres.connect().await, schema).await;
    let trio = follow(postgres, &[]).await;
    let path = path_with_recent_clients();
    let dump = output_of(documented_dump(&trio).env("PATH", &path));
    assert_mentions(&dump, &["MKTAYIAKQR", "CREATE SEQUENCE public.proteins_id_seq", "CREATE VIEW public.lengths"]);
    assert_mentions(&dump, &["setval('public.proteins_id_seq', 1, true)"]);
}

/// With no other sequence, a pattern would not fail the dump, and would only lose the rows.
#[tokio::test]
async fn the_documented_dump_has_the_rows_of_a_table_that_is_named_like_a_sequence() {
    let table = "CREATE TABLE protein_seq (id serial PRIMARY KEY, residues text);
        INSERT INTO protein_seq VALUES (1, 'MKTAYIAKQR')";
    let trio = Trio::start(table).await;
    trio.catch_up(&trio.replica).await;
    assert_mentions(&output_of(&mut documented_dump(&trio)), &["MKTAYIAKQR"]);
}

#[tokio::test]
async fn a_dump_fails_for_unlogged_rows_unless_it_is_told_to_leave_them_out() {
    let trio = Trio::start("CREATE UNLOGGED TABLE carts (id int); INSERT INTO carts VALUES (1)").await;
    trio.catch_up(&trio.replica).await;
    assert_mentions(&error_of(&mut documented_dump(&trio)), &["public.carts", "not replicated"]);
    assert_mentions(&error_of(documented_dump(&trio).env("PGAPPNAME", "nightly")), &["public.carts"]);
    for option in ["--no-unlogged-table-data", "--schema-only"] {
        let (mut dump, url) =
            (Command::new("pg_dump"), format!("postgres://freshet@{}/postgres", trio.replica.sql_address));
        dump.args([&url, "--no-subscriptions", "--no-publications", option]);
        assert_mentions(&output_of(&mut dump), &["CREATE UNLOGGED TABLE public.carts"]);
    }
    assert_eq!(trio.read("SELECT pg_is_in_recovery()").await, ["t"]);
    assert_eq!(trio.read("SELECT pg_catalog.pg_is_in_recovery()").await, ["t"]);
}

#[tokio::test]
async fn a_dump_fails_while_the_source_has_a_large_object() {
    let trio = Trio::start("CREATE TABLE documents (id int PRIMARY KEY, body oid)").await;
    let (replica, count) = (trio.catch_up(&trio.replica).await, "SELECT count(*) FROM pg_largeobject_metadata");
    assert_eq!(sql(&replica, count).await, ["0"]);
    // A reading that some other change had set off would notice one of these, but not both.
    for _ in 0..2 {
        trio.run("INSERT INTO documents VALUES (1, lo_from_bytea(0, 'the only copy'))").await;
        wait_for("large objects to be refused", async || replica.simple_query(count).await.err()).await;
        assert_mentions(&error_of(&mut documented_dump(&trio)), &["pg_largeobject_metadata"]);

        trio.run("SELECT lo_unlink(body) FROM documents; DELETE FROM documents").await;
        if !crate::harness::reads_wal() {
            assert_mentions(&error_of(&mut documented_dump(&trio)), &["pg_largeobject_metadata"]);
            // A new index has the deleted row too, until every snapshot and the slot have moved past that.
            let is_empty = "SELECT WHERE pg_relation_size('pg_largeobject_metadata_oid_index') = 8192";
            wait_for("an empty index", async || {
                trio.run("CHECKPOINT; REINDEX TABLE pg_largeobject_metadata").await;
                trio.run(is_empty).await.pop()
            })
            .await;
        }
        wait_for("there to be none", async || replica.simple_query(count).await.ok()).await;
    }
}

#[tokio::test]
async fn a_replica_that_shows_the_row_of_a_first_large_object_does_not_deny_the_object() {
    let trio = Trio::start("CREATE TABLE documents (id int PRIMARY KEY, body oid)").await;
    let (replica, count) = (trio.catch_up(&trio.replica).await, "SELECT count(*) FROM pg_largeobject_metadata");
    assert_eq!(sql(&replica, count).await, ["0"]);
    trio.run("INSERT INTO documents VALUES (1, lo_from_bytea(0, 'the only copy'))").await;
    wait_for("the row", async || sql(&replica, "SELECT id FROM documents").await.pop()).await;
    assert_right_or_refused(rows_or_refusal(&replica, count).await, &["1"], &["0A000"]);
}

#[tokio::test]
async fn no_commit_waits_for_a_lock_on_the_list_of_large_objects() {
    let trio = Trio::start("CREATE TABLE documents (id int PRIMARY KEY, body oid)").await;
    let (replica, count) = (trio.catch_up(&trio.replica).await, "SELECT count(*) FROM pg_largeobject_metadata");
    assert_eq!(sql(&replica, count).await, ["0"]);
    let locker = trio.begin("LOCK pg_largeobject_metadata").await;
    trio.run("INSERT INTO documents VALUES (1)").await;
    trio.assert_same("documents").await;
    sql(&locker, "COMMIT").await;
    wait_for("there to be none", async || replica.simple_query(count).await.ok()).await;
}

/// The lines of the replica's dump must be those of the source's.
async fn assert_dumps_agree(trio: &Trio) {
    trio.catch_up(&trio.replica).await;
    let mut of_source = Command::new("pg_dump");
    of_source.args([&trio.postgres.url(), "--no-subscriptions", "--no-publications"]);
    let [ours, theirs] = [documented_dump(trio), of_source].map(|mut dump| {
        let is_stable = |line: &&str| !line.starts_with("--") && !line.contains("restrict ");
        Vec::from_iter(output_of(&mut dump).lines().filter(is_stable).map(str::to_owned))
    });
    assert_eq!(ours, theirs);
}

#[tokio::test]
async fn a_dump_has_the_unused_sequences_of_a_database_that_an_ordinary_role_owns() {
    let schema = "CREATE ROLE app; ALTER DATABASE postgres OWNER TO app; SET ROLE app;
        CREATE TABLE invoices (id serial PRIMARY KEY); CREATE SEQUENCE tickets; SELECT setval('tickets', 70, false)";
    assert_dumps_agree(&Trio::start(schema).await).await;
}

#[tokio::test]
async fn a_dump_has_domains_defaults_text_search_and_tables_with_no_columns() {
    let schema = "CREATE DOMAIN quantity AS int DEFAULT 1; CREATE TEXT SEARCH CONFIGURATION products (COPY = english);
        CREATE TABLE marker (); ALTER TABLE marker REPLICA IDENTITY FULL; INSERT INTO marker DEFAULT VALUES";
    assert_dumps_agree(&Trio::start(schema).await).await;
}

#[tokio::test]
async fn a_dump_has_grants_on_built_in_functions() {
    let schema = "CREATE TABLE t (id int PRIMARY KEY); CREATE ROLE backups;
        GRANT EXECUTE ON FUNCTION pg_switch_wal, pg_sleep_for TO backups";
    assert_dumps_agree(&Trio::start(schema).await).await;
}

/// A dump reads the catalog and the rows in one snapshot, as this does.
#[tokio::test]
async fn no_snapshot_has_a_row_beside_a_dropped_constraint_that_forbade_it() {
    let trio = Trio::start(
        "CREATE TABLE teams (id int PRIMARY KEY);
         CREATE TABLE users (id int PRIMARY KEY, email text CONSTRAINT one UNIQUE, age int CONSTRAINT adult CHECK (age > 17),
             team int CONSTRAINT member REFERENCES teams);
         INSERT INTO users VALUES (0, 'a')",
    )
    .await;
    let replica = trio.catch_up(&trio.replica).await;
    for (name, row) in [("one", "1, 'a'"), ("adult", "2, 'b', 3"), ("member", "3, 'c', 30, 7")] {
        let listed = format!("SELECT count(*) FROM pg_constraint WHERE conname = '{name}'");
        assert_eq!(sql(&replica, &listed).await, ["1"]);
        trio.run(&format!("ALTER TABLE users DROP CONSTRAINT {name}; INSERT INTO users VALUES ({row})")).await;
        trio.assert_same("users").await;
        assert_eq!(
            sql(&replica, &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {listed}; COMMIT")).await,
            ["0"],
            "{name}"
        );
    }
}

#[tokio::test]
async fn a_sequence_that_was_restarted_after_a_snapshot_gives_that_no_value_behind_its_rows() {
    let trio = Trio::start(
        "CREATE TABLE imports (id serial PRIMARY KEY); INSERT INTO imports SELECT FROM generate_series(1, 9)",
    )
    .await;
    let (replica, value) = (trio.catch_up(&trio.replica).await, "SELECT last_value FROM imports_id_seq");
    assert_eq!(sql(&replica, &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {value}")).await, ["9"]);
    trio.run("TRUNCATE imports RESTART IDENTITY").await;
    assert_eq!(trio.read(value).await, ["1"]);
    assert_right_or_refused(rows_or_refusal(&replica, value).await, &["9"], &["55006", "40001"]);

    trio.run("ALTER SEQUENCE imports_id_seq RESTART WITH 50").await;
    assert_eq!(trio.read(value).await, ["50"]);
    assert_eq!(trio.read(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {value}")).await, ["50"]);
}

#[tokio::test]
async fn no_snapshot_has_a_row_beside_a_domain_an_enum_or_an_index_that_forbade_it() {
    let trio = Trio::start(
        "CREATE DOMAIN amount int NOT NULL CONSTRAINT positive CHECK (VALUE > 0); CREATE TYPE digit AS ENUM ('1');
         CREATE TABLE t (id serial PRIMARY KEY, v amount DEFAULT 1, n text DEFAULT '1' CHECK (n::digit IS NOT NULL));
         CREATE INDEX as_number ON t ((n::int)); CREATE INDEX plain ON t (n)",
    )
    .await;
    let replica = trio.catch_up(&trio.replica).await;
    for (migration, rule) in [
        ("ALTER DOMAIN amount DROP CONSTRAINT positive", "count(*) > 0 FROM pg_constraint WHERE conname = 'positive'"),
        ("ALTER DOMAIN amount DROP NOT NULL", "typnotnull FROM pg_type WHERE typname = 'amount'"),
        ("DROP INDEX CONCURRENTLY as_number", "count(*) > 0 FROM pg_class WHERE relname = 'as_number'"),
        ("DROP INDEX plain", "count(*) > 0 FROM pg_class WHERE relname = 'plain'"),
        ("ALTER TYPE digit ADD VALUE '2'", "count(*) = 1 FROM pg_enum"),
    ] {
        assert_eq!(sql(&replica, &format!("SELECT {rule}")).await, ["t"]);
        trio.run(migration).await;
        trio.run("INSERT INTO t DEFAULT VALUES").await;
        trio.assert_returns("t").await;
        let in_snapshot = format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT {rule}; COMMIT");
        assert_eq!(sql(&replica, &in_snapshot).await, ["f"], "{migration}");
    }
}
