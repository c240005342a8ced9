//! Aggregates, grants and settings at their edges, where a replica and its source disagree. Each test is of an open bug.

use super::Trio;
use super::right_or_refused::{Answers, ask, assert_right_or_refused};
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
    let answers = Answers::to_each(&Trio::start(WAGES).await, &["SHOW wal_level"]).await;
    let agreement = async { assert_right_or_refused(&answers) };
    expect_failure("sources-setting-is-called-unknown", Shows::Saying("42704"), agreement).await;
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
