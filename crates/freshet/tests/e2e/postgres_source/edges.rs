//! Aggregates, grants, names and settings at their edges, where a replica and its source disagree. Each test is of an open bug.

use super::Trio;
use super::right_or_refused::{Answers, ask, assert_right, assert_right_or_refused};
use crate::harness::{Node, Shows, expect_failure, sql, wait_for};

const WAGES: &str = "CREATE TABLE wages (id int PRIMARY KEY, amount int); INSERT INTO wages VALUES (1, 10), (2, 20);
    CREATE ROLE clerk LOGIN; GRANT SELECT (id) ON wages TO clerk;
    CREATE SCHEMA closed; CREATE TABLE closed.notes (id int PRIMARY KEY);";

/// Asks both servers as the clerk, and returns the comparison of their rows or of their errors' codes.
async fn agreement_for_the_clerk(trio: &Trio, query: &str) -> impl Future<Output = ()> + use<> {
    trio.catch_up(&trio.replica).await;
    let answer = async |address: &str| {
        let url = format!("postgres://clerk@{address}/postgres");
        wait_for(query, async || ask(&url, &[query]).await).await.map_err(|error| error[..5].to_owned())
    };
    let (source, replica) = (answer(&trio.postgres.address).await, answer(&trio.replica.sql_address).await);
    async move { assert!(replica == source || replica == Err("0A000".into()), "{replica:?}, and not {source:?}") }
}

