//! Reads of few rows that would cost a scan of their table, or a pass over it for each row, if they became reports.

use std::collections::BTreeSet;

use super::Pair;
use crate::harness::{sql, wait_for};

/// One row in 500 is wide, and a dropped column lies before those that are read.
const WAYBILLS: &str = "
    CREATE TABLE waybills (id int PRIMARY KEY, old text, route int, body text, pages int);
    INSERT INTO waybills SELECT id, 'old', id % 2000, repeat(md5(id::text), CASE WHEN id % 500 = 0 THEN 9000 ELSE 5 END), id % 7
        FROM generate_series(1, 20000) id;
    ALTER TABLE waybills DROP old, ADD stamp text DEFAULT 'none';
    CREATE INDEX ON waybills (route);
";

const PARCELS: &str = "
    CREATE TABLE parcels (depot int, id int, day int, fee numeric, PRIMARY KEY (depot, id));
    INSERT INTO parcels SELECT id % 3, id, nullif(id % 90, 7), id % 40 * CASE WHEN id % 2 = 0 THEN 1.0 ELSE 1.00 END
        FROM generate_series(1, 900) id;
    CREATE TABLE scans (gate int, id int, day int, PRIMARY KEY (gate, id)) PARTITION BY RANGE (id);
    CREATE TABLE early_scans PARTITION OF scans FOR VALUES FROM (0) TO (400);
    CREATE TABLE late_scans (day int, id int NOT NULL, gate int NOT NULL);
    ALTER TABLE scans ATTACH PARTITION late_scans DEFAULT;
    INSERT INTO scans SELECT depot, id, day FROM parcels;
";

#[tokio::test]
async fn a_wide_row_is_read_through_an_index_or_by_a_join_like_any_other() {
    let pair = Pair::start().await;
    pair.change(WAYBILLS).await;
    pair.change("UPDATE waybills SET body = body || '!', stamp = 'new' WHERE id = 2500").await;
    for query in [
        // These ten rows are all wide, and together are more than a run may keep.
        "SELECT sum(pages), max(stamp), min(stamp) FROM waybills WHERE route = 500",
        "SELECT route, pages FROM waybills WHERE route >= 499 ORDER BY route, id LIMIT 25",
        "SELECT n, md5(w.body), w.stamp FROM generate_series(2499, 2501) n JOIN waybills w ON w.id = n ORDER BY 1",
        "SELECT sum(b.pages) FROM waybills a JOIN waybills b ON b.id BETWEEN a.id AND a.id + 9 WHERE a.route = 499",
    ] {
        wait_for(query, async || pair.ends_by_row(query).await.then_some(())).await;
        pair.compare(query).await;
    }
    let report = "SELECT id, md5(body), stamp FROM waybills WHERE route = 500 ORDER BY 1";
    let is_by_index = async || pair.plan(&format!("ANALYZE {report}")).await.contains("read through an index");
    wait_for(report, async || is_by_index().await.then_some(())).await;
    pair.compare(report).await;
}

/// Each of these would read its 300 parcels a hundred times, which is more than a run may.
#[tokio::test]
async fn rows_that_no_key_joins_are_read_only_once() {
    let pair = Pair::start().await;
    pair.change(PARCELS).await;
    let days = "generate_series(0, 99) d";
    for query in [
        format!("SELECT d, p.id FROM {days} LEFT JOIN parcels p ON p.depot = 1 AND p.day = d ORDER BY 1, 2"),
        format!(
            "SELECT d, p.id FROM {days} LEFT JOIN parcels p ON p.depot = 1 AND p.fee = d WHERE p.id IS NULL ORDER BY 1"
        ),
        format!(
            "SELECT d, count(p.id) FROM {days} LEFT JOIN parcels p ON depot = 1 AND day / 2 = d / 2 AND fee = d GROUP BY 1 ORDER BY 1"
        ),
        format!(
            "SELECT d, count(p.id) FROM {days} LEFT JOIN parcels p ON depot = 1 AND day BETWEEN d AND d + 1 GROUP BY 1 ORDER BY 1"
        ),
        format!("SELECT d, p.id FROM {days} LEFT JOIN parcels p ON p.depot = 1 AND p.day = nullif(d, 4) ORDER BY 1, 2"),
        format!("SELECT d, s.id FROM {days} LEFT JOIN scans s ON s.gate = 1 AND s.day = d ORDER BY 1, 2"),
        format!(
            "SELECT d, n FROM {days} LEFT JOIN (SELECT day, count(*) n FROM parcels WHERE depot = 1 GROUP BY 1) c ON day = d ORDER BY 1"
        ),
        format!(
            "SELECT d, (SELECT id FROM parcels WHERE depot = 1 AND day = d ORDER BY id DESC LIMIT 1) FROM {days} ORDER BY 1"
        ),
        format!("SELECT d FROM {days} WHERE NOT EXISTS (SELECT FROM parcels WHERE depot = 1 AND day = d) ORDER BY 1"),
    ] {
        pair.compare(&query).await;
        assert!(pair.ends_by_row(&query).await, "{query}");
    }
    // A key that cannot be computed for a row which an earlier condition drops.
    let guarded = "depot = 1 AND day > 1 AND 1000 / (day - 1) = d";
    pair.compare(&format!("SELECT d, p.id FROM {days} LEFT JOIN parcels p ON {guarded} ORDER BY 1, 2")).await;
}

