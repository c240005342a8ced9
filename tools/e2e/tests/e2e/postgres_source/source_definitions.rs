//! An answer may hang on what the source has defined or set, beside its tables. A replica follows that, or refuses.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use freshet_net::status::Role;
use tempfile::TempDir;

use super::failover::follow;
use super::promises::wait_for_answer;
use super::right_or_refused::{Answers, PGOUTPUT, assert_right, assert_right_or_refused, until_right_or_refused};
use super::{Trio, decoder_at, source_with};
use crate::harness::{Node, connect, output_of, sql};

#[tokio::test]
async fn text_functions_count_and_hash_in_the_sources_encoding() {
    let mut answers = Vec::new();
    for (encoding, columns) in [("LATIN1", "md5(v), octet_length(v)"), ("SQL_ASCII", "length(v), v LIKE 'caf_ %'")] {
        let postgres = source_with(&format!("CREATE DATABASE shop TEMPLATE template0 ENCODING '{encoding}'")).await;
        let url = format!("postgres://freshet@{}/shop", postgres.address);
        let schema = "CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'café m')";
        sql(&connect(&url).await.unwrap(), schema).await;
        let trio = follow(postgres, Node::new(Role::Decoder, &["--source", &url])).await;
        answers.push(Answers::at(&url, &trio, &[&format!("SELECT {columns} FROM t")]).await);
    }
    assert_right_or_refused(&answers);
}

#[tokio::test]
async fn bytes_and_characters_are_the_sources_in_each_kind_of_encoding() {
    let of_bytes = ["md5(v)", "octet_length(v)", "bit_length(v)", "v::bytea", "ascii(w)"];
    let of_characters = ["strpos(v, 'm')", "lpad(v, 9, '*')", "v LIKE 'caf_ %'", "v ~ '^.{6}$'", "v::varchar(5)"];
    let everyday = ["length(v)", "v LIKE '%é%'", "replace(v, 'é', 'e')", "v ~ '^caf'", "md5(id::text)"];
    for (encoding, sign) in [("LATIN1", 'ÿ'), ("WIN1252", '€'), ("SQL_ASCII", '€')] {
        let postgres = source_with(&format!("CREATE DATABASE shop TEMPLATE template0 ENCODING '{encoding}'")).await;
        let url = format!("postgres://freshet@{}/shop", postgres.address);
        let schema = format!(
            "CREATE TABLE t (id int PRIMARY KEY, v text, w text);
             INSERT INTO t VALUES (1, 'café m', '{sign}'), (2, 'cafe m', 'x')"
        );
        sql(&connect(&url).await.unwrap(), &schema).await;
        let trio = follow(postgres, Node::new(Role::Decoder, &["--source", &url])).await;
        let groups = [(of_bytes, encoding != "WIN1252"), (of_characters, encoding != "SQL_ASCII")];
        for (values, is_known) in groups.into_iter().chain([(everyday, encoding != "WIN1252")]) {
            let mut answers = Vec::new();
            for value in values {
                answers.push(Answers::at(&url, &trio, &[&format!("SELECT {value} FROM t ORDER BY id")]).await);
            }
            if is_known { assert_right(&answers) } else { assert_right_or_refused(&answers) }
        }
    }
}

#[tokio::test]
async fn a_regconfig_is_not_shown_under_an_old_name_nor_kept_once_deleted() {
    let schema = "CREATE TEXT SEARCH CONFIGURATION mine (COPY = english);
        CREATE TABLE documents (id int PRIMARY KEY, language regconfig); INSERT INTO documents VALUES (1, 'mine');
        CREATE TABLE languages (name regconfig PRIMARY KEY, n int);
        INSERT INTO languages VALUES ('mine', 1), ('english', 2);
        CREATE TEXT SEARCH DICTIONARY words (TEMPLATE = simple);
        CREATE TABLE lexicons (id int PRIMARY KEY, one regdictionary, many regconfig[]);
        INSERT INTO lexicons VALUES (1, 'words', '{mine}')";
    let trio = Trio::start_with(schema, &PGOUTPUT).await;
    let mut answers = vec![Answers::to(&trio, &["SELECT language FROM documents"]).await];
    trio.run("ALTER TEXT SEARCH CONFIGURATION mine RENAME TO other").await;
    trio.run("DELETE FROM languages WHERE n = 1").await;
    answers.extend(Answers::to_each(&trio, &["SELECT language FROM documents", "SELECT n FROM languages"]).await);
    trio.run("ALTER TEXT SEARCH DICTIONARY words RENAME TO terms").await;
    answers.extend(Answers::to_each(&trio, &["SELECT one FROM lexicons", "SELECT many FROM lexicons"]).await);
    assert_right_or_refused(&answers);
}

