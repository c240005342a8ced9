//! Soon after its start, the decoder takes the catalog from the WAL. All that polling guards must still hold.

use rand::prelude::*;

use super::super::{ORDERS, Trio};
use super::catalog_rows::{random_statement, variable};
use crate::harness::{connect, sql, wait_for};

const HANDED_OVER: &str = "the catalog is taken from the WAL from now on";

impl Trio {
    /// A trio whose decoder no longer polls.
    pub(super) async fn following(schema: &str) -> Trio {
        let trio = Trio::reading_wal(schema).await;
        trio.wait_for_hand_overs(1).await;
        trio
    }

    fn hand_overs(&self) -> usize {
        self.decoder.log().matches(HANDED_OVER).count()
    }

    /// Waits until so many of the decoder's sessions have stopped polling.
    pub(super) async fn wait_for_hand_overs(&self, count: usize) {
        wait_for("the catalog to come from the WAL", async || (self.hand_overs() >= count).then_some(())).await;
    }

    async fn restart_following(&mut self) {
        self.decoder.kill();
        let before = self.hand_overs();
        self.decoder.restart().await;
        self.wait_for_hand_overs(before + 1).await;
    }
}

#[tokio::test]
async fn migrations_and_temporary_tables_have_the_catalog_polled_no_more() {
    let trio = Trio::reading_wal_with(ORDERS, &["log_statement=all"]).await;
    trio.wait_for_hand_overs(1).await;
    trio.wait_on_source("NOT EXISTS (SELECT FROM pg_stat_activity WHERE query ~ 'EXECUTE (glance|fingerprint)')").await;
    let polls = || trio.postgres.log().matches("EXECUTE fingerprint").count();
    let before = polls();
    for number in 0..20 {
        trio.run("CREATE TEMP TABLE scratch (id int PRIMARY KEY); ANALYZE orders").await;
        trio.run(&format!("ALTER TABLE orders ADD c{number} int DEFAULT {number}")).await;
        trio.run(&format!("INSERT INTO orders VALUES ({number})")).await;
    }
    trio.assert_streamed("orders").await;
    assert!(before > 0 && polls() == before);
}

#[tokio::test]
async fn a_session_with_no_checkpoint_polls_until_the_migrations_that_were_open_at_its_start_have_ended() {
    let mut trio = Trio::following(&format!("{ORDERS} CREATE TABLE lines (id int PRIMARY KEY)")).await;
    let migration = trio.begin("ALTER TABLE orders ADD early int DEFAULT 7").await;
    trio.run("CHECKPOINT").await;
    trio.decoder.kill_and_lose_catalog();
    trio.decoder.restart().await;
    trio.run("ALTER TABLE lines ADD polled text DEFAULT 'x'; INSERT INTO lines VALUES (1)").await;
    trio.assert_same("lines").await;
    assert_eq!(trio.hand_overs(), 1);
    sql(&migration, "COMMIT").await;
    trio.wait_for_hand_overs(2).await;
    trio.run_each(&["ALTER TABLE orders RENAME early TO late", "INSERT INTO orders VALUES (1)"]).await;
    assert_eq!(trio.read("SELECT late FROM orders").await, ["7"]);
    trio.assert_streamed("orders").await;
}

#[tokio::test]
async fn the_next_sessions_poller_finds_the_tables_as_the_wal_has_left_them() {
    let mut trio = Trio::following(&format!("{ORDERS} INSERT INTO orders VALUES (1)")).await;
    trio.run_each(&[
        "CREATE TYPE mood AS ENUM ('low', 'high')",
        "ALTER TABLE orders ADD mood mood DEFAULT 'low', ADD at timestamptz DEFAULT '2020-01-01', ADD tags text[] DEFAULT '{a}'",
        "ALTER TABLE orders ADD price numeric(8, 2) DEFAULT 1.5, ADD extra jsonb DEFAULT '{\"a\": [1]}', ADD span int4range DEFAULT '[1,2)'",
        "ALTER TYPE mood ADD VALUE 'middle' BEFORE 'high'",
        "ALTER TYPE mood RENAME VALUE 'low' TO 'down'",
        "CREATE INDEX ON orders (lower(note)) WHERE price > 0",
        "INSERT INTO orders (id, mood) VALUES (2, 'middle')",
    ])
    .await;
    trio.assert_same("orders").await;
    trio.decoder.kill_and_lose_catalog();
    trio.restart_following().await;
    trio.run("UPDATE orders SET note = 'later'").await;
    trio.assert_streamed("orders").await;
}

#[tokio::test]
async fn a_source_that_stops_writing_full_pages_is_polled() {
    let trio = Trio::following(ORDERS).await;
    trio.run_each(&["ALTER SYSTEM SET full_page_writes = off", "SELECT pg_reload_conf()"]).await;
    // Pages are kept through one checkpoint.
    let is_off = "CHECKPOINT; CHECKPOINT; SELECT FROM pg_control_checkpoint() WHERE NOT full_page_writes";
    wait_for("a checkpoint without images", async || trio.run(is_off).await.pop()).await;
    trio.run_each(&["ALTER TABLE orders RENAME note TO remark", "INSERT INTO orders VALUES (1, 'a')"]).await;
    assert_eq!(trio.read("SELECT remark FROM orders").await, ["a"]);
    wait_for("the reason", async || trio.decoder.log().contains("full_page_writes is off").then_some(())).await;
    trio.assert_streamed("orders").await;
    assert_eq!(trio.hand_overs(), 1);
}