#[tokio::test]
async fn a_random_value_is_drawn_once_for_each_row_whether_by_row_or_in_a_report() {
    let pair = Pair::start().await;
    pair.change(PARCELS).await;
    let replica = pair.trio.replica.connect().await;
    let rows = "FROM parcels p JOIN scans s ON (s.gate = 1 AND s.id = p.id) WHERE p.depot = 1";
    let answer = async |query: String, is_by_row: bool| {
        assert_eq!(pair.ends_by_row(&query).await, is_by_row, "{query}");
        sql(&replica, &query).await
    };
    let count_distinct = |values: &[String]| BTreeSet::from_iter(values).len();

    assert_eq!(count_distinct(&answer(format!("SELECT gen_random_uuid() {rows} ORDER BY p.day"), true).await), 300);
    let shuffled = format!("SELECT p.id {rows} ORDER BY random()");
    let [first, second] = [answer(shuffled.clone(), true).await, answer(shuffled, true).await];
    assert_ne!(first, second);
    assert_eq!((count_distinct(&first), BTreeSet::from_iter(first)), (300, BTreeSet::from_iter(second)));

    // In each of these, one value is read twice.
    assert!(answer(format!("SELECT gen_random_uuid() AS u {rows} ORDER BY u"), false).await.is_sorted());
    assert!(answer(format!("SELECT gen_random_uuid() {rows} ORDER BY gen_random_uuid()"), false).await.is_sorted());
    assert_eq!(answer(format!("SELECT r = r FROM (SELECT random() AS r {rows}) drawn"), false).await, ["t"; 300]);
}

#[tokio::test]
async fn frames_of_a_range_and_rows_that_are_in_a_subquery_are_run_by_row() {
    let pair = Pair::start().await;
    pair.change(PARCELS).await;
    let framed = |over: &str| {
        format!(
            "SELECT id, count(*) OVER w, sum(id) OVER w FROM parcels WHERE depot = 1 AND id < 400 WINDOW w AS ({over}) ORDER BY 1"
        )
    };
    let scanned = "SELECT id, day FROM scans WHERE gate = 1 AND id < 200";
    for query in [
        framed("ORDER BY day RANGE 6 PRECEDING"),
        framed("ORDER BY day DESC NULLS LAST RANGE BETWEEN 6 PRECEDING AND 3 FOLLOWING"),
        framed("ORDER BY day NULLS FIRST RANGE BETWEEN 3 FOLLOWING AND UNBOUNDED FOLLOWING"),
        framed("ORDER BY day RANGE BETWEEN 9 PRECEDING AND 3 PRECEDING"),
        framed("PARTITION BY id % 4 ORDER BY fee RANGE BETWEEN CURRENT ROW AND 4.5 FOLLOWING"),
        framed("ORDER BY date '2024-01-20' + day RANGE BETWEEN '2 weeks' PRECEDING AND '3 days' PRECEDING"),
        framed("ORDER BY to_timestamp(id * 3600) DESC RANGE interval '1 day' PRECEDING"),
        format!("SELECT id FROM parcels WHERE depot = 1 AND (id, day) IN ({scanned}) ORDER BY 1"),
        "SELECT id FROM parcels WHERE (depot, id) IN (SELECT gate, id FROM scans WHERE gate = 2 AND id < 50) ORDER BY 1".to_owned(),
    ] {
        pair.compare(&query).await;
        assert!(pair.ends_by_row(&query).await, "{query}");
    }
    // A frame that ends on a missing day, and tests whose being NULL shows.
    for query in [
        format!("?{}", framed("ORDER BY timestamp '2024-03-25' + id * interval '1 hour' RANGE '1 mon' PRECEDING")),
        format!("SELECT id, (id, day) IN ({scanned}) FROM parcels WHERE depot = 1 ORDER BY 1"),
        format!("SELECT id FROM parcels WHERE depot = 1 AND NOT ((id, day) IN ({scanned})) ORDER BY 1"),
        format!("SELECT id FROM parcels WHERE depot = 1 AND (id, day) NOT IN ({scanned}) ORDER BY 1"),
        format!("SELECT id FROM parcels WHERE depot = 1 AND ((id, day) IN ({scanned})) IS NULL ORDER BY 1"),
    ] {
        pair.compare(&query).await;
    }
}
