//! Settings of the source, and of the URL, that the decoder's own connections must cope with.

use std::fs;

use super::promises::{PGOUTPUT, follow};
use super::{ORDERS, Trio, decoder_at, source_with};
use crate::harness::{Postgres, freshet, output_of, sql, wait_for};

#[tokio::test]
async fn a_source_whose_strings_do_not_conform_is_followed() {
    let mut trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    let replica = trio.replica.connect().await;
    sql(&replica, "SET standard_conforming_strings = on").await;
    trio.run("ALTER DATABASE postgres SET standard_conforming_strings = off").await;
    trio.postgres.restart().await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    wait_for("the commit", async || sql(&replica, "SELECT id FROM orders").await.pop()).await;
}

#[tokio::test]
async fn a_generated_column_is_copied_from_a_source_that_quotes_all_identifiers() {
    let postgres = Postgres::start_with(&["wal_level=logical", "quote_all_identifiers=on"]).await;
    let table = "CREATE TABLE t (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) STORED)";
    sql(&postgres.connect().await, &format!("{table}; INSERT INTO t VALUES (1)")).await;
    let trio = follow(postgres, &[]).await;
    assert_eq!(sql(&trio.replica.connect().await, "SELECT twice FROM t").await, ["2"]);
}

#[tokio::test]
async fn sslmode_prefer_uses_tls_where_the_source_has_it_or_is_refused() {
    let (mut postgres, secrets) = (source_with(ORDERS).await, tempfile::tempdir().unwrap());
    output_of(freshet().args(["certify", "--credentials"]).arg(secrets.path()));
    for (ours, theirs) in [("node.crt", "server.crt"), ("node.key", "server.key")] {
        postgres.install(theirs, &fs::read(secrets.path().join(ours)).unwrap());
    }
    postgres.restart_with("ssl=on").await;
    let mut decoder = decoder_at(&postgres.address, &[]);
    decoder.flags[1] += "&sslmode=prefer";
    decoder.start();
    let source = postgres.connect().await;
    let query = "SELECT DISTINCT ssl FROM pg_stat_ssl JOIN pg_stat_activity USING (pid)
                 WHERE application_name = 'freshet'";
    let encrypted = wait_for("the decoder to connect, or to refuse", async || {
        let encrypted = sql(&source, query).await;
        (!encrypted.is_empty() || decoder.log().contains("sslmode")).then_some(encrypted)
    })
    .await;
    assert!(encrypted.iter().all(|it| it == "t"), "a connection of the decoder has no TLS");
}

/// The check of the server is made to fail with an error that asks nothing of a person.
#[tokio::test]
async fn the_cap_on_wal_holds_while_sessions_fail_before_they_stream() {
    let trio = Trio::start_with(ORDERS, &["--max-source-wal", "20MB"]).await;
    trio.run(
        "ALTER FUNCTION current_setting(text) RENAME TO true_setting;
         CREATE FUNCTION pg_catalog.current_setting(text) RETURNS text STABLE LANGUAGE plpgsql
             AS $$ BEGIN IF $1 = 'max_wal_senders' THEN RAISE 'out of order'; END IF; RETURN true_setting($1); END $$",
    )
    .await;
    trio.run("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'freshet'").await;
    wait_for("a session to fail", async || trio.decoder.log().contains("out of order").then_some(())).await;
    trio.run("SELECT pg_logical_emit_message(true, 'test', repeat('x', 25000000))").await;
    trio.wait_on_source("NOT EXISTS (SELECT FROM pg_replication_slots)").await;
}
