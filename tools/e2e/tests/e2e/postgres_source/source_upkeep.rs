//! What Freshet has set on the source, or does there while idle, must not get in an application's way.

use std::time::Duration;

use super::promises::{follow, follow_database, wait_for_row};
use super::right_or_refused::PGOUTPUT;
use super::{ORDERS, Trio, source_with};
use crate::harness::{Postgres, Shows, expect_failure, sql, wait_for, within};

const SETS_IDENTITIES: [&str; 3] = ["--read", "pgoutput", "--set-replica-identity"];
const MEMBERS: &str =
    "CREATE TABLE members (mail text NOT NULL UNIQUE, plan text); INSERT INTO members VALUES ('a', 'free')";

#[tokio::test]
async fn an_identity_that_the_decoder_chose_lets_its_column_become_nullable() {
    let trio = Trio::start_with(MEMBERS, &SETS_IDENTITIES).await;
    trio.assert_returns("members").await;
    let promise = async { _ = trio.run("ALTER TABLE members ALTER mail DROP NOT NULL").await };
    expect_failure("chosen-identity-fails-a-later-drop-not-null", Shows::Saying("E42P16"), promise).await;
}

#[tokio::test]
async fn it_is_taken_back_once_the_table_has_a_primary_key() {
    let trio = Trio::start_with(MEMBERS, &SETS_IDENTITIES).await;
    trio.assert_returns("members").await;
    trio.run("ALTER TABLE members ADD id bigserial PRIMARY KEY").await;
    trio.assert_returns("members").await;
    let migration = "ALTER TABLE members DROP CONSTRAINT members_mail_key; UPDATE members SET plan = 'basic'";
    let promise = async { _ = trio.run(migration).await };
    expect_failure("chosen-identity-outlasts-a-primary-key", Shows::Saying("E55000"), promise).await;
}

#[tokio::test]
async fn an_idle_decoder_does_not_keep_firing_the_login_trigger() {
    let postgres = Postgres::start_at_least(17, &["wal_level=logical"]).await;
    let source = postgres.connect().await;
    let trigger = "
        CREATE TABLE logins (id serial PRIMARY KEY);
        CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS
            $$BEGIN IF NOT pg_is_in_recovery() THEN INSERT INTO public.logins DEFAULT VALUES; END IF; END$$;
        CREATE EVENT TRIGGER note ON login EXECUTE FUNCTION note()";
    sql(&source, &format!("{ORDERS} {trigger}")).await;
    let trio = follow(postgres, &[]).await;
    trio.assert_returns("orders").await;
    sql(&source, "DELETE FROM logins").await;
    tokio::time::sleep(Duration::from_secs(8)).await;
    let few = sql(&source, "SELECT count(*) < 4 FROM logins").await;
    let promise = async { assert_eq!(few, ["t"], "the decoder's logins") };
    expect_failure("idle-decoder-fires-the-login-trigger", Shows::SometimesSaying("the decoder's logins"), promise)
        .await;
}

#[tokio::test]
async fn the_physical_slot_of_a_renamed_database_is_dropped() {
    let postgres = source_with("").await;
    postgres.create_database("shop").await;
    let trio = follow_database(postgres, "shop", &["--read", "wal"]).await;
    let source = trio.postgres.connect().await;
    sql(&source, "ALTER DATABASE shop ALLOW_CONNECTIONS false").await;
    wait_for("the database to be renamed", async || {
        sql(&source, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'shop'").await;
        source.simple_query("ALTER DATABASE shop RENAME TO store").await.ok()
    })
    .await;
    let is_gone = wait_for_row(&source, "SELECT WHERE NOT EXISTS (SELECT FROM pg_replication_slots)");
    let promise = within(10, "the slot to go", is_gone);
    expect_failure("renamed-databases-slot-is-kept", Shows::Saying("the slot to go"), promise).await;
}

#[tokio::test]
async fn the_optional_triggers_see_a_migration_in_a_procedure() {
    let trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    trio.assert_returns("orders").await;
    trio.run(include_str!("../../../../../etc/withdraw-at-once.sql")).await;
    trio.run("CREATE PROCEDURE unlog() LANGUAGE sql AS 'ALTER TABLE orders SET UNLOGGED'").await;
    let promise = async { _ = trio.run("CALL unlog()").await };
    expect_failure("optional-triggers-miss-a-migration-in-a-procedure", Shows::Saying("E55000"), promise).await;
}
