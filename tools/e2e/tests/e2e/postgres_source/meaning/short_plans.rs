//! Queries that reach every table by its key are run by row, from plans that are kept.

use tokio_postgres::Client;

use super::{Pair, SETTINGS};
use crate::harness::{Postgres, connect, sql, wait_for};
use crate::postgres_source::right_or_refused::try_sql;

const SHOP: &str = "
    CREATE TABLE goods (id int PRIMARY KEY, name text, cost int);
    CREATE TABLE purchases (id bigint PRIMARY KEY, gift_id int, total numeric(8, 2));
    CREATE TABLE lines (purchase_id bigint, n int, item_id int, quantity int, PRIMARY KEY (purchase_id, n));
    INSERT INTO goods SELECT id, 'item ' || id, id FROM generate_series(1, 5) id;
    INSERT INTO purchases SELECT id, nullif(id % 7, 0), id * 1.5 FROM generate_series(1, 6000) id;
    INSERT INTO lines SELECT id, n, 1 + (id + n) % 5, id % 3 * n FROM purchases, generate_series(1, id % 4) n;
";
const VIEWS: &str = "
    CREATE VIEW gifts AS SELECT p.id, upper(i.name) AS name, total FROM purchases p JOIN goods i ON i.id = p.gift_id;
    CREATE VIEW sizes AS SELECT purchase_id, count(*), sum(quantity) FROM lines GROUP BY 1;
    CREATE VIEW cheap WITH (security_barrier) AS SELECT p.* FROM purchases p JOIN goods i ON i.id = gift_id AND cost < 2;
    CREATE TYPE colour AS ENUM ('red', 'gold');
    CREATE TABLE wrappings (id int PRIMARY KEY, width int, area int GENERATED ALWAYS AS (coalesce(width, 1) * 2) STORED, colour colour);
    INSERT INTO wrappings (id, width, colour) VALUES (1, 4, 'red'), (2, NULL, 'gold');
    CREATE VIEW red_wrappings AS SELECT * FROM wrappings WHERE colour = 'red';
";
const GIFT: &str = "SELECT i.name FROM purchases p JOIN goods i ON i.id = p.gift_id WHERE p.id = ";

async fn shop() -> Pair {
    let pair = Pair::start().await;
    pair.change(SHOP).await;
    pair
}

impl Pair {
    /// Returns once the replica shows what the statements did on the source.
    pub(super) async fn change(&self, statements: &str) {
        sql(&connect(&self.source_url).await.unwrap(), statements).await;
        self.trio.catch_up(&self.trio.replica).await;
    }

    pub(super) async fn ends_by_row(&self, query: &str) -> bool {
        self.plan(&format!("ANALYZE {query}")).await.contains("\nRows: ")
    }
}

/// The gift of the second purchase, or the SQLSTATE, by a prepared statement and by a text.
async fn gifts(client: &Client, prepared: &tokio_postgres::Statement) -> [String; 2] {
    let state = |error: tokio_postgres::Error| error.code().unwrap().code().to_owned();
    let by_text = client.simple_query(&format!("{GIFT}2")).await.map(|messages| match &messages[1] {
        tokio_postgres::SimpleQueryMessage::Row(row) => row.get(0).unwrap().to_owned(),
        _ => "no row".to_owned(),
    });
    [client.query_one(prepared, &[&2_i64]).await.map(|row| row.get(0)), by_text].map(|it| it.unwrap_or_else(state))
}

#[tokio::test]
async fn joins_subqueries_and_groups_by_key_are_run_by_row() {
    let (pair, script) = (shop().await, include_str!("short.sql"));
    pair.compare(script).await;
    for query in script.lines() {
        assert!(pair.ends_by_row(query).await, "{query}");
    }
    let plan = pair.plan(script.lines().next().unwrap()).await;
    let loops = ["Key Lookup on purchases p (id)", "Key Range on lines l (purchase_id)", "Key Lookup on goods i (id)"];
    assert_eq!(plan, format!("Nested Loop\n  {}", loops.join("\n  ")));
}

