//! Short queries use the source's indexes. The tables are too long to be read whole by row.

use super::Pair;
use crate::harness::{Node, freshet, sql, wait_for};

const DESK: &str = "
    CREATE TABLE people (id int PRIMARY KEY, mail varchar(40), city text);
    CREATE TABLE tickets (
        id int PRIMARY KEY, owner_id int, opened timestamp, state text, cost numeric, tags text[], facts jsonb);
    INSERT INTO people SELECT n, 'User' || n || '@example.com', 'City ' || n % 900 FROM generate_series(0, 9999) n;
    INSERT INTO tickets
    SELECT n, n % 2 * (n % 1000), CASE WHEN n % 999 > 0 THEN timestamp '2025-01-01' + n / 10 * interval '10 min' END,
           CASE WHEN n < 4 OR n > 19000 THEN 'late' ELSE 'done' END, n % 70 / 4.0, ARRAY['all', 't' || n % 500],
           jsonb_build_object('lot', jsonb_build_object('n', n % 700), 'k' || n % 300, true)
    FROM generate_series(1, 20000) n;
    CREATE UNIQUE INDEX by_mail ON people (lower(mail));
    CREATE INDEX by_mail_start ON people (mail varchar_pattern_ops);
    CREATE INDEX by_owner ON tickets (owner_id, opened DESC);
    CREATE INDEX by_time ON tickets (opened, id);
    CREATE INDEX by_state ON tickets (state) WHERE state <> 'done';
    CREATE INDEX by_kind ON tickets ((id % 5) DESC, cost);
    CREATE INDEX by_tags ON tickets USING gin (tags);
    CREATE INDEX by_facts ON tickets USING gin (facts);
    CREATE INDEX by_place ON tickets USING gist (point(id, owner_id));
";

async fn desk() -> Pair {
    let pair = Pair::start().await;
    pair.change(DESK).await;
    await_state(&pair.trio.replica, "by_facts", &["ready"]).await;
    pair
}

pub(super) async fn await_state(replica: &Node, index: &str, wanted: &[&str]) {
    let client = replica.connect().await;
    let query =
        format!("SELECT DISTINCT state FROM freshet_indexes WHERE index_name = '{index}' OR state = 'building'");
    wait_for(&format!("{index} to be {wanted:?}"), async || (sql(&client, &query).await == wanted).then_some(())).await;
}

#[tokio::test]
async fn each_kind_of_condition_and_order_goes_by_its_index() {
    let pair = desk().await;
    for line in include_str!("indexes.sql").lines().filter(|line| !line.starts_with("--")) {
        let (index, query) = line.split_once(": ").unwrap();
        let plan = pair.plan(&format!("ANALYZE {query}")).await;
        assert!(plan.contains(&format!("using {index}")) && plan.contains("\nRows: "), "{query}\n{plan}");
        assert!(!plan.ends_with("Rows: 0"), "{query} finds nothing");
        pair.compare(query).await;
    }
}

#[tokio::test]
async fn what_an_index_lacks_or_has_too_much_of_is_found_in_another_way() {
    let pair = desk().await;
    for condition in ["state = 'done'", "owner_id = 0", "opened > '2025-01-02'", "tags @> '{}'", "facts @> '{}'"] {
        // This leaves a shared plan that uses the partial index.
        pair.compare("SELECT count(cost) FROM tickets WHERE state = 'late'").await;
        let query = format!("SELECT count(cost) FROM tickets WHERE {condition}");
        assert!(!pair.ends_by_row(&query).await, "{query}");
        pair.compare(&query).await;
    }
    let streamed = "SELECT id FROM tickets WHERE id > 5 AND owner_id = 0 ORDER BY id LIMIT 9000";
    assert!(pair.ends_by_row(streamed).await);
    pair.compare(streamed).await;
}

