//! A session on a replica is in the followed database, and starts with the defaults that it would have on the source.

use super::locales::answer;
use super::promises::follow;
use super::roles::log_in;
use super::{ORDERS, Trio};
use crate::harness::{Postgres, assert_mentions, freshet, output_of, sql, wait_for};

#[tokio::test]
async fn only_the_followed_database_can_be_named() {
    let trio = Trio::start(ORDERS).await;
    trio.postgres.create_database("south").await;
    for database in ["south", "absent"] {
        let refusal = log_in(&trio.replica.sql_address, "freshet", database).await.unwrap_err();
        assert_mentions(&refusal, &["3D000", database, "postgres"]);
    }
    for database in ["postgres", "freshet"] {
        let client = log_in(&trio.replica.sql_address, "freshet", database).await.unwrap();
        let query = r#"SELECT current_database(), count(*), 'postgres.public.orders'::regclass FROM "postgres"."public"."orders""#;
        assert_eq!(sql(&client, query).await, ["postgres|0|orders"]);
        assert_mentions(&answer(&client, "SELECT * FROM south.public.orders").await.unwrap_err(), &["0A000"]);
    }
}

#[tokio::test]
async fn the_defaults_of_the_server_the_database_and_the_role_rank_as_on_the_source() {
    let postgres = Postgres::start_with(&["wal_level=logical", "lock_timeout=7s", "statement_timeout=1h"]).await;
    let defaults = "CREATE ROLE ann LOGIN; CREATE ROLE bob LOGIN; GRANT SELECT ON orders TO PUBLIC;
        ALTER ROLE ALL SET idle_in_transaction_session_timeout = '10min';
        ALTER ROLE ALL SET client_min_messages = error; ALTER DATABASE postgres SET client_min_messages = warning;
        ALTER DATABASE postgres SET default_transaction_isolation = 'repeatable read';
        ALTER DATABASE postgres SET app.tenant = 'all'; ALTER DATABASE postgres SET work_mem = '1MB';
        ALTER ROLE ann SET timezone = 'Asia/Tokyo'; ALTER ROLE ann SET app.tenant = 'north';
        ALTER ROLE ann SET statement_timeout = '1min'; ALTER ROLE ann IN DATABASE postgres SET statement_timeout = '2min';
        ALTER ROLE ann IN DATABASE template1 SET bytea_output = escape;
        ALTER ROLE ann SET default_transaction_read_only = yes; ALTER ROLE ann SET array_nulls = true";
    sql(&postgres.connect().await, &format!("{ORDERS} {defaults}")).await;
    let trio = follow(postgres, &[]).await;

    let names = "lock_timeout statement_timeout idle_in_transaction_session_timeout client_min_messages TimeZone
        transaction_isolation default_transaction_read_only app.tenant bytea_output";
    let shown: String = names.split_whitespace().map(|name| format!("SELECT current_setting('{name}')\n")).collect();
    for user in ["ann", "bob"] {
        let changed = "SET app.tenant = 'other' \n SET statement_timeout = 0 \n RESET ALL";
        trio.sessions_of(user).await.assert_same(&format!("{shown} {changed} \n {shown}")).await;
    }

    let report = trio.sessions_of("bob").await.replica;
    assert_eq!(sql(&report, "BEGIN; SELECT count(*) FROM orders").await, ["0"]);
    trio.run("INSERT INTO orders VALUES (1)").await;
    trio.catch_up(&trio.replica).await;
    assert_eq!(sql(&report, "SELECT count(*) FROM orders").await, ["0"]);
}

#[tokio::test]
async fn a_default_that_is_not_followed_refuses_queries_until_the_session_sets_another() {
    let trio = Trio::start(&format!("{ORDERS} CREATE ROLE ann LOGIN IN ROLE pg_read_all_data")).await;
    let query = "SELECT count(*) FROM orders";
    for (name, value, mended) in [
        ("default_transaction_isolation", "serializable", "repeatable read"),
        ("gin_fuzzy_search_limit", "10", "0"),
        ("DateStyle", "German", "ISO"),
    ] {
        for owner in ["DATABASE postgres", "ROLE ann"] {
            trio.run(&format!("ALTER {owner} SET {name} = '{value}'")).await;
            let log_in = async || log_in(&trio.replica.sql_address, "ann", "postgres").await.unwrap();
            let refused =
                async |client| answer(&client, query).await.is_err_and(|it| it.contains(name)).then_some(client);
            let ann = wait_for(name, async || refused(log_in().await).await).await;
            sql(&ann, &format!("SET {name} = '{mended}'")).await;
            assert_eq!(sql(&ann, query).await, ["0"]);
            sql(&ann, &format!("RESET {name}")).await;
            assert_mentions(&answer(&ann, query).await.unwrap_err(), &["0A000", name]);
            if owner.starts_with("DATABASE") {
                let check = ["source", "check", "--running", "--source", &trio.postgres.url()];
                assert_mentions(&output_of(freshet().args(check)), &[name]);
            }
            trio.run(&format!("ALTER {owner} RESET {name}")).await;
            wait_for("an answer", async || answer(&log_in().await, query).await.ok()).await;
        }
    }
}

#[tokio::test]
async fn a_roles_timeouts_end_its_statements_and_its_sessions() {
    let postgres = Postgres::start_at_least(17, &["wal_level=logical"]).await;
    let roles = "CREATE ROLE hasty LOGIN; ALTER ROLE hasty SET statement_timeout = 100;
        CREATE ROLE idle LOGIN; ALTER ROLE idle SET idle_session_timeout = 100;
        CREATE ROLE brief LOGIN; ALTER ROLE brief SET transaction_timeout = '1s'";
    sql(&postgres.connect().await, &format!("{ORDERS} {roles}")).await;
    let trio = follow(postgres, &[]).await;
    let session = async |user| log_in(&trio.replica.sql_address, user, "postgres").await.unwrap();

    let endless = "SELECT count(*) FROM generate_series(1, 1000000000000) g WHERE g % 7 = 8";
    assert_mentions(&answer(&session("hasty").await, endless).await.unwrap_err(), &["57014"]);
    assert_mentions(&answer(&session("brief").await, endless).await.unwrap_err(), &["25P04"]);
    let (idle, brief) = (session("idle").await, session("brief").await);
    sql(&brief, "BEGIN").await;
    wait_for("the sessions to end", async || (idle.is_closed() && brief.is_closed()).then_some(())).await;
}

#[tokio::test]
async fn quote_all_identifiers_refuses_only_what_the_source_printed_without_it() {
    let trio = Trio::start(&format!("{ORDERS} ALTER DATABASE postgres SET quote_all_identifiers = on")).await;
    let sessions = trio.sessions_of("freshet").await;
    sessions.assert_same("SELECT quote_ident('plain'), format('%I', 'a\"b'), count(*) FROM orders").await;
    for query in ["SELECT 'orders'::regclass", "SELECT pg_get_indexdef('orders_pkey'::regclass)"] {
        assert_mentions(&answer(&sessions.replica, query).await.unwrap_err(), &["0A000", "quote_all_identifiers"]);
    }
}
