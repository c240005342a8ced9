//! Everyday forms that lie close to a refused one are answered.

use super::Login;
use crate::harness::{Shows, expect_failure};
use crate::postgres_source::Trio;

async fn assert_answered(schema: &str, queries: &[&str]) {
    let trio = Trio::start(&format!("CREATE ROLE web LOGIN IN ROLE pg_read_all_data; {schema}")).await;
    Login { trio: &trio, user: "web" }.assert_alike(queries, &[]).await;
}

#[tokio::test]
async fn an_error_that_the_source_has_too_is_caught_or_keeps_its_code() {
    let schema = "
        CREATE TYPE mood AS ENUM ('ok'); CREATE TABLE t (id int PRIMARY KEY, m mood); INSERT INTO t VALUES (1);
        CREATE FUNCTION find(x text) RETURNS SETOF int LANGUAGE plpgsql SECURITY DEFINER
            AS 'BEGIN RETURN QUERY SELECT id FROM t WHERE id = x::int; END';
        CREATE FUNCTION mine() RETURNS SETOF int LANGUAGE plpgsql AS $$
            BEGIN RETURN QUERY SELECT id FROM t WHERE id = current_setting('app.id')::int; EXCEPTION WHEN OTHERS THEN END $$;
        CREATE FUNCTION parse(x text, ty text) RETURNS bool LANGUAGE plpgsql AS $$
            DECLARE m text;
            BEGIN EXECUTE 'SELECT $1::' || ty USING x; RETURN true;
            EXCEPTION WHEN OTHERS THEN GET STACKED DIAGNOSTICS m = MESSAGE_TEXT; RAISE NOTICE '%', m; RETURN false; END $$";
    let queries = [
        "SELECT * FROM find('abc')",
        "SELECT * FROM mine()",
        "SELECT parse('abc', 'mood')",
        "SELECT parse('unknown', 'date'), parse('price 5', 'numeric'), parse('10x20', 'float8')",
    ];
    assert_answered(schema, &queries).await;
}

#[tokio::test]
async fn values_of_ordinary_types_pass_through_functions_and_views() {
    let schema = r#"
        CREATE DOMAIN tags AS text[]; CREATE DOMAIN email AS text CHECK (VALUE ~ '@'); CREATE TYPE contact AS (id int, mail email);
        CREATE TABLE t (name text COLLATE "und-x-icu" PRIMARY KEY, code text COLLATE "C", a tags, took interval(1), term interval year);
        INSERT INTO t VALUES ('a', 'B', '{a}', '1.5 s', '1 year');
        CREATE FUNCTION later() RETURNS SETOF t LANGUAGE sql AS $$SELECT name, code, a, took * -1.11, term * 1.6 FROM t$$;
        CREATE FUNCTION both_of(a text, b text) RETURNS SETOF text LANGUAGE sql AS 'SELECT a UNION ALL SELECT b';
        CREATE FUNCTION same(a anyelement) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN a; END';
        CREATE FUNCTION more(a anyarray) RETURNS anyarray LANGUAGE plpgsql AS $$BEGIN RETURN a || 'z'::text; END$$;
        CREATE FUNCTION made(text) RETURNS contact LANGUAGE plpgsql AS 'BEGIN RETURN (1, $1)::contact; END';
        CREATE DOMAIN required AS text NOT NULL; CREATE TABLE users (id int PRIMARY KEY, name required);
        CREATE FUNCTION has_user() RETURNS bool LANGUAGE plpgsql
            AS 'DECLARE r users%ROWTYPE; BEGIN SELECT id, lower(name) INTO r FROM users; RETURN FOUND; END';
        CREATE VIEW report AS WITH s (id, sales_2024) AS (SELECT 1, 2) SELECT row_to_json(s) FROM s"#;
    let queries = [
        "SELECT * FROM later()",
        "SELECT both_of(name, code) FROM t",
        "SELECT same(a), more(a) FROM t",
        "SELECT * FROM made('a@x')",
        "SELECT * FROM made('a')",
        "SELECT has_user()",
        "TABLE report",
    ];
    assert_answered(schema, &queries).await;
}

