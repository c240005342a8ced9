//! A call is dropped, copied or moved only where PostgreSQL may do so.

use super::Login;
use crate::harness::{connect, rows_or_refusal, sql, wait_for};
use crate::postgres_source::Trio;

const TENANTS: &str = "
    CREATE ROLE app LOGIN; CREATE TABLE tenants (id int PRIMARY KEY, name text, is_default bool);
    INSERT INTO tenants VALUES (1, 'acme', false), (2, 'bolt', true), (3, 'core', false);
    CREATE TABLE docs (id int PRIMARY KEY, tenant int, body text); INSERT INTO docs SELECT id, id, name FROM tenants;
    ALTER TABLE docs ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON docs USING (tenant = nullif(current_setting('app.tenant', true), '')::int);
    CREATE FUNCTION tenant() RETURNS text LANGUAGE sql STABLE AS $$SELECT current_setting('app.tenant')$$;
    CREATE FUNCTION bodies() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT min(body) FROM docs); END';
    CREATE FUNCTION id_of(text) RETURNS text LANGUAGE sql AS 'SELECT id::text FROM tenants WHERE name = $1';
    CREATE FUNCTION login(text) RETURNS text LANGUAGE sql AS $$SELECT set_config('app.tenant', $1, false)$$;
    CREATE VIEW me AS SELECT current_setting('app.tenant'); GRANT SELECT ON tenants, docs, me TO app;
    ALTER ROLE app SET app.tenant = 1";

#[tokio::test]
async fn set_config_to_null_resets_the_tenant() {
    let trio = Trio::start(&format!("{TENANTS}; ALTER ROLE app RESET ALL")).await;
    let scripts = [
        "SET app.tenant = 2;; SELECT set_config('app.tenant', NULL, false) IS NULL",
        "SET app.tenant = 2;; SELECT set_config('app.tenant', NULL, false);; SELECT body FROM docs",
        "SET app.tenant = 2;; SELECT set_config('app.tenant', id_of('nobody'), false);; SELECT body FROM docs",
        "SET app.tenant = 2;; SELECT set_config('app.tenant', '3', NULL);; SELECT body FROM docs",
        "SELECT set_config(NULL, '3', false)",
    ];
    Login { trio: &trio, user: "app" }.assert_alike(&scripts, &[]).await;
    let session = connect(&format!("postgres://app@{}/postgres", trio.replica.sql_address)).await.unwrap();
    for (tenant, bodies) in [(Some("1"), &["acme"][..]), (None, &[])] {
        session.execute("SELECT set_config('app.tenant', $1, false)", &[&tenant]).await.unwrap();
        assert_eq!(sql(&session, "SELECT body FROM docs").await, bodies);
    }
}

#[tokio::test]
async fn nothing_after_set_config_sees_the_last_tenant() {
    let trio = Trio::start(TENANTS).await;
    let everyday = [
        "SELECT set_config('app.tenant', '2', false), (SELECT string_agg(body, ', ') FROM docs)",
        "SELECT set_config('app.user', 'x', true), set_config('app.tenant', '2', true), (SELECT body FROM docs)",
        "PREPARE q AS SELECT set_config('app.tenant', $1, true), (SELECT body FROM docs);; EXECUTE q('3')",
        "SELECT set_config('app.tenant', '2', false), bodies(), (SELECT * FROM me)",
        "SELECT set_config('app.tenant', '2', false), tenant()",
        "SELECT set_config('app.tenant', id_of('core'), false);; SELECT body FROM docs",
        "SELECT set_config('app.tenant', (SELECT (id + 1)::text FROM docs), false);; SELECT body FROM docs",
        "SELECT set_config('app.tenant', (SELECT max(id)::text FROM tenants), false) LIMIT 1;; SELECT body FROM docs",
        "SELECT set_config('app.other', body, false) FROM docs;; SHOW app.other",
    ];
    let rare = [
        "SELECT set_config('app.tenant', id_of('core'), false), (SELECT body FROM docs)",
        "SELECT set_config('app.tenant', id_of('core'), false), tenant()",
        "SELECT set_config('app.tenant', '2', false), max((SELECT body FROM docs))",
        "SELECT set_config('app.tenant', lower('2'), false), '2' IN (tenant(), '7', '8')",
        "SELECT (SELECT body FROM docs), set_config('app.tenant', '2', false), (SELECT min(body) FROM docs)",
        "SELECT set_config('app.tenant', id::text, false), (SELECT body FROM docs) FROM tenants WHERE id = 2",
        "SELECT set_config('app.tenant', id::text, false), tenant() FROM tenants WHERE id = 2",
    ];
    Login { trio: &trio, user: "app" }.assert_alike(&everyday, &rare).await;
}

