//! No error that only a replica has steers a function's answer, or passes for the source's.

use super::Login;
use crate::harness::{Shows, expect_failure};
use crate::postgres_source::Trio;

const READINGS: &str = "CREATE TABLE readings (id int PRIMARY KEY, reading text);
    INSERT INTO readings VALUES (1, 'n/a'), (2, '41'), (3, '42');";

/// A function of a text `it`, with an integer `n`, that gives -1 for any error in its body.
fn guarded(name: &str, body: &str) -> String {
    format!(
        "CREATE FUNCTION {name}(it text DEFAULT '') RETURNS text LANGUAGE plpgsql STABLE AS $$
         DECLARE n int; BEGIN {body}; RETURN n; EXCEPTION WHEN OTHERS THEN RETURN -1; END $$;"
    )
}

async fn assert_alike(functions: &[String], everyday: &[&str], rare: &[&str]) {
    let trio = Trio::start(&format!("{READINGS} {}", functions.concat())).await;
    Login { trio: &trio, user: "freshet" }.assert_alike(everyday, rare).await;
}

#[tokio::test]
async fn no_handler_catches_the_error_of_a_row_that_was_read_ahead() {
    let functions = [
        guarded("latest", "SELECT reading::int INTO n FROM readings ORDER BY id DESC"),
        guarded("earliest", "SELECT reading::int INTO n FROM readings ORDER BY id"),
        guarded("of_series", "SELECT 6 / (3 - k) INTO n FROM generate_series(1, 3) k"),
        guarded("of_total", "SELECT 6 / (sum(k) - 6) INTO n FROM generate_series(1, 3) k"),
        "CREATE FUNCTION numbers(list text) RETURNS SETOF int LANGUAGE plpgsql AS $$
         BEGIN RETURN QUERY SELECT part::int FROM unnest(string_to_array(list, ',')) part; EXCEPTION WHEN OTHERS THEN END $$"
            .to_owned(),
    ];
    let everyday = ["SELECT latest()", "SELECT earliest()", "SELECT of_total()", "SELECT * FROM numbers('1,2')"];
    assert_alike(&functions, &everyday, &["SELECT of_series()", "SELECT * FROM numbers('1,2,x,4')"]).await;
}

#[tokio::test]
async fn no_handler_catches_the_error_of_a_text_that_the_source_reads() {
    let types = ["inet", "time", "float8", "timestamp", "int", "uuid", "jsonb", "date"];
    let functions = types.map(|ty| guarded(&format!("try_{ty}"), &format!("RETURN it::{ty}")));
    let everyday = [
        "SELECT try_inet('nowhere'), try_inet('999.1.1.1'), try_time('never'), try_float8('1,5'), try_int('1.5')",
        "SELECT try_uuid('12'), try_jsonb('{1'), try_date('2024-02-30'), try_date('')",
    ];
    let rare = [
        "SELECT try_inet('10/8')",
        "SELECT try_inet('192.168.001.010')",
        "SELECT try_time('allballs')",
        "SELECT try_float8('0x10')",
        "SELECT try_timestamp('294270-01-01')",
    ];
    assert_alike(&functions, &everyday, &rare).await;
}

#[tokio::test]
async fn no_answer_depends_on_a_replicas_own_words() {
    let function = |name: &str, handler: &str| {
        format!(
            "CREATE FUNCTION {name}(it jsonb) RETURNS text LANGUAGE plpgsql AS $$
             BEGIN RETURN 1 / jsonb_array_length(it); EXCEPTION WHEN OTHERS THEN {handler}; END $$;"
        )
    };
    let functions =
        [function("told", "RETURN SQLERRM"), function("logged", "RAISE NOTICE '%', SQLERRM; RETURN SQLSTATE")];
    assert_alike(&functions, &["SELECT told('[]')", "SELECT logged('7')"], &["SELECT told('7')"]).await;
}

