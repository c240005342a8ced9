//! Forms of SQL that few reports have. A replica answers them as its source does, or refuses.

use super::Trio;
use super::right_or_refused::{Answers, ask, assert_right, assert_right_or_refused};
use crate::harness::{Shows, connect, expect_failure, sql, wait_for};

async fn answers(schema: &str, queries: &[&str]) -> Vec<Answers> {
    Answers::to_each(&Trio::start(schema).await, queries).await
}

#[tokio::test]
async fn values_series_and_recursions_keep_their_order_under_a_correlated_limit() {
    let schema = "CREATE TABLE orders (id int PRIMARY KEY, total int, phone int, mobile int);
        INSERT INTO orders SELECT g, g * 37 % 3000, nullif(g % 4, 0), g FROM generate_series(1, 300) g";
    let queries = [
        "SELECT band, count(*) FROM (SELECT (SELECT name FROM (VALUES (100, 'low'), (1000, 'mid'), (100000, 'high'))
            AS bands (top, name) WHERE total < top LIMIT 1) AS band FROM orders) AS banded GROUP BY band ORDER BY band",
        "SELECT sum((SELECT n FROM (VALUES (phone), (mobile), (-1)) AS numbers (n) WHERE n IS NOT NULL LIMIT 1))
            FROM orders",
        "SELECT sum((SELECT g FROM generate_series(1, 100) g WHERE g * g >= total LIMIT 1)) FROM orders",
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 60)
            SELECT sum((SELECT n FROM r WHERE n * n >= total LIMIT 1)) FROM orders",
        "SELECT string_agg(g::text, ','), sum(DISTINCT g % 3) FROM generate_series(1, 9) g",
        "WITH bands (cap) AS (VALUES (100), (1000), (100000))
            SELECT sum((SELECT cap FROM bands WHERE total < cap AND cap IN (SELECT cap FROM bands) LIMIT 1)) FROM orders",
        "SELECT sum(g) FROM orders,
            LATERAL (SELECT g FROM generate_series(100, 1, -1) g WHERE g * g <= total OFFSET 1 LIMIT 2) AS next",
        "SELECT (SELECT string_agg(g::text, ',') FROM generate_series(60, 1, -1) g WHERE g * g >= total),
            ARRAY(SELECT n FROM (VALUES (phone), (mobile), (-1)) AS numbers (n) WHERE n > 0) FROM orders ORDER BY id",
        "SELECT g % 3, md5(string_agg(g::text, ',')) FROM generate_series(1, 50000) g GROUP BY 1 ORDER BY 1",
    ];
    let answers = answers(schema, &queries).await;
    assert_right(&answers);
}

#[tokio::test]
async fn a_series_keeps_its_order_under_a_limit_beside_correlated_subqueries() {
    let (series, is_free) =
        ("generate_series(90, 1, -1) g", "(SELECT count(*) FROM shares WHERE id = g AND units = 0) = 0");
    let is_below = "g <= (SELECT max(id) FROM shares WHERE id <= a.id)";
    let for_each = |subquery: &str| format!("SELECT {subquery} FROM shares a ORDER BY id");
    let queries = [
        format!("SELECT g FROM {series} WHERE {is_free} LIMIT 3"),
        format!("SELECT g FROM (SELECT g FROM {series} WHERE {is_free} LIMIT 9) AS few WHERE {is_free} OFFSET 1 LIMIT 3"),
        format!("SELECT array_agg(g) FROM (SELECT g FROM {series} WHERE {is_free} LIMIT 3) AS few"),
        format!("SELECT g, (SELECT max(units) FROM shares WHERE id = g) FROM {series} OFFSET 2 LIMIT 3"),
        "SELECT g FROM (VALUES (5), (1), (9), (2)) AS v (g) WHERE g = 0 OR EXISTS (SELECT FROM shares WHERE id = g) LIMIT 1".to_owned(),
        for_each(&format!("(SELECT array_agg(g) FROM (SELECT g FROM {series} WHERE g <= a.id LIMIT 3) AS few)")),
        for_each(&format!("(SELECT array_agg(g) FROM (SELECT g FROM {series} WHERE {is_below} LIMIT 3) AS few)")),
        for_each(&format!("ARRAY(SELECT g FROM (VALUES (50), (a.id), (9), (a.units)) AS v (g) WHERE {is_below} LIMIT 2)")),
        for_each(&format!("(SELECT g FROM (SELECT g FROM {series} WHERE g <= a.id LIMIT 5) AS few WHERE {is_free} LIMIT 1)")),
    ];
    assert_right(&answers(SHARES, &queries.each_ref().map(String::as_str)).await);
}

#[tokio::test]
async fn a_series_keeps_its_order_where_a_subquery_is_computed_after_the_limit() {
    let counted = "SELECT g, (SELECT count(*) FROM shares WHERE id = g + 1) AS next FROM";
    let queries = [
        format!("{counted} generate_series(20, 1, -1) g LIMIT 5"),
        format!("{counted} (VALUES (5), (1), (9), (2)) AS v (g) OFFSET 1"),
        format!("SELECT * FROM ({counted} generate_series(20, 1, -1) g LIMIT 9) AS few WHERE next > 0 LIMIT 3"),
    ];
    assert_right(&answers(SHARES, &queries.each_ref().map(String::as_str)).await);
}

#[tokio::test]
async fn an_on_clause_guards_a_where_clause_beside_a_lateral_subquery() {
    let guarded = |laterals: &str| {
        format!(
            "SELECT l0.id FROM shares l0 {laterals} JOIN shares b ON b.id = l0.id AND l0.units <> 0
            WHERE 100 / l0.units > 30 ORDER BY 1"
        )
    };
    let queries =
        [guarded("CROSS JOIN LATERAL (SELECT max(id) FROM shares WHERE id < l0.id + 2) l1"), guarded(&chain("JOIN"))];
    assert_right(&answers(SHARES, &queries.each_ref().map(String::as_str)).await);
}

#[tokio::test]
async fn a_condition_on_a_join_key_is_not_asked_of_the_other_table() {
    let queries = [
        "SELECT count(*) FROM shares a JOIN shares b ON b.units = a.id WHERE 100 / a.id > 20",
        "SELECT count(*) FROM shares b JOIN shares a ON b.units = a.id AND 100 / a.id > 20",
        "SELECT count(*), count(b.id) FROM shares a LEFT JOIN shares b ON b.units = a.id WHERE 100 / a.id > 20",
        "SELECT count(*), count(b.id) FROM shares a LEFT JOIN shares b ON b.units = a.id AND 100 / a.id > 40",
        "SELECT count(*) FROM shares a JOIN shares b ON b.units = a.id WHERE 100 / a.id > b.id",
        "SELECT count(*) FROM shares a JOIN shares b ON b.units = a.id
            WHERE 100 / a.id > 20 AND a.id < 4 AND 100 / b.id > 2",
        "SELECT count(*) FROM (SELECT a.id FROM shares a JOIN shares b ON b.units = a.id WHERE a.id <> b.id) AS pairs
            JOIN shares c ON c.units = pairs.id WHERE 100 / pairs.id > 20",
        "SELECT count(*) FROM shares a WHERE id IN (SELECT units FROM shares) AND 100 / id > 20",
        "SELECT count(*) FROM shares a WHERE NOT EXISTS (SELECT FROM shares WHERE units = a.id) AND 100 / id > 5",
    ];
    assert_right(&answers(SHARES, &queries).await);
}

#[tokio::test]
async fn a_using_column_of_intervals_is_grouped_under_either_name() {
    let schema = "CREATE TABLE plans (id int PRIMARY KEY, span interval); INSERT INTO plans VALUES (1, '1 day')";
    let queries = [
        "SELECT span, count(*) FROM plans a JOIN plans b USING (span) GROUP BY a.span",
        "SELECT a.span, count(*) FROM plans a JOIN plans b USING (span) GROUP BY span",
        "SELECT span, count(*) FROM plans a JOIN plans b USING (span) GROUP BY a.id",
        "SELECT DISTINCT ON (a.span) b.id FROM plans a JOIN plans b USING (span) ORDER BY span",
    ];
    assert_right(&answers(schema, &queries).await);
}

