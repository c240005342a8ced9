//! No statement ends a node, and each can be stopped. One that has been stopped holds up nobody.

use std::time::Duration;

use freshet_net::status::Role;
use futures::future::join_all;

use crate::harness::{
    Budgets, Node, Pair, Postgres, Setting, Shows, assert_right_or_refused, expect_failure, rows_or_refusal, sql,
    wait_for,
};

const TOO_COMPLEX: &[&str] = &["54", "0A000"];

#[tokio::test]
async fn a_long_chain_of_from_items_is_refused() {
    let primary = Node::primary(&[]).await;
    let client = primary.connect().await;
    let chain = format!("SELECT (SELECT 1 FROM t{})", " UNPIVOT (a FOR b IN (c))".repeat(4900));
    assert!(client.simple_query(&chain).await.is_err());
    assert!(client.simple_query("SELECT 1").await.is_ok(), "{}", primary.log());
}

#[tokio::test]
async fn deep_expressions_in_nested_views_are_answered_or_refused() {
    let source = Postgres::start_with(&["wal_level=logical"]).await;
    let mut views = "CREATE TABLE one (id int PRIMARY KEY); INSERT INTO one VALUES (1);
        CREATE VIEW level0 AS SELECT id FROM one;"
        .to_owned();
    let (cases, ends) = ("CASE WHEN true THEN ".repeat(150), " END".repeat(150));
    for below in 0..30 {
        views += &format!("CREATE VIEW level{} AS SELECT {cases}(SELECT id FROM level{below}){ends} AS id;", below + 1);
    }
    sql(&source.connect().await, &views).await;
    let mut decoder = Node::new(Role::Decoder, &["--source", &source.url()]);
    decoder.restart().await;
    let replica = Node::replica(&[&decoder], &[]).await;
    let client = replica.connect().await;
    wait_for("the views", async || client.simple_query("SELECT * FROM level0").await.ok()).await;
    assert_right_or_refused(rows_or_refusal(&client, "SELECT * FROM level30").await, &["1"], TOO_COMPLEX);
}

#[tokio::test]
async fn a_window_that_has_timed_out_does_not_hold_up_the_next_report() {
    let pair = Pair::start(Budgets::default(), &[(Setting::Processors, 2)]).await;
    pair.write(
        "CREATE TABLE t (id int PRIMARY KEY, day int, v float8);
         INSERT INTO t SELECT g, g * 7 % 1000003, g % 1000 FROM generate_series(1, 1000000) g",
    )
    .await;
    let (analyst, other) = (pair.replica.connect().await, pair.replica.connect().await);
    let totals = "SELECT count(*), sum(v) FROM t";
    assert_eq!(sql(&other, totals).await, ["1000000|499500000"]);
    sql(&analyst, "SET statement_timeout = '2s'").await;
    let runaway = "SELECT max(x) FROM
        (SELECT sum(v) OVER (ORDER BY day ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) x FROM t) y";
    for _ in 0..2 {
        assert_right_or_refused(rows_or_refusal(&analyst, runaway).await, &["499500000"], &["57014"]);
    }
    assert_goes_idle(&pair.replica).await;
    assert_eq!(sql(&other, totals).await, ["1000000|499500000"]);
}

/// Waits for a second in which the node uses less than a tenth of a processor.
async fn assert_goes_idle(node: &Node) {
    let ticks = || -> u64 {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", node.pid().as_raw_nonzero())).unwrap();
        stat.rsplit(") ").next().unwrap().split(' ').skip(11).take(2).map(|it| it.parse::<u64>().unwrap()).sum()
    };
    wait_for("the node to go idle", async || {
        let before = ticks();
        tokio::time::sleep(Duration::from_secs(1)).await;
        (ticks() - before < 10).then_some(())
    })
    .await;
}

/// `form`, with itself in place of its `@` so many times, and then `innermost`.
fn nested(form: &str, times: usize, innermost: &str) -> String {
    (0..times).fold(innermost.to_owned(), |inner, _| form.replace('@', &inner))
}

#[tokio::test]
async fn nested_scalar_subqueries_are_answered_or_refused_and_reports_go_on() {
    let pair = Pair::start(Budgets::default(), &[(Setting::Processors, 2)]).await;
    pair.write("CREATE TABLE scores (points int PRIMARY KEY); INSERT INTO scores SELECT generate_series(1, 100)").await;
    let (other, plain) = (pair.replica.connect().await, "SELECT sum(points) FROM scores");
    assert_eq!(sql(&other, plain).await, ["5050"]);
    let below = |levels| nested("SELECT max(points) FROM scores WHERE points < (@)", levels, "SELECT 101");
    let (analysts, deep) = (join_all((0..3).map(|_| pair.replica.connect())).await, below(41));
    for answer in join_all(analysts.iter().map(|analyst| rows_or_refusal(analyst, &deep))).await {
        assert_right_or_refused(answer, &["60"], TOO_COMPLEX);
    }
    let steps = String::from_iter((0..40).map(|n| format!(", s{} AS (SELECT (SELECT v + 1 FROM s{n}) AS v)", n + 1)));
    let chain = format!("WITH s0 AS (SELECT 0 AS v){steps} SELECT v FROM s40");
    assert_right_or_refused(rows_or_refusal(&other, &chain).await, &["40"], TOO_COMPLEX);
    assert_eq!(sql(&other, plain).await, ["5050"]);
    assert_eq!(sql(&other, &below(12)).await, ["89"]);
}

