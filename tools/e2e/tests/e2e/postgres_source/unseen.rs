//! What the source has and a replica lacks never passes for absent: columns, settings, constraints and sequences.

use super::locales::answer;
use super::promises::{PGOUTPUT, WAL};
use super::right_or_refused::{Answers, assert_right, assert_right_or_refused};
use super::{Trio, decoder_as};
use crate::harness::{Node, Postgres, assert_mentions, rows_or_refusal, sql, wait_for};

#[tokio::test]
async fn no_policy_takes_another_column_for_an_excluded_one() {
    let schema = "
        CREATE ROLE ann IN ROLE pg_read_all_data; CREATE TABLE users (id int PRIMARY KEY, ban text, note text);
        INSERT INTO users VALUES (1, 'spam', NULL); CREATE TABLE posts (id int PRIMARY KEY); INSERT INTO posts VALUES (1);
        CREATE FUNCTION filled(OUT u users) LANGUAGE plpgsql AS $$BEGIN SELECT 1, 'spam' INTO u; END$$;
        CREATE FUNCTION as_json(u users) RETURNS jsonb LANGUAGE sql AS 'SELECT to_jsonb(u)';
        CREATE FUNCTION may_read() RETURNS bool RETURN true;
        ALTER TABLE posts ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON posts USING (may_read())";
    let trio = Trio::start_with(schema, &["--exclude-columns", "users.ban"]).await;
    let under = async |body: &str| {
        let language = if body.contains("BEGIN") { "plpgsql" } else { "sql" };
        trio.run(&format!("CREATE OR REPLACE FUNCTION may_read() RETURNS bool LANGUAGE {language} AS $${body}$$"))
            .await;
        Answers { query: body.into(), ..Answers::to(&trio, &["SET ROLE ann", "TABLE posts"]).await }
    };
    let mut answers = vec![Answers::to(&trio, &["SELECT b FROM users u (a, b) WHERE a = 1"]).await];
    for body in [
        "DECLARE r record; BEGIN SELECT * INTO r FROM users WHERE id = 1; RETURN to_jsonb(r) ->> 'ban' IS NULL; END",
        "DECLARE i int; b text; BEGIN SELECT u.* INTO i, b FROM users u WHERE id = 1; RETURN b IS NULL; END",
        "DECLARE i int; b text; BEGIN SELECT (u).* INTO i, b FROM users u; RETURN b IS NULL; END",
        "DECLARE i int; b text; BEGIN EXECUTE 'TABLE users' INTO i, b; RETURN b IS NULL; END",
        "DECLARE r record; BEGIN FOR r IN SELECT * FROM users LOOP RETURN r::text !~ 'spam'; END LOOP; END",
        "DECLARE r users; BEGIN SELECT 1, 'spam' INTO r; RETURN r.note IS NOT NULL; END",
        "DECLARE r users%ROWTYPE; BEGIN SELECT 1, 'spam' INTO r; RETURN r.note IS NOT NULL; END",
        "SELECT note IS NOT NULL FROM filled()",
        "SELECT as_json(u) ->> 'ban' IS NULL FROM users u",
        "SELECT b IS NULL FROM users u (a, b) WHERE a = 1",
        "SELECT b IS NULL FROM (users JOIN (VALUES (1)) v (n) ON id = n) j (a, b)",
        "SELECT (SELECT b IS NULL FROM (SELECT * FROM users) q (a, b))",
        "WITH q (a, b) AS (SELECT * FROM users) SELECT b IS NULL FROM q",
    ] {
        answers.push(under(body).await);
    }
    assert_right_or_refused(&answers);
    assert_right(&[
        under("SELECT EXISTS (SELECT * FROM users WHERE note IS NULL)").await,
        under("DECLARE r record; BEGIN SELECT id, note INTO r FROM users; RETURN r.note IS NULL; END").await,
    ]);
}

#[tokio::test]
async fn a_setting_in_files_that_the_decoder_may_not_read_is_not_taken_for_unset() {
    let settings = ["wal_level=logical", "app.region=north", "app.own=servers", "pg_trgm.similarity_threshold=0.9"];
    let postgres = Postgres::start_with(&settings).await;
    let schema = "CREATE ROLE reader LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO reader;
        ALTER ROLE reader SET app.own = 'readers'; CREATE EXTENSION pg_trgm;
        CREATE FUNCTION setting(name text) RETURNS text RETURN current_setting('app.' || name, true);
        CREATE VIEW own AS SELECT current_setting('app.own', true);
        CREATE VIEW unset AS SELECT current_setting('app.unset', true) IS NULL";
    sql(&postgres.connect().await, schema).await;
    let mut decoder = decoder_as("reader", &postgres.address, &[]);
    decoder.restart().await;
    let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    let queries = [
        "SELECT current_setting('app.region', true)",
        "SELECT setting('region')",
        "TABLE own",
        "SELECT 'word' % 'words'",
    ];
    assert_right_or_refused(&Answers::to_each(&trio, &queries).await);
    assert_right(&[
        Answers::to(&trio, &["TABLE unset"]).await,
        Answers::to(&trio, &["SET app.region = south", queries[1]]).await,
        Answers::to(&trio, &["SET pg_trgm.similarity_threshold = 0.5", queries[3]]).await,
    ]);
}