#[tokio::test]
async fn an_index_alone_counts_more_rows_than_may_be_fetched_and_follows_their_changes() {
    let pair = desk().await;
    let long = "SELECT count(*) FROM tickets WHERE opened > '2025-01-02'";
    wait_for("the count to end by row", async || pair.ends_by_row(long).await.then_some(())).await;
    let script = "SELECT count(*) FROM tickets WHERE opened > '2025-01-02'
        SELECT count(*), count(1) FROM tickets WHERE '2025-01-02' <= opened AND opened < '2025-01-09'
        SELECT count(*) FROM tickets WHERE owner_id = 0 AND opened <= '2025-01-05'
        SELECT count(*) FROM tickets WHERE owner_id = 0 AND owner_id > 0
        SELECT count(*) FROM tickets WHERE owner_id = 0.4
        SELECT count(*) FROM tickets WHERE opened < '2025-01-02' AND id % 3 = 0
        SELECT count(*) FROM tickets WHERE opened < '2025-01-02' AND opened <> '2025-01-01 12:00'
        SELECT count(opened) FROM tickets WHERE owner_id = 999
        SELECT count(*) FROM tickets WHERE state = 'late'
        SELECT opened, id FROM tickets WHERE opened > '2025-01-03' ORDER BY opened, id LIMIT 30
        SELECT owner_id, opened FROM tickets WHERE owner_id = 999 ORDER BY opened DESC LIMIT 30
        SELECT id, (SELECT count(*) FROM tickets WHERE owner_id = p.id) FROM people p WHERE id < 6 ORDER BY id";
    for change in [
        "UPDATE tickets SET owner_id = 3, opened = NULL WHERE id % 1500 = 0",
        "DELETE FROM tickets WHERE id % 1900 = 2",
        "INSERT INTO tickets (id, owner_id, opened, state) VALUES (30000, 0, '2025-01-03 00:10', 'late')",
    ] {
        pair.change(change).await;
        pair.compare(script).await;
    }
}

#[tokio::test]
async fn a_small_table_needs_no_index_until_it_has_grown() {
    let (pair, query) = (Pair::start().await, "SELECT id FROM labels WHERE name = 'label 7' ORDER BY -id");
    pair.change("CREATE TABLE labels (id int PRIMARY KEY, name text); INSERT INTO labels VALUES (0, 'label 7')").await;
    assert!(pair.ends_by_row(query).await);
    pair.compare(query).await;
    pair.change("INSERT INTO labels SELECT n, 'label ' || n % 5000 FROM generate_series(1, 20000) n").await;
    assert!(!pair.ends_by_row(query).await);
    pair.compare(query).await;
}

#[tokio::test]
async fn a_kept_plan_notices_an_index_that_comes_or_goes() {
    let pair = desk().await;
    let client = pair.trio.replica.connect().await;
    let prepared = client.prepare("EXPLAIN ANALYZE SELECT count(*) FROM people WHERE city = $1").await.unwrap();
    let uses_index = async || {
        let lines = client.query(&prepared, &[&"City 7"]).await.unwrap();
        lines.iter().any(|line| line.get::<_, &str>(0).contains("using by_city"))
    };
    assert!(!uses_index().await);
    pair.change("CREATE INDEX by_city ON people (city)").await;
    await_state(&pair.trio.replica, "by_city", &["ready"]).await;
    assert!(uses_index().await);
    sql(&client, "SET enable_indexscan = off").await;
    assert!(!uses_index().await);
    sql(&client, "RESET enable_indexscan").await;
    pair.change("DROP INDEX by_city").await;
    await_state(&pair.trio.replica, "by_city", &[]).await;
    assert!(!uses_index().await);
}

