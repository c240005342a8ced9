//! PostgreSQL refuses some statements on a table that a publication names. Ours must not be the reason.

use std::time::Duration;

use tokio::time::timeout;

use super::promises::{follow, log_in};
use super::right_or_refused::PGOUTPUT;
use super::{ORDERS, Trio};
use crate::harness::{Postgres, Shows, assert_mentions, expect_failure, freshet, output_of, sql, wait_for};

const TRIGGERS: &str = include_str!("../../../../../etc/withdraw-at-once.sql");

/// A report keeps the build going, as the size of a real table would.
#[tokio::test]
async fn a_table_can_be_updated_while_the_index_of_its_next_key_is_built() {
    let mut trio = Trio::start_with(&format!("{ORDERS} INSERT INTO orders VALUES (1, 'first')"), &PGOUTPUT).await;
    trio.assert_returns("orders").await;
    let _report = trio.begin("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
    // The build is to begin before the decoder has seen that the key is gone.
    trio.decoder.kill();
    let migration = trio.postgres.connect().await;
    sql(&migration, "ALTER TABLE orders DROP CONSTRAINT orders_pkey").await;
    tokio::spawn(async move { migration.simple_query("CREATE UNIQUE INDEX CONCURRENTLY ON orders (note, id)").await });
    trio.wait_on_source("count(*) = 1 FROM pg_stat_progress_create_index WHERE phase = 'waiting for old snapshots'")
        .await;
    trio.decoder.start();
    trio.catch_up(&trio.replica).await;

    let source = trio.postgres.connect().await;
    let update = async || source.batch_execute("UPDATE orders SET note = 'second'").await;
    // The decoder is given a moment to withdraw the table.
    let _ = timeout(Duration::from_secs(3), wait_for("an update", async || update().await.ok())).await;
    let outcome = update().await;
    expect_failure("updates-fail-while-index-is-built", Shows::Saying("does not have a replica identity"), async {
        outcome.unwrap()
    })
    .await;
}

#[tokio::test]
async fn a_followed_table_can_be_made_unlogged() {
    let trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    trio.assert_returns("orders").await;
    let outcome = trio.postgres.connect().await.batch_execute("ALTER TABLE orders SET UNLOGGED").await;
    expect_failure("documented-set-unlogged-fails", Shows::Saying("is part of a publication"), async {
        outcome.unwrap()
    })
    .await;
}

/// The decoder is down, and the tables' owner is no superuser. Another trigger needs the usual search path.
#[tokio::test]
async fn with_the_optional_triggers_no_way_of_losing_an_identity_makes_an_update_fail() {
    let migrations = [
        ("keyed", "ALTER TABLE keyed DROP CONSTRAINT keyed_pkey", "ALTER TABLE keyed ADD PRIMARY KEY (v, id)"),
        ("keyed", "ALTER TABLE keyed REPLICA IDENTITY NOTHING", "ALTER TABLE keyed REPLICA IDENTITY DEFAULT"),
        ("coded", "DROP DOMAIN code CASCADE", "ALTER TABLE coded ADD PRIMARY KEY (v)"),
        ("indexed", "DROP INDEX by_id", "ALTER TABLE indexed REPLICA IDENTITY FULL"),
        ("days", "ALTER TABLE days DROP CONSTRAINT days_pkey", "ALTER TABLE days ADD PRIMARY KEY (id)"),
        ("weeks", "ALTER TABLE week REPLICA IDENTITY NOTHING", "ALTER TABLE week REPLICA IDENTITY DEFAULT"),
    ];
    let schema = "CREATE ROLE app LOGIN; GRANT CREATE ON SCHEMA public TO app; SET ROLE app; CREATE DOMAIN code AS int;
        CREATE TABLE keyed (id int PRIMARY KEY, v int); CREATE TABLE coded (id code PRIMARY KEY, v int);
        CREATE TABLE indexed (id int NOT NULL, v int); CREATE UNIQUE INDEX by_id ON indexed (id);
        ALTER TABLE indexed REPLICA IDENTITY USING INDEX by_id; CREATE TABLE ddl_log (tag text PRIMARY KEY);
        CREATE TABLE days (LIKE keyed INCLUDING ALL) PARTITION BY LIST (id); CREATE TABLE day PARTITION OF days DEFAULT;
        CREATE TABLE weeks (LIKE keyed INCLUDING ALL) PARTITION BY LIST (id); CREATE TABLE week PARTITION OF weeks DEFAULT";
    let mut trio = Trio::start_with(schema, &PGOUTPUT).await;
    trio.run(TRIGGERS).await;
    trio.run(
        "CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM ddl_log; END';
         CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl()",
    )
    .await;
    let app = log_in(&trio.postgres, "app", "postgres").await;
    trio.decoder.kill();
    for (n, (table, loss, gain)) in migrations.iter().enumerate() {
        sql(&app, &format!("INSERT INTO {table} VALUES ({n}, {n}); {loss}; UPDATE {table} SET v = v + 9; {gain}"))
            .await;
    }
    // The decoder takes no name from a schema that `app` can write.
    trio.run("ALTER FUNCTION log_ddl SET search_path = public").await;
    trio.decoder.start();
    for (table, ..) in migrations {
        trio.assert_returns(table).await;
    }

    // One that keeps an identity stays as it is.
    let listings = "SELECT oid FROM pg_publication_rel WHERE prrelid = 'keyed'::regclass";
    let before = trio.run(listings).await;
    sql(&app, "ALTER TABLE keyed DROP CONSTRAINT keyed_pkey, ADD PRIMARY KEY (id)").await;
    assert_eq!(trio.run(listings).await, before);
    sql(&app, &format!("{}; UPDATE keyed SET v = 0", migrations[1].1)).await;
}

#[tokio::test]
async fn with_them_a_table_can_be_made_unlogged_and_a_virtual_column_given_another_expression() {
    let postgres = Postgres::start_at_least(18, &["wal_level=logical"]).await;
    let schema = r#"CREATE ROLE app LOGIN; CREATE SCHEMA shop AUTHORIZATION app; CREATE TABLE others (id int PRIMARY KEY);
        CREATE TABLE "Odd one" (id int PRIMARY KEY); ALTER TABLE "Odd one" OWNER TO app;
        SET ROLE app; SET search_path = shop; CREATE TABLE "Odd one" (id int PRIMARY KEY);
        CREATE TABLE days (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2)) PARTITION BY LIST (id);
        CREATE TABLE day PARTITION OF days DEFAULT"#;
    sql(&postgres.connect().await, schema).await;
    let trio = follow(postgres, &PGOUTPUT).await;
    trio.assert_returns("shop.days").await;
    trio.run(TRIGGERS).await;
    let untouched = "SELECT listing.oid FROM pg_publication_rel AS listing JOIN pg_class ON pg_class.oid = prrelid
                     WHERE relnamespace = 'public'::regnamespace ORDER BY 1";
    let before = trio.run(untouched).await;
    let app = log_in(&trio.postgres, "app", "postgres").await;
    sql(&app, "SET search_path = shop, public").await;
    for (table, migration) in [
        (
            r#""Odd one""#,
            r#"alter table if exists only "Odd one" set unlogged; INSERT INTO "Odd one" VALUES (1); ALTER TABLE "Odd one" SET LOGGED"#,
        ),
        (
            "days",
            "DO $$ BEGIN EXECUTE format('ALTER TABLE %s SET ' || 'UNLOGGED', 'shop.day'); END $$; INSERT INTO days VALUES (1); ALTER TABLE day SET LOGGED",
        ),
        ("days", "ALTER TABLE days ALTER twice SET EXPRESSION AS (id * 3) -- ALTER TABLE others SET UNLOGGED"),
        ("days", "ALTER TABLE day SET (fillfactor = 90); SELECT 'ALTER TABLE others SET UNLOGGED'"),
    ] {
        sql(&app, migration).await;
        trio.assert_returns(&format!("shop.{table}")).await;
    }
    assert_eq!(trio.run(untouched).await, before);
}