#[tokio::test]
async fn set_config_takes_no_row_that_a_limit_drops() {
    let trio = Trio::start(TENANTS).await;
    let script = |rest| format!("SELECT set_config('app.tenant', id::text, false) FROM tenants {rest};; TABLE docs");
    let everyday = [
        "ORDER BY name = 'bolt' DESC, is_default DESC LIMIT 1",
        "ORDER BY name = 'bolt' DESC FETCH FIRST ROW ONLY",
        "WHERE name = 'bolt' LIMIT 1",
        "ORDER BY id DESC LIMIT 1",
    ];
    let rare = ["ORDER BY name = 'bolt'", "ORDER BY lower(name) OFFSET 1 LIMIT 1"];
    let (everyday, rare) = (everyday.map(script), rare.map(script));
    let (everyday, rare) = (everyday.each_ref().map(String::as_str), rare.each_ref().map(String::as_str));
    Login { trio: &trio, user: "app" }.assert_alike(&everyday, &rare).await;
}

#[tokio::test]
async fn a_guard_is_called_although_nothing_reads_its_result() {
    let trio = Trio::start(&format!(
        "{TENANTS}; CREATE FUNCTION guard(n int DEFAULT 2) RETURNS bool LANGUAGE plpgsql AS $$
             BEGIN IF current_user = 'app' AND n = 2 THEN RAISE insufficient_privilege; END IF; RETURN true; END $$;
         CREATE FUNCTION stable_guard() RETURNS bool LANGUAGE plpgsql STABLE AS $$
             BEGIN IF current_user = 'app' THEN RAISE insufficient_privilege; END IF; RETURN true; END $$;
         CREATE FUNCTION inlined_guard() RETURNS int RETURN 1 / (current_user <> 'app')::int;
         CREATE VIEW guarded WITH (security_barrier) AS WITH ok AS (SELECT guard()) SELECT tenants.* FROM ok, tenants;
         CREATE FUNCTION counted() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM (SELECT guard()) ok, tenants';
         GRANT SELECT ON guarded TO app"
    ))
    .await;
    let everyday = [
        "SELECT name FROM guarded ORDER BY id",
        "SELECT name FROM guarded WHERE id = 1",
        "SELECT counted()",
        "SELECT count(*) FROM (SELECT inlined_guard()) ok, tenants",
        "SELECT count(*) FROM (VALUES (guard())) ok, tenants",
        "SELECT count(*) FROM (SELECT (SELECT guard())) ok, tenants",
        "SELECT count(*) FROM guard(), tenants",
        "SELECT count(*) FROM tenants LEFT JOIN (SELECT guard()) ok ON true",
        "SELECT count(*) FROM tenants, LATERAL (SELECT guard(id)) ok",
        "SELECT count(*) FROM tenants t, LATERAL (SELECT guard(id) FROM tenants WHERE id = t.id LIMIT 1) ok",
        "SELECT count(*) FROM (SELECT true UNION ALL SELECT guard()) ok, tenants",
        "SELECT count(*) FROM (SELECT bool_and(guard(id)) FROM tenants) ok",
        "SELECT id FROM (SELECT id, guard(id) FROM tenants) ok ORDER BY id",
        "SELECT id FROM (SELECT id, guard(id) FROM tenants ORDER BY id DESC) ok",
        "SELECT id FROM (SELECT *, guard(id) FROM tenants) ok WHERE lower(name) = 'core'",
        "SELECT id FROM (SELECT *, guard(id) FROM tenants WHERE lower(name) = 'core') ok",
        "WITH ok AS MATERIALIZED (SELECT stable_guard()) SELECT count(*) FROM ok, tenants",
        "WITH ok AS (SELECT stable_guard()) SELECT count(*) FROM ok, ok again, tenants",
        "WITH ok AS (SELECT stable_guard() FROM tenants WHERE id = id_of('acme')::int) SELECT count(*) FROM ok, tenants",
        "WITH first AS (SELECT stable_guard()), ok AS MATERIALIZED (SELECT * FROM first) SELECT count(*) FROM ok, tenants",
        "WITH ok AS MATERIALIZED (SELECT 1 / count(*) FROM tenants WHERE id = 0) SELECT count(*) FROM ok, tenants",
        "SELECT id FROM (SELECT id, guard(id) FROM tenants ORDER BY lower(name) LIMIT 2) page",
        // The source makes none of these calls.
        "SELECT id FROM (SELECT id, guard(id) FROM tenants ORDER BY lower(name) LIMIT 1) page",
        "WITH page AS (SELECT id, guard(id) FROM tenants ORDER BY id % 2 DESC, id LIMIT 2) SELECT * FROM page",
        "WITH ok AS (SELECT stable_guard()) SELECT count(*) FROM ok, tenants",
        "WITH ok AS (SELECT guard()) SELECT count(*) FROM tenants",
        "SELECT count(*) FROM (SELECT FROM tenants WHERE EXISTS (SELECT guard())) ok",
    ];
    for user in ["app", "freshet"] {
        let rare = ["SELECT count(*) FROM (SELECT login('2')) s;; SELECT body FROM docs ORDER BY id"];
        Login { trio: &trio, user }.assert_alike(&everyday, &rare).await;
    }
}