#[tokio::test]
async fn altered_text_search_is_refused_from_its_commit() {
    for flags in [PGOUTPUT, WAL] {
        let trio = Trio::start_with("CREATE TABLE t (id int PRIMARY KEY)", &flags).await;
        for (change, configuration) in [
            ("CONFIGURATION english ALTER MAPPING FOR asciiword WITH simple", "english"),
            ("DICTIONARY simple (stopwords = english)", "simple"),
        ] {
            let query = format!("SELECT to_tsvector('{configuration}', 'the cats')");
            assert_right(&[Answers::to(&trio, &[&query]).await]);
            trio.run(&format!("ALTER TEXT SEARCH {change}")).await;
            assert_right_or_refused(&[Answers::to(&trio, &[&query]).await]);
        }
    }
}

#[tokio::test]
async fn a_domains_constraint_binds_functions_from_its_commit() {
    let schema = "CREATE DOMAIN amount AS int; CREATE DOMAIN price AS amount;
        CREATE FUNCTION twice(n price) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2 * n; END';
        CREATE FUNCTION kept(n int) RETURNS amount LANGUAGE sql AS 'SELECT n'";
    for flags in [PGOUTPUT, WAL] {
        let trio = Trio::start_with(schema, &flags).await;
        let replica = trio.catch_up(&trio.replica).await;
        for change in ["DROP NOT NULL", "ADD CONSTRAINT c CHECK (VALUE > 0)", "SET NOT NULL", "DROP CONSTRAINT c"] {
            trio.run(&format!("ALTER DOMAIN amount {change}")).await;
            trio.catch_up(&trio.replica).await;
            // An older session of the source's would miss the NOT NULL.
            let source = trio.postgres.connect().await;
            for query in ["SELECT twice(-1)", "SELECT twice(NULL)", "SELECT kept(-1)"] {
                let outcome = async |client| answer(client, query).await.map_err(|error| error[..5].to_owned());
                assert_eq!(outcome(&replica).await, outcome(&source).await, "{query} after {change} with {flags:?}");
            }
        }
    }
}

#[tokio::test]
async fn a_new_sequence_exists_from_its_commit() {
    for flags in [PGOUTPUT, WAL] {
        let trio = Trio::start_with("CREATE TABLE t (id int PRIMARY KEY)", &flags).await;
        for number in 0..3 {
            trio.run(&format!("CREATE SEQUENCE tickets{number} START 7")).await;
            assert_eq!(trio.read(&format!("SELECT last_value FROM tickets{number}")).await, ["7"]);
            trio.run(&format!("ALTER SEQUENCE tickets{number} RENAME TO stubs{number}")).await;
            assert_eq!(trio.read(&format!("SELECT last_value FROM stubs{number}")).await, ["7"]);
        }
        assert_mentions(&answer(&trio.catch_up(&trio.replica).await, "TABLE tickets0").await.unwrap_err(), &["42P01"]);
    }
}

#[tokio::test]
async fn the_threshold_of_similarity_is_taken_from_the_servers_file() {
    let trio = Trio::start("CREATE EXTENSION pg_trgm").await;
    let (query, show) = ("SELECT 'word' % 'words'", "SHOW pg_trgm.similarity_threshold");
    assert_right(&[Answers::to(&trio, &[query]).await]);
    let source = trio.postgres.connect().await;
    for statement in [query, "ALTER SYSTEM SET pg_trgm.similarity_threshold = 0.9", "SELECT pg_reload_conf()"] {
        sql(&source, statement).await;
    }
    let is_taken = async || rows_or_refusal(&trio.replica.connect().await, show).await == Ok(vec!["0.9".to_owned()]);
    wait_for("the new threshold", async || is_taken().await.then_some(())).await;
    assert_right(&[
        Answers::to(&trio, &[query]).await,
        Answers::to(&trio, &["SET pg_trgm.similarity_threshold = 0.1", "RESET pg_trgm.similarity_threshold", query])
            .await,
    ]);
}