#[tokio::test]
async fn a_variable_takes_a_domain_over_citext() {
    let trio = Trio::start(
        "CREATE EXTENSION citext; CREATE DOMAIN email AS citext CHECK (VALUE ~* '^.+@.+$');
         CREATE TABLE users (id int PRIMARY KEY, mail email);
         CREATE FUNCTION tidy(x text) RETURNS text LANGUAGE plpgsql AS 'DECLARE v users.mail%TYPE := trim(x); BEGIN RETURN v; END'",
    )
    .await;
    let login = Login { trio: &trio, user: "freshet" };
    login.assert_alike(&["SELECT tidy(' a@x')", "SELECT tidy('nobody')"], &[]).await;
}

#[tokio::test]
async fn a_views_frame_may_have_an_offset_of_any_type() {
    let trio = Trio::start(
        "CREATE TABLE t (id int PRIMARY KEY, at timestamp); INSERT INTO t VALUES (1, '2024-01-01');
         CREATE VIEW sums AS SELECT sum(id) OVER (ORDER BY at RANGE interval '2' day PRECEDING) FROM t",
    )
    .await;
    let login = Login { trio: &trio, user: "freshet" };
    login.assert_alike(&["TABLE sums"], &[]).await;
}

#[tokio::test]
async fn an_unset_setting_that_a_policy_names_through_a_helper_is_null() {
    let schema = "
        CREATE ROLE web LOGIN IN ROLE pg_read_all_data; CREATE ROLE reader LOGIN REPLICATION;
        GRANT CREATE ON DATABASE postgres TO reader; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
        CREATE FUNCTION setting(name text) RETURNS text STABLE LANGUAGE sql AS 'SELECT current_setting(name, true)';
        CREATE FUNCTION by_default(x text DEFAULT current_setting('app.team', true)) RETURNS text RETURN x;
        CREATE FUNCTION in_body() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN setting('app.region'); END$$;
        ALTER TABLE t OWNER TO reader, ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (setting('app.user') IS NULL)";
    let trio = Trio::start_as("reader", schema, &[]).await;
    let login = Login { trio: &trio, user: "web" };
    login.assert_alike(&["TABLE t", "SELECT by_default(), in_body()"], &[]).await;
}

#[tokio::test]
async fn a_function_may_use_the_star_of_a_table_that_has_no_excluded_column() {
    let schema = "
        CREATE TABLE users (id int PRIMARY KEY, password text); CREATE TABLE orders (id int PRIMARY KEY, buyer int);
        INSERT INTO users VALUES (1, 'x'); INSERT INTO orders VALUES (7, 1);
        CREATE FUNCTION starred() RETURNS SETOF orders STABLE LANGUAGE sql
            AS 'SELECT o.* FROM orders o JOIN users u ON u.id = buyer'";
    let trio = Trio::start_with(schema, &["--exclude-columns", "users.password"]).await;
    let login = Login { trio: &trio, user: "freshet" };
    login.assert_alike(&["SELECT * FROM starred()"], &[]).await;
}

#[tokio::test]
async fn a_policy_may_compare_a_column_of_names() {
    let trio = Trio::start(
        "CREATE ROLE app LOGIN; CREATE TABLE notes (id int PRIMARY KEY, who name); GRANT SELECT ON notes TO app;
         INSERT INTO notes VALUES (1, 'app'), (2, 'other'); ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
         CREATE POLICY own ON notes USING (who = current_user)",
    )
    .await;
    let queries = ["TABLE notes", "SELECT upper(who) FROM notes WHERE who IN ('app', 'other') AND who > 'B'"];
    Login { trio: &trio, user: "app" }.assert_alike(&queries, &[]).await;
}