#[tokio::test]
async fn a_lateral_subquery_uses_the_tables_before_it_only_in_subqueries_of_its_own() {
    let queries = [
        "SELECT * FROM shares a, LATERAL (SELECT (SELECT max(id) FROM shares WHERE units = a.units)) AS last ORDER BY 1",
        "SELECT * FROM shares a LEFT JOIN LATERAL (SELECT EXISTS (SELECT FROM shares WHERE id = a.units)) AS known ON true ORDER BY 1",
        "SELECT a.id, b.id FROM shares a JOIN LATERAL (SELECT id FROM shares
            WHERE id IN (SELECT units FROM shares WHERE id = a.id + 1)) b ON true ORDER BY 1",
        "SELECT (SELECT sum(last) FROM shares a,
            LATERAL (SELECT (SELECT max(id) FROM shares WHERE units = a.units AND id < o.id)) l (last)) FROM shares o ORDER BY id",
    ];
    assert_right(&answers(SHARES, &queries).await);
}

#[tokio::test]
async fn a_subquery_that_lists_values_does_not_make_a_limit_wait_for_an_endless_recursion() {
    let schema = "CREATE TABLE tags (name text PRIMARY KEY); INSERT INTO tags VALUES ('new')";
    let query = "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r)
        SELECT n, (SELECT string_agg(name, ',') FROM tags) FROM r LIMIT 2";
    let trio = Trio::start(schema).await;
    trio.catch_up(&trio.replica).await;
    assert_eq!(sql(&trio.replica.connect().await, query).await, ["1|new", "2|new"]);
}

#[tokio::test]
async fn set_config_takes_effect_at_once_and_even_if_its_result_is_not_used() {
    let schema = "CREATE TABLE events (id int PRIMARY KEY, at timestamptz); INSERT INTO events VALUES (1, '2023-12-31 23:00+00')";
    let trio = Trio::start(schema).await;
    let at_once = "SELECT set_config('TimeZone', 'Asia/Tokyo', true), at::date FROM events";
    let unused = "WITH zone AS (SELECT set_config('TimeZone', 'Asia/Tokyo', false)) SELECT 1 FROM zone";
    let answers =
        [Answers::to(&trio, &[at_once]).await, Answers::to(&trio, &[unused, "SELECT at::date FROM events"]).await];
    assert_right_or_refused(&answers);
    let hidden = [
        "SELECT count(*) FROM (SELECT set_config('app.tenant', 'north', false)) AS tenant",
        "SELECT current_setting('app.tenant')",
    ];
    let beside = "SELECT set_config('TimeZone', 'Asia/Tokyo', true), timestamptz '2023-12-31 23:00+00'";
    let read = "SET app.tenant = 'south';
        SELECT set_config('app.tenant', 'north', false), current_setting('app.tenant') FROM events a, events b";
    assert_right_or_refused(&[Answers::to(&trio, &hidden).await]);
    assert_right_or_refused(&Answers::to_each(&trio, &[beside, read]).await);
    let everyday = [
        "SELECT pg_catalog.set_config('TimeZone', 'Asia/Tokyo', false), set_config('app.tenant', 'north', false)",
        "SELECT set_config(name, 'Asia/Tokyo', false) FROM pg_settings WHERE name = 'TimeZone'",
        "SELECT set_config('TimeZone', (SELECT 'Asia/Tokyo' FROM events WHERE id = 1), false)",
        "SELECT current_setting('TimeZone'), set_config('TimeZone', 'Asia/Tokyo', false)",
        "SELECT set_config('app.event', id::text, false), at FROM events",
    ];
    for change in everyday {
        assert_right(&[Answers::to(&trio, &[change, "SELECT at::date FROM events"]).await]);
    }
}

/// Each query has one answer whatever is drawn, or all but certainly.
#[tokio::test]
async fn random_is_drawn_once_for_each_row() {
    let schema = "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items SELECT generate_series(1, 40000)";
    let queries = [
        "SELECT avg(CASE WHEN random() < 0.5 THEN 10 END) = 10 AND avg(CASE WHEN random() < 0.4 THEN 10 END) = 10
            FROM items",
        "SELECT avg(10) FILTER (WHERE random() < 0.5) = 10 AND avg(20) FILTER (WHERE random() < 0.4) = 20 FROM items",
        "SELECT var_pop(1000000 + (random() < 0.5)::int) BETWEEN 0.24 AND 0.26 FROM items",
        "SELECT string_agg(DISTINCT floor(random() * 8)::text, ',') FROM items",
        "SELECT count(*) FROM items WHERE floor(random() * 2)::int = ANY (ARRAY[0, 1 + id * 0])",
        "SELECT bool_and(mean = 10) FROM (SELECT avg(CASE WHEN random() < 0.5 THEN 10 END) OVER () AS mean
            FROM items GROUP BY id % 1000) AS means",
        "SELECT count(DISTINCT (floor(random() * 4), 1)) FILTER (WHERE random() < 0.5) FROM items",
        "SELECT array_agg(DISTINCT floor(random() * 4) ORDER BY floor(random() * 4) DESC) FROM items",
        "SELECT avg(10 / (id % 2) + 0 * random()) FILTER (WHERE id % 2 = 1) FROM items",
    ];
    let copied = [
        "SELECT count(*) > 15000 FROM items WHERE (floor(random() * 2), 1) < (1, 0)",
        "SELECT count(*) FROM items WHERE floor(random() * 2) IN (0, 1 + 0 * random())",
    ];
    let answers = answers(schema, &[&queries[..], &copied].concat()).await;
    assert_right(&answers[..queries.len()]);
    assert_right_or_refused(&answers);
}

#[tokio::test]
async fn an_order_after_parentheses_is_applied_before_the_limit_in_them() {
    let schema = "CREATE TABLE scores (id int PRIMARY KEY); INSERT INTO scores SELECT generate_series(1, 7)";
    let queries = [
        "(SELECT id FROM scores LIMIT 3) ORDER BY id DESC",
        "(SELECT id FROM scores OFFSET 5) ORDER BY id DESC",
        "(SELECT id FROM scores FETCH FIRST 2 ROWS ONLY) ORDER BY id DESC",
        "(SELECT -id AS id FROM scores) ORDER BY id + 0 LIMIT 1",
        "((SELECT id FROM scores LIMIT 3)) ORDER BY id DESC",
        "(SELECT id FROM scores UNION SELECT 9 OFFSET 1) ORDER BY 1 DESC LIMIT 2",
        "WITH few AS (SELECT id / 2 AS half FROM scores) (SELECT half FROM few) ORDER BY half DESC FETCH FIRST 1 ROW WITH TIES",
    ];
    let answers = answers(schema, &queries).await;
    assert_right(&answers);
}

#[tokio::test]
async fn a_name_in_parentheses_groups_by_the_column_before_the_output() {
    let schema = "CREATE TABLE orders (id int PRIMARY KEY, placed timestamp);
        INSERT INTO orders VALUES (1, '2024-01-05'), (2, '2024-01-20'), (3, '2024-02-01')";
    let queries = [
        "SELECT date_trunc('month', placed) AS placed, count(*) FROM orders GROUP BY (placed) ORDER BY 1",
        "SELECT id % 2 AS id, count(*) FROM orders GROUP BY (id) ORDER BY 1",
    ];
    let answers = answers(schema, &queries).await;
    assert_right(&answers);
}

#[tokio::test]
async fn a_select_list_may_begin_with_a_column_named_top() {
    let schema = "CREATE TABLE boxes (id int PRIMARY KEY, top int); INSERT INTO boxes VALUES (1, 5)";
    assert_right(&answers(schema, &["SELECT top FROM boxes", "SELECT DISTINCT top - 1 FROM boxes"]).await);
}

#[tokio::test]
async fn a_using_join_of_two_types_shows_the_side_that_has_their_common_type() {
    let schema = "CREATE TABLE sales (sku int PRIMARY KEY, cost numeric(8, 2), weight int);
        CREATE TABLE prices (sku bigint PRIMARY KEY, cost numeric, weight numeric);
        INSERT INTO sales VALUES (1, 5, 1); INSERT INTO prices VALUES (1, 5, 1.0)";
    let queries = [
        "SELECT * FROM prices NATURAL JOIN sales",
        "SELECT * FROM sales NATURAL LEFT JOIN prices",
        "SELECT sku, prices.cost FROM sales JOIN prices USING (sku) GROUP BY prices.sku",
        "SELECT sales.cost, prices.weight FROM sales NATURAL JOIN prices",
        "SELECT cost FROM (SELECT 5 AS cost UNION ALL SELECT 6) AS given JOIN prices USING (cost) WHERE cost > 1",
    ];
    let unlike = [
        "SELECT cost FROM sales JOIN prices USING (cost)",
        "SELECT weight FROM sales JOIN prices USING (weight)",
        "SELECT * FROM sales NATURAL JOIN prices",
    ];
    let answers = answers(schema, &[&queries[..], &unlike].concat()).await;
    assert_right(&answers[..queries.len()]);
    assert_right_or_refused(&answers);
}

