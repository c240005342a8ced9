//! A condition on a table keeps a function in FROM from the rows that it drops.

use super::assert_all_right;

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