#[tokio::test]
async fn a_raised_error_names_its_table() {
    let trio = Trio::start(
        "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1), (2);
        CREATE FUNCTION fail(n int) RETURNS int STABLE LANGUAGE plpgsql AS $$BEGIN
            RAISE 'no' USING SCHEMA = 'shop', TABLE = 'orders', COLUMN = 'c' || n, DATATYPE = '', CONSTRAINT = 'fit';
        END$$;
        CREATE FUNCTION fail_again() RETURNS int LANGUAGE plpgsql AS $$BEGIN
            RETURN fail(3); EXCEPTION WHEN OTHERS THEN RAISE;
        END$$",
    )
    .await;
    let clients = [trio.postgres.connect().await, trio.catch_up(&trio.replica).await];
    for query in [
        "SELECT fail(1)",
        "SELECT fail_again()",
        "SET enable_nestloop = off; SELECT sum(fail(id)) FROM items WHERE id > 1",
        "SET enable_nestloop = off; SELECT (SELECT sum(fail(b.id)) FROM items b WHERE b.id = a.id + 1) FROM items a",
    ] {
        let mut told = Vec::new();
        for client in &clients {
            let error = client.simple_query(query).await.unwrap_err();
            let it = error.as_db_error().unwrap();
            told.push(format!(
                "{:?}",
                (it.message(), it.schema(), it.table(), it.column(), it.datatype(), it.constraint())
            ));
        }
        assert_eq!(told[0], told[1], "{query}");
    }
}

#[tokio::test]
async fn a_variable_may_be_declared_by_its_domains_name() {
    let function = |name: &str, variable: &str| {
        format!(
            "CREATE FUNCTION {name}(given text) RETURNS text LANGUAGE plpgsql AS
             $$DECLARE it {variable}; BEGIN it := given; RETURN it; END$$;"
        )
    };
    let functions = [
        function("half", "percent := 50"),
        "CREATE FUNCTION fifty() RETURNS int LANGUAGE plpgsql AS 'DECLARE p percent := 50; BEGIN RETURN p; END';".to_owned(),
        function("as_small", "public.small"),
        function("as_price", "price"),
        function("as_code", "code"),
        function("as_moment", "moment"),
        function("as_email", "email"),
        function("unset", "required"),
        function("preset", "required := 1"),
        function("copied", "required := 1; other it%TYPE"),
        "CREATE FUNCTION as_days(text) RETURNS text LANGUAGE plpgsql AS $$DECLARE it days := '3'; BEGIN RETURN it; END$$;".to_owned(),
        function("many", "percent[]"),
        function("named", "label"),
    ];
    let trio = Trio::start(&format!(
        "CREATE DOMAIN percent AS int CHECK (VALUE <= 100); CREATE DOMAIN small AS percent CHECK (VALUE > 0);
         CREATE DOMAIN price AS numeric(4, 1); CREATE DOMAIN code AS char(3); CREATE DOMAIN moment AS timestamp(0);
         CREATE EXTENSION citext; CREATE DOMAIN email AS citext CHECK (VALUE <> 'root');
         CREATE TABLE users (id int PRIMARY KEY, name citext); CREATE DOMAIN required AS int NOT NULL;
         CREATE DOMAIN label AS name; CREATE DOMAIN days AS interval day;
         CREATE SCHEMA other; CREATE DOMAIN other.percent AS numeric CHECK (VALUE <= 1); {}",
        functions.concat()
    ))
    .await;
    let everyday = [
        "SELECT fifty()",
        "SELECT half('7'), as_small('100'), as_price('1.26'), as_code('a') || '|', as_moment('2020-01-01 00:00:00.7'), as_email('Ann')",
        "SELECT half(NULL), preset('2')",
        "SELECT half('101')",
        "SELECT as_small('101')",
        "SELECT as_small('0')",
        "SELECT as_price('1000')",
        "SELECT as_code('long')",
        "SELECT as_email('ROOT')",
        "SELECT unset('1')",
        "SELECT copied('1')",
        "SELECT preset(NULL)",
        "SELECT sum(half(n::text)::int) FROM generate_series(1, 100) n",
        "SET search_path = other, public;; SELECT half('0.5')",
    ];
    let (login, rare) = (
        Login { trio: &trio, user: "freshet" },
        ["SELECT as_days('3')", "SELECT many('{1}')", "SELECT named(repeat('a', 70))"],
    );
    login.assert_alike(&everyday, &rare).await;
    trio.run("DROP DOMAIN price; CREATE DOMAIN price AS numeric(4, 2)").await;
    let is_new =
        async || login.answers("SELECT as_price('1.26')").await.1.iter().all(|it| *it == Ok(vec!["1.26".into()]));
    crate::harness::wait_for("the new domain", async || is_new().await.then_some(())).await;
}

