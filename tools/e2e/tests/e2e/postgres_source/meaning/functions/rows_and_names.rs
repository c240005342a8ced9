//! Rows, parameters and names in and around functions mean what they do on the source, or are refused.

use super::Login;
use crate::harness::connect;
use crate::postgres_source::Trio;
use crate::postgres_source::right_or_refused::try_sql;

const ORDERS: &str = "CREATE TABLE orders (id int PRIMARY KEY, total int, placed timestamp(0));
    INSERT INTO orders VALUES (1, 10), (2, 20);";

async fn assert_alike(schema: &str, everyday: &[&str], rare: &[&str]) -> Trio {
    let trio = Trio::start(&format!("{ORDERS} {schema}")).await;
    Login { trio: &trio, user: "freshet" }.assert_alike(everyday, rare).await;
    trio
}

fn plpgsql(signature: &str, body: &str) -> String {
    format!("CREATE FUNCTION {signature} LANGUAGE plpgsql AS $$ {body}; END $$;")
}

#[tokio::test]
async fn a_parameter_that_takes_a_domain_is_rounded_for_all_its_uses() {
    let schema = "CREATE DOMAIN amount AS numeric(8, 2); CREATE DOMAIN code AS varchar(3);
        CREATE TABLE payments (id int PRIMARY KEY, paid amount, kind code); INSERT INTO payments VALUES (1, 1.50, 'abc');
        CREATE FUNCTION is_allowed(amount) RETURNS bool STABLE LANGUAGE sql AS 'SELECT $1 < 1000';
        CREATE FUNCTION shown(code) RETURNS text STABLE LANGUAGE sql AS $$SELECT $1 || '.'$$";
    let by_kind = "SELECT shown($1), (SELECT count(*) FROM payments WHERE kind = $1)";
    let everyday = [
        "PREPARE p AS SELECT id FROM payments WHERE is_allowed($1) AND paid = $1;; EXECUTE p('1.499')",
        "PREPARE p AS SELECT is_allowed($1), (SELECT $1 + id FROM payments), $1::text;; EXECUTE p(1.499)",
        "PREPARE p AS SELECT is_allowed($1), $1;; EXECUTE p(NULL)",
        "PREPARE p AS SELECT id FROM payments WHERE paid = $1 AND is_allowed($1);; EXECUTE p('1.499')",
        "PREPARE p (numeric) AS SELECT id FROM payments WHERE is_allowed($1) AND paid = $1;; EXECUTE p('1.499')",
        "SELECT id FROM payments WHERE shown('abc  ') = 'abc.';; SELECT id FROM payments WHERE shown('abc ') = 'abc.'",
    ];
    let trio = assert_alike(schema, &everyday, &[]).await;
    let client = connect(&trio.replica.url()).await.unwrap();
    for setting in ["SET enable_nestloop = on", "SET enable_nestloop = off"] {
        try_sql(&client, setting).await.unwrap();
        let row = client.query_one(by_kind, &[&"abc  "]).await.unwrap();
        assert_eq!((row.get::<_, &str>(0), row.get::<_, i64>(1)), ("abc.", 1));
        assert!(client.query_one(by_kind, &[&None::<&str>]).await.is_ok());
    }
}

#[tokio::test]
async fn a_returned_row_must_have_the_types_of_the_result() {
    let schema = [
        "CREATE TYPE pair AS (a int, b int);".to_owned(),
        plpgsql("cast_row() RETURNS pair", "BEGIN RETURN ROW(1.5, 2)"),
        plpgsql("next_row() RETURNS SETOF pair", "DECLARE r record; BEGIN SELECT 1.5, 2 INTO r; RETURN NEXT r"),
        plpgsql("assigned() RETURNS pair", "DECLARE p pair; BEGIN p := ROW(1.5, 2); RETURN p"),
        plpgsql(
            "alike() RETURNS pair",
            "DECLARE r record; BEGIN SELECT id, total INTO r FROM orders WHERE id = 1; RETURN r",
        ),
    ];
    assert_alike(&schema.concat(), &["SELECT cast_row()", "SELECT next_row()", "SELECT assigned(), alike()"], &[])
        .await;
}