#[tokio::test]
async fn a_query_that_is_hard_to_plan_holds_up_nobody_and_ends_with_its_timeout() {
    let pair = Pair::start(Budgets::default(), &[(Setting::Processors, 2)]).await;
    pair.write("CREATE TABLE t (v int PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    let (other, analysts) = (pair.replica.connect().await, join_all((0..3).map(|_| pair.replica.connect())).await);
    // It is a report that is hard to plan. By row, so small a table would be answered at once.
    join_all(analysts.iter().map(|analyst| sql(analyst, "SET enable_nestloop = off"))).await;
    let guarded = format!("SELECT sum(v) FROM t WHERE {} > 0", nested("CASE WHEN v > 0 THEN (@) / v END", 22, "v"));
    let others = "FROM pg_stat_activity WHERE query LIKE 'SELECT sum%' AND state = 'active'";
    let cancel = async {
        wait_for("the three", async || {
            (sql(&other, &format!("SELECT count(*) {others}")).await == ["3"]).then_some(())
        })
        .await;
        assert_eq!(sql(&other, "SELECT max(v) FROM t").await, ["1"]);
        sql(&other, &format!("SELECT pg_cancel_backend(pid) {others}")).await;
    };
    for answer in tokio::join!(join_all(analysts.iter().map(|it| rows_or_refusal(it, &guarded))), cancel).0 {
        assert_right_or_refused(answer, &[], &["57014"]);
    }
    sql(&other, "SET statement_timeout = '1s'").await;
    for form in [
        "CASE WHEN v > 0 THEN (@) / v END",
        "(SELECT x FROM (SELECT @ AS x FROM t LIMIT 1) AS y WHERE x > 0 AND x < 9)",
        "(SELECT stddev(@)::int FROM t)",
        "((@, 1) IN ((v, 1), (v, 2)))::int",
    ] {
        for by_row in ["off", "on"] {
            sql(&other, &format!("SET enable_nestloop = {by_row}")).await;
            let _ = rows_or_refusal(&other, &format!("SELECT {} FROM t", nested(form, 24, "v"))).await;
        }
    }
    assert_goes_idle(&pair.replica).await;
}

#[tokio::test]
async fn nested_guarded_divisions_are_answered_or_refused() {
    let primary = Node::primary(&[]).await;
    let client = primary.connect().await;
    sql(&client, "CREATE TABLE t (v int PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    sql(&client, "SET enable_nestloop = off; SET statement_timeout = '3s'").await;
    let guarded = format!("SELECT sum(v) FROM t WHERE {} > 0", nested("CASE WHEN v > 0 THEN (@) / v END", 26, "v"));
    let answer = rows_or_refusal(&client, &guarded).await;
    let promise = async { assert_right_or_refused(answer, &["1"], TOO_COMPLEX) };
    expect_failure("nested-guarded-divisions-take-minutes-to-plan", Shows::Saying("57014"), promise).await;
}

#[tokio::test]
async fn a_chain_of_more_joins_than_a_task_has_steps_in_a_turn_ends() {
    let pair = Pair::start(Budgets::default(), &[]).await;
    pair.write("CREATE TABLE t (v int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 140)").await;
    let chain = String::from_iter((1..140).map(|n| format!(" EXCEPT SELECT v FROM t WHERE v = {n}")));
    assert_eq!(sql(&pair.replica.connect().await, &format!("SELECT v FROM t{chain}")).await, ["140"]);
}

#[tokio::test]
async fn a_statement_that_is_hard_to_parse_is_refused() {
    let primary = Node::primary(&[]).await;
    let client = primary.connect().await;
    for (hard, code) in [
        (nested("position(@)", 40, "1"), "54001"),
        (nested("position('a' IN (@), 1)", 40, "1"), "54001"),
        (format!("'enum(''a'' = {})'::regtype", nested("position(@)", 40, "1")), "42"),
        (nested("information_schema._pg_truetypid(a, @)", 40, "t"), "42703"),
        (nested("(information_schema._pg_expandarray(ARRAY[@])).x", 40, "1"), "0A000"),
        ("(repeat('[', 20000) || repeat(']', 20000))::json #> array_fill('0'::text, ARRAY[19000])".to_owned(), "54001"),
    ] {
        assert_right_or_refused(rows_or_refusal(&client, &format!("SELECT {hard}")).await, &[], &[code]);
    }
    assert_eq!(sql(&client, &format!("SELECT {}", nested("position('1' IN (@)::text)", 8, "1"))).await, ["1"]);
}
