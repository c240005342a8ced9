//! A statement goes by rights that are no older than its rows, and asks them of every kind of object.

use std::cell::Cell;

use futures::future::join_all;

use crate::harness::{assert_mentions, sql, wait_for};
use crate::postgres_source::Trio;
use crate::postgres_source::locales::answer;

const NOTES: &str = "
    CREATE ROLE ann LOGIN; CREATE ROLE auditors ROLE ann;
    CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'open');
    CREATE TABLE marker (id int PRIMARY KEY); GRANT SELECT ON marker TO auditors;";

async fn with_notes(schema: &str, flags: &[&str]) -> Trio {
    let trio = Trio::start_with(&format!("{NOTES} {schema}"), flags).await;
    trio.assert_returns("notes").await;
    trio
}

#[tokio::test]
async fn an_open_snapshot_loses_what_each_change_takes_away() {
    let schema = "
        INSERT INTO notes VALUES (2, 'private');
        CREATE VIEW ungranted AS TABLE notes; CREATE VIEW narrowed AS TABLE notes; CREATE VIEW invoked AS TABLE notes;
        CREATE FUNCTION revoked() RETURNS SETOF notes LANGUAGE sql SECURITY DEFINER AS 'TABLE notes';
        CREATE FUNCTION demoted() RETURNS SETOF notes LANGUAGE sql SECURITY DEFINER AS 'TABLE notes';
        CREATE FUNCTION is_shown(int) RETURNS bool LANGUAGE sql STABLE AS 'SELECT true';
        CREATE VIEW by_function AS SELECT * FROM notes WHERE is_shown(id);
        CREATE VIEW by_grant AS SELECT * FROM notes WHERE has_table_privilege('marker', 'SELECT');
        CREATE VIEW by_role AS SELECT * FROM notes WHERE pg_has_role('auditors', 'MEMBER');
        GRANT SELECT ON narrowed, invoked, by_function, by_grant, by_role TO ann";
    let (trio, mut leaks) = (with_notes(schema, &[]).await, Vec::new());
    for (user, from, change) in [
        (
            "ann",
            "ungranted",
            "CREATE OR REPLACE VIEW ungranted AS TABLE notes LIMIT 0; GRANT SELECT ON ungranted TO ann",
        ),
        ("ann", "narrowed", "CREATE OR REPLACE VIEW narrowed AS TABLE notes LIMIT 0"),
        ("ann", "invoked", "ALTER VIEW invoked SET (security_invoker)"),
        ("ann", "revoked()", "REVOKE EXECUTE ON FUNCTION revoked FROM PUBLIC"),
        ("ann", "demoted()", "ALTER FUNCTION demoted SECURITY INVOKER"),
        ("ann", "by_function", "CREATE OR REPLACE FUNCTION is_shown(int) RETURNS bool STABLE RETURN false"),
        ("ann", "by_grant", "REVOKE SELECT ON marker FROM auditors"),
        ("ann", "by_role", "REVOKE auditors FROM ann"),
        ("stranger", "notes", "ALTER TABLE notes ENABLE ROW LEVEL SECURITY"),
    ] {
        let (session, query) = (trio.replica_as(user).await, format!("SELECT body FROM {from} WHERE id = 2"));
        assert_eq!(answer(&session, &query).await.is_ok_and(|rows| rows == ["private"]), from != "ungranted", "{from}");
        sql(&session, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class").await;
        trio.run(change).await;
        trio.catch_up(&trio.replica).await;
        match answer(&session, &query).await {
            Ok(rows) if rows.is_empty() => {}
            Err(error) if error.starts_with("40001") || error.starts_with("42501") => {}
            other => leaks.push((change, other)),
        }
    }
    assert!(leaks.is_empty(), "{leaks:#?}");
}

#[tokio::test]
async fn a_policys_function_goes_by_the_rights_of_the_rows_own_commit() {
    let schema = "
        CREATE FUNCTION is_auditor() RETURNS bool LANGUAGE plpgsql STABLE
            AS $$ BEGIN RETURN pg_has_role('auditors', 'MEMBER') OR has_table_privilege('marker', 'SELECT'); END $$;
        GRANT SELECT ON notes TO ann; ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON notes USING (id = 1 OR is_auditor())";
    let (trio, has_ended) = (with_notes(schema, &[]).await, Cell::new(false));
    let read = async |()| {
        let ann = trio.replica_as("ann").await;
        while !has_ended.get() {
            match ann.query("SELECT body FROM notes ORDER BY id", &[]).await {
                Ok(rows) => assert_eq!(rows.len(), 1, "a private row shows"),
                Err(error) => assert!(["55006", "40001"].contains(&error.code().unwrap().code()), "{error:?}"),
            }
        }
        assert_eq!(sql(&ann, "SELECT body FROM notes").await, ["open"]);
    };
    let change = async {
        let source = trio.postgres.connect().await;
        // The commits come at uneven times, so that some fall just after a reading of the mirror.
        for round in 0..150 {
            for change in [
                "REVOKE auditors FROM ann; INSERT INTO notes VALUES (2, 'private')",
                "DELETE FROM notes WHERE id = 2; GRANT auditors TO ann",
            ] {
                let pause_max = [0.01, 0.06, 0.06, 0.2][round % 4];
                sql(&source, &format!("SELECT pg_sleep(random() * {pause_max}); {change}")).await;
            }
        }
        has_ended.set(true);
    };
    tokio::join!(join_all([(); 6].map(read)), change);
}

#[tokio::test]
async fn a_role_that_was_set_lends_its_old_name_to_no_query_and_oversees_no_session_of_the_pool() {
    let trio =
        with_notes("CREATE ROLE pool LOGIN NOINHERIT; CREATE ROLE acme ROLE pool; GRANT pg_monitor TO pool", &[]).await;
    let (session, other) = (trio.replica_as("pool").await, trio.replica_as("pool").await);
    let pid = sql(&other, "SELECT pg_backend_pid()").await.remove(0);
    let seen = format!("SELECT query FROM pg_stat_activity WHERE pid = {pid}");
    let texts = sql(&session, &format!("{seen}; SET ROLE acme; {seen}")).await;
    let ended = answer(&session, &format!("SELECT pg_terminate_backend({pid})")).await;

    trio.run("ALTER ROLE acme RENAME TO former; CREATE ROLE acme").await;
    trio.catch_up(&trio.replica).await;
    let name = answer(&session, "SELECT current_user").await;
    assert_eq!((&*texts[0], &*texts[1], name.ok()), ("SELECT pg_backend_pid()", "<insufficient privilege>", None));
    assert_mentions(&ended.unwrap_err(), &["42501"]);
    assert_eq!(sql(&session, &format!("SET ROLE pg_monitor; {seen}")).await, ["SELECT pg_backend_pid()"]);
    assert_eq!(sql(&session, "SET ROLE former; SELECT current_user").await, ["former"]);
}

#[tokio::test]
async fn sequences_and_the_views_of_sessions_have_the_rules_of_other_relations() {
    let schema = "
        CREATE SCHEMA closed; CREATE SEQUENCE closed.invoices; CREATE SEQUENCE orders; CREATE SEQUENCE tickets;
        SELECT setval('closed.invoices', 1), setval('orders', 2), setval('tickets', 3);
        CREATE VIEW last_order AS SELECT last_value FROM orders; GRANT SELECT ON closed.invoices, last_order TO ann;
        GRANT SELECT (last_value) ON TABLE tickets TO ann; REVOKE SELECT ON pg_stat_activity FROM PUBLIC";
    let queries = "
        SELECT last_value FROM closed.invoices
        SELECT last_value FROM orders
        TABLE last_order
        SELECT last_value FROM tickets
        SELECT is_called FROM tickets
        SELECT has_table_privilege(oid, 'SELECT'), has_any_column_privilege(oid, 'SELECT') FROM pg_class WHERE relkind = 'S' ORDER BY oid
        SELECT count(*) FROM pg_stat_activity
        SET app.key = 'secret'; SELECT setting FROM pg_settings WHERE name = 'app.key'";
    let trio = with_notes(schema, &[]).await;
    let sessions = trio.sessions_of("ann").await;
    sessions.assert_same(queries).await;
    for change in
        ["REVOKE SELECT (last_value) ON TABLE tickets FROM ann", "GRANT SELECT (is_called) ON TABLE tickets TO ann"]
    {
        trio.run(change).await;
        trio.catch_up(&trio.replica).await;
        sessions.assert_same("SELECT last_value FROM tickets \n SELECT is_called FROM tickets").await;
    }
}

#[tokio::test]
async fn what_is_excluded_does_not_pass_for_absent_in_a_view() {
    let schema = "
        CREATE TABLE people (id int PRIMARY KEY, sealed_by text); INSERT INTO people VALUES (1, 'a court');
        CREATE VIEW directory AS SELECT id FROM people WHERE to_jsonb(people) ->> 'sealed_by' IS NULL;
        CREATE VIEW documents AS SELECT to_jsonb(notes) FROM notes;
        CREATE VIEW for_outsiders AS SELECT * FROM notes WHERE NOT has_table_privilege('marker', 'SELECT');
        GRANT SELECT ON people, directory, documents, for_outsiders TO ann";
    let trio = with_notes(schema, &["--exclude-columns=people.sealed_by", "--exclude=marker"]).await;
    let sessions = trio.sessions_of("ann").await;
    assert_mentions(&answer(&sessions.replica, "TABLE directory").await.unwrap_err(), &["0A000"]);
    sessions.assert_same("SELECT id, documents.* FROM people, documents \n TABLE for_outsiders").await;
}

#[tokio::test]
async fn an_excluded_column_is_not_taken_for_a_function() {
    let schema = "CREATE FUNCTION body(notes) RETURNS text LANGUAGE sql STABLE AS $$SELECT 'other'$$";
    let trio = Trio::start_with(&format!("{NOTES} {schema}"), &["--exclude-columns=notes.body"]).await;
    trio.assert_returns("marker").await;
    let refusal = answer(&trio.replica.connect().await, "SELECT notes.body FROM notes").await.unwrap_err();
    assert_mentions(&refusal, &["0A000", "excluded"]);
}

#[tokio::test]
async fn an_open_snapshot_loses_a_revoked_catalog() {
    let trio = with_notes("", &[]).await;
    for catalog in ["pg_stat_activity", "pg_proc"] {
        let (sessions, later) = (trio.sessions_of("ann").await, trio.replica_as("ann").await);
        let query = format!("SELECT count(*) > 0 FROM {catalog}");
        sessions.assert_same(&format!("{query} \n BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE marker")).await;
        trio.run(&format!("REVOKE SELECT ON {catalog} FROM PUBLIC")).await;
        wait_for("a denial", async || answer(&later, &query).await.err().filter(|it| !it.starts_with("55006"))).await;
        sessions.assert_same(&format!("SELECT has_table_privilege('{catalog}', 'SELECT') \n {query}")).await;
    }
}