#[tokio::test]
async fn the_star_of_a_variable_stands_for_its_fields() {
    let of_first = |name: &str, conflict: &str, query: &str| {
        plpgsql(
            &format!("{name}() RETURNS SETOF orders"),
            &format!(
                "#variable_conflict {conflict}\n<<outermost>> DECLARE o orders; r record; n int;
                 BEGIN SELECT * INTO o FROM orders WHERE id = 1; r := o; RETURN QUERY {query}"
            ),
        )
    };
    let schema = [
        of_first("alone", "error", "SELECT o.*"),
        of_first("of_record", "error", "SELECT r.* WHERE to_json(r) IS NOT NULL"),
        of_first("labelled", "error", "SELECT outermost.o.* FROM orders"),
        of_first("apart", "use_column", "SELECT o.* UNION ALL SELECT o.* FROM orders o"),
        of_first("first", "use_variable", "SELECT o.* FROM orders o"),
        of_first("ambiguous", "error", "SELECT o.* FROM orders o"),
        of_first("of_scalar", "use_variable", "SELECT n.* FROM orders n"),
        of_first("as_json", "use_variable", "SELECT (to_json(o) ->> 'id')::int, 0, NULL::timestamp(0) FROM orders o"),
        of_first(
            "star_as_json",
            "use_variable",
            "SELECT (to_json(o.*) ->> 'id')::int, 0, NULL::timestamp(0) FROM orders o",
        ),
        of_first(
            "scalar_as_json",
            "use_variable",
            "SELECT length(to_json(n)::text), 0, NULL::timestamp(0) FROM orders n",
        ),
        "CREATE FUNCTION same(o orders) RETURNS SETOF orders LANGUAGE sql AS 'SELECT o.*';
         CREATE FUNCTION every_one(o orders) RETURNS SETOF orders LANGUAGE sql AS 'SELECT o.* FROM orders o';"
            .to_owned(),
    ];
    let call = |name| format!("SELECT * FROM {name}() ORDER BY 1");
    let everyday = ["alone", "of_record", "labelled", "apart", "first", "ambiguous", "of_scalar"].map(call);
    let rare = ["as_json", "star_as_json", "scalar_as_json"].map(call);
    let mut everyday = Vec::from_iter(everyday.iter().map(String::as_str));
    everyday.extend([
        "SELECT s.* FROM orders o, same(o) s ORDER BY 1",
        "SELECT s.* FROM orders o, every_one(o) s ORDER BY 1",
    ]);
    assert_alike(&schema.concat(), &everyday, &rare.each_ref().map(String::as_str)).await;
}

#[tokio::test]
async fn a_variable_does_not_pass_for_a_system_column_or_a_numbered_parameter() {
    let schema = [
        r#"CREATE FUNCTION is_table(tableoid int) RETURNS bool LANGUAGE sql AS 'SELECT tableoid = 5 FROM orders LIMIT 1';
           CREATE FUNCTION width(xmin int, xmax int) RETURNS int8 LANGUAGE sql
               AS 'SELECT count(*) FROM generate_series(xmin, xmax) g WHERE g > xmin';
           CREATE FUNCTION second(a int, "$1" int) RETURNS int LANGUAGE sql AS 'SELECT "$1"';"#
            .to_owned(),
        plpgsql(
            "past_counter() RETURNS int",
            "DECLARE o orders; BEGIN o.total := 7; FOR o IN 1..1 LOOP RETURN o.total; END LOOP",
        ),
    ];
    let rare = ["SELECT is_table(5)", "SELECT second(1, 2)"];
    assert_alike(&schema.concat(), &["SELECT width(1, 4)", "SELECT past_counter()"], &rare).await;
}

#[tokio::test]
async fn an_aggregate_is_over_the_rows_of_the_column_that_its_function_ignores() {
    let schema = "CREATE FUNCTION one(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1'";
    let everyday = [
        "SELECT (SELECT sum(one(i.id)) FROM orders i) FROM orders o",
        "SELECT (SELECT json_agg(i.* ORDER BY o.id, i.id)::jsonb FROM orders i) FROM orders o",
    ];
    assert_alike(schema, &everyday, &["SELECT (SELECT sum(one(o.id))) FROM orders o"]).await;
}