#[tokio::test]
async fn statistics_windows_grouping_sets_and_set_functions_are_run_by_row() {
    let (pair, script) = (shop().await, include_str!("statistics.sql"));
    pair.compare(script).await;
    let mut reports = Vec::new();
    for query in script.lines() {
        reports.extend((!pair.ends_by_row(query).await).then_some(query));
    }
    assert!(reports.is_empty(), "{reports:#?}");
    let (source, replica) = (connect(&pair.source_url).await.unwrap(), pair.trio.replica.connect().await);
    for (outputs, clauses) in [
        ("sum(id) OVER (ROWS -1 PRECEDING)", ""),
        ("ntile(0) OVER ()", ""),
        ("sum(sum(id) OVER ()) OVER ()", ""),
        ("sum(cost) OVER ()", "GROUP BY name"),
        ("id", "GROUP BY id HAVING rank() OVER () > 0"),
        ("rank() OVER w", "WINDOW w AS (), w AS ()"),
        ("name", "GROUP BY ROLLUP (id)"),
        ("grouping(name)", "GROUP BY ROLLUP (id)"),
        ("percentile_cont(2) WITHIN GROUP (ORDER BY id)", ""),
        ("CASE WHEN id > 0 THEN generate_series(1, id) END", ""),
        ("id", "AND generate_series(1, id) > 0"),
    ] {
        let query = format!("SELECT {outputs} FROM goods WHERE id < 3 {clauses}");
        let [theirs, ours] = [source.simple_query(&query).await, replica.simple_query(&query).await];
        assert_eq!(ours.expect_err(&query).code(), theirs.unwrap_err().code(), "{query}");
    }
}

/// Each of these would pass a run's first budget, and so become a report, if it were run as its plan's usual loops.
#[tokio::test]
async fn a_join_begins_where_its_values_leave_few_rows_and_may_do_more_beside_a_large_table() {
    let pair = Pair::start().await;
    pair.change(
        "CREATE TABLE senders (town int, id int, PRIMARY KEY (town, id));
         INSERT INTO senders SELECT least(id / 10, 9), id FROM generate_series(0, 19999) id;
         CREATE TABLE parcels (id int PRIMARY KEY, sender int);
         INSERT INTO parcels SELECT id, id % 20000 FROM generate_series(1, 400000) id;
         CREATE INDEX ON parcels (sender)",
    )
    .await;
    let join = "SELECT count(*), sum(p.id) FROM parcels p JOIN senders s ON s.id = p.sender WHERE";
    for query in [
        format!("{join} s.town = 9 AND p.id BETWEEN 5000 AND 5020"),
        format!("{join} s.town = 3 AND p.id BETWEEN 1 AND 300000"),
        "SELECT sum(p.id) FROM senders s, LATERAL (SELECT id FROM parcels WHERE id > s.id * 7 ORDER BY id LIMIT 1) p \
         WHERE s.town = 9 AND s.id < 700"
            .to_owned(),
    ] {
        wait_for(&query, async || pair.ends_by_row(&query).await.then_some(())).await;
        // Not by `compare`, since as a report the last needs more memory than this replica has.
        let (source, replica) = (connect(&pair.source_url).await.unwrap(), pair.trio.replica.connect().await);
        assert_eq!(sql(&replica, &query).await, sql(&source, &query).await, "{query}");
    }
}

#[tokio::test]
async fn a_literal_that_its_arm_of_a_union_sorts_or_groups_by_is_text() {
    let pair = shop().await;
    for clause in ["ORDER BY 1", "GROUP BY 1"] {
        let query = format!("(SELECT '01' FROM goods WHERE id = 1 {clause}) UNION SELECT id FROM goods WHERE id = 1");
        for client in [connect(&pair.source_url).await.unwrap(), pair.trio.replica.connect().await] {
            assert_eq!(client.simple_query(&query).await.unwrap_err().code().unwrap().code(), "42804", "{query}");
        }
    }
}

