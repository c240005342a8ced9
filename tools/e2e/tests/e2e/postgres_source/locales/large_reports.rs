//! Reports over tables that are large enough for every fast path and every spill. The source is the judge of their answers.

use freshet_net::status::Role;

use super::Shop;
use crate::harness::{Node, Postgres, connect, sql, wait_for};

/// A part of `large_reports.sql`, from its heading to the next. A line `for x in a; b` repeats each later line that has `{x}`.
fn part(heading: &str) -> String {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/e2e/postgres_source/locales/large_reports.sql");
    let all = std::fs::read_to_string(path).unwrap();
    let text = all.split("-- # ").find_map(|part| part.strip_prefix(heading)).unwrap();
    let (mut values, mut lines) = (Vec::new(), Vec::new());
    for line in text.lines() {
        match line.strip_prefix("for x in ") {
            Some(list) => values = list.split("; ").collect(),
            None if line.contains("{x}") => lines.extend(values.iter().map(|value| line.replace("{x}", value))),
            None => lines.push(line.to_owned()),
        }
    }
    lines.join("\n")
}

async fn shop(query_memory: &str) -> Shop {
    let postgres = Postgres::start_with(&["wal_level=logical", "work_mem=64MB", "jit=off"]).await;
    let mut shop = Shop::start(postgres, "LOCALE 'en_US.UTF-8'", &part("Tables"), &[]).await;
    shop.replica =
        Node::new(Role::Replica, &["--upstream", &shop.decoder.peer_address, "--query-memory", query_memory]);
    shop.replica.start();
    let has_rows =
        async || connect(&shop.replica.url()).await.ok()?.simple_query("SELECT 1 FROM facts, picks LIMIT 1").await.ok();
    wait_for("the rows", has_rows).await;
    shop
}

/// Each line of the part is a query. If a comment ends it, that is a piece of its plan.
async fn check(shop: &Shop, heading: &str) {
    let (sessions, queries) = (shop.sessions().await, part(heading));
    sessions.assert_same(&queries).await;
    // A query that an index leaves few rows would otherwise be run by row.
    sql(&sessions.replica, "SET enable_nestloop = off").await;
    sessions.assert_same(&queries).await;
    for (query, piece) in queries.lines().filter_map(|line| line.split_once(" -- ")) {
        // An index is made in the background, so a plan may gain its piece later.
        let plan = async || sql(&sessions.replica, &format!("EXPLAIN ANALYZE {query}")).await.concat();
        wait_for(&format!("\"{piece}\" in the plan of {query}"), async || plan().await.contains(piece).then_some(()))
            .await;
    }
}

#[tokio::test]
async fn every_fast_path_gives_the_sources_answer() {
    check(&shop("1GB").await, "Fast paths").await;
}

#[tokio::test]
async fn joins_groups_distinct_sets_windows_and_percentiles_finish_in_the_least_budget() {
    check(&shop("32MB").await, "Spills").await;
}
