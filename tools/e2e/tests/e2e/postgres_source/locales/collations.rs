//! Collations: of the database, of columns and of COLLATE clauses.

use std::process::Command;

use freshet_net::status::Role;

use super::Shop;
use crate::harness::{Node, Postgres, assert_mentions, connect, freshet, output_of, rows_or_refusal, sql, wait_for};

const WORDS: &str = include_str!("words.sql");
const QUERIES: &str = include_str!("collated-queries.sql");
const LOGICAL: &[&str] = &["wal_level=logical"];
const ENGLISH: &str = "LOCALE 'en_US.UTF-8'";

async fn assert_answers_as_the_source(postgres: Postgres, options: &str) -> Shop {
    let shop = Shop::start(postgres, options, WORDS, &[]).await;
    shop.sessions().await.assert_same(QUERIES).await;
    assert_eq!(shop.replica.status().await.collations, [""; 0]);
    shop
}

#[tokio::test]
async fn a_database_in_the_c_librarys_english_needs_no_flag() {
    let shop = assert_answers_as_the_source(Postgres::start_with(LOGICAL).await, ENGLISH).await;
    let sessions = shop.sessions().await;
    for query in ["email LIKE 'a%'", "strpos(email, 'a') > 0", "nullif(email, 'a') IS NULL", "email ~ 'a'"] {
        let refusal = sessions.assert_refused(&format!("SELECT count(*) FROM words WHERE {query}")).await;
        assert_mentions(&refusal, &["nondeterministic", "any_case"]);
    }

    // A session that is there already learns of a new collation, and of a column that takes it.
    let alter = "CREATE COLLATION backwards (provider = icu, locale = 'fr-CA-u-kf-upper');
                 ALTER TABLE words ALTER v TYPE varchar(20) COLLATE backwards; INSERT INTO words (w) VALUES ('last')";
    sql(&sessions.source, alter).await;
    let query = "SELECT v FROM words WHERE EXISTS (SELECT FROM words WHERE w = 'last') ORDER BY v";
    let is_answered = async || super::answer(&sessions.replica, query).await.ok().filter(|rows| !rows.is_empty());
    assert_eq!(wait_for("the new collation", is_answered).await, super::answer(&sessions.source, query).await.unwrap());
}

#[tokio::test]
async fn a_database_in_icus_english() {
    let options = "LOCALE 'C' LOCALE_PROVIDER icu ICU_LOCALE 'en-US'";
    assert_answers_as_the_source(Postgres::start_at_least(15, LOGICAL).await, options).await;
}

#[tokio::test]
async fn a_database_that_sorts_by_bytes_and_knows_case() {
    assert_answers_as_the_source(Postgres::start_with(LOGICAL).await, "LC_COLLATE 'C' LC_CTYPE 'en_US.UTF-8'").await;
}

#[tokio::test]
async fn a_database_in_postgresqls_own_unicode_locales() {
    let options = "LOCALE 'C' LOCALE_PROVIDER builtin BUILTIN_LOCALE 'C.UTF-8'";
    let shop = Shop::start(Postgres::start_at_least(18, LOGICAL).await, options, WORDS, &[]).await;
    let queries = r#"
        SELECT upper(w), lower(w), upper(w COLLATE pg_unicode_fast), lower(w COLLATE pg_unicode_fast) FROM words ORDER BY w
        SELECT count(*) FROM words WHERE w ILIKE 'É%' AND w > 'B'
        SELECT w ~ '^\w+$', w ~ '[[:upper:]]', w COLLATE pg_unicode_fast ~ '\d' FROM words WHERE octet_length(w) = length(w) ORDER BY w"#;
    let sessions = shop.sessions().await;
    sessions.assert_same(queries).await;
    sessions.assert_refused("SELECT w ~ '[[:punct:]]' FROM words").await;
}

