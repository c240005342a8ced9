//! What a statement takes, to be planned or to run, is within its node's budget. It may be refused for that.

use futures::future::join_all;

use crate::harness::{
    Budgets, LEAST_REPLICA, Node, Pair, Setting, Shows, assert_right_or_refused, expect_failure, rows_or_refusal, sql,
};

const TOO_LARGE: &[&str] = &["53200", "54", "0A000"];

async fn least_replica(setup: &str) -> Pair {
    let pair = Pair::start(Budgets { replica: LEAST_REPLICA, ..Budgets::default() }, &[(Setting::Processors, 2)]).await;
    pair.write(setup).await;
    pair
}

async fn assert_fits(node: &Node, query: &str, answer: &str) {
    let (watch, client) = (node.watch_memory().await, node.connect().await);
    assert_right_or_refused(watch.during(rows_or_refusal(&client, query)).await, &[answer], TOO_LARGE);
}

#[tokio::test]
async fn planning_a_chain_of_with_steps_fits() {
    let pair = least_replica("CREATE TABLE stock (units int); INSERT INTO stock SELECT generate_series(1, 100)").await;
    let sell = "SELECT CASE WHEN units > 5 THEN units - 1 ELSE units END AS units";
    let steps =
        String::from_iter((0..17).map(|day| format!(", day{} AS MATERIALIZED ({sell} FROM day{day})", day + 1)));
    let query = format!("WITH day0 AS (SELECT units FROM stock){steps} SELECT count(*) FROM day17 WHERE units > 0");
    assert_fits(&pair.replica, &query, "100").await;
}

#[tokio::test]
async fn planning_over_views_that_each_double_a_column_fits() {
    let views = (0..30).map(|below| format!("CREATE VIEW v{} AS SELECT x + x AS x FROM v{below};", below + 1));
    let table = "CREATE TABLE v0 (x float8); INSERT INTO v0 VALUES (1);";
    let pair = least_replica(&format!("{table} {}", String::from_iter(views))).await;
    let (watch, client) = (pair.replica.watch_memory().await, pair.replica.connect().await);
    for rest in ["WHERE x > 0", "WHERE x > random()", "ORDER BY x LIMIT 1"] {
        assert_eq!(watch.during(sql(&client, &format!("SELECT x FROM v30 {rest}"))).await, ["1073741824"]);
    }
}

#[tokio::test]
async fn a_sort_spills_under_a_large_offset_too() {
    let table = "CREATE TABLE t (id int PRIMARY KEY, s text);
        INSERT INTO t SELECT g, repeat(lpad((g * 7 % 300000)::text, 6, '0'), 30) FROM generate_series(1, 300000) g";
    let pair = least_replica(table).await;
    let page = "SELECT left(s, 6) FROM (SELECT s FROM t ORDER BY s LIMIT 2 OFFSET 299000) AS page";
    assert_eq!(sql(&pair.replica.connect().await, page).await, ["299000", "299001"]);
}

#[tokio::test]
async fn a_long_first_value_of_a_large_window_fits() {
    let table = "CREATE TABLE t (id int PRIMARY KEY, s text);
        INSERT INTO t SELECT g, 'y' FROM generate_series(1, 40000) g; INSERT INTO t VALUES (0, repeat('x', 10000))";
    let pair = least_replica(table).await;
    let frame = "ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING";
    let query = format!("SELECT count(x) FROM (SELECT first_value(s) OVER ({frame}) x FROM t) y");
    assert_fits(&pair.replica, &query, "40001").await;
    let total = |call: &str| format!("SELECT sum(length(x)) FROM (SELECT {call} x FROM t) y");
    for call in [
        format!("nth_value(s, 1) OVER ({frame})"),
        format!("last_value(s) OVER ({})", frame.replace("id", "id DESC")),
        format!("lead(s, 50000, '{}') OVER (ORDER BY id)", "x".repeat(10_000)),
    ] {
        assert_fits(&pair.replica, &total(&call), "400010000").await;
    }
    // This one can be worked out a few rows at a time.
    let running = total("first_value(s) OVER (ORDER BY id)");
    let (watch, client) = (pair.replica.watch_memory().await, pair.replica.connect().await);
    assert_eq!(watch.during(sql(&client, &running)).await, ["400010000"]);
}

