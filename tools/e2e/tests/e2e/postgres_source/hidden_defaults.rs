//! The decoder's user has settings of its own. Other logins still start with the source's defaults.

use super::locales::answer;
use super::promises::PGOUTPUT;
use super::{Trio, decoder_as};
use crate::harness::{Node, Postgres, assert_mentions, sql, wait_for};

const SCHEMA: &str = "
    CREATE ROLE ann LOGIN IN ROLE pg_read_all_data;
    CREATE ROLE app LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO app; GRANT CREATE ON SCHEMA public TO app;
    ALTER ROLE app SET search_path = app, public;
    SET ROLE app; CREATE SCHEMA app; CREATE SCHEMA shop;
    CREATE TABLE public.orders (id int PRIMARY KEY); INSERT INTO public.orders VALUES (1);
    CREATE TABLE app.orders (id int PRIMARY KEY); INSERT INTO app.orders VALUES (2);
    CREATE TABLE shop.orders (id int PRIMARY KEY); INSERT INTO shop.orders VALUES (3);
    CREATE TABLE public.notes (id int PRIMARY KEY); CREATE TABLE app.jobs (id int PRIMARY KEY);
    RESET ROLE;";

const MORE_SETTINGS: &str = "
    ALTER ROLE app SET timezone = 'Asia/Tokyo'; ALTER ROLE app IN DATABASE postgres SET DateStyle = German;
    ALTER ROLE app SET statement_timeout = '1min'; ALTER ROLE app SET gin_fuzzy_search_limit = 10;
    ALTER ROLE app SET default_transaction_isolation = serializable;";

const QUESTIONS: &str = "
    SELECT id FROM orders
    SELECT id FROM jobs
    SELECT current_schemas(true), 'app.orders'::regclass, timestamptz '2020-07-01 12:00+00', date '1/2/2020'
    SELECT current_setting('search_path'), current_setting('TimeZone'), current_setting('DateStyle')
    SELECT current_setting('statement_timeout'), current_setting('transaction_isolation')";

/// A server with these settings on its command line, and these lines at the end of its files.
async fn server(settings: &[&str], lines: &str, takes_physical_replication: bool) -> Postgres {
    let mut postgres = Postgres::start_with(&[&["wal_level=logical"], settings].concat()).await;
    postgres.install("postgresql.auto.conf", lines.as_bytes());
    if !takes_physical_replication {
        postgres.install("pg_hba.conf", b"host all all 127.0.0.1/32 trust");
    }
    postgres.restart().await;
    postgres
}

async fn follow_as_app(postgres: Postgres, statements: &str) -> Trio {
    sql(&postgres.connect().await, &format!("{SCHEMA} {statements}")).await;
    let mut decoder = decoder_as("app", &postgres.address, &PGOUTPUT);
    decoder.restart().await;
    Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres }
}

#[tokio::test]
async fn a_physical_replication_connection_shows_them_even_from_the_command_line() {
    let postgres = server(&["search_path=shop,public"], "statement_timeout = 3600000", true).await;
    follow_as_app(postgres, MORE_SETTINGS).await.sessions_of("ann").await.assert_same(QUESTIONS).await;
}

#[tokio::test]
async fn a_superuser_finds_them_in_the_files_or_else_built_in() {
    let lines = "datestyle = 'sql'\n DateStyle = 'iso, dmy'\n statement_timeout = 3600000";
    // The tests' servers have their time zone on the command line.
    let statements = format!("{MORE_SETTINGS} ALTER ROLE app SUPERUSER; ALTER ROLE app RESET timezone");
    let trio = follow_as_app(server(&[], lines, false).await, &statements).await;
    trio.sessions_of("ann").await.assert_same(QUESTIONS).await;

    trio.run("ALTER SYSTEM SET search_path = shop").await;
    trio.run("SELECT pg_reload_conf()").await;
    let order = async || sql(&trio.replica_as("ann").await, "SELECT id FROM orders").await;
    wait_for("the new default", async || (order().await == ["3"]).then_some(())).await;
}

#[tokio::test]
async fn a_search_path_that_cannot_be_learned_refuses_only_what_depends_on_it() {
    for (settings, statements) in [(&[][..], ""), (&["search_path=shop,public"], "ALTER ROLE app SUPERUSER")] {
        let trio = follow_as_app(server(settings, "", false).await, statements).await;
        let sessions = trio.sessions_of("ann").await;
        let independent = "
            SELECT id FROM public.orders WHERE id = 1
            SELECT count(*) FROM app.orders, notes
            WITH orders AS (SELECT 1::int8) SELECT *, 'notes'::regclass FROM orders
            SELECT nspname FROM pg_namespace WHERE nspname = 'app'";
        sessions.assert_same(independent).await;
        for dependent in [
            "SELECT id FROM orders WHERE id = 1",
            "SELECT count(*) FROM orders",
            "COPY orders TO STDOUT",
            "TABLE jobs",
            "SELECT 'orders'::regclass",
            "SELECT 'shop.orders'::regclass",
            "SELECT current_schema()",
        ] {
            let refusal = answer(&sessions.replica, dependent).await.unwrap_err();
            assert_mentions(&refusal, &["0A000", "search_path", "ALTER DATABASE"]);
        }
        sessions.assert_same("SET search_path = app \n SELECT id FROM orders").await;

        trio.run("ALTER DATABASE postgres SET search_path = public").await;
        wait_for("an answer", async || answer(&trio.replica_as("ann").await, "TABLE orders").await.ok()).await;
    }
}

/// A search of all views for the names of settings can take minutes, and the roles are read with those names.
#[tokio::test]
async fn a_new_role_has_no_view_searched_again_for_the_settings_that_it_asks_for() {
    const ASKING: &str = "SELECT current_setting('shop.region', true)";
    let postgres = server(&["log_statement=all", "shop.region=east"], "", true).await;
    let trio = follow_as_app(postgres, &format!("CREATE VIEW region AS {ASKING}")).await;
    let reader = trio.catch_up(&trio.replica).await;
    assert!(reader.simple_query(ASKING).await.is_err(), "the server's value was taken for unset");
    let statements_with = |word| {
        let log = trio.postgres.log();
        log.split("LOG:  ").filter(|it| it.contains(":funcid (?:2077|3294)") && it.contains(word)).count()
    };
    let (searches, readings) = (statements_with("ev_action"), statements_with("polqual"));

    trio.run("CREATE ROLE bob LOGIN").await;
    wait_for("the roles to be read", async || (statements_with("polqual") > readings).then_some(())).await;
    assert!(searches > 0);
    assert_eq!(statements_with("ev_action"), searches);
}
