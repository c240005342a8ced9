//! The checks of rights refuse and delay nothing that the source answers.

use std::cell::Cell;

use crate::harness::{assert_mentions, sql, wait_for};
use crate::postgres_source::Trio;
use crate::postgres_source::locales::answer;

const SCHEMA: &str = "
    CREATE ROLE ann LOGIN IN ROLE pg_read_all_data; CREATE ROLE bob LOGIN;
    CREATE TYPE mood AS ENUM ('glad'); CREATE TYPE size AS ENUM ('small');
    CREATE TABLE notes (id int PRIMARY KEY, mood mood); INSERT INTO notes VALUES (1, 'glad');";

async fn start(schema: &str, flags: &[&str]) -> Trio {
    let trio = Trio::start_with(&format!("{SCHEMA} {schema}"), flags).await;
    trio.assert_returns("notes").await;
    trio.read("SELECT count(*) FROM pg_class").await;
    trio
}

#[tokio::test]
async fn a_nodes_own_views_answer_while_the_mirror_is_behind() {
    let trio = start("", &[]).await;
    let bob = trio.replica_as("bob").await;
    // Only the mirror's reader needs this catalog.
    let _lock = trio.begin("LOCK TABLE pg_conversion").await;
    trio.run("ALTER TABLE notes ADD COLUMN later int").await;
    trio.assert_returns("notes").await;
    let queries = "SELECT count(*) > 0 FROM pg_settings; SELECT count(*) > 0 FROM pg_stat_activity";
    assert_eq!(sql(&bob, queries).await, ["t", "t"]);
}

#[tokio::test]
async fn a_query_of_the_catalog_with_a_helper_gets_its_turn_beside_migrations() {
    let trio = start("CREATE FUNCTION pretty(text) RETURNS text LANGUAGE sql AS 'SELECT upper($1)'", &[]).await;
    let (bob, source, has_ended) = (trio.replica_as("bob").await, trio.postgres.connect().await, Cell::new(false));
    let migrate = async {
        while !has_ended.get() {
            sql(
                &source,
                "SELECT pg_sleep(0.02); DROP TABLE IF EXISTS passing; CREATE TABLE passing (id int PRIMARY KEY)",
            )
            .await;
        }
    };
    let read = async {
        for _ in 0..3 {
            let query = "SELECT pretty(relname) FROM pg_class WHERE relname = 'passing'";
            assert_eq!(wait_for("an answer", async || answer(&bob, query).await.ok()?.pop()).await, "PASSING");
        }
        has_ended.set(true);
    };
    tokio::join!(migrate, read);
}

#[tokio::test]
async fn an_open_snapshot_outlasts_migrations_that_leave_its_definitions_alone() {
    let schema = "
        CREATE VIEW glad AS SELECT id FROM notes WHERE mood = 'glad';
        CREATE FUNCTION counted() RETURNS int8 STABLE RETURN (SELECT count(*) FROM notes WHERE mood = 'glad');
        CREATE FUNCTION anns() RETURNS int RETURN 1; REVOKE ALL ON FUNCTION anns FROM PUBLIC; GRANT ALL ON FUNCTION anns TO ann;
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY shown ON notes USING (mood = 'glad')";
    let trio = start(schema, &[]).await;
    let sessions = trio.sessions_of("ann").await;
    sessions.assert_same("TABLE glad \n BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM notes").await;
    for change in [
        "CREATE TYPE other AS ENUM ('x')",
        "ALTER TYPE size ADD VALUE 'large'",
        "GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO bob",
    ] {
        trio.run(change).await;
        trio.catch_up(&trio.replica).await;
        sessions.assert_same("TABLE glad \n SELECT id FROM notes \n SELECT counted(), anns()").await;
    }
    // The source's own transaction would hold this one off.
    sql(&sessions.source, "COMMIT").await;
    trio.run("ALTER TABLE notes ADD COLUMN later int; REVOKE ALL ON FUNCTION anns FROM ann").await;
    trio.catch_up(&trio.replica).await;
    assert_eq!(sql(&sessions.replica, "TABLE glad; SELECT id FROM notes; SELECT counted()").await, ["1"; 3]);
    assert_mentions(&answer(&sessions.replica, "SELECT anns()").await.unwrap_err(), &["40001"]);
}

#[tokio::test]
async fn a_view_may_use_any_whole_row_that_lacks_no_excluded_column() {
    let schema = "
        CREATE TABLE people (id int PRIMARY KEY, password text, name text); INSERT INTO people VALUES (1, 'x', 'n');
        CREATE VIEW chosen AS SELECT json_agg(p) FROM (SELECT id, name FROM people) p;
        CREATE VIEW joined AS SELECT p.id, json_agg(notes) FROM people p JOIN notes USING (id) GROUP BY 1;
        CREATE VIEW counted AS SELECT count(p.*) FROM notes LEFT JOIN people p USING (id);
        CREATE VIEW partial AS SELECT json_agg(p) FROM people p JOIN notes USING (id);
        CREATE VIEW merged AS SELECT json_agg(j) FROM (people FULL JOIN notes USING (id)) j";
    let trio = start(schema, &["--exclude-columns=people.password"]).await;
    let sessions = trio.sessions_of("ann").await;
    sessions.assert_same("TABLE chosen \n TABLE joined \n TABLE counted").await;
    for query in ["TABLE partial", "TABLE merged"] {
        assert_mentions(&answer(&sessions.replica, query).await.expect_err(query), &["0A000"]);
    }
}

#[tokio::test]
async fn a_view_may_count_a_table_whose_every_column_is_excluded() {
    let schema = "
        CREATE TABLE tokens (token text); ALTER TABLE tokens REPLICA IDENTITY FULL; INSERT INTO tokens VALUES ('x');
        CREATE VIEW counted AS SELECT count(*) FROM tokens;
        CREATE TABLE ids (id int PRIMARY KEY); INSERT INTO ids VALUES (1), (2);
        CREATE VIEW tested AS SELECT id FROM ids WHERE EXISTS (SELECT FROM tokens) ORDER BY id;
        CREATE VIEW whole AS SELECT json_agg(t) FROM tokens t;
        CREATE VIEW joined AS SELECT json_agg(j) FROM (ids CROSS JOIN tokens) j;
        CREATE VIEW matched AS SELECT count(t.*) FROM ids LEFT JOIN tokens t ON id = 1";
    let trio = start(schema, &["--read=wal", "--exclude-columns=tokens.token"]).await;
    let sessions = trio.sessions_of("ann").await;
    wait_for("the table", async || answer(&sessions.replica, "SELECT count(*) FROM tokens").await.ok()).await;
    sessions.assert_same("SET enable_nestloop = off; TABLE counted \n TABLE tested").await;
    for query in ["TABLE whole", "TABLE joined", "TABLE matched"] {
        assert_mentions(&answer(&sessions.replica, query).await.expect_err(query), &["0A000"]);
    }
}