#[tokio::test]
async fn one_replica_may_skip_indexes_and_add_its_own_and_says_what_it_cannot_keep() {
    let pair = desk().await;
    let flags = [
        "--skip-indexes=by_mail*,public.by_tags",
        "--add-index=by_city ON people (upper(city), id DESC) WHERE id > 0",
        "--add-index=mistyped ON people (town)",
        "--add-index=misplaced ON persons (city)",
    ];
    let replica = Node::replica(&[&pair.trio.decoder], &flags).await;
    let client = pair.trio.catch_up(&replica).await;
    for (index, state) in [("by_city", "ready"), ("by_mail", "skipped"), ("by_tags", "skipped"), ("by_time", "ready")] {
        await_state(&replica, index, &[state]).await;
    }
    let query = "SELECT id FROM people WHERE upper(city) = 'CITY 0' AND id > 5 ORDER BY id LIMIT 2";
    assert!(sql(&client, &format!("EXPLAIN ANALYZE {query}")).await.concat().contains("using by_city"));
    assert_eq!(sql(&client, query).await, ["900", "1800"]);
    assert!(!pair.plan(query).await.contains("by_city"));
    assert!(!sql(&client, "EXPLAIN SELECT FROM people WHERE lower(mail) = 'a'").await.concat().contains("by_mail"));

    let causes = ["the index by_place", "\"town\" does not exist", "no table"];
    let tells = |problems: &[String]| causes.iter().all(|cause| problems.concat().contains(cause));
    let status = replica.wait_until("tells of its indexes", |status| tells(&status.index_problems)).await;
    let unsupported = status.index_problems.iter().find(|problem| problem.contains("by_place")).unwrap();
    assert!(unsupported.contains("point"), "{unsupported}");

    let refused = freshet().args(["replica", "--add-index", "CREATE UNIQUE INDEX ON people (city)"]).output();
    assert!(String::from_utf8_lossy(&refused.unwrap().stderr).contains("leave out UNIQUE"));
}

const PARCELS: &str = "CREATE TABLE parcels (id int PRIMARY KEY, shop int, depot int, driver int, fee numeric, km float8, note text);
    INSERT INTO parcels SELECT n, n % 3, n % 5, n % 7, round(n % 90 / 4.0, n % 4), n % 3 * -0.0::float8, repeat('é', n % 101)
    FROM generate_series(1, 42000) n";

/// Either index has more candidates than a short query may fetch.
#[tokio::test]
async fn two_indexes_are_intersected_before_rows_are_fetched() {
    let (pair, query) = (Pair::start().await, "SELECT count(*), sum(fee) FROM parcels WHERE depot = 1 AND driver = 2");
    pair.change(&format!("{PARCELS}; CREATE INDEX ON parcels (depot); CREATE INDEX ON parcels (driver)")).await;
    for change in [
        "UPDATE parcels SET fee = fee + 0.10, driver = 2 WHERE id % 4001 = 0",
        "DELETE FROM parcels WHERE id % 4003 = 0; INSERT INTO parcels VALUES (0, 1, 1, 2, NULL, 'NaN', NULL)",
    ] {
        pair.change(change).await;
        wait_for(query, async || pair.ends_by_row(query).await.then_some(())).await;
        pair.compare(query).await;
    }
}

#[tokio::test]
async fn an_index_carries_the_exact_values_of_its_include() {
    let pair = Pair::start().await;
    pair.change(&format!("{PARCELS}; CREATE INDEX by_fee ON parcels (fee) INCLUDE (id, km, note)")).await;
    await_state(&pair.trio.replica, "by_fee", &["ready"]).await;
    let query = "SELECT id, fee, km, note FROM parcels WHERE fee BETWEEN 2 AND 2.5 ORDER BY id";
    for change in ["SELECT", "UPDATE parcels SET km = 7 WHERE id % 900 = 8", "DELETE FROM parcels WHERE id % 900 = 9"] {
        pair.change(change).await;
        assert!(pair.ends_by_row(query).await);
        pair.compare(&[query; 3].join("\n")).await;
    }
}

/// Entries are counted unread only once a table's first reads have paid for its map, so each query is repeated.
#[tokio::test]
async fn a_count_tells_apart_the_carried_values_of_one_key() {
    let pair = Pair::start().await;
    pair.change(&format!("{PARCELS}; CREATE INDEX by_fee ON parcels (fee) INCLUDE (id)")).await;
    await_state(&pair.trio.replica, "by_fee", &["ready"]).await;
    for condition in ["scale(fee) = 0", "fee::text = '2.00'"] {
        let query = format!("SELECT count(*) FROM parcels WHERE fee = 2 AND {condition}");
        pair.compare(&[&*query; 10].join("\n")).await;
    }
}
