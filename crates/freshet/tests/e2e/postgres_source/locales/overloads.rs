//! A replica never runs a built-in function or operator where its source would run one of its own.

use super::{Shop, answer};
use crate::harness::{Postgres, sql, wait_for};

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
async fn a_call_that_the_source_overloads_is_refused() {
    let shop = Shop::start(Postgres::start_with(&["wal_level=logical"]).await, "", SCHEMA, &[]).await;
    let sessions = shop.sessions().await;
    for output in ["md5(code)", "id < price", "id < ANY (ARRAY[price])", "name || name", "max(name)"] {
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
    sessions.assert_same(by_key).await;
    sql(&sessions.source, "CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE sql AS $$SELECT 'own'$$").await;
    wait_for("the overload to arrive", async || answer(&sessions.replica, by_key).await.err()).await;
    sessions.assert_refused(by_key).await;
    sessions.replica.query(&prepared, &[]).await.unwrap_err();
    sql(&sessions.source, "DROP FUNCTION lower(varchar)").await;
    wait_for("the overload to go", async || answer(&sessions.replica, by_key).await.ok()).await;
}