#[tokio::test]
async fn long_rows_that_follow_the_first_rows_of_an_answer_fit() {
    // On one processor the rows are read in order.
    let pair = Pair::start(Budgets { replica: LEAST_REPLICA, ..Budgets::default() }, &[(Setting::Processors, 1)]).await;
    let short = "CREATE TABLE t (id int PRIMARY KEY, kind int, s text); CREATE TABLE kinds (kind int PRIMARY KEY);
        INSERT INTO kinds VALUES (1); INSERT INTO t SELECT g, 1, 'y' FROM generate_series(1, 10000) g";
    pair.write(short).await;
    pair.write("INSERT INTO t SELECT g, 1, repeat('x', 100000) FROM generate_series(10001, 11500) g").await;
    let (watch, client) = (pair.replica.watch_memory().await, pair.replica.connect().await);
    let last_row = |query| format!("BEGIN; DECLARE c CURSOR FOR {query}; MOVE 11499 IN c; FETCH ALL FROM c; COMMIT");
    let filtered = last_row("SELECT s FROM (SELECT s FROM t WHERE s <> '') AS filled");
    assert_eq!(watch.during(sql(&client, &filtered)).await.len(), 1);
    let joined = last_row("SELECT s FROM t JOIN kinds USING (kind)");
    assert_eq!(watch.with_a_quarter_more().during(sql(&client, &joined)).await.len(), 1);
    expect_failure(
        "join-of-long-rows-can-pass-the-least-budget",
        Shows::SometimesSaying("the node has held"),
        watch.during(async {}),
    )
    .await;
}

#[tokio::test]
async fn a_last_select_list_that_computes_rows_of_200_kb_fits() {
    let table = "CREATE TABLE t (id int PRIMARY KEY, s text);
        INSERT INTO t SELECT g, repeat('z', 1000) FROM generate_series(1, 1000) g";
    let pair = least_replica(table).await;
    let (watch, client) = (pair.replica.watch_memory().await, pair.replica.connect().await);
    let query = "SELECT repeat(s, 200) FROM t WHERE length(s) > 1 UNION ALL SELECT ''";
    let last_row = format!("BEGIN; DECLARE c CURSOR FOR {query}; MOVE 1000 IN c; FETCH ALL FROM c");
    assert_eq!(watch.during(sql(&client, &last_row)).await.len(), 1);
}

#[tokio::test]
async fn long_values_that_are_computed_within_an_expression_fit() {
    let pair = Pair::start(Budgets { replica: LEAST_REPLICA, ..Budgets::default() }, &[(Setting::Processors, 1)]).await;
    pair.write("CREATE TABLE t (id int PRIMARY KEY, s text)").await;
    pair.write("INSERT INTO t SELECT g, repeat(md5(g::text), 28) FROM generate_series(1, 5000) g").await;
    let query = "SELECT max(length(repeat(s, 34))) FROM t WHERE length(s) > 1";
    let fits = assert_fits(&pair.replica, query, "30464");
    expect_failure("values-within-expressions-exceed-memory", Shows::SometimesSaying("the node has held"), fits).await;
}

#[tokio::test]
async fn long_rows_that_are_aggregated_after_another_arm_has_given_rows_fit() {
    // On one processor the rows are read in order.
    let pair = Pair::start(Budgets { replica: LEAST_REPLICA, ..Budgets::default() }, &[(Setting::Processors, 1)]).await;
    pair.write(
        "CREATE TABLE t (id int PRIMARY KEY, s text); INSERT INTO t SELECT g, 'y' FROM generate_series(1, 10000) g",
    )
    .await;
    pair.write("INSERT INTO t SELECT g, repeat('x', 100000) FROM generate_series(10001, 11500) g").await;
    let (watch, client) = (pair.replica.watch_memory().await, pair.replica.connect().await);
    let longest = "SELECT max(length(s)) AS n FROM t WHERE s <> ''";
    for query in [
        format!("SELECT 0 FROM generate_series(1, 5000) UNION ALL {longest}"),
        format!(
            "WITH RECURSIVE r (n) AS (SELECT * FROM generate_series(1, 5000)
            UNION ALL SELECT longest.n FROM r, ({longest}) AS longest WHERE r.n = 1) SELECT * FROM r"
        ),
    ] {
        let rows = watch.during(sql(&client, &query)).await;
        assert!(rows.len() == 5001 && rows.contains(&"100000".to_owned()));
    }
}

