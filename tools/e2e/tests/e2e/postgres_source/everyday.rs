//! Forms and settings that unmodified software sends, and that a standby answers.

use tokio_postgres::types::{Kind, Type};

use super::Trio;
use super::locales::answer;
use crate::harness::{Shows, assert_mentions, expect_failure, sql, wait_for};

const PORTS: &str = r#"
    CREATE TABLE ports (id int PRIMARY KEY, mac macaddr, address inet, path varchar(40)[], vlans int4range[]);
    CREATE INDEX ON ports (id, address);
    INSERT INTO ports VALUES (1, '00:11:22:33:44:5a', '10.0.0.9/24', '{a:1,b}', '{"[1,100)","[200,)"}'),
        (2, 'ff:11:22:33:44:55', '10.0.0.10/8', '{}', '{}'), (3, NULL, NULL, NULL, NULL), (4, NULL, NULL, '{NULL}', '{NULL,"[5,6)",empty}')"#;

const FORMS: &str = "
    SELECT DISTINCT relname, indisunique, indkey, pg_get_indexdef(indexrelid) FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = 'ports'::regclass ORDER BY relname
    SELECT indkey, count(*) FROM pg_index WHERE indrelid = 'ports'::regclass AND indisunique GROUP BY indkey
    SELECT id FROM ports WHERE path @> ARRAY['a:1']::varchar(40)[]
    SELECT id FROM ports WHERE path && ('{b,c}')::varchar(40)[]
    SELECT path::varchar(2)[], path::char(4)[], ARRAY[id, 1.255]::numeric(5, 2)[], ARRAY[]::varchar(3)[] FROM ports ORDER BY id
    SELECT ARRAY[1000]::numeric(3, 1)[]
    SELECT id, cidr(address) FROM ports ORDER BY inet(host(address)), id
    SELECT id FROM ports WHERE mac = '00:11:22:33:44:5A'
    SELECT id FROM ports WHERE mac IN ('0011.2233.445a', 'FF-11-22-33-44-55'::macaddr) ORDER BY mac DESC
    SELECT id, mac > '001122:334455', '001122334455'::macaddr FROM ports ORDER BY id
    SELECT id, 5 <@ ANY (vlans), 150 <@ ANY (vlans), 250 <@ ALL (vlans), NULL::int <@ ANY (vlans) FROM ports ORDER BY id
    SELECT id, '[5,7)' <@ SOME (vlans), int4range(90, 110) && ANY (vlans), int4range(0, 101) @> ALL (vlans) FROM ports ORDER BY id
    SELECT id FROM ports WHERE NOT 5 <@ ANY (vlans) AND id > 0
    SELECT ARRAY[1] OPERATOR(pg_catalog.<@) ARRAY[1, 2], ARRAY[1] OPERATOR(pg_catalog.&&) ARRAY[3]";

#[tokio::test]
async fn what_rails_django_and_postgraphile_send_is_answered_by_either_executor() {
    let trio = Trio::start(PORTS).await;
    trio.assert_returns("ports").await;
    let sessions = trio.sessions_of("freshet").await;
    sessions.assert_same(&format!("{FORMS}\nSET enable_nestloop = off{FORMS}")).await;
}

#[tokio::test]
async fn the_available_extensions_are_the_sources() {
    let trio = Trio::start("CREATE ROLE ann LOGIN").await;
    let all = "SELECT * FROM pg_available_extensions ORDER BY name
               SELECT installed_version IS NOT NULL FROM pg_available_extensions WHERE name = 'citext'";
    for change in ["SELECT", "CREATE EXTENSION citext", "DROP EXTENSION citext"] {
        trio.run(change).await;
        trio.catch_up(&trio.replica).await;
        trio.sessions_of("ann").await.assert_same(all).await;
    }
}

