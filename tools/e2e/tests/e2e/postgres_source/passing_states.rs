//! While a migration passes, or a replica catches up, each answer is one that the source gave at some commit.
//! A reader has to come at the right moment, so none of these is sure to meet a fault.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tokio::time::sleep;

use super::right_or_refused::{Answers, try_sql};
use super::{ORDERS, Trio};
use crate::harness::{DEADLINE, sql};

/// All rows that the replica gives until `is_over`. Refusals are left out.
async fn watch(trio: &Trio, query: &str, mut is_over: impl FnMut(&BTreeSet<String>) -> bool) -> BTreeSet<String> {
    let (reader, mut seen, began) = (trio.replica.connect().await, BTreeSet::new(), Instant::now());
    while !is_over(&seen) {
        assert!(began.elapsed() < DEADLINE, "{query} gave only {seen:?}");
        seen.extend(try_sql(&reader, query).await.unwrap_or_default());
    }
    seen
}

/// Enough to keep a replica catching up for a moment.
const MANY_COMMITS: &str = "DO $$ BEGIN FOR i IN 0..999 LOOP
    INSERT INTO orders SELECT i * 100 + g, md5(g::text) FROM generate_series(0, 99) g; COMMIT; END LOOP; END $$";

#[tokio::test]
async fn a_table_that_came_and_went_while_the_decoder_was_away_hides_its_namesake_meanwhile() {
    let schema = "CREATE SCHEMA staging; ALTER DATABASE postgres SET search_path = staging, public;
        CREATE TABLE rates (id int PRIMARY KEY, origin text); INSERT INTO rates VALUES (1, 'public');
        CREATE TABLE phase (id int PRIMARY KEY, n int); INSERT INTO phase VALUES (1, 0);";
    let (mut trio, query) = (Trio::start(&format!("{ORDERS} {schema}")).await, "SELECT n, origin FROM phase, rates");
    assert_eq!(trio.read(query).await, ["0|public"]);
    trio.decoder.kill();
    trio.run("CREATE TABLE staging.rates AS SELECT 1 AS id, 'staging' AS origin; UPDATE phase SET n = 1").await;
    assert_eq!(trio.run(query).await, ["1|staging"]);
    trio.run(MANY_COMMITS).await;
    trio.run("DROP TABLE staging.rates; UPDATE phase SET n = 2").await;
    trio.decoder.start();

    let seen = watch(&trio, query, |seen| seen.contains("2|public")).await;
    assert!(!seen.contains("1|public"), "{seen:?}");
}

#[tokio::test]
async fn a_cast_to_an_enum_has_the_labels_of_the_commit_that_is_shown() {
    let schema =
        "CREATE TYPE stage AS ENUM ('new', 'paid', 'sent'); CREATE TABLE parcels (id int PRIMARY KEY, stage stage);
        CREATE TABLE events (id int PRIMARY KEY, stage text); INSERT INTO events VALUES (0, 'paid');
        CREATE TABLE migrations (step int PRIMARY KEY)";
    let query = "SELECT (SELECT count(*) FROM migrations), enum_range(NULL::stage),
        (SELECT stage::stage < 'sent' FROM events WHERE id = 0)";
    let mut trio = Trio::start(&format!("{ORDERS} {schema}")).await;
    let before = trio.read(query).await.remove(0);
    trio.decoder.kill();
    trio.run(MANY_COMMITS).await;
    let labels = "ALTER TYPE stage RENAME VALUE 'paid' TO 'deposit'; ALTER TYPE stage ADD VALUE 'paid'";
    trio.run(&format!("{labels}; INSERT INTO migrations VALUES (1)")).await;
    let after = trio.run(query).await.remove(0);
    trio.decoder.start();

    let seen = watch(&trio, query, |seen| seen.contains(&after)).await;
    assert!(seen.iter().all(|row| [&before, &after].contains(&row)), "{seen:?}, from {before} to {after}");
}

/// The renamed key makes PostgreSQL print the view with a list of aliases, which go by position.
#[tokio::test]
async fn a_view_with_aliases_keeps_its_column_when_an_unused_one_is_dropped() {
    let schema = "CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1);
        CREATE TABLE orders (id int PRIMARY KEY, legacy int, price int, quantity int);
        INSERT INTO orders VALUES (1, 0, 500, 3);
        CREATE VIEW prices AS SELECT price FROM orders JOIN customers USING (id);
        ALTER TABLE orders RENAME id TO order_id";
    let trio = Trio::start(schema).await;
    trio.assert_returns("prices").await;
    trio.run("ALTER TABLE orders DROP legacy, ADD note text").await;
    let began = Instant::now();
    let seen = watch(&trio, "SELECT * FROM prices", |_| began.elapsed() > Duration::from_secs(2)).await;
    assert!(seen.iter().all(|price| price == "500"), "{seen:?}");
}

/// Whatever its columns are called, each view gives 100 at every commit.
#[tokio::test]
async fn a_view_keeps_its_column_while_two_names_are_swapped_back_and_forth() {
    const TABLES: u32 = 16;
    let table = |n| {
        format!(
            "CREATE TABLE prices_{n} (id int PRIMARY KEY, live int, draft int); INSERT INTO prices_{n} VALUES (1, 100, 999);
             CREATE VIEW shown_{n} AS SELECT live AS price FROM prices_{n};"
        )
    };
    let swap =
        |n| ["live TO x", "draft TO live", "x TO draft"].map(|it| format!("ALTER TABLE prices_{n} RENAME {it};"));
    let trio = Trio::start(&(0..TABLES).map(table).collect::<String>()).await;
    let (source, reader) = (trio.postgres.connect().await, trio.catch_up(&trio.replica).await);
    sql(&reader, "SET statement_timeout = '50ms'").await;

    let (mut seen, began) = (BTreeSet::new(), Instant::now());
    while began.elapsed() < Duration::from_secs(10) && seen.iter().all(|price| price == "100") {
        let round = Instant::now();
        while round.elapsed() < Duration::from_secs(1) {
            sql(&source, &swap(rand::random_range(0..TABLES)).concat()).await;
        }
        for n in (0..TABLES).cycle().take_while(|_| round.elapsed() < Duration::from_secs(2)) {
            seen.extend(try_sql(&reader, &format!("SELECT price FROM shown_{n}")).await.unwrap_or_default());
        }
    }
    assert!(seen.iter().all(|price| price == "100"), "{seen:?}");
}

#[tokio::test]
async fn the_catalog_has_every_table_that_the_same_statement_finds_in_the_log_of_migrations() {
    let trio = Trio::start("CREATE TABLE migrations (step int PRIMARY KEY)").await;
    let missing = "SELECT step FROM migrations WHERE 'made_' || step NOT IN (SELECT relname FROM pg_class)";
    assert_eq!(Answers::to(&trio, &[missing]).await.replica, Ok(Vec::new()));
    let migrate = async {
        let source = trio.postgres.connect().await;
        for step in 0..50 {
            let table = format!("CREATE TABLE made_{step} (id int PRIMARY KEY)");
            sql(&source, &format!("{table}; INSERT INTO migrations VALUES ({step})")).await;
            sleep(Duration::from_millis(100)).await;
        }
    };
    let steps = tokio::select! {
        () = migrate => BTreeSet::new(),
        steps = watch(&trio, missing, |steps| !steps.is_empty()) => steps,
    };
    assert!(steps.is_empty(), "pg_class lacks the tables of steps {steps:?}");
}