#[tokio::test]
async fn a_query_ends_the_sessions_that_it_counts() {
    let wrapper =
        "CREATE FUNCTION end_one(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN pg_terminate_backend($1); END'";
    let trio = Trio::start(&format!("{TENANTS}; {wrapper}")).await;
    let operator = trio.catch_up(&trio.replica).await;
    let mut sessions = Vec::new();
    for _ in 0..5 {
        sessions.push(trio.replica.connect().await);
        sql(sessions.last().unwrap(), "SET application_name = dashboard").await;
    }
    let theirs = "FROM pg_stat_activity WHERE application_name = 'dashboard'";
    let sorted = format!("SELECT * FROM (SELECT pid, pg_terminate_backend(pid) {theirs}) ended ORDER BY pid LIMIT 1");
    assert!(rows_or_refusal(&operator, &sorted).await.unwrap_err().starts_with("0A000"));
    let outer_limit = format!("SELECT * FROM (SELECT pg_terminate_backend(pid) {theirs}) ended LIMIT 1");
    assert_eq!(sql(&operator, &outer_limit).await, ["t"]);
    let count = format!("SELECT count(*) {theirs}");
    wait_for("one session to end", async || (sql(&operator, &count).await == ["4"]).then_some(())).await;
    let (first, built_in) = ("ORDER BY pid + 0 LIMIT 1", "pg_terminate_backend");
    for (function, cut, ended, left) in
        [("end_one", first, "1", "3"), (built_in, first, "1", "2"), (built_in, "", "2", "0")]
    {
        let query = format!("WITH ended AS (SELECT {function}(pid) {theirs} {cut}) SELECT count(*) FROM ended");
        assert_eq!(sql(&operator, &query).await, [ended]);
        wait_for("the sessions to end", async || (sql(&operator, &count).await == [left]).then_some(())).await;
    }
}

#[tokio::test]
async fn a_random_value_is_drawn_as_often_as_on_the_source() {
    let trio = Trio::start(
        "CREATE TABLE offers (person int, choice int, PRIMARY KEY (person, choice));
         INSERT INTO offers SELECT * FROM generate_series(1, 300) person, generate_series(1, 3) choice;
         CREATE FUNCTION is_within(x float8, low float8, high float8) RETURNS bool LANGUAGE sql IMMUTABLE
             AS 'SELECT x BETWEEN low AND high';
         CREATE FUNCTION pick(int[]) RETURNS int LANGUAGE sql AS 'SELECT $1[1 + floor(random() * 3)::int]';
         CREATE FUNCTION gather(int[], int) RETURNS int[] LANGUAGE sql AS 'SELECT $1 || $2';
         CREATE AGGREGATE any_of(int) (sfunc = gather, stype = int[], finalfunc = pick);
         CREATE AGGREGATE all_of(int) (sfunc = gather, stype = int[])",
    )
    .await;
    let queries = [
        "SELECT count(*) FROM offers WHERE is_within(random(), 0.6, 0.4)",
        "SELECT count(DISTINCT it) FROM (SELECT any_of(choice ORDER BY choice) AS it FROM offers GROUP BY person) picks",
        "SELECT (SELECT all_of(choice ORDER BY choice) FROM offers WHERE person = n) FROM generate_series(1, 2) n",
    ];
    Login { trio: &trio, user: "freshet" }.assert_alike(&queries, &[]).await;
}