#[tokio::test]
async fn they_work_whatever_a_session_takes_a_backslash_for() {
    let trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    trio.run(TRIGGERS).await;
    let session = trio.postgres.connect().await;
    sql(&session, "SET standard_conforming_strings = off").await;
    sql(&session, "ALTER TABLE orders ADD n int").await;
    sql(&session, "ALTER TABLE orders SET UNLOGGED").await;
}

#[tokio::test]
async fn they_work_where_a_loader_has_switched_triggers_off() {
    let trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    trio.assert_returns("orders").await;
    trio.run(TRIGGERS).await;
    trio.run("SET session_replication_role = replica; ALTER TABLE orders SET UNLOGGED").await;
}

#[tokio::test]
async fn the_check_offers_them_and_installs_nothing() {
    let postgres = super::source_with(ORDERS).await;
    let (url, source) = (postgres.url(), postgres.connect().await);
    let check = |read| output_of(freshet().args(["source", "check", "--source", &url, "--read", read]));
    assert_mentions(&check("pgoutput"), &["etc/withdraw-at-once.sql", "--read wal"]);
    assert!(!check("wal").contains("withdraw-at-once"));
    assert!(sql(&source, "SELECT FROM pg_event_trigger").await.is_empty());
    sql(&source, &TRIGGERS.repeat(2)).await;
    assert!(!check("pgoutput").contains("withdraw-at-once"));
}