#[tokio::test]
async fn a_materialized_view_hides_a_view_of_its_name() {
    let schema = "CREATE TABLE orders (id int PRIMARY KEY, total int); INSERT INTO orders VALUES (1, 10);
        CREATE VIEW public.sales AS SELECT sum(total) FROM orders;
        CREATE SCHEMA closed; CREATE MATERIALIZED VIEW closed.sales AS TABLE public.sales;
        INSERT INTO orders VALUES (2, 5); ALTER DATABASE postgres SET search_path = closed, public";
    let answers = Answers::to(&Trio::start(schema).await, &["SELECT * FROM sales"]).await;
    let is_missing = answers.replica.as_ref().is_err_and(|error| error.starts_with("42P01"));
    assert!(is_missing || answers.is_right_or_refused(), "{answers:?}");
}

#[tokio::test]
async fn of_two_views_of_one_name_the_earlier_in_the_search_path_is_read() {
    let schema =
        "CREATE VIEW public.sales AS SELECT 1 AS n; CREATE SCHEMA shop; CREATE VIEW shop.sales AS SELECT 2 AS n;
        CREATE TABLE orders (id int PRIMARY KEY); ALTER DATABASE postgres SET search_path = shop, public";
    let trio = Trio::start(schema).await;
    wait_for_answer(&trio.replica, "SELECT n FROM sales", "2").await;
    wait_for_answer(&trio.replica, "SELECT n FROM public.sales", "1").await;
}

#[tokio::test]
async fn money_follows_a_change_of_lc_monetary() {
    let locales = TempDir::new().unwrap();
    std::fs::set_permissions(&locales, Permissions::from_mode(0o755)).unwrap();
    output_of(Command::new("localedef").args(["-i", "en_GB", "-f", "UTF-8"]).arg(locales.path().join("en_GB.UTF-8")));
    let schema = "CREATE TABLE prices (id int PRIMARY KEY, price money); INSERT INTO prices VALUES (1, 5::numeric);
        CREATE TABLE ledger (n int, amounts money[]); ALTER TABLE ledger REPLICA IDENTITY FULL;
        INSERT INTO ledger VALUES (1, '{5}'), (2, '{6}'); CREATE TABLE plain (id int PRIMARY KEY)";
    let mut postgres = source_with(schema).await;
    postgres.variables.push(("LOCPATH", locales.path().display().to_string()));
    postgres.restart().await;
    let decoder = decoder_at(&postgres.address, &PGOUTPUT);
    let trio = follow(postgres, decoder).await;
    trio.assert_returns("prices").await;

    trio.run("ALTER DATABASE postgres SET lc_monetary = 'en_GB.UTF-8'").await;
    trio.reconnect().await;
    trio.run("INSERT INTO prices VALUES (2, 5::numeric)").await;
    trio.run("DELETE FROM ledger WHERE n = 1").await;
    let assert_follows = async |sign: &str| {
        wait_for_answer(&trio.replica, "SELECT price FROM prices WHERE id = 1", &format!("{sign}5.00")).await;
        trio.assert_returns("prices").await;
        trio.assert_returns("ledger").await;
    };
    assert_follows("£").await;

    // No connection ends this time. A reload would reach the sender in the middle of its stream.
    trio.run("ALTER DATABASE postgres RESET lc_monetary").await;
    trio.run("INSERT INTO prices VALUES (3, 5::numeric)").await;
    assert_follows("$").await;
    trio.run("ALTER SYSTEM SET lc_monetary = 'en_GB.UTF-8'").await;
    trio.run("SELECT pg_reload_conf(); INSERT INTO prices VALUES (4, 5::numeric); DELETE FROM ledger").await;
    assert_follows("£").await;
    assert_eq!((trio.copies().await, trio.copies_of("plain")), (1, 0));
}

