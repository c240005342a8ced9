//! The record of statements: `pg_stat_statements`, the log, the metrics and the dashboard.

use super::Trio;
use super::locales::answer;
use crate::harness::{assert_mentions, freshet, output_of, sql, wait_for};
use crate::monitoring::page_in_browser;

const SHOP: &str = "
    CREATE TABLE orders (id int PRIMARY KEY, note text); INSERT INTO orders SELECT g, 'hush ' || g FROM generate_series(1, 9000) g;
    CREATE ROLE ann LOGIN; CREATE ROLE bob LOGIN; CREATE ROLE watcher LOGIN IN ROLE pg_monitor; GRANT SELECT ON orders TO ann, bob;";
const REFUSED: &str = "SELECT xpath('hush', note::xml) FROM orders";

#[tokio::test]
async fn statements_are_counted_by_shape_in_either_protocol_with_why_they_were_reports() {
    let trio = Trio::start(SHOP).await;
    trio.assert_returns("orders").await;
    let ann = trio.replica_as("ann").await;
    sql(&ann, "SELECT note FROM orders WHERE id = 1; select note from orders where id = 2 /* request 7 */").await;
    let prepared = ann.prepare("SELECT note FROM orders WHERE id = $1").await.unwrap();
    for id in [3, 0] {
        ann.query(&prepared, &[&id]).await.unwrap();
    }
    sql(&ann, "SELECT corr(id, id) FROM orders; SELECT id FROM orders WHERE note = 'a' ORDER BY note, id DESC").await;
    sql(&ann, "SELECT count(DISTINCT note) FROM orders WHERE id BETWEEN 1 AND 9000").await;
    ann.prepare(REFUSED).await.unwrap_err();
    answer(&ann, &format!("SELECT 1; {REFUSED}")).await.unwrap_err();
    ann.query("SELECT id / $1 FROM orders WHERE id = 1", &[&0]).await.unwrap_err();

    let counts =
        "SELECT query, calls, rows, reports, report_reason, errors, refusals, last_sqlstate FROM pg_stat_statements
                  WHERE userid = 'ann'::regrole AND query LIKE '%orders%' ORDER BY query COLLATE \"C\"";
    let expected = [
        "SELECT corr(id, id) FROM orders|1|1|1|it has a form that only reports run|0|0|",
        "SELECT count(DISTINCT note) FROM orders WHERE id BETWEEN $1 AND $2|1|1|1|it reads too many rows|0|0|",
        "SELECT id / $1 FROM orders WHERE id = $2|0|0|0||1|0|22012",
        "SELECT id FROM orders WHERE note = $1 ORDER BY note, id DESC|1|0|1|no key or index finds its rows|0|0|",
        "SELECT note FROM orders WHERE id = $1|4|3|0||0|0|",
        "SELECT xpath($1, note::xml) FROM orders|0|0|0||2|2|0A000",
    ];
    assert_eq!(sql(&ann, counts).await, expected);

    assert_mentions(&answer(&ann, "SELECT pg_stat_statements_reset()").await.unwrap_err(), &["42501"]);
    sql(&trio.replica.connect().await, "SELECT pg_stat_statements_reset()").await;
    assert_eq!(sql(&ann, counts).await, [""; 0]);
    let metrics = trio.replica.get("/metrics").await.unwrap().1;
    assert_mentions(&metrics, &["freshet_statement_refusals_total{role=\"replica\"} 2"]);
}

