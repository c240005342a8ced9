//! A function is called for the rows that PostgreSQL calls it for, even if the answer does not need its result.

use super::Login;
use crate::harness::{Shows, expect_failure};
use crate::postgres_source::Trio;

const GUARDS: &str = "
    CREATE TABLE t (id int PRIMARY KEY, x text); INSERT INTO t VALUES (1, '1'), (2, 'b'), (3, 'c');
    CREATE FUNCTION guard(int) RETURNS int LANGUAGE plpgsql AS $$BEGIN IF $1 = 2 THEN RAISE 'no'; END IF; RETURN $1; END$$;
    CREATE FUNCTION stable_guard(int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN guard($1); END';
    CREATE FUNCTION no_guard(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN -$1; END'";

/// Asks each query with a volatile guard, a stable one, and a function that lets every row pass.
async fn assert_alike_with_each_guard(everyday: &[&str], rare: &[&str]) {
    let trio = Trio::start(GUARDS).await;
    for name in ["guard", "stable_guard", "no_guard"] {
        let calling = [everyday, rare].map(|all| Vec::from_iter(all.iter().map(|it| it.replace("guard", name))));
        let [everyday, rare] = calling.each_ref().map(|all| Vec::from_iter(all.iter().map(String::as_str)));
        Login { trio: &trio, user: "freshet" }.assert_alike(&everyday, &rare).await;
    }
}

#[tokio::test]
async fn a_guard_is_called_for_the_rows_that_offset_skips() {
    let queries = [
        "SELECT * FROM (SELECT id, guard(id) FROM t ORDER BY lower(x) LIMIT 1 OFFSET 2) page",
        "SELECT id FROM (SELECT id, guard(id) FROM t ORDER BY id LIMIT 1 OFFSET 2) page",
        "SELECT * FROM (SELECT id, guard(id) FROM t) s ORDER BY id OFFSET 2",
        "SELECT id, guard(id) FROM t ORDER BY id OFFSET 2",
        "SELECT id, guard(id) FROM t ORDER BY x DESC LIMIT 2 OFFSET 1",
        "SELECT id, guard(id) FROM t OFFSET 5",
        "SELECT id, (SELECT guard(t.id)) FROM t ORDER BY id OFFSET 2",
        "SELECT id, (SELECT guard(t.id)) FROM t ORDER BY id + 0 LIMIT 1 OFFSET 2",
        "SELECT (SELECT guard(id) FROM t WHERE id <= o.id ORDER BY -id LIMIT 1 OFFSET 2) FROM t o ORDER BY id",
        "SELECT guard(2) OFFSET 1",
        // The page ends before the row that fails.
        "SELECT id, guard(id) FROM t ORDER BY id + 0 LIMIT 1",
        "SELECT id, guard(id) FROM t ORDER BY id % 2 DESC, id LIMIT 1 OFFSET 1",
    ];
    assert_alike_with_each_guard(&queries, &[]).await;
}

#[tokio::test]
async fn a_guard_in_exists_is_called_unless_the_source_drops_it() {
    let queries = [
        "SELECT EXISTS (SELECT guard(2) OFFSET 0)",
        "SELECT EXISTS (SELECT guard(id) FROM t OFFSET 2)",
        "SELECT EXISTS (SELECT max(guard(id)) FROM t)",
        "SELECT EXISTS (SELECT guard(2) FROM t GROUP BY x HAVING true)",
        "SELECT EXISTS (SELECT guard(2) UNION SELECT 1)",
        "SELECT EXISTS (SELECT guard(2), row_number() OVER () FROM t)",
        "SELECT EXISTS (SELECT guard(2), generate_series(1, 2))",
        "SELECT id FROM t WHERE NOT EXISTS (SELECT guard(t.id) OFFSET 0)",
        "SELECT id FROM t WHERE id = 2 AND EXISTS (SELECT guard(id) FROM t u WHERE id = t.id OFFSET 0)",
        // The source makes no call that fails.
        "SELECT id FROM t WHERE id = 3 AND EXISTS (SELECT guard(id) FROM t u WHERE id = t.id OFFSET 0)",
        "SELECT EXISTS (SELECT guard(id) FROM t OFFSET 0)",
        "SELECT EXISTS (SELECT guard(2) FROM t LIMIT 1)",
        "PREPARE q AS SELECT EXISTS (SELECT guard(2) FROM t LIMIT $1);; EXECUTE q(1)",
        "PREPARE q AS SELECT EXISTS (SELECT guard(2) FROM t ORDER BY x LIMIT $1);; EXECUTE q(0)",
        "SELECT EXISTS (SELECT guard(2) FROM t GROUP BY (id, x))",
        "SELECT EXISTS (SELECT DISTINCT guard(id) FROM t)",
        "SELECT EXISTS (SELECT FROM t GROUP BY guard(id))",
        "SELECT EXISTS (SELECT FROM t ORDER BY guard(id))",
    ];
    assert_alike_with_each_guard(&queries, &[]).await;
}

#[tokio::test]
async fn a_guard_is_called_as_a_key_that_no_sort_needs() {
    let everyday = [
        "SELECT id FROM t ORDER BY id, guard(id)",
        "SELECT id FROM t ORDER BY guard(2), id LIMIT 1",
        "SELECT id FROM t WHERE id = 2 ORDER BY guard(id)",
        "SELECT id FROM (SELECT id, guard(id) AS ok FROM t) s ORDER BY id, ok",
        "SELECT id FROM (SELECT id, guard(id) FROM t) s ORDER BY id LIMIT 1",
        "SELECT count(*) FROM (SELECT id FROM t ORDER BY guard(id)) s",
        "SELECT count(*) FROM t ORDER BY guard(2)",
        "SELECT 1 WHERE 1 IN (SELECT id FROM t ORDER BY guard(id))",
        "SELECT row_number() OVER (ORDER BY id, guard(id)) FROM t",
    ];
    assert_alike_with_each_guard(&everyday, &["SELECT count(id ORDER BY guard(id)) FROM t"]).await;
}

#[tokio::test]
async fn a_guard_is_called_in_the_columns_that_the_source_cannot_drop() {
    let everyday = [
        "SELECT id FROM t, LATERAL (VALUES (guard(id))) v ORDER BY id",
        "SELECT id FROM t, LATERAL (VALUES (guard(id)), (0)) v ORDER BY id",
        "SELECT count(*) FROM (SELECT id, guard(id) FROM t UNION ALL SELECT 4, 0 LIMIT 9) s",
        "WITH s AS MATERIALIZED (SELECT sum(guard(id)) OVER () FROM t) SELECT count(*) FROM s",
    ];
    let rare = ["SET app.x = 0;; SELECT set_config('app.x', '1', false) FROM t OFFSET 9;; SHOW app.x"];
    assert_alike_with_each_guard(&everyday, &rare).await;
}

#[tokio::test]
async fn a_handler_keeps_the_sorted_rows_before_its_error_or_is_refused() {
    let function = |name, query| {
        format!(
            "CREATE FUNCTION {name}() RETURNS SETOF int LANGUAGE plpgsql AS
             'BEGIN RETURN QUERY {query}; EXCEPTION WHEN others THEN RETURN NEXT -1; END'"
        )
    };
    let trio = Trio::start(&format!(
        "{GUARDS}; CREATE VIEW sorted AS SELECT guard(id) FROM t ORDER BY id + 0; {}; {}; {}",
        function("second_fails", "SELECT guard(id) FROM t ORDER BY id + 0"),
        function("through_a_view", "SELECT * FROM sorted"),
        function("first_fails", "SELECT guard(id) FROM t ORDER BY id % 2"),
    ))
    .await;
    let rare = ["SELECT second_fails()", "SELECT through_a_view()"];
    Login { trio: &trio, user: "freshet" }.assert_alike(&["SELECT first_fails()"], &rare).await;
}

#[tokio::test]
async fn a_left_join_that_the_source_removes_makes_no_call() {
    let trio = Trio::start(GUARDS).await;
    let login = Login { trio: &trio, user: "freshet" };
    let queries = ["SELECT sum(id) FROM t LEFT JOIN (SELECT id AS k, guard(max(id)) FROM t GROUP BY id) s ON k = id"];
    expect_failure("removed-left-join-runs-its-calls", Shows::Saying("P0001"), login.assert_alike(&queries, &[])).await;
}
