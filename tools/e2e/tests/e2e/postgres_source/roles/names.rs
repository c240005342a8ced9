//! A name that a role may not use is denied wherever it stands, unless the source has looked it up already.

use crate::harness::{Postgres, Shows, assert_mentions, expect_failure, sql};
use crate::postgres_source::Trio;
use crate::postgres_source::locales::answer;
use crate::postgres_source::roles::follow;

const SCHEMA: &str = r#"
    CREATE TABLE wages (id int PRIMARY KEY, amount int); INSERT INTO wages VALUES (1, 10), (2, 20);
    CREATE ROLE clerk LOGIN; GRANT SELECT (id) ON wages TO clerk; CREATE ROLE keeper LOGIN IN ROLE pg_read_all_data;
    CREATE SCHEMA closed; CREATE TABLE closed.notes (id serial PRIMARY KEY); CREATE TABLE closed."a(b" (id int PRIMARY KEY);
    CREATE TYPE closed.mood AS ENUM ('sad', 'glad'); CREATE COLLATION closed.bytes FROM "C";
    CREATE FUNCTION closed.one() RETURNS int RETURN 1;
    CREATE TABLE days (id int PRIMARY KEY, mood closed.mood, is_glad bool GENERATED ALWAYS AS (mood = 'glad') STORED);
    INSERT INTO days VALUES (1, 'glad'), (2, 'sad');
    ALTER TABLE days ENABLE ROW LEVEL SECURITY; CREATE POLICY glad ON days USING (mood = 'glad');
    CREATE VIEW bound AS SELECT id, 'closed.notes'::regclass::text AS name, mood > 'sad' AS is_above,
        mood::text COLLATE closed.bytes AS word FROM days;
    CREATE VIEW unbound AS SELECT has_table_privilege('closed.notes', 'SELECT');
    CREATE FUNCTION standard() RETURNS text RETURN 'closed.notes'::regclass::text;
    CREATE FUNCTION quoted() RETURNS text LANGUAGE sql AS $$SELECT 'closed.notes'::regclass::text$$;
    CREATE FUNCTION defined() RETURNS text LANGUAGE sql SECURITY DEFINER AS $$SELECT 'closed.notes'::regclass::text$$;
    GRANT SELECT ON days, bound, unbound TO clerk"#;

async fn assert_same_for_each_role(queries: &str) {
    let trio = Trio::start(SCHEMA).await;
    trio.assert_returns("wages").await;
    trio.assert_returns("days").await;
    for role in ["clerk", "keeper"] {
        let sessions = trio.sessions_of(role).await;
        sessions.assert_same(&format!("{queries} \n SET enable_nestloop = off \n {queries}")).await;
    }
}

#[tokio::test]
async fn a_denied_name_is_refused_even_where_it_is_not_read() {
    let queries = "
        SELECT id FROM wages WINDOW unused AS (ORDER BY amount) ORDER BY 1
        SELECT rank() OVER w FROM wages WINDOW w AS (ORDER BY id), unused AS (PARTITION BY amount) ORDER BY 1
        SELECT rank() OVER w FROM wages WINDOW base AS (PARTITION BY id), w AS (base), unused AS (base ORDER BY amount)
        SELECT rank() OVER w FROM wages WINDOW base AS (PARTITION BY id), w AS (base ORDER BY id)
        SELECT id FROM wages WINDOW unused AS (ORDER BY absent)
        SELECT s.id FROM wages, LATERAL (SELECT wages.* OFFSET 0) s ORDER BY 1";
    assert_same_for_each_role(queries).await;
}

#[tokio::test]
async fn a_name_in_a_closed_schema_is_denied_unless_a_definition_has_it() {
    let queries = r#"
        SELECT has_table_privilege('closed.notes', 'SELECT')
        SELECT has_column_privilege('closed.notes', 'id', 'SELECT')
        SELECT has_function_privilege('closed.one()', 'EXECUTE')
        SELECT has_type_privilege('closed.mood', 'USAGE')
        SELECT 'closed.notes'::regclass
        SELECT 'closed."a(b"'::regclass
        SELECT to_regclass('closed.absent')
        SELECT to_regclass('absent.absent')
        SELECT ('closed.' || name)::regclass FROM (SELECT 'notes' AS name FROM wages LIMIT 1) n
        SELECT to_regclass('closed.' || 'notes')
        SELECT to_regtype('closed.' || 'mood')
        SELECT ('closed.' || 'one')::regproc
        SELECT has_table_privilege('closed.' || 'notes', 'SELECT')
        SELECT 'closed.mood[]'::regtype
        SELECT 'closed'::regnamespace, 'public.wages'::regclass, 'numeric(4, 1)'::regtype
        SELECT pg_get_serial_sequence('closed.notes', 'id')
        SELECT 'sad'::closed.mood
        SELECT id FROM days WHERE id = 1 AND mood = ANY ('{glad}'::closed.mood[])
        SELECT 'a' COLLATE closed.bytes FROM wages WHERE id = 1
        SELECT * FROM days WHERE mood = 'glad'
        SELECT * FROM bound ORDER BY id
        TABLE unbound
        SELECT standard(), defined()
        SELECT quoted()
        SELECT has_table_privilege(oid, 'SELECT'), oid::regclass FROM pg_class WHERE relname = 'notes'"#;
    // Tools list the tables that they may read in these ways.
    let (name, tables) =
        ("format('%I.%I', schemaname, tablename)", "pg_tables WHERE schemaname IN ('public', 'closed')");
    let (may_use, may_read) =
        ("has_schema_privilege(schemaname, 'USAGE')", format!("has_table_privilege({name}, 'SELECT')"));
    let lists = format!(
        "SELECT {name} FROM {tables} AND {may_use} AND {may_read} ORDER BY 1
         SELECT * FROM (SELECT {name}, {may_read} AS may FROM {tables} AND {may_use}) t WHERE may ORDER BY 1
         SELECT {name}, CASE WHEN {may_use} THEN {may_read} END FROM {tables} ORDER BY 1"
    );
    assert_same_for_each_role(&format!("{queries} \n {lists}")).await;
}