#[tokio::test]
async fn nobody_is_shown_anothers_text_or_a_value_that_an_error_quotes() {
    let trio = Trio::start(SHOP).await;
    trio.assert_returns("orders").await;
    let ann = trio.replica_as("ann").await;
    answer(&ann, "SELECT note::int AS marked FROM orders WHERE id = 1").await.unwrap_err();
    let seen = "SELECT query, queryid IS NULL, last_sqlstate, last_error FROM pg_stat_statements WHERE user_name = 'ann' AND errors = 1";
    let text = "SELECT note::int AS marked FROM orders WHERE id = $1|f|22P02|";
    let whole = format!("{text}invalid input syntax for type integer: \"hush 1\"");
    for (user, shown) in
        [("ann", &*whole), ("freshet", &whole), ("watcher", text), ("bob", "<insufficient privilege>|t||")]
    {
        assert_eq!(sql(&trio.replica_as(user).await, seen).await, [shown], "{user}");
    }
    let pooled = trio.replica.connect().await;
    assert_eq!(sql(&pooled, &format!("SET ROLE ann; {seen}")).await, [text]);
    assert_eq!(sql(&pooled, &format!("SET ROLE bob; {seen}")).await, ["<insufficient privilege>|t||"]);
    for page in ["/status", "/cluster", "/metrics"] {
        let page = trio.replica.get(page).await.unwrap().1;
        assert!(["marked", "hush", "\"ann\""].iter().all(|word| !page.contains(word)), "{page}");
    }
}

/// Bob sees one row of each. They differ only in the rows that he may not see.
async fn hidden_rows() -> Trio {
    let mut schema = "CREATE ROLE bob LOGIN;".to_owned();
    for (name, rows) in [("few", 2), ("many", 9000)] {
        schema += &format!(
            "CREATE TABLE {name} (id int PRIMARY KEY, note text); INSERT INTO {name} SELECT g, g FROM generate_series(1, {rows}) g;
             CREATE VIEW first_of_{name} WITH (security_barrier) AS SELECT * FROM {name} WHERE note = '1';
             CREATE FUNCTION firsts_of_{name}() RETURNS int8 STABLE SECURITY DEFINER
                 RETURN (SELECT count(DISTINCT id) FROM {name} WHERE id BETWEEN 1 AND 9000 AND note = '1');
             GRANT SELECT ON first_of_{name} TO bob;"
        );
    }
    let trio = Trio::start(&schema).await;
    for name in ["few", "many"] {
        trio.assert_returns(name).await;
        // A query that comes before these definitions waits for them, and is then a report for that reason.
        sql(&trio.replica.connect().await, &format!("SELECT firsts_of_{name}() FROM first_of_{name}")).await;
    }
    trio
}

#[tokio::test]
async fn the_count_of_reports_does_not_tell_of_rows_that_a_view_or_a_function_hides() {
    let trio = hidden_rows().await;
    let bob = trio.replica_as("bob").await;
    for name in ["few", "many"] {
        let by_view = format!("SELECT count(DISTINCT id) FROM first_of_{name} WHERE id BETWEEN 1 AND 9000");
        let by_function = format!("SELECT firsts_of_{name}() FROM first_of_few WHERE id = 1");
        for query in [by_view, by_function] {
            assert_eq!(sql(&bob, &query).await, ["1"]);
        }
    }
    let counts = "SELECT calls, reports, report_reason FROM pg_stat_statements WHERE user_name = 'bob' AND query LIKE '%first_of%'";
    assert_eq!(sql(&bob, counts).await, ["1|0|"; 4]);
}

#[tokio::test]
async fn explain_analyze_does_not_tell_of_rows_that_a_view_hides() {
    let trio = hidden_rows().await;
    let bob = trio.replica_as("bob").await;
    let is_answered = async |name: &str| {
        let query = format!("SELECT count(DISTINCT id) FROM first_of_{name} WHERE id BETWEEN 1 AND 9000");
        assert_eq!(sql(&bob, &query).await, ["1"]);
        answer(&bob, &format!("EXPLAIN ANALYZE {query}")).await.is_ok()
    };
    let (few, many) = (is_answered("few").await, is_answered("many").await);
    assert_eq!(few, many, "only one is refused");
}