#[tokio::test]
async fn an_unread_call_does_not_fail_for_a_row_that_the_source_never_reaches() {
    let trio = Trio::start(
        "CREATE TABLE imports (id int PRIMARY KEY, raw text); INSERT INTO imports VALUES (1, '1'), (2, 'x');
         CREATE FUNCTION parse(it text) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN it::int; END';
         CREATE VIEW parsed AS SELECT *, parse(raw) FROM imports",
    )
    .await;
    let queries = [
        "SELECT EXISTS (SELECT FROM parsed)",
        "SELECT 1 WHERE EXISTS (SELECT FROM parsed WHERE id > 0)",
        "SELECT id FROM parsed LIMIT 1",
        "SELECT id FROM parsed WHERE id > 0 LIMIT 1",
        "WITH p AS MATERIALIZED (SELECT * FROM parsed) SELECT id FROM p LIMIT 1",
        "WITH p AS (SELECT id, raw::int FROM imports) SELECT EXISTS (SELECT FROM p), (SELECT id FROM p LIMIT 1)",
        // These reach the second row.
        "SELECT id FROM parsed LIMIT 2",
        "WITH p AS (SELECT id, raw::int FROM imports) SELECT count(*) FROM p, p again",
    ];
    Login { trio: &trio, user: "freshet" }.assert_alike(&queries, &[]).await;
}

#[tokio::test]
async fn a_call_that_acts_may_stand_beneath_a_limit() {
    let trio = Trio::start(TENANTS).await;
    let scripts = [
        "SELECT * FROM (SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE application_name = 'x') s LIMIT 200",
        "SELECT set_config('app.tenant', (SELECT max(id)::text FROM tenants), false) FROM tenants LIMIT 1;; TABLE docs",
    ];
    Login { trio: &trio, user: "app" }.assert_alike(&scripts, &[]).await;
}

#[tokio::test]
async fn a_moving_frame_uses_an_aggregates_moving_form() {
    let trio = Trio::start(
        "CREATE TABLE wages (id int PRIMARY KEY, amount int); INSERT INTO wages VALUES (1, 10), (2, 20);
         CREATE FUNCTION plus(a int, b int) RETURNS int STRICT RETURN a + b;
         CREATE FUNCTION minus(a int, b int) RETURNS int STRICT RETURN a - b;
         CREATE AGGREGATE plain(int) (sfunc = plus, stype = int, initcond = 0);
         CREATE AGGREGATE total(int) (
             sfunc = plus, stype = int, initcond = 0, msfunc = plus, minvfunc = minus, mstype = int, minitcond = 1);
         CREATE AGGREGATE unsafe(int) (sfunc = plus, stype = int, initcond = 0, finalfunc_modify = read_write,
             msfunc = plus, minvfunc = minus, mstype = int, minitcond = 1);
         CREATE VIEW running AS SELECT total(amount) OVER w FROM wages WINDOW w AS (ORDER BY id);
         CREATE VIEW moving AS SELECT total(amount) OVER w FROM wages WINDOW w AS (ORDER BY id ROWS CURRENT ROW)",
    )
    .await;
    let everyday = [
        "SELECT total(amount), unsafe(amount) FROM wages",
        "SELECT plain(amount) OVER (ORDER BY id ROWS 1 PRECEDING) FROM wages",
        "SELECT total(amount) OVER (ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND 1 FOLLOWING) FROM wages",
        "SELECT total(amount) OVER w, sum(id) OVER m FROM wages WINDOW w AS (ORDER BY id), m AS (w ROWS 1 PRECEDING)",
        "TABLE running",
    ];
    let rare = [
        "SELECT total(amount) OVER (ORDER BY id ROWS 1 PRECEDING) FROM wages",
        "SELECT total(amount) OVER (w ROWS 1 PRECEDING) FROM wages WINDOW w AS (ORDER BY id)",
        "SELECT abs(total(amount) OVER m) FROM wages WINDOW w AS (ORDER BY id), m AS (w ROWS 1 PRECEDING)",
        "SELECT unsafe(amount) OVER (ORDER BY id) FROM wages",
        "TABLE moving",
    ];
    Login { trio: &trio, user: "freshet" }.assert_alike(&everyday, &rare).await;
}

#[tokio::test]
async fn a_statement_that_turns_quoting_on_follows_that_or_is_refused() {
    let trio = Trio::start("CREATE TABLE wages (id int PRIMARY KEY); INSERT INTO wages VALUES (1)").await;
    let turn_on = "set_config('quote_all_identifiers', 'on', false)";
    let rare = [
        "SELECT set_config('quote_all_identifiers', 'on', true), quote_ident('n' || id) FROM wages WHERE id = 1",
        &format!("SELECT {turn_on}, quote_ident('n' || id) FROM wages WHERE id = 1"),
        &format!("SELECT {turn_on}, format('%I', 'n')"),
    ];
    let everyday = format!("SELECT {turn_on};; SELECT quote_ident('n')");
    Login { trio: &trio, user: "freshet" }.assert_alike(&[&everyday], &rare).await;
}