#[tokio::test]
async fn a_collation_in_a_closed_schema_is_denied_with_no_table_too() {
    let trio = Trio::start(SCHEMA).await;
    trio.assert_returns("wages").await;
    for role in ["keeper", "clerk"] {
        trio.sessions_of(role).await.assert_same("SELECT 'a' COLLATE closed.bytes").await;
    }
}

#[tokio::test]
async fn a_kept_plan_does_not_outlast_the_use_of_a_schema() {
    let function =
        "CREATE FUNCTION collated() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN 'a' COLLATE closed.bytes; END$$";
    let trio = Trio::start(&format!("{SCHEMA}; {function}; GRANT USAGE ON SCHEMA closed TO clerk")).await;
    trio.assert_returns("wages").await;
    trio.assert_returns("days").await;
    let queries = "
        SELECT 'a' COLLATE closed.bytes FROM wages WHERE id = 1
        SELECT id FROM days WHERE id = 1 AND mood = 'glad'::closed.mood
        SELECT collated() FROM wages WHERE id = 1";
    trio.sessions_of("clerk").await.assert_same(&format!("{queries} {queries}")).await;
    trio.run("REVOKE USAGE ON SCHEMA closed FROM clerk").await;
    trio.catch_up(&trio.replica).await;
    trio.sessions_of("clerk").await.assert_same(queries).await;
}

#[tokio::test]
async fn an_unused_window_whose_keys_could_fail_is_refused() {
    let trio = Trio::start(SCHEMA).await;
    trio.assert_returns("wages").await;
    let (keeper, clerk) = (trio.sessions_of("keeper").await, trio.sessions_of("clerk").await);
    for query in [
        "SELECT id FROM wages WINDOW unused AS (ORDER BY 1 / (id - 1))",
        "SELECT id FROM wages WINDOW unused AS (ORDER BY id, (SELECT 1))",
        "SELECT 1 FROM wages WINDOW unused AS (ORDER BY count(*))",
        "SELECT count(*) FROM wages WINDOW unused AS (ORDER BY amount)",
    ] {
        assert_mentions(&answer(&keeper.replica, query).await.expect_err(query), &["0A000", "unused WINDOW"]);
    }
    clerk.assert_same("SELECT id FROM wages WINDOW unused AS (PARTITION BY amount + 1)").await;
}

#[tokio::test]
async fn a_lock_needs_a_grant_on_the_whole_table() {
    let locks =
        ["days", "wages", "bound, closed.notes"].map(|it| format!("BEGIN; LOCK {it} IN ACCESS SHARE MODE \n ROLLBACK"));
    let without_block = "LOCK TABLE days IN ACCESS SHARE MODE";
    assert_same_for_each_role(&format!("SET row_security = off \n {} \n {without_block}", locks.join("\n"))).await;
}

#[tokio::test]
async fn from_16_a_role_that_may_only_write_can_lock() {
    let postgres = Postgres::start_at_least(16, &["wal_level=logical"]).await;
    let grants =
        "CREATE ROLE writer LOGIN; GRANT INSERT ON wages, closed.notes TO writer; GRANT UPDATE (id) ON days TO writer";
    sql(&postgres.connect().await, &format!("{SCHEMA}; {grants}")).await;
    let trio = follow(postgres, &[]).await;
    trio.assert_returns("wages").await;
    trio.assert_returns("days").await;
    trio.read("SELECT count(*) FROM pg_class").await;
    let locks =
        ["wages", "days", "closed.notes"].map(|it| format!("BEGIN; LOCK {it} IN ACCESS SHARE MODE \n ROLLBACK"));
    trio.sessions_of("writer").await.assert_same(&locks.join("\n")).await;
}

#[tokio::test]
async fn a_prepared_statement_keeps_its_type_under_a_role_that_lacks_the_schema() {
    let trio = Trio::start(&format!("{SCHEMA}; GRANT clerk TO keeper")).await;
    trio.assert_returns("days").await;
    let (sessions, shows) = (trio.sessions_of("keeper").await, Shows::Saying("denied for schema closed"));
    sessions.assert_same("PREPARE sad AS SELECT 'sad'::closed.mood \n EXECUTE sad \n SET ROLE clerk").await;
    expect_failure("prepared-statement-loses-its-schema-at-set-role", shows, sessions.assert_same("EXECUTE sad")).await;
}

#[tokio::test]
async fn an_unused_window_may_name_a_whole_row() {
    let trio = Trio::start(SCHEMA).await;
    trio.assert_returns("wages").await;
    let (sessions, shows) = (trio.sessions_of("keeper").await, Shows::Saying("using a whole row as a value"));
    let promise = sessions.assert_same("SELECT id FROM wages WINDOW unused AS (PARTITION BY wages) ORDER BY 1");
    expect_failure("unused-window-with-a-whole-row-is-refused", shows, promise).await;
}
