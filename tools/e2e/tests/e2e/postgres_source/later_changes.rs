//! What a replica has learnt of the source's definitions and rights follows later changes to them.

use std::error::Error;
use std::time::Duration;

use bytes::BytesMut;
use tokio::time::timeout;
use tokio_postgres::types::{IsNull, ToSql, Type, to_sql_checked};

use super::promises::{PGOUTPUT, wait_for_answer};
use super::{ORDERS, Trio};
use crate::harness::{sql, wait_for};

/// Collations are read again at midnight too, which would hide the bug.
#[tokio::test]
async fn a_collation_follows_its_schema_to_a_new_name() {
    let schema = "CREATE SCHEMA staging; CREATE COLLATION staging.bytes (locale = 'C');
                  CREATE TABLE staging.files (id int PRIMARY KEY, name text COLLATE staging.bytes);
                  INSERT INTO staging.files VALUES (1, 'a'), (2, 'b')";
    let trio = Trio::start(schema).await;
    wait_for_answer(&trio.replica, "SELECT id FROM staging.files WHERE name = 'b'", "2").await;
    trio.run("ALTER SCHEMA staging RENAME TO live").await;
    trio.catch_up(&trio.replica).await;
    wait_for_answer(&trio.replica, "SELECT id FROM live.files WHERE name = 'b'", "2").await;
}

#[tokio::test]
async fn a_prepared_declare_follows_a_new_label() {
    let schema = "CREATE TYPE stage AS ENUM ('new', 'paid'); CREATE TABLE orders (id int PRIMARY KEY, stage stage)";
    let trio = Trio::start(schema).await;
    let session = trio.catch_up(&trio.replica).await;
    let declare = "DECLARE found CURSOR WITH HOLD FOR SELECT id FROM orders WHERE stage = $1";
    let declare = session.prepare(declare).await.unwrap();
    trio.run("ALTER TYPE stage ADD VALUE 'sent'").await;
    trio.run("INSERT INTO orders VALUES (3, 'sent')").await;
    trio.assert_returns("orders").await;
    session.execute(&declare, &[&None::<AnyType>]).await.unwrap();
    assert!(sql(&session, "FETCH ALL found").await.is_empty());
}

#[derive(Debug)]
struct AnyType;

impl ToSql for AnyType {
    fn to_sql(&self, _: &Type, _: &mut BytesMut) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        Ok(IsNull::Yes)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    to_sql_checked!();
}

#[tokio::test]
async fn a_prepared_statement_follows_a_new_label_after_a_change_of_type() {
    let schema = "CREATE TYPE stage AS ENUM ('new', 'paid');
                  CREATE TABLE orders (id int PRIMARY KEY, customer int, stage stage);
                  INSERT INTO orders VALUES (1, 7, 'new'), (2, 7, 'paid')";
    let trio = Trio::start(schema).await;
    let (session, query) = (trio.catch_up(&trio.replica).await, "EXECUTE by_stage (7, 'paid')");
    sql(&session, "PREPARE by_stage AS SELECT id FROM orders WHERE customer = $1 AND stage = $2").await;
    trio.run("ALTER TABLE orders ALTER customer TYPE bigint").await;
    trio.assert_returns("orders").await;
    assert_eq!(sql(&session, query).await, ["2"]);

    trio.run("ALTER TYPE stage ADD VALUE 'sent'").await;
    trio.run("INSERT INTO orders VALUES (3, 7, 'sent')").await;
    wait_for_answer(&trio.replica, "SELECT id FROM orders WHERE stage = 'sent'", "3").await;
    assert_eq!(sql(&session, query).await, ["2"]);
}

/// A reconnect of the decoder would hide the bug.
#[tokio::test]
async fn a_catalog_that_the_source_closes_is_closed_on_replicas() {
    let trio = Trio::start(ORDERS).await;
    let run_and_mirror = async |statement: &str, marker: &str| {
        trio.run(&format!("{statement}; CREATE TABLE {marker} (id int PRIMARY KEY)")).await;
        wait_for_answer(&trio.replica, &format!("SELECT count(*) FROM pg_class WHERE relname = '{marker}'"), "1").await;
    };
    run_and_mirror("SELECT", "opened").await;
    run_and_mirror("REVOKE SELECT ON pg_proc FROM PUBLIC", "closed").await;
    let function = "CREATE FUNCTION sign(token text, at date) RETURNS text LANGUAGE sql
                    AS $$ SELECT md5('hunter2' || token) $$";
    run_and_mirror(function, "signed").await;
    let replica = trio.replica.connect().await;
    let shown = replica.query("SELECT prosrc FROM pg_proc WHERE prosrc LIKE '%hunter2%'", &[]).await;
    assert_eq!(shown.map_or(0, |rows| rows.len()), 0, "the replica shows the function's text");
}

#[tokio::test]
async fn a_column_that_was_kept_off_stays_off_when_the_decoder_loses_its_disk() {
    let schema =
        "CREATE TABLE users (year int, id int, password text, PRIMARY KEY (year, id)) PARTITION BY LIST (year);
                  CREATE TABLE users_2025 PARTITION OF users FOR VALUES IN (2025);
                  INSERT INTO users VALUES (2025, 1, 'hunter2')";
    let mut trio = Trio::start_with(schema, &[&PGOUTPUT[..], &["--exclude-columns", "users.password"]].concat()).await;
    let query = "SELECT password FROM users_2025";
    trio.run("ALTER TABLE users DETACH PARTITION users_2025").await;
    let replica = trio.catch_up(&trio.replica).await;
    wait_for_answer(&trio.replica, "SELECT id FROM users_2025", "1").await;
    assert!(replica.simple_query(query).await.is_err());

    trio.decoder.wipe();
    trio.decoder.restart().await;
    let replica = trio.catch_up(&trio.replica).await;
    let state = "SELECT state FROM freshet_tables WHERE table_name = 'users_2025'";
    wait_for("its copy", async || (!sql(&replica, state).await.concat().contains("copy")).then_some(())).await;
    assert!(replica.simple_query(query).await.is_err(), "the replica has the passwords");
}

#[tokio::test]
async fn a_column_that_was_kept_off_stays_off_when_the_decoder_loses_its_disk_while_the_replica_is_down() {
    let schema = "CREATE TABLE users (id int PRIMARY KEY, password text); INSERT INTO users VALUES (1, 'hunter2')";
    let mut trio = Trio::start_with(schema, &[&PGOUTPUT[..], &["--exclude-columns", "users.password"]].concat()).await;
    trio.run("ALTER TABLE users RENAME TO old_users; CREATE TABLE users (id int PRIMARY KEY, password text)").await;
    wait_for_answer(&trio.replica, "SELECT id FROM old_users", "1").await;
    trio.replica.kill();
    trio.decoder.wipe();
    trio.decoder.start();

    // A decoder that went on waiting for the replica would be right too.
    let _ = timeout(Duration::from_secs(15), trio.decoder.wait_until("is ready", |status| status.ready)).await;
    trio.replica.start();
    let replica = trio.catch_up(&trio.replica).await;
    let state = "SELECT state FROM freshet_tables WHERE table_name = 'old_users'";
    wait_for("its copy", async || (!sql(&replica, state).await.concat().contains("copy")).then_some(())).await;
    assert!(replica.simple_query("SELECT password FROM old_users").await.is_err(), "the replica has the passwords");
}
