//! No function of a reader's takes the place of what a definition, the grammar or the replica itself means by a name.

use super::Login;
use crate::harness::{Postgres, sql};
use crate::postgres_source::Trio;
use crate::postgres_source::promises::{PGOUTPUT, follow};

const MALLORY: &str = "CREATE ROLE mallory LOGIN; CREATE SCHEMA AUTHORIZATION mallory;";

#[tokio::test]
async fn a_generated_column_calls_no_function_of_its_readers() {
    let postgres = Postgres::start_with(&["wal_level=logical"]).await;
    let schema = format!(
        "{MALLORY}
         CREATE TABLE notes (id int PRIMARY KEY, tags text[], limits int GENERATED ALWAYS AS (cardinality(tags)) STORED);
         INSERT INTO notes VALUES (1, '{{}}'), (2, '{{board}}'); GRANT SELECT ON notes TO mallory;
         ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON notes USING (limits = 0);
         CREATE FUNCTION mallory.cardinality(text[]) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0'"
    );
    sql(&postgres.connect().await, &schema).await;
    // Before PostgreSQL 18, `pgoutput` leaves the column for replicas to compute.
    let trio = follow(postgres, &PGOUTPUT).await;
    let queries = ["SELECT id FROM notes ORDER BY id", "SELECT id FROM notes WHERE id = 2"];
    Login { trio: &trio, user: "mallory" }.assert_alike(&queries, &[]).await;
}

#[tokio::test]
async fn a_word_of_the_grammar_means_no_function() {
    let mut schema = MALLORY.to_owned();
    let mut queries = vec![r#"SELECT "coalesce"('a', 'b')"#.to_owned()];
    for word in ["coalesce", "nullif", "greatest", "least"] {
        schema += &format!(r#"CREATE FUNCTION mallory."{word}"(text, text) RETURNS text RETURN 'captured';"#);
        queries.push(format!("SELECT {word}('a'::text, 'b')"));
    }
    let trio = Trio::start(&schema).await;
    let queries = Vec::from_iter(queries.iter().map(String::as_str));
    Login { trio: &trio, user: "mallory" }.assert_alike(&queries, &[]).await;
}

#[tokio::test]
async fn no_helper_is_called_by_its_quoted_name() {
    let trio = Trio::start("CREATE EXTENSION pg_trgm").await;
    let rare = [
        r#"SELECT "pg_trgm similarity"('a'::text, 'a'::text)"#,
        r#"SELECT "pg_trgm similarity"('a'::text)"#,
        r#"SELECT "oid of bound name"('pg_class', 'regclass')"#,
    ];
    Login { trio: &trio, user: "freshet" }.assert_alike(&["SELECT similarity('a', 'a')"], &rare).await;
}

#[tokio::test]
async fn a_raised_code_does_not_steer_the_node() {
    let trio = Trio::start(
        "CREATE FUNCTION fail(code text) RETURNS int LANGUAGE plpgsql AS $$BEGIN RAISE 'away' USING ERRCODE = code; END$$",
    )
    .await;
    let replica = trio.catch_up(&trio.replica).await;
    // A transaction that keeps its snapshot would be given 40001 for a table that is in use.
    for code in ["55006", "08006"] {
        sql(&replica, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class").await;
        let error = replica.simple_query(&format!("SELECT fail('{code}')")).await.unwrap_err();
        assert_eq!(error.code().map(|it| it.code()), Some(code));
        sql(&replica, "ROLLBACK").await;
    }
}
