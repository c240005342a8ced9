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
async fn a_call_that_may_mean_a_revoked_overload_is_refused() {
    let trio = Trio::start(SCHEMA).await;
    trio.assert_returns("notes").await;
    revoke(&trio, "md5(text)").await;
    let sessions = trio.sessions_of("ann").await;
    for query in ["SELECT md5(body) FROM notes", "SELECT md5(body) FROM notes WHERE id = 1"] {
        assert_mentions(&answer(&sessions.source, query).await.expect_err(query), &["42501"]);
        assert_mentions(&answer(&sessions.replica, query).await.expect_err(query), &["0A000", "revoked"]);
    }
    sessions.assert_same("SELECT id - 1, body = 'a', id::int8, upper(body), ARRAY[1] || ARRAY[2] FROM notes").await;
}

#[tokio::test]
async fn a_role_that_has_lost_a_function_which_runs_unnamed_is_refused() {
    let assigning = "CREATE DOMAIN code AS varchar(3); CREATE FUNCTION assigned() RETURNS text LANGUAGE plpgsql AS
        $$DECLARE it code; BEGIN it := 'ab    '; RETURN it; END$$";
    let trio = Trio::start(&format!("{SCHEMA} {assigning}")).await;
    trio.assert_returns("notes").await;
    let (sessions, keeper) = (trio.sessions_of("ann").await, trio.sessions_of("keeper").await);
    let overlap = "(localtimestamp, localtimestamp) OVERLAPS (timestamp '2020-01-01', timestamp '2020-01-02')";
    for (function, value) in [
        ("textcat", "body || body"),
        ("textregexeq", "body ~ 'o'"),
        ("textlike", "body LIKE 'o%'"),
        ("int4um", "-id"),
        ("numeric_lt", "id < 1.5"),
        ("float8(int)", "id::float8"),
        ("btrim(text)", "trim(BOTH FROM body)"),
        ("rtrim(text)", "trim(TRAILING FROM id::text)"),
        ("ltrim(text)", "trim(LEADING FROM body)"),
        ("substr(text, int)", "substr(body, 2)"),
        ("similar_to_escape(text)", "body NOT SIMILAR TO body"),
        ("like_escape(text, text)", "body NOT ILIKE body ESCAPE '!'"),
        (r#""overlaps"(timestamp, timestamp, timestamp, timestamp)"#, overlap),
        ("pg_partition_ancestors", "(SELECT count(*) FROM pg_partition_ancestors('notes'))"),
        ("pg_options_to_table", "(SELECT count(*) FROM pg_options_to_table(ARRAY['a=1']))"),
        ("information_schema._pg_expandarray", "(SELECT count(*) FROM information_schema._pg_expandarray(ARRAY[1]))"),
        (r#""varchar"(varchar, int, bool)"#, "assigned()"),
        (r#""numeric"(numeric, int)"#, "id::numeric(4, 1)"),
        ("timestamptz(timestamptz, int)", "now()::timestamptz(0) IS NULL"),
    ] {
        revoke(&trio, function).await;
        for query in [format!("SELECT {value} FROM notes"), format!("SELECT {value} FROM notes WHERE id = 1")] {
            assert_mentions(&answer(&sessions.source, &query).await.expect_err(&query), &["42501"]);
            let name = function.split('(').next().unwrap().trim_start_matches("information_schema.").trim_matches('"');
            assert_mentions(&answer(&sessions.replica, &query).await.expect_err(&query), &["0A000", "revoked", name]);
            keeper.assert_same(&query).await;
        }
        trio.run(&format!("GRANT ALL ON FUNCTION {function} TO PUBLIC")).await;
    }
    revoke(&trio, "unnest(anyarray)").await;
    let query = "SELECT count(*) FROM unnest(ARRAY[1], ARRAY[2])";
    assert_mentions(&answer(&sessions.replica, query).await.expect_err(query), &["0A000", "revoked"]);
    sessions.assert_same("SELECT body || body, trim(body), id::float8, assigned() FROM notes").await;
}

#[tokio::test]
async fn a_views_other_columns_can_be_read_beside_a_revoked_function() {
    let views = "
        CREATE FUNCTION taxed(n int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN n * 2; END';
        CREATE FUNCTION rolled(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END';
        CREATE VIEW costs AS SELECT id, taxed(id), taxed(2) AS fixed FROM notes;
        CREATE VIEW fenced WITH (security_barrier) AS SELECT md5(body), id FROM notes ORDER BY id LIMIT 5;
        CREATE VIEW above AS SELECT id, md5('a') FROM costs WHERE id IN (SELECT id FROM hashed);
        CREATE VIEW summed AS SELECT 1 AS id, md5(max(body)) FROM notes WHERE id < 0;
        CREATE VIEW sorted AS SELECT id, md5(body) FROM notes ORDER BY 2 LIMIT 1;
        CREATE VIEW grouped AS SELECT min(id) AS id, taxed(id) FROM notes GROUP BY 2;
        CREATE VIEW unique_rows AS SELECT DISTINCT id, md5(body) FROM notes;
        CREATE VIEW unique_keys AS SELECT DISTINCT ON (2) id, md5(body) FROM notes;
        CREATE VIEW united AS SELECT id, md5(body) FROM notes UNION SELECT 2, 'a';
        CREATE VIEW filtered AS SELECT id, md5 FROM hashed WHERE md5 > '';
        CREATE VIEW multiplied AS SELECT id, generate_series(1, taxed(id)) FROM notes;
        CREATE VIEW volatile_call AS SELECT id, rolled(id) FROM notes;
        CREATE VIEW volatile_argument AS SELECT id, md5(random()::text) FROM notes";
    let trio = Trio::start(&format!("{SCHEMA} {views}")).await;
    trio.assert_returns("notes").await;
    revoke(&trio, "md5(text), md5(bytea), taxed, rolled").await;
    let views = "hashed costs fenced above summed sorted grouped unique_rows unique_keys united filtered multiplied
        volatile_call volatile_argument";
    let reads = views
        .split_whitespace()
        .map(|view| format!("SELECT id FROM {view} ORDER BY 1 \n SELECT count(*) FROM {view} \n"));
    let others = "
        SELECT id FROM hashed WHERE id = 1
        SELECT b FROM fenced AS f (a, b)
        SELECT a FROM fenced AS f (a, b)
        SELECT taxed FROM costs
        SELECT fixed FROM costs
        TABLE costs
        SELECT to_json(c) FROM costs c
        SELECT id FROM costs ORDER BY taxed
        SELECT id FROM hashed WHERE md5 IS NULL
        SELECT count(*) FROM hashed NATURAL JOIN fenced
        SELECT (SELECT count(*) FROM notes WHERE body = md5) FROM hashed
        SELECT s.* FROM hashed, LATERAL (SELECT hashed.*) s
        WITH kept AS MATERIALIZED (TABLE hashed) SELECT id FROM kept";
    let queries = String::from_iter(reads) + others;
    for role in ["ann", "keeper"] {
        trio.sessions_of(role).await.assert_same(&queries).await;
    }
}

#[tokio::test]
async fn a_subquery_may_pass_on_a_revoked_column_that_nothing_reads() {
    let trio = Trio::start(SCHEMA).await;
    trio.assert_returns("notes").await;
    revoke(&trio, "md5(text), md5(bytea)").await;
    let (sessions, shows) = (trio.sessions_of("ann").await, Shows::Saying("denied for function md5"));
    let promise = sessions.assert_same("SELECT id FROM (SELECT * FROM hashed) s");
    expect_failure("revoked-column-is-denied-in-a-subquery-that-drops-it", shows, promise).await;
}

#[tokio::test]
async fn a_view_that_aggregates_a_revoked_function_can_be_counted() {
    let trio = Trio::start(&format!("{SCHEMA} CREATE VIEW greatest_hash AS SELECT max(md5(body)) FROM notes")).await;
    trio.assert_returns("notes").await;
    revoke(&trio, "md5(text), md5(bytea)").await;
    let (sessions, shows) = (trio.sessions_of("ann").await, Shows::Saying("denied for function md5"));
    let promise = sessions.assert_same("SELECT count(*) FROM greatest_hash");
    expect_failure("unread-aggregate-of-a-revoked-function-closes-its-view", shows, promise).await;
}

#[tokio::test]
async fn the_standards_syntax_runs_though_an_overload_that_it_does_not_call_is_revoked() {
    let trio = Trio::start(SCHEMA).await;
    trio.assert_returns("notes").await;
    revoke(&trio, "rtrim(text), unnest(tsvector), like_escape(bytea, bytea)").await;
    let (sessions, shows) =
        (trio.sessions_of("ann").await, Shows::Saying("0A000 ERROR: a role from which the source has revoked"));
    let queries = "
        SELECT trim(TRAILING 'n' FROM body) FROM notes
        SELECT * FROM unnest(ARRAY[1], ARRAY[2])
        SELECT body LIKE 'o%' ESCAPE '!' FROM notes";
    expect_failure("revoked-overload-refuses-syntax-that-calls-another", shows, sessions.assert_same(queries)).await;
}
