//! The settings of PL/pgSQL and of the extensions that replicas run are followed, or refused.

use super::Login;
use crate::postgres_source::Trio;

#[tokio::test]
async fn a_function_goes_by_its_extra_errors() {
    let function = |name: &str, manner: &str, statement: &str| {
        format!(
            "CREATE FUNCTION {name}() RETURNS int LANGUAGE plpgsql {manner} AS $$
             DECLARE n int; BEGIN {statement}; RETURN n; END $$;"
        )
    };
    let functions = [
        function("first", "", "SELECT id INTO n FROM t ORDER BY id"),
        function("only_one", "", "SELECT id INTO n FROM t WHERE id = 1"),
        function("own", "SET plpgsql.extra_errors = 'all'", "SELECT id INTO n FROM t"),
        function("dynamic", "", "EXECUTE 'SELECT id FROM t ORDER BY id' INTO n"),
        function("wide", "", "SELECT 1, 2 INTO n"),
    ];
    let trio = Trio::start(&format!(
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2); {}",
        functions.concat()
    ))
    .await;
    let everyday = [
        "SELECT first(), wide()",
        "SELECT own()",
        "SET plpgsql.extra_errors = 'too_many_rows';; SELECT first()",
        "SET plpgsql.extra_errors = 'too_many_rows';; SELECT only_one(), dynamic(), wide()",
    ];
    let rare = ["SET plpgsql.extra_errors = 'strict_multi_assignment';; SELECT wide()"];
    Login { trio: &trio, user: "freshet" }.assert_alike(&everyday, &rare).await;
}

#[tokio::test]
async fn a_threshold_of_trigrams_has_its_default_and_its_bounds() {
    let trio = Trio::start("CREATE EXTENSION pg_trgm").await;
    // The source knows the settings only once a session has used the extension.
    let scripts = [
        "SHOW pg_trgm.word_similarity_threshold",
        "BEGIN;; SET LOCAL pg_trgm.similarity_threshold = 0.5;; COMMIT;; SHOW pg_trgm.similarity_threshold",
        "SET pg_trgm.similarity_threshold = 0.5;; RESET ALL;; SELECT current_setting('pg_trgm.similarity_threshold')",
        "SET pg_trgm.similarity_threshold = '0.50';; SHOW pg_trgm.similarity_threshold",
        "SET pg_trgm.similarity_threshold = 40",
        "SELECT set_config('pg_trgm.strict_word_similarity_threshold', 'high', false)",
    ]
    .map(|script| format!("SELECT 'a' % 'b';; {script}"));
    Login { trio: &trio, user: "freshet" }.assert_alike(&scripts.each_ref().map(String::as_str), &[]).await;
}

#[tokio::test]
async fn a_setting_that_a_function_has_set_is_empty_and_not_missing() {
    let trio =
        Trio::start("CREATE FUNCTION one() RETURNS int SET app.tenant = 'acme' LANGUAGE sql AS 'SELECT 1'").await;
    let scripts = [
        "SELECT one();; SELECT current_setting('app.tenant', true) IS NULL",
        "SET session.user_id = 7;; SET local.a = 1;; SET schema.a = 1;; SET transaction.a = 1;; SHOW session.user_id",
    ];
    Login { trio: &trio, user: "freshet" }.assert_alike(&scripts, &[]).await;
}

#[tokio::test]
async fn an_expression_with_a_subquery_counts_as_a_query() {
    let function = "CREATE FUNCTION counted() RETURNS int LANGUAGE plpgsql AS $$DECLARE n int; m int; BEGIN
        PERFORM generate_series(1, 3); n := 1; GET DIAGNOSTICS m = ROW_COUNT;
        n := (SELECT 7); GET DIAGNOSTICS n = ROW_COUNT; RETURN m * 10 + n; END$$";
    let trio = Trio::start(function).await;
    Login { trio: &trio, user: "freshet" }.assert_alike(&["SELECT counted()"], &[]).await;
}