#[tokio::test]
async fn a_using_join_does_not_show_a_domain_on_the_right_for_another_type_on_the_left() {
    let schema = "CREATE DOMAIN amount AS numeric; CREATE DOMAIN level AS float8;
        CREATE TABLE sales (sku int PRIMARY KEY, cost numeric(8, 2), weight int, tilt float4);
        CREATE TABLE prices (sku int PRIMARY KEY, cost amount, weight amount, tilt level);
        INSERT INTO sales VALUES (1, 5, 1, '-0'); INSERT INTO prices VALUES (1, 5, 1.0, 0)";
    let queries = [
        "SELECT cost FROM sales JOIN prices USING (cost)",
        "SELECT weight FROM sales JOIN prices USING (weight)",
        "SELECT tilt FROM sales JOIN prices USING (tilt)",
    ];
    assert_right_or_refused(&answers(schema, &queries).await);
}

#[tokio::test]
async fn a_using_join_shows_the_side_that_needs_no_conversion() {
    let schema = "CREATE EXTENSION citext; CREATE DOMAIN address AS citext;
        CREATE TABLE sales (sku int PRIMARY KEY, cost numeric(8, 2), weight int, email address);
        CREATE TABLE prices (sku int PRIMARY KEY, cost numeric, weight numeric, email citext);
        INSERT INTO sales VALUES (1, 5, 1, 'ANN@x.com'); INSERT INTO prices VALUES (1, 5, 1.0, 'ann@x.com')";
    let queries = [
        "SELECT cost FROM sales JOIN prices USING (cost)",
        "SELECT weight FROM sales JOIN prices USING (weight)",
        "SELECT * FROM sales NATURAL JOIN prices",
        "SELECT email FROM sales JOIN prices USING (email)",
    ];
    let answers = answers(schema, &queries).await;
    assert_right(&answers);
}

#[tokio::test]
async fn a_using_join_of_a_column_with_a_hidden_precision_is_right_or_refused() {
    let schema = "CREATE TABLE fitted (id int PRIMARY KEY, span interval minute, spans interval minute[], costs numeric(5, 2)[], codes char(3)[]);
        CREATE TABLE plain (id int PRIMARY KEY, span interval, spans interval[], costs numeric[], codes bpchar[]);
        INSERT INTO fitted VALUES (1, '24:00', '{24:00}', '{5}', '{a}'), (2, '1:00', '{1:00}', '{6}', '{abc}');
        INSERT INTO plain VALUES (1, '1 day', '{1 day}', '{5}', '{a}'), (2, '1:00', '{1:00}', '{6.00}', '{abc}')";
    let trio = Trio::start(schema).await;
    for column in ["span", "spans", "costs", "codes"] {
        let queries = [
            format!("SELECT {column} FROM fitted JOIN plain USING ({column}) WHERE plain.id = 2"),
            format!("SELECT fitted.{column}, plain.{column} FROM fitted JOIN plain USING ({column}) ORDER BY plain.id"),
            format!("SELECT {column} FROM fitted JOIN plain USING ({column}) WHERE plain.id = 1"),
        ];
        let answers = Answers::to_each(&trio, &queries.each_ref().map(String::as_str)).await;
        assert_right(&answers[..2]);
        assert_right_or_refused(&answers);
    }
}

#[tokio::test]
async fn a_using_join_knows_a_domain_through_views_subqueries_and_expressions() {
    let schema = "CREATE DOMAIN amount AS numeric; CREATE DOMAIN other AS numeric;
        CREATE TABLE sales (id int PRIMARY KEY, cost amount, second other, costs amount[], plain numeric);
        CREATE TABLE prices (id int PRIMARY KEY, cost numeric); CREATE VIEW sold AS SELECT cost FROM sales;
        INSERT INTO sales VALUES (1, 5.0, 5.000, '{5.0}', 5.0000); INSERT INTO prices VALUES (1, 5.00)";
    let sides = [
        "SELECT * FROM sold",
        "SELECT second FROM sales",
        "SELECT cost + 0 FROM sales",
        "SELECT +cost FROM sales",
        "SELECT cost::numeric FROM sales",
        "SELECT coalesce(cost, (cost)) FROM sales",
        "SELECT coalesce(cost, second) FROM sales",
        "SELECT greatest(cost, cost) FROM sales",
        "SELECT nullif(cost, 0) FROM sales",
        "SELECT CASE WHEN id > 0 THEN cost END FROM sales",
        "SELECT CASE WHEN id > 0 THEN cost ELSE cost END FROM sales",
        "SELECT max(cost) FROM sales",
        "SELECT cost FROM sales GROUP BY cost",
        "SELECT first_value(cost) OVER () FROM sales",
        "SELECT lag(cost, 0) OVER () FROM sales",
        "SELECT (SELECT cost FROM sales)",
        "VALUES ((SELECT cost FROM sales))",
        "SELECT cost FROM sales UNION SELECT cost FROM sold",
        "SELECT cost FROM sales EXCEPT SELECT plain + 1 FROM sales",
        "SELECT cost FROM sales JOIN sold USING (cost)",
        "WITH kept AS (SELECT DISTINCT cost FROM sales) SELECT * FROM kept",
    ];
    let from_arrays =
        ["SELECT costs[1] FROM sales", "SELECT unnest(costs) FROM sales", "SELECT (array_agg(cost))[1] FROM sales"];
    let joins = |side: &&str| {
        let side = format!("({side}) AS side (cost)");
        [
            format!("SELECT cost FROM {side} JOIN prices USING (cost)"),
            format!("SELECT cost FROM (SELECT 5) AS five (cost) NATURAL JOIN {side}"),
        ]
    };
    let queries: Vec<_> = sides.iter().chain(&from_arrays).flat_map(joins).collect();
    let answers = answers(schema, &Vec::from_iter(queries.iter().map(String::as_str))).await;
    assert_right(&answers[..2 * sides.len()]);
    assert_right_or_refused(&answers);
}

#[tokio::test]
async fn corners_of_types_functions_and_syntax_are_as_on_the_source() {
    let schema = "CREATE EXTENSION citext; CREATE DOMAIN pair AS int[]; CREATE DOMAIN price AS numeric(5, 2);
        CREATE TYPE mood AS ENUM ('sad', 'glad');
        CREATE TABLE things (id int PRIMARY KEY, email citext, p pair, cost price, at timestamp, key int, mood mood);
        INSERT INTO things VALUES (1, 'Ann@X.com', '{3,2}', 2.5, '2024-03-10 02:30', 2, 'glad');
        CREATE FUNCTION two(int, int) RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE FUNCTION one(text) RETURNS int LANGUAGE sql AS 'SELECT 1'";
    let queries = [
        "SELECT greatest(a.proargtypes, b.proargtypes)::text FROM pg_proc a, pg_proc b
            WHERE a.proname = 'two' AND b.proname = 'one'",
        "SELECT coalesce(proargtypes, proargtypes) FROM pg_proc WHERE proname = 'two'",
        "SET TIME ZONE 'America/New_York'; SELECT nullif(at, timestamptz '2000-01-01') FROM things",
        "SELECT substring('ab' FROM 'a(x){0}') IS NULL",
        "SELECT regexp_match('ab', '(x){0}a')",
        "SELECT ARRAY[p, p] FROM things",
        "SELECT lag(cost, 1, '0') OVER () FROM things",
        "SELECT count(*) FROM (SELECT email FROM things UNION SELECT 'ann@x.com' FROM things GROUP BY 1) AS emails",
        "SELECT true::name",
        "SELECT substring('abcdef' FROM 1 FOR key + 1) FROM things",
        "SELECT mood 'sad' FROM things",
        r#"SELECT * FROM json_to_record('{"a": "\u0041"}') AS r (a json)"#,
        "SELECT interval '-2147483648 months -2147483648 days -9223372036854775808 us'",
    ];
    let answers = answers(schema, &queries).await;
    assert_right_or_refused(&answers);
}

