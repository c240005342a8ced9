//! A replica never runs a built-in function, operator or cast where its source would run one of its own.

use super::{Sessions, Shop, answer};
use crate::harness::{Postgres, assert_mentions, sql, wait_for};

const SCHEMA: &str = "
    CREATE EXTENSION citext;
    CREATE EXTENSION hstore;
    CREATE EXTENSION pgcrypto;
    CREATE DOMAIN code AS varchar;
    CREATE TABLE items (id int PRIMARY KEY, name varchar, note text, code code, email citext, price numeric);
    INSERT INTO items VALUES (1, 'Ab', 'Cd', 'Ef', 'Gh', 1.5);
    CREATE FUNCTION length(hstore) RETURNS int LANGUAGE sql AS 'SELECT 0';
    CREATE FUNCTION md5(code, salt hstore DEFAULT '') RETURNS text LANGUAGE sql AS $$SELECT 'own'$$;
    CREATE FUNCTION never(int, numeric) RETURNS bool LANGUAGE sql AS 'SELECT false';
    CREATE OPERATOR < (LEFTARG = int, RIGHTARG = numeric, FUNCTION = never);
    CREATE FUNCTION first(varchar, varchar) RETURNS varchar LANGUAGE sql AS 'SELECT $1';
    CREATE OPERATOR || (LEFTARG = varchar, RIGHTARG = varchar, FUNCTION = first);
    CREATE AGGREGATE max(varchar) (SFUNC = first, STYPE = varchar);";

#[tokio::test]
async fn a_call_that_the_source_overloads_is_never_taken_for_the_built_in_one() {
    let shop = Shop::start(Postgres::start_with(&["wal_level=logical"]).await, "", SCHEMA, &[]).await;
    let sessions = shop.sessions().await;
    for output in ["id < price", "id < ANY (ARRAY[price])", "name || name", "max(name)"] {
        let refusal = sessions.assert_refused(&format!("SELECT {output} FROM items WHERE id = 1")).await;
        assert!(refusal.contains("overloads"), "{refusal}");
    }
    sessions
        .assert_same(
            "SELECT length(name), length('abc'), pg_catalog.md5(code), name < note, email = 'gH', price - 1 FROM items
             SELECT max(id), pg_catalog.max(name), min(email), gen_random_uuid() IS NULL FROM items",
        )
        .await;

    let by_key = "SELECT lower(name) FROM items WHERE id = 1";
    let prepared = sessions.replica.prepare(by_key).await.unwrap();
    let shows = async |text: &str| answer(&sessions.replica, by_key).await.ok().filter(|rows| *rows == [text]);
    sessions.assert_same(by_key).await;
    sql(&sessions.source, "CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE sql AS $$SELECT 'own'$$").await;
    wait_for("the overload to arrive", async || shows("own").await).await;
    assert_eq!(sessions.replica.query_one(&prepared, &[]).await.unwrap().get::<_, &str>(0), "own");
    sql(&sessions.source, "DROP FUNCTION lower(varchar)").await;
    wait_for("the overload to go", async || shows("ab").await).await;
}

const CASTS: &str = "
    CREATE EXTENSION citext;
    CREATE TYPE mood AS ENUM ('sad', 'glad');
    CREATE TYPE size AS ENUM ('small', 'large');
    CREATE TABLE items (id int PRIMARY KEY, mood mood, moods mood[], size size, name varchar, day date, email citext);
    INSERT INTO items VALUES (1, 'sad', '{glad}', 'small', 'large', '2024-01-02', 'A@b');
    CREATE FUNCTION face(mood) RETURNS text LANGUAGE sql AS $$SELECT ':-('$$;
    CREATE CAST (mood AS text) WITH FUNCTION face;
    CREATE FUNCTION padded(int) RETURNS varchar LANGUAGE sql AS $$SELECT to_char($1, '000')$$;
    CREATE CAST (int AS varchar) WITH FUNCTION padded AS ASSIGNMENT;
    CREATE FUNCTION age_of(date) RETURNS interval LANGUAGE sql AS $$SELECT interval '7 hours'$$;
    CREATE CAST (date AS interval) WITH FUNCTION age_of AS IMPLICIT;
    CREATE CAST (varchar AS size) WITH INOUT AS IMPLICIT;";

#[tokio::test]
async fn a_cast_that_the_source_defines_is_refused_unless_it_is_the_usual_one() {
    let shop = Shop::start(Postgres::start_with(&["wal_level=logical"]).await, "", CASTS, &[]).await;
    let sessions = shop.sessions().await;
    for output in
        ["mood::text", "'a' || mood", "moods::text[]", "id::varchar(9)", "day::interval", "date_trunc('day', day)"]
    {
        for rows in ["items WHERE id = 1", "items ORDER BY 1"] {
            let refusal = sessions.assert_refused(&format!("SELECT {output} FROM {rows}")).await;
            assert_mentions(&refusal, &["own cast"]);
        }
    }
    sessions
        .assert_same(
            "SELECT mood, concat(mood), mood::varchar, moods::text, id::text, id + 1.5, email::text FROM items
             SELECT name::size, size::text, name = 'large', upper(name), date_trunc('day', day::timestamp) FROM items",
        )
        .await;
}

