//! What a function sees of the commits after its statement's snapshot.

use crate::harness::{Shows, assert_mentions, expect_failure, rows_or_refusal, sql, wait_for};
use crate::postgres_source::Trio;

const ORDERS: &str = "CREATE TABLE orders (id int PRIMARY KEY);
    CREATE FUNCTION count_since(lsn text) RETURNS bigint LANGUAGE plpgsql AS $$BEGIN
        IF pg_last_wal_replay_lsn() < lsn::pg_lsn THEN RETURN -1; END IF; RETURN (SELECT count(*) FROM orders); END$$;
    CREATE FUNCTION has_waited_for(wanted int) RETURNS bool LANGUAGE plpgsql AS $$DECLARE has_waited bool := false; BEGIN
        WHILE NOT EXISTS (SELECT FROM orders WHERE id = wanted) LOOP has_waited := true; END LOOP; RETURN has_waited; END$$";

#[tokio::test]
async fn a_function_is_told_no_position_whose_rows_it_cannot_read() {
    let trio = Trio::start(ORDERS).await;
    let reader = trio.catch_up(&trio.replica).await;
    sql(&reader, "SELECT count_since('0/0')").await;
    sql(&reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE orders").await;
    let written = &trio.run("INSERT INTO orders VALUES (1); COMMIT; SELECT pg_current_wal_lsn()").await[0];
    let (later_reader, query) = (trio.catch_up(&trio.replica).await, format!("SELECT count_since('{written}')"));
    assert_eq!(sql(&reader, &query).await, ["-1"]);
    wait_for("the position", async || (sql(&later_reader, &query).await == ["1"]).then_some(())).await;
}

#[tokio::test]
async fn a_volatile_function_that_polls_for_a_row_is_refused() {
    let trio = Trio::start(&format!(
        "{ORDERS}; CREATE FUNCTION has_order() RETURNS bool STABLE RETURN EXISTS (SELECT FROM orders);
         CREATE FUNCTION gives_up() RETURNS bool LANGUAGE plpgsql AS $$BEGIN
             WHILE clock_timestamp() < now() + interval '1 hour' AND NOT has_order() LOOP END LOOP; RETURN false; END$$;
         CREATE FUNCTION naps() RETURNS bigint LANGUAGE plpgsql AS
             'BEGIN PERFORM pg_sleep(0.01); RETURN (SELECT count(*) FROM orders); END';
         CREATE FUNCTION first_gap(n int) RETURNS int LANGUAGE plpgsql AS
             'BEGIN WHILE NOT EXISTS (SELECT FROM orders WHERE id = n) AND n < 1000 LOOP n := n + 1; END LOOP; RETURN n; END'"
    ))
    .await;
    let reader = trio.catch_up(&trio.replica).await;
    assert_eq!(sql(&reader, "SELECT first_gap(0)").await, ["1000"]);
    for (query, words) in [("has_waited_for(1)", "or a row"), ("gives_up()", "or a row"), ("naps()", "pg_sleep")] {
        assert_mentions(
            &rows_or_refusal(&reader, &format!("SELECT {query}")).await.expect_err(query),
            &["0A000", words],
        );
    }
}

#[tokio::test]
async fn a_function_that_has_waited_past_a_change_of_another_does_not_call_the_old_one() {
    let trio = Trio::start(&format!(
        "{ORDERS}; CREATE FUNCTION edition() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
         CREATE FUNCTION edition_at(lsn text) RETURNS int LANGUAGE plpgsql AS
             'BEGIN WHILE pg_last_wal_replay_lsn() < lsn::pg_lsn LOOP END LOOP; RETURN edition(); END'"
    ))
    .await;
    let reader = trio.catch_up(&trio.replica).await;
    sql(&reader, "SELECT edition_at('0/0')").await;
    sql(&reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE orders").await;
    let replace = "CREATE OR REPLACE FUNCTION edition() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2; END'";
    let written = &trio.run(&format!("{replace}; COMMIT; SELECT pg_current_wal_lsn()")).await[0];
    trio.catch_up(&trio.replica).await;
    let refusal = rows_or_refusal(&reader, &format!("SELECT edition_at('{written}')")).await.unwrap_err();
    assert_mentions(&refusal, &["0A000", "past a change"]);
}

#[tokio::test]
async fn a_function_that_polls_the_position_ends_once_that_is_passed() {
    let trio = Trio::start(&format!(
        "{ORDERS}; CREATE FUNCTION await(lsn text) RETURNS bool LANGUAGE plpgsql AS
         'BEGIN WHILE pg_last_wal_replay_lsn() < lsn::pg_lsn LOOP NULL; END LOOP; RETURN true; END'"
    ))
    .await;
    let reader = trio.catch_up(&trio.replica).await;
    sql(&reader, "SELECT await('0/0')").await;
    sql(&reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE orders").await;
    let written = &trio.run("INSERT INTO orders VALUES (1); COMMIT; SELECT pg_current_wal_lsn()").await[0];
    trio.catch_up(&trio.replica).await;
    sql(&reader, "SET statement_timeout = '60s'").await;
    let query = format!("SELECT await('{written}'), count_since('0/0')");
    assert_eq!(sql(&reader, &query).await, ["t|0"]);
}

#[tokio::test]
async fn no_function_reads_the_old_rows_beside_one_that_has_waited_for_a_position() {
    let trio = Trio::start(&format!(
        "{ORDERS}; CREATE FUNCTION counted() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM orders); END';
         CREATE FUNCTION await_next() RETURNS bool LANGUAGE plpgsql AS $$DECLARE first text := pg_last_wal_replay_lsn(); BEGIN
             LOOP EXIT WHEN pg_last_wal_replay_lsn() > first::pg_lsn; END LOOP; RETURN true; END$$;
         CREATE FUNCTION counted_next() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN PERFORM await_next(); RETURN counted(); END'"
    ))
    .await;
    let reader = trio.catch_up(&trio.replica).await;
    sql(&reader, "SELECT counted(); SET statement_timeout = '60s'").await;
    let ask_beside_commits = async |query| {
        let commit_for_ever = async {
            loop {
                trio.run("INSERT INTO orders SELECT count(*) FROM orders ON CONFLICT DO NOTHING").await;
            }
        };
        tokio::select! { answer = rows_or_refusal(&reader, query) => answer, never = commit_for_ever => never }
    };
    assert_eq!(ask_beside_commits("SELECT await_next()").await, Ok(vec!["t".to_owned()]));
    for query in ["SELECT counted_next()", "SELECT CASE WHEN await_next() THEN counted() END"] {
        assert_mentions(&ask_beside_commits(query).await.expect_err(query), &["0A000", "waiting for a position"]);
    }
}

#[tokio::test]
async fn a_function_that_asks_the_position_for_each_row_is_not_taken_to_wait() {
    let trio = Trio::start(&format!(
        "{ORDERS}; CREATE FUNCTION stamped() RETURNS bigint LANGUAGE plpgsql AS $$DECLARE n int; lsn text; BEGIN
             FOR n IN SELECT generate_series(1, 30000) LOOP lsn := pg_last_wal_replay_lsn(); END LOOP;
             RETURN (SELECT count(pg_last_wal_replay_lsn()) FROM generate_series(1, 30000)); END$$"
    ))
    .await;
    let reader = trio.catch_up(&trio.replica).await;
    let commit_for_ever = async {
        loop {
            trio.run("INSERT INTO orders SELECT count(*) FROM orders ON CONFLICT DO NOTHING").await;
        }
    };
    let ask_often = async {
        for _ in 0..10 {
            assert_eq!(sql(&reader, "SELECT stamped()").await, ["30000"]);
        }
    };
    tokio::select! { () = ask_often => {}, never = commit_for_ever => never }
}

#[tokio::test]
async fn a_function_that_polls_the_position_by_a_subquery_ends_too() {
    let trio = Trio::start(&format!(
        "{ORDERS}; CREATE FUNCTION await(lsn text) RETURNS bool LANGUAGE plpgsql AS
         'BEGIN LOOP EXIT WHEN (SELECT pg_last_wal_replay_lsn() >= lsn::pg_lsn); END LOOP; RETURN true; END'"
    ))
    .await;
    let reader = trio.catch_up(&trio.replica).await;
    sql(&reader, "SELECT await('0/0')").await;
    sql(&reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE orders").await;
    let written = &trio.run("INSERT INTO orders VALUES (1); COMMIT; SELECT pg_current_wal_lsn()").await[0];
    trio.catch_up(&trio.replica).await;
    let answer = rows_or_refusal(&reader, &format!("SET statement_timeout = '3s'; SELECT await('{written}')")).await;
    let promise = async { assert_eq!(answer, Ok(vec!["t".to_owned()])) };
    expect_failure("loop-that-polls-the-position-by-a-subquery-never-ends", Shows::Saying("57014"), promise).await;
}