const ONLY_HISTORY: [&str; 4] = ["--tables=history", "--lift=exclude-columns=history.was", "--read", "pgoutput"];

/// Any other reading of the catalog hides the bug, and one may still be due after the start.
#[tokio::test]
async fn a_column_of_an_unfollowed_tables_row_type_loses_a_dropped_field() {
    let schema = "CREATE TABLE users (id int PRIMARY KEY, card text, name text);
        CREATE TABLE history (id int PRIMARY KEY, was users); INSERT INTO history VALUES (1, '(7,4111,ann)')";
    let trio = Trio::start_with(schema, &ONLY_HISTORY).await;
    trio.assert_returns("history").await;
    trio.read("SELECT count(*) FROM pg_class").await;
    trio.run("ALTER TABLE users DROP card").await;
    trio.run("INSERT INTO history VALUES (2, '(8,bob)')").await;
    let answers = [Answers::to(&trio, &["SELECT * FROM history ORDER BY id"]).await];
    assert_right_or_refused(&answers);
}

#[tokio::test]
async fn a_row_type_deep_within_a_column_follows_each_change_of_its_table() {
    let schema = "CREATE TABLE cards (a int, b int, c int, d int); CREATE DOMAIN wallet AS cards[];
        CREATE TABLE users (name text, holds wallet); CREATE TABLE history (id int PRIMARY KEY, was users);
        INSERT INTO history VALUES (1, ROW('ann', ARRAY['(1,2,3,4)'::cards]))";
    let trio = Trio::start_with(schema, &ONLY_HISTORY).await;
    for change in ["DROP a", "ADD e int", "DROP c"] {
        trio.assert_returns("history").await;
        trio.run(&format!("ALTER TABLE cards {change}")).await;
        assert_right_or_refused(&[Answers::to(&trio, &["SELECT * FROM history"]).await]);
    }
}

/// From PostgreSQL 18 the source sends what it has stored.
#[tokio::test]
async fn a_generated_column_is_what_its_writers_settings_made_it() {
    let schema = "CREATE TABLE t (id int PRIMARY KEY, f float8, b bytea,
        ft text GENERATED ALWAYS AS (f::text) STORED, bt text GENERATED ALWAYS AS (b::text) STORED)";
    let trio = Trio::start_with(schema, &PGOUTPUT).await;
    trio.run(
        "SET extra_float_digits = 0; SET bytea_output = escape; INSERT INTO t VALUES (1, 0.1::float8 + 0.2, 'ab')",
    )
    .await;
    let answers = Answers::to_each(&trio, &["SELECT ft FROM t", "SELECT bt FROM t"]).await;
    assert_right_or_refused(&answers);
}

#[tokio::test]
async fn so_is_one_that_names_a_zone_by_an_abbreviation() {
    let zones = ["'EST'", "'cst'", "'SAST'", "'IST'", "'UTC'", "'Australia/Sydney'", "zone"];
    let column = |(n, zone)| format!(", c{n} timestamp GENERATED ALWAYS AS (at AT TIME ZONE {zone}) STORED");
    let columns: String = zones.iter().enumerate().map(column).collect();
    let table = format!("CREATE TABLE t (id int PRIMARY KEY, at timestamptz, zone text{columns})");
    let trio = Trio::start_with(&table, &PGOUTPUT).await;
    trio.run("SET timezone_abbreviations = 'Australia'; INSERT INTO t VALUES (1, '2020-01-01 00:00Z', 'EST')").await;
    let mut answers = Vec::new();
    for n in 0..zones.len() {
        answers.push(Answers::to(&trio, &[&format!("SELECT c{n} FROM t")]).await);
    }
    assert_right_or_refused(&answers[..4]);
    assert_right(&answers[4..6]);
    assert_right_or_refused(&answers[6..]);
}

