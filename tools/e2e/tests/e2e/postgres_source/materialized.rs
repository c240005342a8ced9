//! The source's materialized views and sequences.

use super::Trio;
use super::right_or_refused::try_sql;
use crate::harness::{assert_mentions, sql};

const SALES: &str = "CREATE TABLE sales (id serial PRIMARY KEY, shop int, card text);
    INSERT INTO sales (shop, card) SELECT n % 7, 'card ' || n FROM generate_series(1, 20000) AS n;";

async fn follows_each_refresh(read: &str) {
    let schema = format!(
        "{SALES} CREATE MATERIALIZED VIEW totals AS SELECT nullif(shop, 0) AS shop, count(*) FROM sales GROUP BY 1;
         CREATE UNIQUE INDEX ON totals (shop);
         CREATE MATERIALIZED VIEW repeats AS SELECT shop, repeat('x', 40) FROM sales"
    );
    let trio = Trio::start_with(&schema, &["--read", read]).await;
    for change in [
        "DELETE FROM sales WHERE shop = 3",
        "REFRESH MATERIALIZED VIEW totals",
        "DELETE FROM sales WHERE id % 5 = 0 AND shop < 3; REFRESH MATERIALIZED VIEW CONCURRENTLY totals",
        "REFRESH MATERIALIZED VIEW repeats",
        "BEGIN; DELETE FROM sales; REFRESH MATERIALIZED VIEW repeats; ROLLBACK",
        "VACUUM FULL totals",
        "INSERT INTO sales (shop) VALUES (1), (9); REFRESH MATERIALIZED VIEW CONCURRENTLY totals",
        "DROP MATERIALIZED VIEW repeats; CREATE MATERIALIZED VIEW repeats AS SELECT id AS shop FROM sales",
    ] {
        trio.run(change).await;
        let replica = trio.catch_up(&trio.replica).await;
        for query in [
            "SELECT * FROM totals ORDER BY shop",
            "SELECT count FROM totals WHERE shop = 1",
            "SELECT count(*), sum(shop) FROM repeats",
        ] {
            assert_eq!(sql(&replica, query).await, trio.run(query).await, "after {change}");
        }
    }
    trio.run("REFRESH MATERIALIZED VIEW totals WITH NO DATA").await;
    let error = try_sql(&trio.catch_up(&trio.replica).await, "TABLE totals").await.unwrap_err();
    assert_mentions(&format!("{error:?}"), &["55000", "has not been populated"]);
}

#[tokio::test]
async fn a_materialized_view_shows_its_last_refresh_with_pgoutput() {
    follows_each_refresh("pgoutput").await;
}

#[tokio::test]
async fn a_materialized_view_shows_its_last_refresh_with_the_wal() {
    follows_each_refresh("wal").await;
}

#[tokio::test]
async fn a_materialized_view_carries_nothing_that_is_excluded() {
    let schema = format!(
        "{SALES} CREATE VIEW words AS SELECT card AS word FROM sales; CREATE MATERIALIZED VIEW old AS TABLE words;
         CREATE OR REPLACE VIEW words AS SELECT ''::text AS word;
         CREATE MATERIALIZED VIEW allowed AS SELECT max(length(card)) FROM sales"
    );
    let flags = ["--exclude-columns", "sales.card", "--lift", "exclude-columns=allowed.*"];
    let trio = Trio::start_with(&schema, &flags).await;
    trio.run("CREATE MATERIALIZED VIEW new AS SELECT upper(card) FROM sales").await;
    let replica = trio.catch_up(&trio.replica).await;
    assert_eq!(sql(&replica, "TABLE allowed").await, ["10"]);
    for query in ["TABLE public.old", "TABLE public.new"] {
        let error = try_sql(&replica, query).await.expect_err(query);
        assert_mentions(&format!("{error:?}"), &["kept off the replicas"]);
    }
}

#[tokio::test]
async fn a_sequence_is_never_behind_the_rows() {
    let trio = Trio::start(&format!("{SALES} CREATE SEQUENCE unused; SELECT setval('unused', 70, false)")).await;
    for _ in 0..2 {
        trio.run("INSERT INTO sales (shop) SELECT generate_series(1, 100)").await;
        let replica = trio.catch_up(&trio.replica).await;
        for query in [
            "SELECT last_value, is_called, (SELECT max(id) FROM sales) FROM sales_id_seq",
            "SELECT last_value, is_called FROM public.unused",
            "SELECT sequencename, last_value FROM pg_sequences ORDER BY 1",
        ] {
            assert_eq!(sql(&replica, query).await, trio.run(query).await);
        }
    }

    // The mirror is behind just after this.
    trio.run("GRANT SELECT ON unused TO PUBLIC").await;
    assert_eq!(trio.read("SELECT last_value FROM unused").await, ["70"]);
}