#[tokio::test]
async fn the_neighbours_of_those_corners_are_as_on_the_source_too() {
    let schema = "CREATE EXTENSION citext; CREATE DOMAIN pair AS int[]; CREATE DOMAIN price AS numeric(5, 2);
        CREATE TABLE things (id int PRIMARY KEY, email citext, p pair, cost price, costs price[], at timestamp, no int, span interval);
        INSERT INTO things VALUES (1, 'Ann@X.com', '{3,2}', 2.5, '{1}', '2024-03-10 02:30', 2,
            '-2147483648 months -2147483648 days'::interval - interval '1 us' * 2 ^ 62 - interval '1 us' * 2 ^ 62);
        CREATE FUNCTION two(int, int) RETURNS int LANGUAGE sql AS 'SELECT 1'";
    let answered = [
        "SET TIME ZONE 'America/New_York'; SELECT nullif(at, now()), nullif(at, at::timestamptz) IS NULL, nullif(at, NULL::timestamptz) FROM things",
        "SET TIME ZONE 'Pacific/Apia'; SELECT nullif(date '2011-12-30', now())",
        "SELECT lag(cost, 1, '0') OVER (), lead(cost, 1, 0) OVER (), lag(cost, 1, NULL) OVER () FROM things",
        "SELECT count(*) FROM (SELECT email FROM things UNION SELECT 'ann@x.com' FROM things GROUP BY 1) AS emails",
        "SELECT count(*) FROM (SELECT email FROM things UNION (SELECT 'ann@x.com' AS a ORDER BY a)) AS emails",
        "SELECT count(*) FROM (SELECT email FROM things UNION SELECT 'ann@x.com' FROM things GROUP BY id) AS emails",
        "SELECT true::name, '10.0.0.1'::inet::name",
        "SELECT substring('abcdef' FROM 1 FOR no + 1) FROM things",
        r#"SELECT * FROM json_to_record('{"a": "\u0041\/", "b": ["\u0041"]}') AS r (a json, b json)"#,
        "SELECT proargtypes::oid[]::text, coalesce(proallargtypes, proargtypes), coalesce(proargtypes::oid[], '{}') FROM pg_proc WHERE proname = 'two'",
        "SELECT 'ab' ~ 'a(x){0}', ARRAY[p::int[], p], array_append(costs, 0::numeric) FROM things",
        "SELECT array_agg(p) FROM things",
        "SELECT span FROM things",
    ];
    let rare = [
        "SELECT (proargtypes) FROM pg_proc WHERE proname = 'two'",
        "SELECT CASE WHEN oid > 0 THEN proargtypes END FROM pg_proc WHERE proname = 'two'",
        "SELECT nullif(proargtypes, '1') FROM pg_proc WHERE proname = 'two'",
        "SELECT ARRAY(SELECT p FROM things)",
        "SELECT ARRAY[p]::text[] FROM things",
        "SELECT array_append(costs, '0') FROM things",
        r"SELECT regexp_replace('ab', '(x){0}(a)', '[\2]')",
        "SELECT span + interval '1 day', isfinite(span) FROM things",
    ];
    let answers = answers(schema, &[&answered[..], &rare].concat()).await;
    assert_right_or_refused(&answers);
    assert_right(&answers[..answered.len()]);
}

#[tokio::test]
async fn an_expression_is_not_computed_for_the_rows_that_its_guard_leaves_out() {
    let schema = "CREATE TABLE mixed (id int PRIMARY KEY, kind text, value text, tags jsonb, units int);
        INSERT INTO mixed SELECT g, 'number', g, '[1, 2]', g % 10 FROM generate_series(1, 100) g;
        UPDATE mixed SET kind = 'word', value = 'abc', tags = '{}' WHERE units = 0";
    let queries = [
        "SELECT sum(CASE WHEN jsonb_typeof(tags) = 'array' THEN (SELECT count(*) FROM jsonb_array_elements(tags)) END)
            FROM mixed",
        "SELECT sum(CASE WHEN units <> 0 THEN (SELECT 100 / units) END) FROM mixed",
        "SELECT sum(value::int) FILTER (WHERE kind = 'number') OVER () FROM mixed LIMIT 1",
        "SELECT sum(DISTINCT 100 / units) FILTER (WHERE units <> 0) FROM mixed",
        "SELECT max(coalesce(kind, substr(value, 1, units - 5))) FROM mixed",
    ];
    let answers = answers(schema, &queries).await;
    assert_right(&answers);
}

#[tokio::test]
async fn every_kind_of_guard_holds_for_every_kind_of_subquery_and_aggregate() {
    let schema = "CREATE TABLE mixed (id int PRIMARY KEY, kind text, value text, tags jsonb, units int);
        INSERT INTO mixed SELECT g, 'number', g, '[1, 2]', g % 10 FROM generate_series(1, 100) g;
        UPDATE mixed SET kind = 'word', value = 'abc', tags = '{}' WHERE units = 0";
    let of_rows = [
        "CASE kind WHEN 'word' THEN 0 ELSE (SELECT value::int) END",
        "CASE WHEN units = 0 THEN 0 WHEN EXISTS (SELECT FROM mixed b WHERE b.id > 500 / m.units) THEN 1 ELSE 2 END",
        "CASE WHEN units <> 0 THEN (SELECT count(*) FROM mixed b WHERE 100 / m.units > 20) END",
        "CASE WHEN units <> 0 THEN CASE WHEN 100 / units > 20 THEN (SELECT 100 / units) END END",
        "CASE WHEN units <> 0 THEN 100 / units IN (SELECT id FROM mixed WHERE id > 20) END",
        "CASE WHEN units <> 0 THEN id > ALL (SELECT b.id / m.units FROM mixed b) END",
        "CASE WHEN units <> 0 THEN (id, 1) IN (SELECT b.id / m.units, 1 FROM mixed b) END",
        "CASE WHEN kind = 'number' THEN ARRAY(SELECT jsonb_array_elements(tags)) END",
        "CASE WHEN EXISTS (SELECT FROM mixed b WHERE b.id = m.id AND b.units > 0) THEN (SELECT 100 / units) END",
        "CASE WHEN (SELECT min(units) FROM mixed) > 0 THEN (SELECT sum(100 / units) FROM mixed) ELSE -1 END",
        "CASE WHEN id < 0 THEN (SELECT id FROM mixed) ELSE (SELECT id / 2 FROM mixed WHERE kind = 'word' AND id < 20) END",
        "CASE WHEN id < 0 THEN EXISTS (SELECT FROM mixed WHERE value::int < 0) END",
        "CASE WHEN units = 0 THEN false WHEN 100 / units > 20 THEN true ELSE false END",
        "(SELECT CASE WHEN m.units <> 0 THEN (SELECT 100 / m.units) END)",
        "(SELECT sum(CASE WHEN b.units = m.units AND b.units > 0 THEN (SELECT b.id / m.units) END) FROM mixed b)",
        "coalesce(nullif(sign(units)::int, 1), (SELECT 100 / units))",
        "coalesce((SELECT 0 WHERE units = 0), (SELECT 100 / units), 1 / (id - id))",
        "coalesce((SELECT 0 WHERE units = 0), 100 / units)",
        "coalesce(id, (SELECT id FROM mixed))",
        "coalesce(id, 2147483647 + id), coalesce(id, (id * 1000)::smallint), coalesce(kind, chr(-id))",
        "jsonb_typeof(tags) <> 'array' OR EXISTS (SELECT FROM jsonb_array_elements(tags))",
        "units <> 0 AND (SELECT 100 / units) > 20",
        "units > 5 AND substr(value, 1, units - 5) = '1'",
        "id < 30 AND (id * 1000)::smallint > 5000",
    ];
    let of_groups = [
        "sum(100 / units)",
        "avg(value::numeric)",
        "count(DISTINCT 100 / units)",
        "count(DISTINCT (100 / units, 1))",
        "sum((SELECT 100 / units))",
        "string_agg(value, ',' ORDER BY value::int)",
        "array_agg(DISTINCT 100 / units ORDER BY 100 / units DESC)",
        "json_agg((100 / units, 1) ORDER BY id)",
        "percentile_disc(0.5) WITHIN GROUP (ORDER BY 100 / units)",
    ];
    let others = [
        "SELECT id, max(100 / units) FILTER (WHERE units <> 0) OVER (ORDER BY id ROWS 2 PRECEDING) FROM mixed ORDER BY id",
        "SELECT sum(100 / units) FILTER (WHERE id IN (SELECT id FROM mixed ORDER BY id LIMIT 5)) FROM mixed",
        "SELECT count(*) FROM mixed WHERE kind = 'word' OR EXISTS (SELECT FROM jsonb_array_elements(tags))",
        "SELECT sum((SELECT max(b.id) FROM mixed b WHERE 100 / m.units > 20 GROUP BY kind ORDER BY 1 LIMIT 1)) FROM mixed m WHERE units <> 0",
        "SELECT count(b.id) FROM mixed m LEFT JOIN mixed b ON b.id = CASE WHEN m.units <> 0 THEN (SELECT 100 / m.units) END",
        "SELECT count(b.id) FROM mixed m LEFT JOIN mixed b ON b.id = coalesce((SELECT 0 WHERE m.units = 0), (SELECT 100 / m.units))",
        "SELECT count(CASE WHEN random() < 2 AND units <> 0 THEN (SELECT 100 / units) END) FROM mixed",
        "SELECT sum(n), sum(share) FROM mixed m, LATERAL (SELECT count(*) AS n FROM jsonb_array_elements(tags)) AS a
            LEFT JOIN LATERAL (SELECT 100 / units AS share) AS b ON true WHERE kind = 'number'",
        "SELECT sum(n), sum(share) FROM mixed m JOIN LATERAL (SELECT count(*) AS n FROM jsonb_array_elements(tags)) AS a ON true
            LEFT JOIN LATERAL (SELECT 100 / units AS share) AS b ON true WHERE kind = 'number' AND n > 1",
        "SELECT count(*) FROM mixed m CROSS JOIN LATERAL (SELECT 100 / m.id) AS a RIGHT JOIN mixed b ON b.id = m.id + 90 WHERE m.id IS NULL",
        "WITH w AS (SELECT CASE WHEN id < 0 THEN (SELECT id FROM mixed) END AS n FROM mixed) SELECT count(a.n) FROM w a, w b",
        "SELECT units, CASE WHEN units <> 0 THEN (SELECT 100 / units) END FROM mixed GROUP BY units ORDER BY 1",
    ];
    let mut queries = Vec::from(of_rows.map(|value| format!("SELECT {value} FROM mixed m ORDER BY m.id")));
    for call in of_groups {
        queries.push(format!("SELECT {call} FILTER (WHERE units <> 0) FROM mixed GROUP BY id % 3 ORDER BY id % 3"));
    }
    let trio = Trio::start(schema).await;
    assert_right(&Answers::to_each(&trio, &Vec::from_iter(queries.iter().map(String::as_str).chain(others))).await);

    let replica = trio.replica.connect().await;
    for (value, state) in [
        ("(SELECT id FROM mixed)", "21000"),
        ("(SELECT sum(1 / units) FROM mixed)", "22012"),
        ("(SELECT 1 / units)", "22012"),
    ] {
        let failure = replica.simple_query(&format!("SELECT CASE WHEN id = 50 THEN {value} END FROM mixed")).await;
        assert_eq!(failure.unwrap_err().code().unwrap().code(), state, "{value}");
    }
}

