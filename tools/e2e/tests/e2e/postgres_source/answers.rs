//! Queries that need what only a source can define, and so are not in the scripts of `tests/sql`.

use tokio_postgres::Client;

use super::Trio;
use crate::harness::sql;

async fn assert_same_answers(schema: &str, queries: &[&str]) -> Trio {
    let trio = Trio::start(schema).await;
    let replica = trio.catch_up(&trio.replica).await;
    for query in queries {
        assert_eq!(sql(&replica, query).await, trio.run(query).await, "{query}");
    }
    trio
}

#[tokio::test]
async fn a_barrier_view_of_sorted_distinct_rows_is_answered() {
    let schema =
        "CREATE TABLE t (id int PRIMARY KEY, region int); INSERT INTO t SELECT g, g % 3 FROM generate_series(1, 10) g;
        CREATE VIEW regions WITH (security_barrier) AS SELECT DISTINCT region FROM t ORDER BY region";
    assert_same_answers(schema, &["SELECT * FROM regions"]).await;
}

#[tokio::test]
async fn a_generated_part_of_a_date_is_the_same_in_every_zone() {
    let schema =
        "CREATE TABLE days (day date PRIMARY KEY, seconds bigint GENERATED ALWAYS AS (date_part('epoch', day)) STORED);
        INSERT INTO days VALUES ('2024-03-10')";
    assert_same_answers(schema, &["SET TIME ZONE 'Europe/Berlin'; SELECT seconds FROM days"]).await;
}

#[tokio::test]
async fn citext_is_compared_in_the_type_that_the_source_chooses() {
    let schema = "CREATE EXTENSION citext; CREATE TABLE users (id int PRIMARY KEY, email citext, name text);
        INSERT INTO users VALUES (1, 'Ann@X.com', 'zed'), (2, 'bob@x.com', 'amy'), (3, '%@spam.com', 'kim')";
    let queries = [
        "email = ANY (ARRAY['ann@x.com', 'bob@x.com'])",
        "NOT email = ANY (ARRAY['ann@x.com'])",
        "email = ANY (ARRAY['ann@x.com'::citext, 'BOB@x.com'])",
        "email IN ('ann@x.com', 'BOB@x.com')",
        "'ann@x.com' = ANY (ARRAY[email, name])",
        "'ann@x.com' = ANY (ARRAY[email, 'x'])",
        "'Eve@SPAM.com' LIKE email",
        "'Eve@SPAM.com' LIKE email ESCAPE '!'",
        "'Eve@SPAM.com'::text LIKE email",
        "'ANN@x.com' NOT LIKE email",
    ]
    .map(|condition| format!("SELECT id FROM users WHERE {condition} ORDER BY id"));
    let trio = assert_same_answers(schema, &queries.each_ref().map(String::as_str)).await;

    let (source, replica) = (trio.postgres.connect().await, trio.catch_up(&trio.replica).await);
    for (condition, value) in [("email = ANY (ARRAY[$1, 'x'])", "ann@x.com"), ("$1 LIKE email", "Eve@SPAM.com")] {
        let query = format!("SELECT count(*) FROM users WHERE {condition}");
        let count = async |client: &Client| client.query_one(&query, &[&value]).await.unwrap().get::<_, i64>(0);
        assert_eq!(count(&replica).await, count(&source).await, "{query}");
    }
}