#[tokio::test]
async fn a_call_of_a_literal_by_a_domains_name_is_a_cast() {
    let trio = Trio::start(
        "CREATE FUNCTION code(text) RETURNS text RETURN 'called'; CREATE FUNCTION mood(text) RETURNS text RETURN 'called';
         CREATE FUNCTION uuid(text) RETURNS text RETURN 'called'; CREATE TYPE mood AS ENUM ('sad');
         CREATE TABLE note (id int PRIMARY KEY); CREATE FUNCTION note(text) RETURNS text RETURN 'called'",
    )
    .await;
    let login = Login { trio: &trio, user: "freshet" };
    login.assert_alike(&["SELECT code('long')", "SELECT note('a')"], &["SELECT mood('sad')", "SELECT uuid('a')"]).await;
    trio.run("CREATE DOMAIN code AS char(3)").await;
    let casts = ["SELECT code('long')", "SELECT code('long'::varchar)", "SELECT * FROM code('long')"];
    login.assert_alike(&["SELECT code('long'::text)"], &casts).await;
    trio.run("DROP DOMAIN code").await;
    login.assert_alike(&casts, &[]).await;
}

#[tokio::test]
async fn a_statement_may_set_quoting_beside_a_column_that_it_has_no_bearing_on() {
    let trio = Trio::start("CREATE TABLE wages (id int PRIMARY KEY); INSERT INTO wages VALUES (1)").await;
    let login = Login { trio: &trio, user: "freshet" };
    let promise = login.assert_alike(&["SELECT set_config('quote_all_identifiers', 'off', false), id FROM wages"], &[]);
    expect_failure("set-config-of-quoting-is-refused-beside-a-table", Shows::Saying("0A000"), promise).await;
}

#[tokio::test]
async fn a_set_that_a_body_ignores_gives_no_extra_rows() {
    let trio = Trio::start(
        "CREATE FUNCTION ignores(int) RETURNS int LANGUAGE sql AS 'SELECT 1';
         CREATE FUNCTION twice(n int) RETURNS int LANGUAGE sql AS 'SELECT 2 * n';
         CREATE FUNCTION three() RETURNS SETOF int LANGUAGE sql AS 'VALUES (1), (2), (3)'",
    )
    .await;
    let everyday = ["SELECT twice(generate_series(1, 3))", "SELECT ignores(1), generate_series(1, 3)"];
    let rare = ["SELECT ignores(generate_series(1, 3))", "SELECT ignores(1 + three())"];
    Login { trio: &trio, user: "freshet" }.assert_alike(&everyday, &rare).await;
}

#[tokio::test]
async fn a_setting_of_a_function_is_shown_as_on_the_source() {
    let settings = ["work_mem=65536", "statement_timeout=60000", "row_security=false", "timezone=utc", "jit=off"];
    let all = Vec::from_iter(settings.iter().chain(&["random_page_cost=1.50"]).map(|it| it.split_once('=').unwrap()));
    let functions = all.iter().map(|(name, value)| {
        format!("CREATE FUNCTION {name}_of() RETURNS text SET {name} = {value} RETURN current_setting('{name}');")
    });
    let trio = Trio::start(&String::from_iter(functions)).await;
    let calls = Vec::from_iter(all.iter().map(|(name, _)| format!("SELECT {name}_of()")));
    let mut calls = Vec::from_iter(calls.iter().map(String::as_str));
    let rare = calls.split_off(settings.len());
    calls.push("SET temp_buffers = 2048;; SHOW temp_buffers");
    Login { trio: &trio, user: "freshet" }.assert_alike(&calls, &rare).await;
}