#[tokio::test]
async fn a_short_plan_that_is_too_long_or_fails_starts_again_as_a_report() {
    let pair = shop().await;
    for query in [
        "SELECT count(*), sum(total) FROM purchases WHERE id > 5",
        "SELECT p.id, i.name FROM purchases p JOIN goods i ON i.id = p.gift_id WHERE p.id > 5000 ORDER BY 1",
        "SELECT id, repeat('x', 20000) FROM purchases WHERE id < 100 ORDER BY total",
        // The subquery has several rows only where it is not asked for.
        "SELECT CASE WHEN id = 1 THEN (SELECT n FROM lines WHERE purchase_id = p.id) END FROM purchases p WHERE id < 4 ORDER BY id",
    ] {
        let (planned, run) = (pair.plan(query).await, pair.plan(&format!("ANALYZE {query}")).await);
        assert!(planned.contains("Key Range") && !run.contains("\nRows: "), "{query}\n{planned}\n{run}");
        pair.compare(query).await;
    }
    let (source, replica) = (connect(&pair.source_url).await.unwrap(), pair.trio.replica.connect().await);
    for query in [
        "SELECT (SELECT n FROM lines WHERE purchase_id = p.id) FROM purchases p WHERE id = 3",
        "SELECT 1 / quantity FROM purchases p JOIN lines l ON l.purchase_id = p.id WHERE p.id = 3",
        "SELECT n, count(*) FROM lines WHERE purchase_id = 3",
        "SELECT (SELECT name FROM goods WHERE id = item_id) FROM lines WHERE purchase_id = 3 GROUP BY n",
        "SELECT id FROM purchases p JOIN goods i ON i.id = p.gift_id WHERE p.id = 3",
        "SELECT DISTINCT n FROM lines WHERE purchase_id = 3 ORDER BY quantity",
        "SELECT 1 FROM purchases p, lines l JOIN goods i ON i.id = p.gift_id WHERE p.id = 3 AND l.purchase_id = 3",
        "SELECT n FROM lines WHERE purchase_id = 3 AND count(*) > 0",
        "SELECT n FROM lines WHERE purchase_id = 3 ORDER BY quantity LIMIT -1",
    ] {
        let [theirs, ours] = [source.simple_query(query).await, replica.simple_query(query).await];
        assert_eq!(ours.unwrap_err().code(), theirs.unwrap_err().code(), "{query}");
    }
    sql(&replica, "SET enable_nestloop = off").await;
    assert!(!try_sql(&replica, &format!("EXPLAIN {GIFT}2")).await.unwrap().concat().contains("Key Lookup"));
}

#[tokio::test]
async fn a_kept_plan_follows_each_of_its_tables_and_the_search_path() {
    let pair = shop().await;
    let replica = pair.trio.replica.connect().await;
    let prepared = replica.prepare(&format!("{GIFT}$1")).await.unwrap();
    assert_eq!(gifts(&replica, &prepared).await, ["item 2"; 2]);
    pair.change("ALTER TABLE goods DROP name, ADD name text DEFAULT 'added'").await;
    assert_eq!(gifts(&replica, &prepared).await, ["added"; 2]);
    pair.change(
        "CREATE SCHEMA other; CREATE TABLE other.goods (name text, id int PRIMARY KEY);
         INSERT INTO other.goods VALUES ('other', 2)",
    )
    .await;
    sql(&replica, "SET search_path = other, public").await;
    assert_eq!(gifts(&replica, &prepared).await, ["other"; 2]);
    pair.change("DROP TABLE other.goods; CREATE VIEW other.goods AS SELECT 2 AS id, 'viewed' AS name").await;
    assert_eq!(gifts(&replica, &prepared).await, ["viewed"; 2]);
    sql(&replica, "RESET search_path").await;
    pair.change("ALTER TABLE goods RENAME TO former").await;
    assert_eq!(gifts(&replica, &prepared).await, ["42P01"; 2]);
}