#[tokio::test]
async fn planning_a_long_union_fits() {
    let pair = least_replica("CREATE TABLE stock (units int)").await;
    let arms = Vec::from_iter((0..990).map(|n| format!("SELECT {n}, 'x{n}', {n}.5, date '2024-01-01', true")));
    let query = format!("SELECT count(*) FROM ({}) AS given", arms.join(" UNION ALL "));
    assert_fits(&pair.replica, &query, "990").await;
    assert_fits(&pair.replica, &query.replace(" ALL ", " "), "990").await;
    assert_fits(&pair.replica, &query.replace("UNION ALL", "EXCEPT"), "1").await;
}

#[tokio::test]
async fn a_running_string_agg_fits() {
    let table = "CREATE TABLE t (id int PRIMARY KEY, s text);
        INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 5000) g";
    let pair = least_replica(table).await;
    let query = "SELECT max(length(x)) FROM (SELECT string_agg(s, ',') OVER (ORDER BY id) x FROM t) y";
    assert_fits(&pair.replica, query, "164999").await;
    assert_fits(&pair.replica, &query.replace("ORDER BY id", ""), "164999").await;
    let client = pair.replica.connect().await;
    assert_eq!(sql(&client, &query.replace("FROM t", "FROM t WHERE id <= 200")).await, ["6599"]);
}

#[tokio::test]
async fn a_report_on_a_column_that_was_added_with_a_long_default_fits() {
    let table = "CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(1, 100000)";
    let pair = least_replica(table).await;
    pair.write("ALTER TABLE accounts ADD COLUMN terms text DEFAULT repeat('x', 50000)").await;
    let query = "SELECT count(*) FROM accounts WHERE terms LIKE '%y%'";
    assert_fits(&pair.replica, query, "0").await;
}

#[tokio::test]
async fn writes_with_large_subqueries_fit_a_primary() {
    let primary = Node::primary(&["--memory", "256MB"]).await;
    let clients = join_all((0..4).map(|_| primary.connect())).await;
    let table =
        "CREATE TABLE t (id bigint PRIMARY KEY, v int); INSERT INTO t SELECT g, 0 FROM generate_series(1, 1000) g";
    sql(&clients[0], table).await;
    let updates = clients.iter().zip(0..).map(async |(client, index)| {
        let ids = format!("SELECT g + {} FROM generate_series(1::bigint, 1000000) g", index * 10_000_000);
        let update = format!("UPDATE t SET v = v + 1 WHERE id IN ({ids})");
        assert_right_or_refused(rows_or_refusal(client, &update).await, &[], TOO_LARGE);
    });
    let watch = primary.watch_memory().await;
    watch.during(join_all(updates)).await;
}

#[tokio::test]
async fn an_open_snapshot_does_not_make_a_primary_grow_with_every_large_transaction() {
    let primary = Node::primary(&["--memory", "256MB", "--large-transaction", "1kB"]).await;
    let (writer, report) = (primary.connect().await, primary.connect().await);
    // What is kept of a transaction grows with its tables, and with their keys.
    let each_table = |form: &str| String::from_iter((0..50).map(|table| form.replace('#', &table.to_string())));
    sql(&writer, &each_table("CREATE TABLE t# (k text PRIMARY KEY);")).await;
    sql(&report, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t0").await;
    let work = async {
        // No faster than a primary with no snapshot forgets them.
        let mut pace = tokio::time::interval(std::time::Duration::from_millis(40));
        for row in 0..1200 {
            pace.tick().await;
            sql(&writer, &each_table(&format!("INSERT INTO t# VALUES ('{row}' || repeat('x', 2000));"))).await;
        }
    };
    let watch = primary.watch_memory().await;
    watch.during(work).await;
}

#[tokio::test]
async fn a_statement_of_very_many_subqueries_is_refused_before_it_is_parsed() {
    let pair = least_replica("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)").await;
    for count in [1000, 5000, 12_000, 25_000] {
        let query = format!("SELECT id FROM orders WHERE id = ANY (ARRAY[{}])", vec!["(SELECT 1)"; count].join(","));
        assert_fits(&pair.replica, &query, "1").await;
    }
    let replica = Node::replica(&[&pair.decoder], &["--memory", "512MB", "--query-memory", "256MB"]).await;
    assert_fits(&replica, &format!("SELECT 1 = ANY (ARRAY[{}])", vec!["(SELECT 1)"; 100_000].join(",")), "t").await;
}