#[tokio::test]
async fn what_a_replica_lacks_is_not_blamed_on_the_function() {
    let functions = "
        ALTER DATABASE postgres SET plpgsql.variable_conflict = use_column;
        CREATE FUNCTION ids() RETURNS TABLE (id int) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT id FROM readings; END';
        CREATE FUNCTION depth(n int) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
            BEGIN RETURN (SELECT 1 + coalesce(sum(depth(n - k)), 0) FROM generate_series(1, least(n, 1)) k); END $$";
    assert_alike(&[functions.into()], &["SELECT depth(5)"], &["SELECT * FROM ids() ORDER BY 1", "SELECT depth(40)"])
        .await;
}

#[tokio::test]
async fn no_handler_catches_the_conversion_of_its_functions_result() {
    let function = |name: &str, returns: &str, statement: &str| {
        format!(
            "CREATE FUNCTION {name}(it text) RETURNS {returns} LANGUAGE plpgsql AS $$
             BEGIN {statement}; EXCEPTION WHEN OTHERS THEN RETURN{}; END $$;",
            if returns.starts_with("SETOF") { "" } else { " NULL" }
        )
    };
    let functions = [
        "CREATE DOMAIN code AS text CHECK (length(VALUE) = 2);".into(),
        function("number", "int", "RETURN it"),
        function("from_a_loop", "int", "LOOP RETURN it; END LOOP"),
        function("coded", "code", "RETURN it"),
        function("cast_within", "int", "RETURN it::int"),
        function("numbers", "SETOF int", "RETURN NEXT it"),
    ];
    let everyday = [
        "SELECT number('')",
        "SELECT from_a_loop('x')",
        "SELECT coded('abc')",
        "SELECT number('7'), coded('ab'), cast_within('x')",
        "SELECT * FROM numbers('x')",
    ];
    assert_alike(&functions, &everyday, &[]).await;
}

#[tokio::test]
async fn no_handler_catches_the_error_of_a_row_that_the_source_skips() {
    let count = |name, rest: &str| guarded(name, &format!("SELECT count(*) INTO n FROM readings {rest}"));
    let functions = [
        "CREATE FUNCTION tenant() RETURNS int STABLE LANGUAGE plpgsql AS $$BEGIN RAISE 'none'; END$$;
         CREATE FUNCTION parts(text) RETURNS SETOF int LANGUAGE plpgsql AS $$BEGIN RAISE 'none'; END$$;
         CREATE VIEW high AS SELECT * FROM readings WHERE reading::int > 41 AND reading LIKE '4%';"
            .into(),
        count("like_last", "WHERE reading::int > 41 AND reading LIKE '4%'"),
        count("joined", "a JOIN readings b ON a.reading::int > 41 AND a.reading ~ '^4' AND a.id = b.id"),
        guarded("in_a_view", "n := (SELECT count(*) FROM high)"),
        guarded("of_found_row", "SELECT reading::int INTO n FROM readings WHERE id < 2 AND reading <> ''"),
        guarded("of_subquery", "n := coalesce((SELECT reading::int FROM readings WHERE id = 1), 0)"),
        count("of_variable", "WHERE reading <> '' AND id = it::int"),
        count("of_setting", "WHERE reading <> '' AND id = current_setting('app.id')::int"),
        count("of_function", "WHERE reading <> '' AND id = tenant()"),
        count("of_no_row", "WHERE id = 99 AND reading = current_setting('app.none')"),
        guarded("of_set", "SELECT part INTO n FROM parts(it) AS part WHERE part > 0"),
    ];
    let everyday = [
        "SELECT of_found_row(), of_subquery()",
        "SELECT of_variable('x')",
        "SELECT of_setting()",
        "SET app.id = '';; SELECT of_setting()",
        "SELECT of_function()",
        "SELECT of_set()",
    ];
    let rare = ["SELECT like_last()", "SELECT joined()", "SELECT in_a_view()", "SELECT of_no_row()"];
    assert_alike(&functions, &everyday, &rare).await;
}

