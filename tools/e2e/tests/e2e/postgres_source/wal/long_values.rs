//! A long value's id is unique only within its table, once the source's oids have wrapped around.

use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

use super::super::{Trio, source_with};
use crate::harness::{Postgres, output_of, sql};

const SCHEMA: &str = "
    CREATE TABLE docs (id int PRIMARY KEY, n int, body text); ALTER TABLE docs ALTER body SET STORAGE EXTERNAL;
    CREATE TABLE secrets (LIKE docs INCLUDING ALL);
    CREATE FUNCTION bump() RETURNS void LANGUAGE sql AS 'UPDATE public.docs SET n = n + 1';
    CREATE FUNCTION counted(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM public.bump(); RETURN $1; END';
    CREATE INDEX counting ON secrets (counted(id))";

async fn wrap_oids(postgres: &mut Postgres) {
    postgres.stop().await;
    let (mut reset, owner) =
        (Command::new(postgres.libraries().with_file_name("bin/pg_resetwal")), postgres.data.metadata().unwrap());
    output_of(reset.args(["-o", "100000", "."]).current_dir(&postgres.data).uid(owner.uid()).gid(owner.gid()));
    postgres.restart().await;
}

#[tokio::test]
async fn a_row_does_not_take_another_tables_value_that_has_the_same_id() {
    let mut postgres = source_with(SCHEMA).await;
    wrap_oids(&mut postgres).await;
    sql(&postgres.connect().await, "INSERT INTO docs VALUES (1, 0, repeat('d', 3000))").await;
    wrap_oids(&mut postgres).await;
    let trio = Trio::reading_wal_of(postgres).await;
    trio.assert_returns("docs").await;
    for statements in [
        "INSERT INTO secrets VALUES (1, 0, repeat('s', 3000)) ON CONFLICT DO NOTHING",
        "DROP INDEX counting; CLUSTER secrets USING secrets_pkey; UPDATE docs SET n = 7",
    ] {
        trio.run(statements).await;
        trio.assert_streamed("docs").await;
        trio.assert_returns("secrets").await;
    }
}

/// Its tables have a catalog's file numbers, and yet log their long values for decoding.
#[tokio::test]
async fn nor_one_that_has_gone_to_the_information_schema() {
    let storage = "ALTER TABLE information_schema.sql_features ALTER comments SET STORAGE EXTERNAL";
    let mut postgres = source_with(&format!("{SCHEMA}; {storage}")).await;
    wrap_oids(&mut postgres).await;
    sql(&postgres.connect().await, "INSERT INTO docs VALUES (1, 0, repeat('d', 3000))").await;
    wrap_oids(&mut postgres).await;
    let trio = Trio::reading_wal_of(postgres).await;
    trio.assert_returns("docs").await;
    trio.run(
        "INSERT INTO information_schema.sql_features (comments) VALUES (repeat('s', 3000)); UPDATE docs SET n = 7",
    )
    .await;
    trio.assert_streamed("docs").await;
}
