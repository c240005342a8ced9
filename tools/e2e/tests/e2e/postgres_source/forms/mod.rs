//! A query means the same however it is spelt, wrapped or run.

mod constants;
mod differences;
mod guards;
mod keys;
mod orders;
mod parameters;
mod rare_syntax;
mod scopes;

use super::Trio;
use super::right_or_refused::{Answers, assert_right};

const POSTS: &str = "
    CREATE TABLE tags (id int PRIMARY KEY, name text);
    INSERT INTO tags VALUES (1, 'sql'), (2, 'rust');
    CREATE TABLE posts (id int PRIMARY KEY, parent int, tag_ids int[]);
    INSERT INTO posts SELECT i, i - 1, CASE i % 2 WHEN 0 THEN '{1,2}' ELSE '{}' END::int[] FROM generate_series(1, 6000) i";

async fn assert_all_right(schema: &str, queries: &[&str]) {
    assert_right(&Answers::to_each(&Trio::start(schema).await, queries).await);
}