#[tokio::test]
async fn without_the_sources_locale_order_is_refused_until_the_operator_names_a_stand_in() {
    let mut shop = Shop::start(Postgres::start_with(LOGICAL).await, ENGLISH, WORDS, &[]).await;
    let nowhere = ("LOCPATH", "/nonexistent");
    shop.replica.variables.push((nowhere.0, nowhere.1.into()));
    shop.replica.restart().await;
    let (sessions, advice) = (shop.sessions().await, ["en_US.UTF-8 is not installed", "localedef -i en_US"]);
    for query in [
        "SELECT w FROM words ORDER BY w",
        "SELECT w FROM words WHERE w > 'a' LIMIT 1",
        "SELECT max(w) FROM words",
        "SELECT min(c) FROM words",
        "SELECT rank() OVER (ORDER BY v) FROM words",
        "SELECT 'a' < 'B'",
    ] {
        assert_mentions(&sessions.assert_refused(query).await, &advice);
    }
    let unaffected = r#"
        SELECT w, upper(w) FROM words WHERE w = 'Émile'
        SELECT count(DISTINCT v), count(*) FILTER (WHERE w LIKE 'a%') FROM words
        SELECT w FROM words ORDER BY w COLLATE "C"
        SELECT relname FROM pg_class WHERE relname ~ '^words' ORDER BY 1"#;
    sessions.assert_same(unaffected).await;
    assert_mentions(
        &output_of(Command::new("psql").args(["-X", "-c", r"\d+ words", &shop.replica.url()])),
        &["sv-x-icu"],
    );
    assert_mentions(&shop.replica.status().await.collations.concat(), &advice);
    assert_mentions(
        &output_of(freshet().args(["source", "check", "--running", "--source", &shop.url()]).env(nowhere.0, nowhere.1)),
        &advice,
    );

    shop.decoder.flags.push("--collation-stand-in=default=C".into());
    shop.decoder.restart().await;
    let stands_in = "\"C\" stands in";
    shop.replica.wait_until("has the stand-in", |status| status.collations.concat().contains(stands_in)).await;
    assert_eq!(sql(&shop.replica.connect().await, "SELECT 'a' < 'B'").await, ["f"]);
    assert_mentions(&output_of(freshet().args(["status", &shop.replica.http_address])), &[stands_in]);
}

#[tokio::test]
async fn a_session_that_only_chains_its_transactions_learns_of_a_new_collation() {
    let shop = Shop::start(Postgres::start_with(LOGICAL).await, "", "SELECT", &[]).await;
    let sessions = shop.sessions().await;
    sql(&sessions.replica, "BEGIN").await;
    let schema = r#"CREATE COLLATION bytes FROM "C"; CREATE TABLE words (word text COLLATE bytes PRIMARY KEY);
        INSERT INTO words VALUES ('a'), ('B')"#;
    sql(&sessions.source, schema).await;
    let least = wait_for("the collation", async || {
        sql(&sessions.replica, "ROLLBACK AND CHAIN").await;
        rows_or_refusal(&sessions.replica, "SELECT min(word COLLATE bytes) FROM words").await.ok()
    });
    assert_eq!(least.await, ["B"]);
}

#[tokio::test]
async fn functions_in_from_keep_a_columns_collation_and_a_char_does_not() {
    let schema = r#"CREATE TABLE words (id int PRIMARY KEY, word text COLLATE "C", plain text); INSERT INTO words VALUES (1, 'a', 'a'), (2, 'B', 'B')"#;
    let shop = Shop::start(Postgres::start_at_least(17, LOGICAL).await, ENGLISH, schema, &[]).await;
    let queries = r#"SELECT min(m[1]) FROM words, regexp_matches(word, '.') AS m
        SELECT min(m[1]) FROM (SELECT regexp_matches(word, '.') AS m FROM words) AS matches
        SELECT min(r) FROM words, reverse(word) AS r
        SELECT min(r) FROM words, reverse(plain) AS r
        SELECT min(word::"char"::text), min((word::"char")::text || '') FROM words
        SELECT id FROM words ORDER BY plain::"char"
        SELECT quote_ident('json'), format('%I', 'system_user')
        SELECT word FROM pg_get_keywords() WHERE (quote_ident(word) = word) <> (catcode = 'U')"#;
    shop.sessions().await.assert_same(queries).await;
}

#[tokio::test]
async fn text_that_is_cast_to_a_name_keeps_the_databases_collation() {
    let schema = "CREATE TABLE words (id int PRIMARY KEY, word text); INSERT INTO words VALUES (1, 'a'), (2, 'B')";
    let shop = Shop::start(Postgres::start_at_least(17, LOGICAL).await, ENGLISH, schema, &[]).await;
    let queries = "SELECT min(word::name::text) FROM words
        SELECT id FROM words ORDER BY word::name
        SELECT min(word || id::name::text), min(word::information_schema.sql_identifier::text) FROM words
        SELECT word::name < 'B', word::name < 'B'::text, word::name::text < 'B', (word::name) BETWEEN 'B' AND 'b' FROM words ORDER BY id
        SELECT x < 'B', 'B' > ANY (SELECT x), x < ANY ('{B}') FROM (SELECT id, word::name AS x FROM words) AS named ORDER BY id
        SELECT min(coalesce(word::name, 'c')), min(coalesce(word, word::name, 'c')), min(CASE WHEN id > 0 THEN word::name END) FROM words
        SELECT min((ARRAY[word]::name[])[1]), min(('{a,B}'::name[])[id]), (array_agg(word::name ORDER BY id))[1] < 'B' FROM words
        SELECT (ARRAY(SELECT word::name))[1] < 'B', name(word) < 'B'::text FROM words ORDER BY id
        SELECT word::name FROM words UNION SELECT 'c' ORDER BY 1";
    shop.sessions().await.assert_same(queries).await;
}

