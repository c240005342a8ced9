//! Aggregates, grants, names and settings at their edges, where a replica and its source disagree. Each test is of an open bug.

use super::Trio;
use super::right_or_refused::{Answers, ask, assert_right, assert_right_or_refused, until_right_or_refused};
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
async fn a_subquery_that_the_sources_plan_drops_needs_no_grant() {
    let trio = Trio::start(WAGES).await;
    let agreement =
        agreement_for_the_clerk(&trio, "SELECT id FROM wages WHERE false AND EXISTS (SELECT amount FROM wages)").await;
    expect_failure("dropped-subquery-needs-a-grant", Shows::Saying(r#"Err("42501"), and not Ok"#), agreement).await;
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
async fn tools_can_describe_a_function_in_any_schema() {
    let trio = Trio::start(&format!("{WAGES} CREATE FUNCTION closed.total(n int) RETURNS int RETURN n")).await;
    let queries = [
        "SELECT 'closed.total'::regproc::oid",
        "SELECT 'closed.total'::regproc, to_regproc('closed.total'), to_regproc('total'), to_regproc('closed.absent')",
        "SELECT pg_get_functiondef('closed.total'::regproc::oid)",
    ];
    assert_right(&Answers::to_each(&trio, &queries).await);
    trio.run(
        "CREATE FUNCTION public.twice() RETURNS int RETURN 1; CREATE FUNCTION public.twice(int) RETURNS int RETURN 2",
    )
    .await;
    until_right_or_refused(&trio, "SELECT count(*) FROM pg_proc WHERE proname = 'twice'").await;
    assert_right_or_refused(&Answers::to_each(&trio, &["SELECT to_regproc('public.twice')"]).await);
}

#[tokio::test]
async fn the_information_schema_lists_element_types_and_options() {
    let trio = Trio::start("CREATE TABLE lists (id int PRIMARY KEY, tags text[])").await;
    let queries = [
        "SELECT object_name, data_type FROM information_schema.element_types WHERE object_schema = 'public'",
        "SELECT * FROM information_schema.column_options",
        "SELECT * FROM information_schema.foreign_server_options",
    ];
    let answers = Answers::to_each(&trio, &queries).await;
    assert_right_or_refused(&answers);
    let agreement = async { assert_right(&answers) };
    expect_failure("information-schema-options-are-refused", Shows::Saying("0A000"), agreement).await;
}

#[tokio::test]
async fn the_information_schema_lists_parameters() {
    let functions = "CREATE FUNCTION closed.total(n int) RETURNS int RETURN n;
        CREATE FUNCTION closed.note(a int[], OUT b text, c text DEFAULT 'it''s', date DEFAULT now()) RETURN c";
    let trio = Trio::start(&format!("{WAGES} {functions}")).await;
    let all =
        "FROM information_schema.parameters WHERE specific_schema = 'closed' ORDER BY specific_name, ordinal_position";
    for columns in ["parameter_name, parameter_default", "*"] {
        assert_right(&Answers::to_each(&trio, &[&format!("SELECT {columns} {all}")]).await);
    }
}

#[tokio::test]
async fn a_prepared_statement_outlasts_the_name_of_its_label() {
    let trio = Trio::start(
        "CREATE TYPE stage AS ENUM ('payed'); CREATE TABLE bills (id int PRIMARY KEY, stage stage);
        INSERT INTO bills VALUES (1, 'payed')",
    )
    .await;
    let reader = trio.catch_up(&trio.replica).await;
    let (mut prepared, queries) = (
        Vec::new(),
        [
            "SELECT id FROM bills WHERE stage = 'payed'",
            "SELECT id, stage FROM bills WHERE id = 1 AND stage = 'payed'",
            "SELECT max(id), max(stage) FROM bills WHERE stage IN ('payed') GROUP BY ROLLUP (id) LIMIT 1",
        ],
    );
    for query in queries {
        prepared.push(reader.prepare(query).await.unwrap());
        reader.query_one(prepared.last().unwrap(), &[]).await.unwrap();
    }
    trio.run("ALTER TYPE stage RENAME VALUE 'payed' TO 'paid'").await;
    trio.assert_same("bills").await;
    for (statement, query) in prepared.iter().zip(queries).cycle().take(6) {
        assert_eq!(reader.query_one(statement, &[]).await.expect(query).get::<_, i32>(0), 1);
        for afresh in [reader.query(query, &[]).await.map(drop), reader.batch_execute(query).await] {
            assert_eq!(afresh.expect_err(query).code().unwrap().code(), "22P02");
        }
    }
}