#[tokio::test]
async fn no_handler_catches_an_error_that_the_source_folds_away() {
    let guarded = |name: &str, value: &str| {
        plpgsql(
            &format!("{name}(s text) RETURNS text"),
            &format!("BEGIN RETURN {value}; EXCEPTION WHEN others THEN RETURN 'caught'"),
        )
    };
    let schema = [
        guarded("or_true", "s::int > 0 OR true"),
        guarded("plus_null", "s::int + NULL"),
        guarded("of_null", "mod(s::int, NULL)"),
        guarded("plain", "coalesce(nullif(s, '')::int, NULL) > 0 OR s = 'y'"),
    ];
    let rare = ["SELECT or_true('x')", "SELECT plus_null('x')", "SELECT of_null('x')"];
    assert_alike(&schema.concat(), &["SELECT plain('x'), or_true('1')"], &rare).await;
}

#[tokio::test]
async fn a_table_of_the_source_is_not_hidden_by_one_that_only_replicas_have() {
    let schema = "CREATE TABLE freshet_indexes (id int PRIMARY KEY); INSERT INTO freshet_indexes VALUES (7);
        CREATE VIEW pg_get_keywords AS SELECT 8; CREATE TABLE pg_control_checkpoint (id int PRIMARY KEY)";
    let everyday = [
        "TABLE freshet_indexes",
        "TABLE pg_get_keywords",
        "TABLE pg_control_checkpoint",
        "SELECT count(*) > 100 FROM pg_get_keywords()",
    ];
    let trio = assert_alike(schema, &everyday, &[]).await;
    let client = connect(&trio.replica.url()).await.unwrap();
    assert!(try_sql(&client, "SELECT table_name FROM pg_catalog.freshet_indexes").await.is_ok());
    assert!(try_sql(&client, "SELECT state FROM freshet_tables").await.is_ok());
}

#[tokio::test]
async fn a_setting_is_made_where_the_source_makes_it() {
    let schema = "CREATE FUNCTION as_acme() RETURNS int STABLE SET app.tenant = 'acme' LANGUAGE sql AS 'SELECT 1'";
    let is_missing = "SELECT current_setting('app.tenant', true) IS NULL";
    let everyday = [
        format!("SELECT as_acme();; {is_missing}"),
        format!("SELECT as_acme() FROM orders WHERE total < 0;; {is_missing}"),
        format!("SELECT CASE WHEN total < 0 THEN as_acme() END FROM orders;; {is_missing}"),
    ];
    let rare = [format!("SELECT set_config('app.tenant', 'a', false) OFFSET 1;; {is_missing}")];
    assert_alike(schema, &everyday.each_ref().map(String::as_str), &rare.each_ref().map(String::as_str)).await;
}

