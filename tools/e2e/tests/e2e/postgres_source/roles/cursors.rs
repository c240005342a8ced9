//! A cursor gives no rows by a tenant or a role that its session has left.

use crate::harness::{assert_mentions, sql};
use crate::postgres_source::Trio;
use crate::security::refusal;

const SCHEMA: &str = "
    CREATE ROLE app LOGIN; CREATE ROLE acme ROLE app; CREATE ROLE bolt ROLE app;
    CREATE TABLE tenants (id int PRIMARY KEY, name text); INSERT INTO tenants VALUES (1, 'acme'), (2, 'bolt');
    CREATE TABLE docs (id int PRIMARY KEY, tenant int); INSERT INTO docs VALUES (1, 1), (2, 1), (3, 2);
    ALTER TABLE docs ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON docs USING (tenant = current_setting('app.tenant')::int);
    GRANT SELECT ON tenants, docs TO PUBLIC";

#[tokio::test]
async fn a_cursor_is_refused_after_a_change_of_what_it_reads_and_only_then() {
    let trio = Trio::start(SCHEMA).await;
    trio.assert_returns("docs").await;
    let mut sessions = trio.sessions_of("app").await;
    let by_role = "SELECT id FROM tenants WHERE pg_has_role(name, 'USAGE')";
    for (query, change) in [
        ("SELECT * FROM docs", "FETCH 1 FROM rows; SELECT set_config('app.tenant', '2', true)"),
        ("SELECT current_user FROM tenants", "FETCH 1 FROM rows; SET ROLE bolt"),
        (by_role, "SET ROLE bolt"),
        ("SELECT query FROM pg_stat_activity", "SET ROLE bolt"),
        ("SELECT quote_ident(name) FROM tenants", "SET quote_all_identifiers = on"),
        ("SELECT format('%I', name) FROM tenants", "FETCH 1 FROM rows; SET quote_all_identifiers = on"),
        ("SELECT current_schema() FROM tenants", "SET search_path = pg_catalog"),
    ] {
        let start = format!("BEGIN; SET ROLE acme; SET app.tenant = 1; DECLARE rows CURSOR FOR {query}; {change}");
        sql(&sessions.replica, &start).await;
        assert_mentions(&refusal(sessions.replica.simple_query("FETCH ALL FROM rows").await), &["0A000"]);
        sql(&sessions.replica, "ROLLBACK").await;
    }
    let unaffected = "
        SET app.tenant = 1; DECLARE final CURSOR WITH HOLD FOR SELECT id FROM docs; SET app.tenant = 2
        FETCH ALL FROM final
        BEGIN; DECLARE plain CURSOR FOR SELECT * FROM tenants; SET TIME ZONE 'Asia/Tokyo'; FETCH ALL FROM plain; ROLLBACK
        BEGIN; SET app.tenant = 1; DECLARE late CURSOR FOR SELECT id, current_user FROM docs
        SET app.tenant = 2; SET ROLE bolt; FETCH ALL FROM late; ROLLBACK
        BEGIN; SET LOCAL app.tenant = 1; DECLARE held CURSOR WITH HOLD FOR SELECT * FROM docs ORDER BY id; COMMIT
        BEGIN; DECLARE every CURSOR FOR SELECT * FROM tenants ORDER BY id; SET app.tenant = 2; SET LOCAL ROLE bolt
        FETCH ALL FROM every; FETCH ALL FROM held; COMMIT";
    sessions.assert_same(unaffected).await;

    let block = sessions.replica.transaction().await.unwrap();
    let portal = block.bind(by_role, &[]).await.unwrap();
    block.batch_execute("SET LOCAL ROLE bolt").await.unwrap();
    assert_mentions(&refusal(block.query_portal(&portal, 0).await), &["0A000"]);
}
