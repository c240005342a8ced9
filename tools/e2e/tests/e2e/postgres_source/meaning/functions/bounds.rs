//! The source's code always runs under a budget, and an index's entries depend on no session.

use super::Login;
use crate::harness::{LEAST_REPLICA, Node, assert_right_or_refused, rows_or_refusal, sql, wait_for};
use crate::postgres_source::Trio;

/// A replica with the least memory, which has answered `first`.
async fn least(schema: &str, first: &str) -> Trio {
    let mut trio = Trio::start(&format!("CREATE TABLE items (id int PRIMARY KEY); {schema}")).await;
    trio.replica = Node::replica(&[&trio.decoder], LEAST_REPLICA).await;
    Login { trio: &trio, user: "freshet" }.assert_alike(&[first], &[]).await;
    trio
}

async fn until_index_is_ready(trio: &Trio) {
    let (replica, ready) = (
        trio.catch_up(&trio.replica).await,
        "SELECT FROM freshet_indexes WHERE state = 'ready' AND index_name LIKE '%idx'",
    );
    wait_for("the index to be built", async || sql(&replica, ready).await.pop()).await;
}

#[tokio::test]
async fn an_index_is_built_although_its_function_never_ends_for_a_deleted_row() {
    let trio = Trio::start(
        "CREATE TABLE grants (id int PRIMARY KEY, mask int);
         INSERT INTO grants SELECT n, CASE n WHEN 5000 THEN -1 ELSE n END FROM generate_series(1, 30000) n;
         CREATE FUNCTION bits_in(mask int) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS $$
             DECLARE bits bigint := 0;
             BEGIN WHILE mask <> 0 LOOP bits := bits + (mask & 1); mask := mask >> 1; END LOOP; RETURN bits; END $$",
    )
    .await;
    let (reader, count) = (trio.catch_up(&trio.replica).await, "SELECT count(*) FROM grants");
    assert_eq!(sql(&reader, count).await, ["30000"]);
    // This snapshot keeps the deleted row on the replica.
    sql(&reader, &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {count}")).await;
    trio.run("DELETE FROM grants WHERE mask < 0").await;
    trio.run("CREATE INDEX CONCURRENTLY ON grants (bits_in(mask))").await;
    until_index_is_ready(&trio).await;
    Login { trio: &trio, user: "freshet" }.assert_alike(&[&format!("{count} WHERE bits_in(mask) = 1")], &[]).await;
}

#[tokio::test]
async fn an_index_on_a_function_does_not_assume_a_time_zone() {
    let trio = Trio::start(
        "ALTER DATABASE postgres SET timezone = 'Asia/Tokyo'; SET timezone = 'Asia/Tokyo';
         CREATE TABLE events (id int PRIMARY KEY, at bigint);
         INSERT INTO events SELECT n, 1704067200 + n * 3600 FROM generate_series(1, 20000) n;
         CREATE FUNCTION day_of(seconds bigint) RETURNS date IMMUTABLE LANGUAGE plpgsql
             AS $$BEGIN RETURN timestamptz 'epoch' + seconds * interval '1 second'; END$$;
         CREATE INDEX ON events (day_of(at))",
    )
    .await;
    until_index_is_ready(&trio).await;
    let query = "SELECT count(*), min(id) FROM events WHERE day_of(at) = '2024-02-01'";
    Login { trio: &trio, user: "freshet" }.assert_alike(&[query], &[]).await;
}

#[tokio::test]
async fn an_index_that_reads_dates_is_kept_and_assumes_no_order_of_their_fields() {
    let trio = Trio::start(
        "ALTER DATABASE postgres SET datestyle = 'ISO, DMY'; SET datestyle = 'ISO, DMY';
         CREATE TABLE events (id int PRIMARY KEY, day text); INSERT INTO events VALUES (0, '02/03/2024');
         INSERT INTO events SELECT n, date '2020-01-01' + n FROM generate_series(1, 20000) n;
         CREATE FUNCTION parsed(text) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date';
         CREATE INDEX ON events (parsed(day))",
    )
    .await;
    until_index_is_ready(&trio).await;
    let query = "SELECT id FROM events WHERE parsed(day) = '2024-03-02' ORDER BY id";
    Login { trio: &trio, user: "freshet" }.assert_alike(&[query], &[]).await;
}

#[tokio::test]
async fn nested_defaults_and_long_messages_stay_within_the_budget() {
    let step = |n: usize, default: String| {
        format!(
            "CREATE FUNCTION step{n}(it int DEFAULT {default}) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';"
        )
    };
    let mut schema = step(0, "1".into());
    schema.extend((1..=18).map(|n| step(n, format!("step{0}() + step{0}()", n - 1))));
    for level in ["notice", "exception"] {
        schema += &format!(
            "CREATE FUNCTION long_{level}() RETURNS int LANGUAGE plpgsql AS $$
             DECLARE it text := repeat('x', 1000000); BEGIN RAISE {level} '{}'{}; RETURN 1; END $$;",
            "% ".repeat(300),
            ", it".repeat(300)
        );
    }
    let trio = least(&schema, "SELECT step18(1), step5()").await;
    let (session, watch) = (trio.replica.connect().await, trio.replica.watch_memory().await);
    assert_eq!(watch.during(sql(&session, "SELECT long_notice()")).await, ["1"]);
    for (query, refusal) in [("SELECT step18()", "54001"), ("SELECT long_exception()", "53200")] {
        assert_right_or_refused(watch.during(rows_or_refusal(&session, query)).await, &["1"], &[refusal]);
    }
}

#[tokio::test]
async fn prepared_calls_share_their_functions_body() {
    let line = |n| format!("IF kind = {n} THEN RETURN (SELECT count(*) + {n} FROM items WHERE id = kind); END IF;");
    let body = String::from_iter((0..150).map(line));
    let schema = format!("CREATE FUNCTION price(kind int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN {body} END'");
    let trio = least(&schema, "SELECT price(1)").await;
    let (session, watch) = (trio.replica.connect().await, trio.replica.watch_memory().await);
    for n in 0..60 {
        let statements = format!("PREPARE q{n} AS SELECT price($1) + {n}; EXECUTE q{n}(1)");
        assert_eq!(watch.during(sql(&session, &statements)).await, [(n + 1).to_string()]);
    }
}

#[tokio::test]
async fn records_with_ever_new_fields_take_bounded_memory() {
    let function = |name: &str, result: &str| {
        format!(
            "CREATE FUNCTION {name}(columns text) RETURNS int LANGUAGE plpgsql AS $$
             DECLARE it record; BEGIN EXECUTE 'SELECT ' || columns INTO it; RETURN sign(length({result}::text)); END $$;"
        )
    };
    let trio = least(&(function("as_json", "to_json(it)") + &function("as_text", "it")), "SELECT as_text('1')").await;
    let session = trio.replica.connect().await;
    let call = async |name: &str, round: usize| {
        let columns = Vec::from_iter((0..800).map(|n| format!("1 AS c{round:050}_{n}"))).join(",");
        rows_or_refusal(&session, &format!("SELECT {name}('{columns}')")).await
    };
    let mut outcomes = Vec::new();
    for round in 0..60 {
        outcomes.push(call("as_text", round).await.map_err(|error| error[..5].to_owned()));
    }
    outcomes.dedup();
    assert_eq!(outcomes, [Ok(vec!["1".to_owned()]), Err("53200".to_owned())]);
    assert_eq!(call("as_json", 60).await.unwrap(), ["1"], "JSON needs no room for a type");
}