const MEASURES: &str = "
    ALTER DATABASE postgres SET extra_float_digits = 0;
    CREATE TABLE measures (id int PRIMARY KEY, wide float8, narrow real, place point, during int4range);
    INSERT INTO measures SELECT g, sin(g) * 10 ^ (g - 25), sin(g) * 10 ^ (g - 25), point(pi(), 1), '[1,2)' FROM generate_series(1, 50) g;
    INSERT INTO measures SELECT 100 + n, x, x FROM unnest('{0,-0,NaN,-Infinity,0.5,2.5,100000,999999.5,0.00009999996,1e15,999999999999999.9}'::float8[])
        WITH ORDINALITY AS it (x, n);
    CREATE FUNCTION third(OUT part float8, OUT label text) LANGUAGE plpgsql AS 'BEGIN part := 1 / 3::float8; label := part; END'";

#[tokio::test]
async fn every_value_of_extra_float_digits_is_followed_and_refuses_only_what_it_bears_on() {
    let trio = Trio::start(MEASURES).await;
    trio.assert_returns("(SELECT id FROM measures) AS ids").await;
    let sessions = trio.sessions_of("freshet").await;
    let queries = "
        SHOW extra_float_digits
        SELECT wide, narrow, wide::text, ARRAY[narrow], to_json(wide), format('%s', narrow), wide::numeric, during FROM measures ORDER BY id
        SELECT max(wide), min(narrow) || '' FROM measures WHERE id < 100
        SELECT part = 1 / 3::float8, part, label FROM third()";
    sessions.assert_same(queries).await;
    assert_mentions(
        &answer(&sessions.replica, "SELECT place FROM measures").await.unwrap_err(),
        &["0A000", "extra_float_digits"],
    );
    for digits in (-15..=4).rev() {
        sessions.assert_same(&format!("SET extra_float_digits = {digits}{queries}")).await;
    }
}

#[tokio::test]
async fn an_index_of_a_floats_text_loses_no_row_under_extra_float_digits() {
    let trio = Trio::start(
        "ALTER DATABASE postgres SET extra_float_digits = 0; SET extra_float_digits = 0;
         CREATE TABLE spots (id int PRIMARY KEY, x float8); INSERT INTO spots SELECT g, g / 7::float8 FROM generate_series(1, 6000) g;
         CREATE FUNCTION label(x float8) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN x; END';
         CREATE FUNCTION listed(x float8) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN concat(x, ';'); END$$;
         CREATE INDEX ON spots ((x::text)); CREATE INDEX ON spots (label(x)); CREATE INDEX ON spots (listed(x));
         CREATE INDEX by_whole ON spots ((x::int))",
    )
    .await;
    trio.assert_returns("spots").await;
    let sessions = trio.sessions_of("freshet").await;
    let built = "SELECT bool_or(index_name = 'by_whole' AND state = 'ready') AND bool_and(state <> 'building') FROM freshet_indexes";
    wait_for("the indexes", async || (sql(&sessions.replica, built).await == ["t"]).then_some(())).await;
    for key in ["x::text = '0.142857142857143'", "label(x) = '0.142857142857143'", "listed(x) = '0.142857142857143;'"] {
        sessions.assert_same(&format!("SELECT id FROM spots WHERE {key}")).await;
    }
}

#[tokio::test]
async fn a_parameter_may_be_declared_as_one_of_the_sources_own_types() {
    let trio =
        Trio::start("CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE days (id int PRIMARY KEY, mood mood)").await;
    trio.assert_returns("days").await;
    let oid = trio.run("SELECT 'mood'::regtype::oid").await[0].parse().unwrap();
    let mood = Type::new("mood".into(), oid, Kind::Simple, "public".into());
    let replica = trio.replica.connect().await;
    let prepared = replica.prepare_typed("SELECT id FROM days WHERE mood = $1", &[mood]).await;
    let shows = Shows::Saying("a parameter of the type with OID");
    expect_failure("parameter-of-the-sources-own-type-is-refused", shows, async { drop(prepared.unwrap()) }).await;
}
