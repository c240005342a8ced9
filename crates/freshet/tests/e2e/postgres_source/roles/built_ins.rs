//! A built-in function that the source has revoked runs in no spelling, and closes nothing else.

use crate::harness::{Shows, assert_mentions, expect_failure};
use crate::postgres_source::Trio;
use crate::postgres_source::locales::answer;

const SCHEMA: &str = "
    CREATE ROLE ann LOGIN IN ROLE pg_read_all_data; CREATE ROLE keeper LOGIN IN ROLE pg_read_all_data;
    CREATE TABLE notes (id int PRIMARY KEY, body text, digest text GENERATED ALWAYS AS (md5(body)) STORED);
    INSERT INTO notes VALUES (1, 'open');
    CREATE TABLE guarded (id int PRIMARY KEY); INSERT INTO guarded VALUES (1);
    ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; CREATE POLICY hashing ON guarded USING (md5(id::text) > '');
    CREATE VIEW hashed AS SELECT id, md5(body) FROM notes;
    CREATE VIEW first_by_hash AS SELECT id FROM notes ORDER BY md5(body) LIMIT 1;
    CREATE VIEW spread AS SELECT jsonb_array_elements('[1]') FROM notes;
    CREATE TABLE drawn (id int PRIMARY KEY); INSERT INTO drawn VALUES (1); ALTER TABLE drawn ENABLE ROW LEVEL SECURITY;
    CREATE POLICY by_lot ON drawn USING (id = (SELECT id FROM notes ORDER BY md5(body) LIMIT 1));
    CREATE FUNCTION inlined(text) RETURNS text LANGUAGE sql AS 'SELECT md5($1)';
    CREATE FUNCTION defined(text) RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT inlined($1)';
    CREATE FUNCTION by_default(x text DEFAULT md5('a')) RETURNS text LANGUAGE sql AS 'SELECT x';
    CREATE FUNCTION built(OUT x text) LANGUAGE plpgsql AS $$BEGIN EXECUTE concat('SELECT md', '5(''a'')') INTO x; END$$;
    CREATE FUNCTION branching(x int) RETURNS int LANGUAGE plpgsql AS $$BEGIN IF x < 0 THEN PERFORM md5('a'); END IF; RETURN x; END$$;
    CREATE SCHEMA api; CREATE FUNCTION api.version() RETURNS int RETURN 1;";

async fn revoke(trio: &Trio, functions: &str) {
    trio.run(&format!("REVOKE ALL ON FUNCTION {functions} FROM PUBLIC; GRANT ALL ON FUNCTION {functions} TO keeper"))
        .await;
    trio.catch_up(&trio.replica).await;
}

#[tokio::test]
async fn a_revoked_built_in_function_runs_only_for_those_who_keep_it() {
    let queries = r"
        SELECT md5('a')
        SELECT pg_catalog.md5('a') FROM pg_am LIMIT 1
        SELECT md5(body) FROM notes WHERE id = 1
        SELECT set_config('app.tenant', '2', false)
        SELECT - -1, set_config('app.tenant', '3', false)
        SELECT '\''', set_config('app.tenant', '4', false)
        EXECUTE echo (set_config('app.tenant', '5', false))
        SHOW app.tenant
        EXECUTE kept
        TABLE hashed
        SELECT * FROM hashed WHERE id = 1
        SELECT id FROM hashed WHERE md5 > ''
        TABLE first_by_hash
        TABLE drawn
        SELECT count(*) FROM spread
        SELECT pg_sleep(0)
        SELECT generate_series(1, 2)
        SELECT * FROM generate_series(1, 2)
        TABLE guarded
        TABLE notes
        SELECT digest FROM notes WHERE id = 1
        SELECT inlined('a')
        SELECT defined('a')
        SELECT by_default()
        SELECT by_default('a')
        SELECT built()
        SELECT branching(1)
        SELECT branching(-1)
        SELECT version() > ''
        SELECT api.version()
        WITH version (n) AS (SELECT 1) SELECT * FROM version
        SELECT count(*) > 0 FROM information_schema.columns
        SELECT count(*) > 0 FROM pg_stat_activity
        SELECT count(*) > 0 FROM pg_settings
        SELECT bool_and(id > 0) FROM notes
        SELECT row_number() OVER () FROM notes
        SELECT row_number() OVER () FROM notes WHERE id = 1
        SELECT * FROM jsonb_array_elements('[1]')
        SELECT jsonb_array_elements('[1]')";
    let trio = Trio::start(SCHEMA).await;
    trio.assert_returns("notes").await;
    let all = [trio.sessions_of("ann").await, trio.sessions_of("keeper").await, trio.sessions_of("ann").await];
    for sessions in &all {
        sessions.assert_same("PREPARE echo (text) AS SELECT $1; PREPARE kept AS SELECT md5('a')").await;
        sessions.assert_same(&format!("{queries} \n SET app.tenant = 1")).await;
    }
    let in_snapshot = trio.sessions_of("ann").await;
    in_snapshot.assert_same("BEGIN ISOLATION LEVEL REPEATABLE READ \n SELECT md5('a')").await;
    let functions = "md5(text), md5(bytea), set_config, version, pg_get_expr(pg_node_tree, oid), pg_stat_get_activity,
                     pg_show_all_settings, bool_and, row_number, jsonb_array_elements";
    let series = trio.run("SELECT oid::regprocedure FROM pg_proc WHERE proname = 'generate_series'").await.join(", ");
    revoke(&trio, &format!("{functions}, pg_sleep, {series}")).await;
    // The source has folded the call in its kept plan, and does not watch built-in functions.
    for sessions in &all {
        sessions.source.batch_execute("DISCARD PLANS").await.unwrap();
        sessions.assert_same(queries).await;
    }
    // Within a transaction, the source hears of the change when it next takes a lock.
    in_snapshot.assert_same("TABLE notes \n SELECT md5('a')").await;
}

#[tokio::test]
async fn a_revoked_built_in_function_does_not_run_behind_its_operator() {
    let trio = Trio::start(SCHEMA).await;
    trio.assert_returns("notes").await;
    revoke(&trio, "textcat, textregexeq, textlike, int4um, numeric_lt, float8(int), md5(text), btrim(text)").await;
    let sessions = trio.sessions_of("ann").await;
    for value in
        ["body || body", "body ~ 'o'", "body LIKE 'o%'", "-id", "id < 1.5", "id::float8", "md5(body)", "trim(body)"]
    {
        for query in [format!("SELECT {value} FROM notes"), format!("SELECT {value} FROM notes WHERE id = 1")] {
            assert_mentions(&answer(&sessions.source, &query).await.expect_err(&query), &["42501"]);
            assert_mentions(&answer(&sessions.replica, &query).await.expect_err(&query), &["0A000", "revoked"]);
        }
    }
    sessions.assert_same("SELECT id - 1, body = 'a', id::int8, upper(body), ARRAY[1] || ARRAY[2] FROM notes").await;
}

#[tokio::test]
async fn a_views_other_columns_can_be_read_beside_a_revoked_built_in() {
    let trio = Trio::start(SCHEMA).await;
    trio.assert_returns("notes").await;
    revoke(&trio, "md5(text), md5(bytea)").await;
    let (sessions, shows) = (trio.sessions_of("ann").await, Shows::Saying("denied for function md5"));
    let promise = sessions.assert_same("SELECT id FROM hashed");
    expect_failure("unread-column-with-a-revoked-built-in-closes-its-view", shows, promise).await;
}