#[tokio::test]
async fn names_stay_names_through_unnest_aggregates_and_functions_in_from() {
    let schema =
        "CREATE TABLE words (id int PRIMARY KEY, word text); INSERT INTO words VALUES (1, 'a'), (2, 'B'), (3, 'b')";
    let shop = Shop::start(Postgres::start_at_least(17, LOGICAL).await, ENGLISH, schema, &[]).await;
    let queries = "SELECT (SELECT unnest(ARRAY[word::name])) < 'B' FROM words ORDER BY id
        SELECT x < 'B', x < 'B'::text FROM words, unnest(ARRAY[word::name]) AS x ORDER BY x
        SELECT mode() WITHIN GROUP (ORDER BY word::name) < 'B', (min(ARRAY[word::name]))[1] < 'B' FROM words WHERE id = 1
        SELECT percentile_disc(0) WITHIN GROUP (ORDER BY word::name) < 'B' FROM words
        SELECT x < 'B', y[1] < 'B'::text FROM words, name(word) AS x, array_remove(ARRAY[word::name], NULL) AS y ORDER BY id";
    shop.sessions().await.assert_same(queries).await;
}

#[tokio::test]
async fn an_array_of_text_that_meets_names_brings_the_c_collation() {
    let schema =
        "CREATE TABLE words (id int PRIMARY KEY, word text); INSERT INTO words VALUES (1, 'a'), (2, 'B'), (3, 'b')";
    let shop = Shop::start(Postgres::start_at_least(17, LOGICAL).await, ENGLISH, schema, &[]).await;
    let queries = "SELECT id FROM words ORDER BY (ARRAY[word::name] || ARRAY[word])[1]
        SELECT id FROM words ORDER BY (ARRAY[word] || ARRAY[word::name])[1]
        SELECT id FROM words ORDER BY (coalesce(ARRAY[word::name], string_to_array(word, ',')))[1]
        SELECT id FROM words ORDER BY (array_prepend(word::name, string_to_array(word, ',')))[1]
        SELECT id FROM words ORDER BY (array_append(ARRAY[word::name], word))[1]";
    shop.sessions().await.assert_same(queries).await;
}

async fn shop_with_little_query_memory(schema: &str) -> Shop {
    let mut shop = Shop::start(Postgres::start_with(LOGICAL).await, ENGLISH, schema, &[]).await;
    shop.replica = Node::new(Role::Replica, &["--upstream", &shop.decoder.peer_address, "--query-memory", "32MB"]);
    shop.replica.start();
    wait_for("the rows", async || {
        connect(&shop.replica.url()).await.ok()?.simple_query("SELECT id FROM words LIMIT 1").await.ok()
    })
    .await;
    shop
}

#[tokio::test]
async fn a_sort_under_a_collation_spills() {
    let schema = "CREATE TABLE words (id int PRIMARY KEY, word text);
        INSERT INTO words SELECT g, md5(g::text) FROM generate_series(1, 300000) g";
    let shop = shop_with_little_query_memory(schema).await;
    shop.sessions().await.assert_same("SELECT * FROM words ORDER BY word OFFSET 299990").await;
}

#[tokio::test]
async fn a_sort_of_longer_text_by_two_keys_spills() {
    let schema = "CREATE TABLE words (id int PRIMARY KEY, word text);
        INSERT INTO words SELECT g, repeat(md5(g::text), 4) FROM generate_series(1, 250000) g";
    let shop = shop_with_little_query_memory(schema).await;
    let sessions = shop.sessions().await;
    let sorts = "SELECT * FROM words ORDER BY word, id OFFSET 249990
        SELECT * FROM words ORDER BY word DESC, id LIMIT 10 OFFSET 200000
        SELECT * FROM words ORDER BY word COLLATE \"C\", id OFFSET 249990";
    sessions.assert_same(sorts).await;
}

#[tokio::test]
async fn a_sort_of_pages_of_text_spills() {
    let schema = "CREATE TABLE words (id int PRIMARY KEY, word text);
        INSERT INTO words SELECT g, repeat(md5(g::text), 60) FROM generate_series(1, 6000) g";
    let shop = shop_with_little_query_memory(schema).await;
    shop.sessions().await.assert_same("SELECT * FROM words ORDER BY word, id OFFSET 5998").await;
}