/// Each definition commits together with a write, so no snapshot that has the write may be read without it.
#[tokio::test]
async fn no_commit_shows_before_a_definition_that_it_follows() {
    let schema = "CREATE SCHEMA tenant; ALTER DATABASE shop SET search_path = tenant, public;
        CREATE TYPE mood AS ENUM ('sad'); CREATE FUNCTION face(mood) RETURNS text LANGUAGE sql AS $$SELECT ':-('$$;
        CREATE TABLE items (id int PRIMARY KEY, step int, name varchar, mood mood);
        INSERT INTO items VALUES (1, 0, 'Ab', 'sad')";
    let shop = Shop::start(Postgres::start_with(&["wal_level=logical"]).await, "", schema, &[]).await;
    let (Sessions { source, replica }, in_transaction) = (shop.sessions().await, shop.replica.connect().await);
    let steps = [
        ("CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE internal STRICT AS 'upper'", "lower(name)", "0A000"),
        ("CREATE CAST (mood AS text) WITH FUNCTION face", "mood::text", "own cast"),
        ("CREATE DOMAIN tenant.mood AS char(1)", "'sad'::mood", "a cast to mood"),
        ("CREATE UNLOGGED TABLE tenant.items AS SELECT * FROM public.items WHERE false", "id", "tenant.items"),
    ];
    for (step, (definition, output, reason)) in (1..).zip(steps) {
        let query = format!("SELECT {output} FROM items WHERE id = 1");
        let prepared = replica.prepare(&query).await.unwrap();
        sql(&in_transaction, &format!("BEGIN; {query}")).await;
        sql(&source, &format!("{definition}; UPDATE public.items SET step = {step}")).await;
        let shows_step = async || sql(&replica, "SELECT step FROM public.items").await == [step.to_string()];
        wait_for("the write", async || shows_step().await.then_some(())).await;

        replica.query(&prepared, &[]).await.expect_err(&query);
        for session in [&replica, &in_transaction] {
            assert_mentions(&answer(session, &query).await.expect_err(&query), &[reason]);
        }
        sql(&in_transaction, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_regclass_shows_as_a_name_wherever_it_goes() {
    let schema = "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1), (2)";
    let shop = Shop::start(Postgres::start_with(&["wal_level=logical"]).await, "", schema, &[]).await;
    let sessions = shop.sessions().await;
    for value in ["'items'::regclass", "'int4'::regtype", "'public'::regnamespace", "to_regclass('items')"] {
        for output in [
            "ARRAY[$]",
            "lag($) OVER ()",
            "first_value($) OVER ()",
            "nth_value($, 1) OVER ()",
            "(SELECT * FROM (VALUES ($)) AS listed)",
        ] {
            let query = format!("SELECT {} FROM items", output.replace('$', value));
            sessions.assert_same(&query).await;
            sessions.assert_same(&query.replace(value, &format!("{value}::text"))).await;
        }
        sessions
            .assert_same(&format!("SELECT {value}, (SELECT {value}), ARRAY[{value}]::text[], 'a' || {value}"))
            .await;
    }
    sessions
        .assert_same(
            "SELECT max('int4'::regtype), nullif('int4'::regtype, 'text'::regtype), 'int4'::regtype::int
             SELECT relname FROM pg_class WHERE oid = ANY (ARRAY['items'::regclass]) AND oid IN (VALUES ('items'::regclass))",
        )
        .await;
}

#[tokio::test]
async fn a_collations_name_that_passes_to_another_never_means_the_wrong_one() {
    let schema = "CREATE COLLATION old (provider = icu, locale = 'en'); CREATE COLLATION new (locale = 'C');
        CREATE TABLE words (word text COLLATE old PRIMARY KEY); INSERT INTO words VALUES ('a'), ('B')";
    let shop = Shop::start(Postgres::start_with(&["wal_level=logical"]).await, "", schema, &[]).await;
    let Sessions { source, replica } = shop.sessions().await;
    let swap = "ALTER COLLATION old RENAME TO older; ALTER COLLATION new RENAME TO old; INSERT INTO words VALUES ('c')";
    sql(&source, swap).await;
    for query in ["SELECT word FROM words ORDER BY word COLLATE old", "SELECT word FROM words ORDER BY word"] {
        let has_write = async || answer(&replica, query).await.ok().filter(|rows| rows.len() == 3);
        assert_eq!(wait_for("an answer with the write", has_write).await, sql(&source, query).await, "{query}");
    }
}