const SHARES: &str =
    "CREATE TABLE shares (id int PRIMARY KEY, units int, note text); CREATE TABLE nothing (id int PRIMARY KEY);
    INSERT INTO shares SELECT g, g % 10, CASE g % 10 WHEN 1 THEN '7' ELSE 'hidden' END FROM generate_series(1, 100) g";

#[tokio::test]
async fn nothing_is_computed_for_the_rows_that_a_view_or_a_subquery_leaves_out() {
    let views = "CREATE VIEW ones WITH (security_barrier) AS SELECT * FROM shares WHERE units = (SELECT min(id) FROM shares) ORDER BY id;
        CREATE VIEW first WITH (security_barrier) AS SELECT * FROM shares ORDER BY id LIMIT 1;
        CREATE VIEW lowest WITH (security_barrier) AS SELECT * FROM shares ORDER BY units, id OFFSET 10 LIMIT 10";
    let queries = [
        "SELECT units, note::int FROM ones",
        "SELECT note::int FROM first",
        "SELECT note::int FROM lowest",
        "SELECT units, note::int FROM (SELECT * FROM shares WHERE units = (SELECT min(id) FROM shares) ORDER BY id) AS ones",
    ];
    assert_right(&answers(&format!("{SHARES}; {views}"), &queries).await);
}

#[tokio::test]
async fn a_joins_condition_guards_its_subqueries() {
    let queries = [
        "SELECT sum(share) FROM shares JOIN LATERAL (SELECT 100 / units AS share) AS a ON units <> 0",
        "SELECT count(b.id) FROM shares a LEFT JOIN shares b ON b.id = a.id AND b.units <> 0 AND (SELECT 100 / b.units) > 20",
        "SELECT count(b.id) FROM shares a LEFT JOIN shares b ON b.id = a.id AND a.units <> 0 AND (SELECT 100 / a.units) > 20",
    ];
    assert_right(&answers(SHARES, &queries).await);
}

#[tokio::test]
async fn a_subquery_is_not_computed_for_rows_that_a_later_step_removes() {
    let view =
        "CREATE VIEW parts AS SELECT id, (SELECT 100 / b.units FROM shares b WHERE b.id = a.id) AS part FROM shares a";
    let queries = [
        "SELECT sum(share) FROM (SELECT units, (SELECT 100 / units) AS share FROM shares) AS a WHERE units <> 0",
        "SELECT (SELECT 100 / units) FROM shares ORDER BY id LIMIT 3",
        "SELECT (SELECT id FROM shares) FROM nothing",
        "SELECT * FROM parts WHERE id = 3",
        "SELECT * FROM parts WHERE id < 10 AND part > 20 ORDER BY id DESC",
        "SELECT * FROM parts ORDER BY id LIMIT 3 OFFSET 2",
        "SELECT sum(part) FROM parts JOIN shares USING (id) WHERE units <> 0",
        "SELECT (SELECT (SELECT 100 / units)) FROM shares ORDER BY id LIMIT 3",
    ];
    assert_right(&answers(&format!("{SHARES}; {view}"), &queries).await);
}

#[tokio::test]
async fn a_recursion_joins_a_view_that_has_a_subquery() {
    let view = "CREATE VIEW notes AS SELECT id, (SELECT note FROM shares b WHERE b.id = a.units) AS note FROM shares a";
    let queries = [
        "WITH RECURSIVE r (n, note) AS (SELECT 1, '' UNION ALL SELECT n + 1, notes.note FROM r JOIN notes ON id = n)
            SELECT * FROM r ORDER BY n",
        "WITH RECURSIVE r (n, note) AS (SELECT 1, '' UNION SELECT n + 1, notes.note FROM notes, r WHERE id = n AND n < 5)
            SELECT * FROM r ORDER BY n",
    ];
    assert_right(&answers(&format!("{SHARES}; {view}"), &queries).await);
}

#[tokio::test]
async fn a_subquery_uses_the_columns_that_its_own_subqueries_use() {
    let queries = [
        "SELECT count(b.id) FROM shares a FULL JOIN shares b ON b.id = a.id AND b.units > (SELECT (SELECT a.id / 20))",
        "SELECT (SELECT sum(a.id + (SELECT (SELECT b.units))) FROM shares b) FROM shares a WHERE id = 1",
        "SELECT (SELECT sum((SELECT (SELECT a.units))) FROM shares b WHERE id = 1) FROM shares a",
    ];
    let answers = answers(SHARES, &queries).await;
    assert_right_or_refused(&answers);
    assert_right(&answers[..2]);
}

#[tokio::test]
async fn a_subquery_is_not_computed_for_rows_that_an_outer_join_or_the_reader_of_a_with_query_removes() {
    let queries = [
        "SELECT count(b.id) FROM shares a LEFT JOIN shares b ON b.id = a.id AND CASE WHEN b.units <> 0 THEN (SELECT 100 / a.units) END > 20",
        "WITH parts AS (SELECT id, (SELECT 100 / units) AS part FROM shares) SELECT part FROM parts WHERE id = 3",
    ];
    assert_right(&answers(SHARES, &queries).await);
}

const PARTS: &str = "CREATE TABLE wanted (id int PRIMARY KEY); INSERT INTO wanted VALUES (1), (21);
    CREATE VIEW parts AS SELECT id, units, 100 / units AS part, note::int AS number FROM shares;
    CREATE VIEW ranks WITH (security_barrier) AS SELECT id,
        (SELECT count(*) FROM wanted WHERE wanted.id < 100 / units) AS below,
        (SELECT sum(wanted.id / units) FROM wanted) AS total,
        (SELECT max(g) FROM generate_series(1, note::int) g) AS top FROM shares;
    CREATE VIEW lasts AS WITH lasts AS (SELECT id,
        (SELECT wanted.id FROM wanted WHERE wanted.id < 100 / units ORDER BY 1 DESC LIMIT 1) AS last FROM shares) SELECT * FROM lasts;
    CREATE VIEW shown WITH (security_barrier) AS SELECT id, note FROM shares WHERE (SELECT 1 / units) = 1";

