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
    let answers =
        Answers::to_each(&Trio::start(DOCUMENTS).await, &["SELECT count(*) FROM tags WHERE kind = 'post'"]).await;
    expect_failure("view-runs-its-lateral-for-rows-that-are-filtered-out", Shows::Saying("22023"), async {
        assert_right(&answers)
    })
    .await;
}