#[tokio::test]
async fn the_extensions_view_shows_the_replicas_statements_and_a_table_of_its_name_is_not_hidden() {
    let schema = "CREATE SCHEMA extensions; CREATE EXTENSION pg_stat_statements SCHEMA extensions;
                  CREATE TABLE pg_stat_statements (id int PRIMARY KEY); INSERT INTO pg_stat_statements VALUES (7)";
    let trio = Trio::start(schema).await;
    trio.assert_returns("pg_stat_statements").await;
    let replica = trio.replica.connect().await;
    sql(&replica, "SELECT 1 AS marked").await;
    for view in ["extensions.pg_stat_statements", "pg_catalog.pg_stat_statements"] {
        let query = format!("SELECT pg_stat_statements.calls FROM {view} WHERE query = 'SELECT $1 AS marked'");
        assert_eq!(sql(&replica, &query).await, ["1"]);
    }
}

#[tokio::test]
async fn errors_and_what_the_source_calls_slow_are_logged_without_their_constants() {
    let settings = "ALTER DATABASE postgres SET log_min_duration_statement = '1h'; ALTER ROLE ann SET log_min_duration_statement = 20";
    let trio = Trio::start(&format!("{SHOP} {settings}")).await;
    trio.assert_returns("orders").await;
    for (user, setting) in [("ann", "20ms"), ("bob", "1h")] {
        let session = trio.replica_as(user).await;
        assert_eq!(sql(&session, "SHOW log_min_duration_statement").await, [setting]);
        assert_mentions(&answer(&session, "SET log_min_duration_statement = -1").await.unwrap_err(), &["42501"]);
        sql(&session, &format!("SELECT pg_sleep(0.03) AS slow_of_{user}")).await;
        answer(&session, REFUSED).await.unwrap_err();
    }
    let log = trio.replica.log();
    let line_with = |words| log.lines().find(|line| line.contains(words)).unwrap_or_else(|| panic!("{log}"));
    assert_mentions(
        line_with("slow_of_ann"),
        &["a statement was slow", "user=\"ann\"", "pg_sleep($1)", "duration_ms="],
    );
    assert_mentions(line_with("xpath($1"), &["WARN", "a statement was refused", "0A000"]);
    assert!(!log.contains("slow_of_bob") && !log.contains("hush"), "{log}");
}

#[tokio::test]
async fn the_dashboard_does_not_call_a_replica_well_that_refuses_statements() {
    let trio = Trio::start(SHOP).await;
    trio.assert_returns("orders").await;
    let replica = trio.replica.connect().await;
    answer(&replica, REFUSED).await.unwrap_err();
    let id = sql(&replica, "SELECT queryid FROM pg_stat_statements WHERE refusals > 0").await.remove(0);
    // The decoder has only heard of it.
    let parts = ["Refused 1 statement in the last five minutes", &id, ">1 refused<", "WHERE refusals &gt; 0"];
    let page = page_in_browser(&trio.decoder, &parts).await;
    assert!(!page.contains("xpath") && !page.contains("are well"), "{page}");
    let status = async || output_of(freshet().args(["status", &trio.replica.http_address]));
    wait_for("the status to say so", async || status().await.contains("see pg_stat_statements").then_some(())).await;
}

#[tokio::test]
async fn explain_analyze_has_the_whole_time_and_that_of_a_scan() {
    let trio = Trio::start(SHOP).await;
    trio.assert_returns("orders").await;
    let replica = trio.replica.connect().await;
    let report = sql(&replica, "EXPLAIN ANALYZE SELECT corr(id, id) FROM orders").await;
    assert_mentions(
        report.iter().find(|line| line.contains("TableScan")).unwrap(),
        &["output_rows=9.00 K", "elapsed_compute="],
    );
    let short = "SELECT note FROM orders WHERE id = 1";
    for plan in [report, sql(&replica, &format!("EXPLAIN ANALYZE {short}")).await] {
        let time =
            plan.iter().find_map(|line| line.strip_prefix("Execution Time: ")?.strip_suffix(" ms")?.parse().ok());
        assert!(time > Some(0.0), "{plan:?}");
    }
    assert_eq!(sql(&replica, &format!("EXPLAIN (ANALYZE, SUMMARY OFF) {short}")).await.len(), 2);
}