#[tokio::test]
async fn a_raised_code_steers_nothing_from_within_a_loop_over_rows() {
    let schema = [
        plpgsql("fail(code text) RETURNS int", "BEGIN RAISE 'the carrier is away' USING ERRCODE = code"),
        plpgsql(
            "looped(code text) RETURNS int",
            "DECLARE n int; BEGIN FOR n IN SELECT fail(code) FROM orders LOOP END LOOP; RETURN n",
        ),
    ];
    let trio = assert_alike(&schema.concat(), &["SELECT looped('P0001')"], &[]).await;
    let client = connect(&trio.replica.url()).await.unwrap();
    // A code that the node took for its own would close the session, or become 40001 within this snapshot.
    for code in ["08006", "55006"] {
        try_sql(&client, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE orders").await.unwrap();
        let error = try_sql(&client, &format!("SELECT looped('{code}')")).await.unwrap_err();
        assert_eq!(error.code().map(|it| it.code()), Some(code));
        try_sql(&client, "ROLLBACK").await.unwrap();
    }
}

#[tokio::test]
async fn a_helper_is_not_called_from_the_list_of_tables() {
    let schema = r#"CREATE FUNCTION "least"(orders) RETURNS int LANGUAGE sql AS 'SELECT $1.total';
        CREATE FUNCTION "normalize"(varchar) RETURNS text LANGUAGE sql AS $$SELECT 'own'$$"#;
    let rare = [
        r#"SELECT * FROM "row of"(1, 2)"#,
        r#"SELECT * FROM orders, LATERAL "with precision"(placed, 0)"#,
        r#"SELECT * FROM "->>"('{"a": 1}'::json, 'a')"#,
        r#"SELECT "zone of a writer"('UTC')"#,
        r#"SELECT "sees objects of"(10, 'USAGE')"#,
        "SELECT normalize('a'::varchar)",
    ];
    assert_alike(schema, &["SELECT o.least FROM orders o ORDER BY 1"], &rare).await;
}

#[tokio::test]
async fn a_row_that_is_made_for_a_table_is_held_to_its_columns() {
    let schema = "CREATE DOMAIN positive AS int CHECK (VALUE > 0);
        CREATE TABLE stock (id int PRIMARY KEY, units positive);
        CREATE FUNCTION units_of(stock) RETURNS int LANGUAGE sql AS 'SELECT $1.units';
        CREATE FUNCTION placed_of(orders) RETURNS text LANGUAGE sql AS 'SELECT $1.placed::text';
        CREATE FUNCTION order_at(timestamp) RETURNS orders LANGUAGE sql AS 'SELECT ROW(1, 2, $1)::orders'";
    let everyday = [
        "SELECT order_at('2024-01-01 10:00:00.6')",
        "SELECT (order_at('2024-01-01 10:00:00.6')).placed FROM orders WHERE id = 1",
        "SELECT placed_of(q) FROM (SELECT * FROM orders) q",
    ];
    let rare = [
        "SELECT placed_of(q) FROM (SELECT 1, 2 AS b, timestamp '2024-01-01 10:00:00.6') q",
        "SELECT units_of(q) FROM (SELECT 1 AS id, -1 AS units) q",
    ];
    assert_alike(schema, &everyday, &rare).await;
}

#[tokio::test]
async fn aliases_do_not_name_by_place_the_columns_of_a_star_that_lacks_one() {
    let schema = "CREATE TABLE users (id int PRIMARY KEY, name text, password text, city text);
        INSERT INTO users VALUES (1, 'Ann', 'secret', 'Oslo')";
    let trio = Trio::start_with(schema, &["--exclude-columns", "users.password"]).await;
    let everyday = [
        "SELECT c FROM (SELECT id, name, city FROM users) q (a, b, c)",
        "SELECT city, v FROM (SELECT * FROM users) q, (VALUES (1)) w (v)",
    ];
    let rare = [
        "SELECT c FROM (SELECT * FROM users) q (a, b, c)",
        "SELECT c FROM (SELECT q.* FROM (SELECT u.* FROM users u) q) r (a, b, c)",
        "WITH q (a, b, c) AS (SELECT * FROM users) SELECT c FROM q",
        "WITH q AS (TABLE users) SELECT c FROM q r (a, b, c)",
    ];
    Login { trio: &trio, user: "freshet" }.assert_alike(&everyday, &rare).await;
}

#[tokio::test]
async fn a_valid_call_of_a_built_in_function_is_not_blamed() {
    let everyday = [
        "SELECT '[]'::jsonb #- '{a}', jsonb_set('[]', '{a}', '1', false), jsonb_set('[]', '{0}', '1')",
        "SELECT gcd(true, 8)",
    ];
    let rare = [
        "SELECT gcd(total::numeric, 8), lcm(total::numeric, 8) FROM orders",
        "SELECT bit_length('a'::bytea)",
        "SELECT trim('x'::bytea FROM 'xax'::bytea)",
        "SELECT pg_size_pretty(sum(total::int8)) FROM orders",
        "SELECT make_timestamptz(2024, 1, 1, 0, 0, 0, 'UTC')",
        "SELECT int4('1'::jsonb)",
        "SELECT age(NULL::xid)",
        "SELECT string_agg('a'::bytea, 'b'::bytea) FROM orders",
    ];
    assert_alike("", &everyday, &rare).await;
}