#[tokio::test]
async fn a_column_of_a_view_fails_only_for_the_rows_of_which_it_is_read() {
    let queries = [
        "SELECT part, number FROM parts JOIN wanted ON wanted.id = units + 20",
        "SELECT sum(number) FROM parts WHERE units + 20 IN (SELECT id FROM wanted)",
        "SELECT sum(part) FILTER (WHERE units <> 0), max(CASE units WHEN 1 THEN number + part END) FROM parts",
        "SELECT * FROM ranks WHERE id = 21",
        "SELECT sum(id) FROM ranks",
        "SELECT last FROM lasts WHERE id = 3",
        "SELECT sum(part) FROM (SELECT id, (SELECT 100 / units) AS part FROM shares UNION ALL SELECT 1, 1) u WHERE id = 1",
        "SELECT part FROM (SELECT 1 AS id, 100 AS part UNION ALL SELECT id, (SELECT 100 / units) FROM shares) u WHERE id = 1",
    ];
    let trio = Trio::start(&format!("{SHARES}; {PARTS}")).await;
    assert_right(&Answers::to_each(&trio, &queries).await);
    let read = [
        "SELECT part FROM parts JOIN wanted ON parts.id = wanted.id + 9",
        "SELECT count(part) FROM parts JOIN wanted ON parts.id > wanted.id",
        "SELECT below FROM ranks WHERE id = 10",
        "SELECT total FROM ranks WHERE id = 10",
        "SELECT id FROM lasts WHERE last IS NULL",
        // The reader's condition must not see, and quote, the row of which the view could not decide.
        "SELECT id FROM shown WHERE note::int > 0",
        "SELECT id FROM ranks WHERE id = 2 AND top IS NOT NULL",
        "SELECT count(*) FROM shares, LATERAL (SELECT FROM wanted WHERE wanted.id < 100 / units) AS below",
    ];
    for query in read {
        let expected = ask(&trio.postgres.url(), &[query]).await.unwrap().unwrap_err();
        assert_eq!(ask(&trio.replica.url(), &[query]).await.unwrap().unwrap_err()[..5], expected[..5], "{query}");
    }
}

#[tokio::test]
async fn a_key_that_a_subquery_looks_up_fails_only_where_its_result_is_read() {
    let trio = Trio::start(&format!("{SHARES}; {PARTS}")).await;
    let matches = "FROM wanted WHERE wanted.id = note::int - 6";
    for value in
        [format!("(SELECT id {matches})"), format!("(SELECT count(*) {matches})"), format!("EXISTS (SELECT {matches})")]
    {
        let found = |id| {
            format!("WITH found AS (SELECT id, {value} AS other FROM shares) SELECT other FROM found WHERE id = {id}")
        };
        assert_right(&[Answers::to(&trio, &[&found(1)]).await]);
        let error = ask(&trio.replica.url(), &[&found(2)]).await.unwrap().unwrap_err();
        assert!(error.starts_with("22P02"), "{error}");
    }
}

#[tokio::test]
async fn a_column_of_a_long_answer_is_not_computed_for_a_dropped_row() {
    let trio = Trio::start(&format!("{SHARES}; {PARTS}")).await;
    let query = |rows: &str| {
        format!("SELECT 0, {rows} UNION ALL SELECT part - 100, '' FROM parts JOIN wanted ON wanted.id = units + 20")
    };
    // The first can be held back whole, and the second cannot.
    let (long, heavy) =
        (query("'' FROM generate_series(1, 50000)"), query("repeat('x', 200) || g FROM generate_series(1, 50000) g"));
    let mut answers = Answers::to_each(&trio, &[&long, &heavy]).await;
    let declare = format!("DECLARE c CURSOR FOR {long}");
    answers.push(Answers::to(&trio, &["BEGIN", &declare, "FETCH 3 FROM c", "FETCH ALL FROM c"]).await);
    assert_right(&answers);
}

#[tokio::test]
async fn a_key_of_a_subquery_is_not_computed_for_a_dropped_row() {
    let query =
        "WITH found AS (SELECT id, (SELECT id FROM wanted WHERE wanted.id = note::int ORDER BY 1 LIMIT 1) AS other FROM shares)
            SELECT other FROM found WHERE id = 1";
    let subqueries = [
        "(SELECT id FROM wanted ORDER BY id / units DESC, id LIMIT 1)",
        "(SELECT count(*) FROM wanted GROUP BY id * 0 / units)",
        "(SELECT max(r) FROM (SELECT rank() OVER (ORDER BY id / units) AS r FROM wanted) AS ranked)",
        "(SELECT count(*) FROM wanted a JOIN wanted b ON a.id / units = b.id)",
        "ARRAY(SELECT id FROM wanted WHERE id = 3 * note::int ORDER BY 1 LIMIT 5)",
        "EXISTS (SELECT FROM wanted WHERE id = note::int LIMIT 3)",
        "21 IN (SELECT id FROM wanted WHERE id = 3 * note::int GROUP BY id)",
        "(SELECT sum((SELECT b.id FROM wanted b WHERE b.id = a.id / units LIMIT 1)) FROM wanted a)",
    ];
    let (trio, mut answers) = (Trio::start(&format!("{SHARES}; {PARTS}")).await, Vec::new());
    answers.push(Answers::to(&trio, &[query]).await);
    for subquery in subqueries {
        let found = format!("SELECT other FROM (SELECT id, {subquery} AS other FROM shares) AS found");
        for rest in ["WHERE id = 1", "JOIN wanted USING (id) ORDER BY id"] {
            answers.push(Answers::to(&trio, &[&format!("{found} {rest}")]).await);
        }
        // A row that is read still fails.
        let failing = ask(&trio.replica.url(), &[&format!("{found} WHERE id = 10")]).await.unwrap();
        assert!(failing.as_ref().is_err_and(|error| error.starts_with("22")), "{subquery}: {failing:?}");
    }
    assert_right(&answers);
}

#[tokio::test]
async fn a_key_of_a_lateral_subquery_is_not_computed_for_a_dropped_row() {
    let found = "SELECT other FROM (SELECT id, other FROM shares LEFT JOIN LATERAL (
            SELECT id AS other FROM wanted WHERE wanted.id = note::int ORDER BY 1 LIMIT 1
        ) AS first ON true) AS found";
    let (by_value, by_subquery) =
        (format!("{found} WHERE id = 1"), format!("{found} WHERE id = (SELECT bit_or(1) FROM shares)"));
    assert_right_or_refused(&answers(&format!("{SHARES}; {PARTS}"), &[by_value.as_str()]).await);
    let answers = answers(&format!("{SHARES}; {PARTS}"), &[by_subquery.as_str()]).await;
    expect_failure("subquery-fails-for-a-row-that-is-dropped", Shows::Saying("22P02"), async {
        assert_right_or_refused(&answers)
    })
    .await;
}

#[tokio::test]
async fn a_cursor_gives_its_first_rows_though_later_ones_fail_or_never_come() {
    let trio = Trio::start(&format!("{SHARES}; {PARTS}")).await;
    let mut answers = Vec::new();
    for query in [
        "WITH RECURSIVE powers (n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM powers JOIN wanted ON id = 1) SELECT n FROM powers",
        "VALUES (1), (2), (3) UNION ALL SELECT count(*) FROM generate_series(1, 9000000000000)",
    ] {
        let declare = format!("DECLARE c CURSOR FOR {query}");
        answers.push(Answers::to(&trio, &["BEGIN", "SET statement_timeout = '30s'", &declare, "FETCH 3 FROM c"]).await);
    }
    // What it is asked for can still begin again.
    let declare = "DECLARE c CURSOR FOR SELECT 1000 UNION ALL
        SELECT sum(part) / 10000 FROM parts JOIN wanted ON wanted.id = units + 20, generate_series(1, 10000)";
    answers.push(Answers::to(&trio, &["BEGIN", declare, "FETCH 3 FROM c"]).await);
    assert_right(&answers);
}

#[tokio::test]
async fn a_short_answer_can_begin_again_whatever_the_conditions_of_its_joins() {
    let query = "SELECT 199900 UNION ALL SELECT 0 * sum(part) + 199900
        FROM parts JOIN wanted ON wanted.id = units + 20 AND wanted.id <> parts.id, generate_series(1, 10000)";
    assert_right(&answers(&format!("{SHARES}; {PARTS}"), &[query; 5]).await);
}