#[tokio::test]
async fn a_denied_name_is_refused_even_where_it_is_not_read() {
    let trio = Trio::start(WAGES).await;
    for query in [
        "SELECT id FROM wages WINDOW unused AS (ORDER BY amount)",
        "SELECT has_table_privilege('closed.notes', 'SELECT')",
    ] {
        let (agreement, shows) = (agreement_for_the_clerk(&trio, query).await, Shows::Saying(r#"not Err("42501")"#));
        expect_failure("denied-name-passes-where-it-is-not-read", shows, agreement).await;
    }
}

#[tokio::test]
async fn a_subquery_that_the_sources_plan_drops_needs_no_grant() {
    let trio = Trio::start(WAGES).await;
    let agreement =
        agreement_for_the_clerk(&trio, "SELECT id FROM wages WHERE false AND EXISTS (SELECT amount FROM wages)").await;
    expect_failure("dropped-subquery-needs-a-grant", Shows::Saying(r#"Err("42501"), and not Ok"#), agreement).await;
}

#[tokio::test]
async fn a_moving_frame_uses_an_aggregates_moving_form() {
    let aggregate = "CREATE AGGREGATE total(int) (
        sfunc = plus, stype = int, initcond = 0, msfunc = plus, minvfunc = minus, mstype = int, minitcond = 1)";
    let steps = "CREATE FUNCTION plus(a int, b int) RETURNS int STRICT RETURN a + b;
        CREATE FUNCTION minus(a int, b int) RETURNS int STRICT RETURN a - b;";
    let trio = Trio::start(&format!("{WAGES} {steps} {aggregate}")).await;
    let answers =
        Answers::to_each(&trio, &["SELECT total(amount) OVER (ORDER BY id ROWS 1 PRECEDING) FROM wages"]).await;
    let shows = Shows::Saying(r#"and not ["11", "31"]"#);
    expect_failure("moving-aggregate-uses-its-plain-form", shows, async { assert_right_or_refused(&answers) }).await;
}

#[tokio::test]
async fn a_setting_that_only_the_source_has_is_not_called_unknown() {
    let trio = Trio::start(WAGES).await;
    let queries = ["SHOW wal_level", "SELECT current_setting('WAL_level')", "SELECT current_setting('colour', true)"];
    assert_right_or_refused(&Answers::to_each(&trio, &queries).await);
    let reader = trio.replica.connect().await;
    let code = async |text: &str| reader.simple_query(text).await.err().map(|it| it.code().unwrap().code().to_owned());
    for name in trio.run("SELECT name FROM pg_settings WHERE name !~ '[.]'").await {
        assert_ne!(code(&format!("SHOW {name}")).await.as_deref(), Some("42704"), "{name}");
    }
    assert_eq!(code("SET log_statement = none").await.unwrap(), "0A000");
    assert_eq!(code("SHOW colour").await.unwrap(), "42704");
}

#[tokio::test]
async fn the_mode_of_one_large_group_spills() {
    let trio = Trio::start(WAGES).await;
    let small = Node::replica(&[&trio.decoder], &["--query-memory", "32MB"]).await;
    let query = "SELECT mode() WITHIN GROUP (ORDER BY repeat(md5(g::text), 8)) FROM generate_series(1, 300000) g";
    let (wanted, reader) = (trio.run(query).await, small.connect().await);
    let agreement = async { assert_eq!(sql(&reader, query).await, wanted) };
    expect_failure("aggregate-of-one-large-group-does-not-spill", Shows::Saying("53200"), agreement).await;
}

#[tokio::test]
async fn a_views_unread_column_needs_no_right_to_its_stable_function() {
    let view = "CREATE FUNCTION taxed(n int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN n * 2; END';
        REVOKE EXECUTE ON FUNCTION taxed FROM PUBLIC;
        CREATE VIEW costs AS SELECT id, taxed(amount) FROM wages; GRANT SELECT ON costs TO clerk";
    let trio = Trio::start(&format!("{WAGES} {view}")).await;
    let agreement = agreement_for_the_clerk(&trio, "SELECT id FROM costs ORDER BY 1").await;
    let shows = Shows::Saying(r#"Err("42501"), and not Ok"#);
    expect_failure("unread-column-with-a-revoked-function-closes-its-view", shows, agreement).await;
}

#[tokio::test]
async fn tools_can_describe_a_function_in_any_schema() {
    let trio = Trio::start(&format!("{WAGES} CREATE FUNCTION closed.total(n int) RETURNS int RETURN n")).await;
    let answers = Answers::to_each(&trio, &["SELECT 'closed.total'::regproc::oid"]).await;
    let agreement = async { assert_right(&answers) };
    expect_failure("psql-cannot-show-a-function-outside-the-path", Shows::Saying("0A000"), agreement).await;

    let query =
        "SELECT parameter_name, parameter_default FROM information_schema.parameters WHERE specific_schema = 'closed'";
    let answers = Answers::to_each(&trio, &[query]).await;
    let agreement = async { assert_right(&answers) };
    expect_failure("information-schema-parameters-is-refused", Shows::Saying("0A000"), agreement).await;
}

#[tokio::test]
async fn a_prepared_statement_outlasts_the_name_of_its_label() {
    let trio = Trio::start(
        "CREATE TYPE stage AS ENUM ('payed'); CREATE TABLE bills (id int PRIMARY KEY, stage stage);
        INSERT INTO bills VALUES (1, 'payed')",
    )
    .await;
    let reader = trio.catch_up(&trio.replica).await;
    let statement = reader.prepare("SELECT id FROM bills WHERE stage = 'payed'").await.unwrap();
    reader.query_one(&statement, &[]).await.unwrap();
    trio.run("ALTER TYPE stage RENAME VALUE 'payed' TO 'paid'").await;
    trio.assert_same("bills").await;
    let again = async { assert_eq!(reader.query_one(&statement, &[]).await.unwrap().get::<_, i32>(0), 1) };
    expect_failure("prepared-statement-fails-once-its-label-is-renamed", Shows::Saying("22P02"), again).await;
}

#[tokio::test]
async fn a_statement_that_turns_quoting_on_follows_that_or_is_refused() {
    let query =
        "SELECT set_config('quote_all_identifiers', 'on', true), quote_ident('n' || id) FROM wages WHERE id = 1";
    let answers = Answers::to_each(&Trio::start(WAGES).await, &[query]).await;
    let agreement = async { assert_right_or_refused(&answers) };
    expect_failure("set-config-misses-quote-all-identifiers", Shows::Saying(r#"Ok(["on|n1"])"#), agreement).await;
}

#[tokio::test]
async fn a_revoked_function_does_not_run_behind_the_standards_syntax() {
    let trio = Trio::start(&format!("{WAGES} REVOKE EXECUTE ON FUNCTION rtrim(text) FROM PUBLIC")).await;
    let agreement = agreement_for_the_clerk(&trio, "SELECT trim(TRAILING FROM id::text) FROM wages").await;
    let shows = Shows::Saying(r#"]), and not Err("42501")"#);
    expect_failure("revoked-function-runs-behind-trim-and-similar-to", shows, agreement).await;
}

#[tokio::test]
async fn a_subquery_can_select_an_outer_tables_star() {
    let query = "SELECT s.* FROM wages, LATERAL (SELECT wages.*) s ORDER BY 1";
    let answers = Answers::to_each(&Trio::start(WAGES).await, &[query]).await;
    let agreement = async { assert_right_or_refused(&answers) };
    expect_failure("outer-tables-star-is-called-missing", Shows::Saying("42P01"), agreement).await;
}
