//! The keys of groups and of windows, in the conditions and expressions above them.

use super::super::Trio;
use super::super::right_or_refused::{Answers, assert_right, assert_right_or_refused};
use super::assert_all_right;
use crate::harness::sql;

const SPANS: &str = "CREATE TABLE spans (id int PRIMARY KEY, span interval, n numeric);
    INSERT INTO spans VALUES (1, '1 day', 1.0), (2, '24 hours', 1.00)";

#[tokio::test]
async fn a_condition_on_the_text_of_a_key_comes_before_its_window_or_group() {
    let queries = [
        "SELECT c FROM (SELECT span, count(*) OVER (PARTITION BY span) AS c FROM spans) s WHERE span::text = '1 day'",
        "SELECT count(*) FROM spans GROUP BY span HAVING span::text = '1 day'",
        "SELECT c FROM (SELECT n, count(*) AS c FROM spans GROUP BY n) s, spans t WHERE s.n::text = '1.00'",
        "SELECT * FROM (SELECT DISTINCT n FROM spans) s WHERE scale(n) = 2",
        "SELECT * FROM (SELECT DISTINCT ON (n) n, id FROM spans ORDER BY n, id) s WHERE n::text = '1.00'",
        // The source leaves these conditions where they are.
        "SELECT c FROM (SELECT n, count(*) OVER (PARTITION BY n) AS c FROM spans OFFSET 0) s WHERE n::text = '1.0'",
        "SELECT * FROM (SELECT n, count(*) OVER (PARTITION BY n), sum(id) OVER () FROM spans) s WHERE n::text = '1.0'",
        "SELECT c FROM (SELECT id, n, count(*) OVER (PARTITION BY n) AS c FROM spans) s WHERE scale(n) + id = 2",
    ];
    assert_all_right(SPANS, &queries).await;
}

#[tokio::test]
async fn a_subquery_that_is_a_key_can_be_repeated_in_any_clause() {
    let key = "(SELECT max(id) FROM spans WHERE id <= s.id)";
    let queries = [
        &*format!("SELECT count(*) FROM spans s GROUP BY {key} HAVING {key} > 1"),
        &format!("SELECT {key} + 1, grouping({key}) FROM spans s GROUP BY {key} ORDER BY 1"),
        &format!("SELECT sum(id) FROM spans s GROUP BY {key} ORDER BY {key} DESC"),
    ];
    assert_all_right(SPANS, &queries).await;
}

#[tokio::test]
async fn a_condition_on_a_key_does_not_fail_before_its_guard() {
    let queries = ["SELECT * FROM (SELECT n, id FROM spans GROUP BY n, id HAVING id > 1) s WHERE n / (id - 1) > 0"];
    assert_all_right(SPANS, &queries).await;
}

#[tokio::test]
async fn a_lookup_of_groups_stays_short_under_a_condition_on_an_aggregate() {
    let trio = Trio::start(SPANS).await;
    let query = "EXPLAIN SELECT * FROM (SELECT id, n, sum(n) AS total FROM spans GROUP BY id, n) s WHERE id = 1 AND abs(total) > 0";
    let plan = sql(&trio.catch_up(&trio.replica).await, query).await.concat();
    assert!(!plan.starts_with("Report"), "{plan}");
}

#[tokio::test]
async fn a_guard_may_compare_with_a_subquery() {
    let queries = ["SELECT bit_or(id) FROM spans GROUP BY n HAVING n > (SELECT 1) AND 10 / (n - 1) > 1"];
    assert_all_right(SPANS, &queries).await;
}

#[tokio::test]
async fn a_cast_that_may_be_to_a_keys_own_precision_is_no_second_key() {
    let table = "CREATE TABLE calls (id int PRIMARY KEY, at timestamp(0), clock time(2), span interval);
        INSERT INTO calls VALUES (1, '2024-03-01 10:00', '10:00', '1 day')";
    let doubtful = [
        "SELECT at::timestamp(0), at FROM calls GROUP BY GROUPING SETS ((at::timestamp(0)), (at)) ORDER BY 1, 2",
        "SELECT clock::time(2), clock FROM calls GROUP BY ROLLUP (1, 2) ORDER BY 1, 2",
        "SELECT at::timestamp(0) + span FROM calls GROUP BY GROUPING SETS ((at + span), (at, span)) ORDER BY 1",
        "SELECT at + span FROM calls GROUP BY GROUPING SETS ((at::timestamp(0) + span), (at, span)) ORDER BY 1",
    ];
    let trio = Trio::start(table).await;
    assert_right_or_refused(&Answers::to_each(&trio, &doubtful).await);
    let plain = [
        "SELECT at::timestamp(0), count(*) FROM calls GROUP BY ROLLUP (1) ORDER BY 1",
        "SELECT at::timestamp(0), count(*) FROM calls GROUP BY ROLLUP (at) ORDER BY 1",
    ];
    assert_right(&Answers::to_each(&trio, &plain).await);
}
