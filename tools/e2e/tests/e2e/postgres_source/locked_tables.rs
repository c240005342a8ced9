//! A table that somebody has locked must wait to be published.

use super::promises::{PGOUTPUT, wait_for_row};
use super::{Trio, decoder_as};
use crate::harness::{Node, Postgres, sql, wait_for};

#[tokio::test]
async fn autovacuum_gives_way_so_that_its_table_can_be_published() {
    let postgres = Postgres::start_with(&["wal_level=logical", "autovacuum=on", "autovacuum_naptime=1"]).await;
    let source = postgres.connect().await;
    // So slow a vacuum would take hours.
    let table = "CREATE ROLE app LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO app;
        CREATE TABLE big (id int PRIMARY KEY, note text) WITH (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
        ALTER TABLE big OWNER TO app; INSERT INTO big SELECT g, repeat('x', 1000) FROM generate_series(1, 30000) g;
        UPDATE big SET note = 'y' WHERE id % 3 = 0";
    sql(&source, table).await;
    wait_for_row(&source, "SELECT FROM pg_stat_activity WHERE query LIKE 'autovacuum:%big%'").await;
    let mut decoder = decoder_as("app", &postgres.address, &PGOUTPUT);
    decoder.restart().await;
    Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres }.assert_returns("big").await;
}

#[tokio::test]
async fn any_other_holder_is_named_and_left_alone() {
    let trio = Trio::start_with("CREATE TABLE log (id int); INSERT INTO log VALUES (1)", &PGOUTPUT).await;
    trio.decoder.pause();
    trio.run("ALTER TABLE log ADD PRIMARY KEY (id)").await;
    let holder = trio.begin("LOCK log IN SHARE MODE").await;
    trio.decoder.resume();
    let named = format!("ShareLock of process {} of", sql(&holder, "SELECT pg_backend_pid()").await.concat());
    let is_named = async || trio.read("SELECT * FROM freshet_tables").await.concat().contains(&named);
    wait_for("the holder to be named", async || is_named().await.then_some(())).await;
    sql(&holder, "COMMIT").await;
    trio.assert_returns("log").await;
}
