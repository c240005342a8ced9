//! The source's views and its catalog, as they change.

use std::time::Duration;

use tokio_postgres::Client;

use super::{ORDERS, Trio};
use crate::harness::{assert_mentions, in_fair_time, sql, wait_for};

/// The SQLSTATE and all that is said.
async fn refusal(client: &Client, query: &str) -> String {
    let error = client.simple_query(query).await.expect_err(query);
    let said = error.as_db_error().unwrap();
    format!("{} {} {}", said.code().code(), said.message(), said.detail().unwrap_or_default())
}

#[tokio::test]
async fn a_view_and_the_catalog_are_never_older_than_the_rows() {
    let trio = Trio::start(&format!(
        "{ORDERS} INSERT INTO orders VALUES (1, 'a'), (2, 'b');
         CREATE TYPE stage AS ENUM ('new', 'paid');
         CREATE TABLE stages (id int PRIMARY KEY, stage stage); INSERT INTO stages VALUES (1, 'new'), (2, 'paid');
         CREATE VIEW notes AS SELECT * FROM orders JOIN stages USING (id) WHERE stage = 'paid';
         CREATE VIEW outermost (number) AS WITH orders AS (SELECT id + 1 AS id FROM notes) SELECT * FROM orders"
    ))
    .await;
    for change in [
        "SELECT",
        "CREATE OR REPLACE VIEW notes AS SELECT *, 7 AS more FROM orders JOIN stages USING (id) WHERE stage = 'new'",
        "BEGIN; ALTER TABLE orders RENAME TO former; CREATE TABLE orders (id int PRIMARY KEY, note text); COMMIT",
        "ALTER TYPE stage RENAME VALUE 'new' TO 'open'",
        "ALTER VIEW notes RENAME COLUMN note TO remark; ALTER TABLE former ADD COLUMN stage int",
    ] {
        trio.run(change).await;
        let replica = trio.catch_up(&trio.replica).await;
        for query in [
            "SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, 2",
            "SELECT * FROM notes",
            "SELECT number FROM public.outermost",
        ] {
            assert_eq!(sql(&replica, query).await, trio.run(query).await, "after {change}");
        }
    }
    trio.run("DROP VIEW outermost").await;
    assert_mentions(&refusal(&trio.catch_up(&trio.replica).await, "TABLE outermost").await, &["42P01"]);

    trio.run("COMMENT ON TABLE stages IS 'later'").await;
    let comment = "SELECT obj_description('stages'::regclass, 'pg_class')";
    wait_for("the comment", async || (trio.read(comment).await == ["later"]).then_some(())).await;
}

#[tokio::test]
async fn a_view_that_cannot_be_run_is_listed_and_refused_with_the_reason() {
    let schema = format!(
        "{ORDERS} CREATE TABLE secrets (id int PRIMARY KEY);
         CREATE FUNCTION twice(int, int) RETURNS int LANGUAGE internal STRICT AS 'int4pl';
         CREATE VIEW doubled AS SELECT twice(id, id) FROM orders;
         CREATE VIEW leak AS TABLE secrets;
         CREATE MATERIALIZED VIEW kept AS TABLE orders"
    );
    let trio = Trio::start_with(&schema, &["--exclude", "secrets"]).await;
    let replica = trio.catch_up(&trio.replica).await;
    assert_eq!(
        sql(&replica, "SELECT viewname FROM pg_views WHERE schemaname = 'public' ORDER BY 1").await,
        ["doubled", "leak"]
    );
    assert_mentions(&refusal(&replica, "TABLE doubled").await, &["0A000", "view doubled", "twice"]);
    assert_mentions(&refusal(&replica, "TABLE leak").await, &["0A000", "view leak", "secrets", "not replicated"]);
    assert_mentions(&refusal(&replica, "TABLE kept").await, &["materialized view", "kept off the replicas"]);
    assert_mentions(&refusal(&replica, "SELECT ev_action FROM pg_rewrite").await, &["0A000"]);
    assert_mentions(&refusal(&replica, "SELECT rolpassword FROM pg_authid").await, &["0A000"]);
    assert_eq!(sql(&replica, "SELECT has_table_privilege('secrets', 'SELECT')").await, ["f"]);
}

