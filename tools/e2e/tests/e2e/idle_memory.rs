//! What a node holds or does between statements is within its budget too.

use crate::harness::{Node, rows_or_refusal, sql, wait_for};

#[tokio::test]
async fn the_definitions_of_many_tables_fit_a_primary() {
    let primary = Node::primary(&["--memory", "256MB"]).await;
    let (watch, client) = (primary.watch_memory().await, primary.connect().await);
    let columns = String::from_iter((0..399).map(|number| format!(", attribute_{number} text NOT NULL DEFAULT ''")));
    let define = async {
        for table in 0..6000 {
            if let Err(refusal) = rows_or_refusal(&client, &format!("CREATE TABLE t{table} (id int{columns})")).await {
                assert!(refusal.starts_with("53200") || refusal.starts_with("54000"), "{refusal}");
                assert!(table >= 90, "the manual allows 36,000 columns");
                break;
            }
        }
    };
    watch.during(define).await;
    sql(&client, "TRUNCATE t0; DROP TABLE t0; DROP TABLE t1").await;
    sql(&client, &format!("CREATE TABLE t0 (id int{columns})")).await;
}

#[tokio::test]
async fn cleaning_up_after_rows_with_long_keys_fits_a_primary() {
    let primary = Node::primary(&["--memory", "256MB", "--log", "freshet_store::vacuum=debug"]).await;
    let (watch, client) = (primary.watch_memory().await, primary.connect().await);
    sql(&client, "CREATE TABLE t (name text PRIMARY KEY)").await;
    sql(&client, "INSERT INTO t SELECT repeat(md5(g::text), 250) FROM generate_series(1, 20000) g").await;
    sql(&client, "DELETE FROM t").await;
    let garbage_bytes = |line: &str| line.split_once("garbage_bytes=")?.1.split(' ').next()?.parse::<u64>().ok();
    let vacuumed = async || primary.log().lines().filter_map(garbage_bytes).find(|&bytes| bytes > 100_000_000);
    watch.during(wait_for("the vacuum", vacuumed)).await;
}

#[tokio::test]
async fn one_migration_can_add_hundreds_of_columns_to_an_empty_primary() {
    let primary = Node::primary(&["--memory", "256MB"]).await;
    let client = primary.connect().await;
    sql(&client, "BEGIN; CREATE TABLE wide (id int PRIMARY KEY)").await;
    for column in 0..400 {
        sql(&client, &format!("ALTER TABLE wide ADD COLUMN c{column} int")).await;
    }
    // Some drivers put a savepoint around each statement.
    sql(&client, "SAVEPOINT narrower").await;
    for column in 400..600 {
        sql(&client, &format!("SAVEPOINT step; ALTER TABLE wide ADD COLUMN c{column} int; RELEASE step")).await;
    }
    sql(&client, "SAVEPOINT wider; ALTER TABLE wide ADD COLUMN last int; DROP TABLE wide; ROLLBACK TO wider").await;
    sql(&client, "INSERT INTO wide (id, c599) VALUES (1, 1); ROLLBACK TO narrower").await;
    let columns = String::from_iter((0..40).map(|column| format!(", c{column} int")));
    for _ in 0..1100 {
        sql(&client, &format!("CREATE TABLE scratch (id int{columns}); DROP TABLE scratch")).await;
    }
    sql(&client, "COMMIT; INSERT INTO wide (id, c399) VALUES (1, 2)").await;
    assert_eq!(sql(&client, "TABLE wide").await, [format!("1{}2", "|".repeat(400))]);
}
