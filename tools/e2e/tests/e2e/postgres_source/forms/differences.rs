//! Rare statements on which a replica and its source could disagree.

use super::super::Trio;
use super::super::right_or_refused::{Answers, ask, assert_right_or_refused};
use crate::harness::{Shows, expect_failure, wait_for};

const SPANS: &str = "CREATE TABLE spans (id int PRIMARY KEY, span interval);
    INSERT INTO spans VALUES (1, '1 day'), (2, '24 hours')";

/// Asks both servers, and returns the comparison of their answers.
async fn agreement_on(queries: &[&str]) -> impl Future<Output = ()> + use<> {
    let answers = Answers::to_each(&Trio::start(SPANS).await, queries).await;
    async move { assert_right_or_refused(&answers) }
}

#[tokio::test]
async fn a_dozen_correlated_steps_are_within_the_limit_of_tables() {
    let step = |rows, _| format!("SELECT (SELECT max(id) FROM spans WHERE id <= s.n) AS n FROM ({rows}) s");
    let chain = (0..12).fold("SELECT o.id AS n".to_owned(), step);
    let query = format!("SELECT (SELECT n FROM ({chain}) z) FROM spans o GROUP BY ROLLUP (o.id) ORDER BY 1");
    let agreement = agreement_on(&[&query]).await;
    expect_failure("chain-of-subqueries-from-an-outer-row-is-too-complex", Shows::Saying("54001"), agreement).await;
}

#[tokio::test]
async fn what_the_source_rejects_is_not_answered() {
    let (trio, mut answered) = (Trio::start(SPANS).await, Vec::new());
    trio.catch_up(&trio.replica).await;
    for query in [
        "SELECT 1 < 2 < true",
        "SELECT CASE WHEN true THEN generate_series(1, 2) END",
        "SELECT id FROM spans WHERE id = 1 = true",
        "SELECT coalesce(1 + generate_series(1, 2), 0)",
        "(SELECT id FROM spans LIMIT 2) LIMIT 1",
        "(SELECT id FROM spans OFFSET 1) OFFSET 1",
        "WITH a AS (SELECT 1) (WITH b AS (SELECT 2) SELECT * FROM b)",
        "SELECT id FROM spans AS 'name'",
        "SELECT percentile_cont(0.5 ORDER BY id) WITHIN GROUP (ORDER BY id) FROM spans",
        "SELECT rank(sum(id)) WITHIN GROUP (ORDER BY id) FROM spans",
        "SELECT ('[1, 2]'::jsonb)[1.0]",
        "SELECT count(*) OVER w FROM spans WINDOW w AS (), w AS ()",
        "WITH RECURSIVE spans (id) AS (SELECT id FROM spans UNION SELECT 0) SELECT * FROM spans",
        "WITH RECURSIVE x (n) AS (SELECT 1 UNION SELECT n FROM spans LEFT JOIN x ON n = id) SELECT * FROM x",
        "WITH RECURSIVE x (n) AS (SELECT 1 UNION SELECT n FROM x RIGHT JOIN spans ON n = id) SELECT * FROM x",
        "SELECT 123abc",
        "SELECT 1L",
    ] {
        assert!(ask(&trio.postgres.url(), &[query]).await.unwrap().is_err());
        if wait_for(query, async || ask(&trio.replica.url(), &[query]).await).await.is_ok() {
            answered.push(query);
        }
    }
    assert!(answered.is_empty(), "a replica answers {answered:?}");
}