#[tokio::test]
async fn a_locked_table_keeps_only_its_own_definitions_from_the_mirror() {
    let trio = Trio::start(&format!("{ORDERS} CREATE TABLE locked (id int PRIMARY KEY, n int DEFAULT 7)")).await;
    trio.catch_up(&trio.replica).await;
    let migration = trio.begin("LOCK TABLE locked").await;
    trio.run("CREATE VIEW counted AS SELECT count(*) FROM orders").await;
    let replica = trio.catch_up(&trio.replica).await;
    assert_eq!(sql(&replica, "TABLE counted").await, ["0"]);
    let definition = "SELECT pg_get_indexdef('locked_pkey'::regclass)";
    assert_mentions(&refusal(&replica, definition).await, &["55000", "locked"]);

    sql(&migration, "COMMIT").await;
    wait_for("the definition", async || replica.simple_query(definition).await.ok()).await;
}

#[tokio::test]
async fn a_printed_view_keeps_the_schema_of_a_table_that_a_with_query_hides() {
    let trio = Trio::start(
        "CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY); CREATE TABLE c (id int PRIMARY KEY);
         CREATE VIEW v AS WITH a AS (TABLE public.a), b (id) AS (TABLE c) TABLE a UNION TABLE public.b UNION TABLE b;
         CREATE VIEW inner_only AS SELECT id FROM (WITH a AS MATERIALIZED (TABLE b) TABLE public.a) s JOIN a USING (id);
         CREATE VIEW later_sibling AS WITH x AS (TABLE c), c AS NOT MATERIALIZED (TABLE x) SELECT (TABLE public.c) FROM c, a;
         CREATE VIEW recursing AS WITH RECURSIVE a (n, m) AS (SELECT id, 1 FROM public.a UNION SELECT n, m FROM a)
             CYCLE n, m SET b USING c, c AS (TABLE b) SELECT n FROM a, public.c;
         CREATE FUNCTION a() RETURNS int RETURN 1;
         CREATE VIEW no_table AS WITH a AS (SELECT 1) SELECT NULL::a AS it FROM a() WITH ORDINALITY f, b WINDOW b AS ()",
    )
    .await;
    let query = "SELECT definition, pg_get_viewdef(viewname::regclass, true) FROM pg_views
        WHERE schemaname = 'public' ORDER BY viewname";
    assert_eq!(trio.read(query).await, trio.run(query).await);
}

#[tokio::test]
async fn a_view_that_is_slow_to_print_gives_way_to_a_migration() {
    let columns = Vec::from_iter((0..1500).map(|number| format!("measure_{number} real"))).join(", ");
    let joins =
        String::from_iter((0..16).map(|number| format!(" LEFT JOIN measures m{number} ON m{number}.id = o.id")));
    let trio = Trio::start(&format!("{ORDERS} CREATE TABLE measures (id int PRIMARY KEY, {columns})")).await;
    let mut arms = Vec::new();
    // A view is first printed in a batch, and alone if that takes too long.
    for timeout in ["SET LOCAL statement_timeout = '1s'", "SET LOCAL statement_timeout = '25s'"] {
        let is_printing = format!(
            "EXISTS (SELECT FROM pg_locks JOIN pg_stat_activity USING (pid)
             WHERE relation = 'orders'::regclass AND starts_with(query, $${timeout}$$))"
        );
        // The printing may end by itself before it is seen, or before the lock is asked for. So each try takes longer.
        wait_for("the printing to be cancelled", async || {
            arms.resize((2 * arms.len()).max(1), format!("SELECT o.id FROM orders o {joins}"));
            trio.run(&format!("CREATE OR REPLACE VIEW report AS {}", arms.join(" UNION ALL "))).await;
            in_fair_time(Duration::from_secs(20), trio.wait_on_source(&is_printing)).await?;
            trio.run("BEGIN; LOCK orders; COMMIT").await;
            let log = trio.postgres.log();
            let statement = |after: &str| after.split("STATEMENT:  ").nth(1).is_some_and(|it| it.starts_with(timeout));
            log.split("canceling statement due to user request").skip(1).any(statement).then_some(())
        })
        .await;
    }
    trio.run("CREATE OR REPLACE VIEW report AS SELECT id FROM orders; INSERT INTO orders VALUES (1)").await;
    trio.assert_returns("report").await;
}