#[tokio::test]
async fn no_handler_misses_an_error_that_the_source_has_in_planning() {
    let function = |(name, statement): (&str, &str)| {
        format!(
            "CREATE FUNCTION {name}(x text) RETURNS text LANGUAGE plpgsql STABLE AS
             $$BEGIN {statement}; RETURN 'no error'; EXCEPTION WHEN others THEN RETURN 'caught'; END$$;"
        )
    };
    let functions = [
        ("unreached", "PERFORM FROM t WHERE id < 0 AND id = x::int"),
        ("dynamic", "EXECUTE 'SELECT $1::int + id FROM t WHERE id < 0' USING x"),
        ("guarded", "PERFORM FROM t WHERE id < 0 AND (x = 'z' OR id = x::int)"),
        ("chosen", "PERFORM CASE WHEN x = 'z' THEN id ELSE x::int END FROM t"),
    ];
    let table = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);";
    let trio = Trio::start(&format!("{table} {}", String::from_iter(functions.map(function)))).await;
    let everyday = ["SELECT unreached('1'), dynamic('1')", "SELECT guarded('z'), chosen('z'), chosen('y')"];
    let rare = ["SELECT unreached('z')", "SELECT dynamic('z')", "SELECT guarded('y')"];
    Login { trio: &trio, user: "freshet" }.assert_alike(&everyday, &rare).await;
}

#[tokio::test]
async fn a_literal_beside_a_name_in_a_list_keeps_its_spaces() {
    let trio =
        Trio::start("CREATE TABLE t (id int PRIMARY KEY, c char(3)); INSERT INTO t VALUES (1, 'a'), (2, '')").await;
    let rare = ["SELECT id FROM t WHERE c IN ('a'::name, ' ')", "SELECT id FROM t WHERE c IN (current_user, ' ')"];
    Login { trio: &trio, user: "freshet" }.assert_alike(&["SELECT count(*) FROM t WHERE c IN ('a', ' ')"], &rare).await;
}

const CAREFUL: &str = "
    CREATE TABLE t (id int PRIMARY KEY, name text); INSERT INTO t VALUES (1, 'one');
    CREATE FUNCTION same(text) RETURNS text LANGUAGE sql AS 'SELECT $1';
    CREATE FUNCTION first_of(x text, y text) RETURNS text LANGUAGE plpgsql STABLE AS $$
        BEGIN RETURN coalesce(y, same(x), x::int::text); EXCEPTION WHEN others THEN RETURN 'caught'; END $$;
    CREATE FUNCTION search(field text, x text) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
        BEGIN RETURN (SELECT count(*) FROM t WHERE CASE field WHEN 'id' THEN id = x::int ELSE name = x END);
        EXCEPTION WHEN others THEN RETURN -1; END $$;
    CREATE FUNCTION fallback(a int, x int) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
        BEGIN RETURN (SELECT count(*) FROM t WHERE id < 0 AND id = coalesce(a, id + 10 / x));
        EXCEPTION WHEN others THEN RETURN -1; END $$";

#[tokio::test]
async fn a_simple_expression_beside_a_handler_computes_only_what_it_reaches() {
    assert_answered(CAREFUL, &["SELECT first_of('z', 'y')", "SELECT first_of('z', NULL)"]).await;
}

#[tokio::test]
async fn a_query_beside_a_handler_may_have_a_branch_that_planning_drops() {
    let trio = Trio::start(CAREFUL).await;
    let login = Login { trio: &trio, user: "freshet" };
    let dropped = ["SELECT search('id', '1')", "SELECT search('name', 'one')", "SELECT fallback(1, 0)"];
    login.assert_alike(&dropped, &["SELECT fallback(NULL, 0)"]).await;
}

#[tokio::test]
async fn a_function_may_have_the_name_of_a_type_that_its_call_cannot_mean() {
    let trio = Trio::start(
        "CREATE TYPE user_role AS ENUM ('admin'); CREATE DOMAIN email AS text; CREATE SCHEMA api;
         CREATE FUNCTION user_role(id bigint) RETURNS text RETURN 'admin';
         CREATE FUNCTION api.email(login text) RETURNS text RETURN login || '@example.com'",
    )
    .await;
    let login = Login { trio: &trio, user: "freshet" };
    login.assert_alike(&["SELECT user_role(1::bigint), api.email('a'::text)"], &[]).await;
    let casts = ["SELECT user_role('admin')", "SELECT public.email(1)"];
    trio.run("CREATE FUNCTION user_role(text) RETURNS text RETURN 'called'; CREATE FUNCTION email(int8) RETURNS int RETURN 0")
        .await;
    login.assert_alike(&["SELECT user_role(1)", "SELECT api.email('a')"], &casts).await;
}