#[tokio::test]
async fn a_zone_from_another_column_is_refused_only_in_rows_where_it_is_such_an_abbreviation() {
    let table = "CREATE TABLE t (id int PRIMARY KEY, at timestamptz, zone text, shift interval,
        a timestamp GENERATED ALWAYS AS (at AT TIME ZONE lower(zone)) STORED,
        b timestamptz GENERATED ALWAYS AS (timezone(zone, at AT TIME ZONE shift)) STORED)";
    let trio = Trio::start_with(table, &PGOUTPUT).await;
    trio.run(
        "SET timezone_abbreviations = 'Australia';
         INSERT INTO t SELECT id, '2020-01-01 00:00Z', zone, '2 h' FROM unnest('{EST,Asia/Tokyo,PST,NULL}'::text[]) WITH ORDINALITY AS z (zone, id)",
    )
    .await;
    for column in ["a", "b"] {
        assert_right_or_refused(&[Answers::to(&trio, &[&format!("SELECT {column} FROM t WHERE id = 1")]).await]);
        assert_right(&[Answers::to(&trio, &[&format!("SELECT {column} FROM t WHERE id > 1 ORDER BY id")]).await]);
    }
}

#[tokio::test]
async fn only_a_generated_column_that_depends_on_those_settings_is_refused() {
    let printing = [
        "(f + 0)::text",
        "coalesce(r, 1)::varchar",
        "'n' || f",
        "b || s",
        "d::text",
        "quote_literal(f)",
        "array_length(string_to_array(CASE WHEN id > 0 THEN f END::text, '0'), 1)",
        "(ARRAY[f]::text[])[1]",
        "quote_ident(s)",
    ];
    let harmless = ["id::text", "f * 2 > id::text::float8", "md5(b) || id::text", "f::int::text", "encode(b, 'hex')"];
    let expressions = || printing.iter().chain(&harmless).enumerate();
    let columns = expressions().map(|(n, sql)| format!(", c{n} text GENERATED ALWAYS AS ({sql}) STORED"));
    let table =
        format!("t (id int PRIMARY KEY, f float8, r real, d ratio, b bytea, s text{})", String::from_iter(columns));
    let trio = Trio::start_with(&format!("CREATE DOMAIN ratio AS float8; CREATE TABLE {table}"), &PGOUTPUT).await;
    trio.run(
        "SET extra_float_digits = 0; SET bytea_output = escape; SET quote_all_identifiers = on;
         INSERT INTO t VALUES (1, 0.1::float8 + 0.2, 1 / 3.0, 0.1::float8 + 0.2, 'ab', 'x')",
    )
    .await;
    let mut answers = Vec::new();
    for (n, _) in expressions() {
        answers.push(Answers::to(&trio, &[&format!("SELECT c{n} FROM t")]).await);
    }
    assert_right_or_refused(&answers);
    assert_right(&answers[printing.len()..]);
}

#[tokio::test]
async fn the_catalog_prints_a_view_as_the_source_does_and_learns_of_roles() {
    let schema = "CREATE SCHEMA shop; ALTER DATABASE postgres SET search_path = shop; CREATE ROLE ann;
        CREATE TABLE shop.shop (id int PRIMARY KEY, city int); CREATE TABLE shop.city (id int PRIMARY KEY, city text);
        CREATE VIEW shop.v AS SELECT shop.city, city.city AS name FROM shop.shop JOIN shop.city ON city.id = shop.city";
    let trio = Trio::start(schema).await;
    trio.run(
        "CREATE TYPE shop.id AS ENUM ('a'); CREATE FUNCTION shop.city(int) RETURNS int RETURN 1;
         CREATE VIEW shop.w AS SELECT shop.id, city(shop.city), 'a'::id AS label, ARRAY[shop.city, shop.id] AS pair,
             (ARRAY[1])[shop.id:shop.city] AS slice, substring('a' FROM shop.city), shop.id IS DISTINCT FROM shop.city AS other
         FROM (shop LEFT JOIN city ON ARRAY[1, shop.city] IS NULL), city AS second, LATERAL (VALUES (shop.city)) AS one
         WHERE shop.city IN (SELECT shop.id FROM city, v) ORDER BY shop.city;
         CREATE RULE r AS ON DELETE TO city DO UPDATE shop SET city = shop.id FROM v WHERE shop.city = old.id",
    )
    .await;
    let printed = [
        "SELECT pg_get_viewdef('v'::regclass, true), pg_get_viewdef('v'::regclass)",
        "SELECT pg_get_viewdef('w'::regclass, true), pg_get_viewdef('w'::regclass)",
        "SELECT pg_get_ruledef(oid, true) FROM pg_rewrite WHERE rulename = 'r'",
    ];
    let view = Answers::to_each(&trio, &printed).await;
    trio.run("CREATE ROLE bob; ALTER ROLE ann RENAME TO anna").await;
    assert_right(&view);
    let roles = "SELECT rolname FROM pg_roles WHERE oid >= 16384 ORDER BY 1";
    until_right_or_refused(&trio, roles).await;
}

