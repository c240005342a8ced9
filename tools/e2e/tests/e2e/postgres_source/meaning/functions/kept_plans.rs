//! A kept plan of a call follows all that the call rests on.

use super::Login;
use crate::harness::{connect, sql, wait_for};
use crate::postgres_source::Trio;
use crate::postgres_source::right_or_refused::try_sql;

#[tokio::test]
async fn a_kept_call_follows_the_columns_of_the_table_whose_rows_it_returns() {
    let trio = Trio::start(
        "CREATE ROLE app LOGIN; CREATE TABLE accounts (id int PRIMARY KEY, tenant int, plan int, credit numeric(9, 2));
         INSERT INTO accounts VALUES (1, 2, 1, 1.25);
         CREATE TABLE docs (tenant int PRIMARY KEY); INSERT INTO docs VALUES (1), (2);
         CREATE FUNCTION account() RETURNS accounts LANGUAGE sql STABLE AS 'SELECT * FROM accounts WHERE id = 1';
         CREATE FUNCTION tenant() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT tenant FROM account()';
         ALTER TABLE docs ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON docs USING (tenant = tenant());
         GRANT SELECT ON accounts, docs TO app",
    )
    .await;
    let queries = ["SELECT * FROM docs WHERE tenant IN (1, 2)", "SELECT tenant, credit::text FROM account()"];
    Login { trio: &trio, user: "app" }.assert_alike(&queries, &[]).await;
    let session = connect(&format!("postgres://app@{}/postgres", trio.replica.sql_address)).await.unwrap();
    sql(&session, &format!("PREPARE docs AS {}; PREPARE credit AS {}", queries[0], queries[1])).await;
    assert_eq!(sql(&session, "EXECUTE docs; EXECUTE credit").await, ["2", "2|1.25"]);
    for migration in [
        "ALTER TABLE accounts ALTER credit TYPE numeric; UPDATE accounts SET credit = 1.2345",
        "ALTER TABLE accounts DROP tenant, ADD tenant int; UPDATE accounts SET tenant = 2",
    ] {
        trio.run(migration).await;
        // This waits until the migration has settled, and uses none of the session's plans.
        Login { trio: &trio, user: "freshet" }.assert_alike(&["SELECT a.* FROM account() a, accounts"], &[]).await;
        assert_eq!(sql(&session, "EXECUTE docs; EXECUTE credit").await, ["2", "2|1.2345"], "after {migration}");
    }
}

#[tokio::test]
async fn a_short_query_waits_for_what_its_function_reads() {
    let trio = Trio::start(
        "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1); CREATE VIEW shown AS SELECT id FROM items;
         CREATE FUNCTION look(n int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT id FROM shown) + n; END'",
    )
    .await;
    let session = trio.catch_up(&trio.replica).await;
    // A view's new text comes a moment after its commit.
    for factor in 1..=10 {
        trio.run(&format!("CREATE OR REPLACE VIEW shown AS SELECT id * {factor} AS id FROM items")).await;
        trio.catch_up(&trio.replica).await;
        assert_eq!(sql(&session, "SELECT look(0)").await, [factor.to_string()]);
    }
}

/// Replaces the function `net` in the transaction that has this id.
async fn deploy(trio: &Trio, id: &str, factor: u32) {
    let source = trio.postgres.connect().await;
    while sql(&source, &format!("BEGIN; SELECT txid_current() < {id}")).await == ["t"] {
        sql(&source, "ROLLBACK").await;
    }
    let function = format!("CREATE OR REPLACE FUNCTION net(n int) RETURNS int LANGUAGE sql AS 'SELECT n * {factor}'");
    sql(&source, &format!("{function}; INSERT INTO deploys VALUES ({factor}); COMMIT")).await;
}

#[tokio::test]
async fn a_kept_call_does_not_run_a_body_that_a_restore_has_lost() {
    let mut trio =
        Trio::start("CREATE TABLE deploys (factor int PRIMARY KEY); CREATE FUNCTION net(n int) RETURNS int RETURN n")
            .await;
    let backup = trio.back_up().await;
    let id = trio.run("SELECT txid_current() + 50").await.remove(0);
    deploy(&trio, &id, 666).await;
    Login { trio: &trio, user: "freshet" }.assert_alike(&["SELECT net(factor) FROM deploys"], &[]).await;
    let session = trio.replica.connect().await;
    assert_eq!(sql(&session, "PREPARE one AS SELECT net(1); EXECUTE one").await, ["666"]);
    trio.restore(&backup).await;
    deploy(&trio, &id, 2).await;
    trio.decoder.restart().await;
    let answer = async |query| try_sql(&connect(&trio.replica.url()).await.ok()?, query).await.ok();
    let fresh = "SELECT net(sum(factor)::int) FROM deploys";
    wait_for("the fresh copy", async || answer(fresh).await.filter(|rows| rows == &["4"])).await;
    assert_eq!(sql(&session, "EXECUTE one").await, ["2"]);
}
