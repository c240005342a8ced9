//! Rows that can vary are computed once, however often the query uses them.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::{MB, events, wait_until};

#[tokio::test]
async fn rows_that_can_vary_are_read_once() {
    let fixture = events(256 * MB, 100_000);
    let any_of_each_kind = "WITH few AS (SELECT DISTINCT ON (kind) id, note FROM events)";
    // Only the first join of a table reads a sample of it.
    fixture.query("EXPLAIN SELECT FROM events a, events b").await;
    fixture.take_read();
    for (query, answer) in [
        ("SELECT count(*) FROM few a JOIN few b USING (id)", "7"),
        ("SELECT count((SELECT count(*) FROM generate_series(1, 3) g WHERE g < id)) FROM few", "7"),
        ("SELECT count(*) FROM few, LATERAL (SELECT id + 1) next", "7"),
        ("SELECT count(*) FROM generate_series(1, 100000) g WHERE g NOT IN (SELECT id FROM few)", "99993"),
        ("SELECT count(*) FROM (SELECT id FROM few GROUP BY GROUPING SETS ((id), (id, note))) sets", "14"),
        ("SELECT count(*) FROM few WHERE id <= (SELECT max(id) FROM few)", "7"),
        (", t (n) AS (SELECT 1 UNION SELECT n + 1 FROM t, few WHERE n < 5 AND id > 0) SELECT count(*) FROM t", "5"),
    ] {
        let sql = format!("{any_of_each_kind} {query}").replacen("WITH", "WITH RECURSIVE", 1);
        assert_eq!(fixture.query(&sql).await, [answer], "{query}");
        assert_eq!(fixture.take_read(), 100_000, "{query}");
    }
    let plan = fixture.query(&format!("EXPLAIN {any_of_each_kind} SELECT * FROM few a, few b")).await;
    assert!(plan.iter().any(|line| line.contains("TableScan") && !line.contains("partitions=1")), "{plan:#?}");
}

#[tokio::test]
async fn each_use_of_rows_that_cannot_vary_reads_only_its_own_keys() {
    let fixture = events(64 * MB, 1000);
    let sql = "WITH e AS (SELECT * FROM events) SELECT a.kind, b.kind FROM e a, e b WHERE a.id = 1 AND b.id = 2";
    assert_eq!(fixture.query(sql).await, ["1|2"]);
    assert_eq!(fixture.take_read(), 2);
}

#[tokio::test]
async fn shared_rows_larger_than_memory_spill_and_are_joined_by_sorting() {
    let fixture = events(16 * MB, 300_000);
    let numbered = "WITH n AS (SELECT note, row_number() OVER (ORDER BY kind) AS place FROM events)";
    let joined = format!("{numbered} SELECT count(*) FROM n a JOIN n b USING (note, place)");
    assert_eq!(fixture.query(&joined).await, ["300000"]);
    let one_stops_early = format!("{numbered} SELECT count(n.note) FROM (SELECT * FROM n LIMIT 1) first, n");
    assert_eq!(fixture.query(&one_stops_early).await, ["300000"]);
}

#[tokio::test]
async fn dropping_the_rows_stops_the_computing_of_shared_ones() {
    let fixture = events(64 * MB, 1000);
    let sql = "WITH never AS (SELECT id FROM events, generate_series(1, 9000000000000) g WHERE g + id < 0 LIMIT 1)
        SELECT * FROM never a, never b";
    let rows = fixture.start(sql, &[]).await.unwrap();
    wait_until(|| fixture.read.load(Ordering::Relaxed) >= 1000).await;
    drop(rows);
    wait_until(|| Arc::strong_count(&fixture.read) == 1).await;
}