#[tokio::test]
async fn the_sources_own_operator_function_and_type_are_not_taken_for_built_in_ones() {
    let schema = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (6);
        CREATE FUNCTION close(int, int) RETURNS bool LANGUAGE sql RETURN abs($1 - $2) <= 1;
        CREATE OPERATOR == (LEFTARG = int, RIGHTARG = int, FUNCTION = close);
        CREATE FUNCTION count(t) RETURNS int LANGUAGE sql RETURN 77; CREATE DOMAIN public.date AS text";
    let (trio, mut answers) = (Trio::start(schema).await, Vec::new());
    for query in ["SELECT id == 7 FROM t", "SELECT count(t) FROM t", "SELECT '20200101'::date"] {
        answers.push(Answers::to(&trio, &["SET search_path = public, pg_catalog", query]).await);
    }
    assert_right_or_refused(&answers);
}

#[tokio::test]
async fn the_sources_functions_of_rows_and_opaque_values_and_its_types_are_refused_only_where_they_may_be_meant() {
    let schema = "CREATE TYPE couple AS (a int, b int); CREATE TABLE t (id int PRIMARY KEY, c couple);
        INSERT INTO t VALUES (6, '(1,2)'); CREATE TABLE date (id int PRIMARY KEY); CREATE DOMAIN public.uuid AS text;
        CREATE FUNCTION count(couple) RETURNS int LANGUAGE sql RETURN 77;
        CREATE FUNCTION to_json(t) RETURNS int LANGUAGE sql RETURN 78;
        CREATE FUNCTION json_agg(t) RETURNS int LANGUAGE sql RETURN 79;
        CREATE VIEW days AS SELECT '20200101'::text::date AS day";
    let trio = Trio::start(schema).await;
    let late = |query: &str| format!("SET search_path = public, pg_catalog; {query}");
    let id = "A0EEBC999C0B4EF8BB6D6BB9BD380A11";
    let own = [
        "SELECT count(c) FROM t".to_owned(),
        "SELECT to_json(t) FROM t".to_owned(),
        "SELECT json_agg(t) FROM t".to_owned(),
        late(&format!("SELECT uuid '{id}'")),
        late(&format!("SELECT ARRAY['{id}']::uuid[] FROM t WHERE id = 6")),
        late(&format!(r#"SELECT * FROM json_to_record('{{"a": "{id}"}}') AS r (a uuid)"#)),
    ];
    assert_right_or_refused(&Answers::to_each(&trio, &own.each_ref().map(String::as_str)).await);
    let built_in = [
        "SELECT count(*), count(id), pg_catalog.count(c), json_agg(id) FROM t",
        "SELECT '20200101'::date FROM t WHERE id = 6",
        &late("SELECT '20200101'::pg_catalog.date, day, 1::text FROM days"),
    ];
    assert_right(&Answers::to_each(&trio, &built_in).await);
}

#[tokio::test]
async fn a_long_name_is_cut_to_the_sources_bytes() {
    for encoding in ["LATIN1", "WIN1252", "SQL_ASCII"] {
        let postgres = source_with(&format!("CREATE DATABASE shop TEMPLATE template0 ENCODING '{encoding}'")).await;
        let url = format!("postgres://freshet@{}/shop", postgres.address);
        let schema = "CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, repeat('é', 70))";
        sql(&connect(&url).await.unwrap(), schema).await;
        let trio = follow(postgres, Node::new(Role::Decoder, &["--source", &url])).await;
        let long = [Answers::at(&url, &trio, &["SELECT length(v::name::text) FROM t"]).await];
        if encoding == "LATIN1" {
            assert_right(&long)
        } else {
            assert_right_or_refused(&long)
        }
        assert_right(&[Answers::at(&url, &trio, &["SELECT 'café'::name"]).await]);
    }
}