#[tokio::test]
async fn no_handler_catches_a_denial_of_what_the_sources_plan_drops() {
    let functions = [
        guarded("dropped_call", "SELECT CASE WHEN it = '' THEN 0 ELSE closed() END INTO n"),
        guarded("dropped_query", "SELECT 1 INTO n WHERE it = '' OR EXISTS (SELECT FROM readings)"),
        guarded("denied_call", "n := closed()"),
        guarded("denied_table", "n := (SELECT count(*) FROM readings WHERE id > 0 AND id < 9)"),
    ];
    let closed =
        "CREATE ROLE guest LOGIN; CREATE FUNCTION closed() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
                  REVOKE ALL ON FUNCTION closed FROM PUBLIC;";
    let trio = Trio::start(&format!("{READINGS} {closed} {}", functions.concat())).await;
    let rare = ["SELECT dropped_call()", "SELECT dropped_query()"];
    Login { trio: &trio, user: "guest" }.assert_alike(&["SELECT denied_call()", "SELECT denied_table()"], &rare).await;
}

#[tokio::test]
async fn a_handler_catches_only_what_is_known_to_be_the_sources_error() {
    let functions = [
        guarded("safe_to_date", "RETURN to_date(it, 'YYYY-MM-DD')"),
        guarded("safe_to_time", "RETURN to_timestamp(it, 'YYYY-DDD HH12')"),
        guarded("decoded", "RETURN decode(it, 'base64')"),
        guarded("far_date", "RETURN make_date(it::int, 1, 1)"),
        guarded("has_table", "PERFORM it::regclass; n := 1"),
        guarded("searched", "RETURN to_tsquery('english', it)"),
        guarded("run", "EXECUTE it INTO n"),
    ];
    let everyday = [
        "SELECT safe_to_date('1990-02-30'), safe_to_date('1990-13-01'), safe_to_date('1990-05-17')",
        "SELECT decoded('?'), decoded('YQ'), decoded('YQ==')",
        "SELECT has_table('readings'), has_table('nothing'), has_table('public.nothing')",
        "SELECT searched('red dog'), searched('red & dog')",
    ];
    let rare = [
        "SELECT safe_to_date('1984-00-00')",
        "SELECT safe_to_date('0000-00-00')",
        "SELECT safe_to_time('2024-000 01')",
        "SELECT decoded('YR==')",
        "SELECT decoded('YQ==YQ==')",
        "SELECT far_date('300000')",
        "SELECT has_table('nowhere.nothing')",
        "SELECT run('SELECT id FROM nothing')",
        "SELECT run('SELEC')",
    ];
    assert_alike(&functions, &everyday, &rare).await;
}

#[tokio::test]
async fn a_callers_handler_misses_no_error_that_the_source_has_in_planning() {
    let unreached = "CREATE FUNCTION unreached(x text) RETURNS int STABLE LANGUAGE plpgsql AS
        'BEGIN PERFORM FROM readings WHERE id < 0 AND reading = x::int::text; RETURN 0; END';";
    let functions = [unreached.into(), guarded("careful", "n := unreached(it)")];
    assert_alike(&functions, &["SELECT careful('1')"], &["SELECT careful('z')"]).await;
}

#[tokio::test]
async fn a_handler_runs_for_a_policys_missing_tenant_and_not_for_what_the_source_never_computes() {
    let functions = [
        guarded("counted", "SELECT count(*) INTO n FROM readings WHERE reading <> ''"),
        guarded("is_member", "RETURN pg_has_role(it, 'MEMBER')"),
        guarded("is_zone", "PERFORM now() AT TIME ZONE it; n := 1"),
        guarded("number", "n := it"),
        guarded("either", "RETURN it::int > 0 OR true"),
        guarded("both_of", "RETURN it::int > 0 AND it <> ''"),
    ];
    let policy =
        "CREATE ROLE guest LOGIN; GRANT SELECT ON readings TO guest; ALTER TABLE readings ENABLE ROW LEVEL SECURITY;
                  CREATE POLICY own ON readings USING (id = current_setting('app.id')::int);";
    let trio = Trio::start(&format!("{READINGS} {policy} {}", functions.concat())).await;
    let everyday = [
        "SELECT counted()",
        "SET app.id = '';; SELECT counted()",
        "SELECT is_member('nobody'), is_zone('Mars/Olympus'), both_of('x')",
    ];
    let rare = ["SELECT either('x')", "SELECT number(chr(11) || '1')"];
    Login { trio: &trio, user: "guest" }.assert_alike(&everyday, &rare).await;
}