#[tokio::test]
async fn a_kept_plan_is_held_to_the_grants_of_whoever_runs_it() {
    let postgres = Postgres::start_with(&SETTINGS).await;
    // A login is bound to a new role only after some seconds.
    sql(&postgres.connect().await, "CREATE ROLE clerk LOGIN").await;
    let pair = Pair::on(postgres, "UTF8").await;
    pair.change(&format!("{SHOP} GRANT SELECT ON purchases TO clerk; GRANT SELECT (id, name) ON goods TO clerk")).await;
    let owner = pair.trio.replica.connect().await;
    let of_owner = owner.prepare(&format!("{GIFT}$1")).await.unwrap();
    assert_eq!(gifts(&owner, &of_owner).await, ["item 2"; 2]);
    let clerk = connect(&pair.trio.replica.url().replacen("freshet@", "clerk@", 1)).await.unwrap();
    let prepared = clerk.prepare(&format!("{GIFT}$1")).await.unwrap();
    assert_eq!(gifts(&clerk, &prepared).await, ["item 2"; 2]);
    for query in [
        "SELECT * FROM goods WHERE id = 1",
        "SELECT name FROM goods WHERE id < 3 ORDER BY cost",
        "SELECT total FROM purchases p WHERE id = 1 AND EXISTS (SELECT * FROM goods WHERE id = p.gift_id)",
        "SELECT total FROM purchases p LEFT JOIN goods i ON i.id = p.gift_id AND i.cost > 1 WHERE p.id = 1",
        "SELECT (SELECT count(*) FROM lines WHERE purchase_id = 1)",
    ] {
        sql(&owner, query).await;
        assert_eq!(clerk.simple_query(query).await.unwrap_err().code().unwrap().code(), "42501", "{query}");
    }
    pair.change("REVOKE SELECT (name) ON goods FROM clerk").await;
    wait_for("the clerk to be refused", async || (gifts(&clerk, &prepared).await == ["42501"; 2]).then_some(())).await;
    assert_eq!(gifts(&owner, &of_owner).await, ["item 2"; 2]);
}

#[tokio::test]
async fn views_subqueries_unions_and_nested_aggregates_are_run_by_row() {
    let (pair, script) = (shop().await, include_str!("nested.sql"));
    pair.change(VIEWS).await;
    pair.compare(script).await;
    let (source, reports) = (connect(&pair.source_url).await.unwrap(), pair.trio.replica.connect().await);
    sql(&reports, "SET enable_nestloop = off").await;
    for query in script.lines() {
        assert!(pair.ends_by_row(query).await, "{query}");
        assert_eq!(try_sql(&reports, query).await.expect(query), try_sql(&source, query).await.unwrap(), "{query}");
    }
}

#[tokio::test]
async fn a_kept_plan_follows_a_views_definition_its_owners_rights_and_its_barrier() {
    let postgres = Postgres::start_with(&SETTINGS).await;
    sql(&postgres.connect().await, "CREATE ROLE clerk LOGIN; CREATE ROLE keeper").await;
    let pair = Pair::on(postgres, "UTF8").await;
    pair.change(&format!(
        "{SHOP} {VIEWS} ALTER VIEW gifts OWNER TO keeper; GRANT SELECT ON purchases, goods TO keeper;
         GRANT SELECT (id, name) ON gifts TO clerk; GRANT SELECT ON cheap TO clerk"
    ))
    .await;
    let clerk = connect(&pair.trio.replica.url().replacen("freshet@", "clerk@", 1)).await.unwrap();
    let prepared = clerk.prepare("SELECT name FROM gifts WHERE id = 2").await.unwrap();
    let comes_to = async |expected: &str| {
        let answer = async || match clerk.query_one(&prepared, &[]).await {
            Ok(row) => row.get(0),
            Err(error) => error.code().unwrap().code().to_owned(),
        };
        wait_for(expected, async || (answer().await == expected).then_some(())).await;
    };
    comes_to("ITEM 2").await;
    let withheld = "SELECT id FROM (SELECT * FROM gifts) g WHERE id = 2";
    sql(&pair.trio.replica.connect().await, withheld).await;
    assert_eq!(clerk.simple_query(withheld).await.unwrap_err().code().unwrap().code(), "42501");

    // Were the condition asked of the hidden row, its error would make a report of the query, and that would show.
    let probe = "EXPLAIN ANALYZE SELECT id FROM cheap WHERE id = 2 AND 1 / (total - 3) > 0";
    assert_eq!(try_sql(&clerk, probe).await.unwrap().last().unwrap(), "Rows: 0");

    pair.change("CREATE OR REPLACE VIEW gifts AS SELECT id::int8, name, 0::numeric(8, 2) AS total FROM goods").await;
    assert_eq!(clerk.query_one(&prepared, &[]).await.unwrap().get::<_, &str>(0), "item 2");
    for (change, expected) in [
        ("REVOKE SELECT ON goods FROM keeper", "42501"),
        ("GRANT SELECT (id, name) ON goods TO keeper", "item 2"),
        ("ALTER VIEW gifts OWNER TO clerk", "42501"),
    ] {
        pair.change(change).await;
        comes_to(expected).await;
    }
}

