//! A condition on a table keeps a function in FROM from the rows that it drops.

use super::super::Trio;
use super::super::right_or_refused::{Answers, assert_right};
use super::assert_all_right;
use crate::harness::{Shows, expect_failure};

const DOCUMENTS: &str = r#"
    CREATE TABLE posts (id int PRIMARY KEY, kind text, doc jsonb);
    INSERT INTO posts SELECT i, 'post', '{"tags": ["sql", "rust"]}' FROM generate_series(1, 6000) i;
    UPDATE posts SET kind = 'draft', doc = '{"tags": null}' WHERE id % 100 = 0;
    CREATE VIEW tags AS SELECT id, kind, tag FROM posts JOIN jsonb_array_elements_text(doc -> 'tags') tag ON tag <> ''"#;

#[tokio::test]
async fn a_guard_may_come_after_a_condition_on_the_elements() {
    let query = "SELECT count(*) FROM posts, jsonb_array_elements_text(doc -> 'tags') tag
                 WHERE tag = 'sql' AND jsonb_typeof(doc -> 'tags') = 'array'";
    assert_all_right(DOCUMENTS, &[query]).await;
}

#[tokio::test]
async fn a_guard_may_stand_outside_a_view() {
    let queries = [
        "SELECT count(*) FROM tags WHERE kind = 'post'",
        "SELECT id, tag, lag(tag) OVER (ORDER BY tag) FROM tags WHERE id = 7 ORDER BY tag",
        "SELECT count(*) FROM (SELECT * FROM tags WHERE tag = 'sql') t JOIN posts USING (id) WHERE t.kind = 'post'",
    ];
    assert_all_right(DOCUMENTS, &queries).await;
}

#[tokio::test]
async fn one_readers_condition_does_not_narrow_a_with_query_for_another() {
    let with = "WITH w AS NOT MATERIALIZED (SELECT p.id AS g, v FROM (SELECT id FROM posts WHERE id < 6) p,
        LATERAL (SELECT id + 1 AS v FROM posts WHERE id % 7 = p.id ORDER BY id DESC LIMIT 1) last)";
    let queries = [
        &*format!("{with} SELECT * FROM w WHERE g = 1 UNION ALL SELECT * FROM w WHERE g = 2 ORDER BY 1"),
        &format!("{with} SELECT (SELECT sum(v) FROM w WHERE g = 1), (SELECT bit_xor(v) FROM w)"),
        &format!("{with} SELECT bit_xor(b.v) FROM w a JOIN w b ON a.g = b.g + 1 WHERE a.g = 2"),
    ];
    assert_all_right(DOCUMENTS, &queries).await;
}

#[tokio::test]
async fn a_guard_in_where_may_compare_with_a_subquery() {
    let guarded = "p.id > (SELECT min(id) FROM posts) AND 10 / (p.id - 1) > 1";
    let queries = [
        &*format!("SELECT bit_or(id) FROM posts p WHERE {guarded}"),
        &format!("SELECT bit_or(q.id) FROM posts p, posts q WHERE q.id = p.id + 1 AND {guarded}"),
        &format!("SELECT bit_or(q.id) FROM posts p JOIN posts q ON q.id = p.id + 1 AND {guarded}"),
    ];
    assert_all_right(DOCUMENTS, &queries).await;
}

#[tokio::test]
async fn so_may_one_in_a_function() {
    let function = "CREATE FUNCTION guarded() RETURNS int LANGUAGE plpgsql STABLE AS
        'BEGIN RETURN (SELECT bit_or(id) FROM posts WHERE id > (SELECT 1) AND 10 / (id - 1) > 1); END'";
    let answers =
        Answers::to_each(&Trio::start(&format!("{DOCUMENTS}; {function}")).await, &["SELECT guarded()"]).await;
    expect_failure("guard-with-a-subquery-is-asked-last", Shows::Saying("22012"), async { assert_right(&answers) })
        .await;
}