#[tokio::test]
async fn a_query_that_ends_a_session_does_not_run_again_without_it() {
    let trio = Trio::start(&format!("{SHARES}; {PARTS}")).await;
    trio.catch_up(&trio.replica).await;
    let other = connect(&trio.replica.url()).await.unwrap();
    let query = format!(
        "WITH ended AS (SELECT pg_terminate_backend(pid) AS is_ended FROM pg_stat_activity WHERE pid = {})
        SELECT count(is_ended), sum(part) FROM ended, parts JOIN wanted ON wanted.id = units + 20",
        sql(&other, "SELECT pg_backend_pid()").await[0]
    );
    match ask(&trio.replica.url(), &[&query]).await.unwrap() {
        Ok(rows) => assert_eq!(rows, ["1|1000"]),
        Err(error) => assert!(error.starts_with("22012"), "{error}"),
    }
}

#[tokio::test]
async fn each_of_many_lateral_joins_or_with_queries_has_a_correlated_subquery() {
    let laterals = |join: &str| {
        let joins = String::from_iter((1..=12).map(|n| join.replace('#', &n.to_string())));
        format!("SELECT * FROM shares a {joins} ORDER BY 1")
    };
    let stacked = |count: usize| {
        let last = "(SELECT max(s.id) FROM shares s WHERE s.units = w.units AND s.id < w.id)";
        let steps = (1..=count).map(|n| format!(", w{n} AS (SELECT *, {last} AS m{n} FROM w{} w)", n - 1));
        format!("WITH w0 AS (SELECT * FROM shares) {} SELECT * FROM w{count} ORDER BY 1", String::from_iter(steps))
    };
    let queries = [
        laterals(" LEFT JOIN LATERAL (SELECT id FROM shares WHERE id < a.id + # ORDER BY 1 DESC LIMIT 1) l# ON true"),
        laterals(", LATERAL (SELECT count(*) FROM shares WHERE units = a.units AND id > #) l#"),
        stacked(7),
        laterals(", LATERAL (SELECT count(*) FROM shares WHERE id < a.id + #) l#"),
        stacked(14),
    ];
    let answers = answers(SHARES, &queries.each_ref().map(String::as_str)).await;
    assert_right(&answers);
}

/// Twelve steps, each of which reads the last one's `id`. The first reads `l0`'s.
fn chain(join: &str) -> String {
    let step =
        |n| format!(" {join} LATERAL (SELECT max(id) AS id FROM shares WHERE id < l{}.id + 2) l{n} ON true", n - 1);
    String::from_iter((1..=12).map(step))
}

#[tokio::test]
async fn each_step_of_a_long_chain_reads_the_result_of_the_last() {
    let view = |n| {
        let next = "(SELECT min(id) FROM shares WHERE id > v.id AND units <> v.units)";
        format!("; CREATE VIEW v{n} AS SELECT {next} AS id, units FROM v{} v OFFSET 0", n - 1)
    };
    let views = format!("CREATE VIEW v0 AS SELECT * FROM shares {}", String::from_iter((1..=12).map(view)));
    let (inner, left) = (chain("JOIN"), chain("LEFT JOIN"));
    let queries = [
        format!("SELECT * FROM shares l0 {inner} ORDER BY 1"),
        "SELECT * FROM v12 ORDER BY 1, 2".to_owned(),
        format!("SELECT string_agg(l12.id::text, ',') FROM generate_series(80, 1, -1) l0 (id) {left}"),
        format!("SELECT id, (SELECT l12.id FROM shares l0 {inner} WHERE l0.id = a.id) FROM shares a ORDER BY 1"),
        // A condition narrows only its own use of the rows, and none that an outer join fills.
        format!(
            "WITH far AS (SELECT l0.id, l12.id AS last FROM shares l0 {inner})
            SELECT * FROM far a, far b WHERE a.id = 1 AND b.id = 2"
        ),
        format!(
            "SELECT z.id FROM shares l0 {inner} RIGHT JOIN shares z ON z.id = l12.id WHERE l0.id IS NULL ORDER BY 1"
        ),
        format!("WITH unused AS (SELECT FROM (SELECT (SELECT id FROM shares)) l0 (id) {inner}) SELECT 1"),
    ];
    let rare = [
        format!("SELECT (SELECT l12.id FROM (SELECT a.id) l0 {inner}) FROM shares a ORDER BY id"),
        format!("SELECT l12.id FROM (SELECT id FROM shares WHERE random() < 2) l0 {inner} ORDER BY 1"),
    ];
    let all = Vec::from_iter(queries.iter().chain(&rare).map(String::as_str));
    let answers = answers(&format!("{SHARES}; {views}"), &all).await;
    assert_right(&answers[..queries.len()]);
    for rare in &answers[queries.len()..] {
        assert!(
            rare.is_right_or_refused() || rare.replica.as_ref().is_err_and(|it| it.starts_with("54001")),
            "{rare:?}"
        );
    }
}

#[tokio::test]
async fn a_where_clause_guards_a_lateral_subquery_after_many_joins() {
    let joins = |count, join: &str| String::from_iter((1..=count).map(|n: u32| join.replace('#', &n.to_string())));
    let latest = " LEFT JOIN LATERAL (SELECT id FROM shares WHERE id < a.id ORDER BY 1 DESC LIMIT 1) l# ON true";
    let guarded = |joins| {
        format!(
            "SELECT * FROM shares a {joins} LEFT JOIN LATERAL (SELECT id FROM shares WHERE id = a.note::int) noted ON true
            WHERE a.note ~ '^[0-9]+$' ORDER BY 1"
        )
    };
    let tables = joins(17, " LEFT JOIN shares s# ON s#.id = a.id + #");
    let queries = [
        guarded(joins(3, latest)),
        guarded(joins(12, latest)),
        guarded(tables.clone()),
        // Only the last join drops the rows for which the column fails.
        format!(
            "SELECT (SELECT count(*) FROM shares WHERE id < a.part) FROM parts a {tables} JOIN wanted ON wanted.id = a.units + 20
            ORDER BY a.id"
        ),
    ];
    assert_right(&answers(&format!("{SHARES}; {PARTS}"), &queries.each_ref().map(String::as_str)).await);
}

#[tokio::test]
async fn peers_in_a_sliding_frame_share_its_result() {
    let query = "SELECT g % 3, min(longest), max(longest) FROM (SELECT g, max(g * interval '1s')
        OVER (ORDER BY g % 3 GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW) AS longest FROM generate_series(1, 150000) g) AS framed
        GROUP BY 1 ORDER BY 1";
    assert_right(&answers(SHARES, &[query]).await);
}

#[tokio::test]
async fn a_window_is_partitioned_by_a_constant_of_shared_rows() {
    let zeros = "WITH zeros AS (SELECT 0 AS n FROM shares LIMIT 4)";
    let least = "SELECT n, min(n) OVER () AS least FROM zeros";
    let queries = [
        format!("{zeros} SELECT * FROM ({least} INTERSECT ALL SELECT 0, n FROM zeros) AS common WHERE n > -4"),
        format!(
            "{zeros} SELECT count(*) OVER (PARTITION BY n, least) FROM ({least}) AS one WHERE n > -4 UNION ALL SELECT 4 FROM zeros"
        ),
    ];
    assert_right(&answers(SHARES, &queries.each_ref().map(String::as_str)).await);
}

#[tokio::test]
async fn a_case_has_twenty_branches_with_subqueries() {
    let branch = |n| {
        let rows = format!("FROM shares d WHERE d.id = a.id + {n} AND d.units = 0");
        format!("WHEN EXISTS (SELECT {rows}) THEN (SELECT d.id + {n} {rows}) ")
    };
    let branches: String = (0..20).map(branch).collect();
    let query =
        format!("SELECT sum(CASE {branches} END) FROM shares a JOIN shares b USING (id) JOIN shares c USING (id)");
    assert_right(&answers(SHARES, &[&query]).await);
}

#[tokio::test]
async fn what_the_parser_reads_otherwise_than_postgresql_is_right_or_refused() {
    let answered = [
        "SELECT * FROM generate_series(1, 2) global WHERE global = 2",
        "SELECT settings.id member, output.units sort FROM shares settings JOIN shares output USING (id) WHERE id = 1",
        "SELECT count(*) FROM shares semi JOIN shares anti USING (id)",
        "SELECT (note LIKE ANY (ARRAY['7'])) || '!' FROM shares WHERE id = 1",
    ];
    let rare = [
        "SELECT note LIKE ANY (ARRAY['7']) || '!'::text FROM shares WHERE id = 1",
        "SELECT id, units FROM shares ORDER BY - -2, 1 LIMIT 2",
    ];
    let answers = answers(SHARES, &[&answered[..], &rare].concat()).await;
    assert_right_or_refused(&answers);
    assert_right(&answers[..answered.len()]);
}