#[tokio::test]
async fn a_parameter_has_the_type_of_its_first_use_though_a_subquery_shares_it() {
    let pair = shop().await;
    let (source, replica) = (connect(&pair.source_url).await.unwrap(), pair.trio.replica.connect().await);
    for query in [
        "SELECT name FROM goods WHERE id = $1 AND EXISTS (SELECT FROM lines WHERE purchase_id = $1)",
        "SELECT name FROM goods WHERE EXISTS (SELECT FROM lines WHERE purchase_id = $1) AND id = $1",
        "SELECT stddev(id) FROM goods WHERE cost = $1 AND id IN (SELECT item_id FROM lines WHERE purchase_id = $1)",
    ] {
        let [theirs, ours] = [source.prepare(query).await.unwrap(), replica.prepare(query).await.expect(query)];
        assert_eq!(ours.params(), theirs.params(), "{query}");
    }
}

/// Each read is a single batch, which would take many times as long as it may.
#[tokio::test]
async fn a_timeout_ends_a_streamed_read_whose_filter_or_output_is_costly() {
    let pair = shop().await;
    let replica = pair.trio.replica.connect().await;
    sql(&replica, "SET statement_timeout = '100ms'").await;
    for query in [
        "SELECT id FROM purchases WHERE id < 2000 AND md5(repeat(id::text, 500000)) = ''",
        "SELECT md5(repeat(id::text, 5000000)) FROM purchases WHERE id < 200",
    ] {
        assert_eq!(replica.simple_query(query).await.expect_err(query).code().unwrap().code(), "57014");
    }
}

#[tokio::test]
async fn either_executor_explains_its_plan_as_json() {
    let pair = shop().await;
    let plan = async |query: &str| serde_json::from_str::<serde_json::Value>(&pair.plan(query).await).unwrap();
    let short = &plan(&format!("(ANALYZE, FORMAT JSON) {GIFT}2")).await[0]["Plan"];
    assert_eq!((&short["Node Type"], &short["Actual Rows"]), (&"Nested Loop".into(), &1.into()));
    assert_eq!(short["Plans"][1]["Node Type"], "Key Lookup on goods i (id)");
    let report = plan("(FORMAT JSON) SELECT stddev(total) FROM purchases").await;
    assert!(report[0]["Plan"]["Plans"].to_string().contains("keys=all"), "{report}");
}

#[tokio::test]
async fn a_subquery_is_not_run_for_a_row_that_a_short_query_drops() {
    let query = "WITH found AS (SELECT id, (SELECT n FROM lines WHERE purchase_id = 6 / (id - 1) ORDER BY 1 LIMIT 1) \
                 FROM goods) SELECT n FROM found WHERE id = 2";
    // Not by `compare`, which would ask it as a report too. That fails, which is a known issue.
    let pair = shop().await;
    let (source, replica) = (connect(&pair.source_url).await.unwrap(), pair.trio.replica.connect().await);
    assert_eq!(sql(&replica, query).await, sql(&source, query).await);
}