#[tokio::test]
async fn a_right_that_is_lost_in_another_database_sets_the_table_aside() {
    let roles = "CREATE ROLE readers; CREATE ROLE decoder LOGIN REPLICATION IN ROLE readers;";
    let schema = format!("{ORDERS} {roles} GRANT SELECT ON orders TO readers");
    let trio = Trio::start_as("decoder", &schema, &["--read", "wal"]).await;
    trio.wait_for_hand_overs(1).await;
    let elsewhere = connect(&format!("postgres://freshet@{}/template1", trio.postgres.address)).await.unwrap();
    sql(&elsewhere, "REVOKE readers FROM decoder").await;
    trio.wait_until_set_aside("orders").await;
    // The pages of the new file are not known, so the decoder must read its catalog again.
    for statement in ["VACUUM FULL pg_authid", "ALTER ROLE decoder SUPERUSER"] {
        sql(&elsewhere, statement).await;
    }
    trio.assert_returns("orders").await;
    trio.wait_for_hand_overs(2).await;
}

#[tokio::test]
async fn an_excluded_column_stays_off_when_its_table_is_rebuilt_and_swapped() {
    let users = "CREATE TABLE users (id int PRIMARY KEY, secret text); INSERT INTO users VALUES (1, 'hush')";
    let trio = Trio::start_with(users, &["--read", "wal", "--exclude-columns", "users.secret"]).await;
    trio.wait_for_hand_overs(1).await;
    trio.run("CREATE TABLE rebuilt (LIKE users INCLUDING ALL); INSERT INTO rebuilt TABLE users").await;
    trio.run("ALTER TABLE users RENAME TO former; ALTER TABLE rebuilt RENAME TO users").await;
    for table in ["users", "former"] {
        assert_eq!(trio.read(&format!("SELECT * FROM {table}")).await, ["1"]);
    }
}

#[tokio::test]
async fn views_and_overloads_are_never_behind_the_rows() {
    let schema =
        "CREATE TABLE pairs (id int PRIMARY KEY, a text, b text); CREATE VIEW firsts AS SELECT id, a FROM pairs";
    let trio = Trio::following(schema).await;
    let swap = "ALTER TABLE pairs RENAME a TO c; ALTER TABLE pairs RENAME b TO a; ALTER TABLE pairs RENAME c TO b";
    for id in 0..5 {
        trio.run(&format!("{swap}; INSERT INTO pairs VALUES ({id}, 'first', 'second')")).await;
        trio.assert_same("firsts").await;
    }
    trio.run("CREATE FUNCTION upper(int) RETURNS text LANGUAGE sql AS 'SELECT ''own'''").await;
    assert_eq!(trio.read("SELECT upper(id) FROM pairs").await, ["own"; 5]);
}

/// `STATEMENTS` and `SEED` choose a longer or another run.
#[tokio::test]
async fn the_replica_equals_the_source_under_random_ddl_and_restarts() {
    let schema =
        "CREATE TABLE p (id int PRIMARY KEY, c0 int) PARTITION BY RANGE (id); CREATE TABLE t0 (id int PRIMARY KEY)";
    let mut trio = Trio::following(schema).await;
    let (session, mut random) = (trio.postgres.connect().await, StdRng::seed_from_u64(variable("SEED", 1)));
    let tables = "SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class
                  WHERE relkind = 'r' AND relpersistence = 'p' AND oid >= 16384";
    let (mut recent, mut compared) = (Vec::new(), 0);
    for _ in 0..variable("STATEMENTS", 1500) {
        let statement = random_statement(&mut random, &["on".into(), "off".into()]);
        match session.batch_execute(&statement).await {
            Ok(()) => recent.push(statement.chars().take(200).collect::<String>()),
            Err(_) => drop(sql(&session, "ROLLBACK").await),
        }
        if recent.len() < 20 {
            continue;
        }
        sql(&session, "COMMIT").await;
        let replica = trio.catch_up(&trio.replica).await;
        for table in sql(&session, tables).await {
            let query = format!("SELECT to_jsonb(t) FROM ONLY {table} AS t");
            let (mut held, mut wanted) = (sql(&replica, &query).await, sql(&session, &query).await);
            [&mut held, &mut wanted].into_iter().for_each(|rows| rows.sort());
            assert!(held == wanted, "{table} differs after {recent:#?}");
            compared += 1;
        }
        recent.clear();
        if random.random_ratio(1, 6) {
            // Sessions take turns at going on from a checkpoint and at polling.
            if trio.hand_overs().is_multiple_of(2) {
                trio.decoder.kill_and_lose_catalog();
            }
            trio.restart_following().await;
        }
    }
    let log = trio.decoder.log();
    assert!(compared > 50 && !log.contains("must be read again") && !log.contains("polled for now"), "{log}");
}
