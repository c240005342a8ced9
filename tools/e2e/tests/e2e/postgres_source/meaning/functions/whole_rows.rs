//! A whole row that a function takes, gives or names is the source's.

use super::Login;
use crate::postgres_source::Trio;

const ORDERS: &str = "
    CREATE TABLE orders (id int PRIMARY KEY, net int, tax int); INSERT INTO orders VALUES (1, 100, 20);
    CREATE FUNCTION gross(o orders) RETURNS int STABLE LANGUAGE sql AS 'SELECT o.net * 2 + o.tax';
    CREATE FUNCTION listed() RETURNS SETOF orders STABLE LANGUAGE sql AS 'SELECT * FROM orders';";

async fn assert_alike(schema: &str, everyday: &[&str], rare: &[&str]) {
    let trio = Trio::start(&format!("{ORDERS} {schema}")).await;
    Login { trio: &trio, user: "freshet" }.assert_alike(everyday, rare).await;
}

#[tokio::test]
async fn a_function_takes_a_row_by_the_places_of_its_fields_whatever_its_key() {
    let schema = "CREATE FUNCTION total() RETURNS orders STABLE LANGUAGE sql AS 'SELECT NULL::int, 7, 1';
        CREATE TABLE returns (why text, PRIMARY KEY (id)) INHERITS (orders); INSERT INTO returns VALUES (2, 5, 1)";
    let everyday = [
        "SELECT gross(t) FROM total() AS t",
        "SELECT gross(t) FROM (SELECT id, tax, net FROM orders) AS t ORDER BY 1",
        "SELECT gross(t) FROM (VALUES (NULL::int, 3, 1)) AS t",
        "SELECT gross(returns) FROM returns",
        "SELECT gross(b) FROM orders AS a LEFT JOIN orders AS b ON b.id = a.id + 1 ORDER BY a.id",
    ];
    assert_alike(
        schema,
        &everyday,
        &["SELECT gross(t) FROM orders LEFT JOIN total() AS t ON orders.id = 1 ORDER BY 1"],
    )
    .await;
}

#[tokio::test]
async fn the_json_of_a_functions_row_has_its_types_present_names() {
    let schema = "CREATE VIEW listing AS SELECT json_agg(it)::text FROM listed() AS it;
        ALTER TABLE orders RENAME net TO old; ALTER TABLE orders RENAME tax TO net";
    assert_alike(schema, &["TABLE listing"], &[]).await;
}

#[tokio::test]
async fn a_null_among_the_rows_of_a_set_stays_null() {
    let schema = "CREATE FUNCTION find(wanted int) RETURNS orders STABLE LANGUAGE sql AS 'SELECT * FROM orders WHERE id = wanted';
        CREATE FUNCTION find_all(ids int[]) RETURNS SETOF orders STABLE LANGUAGE sql AS 'SELECT find(id) FROM unnest(ids) AS id'";
    let everyday = [
        "SELECT count(it) FROM (SELECT find_all('{1,2}') AS it) AS found",
        "SELECT * FROM find_all('{1,2}')",
        "SELECT listed(), generate_series(1, 2)",
    ];
    assert_alike(schema, &everyday, &[]).await;
}

#[tokio::test]
async fn a_cast_to_a_row_cuts_and_rounds_its_fields() {
    let schema = "CREATE TYPE visit AS (at timestamp(0), who name); CREATE TYPE stay AS (id int, days interval day);
        CREATE FUNCTION visited() RETURNS visit LANGUAGE plpgsql AS
            $$BEGIN RETURN ROW(timestamp '2024-01-01 10:00:00.6', repeat('x', 70))::visit; END$$;
        CREATE FUNCTION stayed() RETURNS stay LANGUAGE plpgsql AS $$BEGIN RETURN ROW(1, interval '1 day 3 hours')::stay; END$$;
        CREATE FUNCTION assigned(it text) RETURNS stay LANGUAGE plpgsql AS 'DECLARE v stay; BEGIN v.days := it; RETURN v; END'";
    let rare = ["SELECT * FROM stayed()", "SELECT * FROM assigned('3')"];
    assert_alike(schema, &["SELECT * FROM visited()", "SELECT * FROM assigned('3 days')"], &rare).await;
}

#[tokio::test]
async fn the_name_of_a_row_variable_means_that_variable() {
    let schema = "CREATE FUNCTION it(it orders, net int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN it.net + net; END';
        CREATE FUNCTION own(own int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN own.own; END';
        CREATE FUNCTION starred() RETURNS SETOF orders LANGUAGE plpgsql AS 'DECLARE o orders; BEGIN RETURN QUERY SELECT o.*; END';
        CREATE FUNCTION of_table() RETURNS SETOF orders LANGUAGE plpgsql AS
            'DECLARE o int; BEGIN RETURN QUERY SELECT o.* FROM orders AS o; END';
        CREATE FUNCTION beside() RETURNS SETOF orders LANGUAGE plpgsql AS $$#variable_conflict use_variable
            DECLARE o orders; BEGIN RETURN QUERY SELECT o.* FROM orders AS o; END$$";
    let everyday = ["SELECT it(orders, 7), own(3) FROM orders", "SELECT * FROM of_table()"];
    assert_alike(schema, &everyday, &["SELECT * FROM starred()", "SELECT * FROM beside()"]).await;
}

#[tokio::test]
async fn an_aggregate_converts_its_arguments_and_its_first_state() {
    let schema = "CREATE DOMAIN amount AS numeric(8, 2);
        CREATE FUNCTION add(numeric, amount) RETURNS numeric IMMUTABLE RETURN $1 + $2;
        CREATE AGGREGATE total(amount) (sfunc = add, stype = numeric, initcond = 0);
        CREATE FUNCTION add_to(amount, numeric) RETURNS amount IMMUTABLE RETURN $1 + $2;
        CREATE AGGREGATE opening(numeric) (sfunc = add_to, stype = amount, initcond = '0.005')";
    let rare = ["SELECT total(DISTINCT rate) FROM (VALUES (1.001), (1.002)) AS rates (rate)"];
    assert_alike(schema, &["SELECT opening(net) FROM orders WHERE id > 5"], &rare).await;
}
