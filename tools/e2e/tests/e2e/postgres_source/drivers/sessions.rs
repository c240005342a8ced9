//! What pools and cursors leave in a session is what they leave on the source.

use super::DIRECTORY;
use crate::clients::python;
use crate::harness::{Postgres, Shows, assert_mentions, expect_failure, output_of, sql};
use crate::postgres_source::Trio;
use crate::postgres_source::locales::answer;
use crate::postgres_source::promises::follow;

const SCHEMA: &str = "
    CREATE ROLE web LOGIN; CREATE TABLE tenants (id int PRIMARY KEY); INSERT INTO tenants VALUES (1), (2), (3);
    GRANT SELECT ON tenants TO web;";

async fn start(schema: &str) -> Trio {
    let trio = Trio::start(&format!("{SCHEMA} {schema}")).await;
    trio.assert_returns("tenants").await;
    trio
}

#[tokio::test]
async fn a_pooler_is_told_of_the_search_path_from_postgresql_18_on() {
    let postgres = Postgres::start_at_least(18, &["wal_level=logical"]).await;
    sql(&postgres.connect().await, SCHEMA).await;
    let trio = follow(postgres, &[]).await;
    trio.assert_returns("tenants").await;
    for url in [trio.postgres.url(), trio.replica.url()] {
        let told = output_of(python().args([&format!("{DIRECTORY}/pools.py"), "reported_path", &url, &url]));
        assert_eq!(Vec::from_iter(told.lines()), ["\"$user\", public", "acme", "bolt", "acme"], "{url}");
    }
}

#[tokio::test]
async fn a_row_that_is_not_fetched_sets_no_tenant() {
    let trio = start("").await;
    let mut sessions = trio.sessions_of("web").await;
    for rows in ["FROM tenants ORDER BY id", "FROM tenants WHERE id IN (1, 2) ORDER BY id"] {
        let query = format!("SELECT set_config('app.tenant', id::text, true) {rows}");
        let fetched = answer(&sessions.replica, &format!("DECLARE c CURSOR FOR {query}; FETCH c")).await;
        assert_mentions(&fetched.expect_err(&query), &["0A000"]);
        let block = sessions.replica.transaction().await.unwrap();
        let first = block.query_portal(&block.bind(&query, &[]).await.unwrap(), 1).await;
        assert_eq!(first.expect_err(&query).code().unwrap().code(), "0A000");
    }
    for rest in
        [", set_config('app.user', 'ann', true)", "FROM tenants WHERE id = 1", "FROM tenants WHERE id IN (1, 2)"]
    {
        let (block, query) = (
            sessions.replica.transaction().await.unwrap(),
            format!("SELECT set_config('app.tenant', '1', true) {rest}"),
        );
        block.query_portal(&block.bind(&query, &[]).await.unwrap(), 1).await.expect(&query);
        assert_eq!(sql(block.client(), "SHOW app.tenant").await, ["1"]);
    }
}

#[tokio::test]
async fn a_cursor_that_has_failed_can_be_closed() {
    let steps = "
        BEGIN; DECLARE page CURSOR FOR SELECT 1 / (id - 1) FROM tenants; SAVEPOINT before
        FETCH 10 FROM page
        ROLLBACK TO before; FETCH page
        ROLLBACK TO before; CLOSE page; COMMIT";
    start("").await.sessions_of("web").await.assert_same(steps).await;
}

#[tokio::test]
async fn any_role_may_list_the_keywords() {
    start("").await.sessions_of("web").await.assert_same("SELECT count(word) FROM pg_catalog.pg_get_keywords()").await;
}

#[tokio::test]
async fn the_threshold_of_similarity_returns_to_its_default() {
    let steps = "
        BEGIN; SET LOCAL pg_trgm.similarity_threshold = 0.9; SELECT 'jonatan' % 'jonathan'; COMMIT
        SELECT 'jonatan' % 'jonathan'
        DISCARD ALL
        SELECT 'jonatan' % 'jonathan'";
    start("CREATE EXTENSION pg_trgm").await.sessions_of("web").await.assert_same(steps).await;
}

#[tokio::test]
async fn a_cursor_waits_for_the_helper_of_its_function() {
    let helper = |rate| format!("CREATE OR REPLACE FUNCTION rate() RETURNS int STABLE RETURN {rate};");
    let outer = "CREATE FUNCTION net(i int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN i * rate(); END'";
    let trio = start(&(helper(0) + outer)).await;
    for rate in 1..6 {
        trio.run(&helper(rate)).await;
        let read = trio.read("BEGIN; DECLARE c CURSOR FOR SELECT net(id) FROM tenants WHERE id = 1; FETCH ALL c").await;
        assert_eq!(read, [rate.to_string()]);
    }
}

#[tokio::test]
async fn an_open_snapshot_is_told_the_privileges_of_a_table_that_was_swapped_in() {
    let prices = "CREATE TABLE prices (id int PRIMARY KEY); GRANT SELECT ON prices TO web";
    let trio = start(prices).await;
    let sessions = trio.sessions_of("web").await;
    let question = "SELECT has_table_privilege('prices', 'SELECT') FROM pg_am LIMIT 1";
    sessions.assert_same(&format!("{question} \n BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE tenants")).await;
    trio.run(&format!("DROP TABLE prices; {prices}")).await;
    trio.assert_returns("prices").await;
    sessions.assert_same(question).await;
}

#[tokio::test]
async fn a_prepared_statement_keeps_its_table_when_a_new_one_hides_it() {
    let trio = start("CREATE SCHEMA AUTHORIZATION web").await;
    let sessions = trio.sessions_of("web").await;
    sessions.assert_same("PREPARE counted AS SELECT count(*) FROM tenants; EXECUTE counted").await;
    sql(&sessions.source, "CREATE TABLE web.tenants (id int PRIMARY KEY)").await;
    trio.assert_returns("web.tenants").await;
    expect_failure("prepared-statement-reads-a-table-that-hides-its-own", Shows::Saying("the new table"), async {
        assert_eq!(sql(&sessions.replica, "EXECUTE counted").await, ["3"], "it reads the new table");
    })
    .await;
    // The bound: a replica answers as a new connection to the source does.
    let anew = sql(&trio.sessions_of("web").await.source, "SELECT count(*) FROM tenants").await;
    assert_eq!(sql(&sessions.replica, "EXECUTE counted").await, anew);
    // The source looks the name up again whenever it makes a new plan.
    trio.run("ANALYZE public.tenants").await;
    sessions.assert_same("EXECUTE counted").await;
}

#[tokio::test]
async fn the_only_row_of_a_cursor_may_change_a_setting_twice() {
    let trio = start("").await;
    let sessions = trio.sessions_of("web").await;
    let cursor = "DECLARE c CURSOR FOR SELECT set_config('app.t', '1', true), set_config('app.t', '2', true)";
    for rows in ["", "FROM tenants WHERE id = 1"] {
        sessions.assert_same(&format!("{cursor} {rows}; FETCH c; SHOW app.t")).await;
    }
    let each = "SELECT set_config('app.t', '0', true), set_config('app.t', id::text, true) FROM tenants ORDER BY id";
    let fetched = answer(&sessions.replica, &format!("DECLARE c CURSOR FOR {each}; FETCH c")).await;
    assert_mentions(&fetched.expect_err(each), &["0A000"]);
}