#[tokio::test]
async fn no_handler_misses_an_operand_that_the_source_estimates() {
    let own = "current_setting('app.id')::int";
    let forms = [
        "banned WHERE id = uid()".to_owned(),
        format!("banned WHERE id IN (0, {own})"),
        format!("banned WHERE {own} BETWEEN id AND id + 9"),
        format!("banned a JOIN banned b ON a.id = b.id AND a.id = {own}"),
        "own_bans".to_owned(),
    ];
    let mut functions = vec![format!(
        "CREATE TABLE banned (id int PRIMARY KEY); CREATE VIEW own_bans AS SELECT * FROM banned WHERE id = {own};
         CREATE FUNCTION uid() RETURNS int STABLE RETURN {own};"
    )];
    let (mut unset, mut set) = (Vec::new(), Vec::new());
    for (number, form) in forms.iter().enumerate() {
        functions.push(guarded(&format!("f{number}"), &format!("SELECT count(*) INTO n FROM {form}")));
        unset.push(format!("SELECT f{number}()"));
        set.push(format!("SET app.id = 1;; SELECT f{number}()"));
    }
    let [set, unset] = [&set, &unset].map(|all| Vec::from_iter(all.iter().map(String::as_str)));
    assert_alike(&functions, &set, &unset).await;
}

#[tokio::test]
async fn everyday_forms_of_lists_tenants_and_searches_run() {
    let functions = [
        guarded("roles", "RETURN ARRAY(SELECT jsonb_array_elements_text(it::jsonb))"),
        guarded("keys", "RETURN (SELECT count(*) FROM jsonb_each(it::jsonb))"),
        guarded("ids", "RETURN (SELECT array_agg(part::int) FROM unnest(string_to_array(it, ',')) AS part)"),
        guarded("by_subselect", "RETURN (SELECT reading FROM readings WHERE id = (SELECT current_setting(it)::int))"),
        guarded(
            "by_join",
            "RETURN (SELECT a.id FROM readings a JOIN readings b ON a.id = b.id AND b.id = current_setting(it)::int)",
        ),
        "CREATE FUNCTION search(words text) RETURNS bool LANGUAGE plpgsql AS $$DECLARE config regconfig := 'english';
         BEGIN RETURN to_tsvector(config, 'cats') @@ plainto_tsquery(config, words); END$$;"
            .into(),
    ];
    let everyday = [
        "SELECT roles('7'), ids('1,a')",
        "SELECT keys('[]')",
        "SELECT by_subselect('app.none'), by_join('app.none')",
        "SELECT search('cat')",
    ];
    assert_alike(&functions, &everyday, &[]).await;
}

#[tokio::test]
async fn no_handler_catches_the_error_of_a_later_row_of_a_set() {
    let functions = [guarded("first_item", "SELECT unnest(string_to_array(it, ','))::int INTO n")];
    let promise = assert_alike(&functions, &[], &["SELECT first_item('7,guest')"]);
    expect_failure("handler-catches-a-later-row-of-a-set", Shows::Saying(r#"gave Ok(["-1"])"#), promise).await;
}

#[tokio::test]
async fn a_handler_runs_just_where_the_sources_planner_meets_the_error() {
    let tenant = "current_setting('app.tenant')::int";
    let bodies = [
        format!("SELECT count(*) INTO n FROM readings r LEFT JOIN readings s ON s.id = r.id AND s.id > {tenant}"),
        format!("n := {tenant} + NULL::int"),
        format!("SELECT {tenant} + n INTO n"),
        format!("SELECT count(*) INTO n FROM readings WHERE id > 0 OR (id = {tenant}) IS TRUE"),
    ];
    let functions = String::from_iter(bodies.iter().enumerate().map(|(at, body)| guarded(&format!("f{at}"), body)));
    let trio = Trio::start(&format!("{READINGS} {functions}")).await;
    let (login, calls) =
        (Login { trio: &trio, user: "freshet" }, ["SELECT f0()", "SELECT f1()", "SELECT f2()", "SELECT f3()"]);
    let promise = login.assert_alike(&[], &calls);
    expect_failure("handler-goes-by-another-plan-than-the-sources", Shows::Saying("answers differ"), promise).await;
}