#[tokio::test]
async fn a_literal_beside_an_array_of_a_domain_is_rounded_or_refused() {
    let schema =
        "CREATE DOMAIN price AS numeric(5, 2); CREATE TABLE things (id int PRIMARY KEY, cost price, costs price[]);
        INSERT INTO things VALUES (1, 5, '{5}')";
    let rounded = [
        "SELECT array_position(costs, '4.999') FROM things",
        "SELECT array_position('{4.999}', cost) FROM things",
        "SELECT costs @> '{4.999}' FROM things",
        "SELECT costs = '{4.999}' FROM things",
        "SELECT costs IN ('{4.999}', '{1}') FROM things",
        "SELECT CASE WHEN id = 0 THEN costs ELSE '{1}' END FROM things",
        "SELECT costs FROM things WHERE id = 0 UNION ALL SELECT '{1}'",
        "VALUES ((SELECT costs FROM things)), ('{1}')",
    ];
    let answered = [
        "SELECT coalesce(array_agg(cost), '{}'), array_agg(cost) || '{}', array_remove(array_agg(cost), NULL) FROM things",
        "SELECT array_to_string(costs, ',', '?'), '5' = ANY (costs), cost = ANY ('{5}'), costs <> '{}' FROM things",
    ];
    let answers = answers(schema, &[&answered[..], &rounded].concat()).await;
    assert_right_or_refused(&answers);
    assert_right(&answers[..answered.len()]);
}

#[tokio::test]
async fn the_elements_of_an_array_of_names_are_cut_or_refused() {
    let queries = [
        r#"SELECT '{r,v}'::"char"[], ARRAY['a', NULL]::name[], ARRAY[]::name[], NULL::name[], 'a' = ANY ('{a}'::name[])"#,
        "SELECT ARRAY[true]::name[]",
        "SELECT '{t}'::bool[]::name[]",
        r#"SELECT '{abc}'::"char"[]"#,
        "SELECT ARRAY[repeat('x', 70)]::name[]",
    ];
    let answers = answers(SHARES, &queries).await;
    assert_right_or_refused(&answers);
    assert_right(&answers[..1]);
}

#[tokio::test]
async fn an_outer_querys_whole_row_is_not_aggregated_in_the_subquery() {
    let schema = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)";
    let queries = [
        "SELECT (SELECT json_agg(a ORDER BY b.id) FROM t b) FROM t a ORDER BY id",
        "SELECT (SELECT json_agg(a) FROM t b WHERE b.id = 2) FROM t a",
        "SELECT (SELECT jsonb_agg(a.*)) FROM t a",
        "SELECT (SELECT json_agg(ROW(a.id, 1))) FROM t a",
    ];
    let answers = answers(schema, &queries).await;
    assert_right_or_refused(&answers);
    assert_right(&answers[..1]);
}

#[tokio::test]
async fn forms_that_the_parser_lacks_are_answered() {
    let queries = [
        "SELECT id FROM shares WHERE id BETWEEN SYMMETRIC 3 + 2 AND 2 AND units BETWEEN ASYMMETRIC 3 AND 9 ORDER BY id",
        "SELECT a, b, 2 BETWEEN SYMMETRIC a AND b, 2 NOT BETWEEN SYMMETRIC (a) * 1 AND b
            FROM unnest('{1,3,NULL}'::int[]) a, unnest('{1,3,NULL}'::int[]) b ORDER BY 1, 2",
        "SELECT 2 BETWEEN SYMMETRIC CASE WHEN true AND 1 BETWEEN SYMMETRIC 2 AND 0 THEN 3 END AND 1",
        "SELECT 'b' BETWEEN SYMMETRIC (SELECT max(note) FROM shares) AND 'a'",
        "SELECT id FROM shares WHERE id IN ((SELECT 4), 7) OR id IN (((SELECT 8) + 1) * 2) ORDER BY id",
        "SELECT 4 NOT IN (((SELECT id FROM nothing)), 7), 4 IN ((SELECT id FROM shares)), 4 IN ((SELECT 3) UNION (SELECT 4))",
        "SELECT",
        "SELECT count(*), EXISTS (SELECT), EXISTS (SELECT LIMIT 0), 1 AS select FROM (SELECT) AS one",
        "SELECT id FROM shares WHERE EXISTS (SELECT WHERE units = 3) ORDER BY id",
    ];
    assert_right(&answers(SHARES, &queries).await);
}

#[tokio::test]
async fn a_body_in_the_standards_form_takes_no_collation_from_its_arguments() {
    let schema = r#"CREATE TABLE words (id int PRIMARY KEY, plain text COLLATE "C", english text COLLATE "en-x-icu");
        INSERT INTO words VALUES (1, 'a', 'a');
        CREATE FUNCTION returned(w text) RETURNS bool RETURN w < 'B';
        CREATE FUNCTION in_block(w text) RETURNS bool BEGIN ATOMIC SELECT w < 'B' WHERE true; END;
        CREATE FUNCTION quoted(w text) RETURNS bool LANGUAGE sql AS $$SELECT w < 'B'$$"#;
    let queries = [
        "SELECT returned(plain), returned(english) FROM words",
        "SELECT in_block(plain), in_block(english) FROM words",
        "SELECT quoted(plain), quoted(english) FROM words",
    ];
    assert_right(&answers(schema, &queries).await);
}

#[tokio::test]
async fn a_view_may_have_a_frame_of_some_days() {
    let schema = "CREATE TABLE sales (day date PRIMARY KEY, units int);
        INSERT INTO sales SELECT date '2027-01-01' + n * n, n FROM generate_series(1, 6) n;
        CREATE VIEW weekly AS SELECT day,
            sum(units) OVER (ORDER BY day RANGE BETWEEN INTERVAL '7 days' PRECEDING AND '3 days' FOLLOWING) FROM sales";
    let queries = [
        "SELECT * FROM weekly ORDER BY day",
        "SELECT sum(units) OVER (ORDER BY day RANGE '1 week'::interval PRECEDING) FROM sales ORDER BY day",
    ];
    assert_right(&answers(schema, &queries).await);
}

#[tokio::test]
async fn what_only_postgres_has_is_refused_and_not_called_a_mistake() {
    let queries = [
        "SELECT lcm((-2147483648)::int, 0)",
        "SELECT tableoid::regclass FROM shares",
        "SELECT s.ctid, count(*) FROM shares s GROUP BY 1",
        "SELECT xmin FROM shares WHERE id = 1",
        "SELECT sum(units) OVER (ORDER BY id ROWS 2 PRECEDING EXCLUDE CURRENT ROW) FROM shares",
        "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r) CYCLE n SET again USING path SELECT n FROM r",
        "SELECT * FROM ROWS FROM (generate_series(1, 2), generate_series(1, 3))",
        "SELECT (ROW(1, 2)).*",
    ];
    let answers = answers(SHARES, &queries).await;
    assert_right_or_refused(&answers);
    assert_right(&answers[..1]);
}

#[tokio::test]
async fn a_function_of_one_tables_row_takes_no_row_of_another() {
    let schema = "CREATE TABLE staff (id int PRIMARY KEY, name text); CREATE TABLE guests (LIKE staff INCLUDING ALL);
        INSERT INTO guests VALUES (1, 'Ann');
        CREATE FUNCTION badge(staff) RETURNS text LANGUAGE sql AS $$SELECT 'staff: ' || $1.name$$";
    let trio = Trio::start(schema).await;
    trio.catch_up(&trio.replica).await;
    let answer =
        async |url: &str| wait_for("an answer", async || ask(url, &["SELECT badge(guests) FROM guests"]).await).await;
    assert!(answer(&trio.postgres.url()).await.is_err());
    let ours = answer(&trio.replica.url()).await;
    assert!(ours.is_err(), "{ours:?}");
}

#[tokio::test]
async fn a_configuration_of_text_search_may_hide_a_built_in_one() {
    let trio = Trio::start(
        "CREATE TABLE notes (id int PRIMARY KEY); CREATE TEXT SEARCH CONFIGURATION english (COPY = simple)",
    )
    .await;
    let statements = ["SET search_path = public, pg_catalog", "SELECT to_tsvector('english', 'running')"];
    let answers = [Answers::to(&trio, &statements).await];
    assert_right_or_refused(&answers);
    assert_eq!(trio.read(statements[1]).await, ["'run':1"]);
}
