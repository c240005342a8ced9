//! Rows come in the order that was asked for, and an order decides only what it should.

use super::super::right_or_refused::{Answers, assert_right};
use super::super::{Trio, decoder_at, source_with};
use super::assert_all_right;
use crate::harness::{Node, Shows, expect_failure};

/// On one processor a report is one partition wide, as it is on a busy replica.
async fn start_on_one_processor(schema: &str, query_memory: &str) -> Trio {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
    let postgres = source_with(schema).await;
    let mut decoder = decoder_at(&postgres.address, &["--copy-range", "64MB"]);
    decoder.restart().await;
    let (all, mut one) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    one.set(sched_getcpu());
    sched_setaffinity(None, &one).unwrap();
    let replica = Node::replica(&[&decoder], &["--query-memory", query_memory]).await;
    sched_setaffinity(None, &all).unwrap();
    Trio { replica, decoder, postgres }
}

#[tokio::test]
async fn a_join_that_spills_keeps_an_order_whose_key_is_not_selected() {
    let schema = "
        CREATE TABLE customers (id int PRIMARY KEY, address text);
        INSERT INTO customers SELECT i, repeat(md5(i::text), 3) FROM generate_series(1, 120000) i;
        CREATE TABLE orders (id int PRIMARY KEY, customer int, total int);
        INSERT INTO orders SELECT i, 1 + i::bigint * 7919 % 120000, i FROM generate_series(1, 360000) i";
    let trio = start_on_one_processor(schema, "32MB").await;
    let join = "FROM orders o JOIN customers c ON c.id = o.customer";
    for query in [
        format!("SELECT o.total, left(c.address, o.total % 2) {join} ORDER BY o.id"),
        format!("SELECT max(total), max(address) FROM (SELECT total, address {join} ORDER BY o.id OFFSET 359990) page"),
        format!("SELECT md5(string_agg(left(c.address, o.total % 2), '' ORDER BY o.id)) {join}"),
    ] {
        let answers = Answers::to(&trio, &[&query]).await;
        assert!(answers.replica.unwrap() == answers.source, "{query} gives other rows");
    }
}

#[tokio::test]
async fn a_window_over_small_partitions_needs_little_memory() {
    let schema = "
        CREATE TABLE payments (id int PRIMARY KEY, customer int, price numeric(12, 2), quantity int);
        INSERT INTO payments SELECT i, i::bigint * 7919 % 300000, i % 1000 / 4.0, 1 + i % 3 FROM generate_series(1, 900000) i";
    let postgres = source_with(schema).await;
    let mut decoder = decoder_at(&postgres.address, &["--copy-range", "64MB"]);
    decoder.restart().await;
    let trio = Trio { replica: Node::replica(&[&decoder], &["--query-memory", "32MB"]).await, decoder, postgres };
    let query = "SELECT sum(x) FROM (SELECT max(price * quantity) OVER (PARTITION BY customer) AS x FROM payments) p";
    let answers = Answers::to_each(&trio, &[query]).await;
    expect_failure("window-of-small-partitions-does-not-spill", Shows::Saying("53200"), async {
        assert_right(&answers)
    })
    .await;
}

#[tokio::test]
async fn paging_does_not_choose_the_rows_of_distinct_on() {
    let schema = "
        CREATE TABLE orders (id int PRIMARY KEY, customer int, placed date);
        INSERT INTO orders SELECT i, i % 3, date '2024-01-01' + i FROM generate_series(1, 12) i;
        CREATE VIEW latest_first AS SELECT * FROM orders ORDER BY customer, placed DESC;
        CREATE VIEW latest AS SELECT DISTINCT ON (customer) * FROM latest_first";
    let queries = [
        "SELECT customer, id FROM latest ORDER BY placed LIMIT 20",
        "SELECT id FROM (SELECT * FROM latest UNION ALL SELECT * FROM latest) twice ORDER BY id LIMIT 3",
        "SELECT min(placed) FROM latest",
    ];
    assert_all_right(schema, &queries).await;
}

#[tokio::test]
async fn a_window_meets_the_arms_of_a_union_in_turn() {
    let schema = "
        CREATE TABLE entries (id int PRIMARY KEY, kind int, amount int);
        INSERT INTO entries SELECT i, i % 8, i FROM generate_series(1, 5000) i;
        CREATE TABLE hidden (kind int PRIMARY KEY);
        INSERT INTO hidden VALUES (9)";
    let arm = |kind| format!("SELECT {kind} AS kind, sum(amount) AS total FROM entries WHERE kind = {kind}");
    let arms = Vec::from_iter((0..8).map(arm)).join(" UNION ALL ");
    let lines = format!("({arms}) lines WHERE kind NOT IN (SELECT kind FROM hidden)");
    let windows = "SELECT row_number() OVER (), kind, sum(total) OVER (ROWS UNBOUNDED PRECEDING)";
    let queries = [&*format!("{windows} FROM {lines}"), &format!("{windows} FROM (SELECT * FROM {lines}) shown")];
    // The arms race.
    assert_all_right(schema, &queries.repeat(10)).await;
}
