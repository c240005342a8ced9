//! Replicas apply the source's policies, and each change of a right counts from its own commit.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::TryStreamExt;
use tokio_postgres::Client;

use super::locales::answer;
use super::promises::{PGOUTPUT, WAL, follow, wait_for_log};
use super::roles::log_in;
use super::{Trio, decoder_as, source_with};
use crate::harness::{Node, Postgres, assert_mentions, sql, wait_for};

const READS: &str = r#"
    SELECT * FROM notes WHERE id < 9 ORDER BY id
    SELECT body FROM notes WHERE id = 3
    SELECT count(*), max(id), min(id) FROM notes
    SELECT max(id) FROM notes
    SELECT id FROM notes WHERE folder = 1 ORDER BY id DESC LIMIT 1
    SELECT author, count(*) FROM notes AS n (id, author) WHERE id < 9 GROUP BY 1 ORDER BY 1
    SELECT id, body FROM notes WHERE id < 9 GROUP BY id ORDER BY id
    SELECT f.id, n.id FROM folders f LEFT JOIN notes n ON n.folder = f.id WHERE f.id = 1 ORDER BY 2
    SELECT f.id, n.id FROM notes n FULL JOIN folders f ON n.folder = f.id ORDER BY 1, 2 LIMIT 9
    SELECT id FROM folders WHERE id = 0 AND NOT EXISTS (SELECT FROM notes WHERE folder = folders.id)
    SELECT (SELECT body FROM notes WHERE id = 2), 3 IN (SELECT id FROM notes)
    WITH members (team) AS (VALUES (3)) SELECT * FROM teams WHERE id IN (1, 2, 3) ORDER BY id
    SELECT motto FROM teams AS members, (VALUES (1)) AS teams (id) ORDER BY 1
    SELECT row_security_active('notes'), row_security_active('bills'), row_security_active('folders')
    TABLE closed
    TABLE circular
    SELECT * FROM events ORDER BY id
    SELECT * FROM events WHERE id = 12
    SELECT * FROM early ORDER BY id
    SELECT * FROM late ORDER BY id
    TABLE files
    TABLE letters
    SELECT id FROM cards WHERE id IN (1, 2) ORDER BY id
    SELECT holder FROM cards WHERE id = 1
    SELECT * FROM invoked WHERE id < 9 ORDER BY id
    SELECT * FROM over_invoked WHERE id < 9 ORDER BY id
    SELECT * FROM staffs ORDER BY 1, 2
    SELECT count(*), current_setting('request.jwt.claims', true) FROM bills
    BEGIN; SELECT set_config('request.jwt.claims', '{"tenant": 7}', true); SELECT sum(total) FROM bills; COMMIT
    SELECT count(*), current_setting('request.jwt.claims', true) FROM bills
    BEGIN; SET LOCAL request.jwt.claims = '{"tenant": 8}'; SELECT id FROM bills WHERE id = 24; ROLLBACK
    SET request.jwt.claims = '{"tenant": 9}'; SELECT sum(id) FROM keepers; RESET request.jwt.claims
    SET row_security = off
    SELECT body FROM notes WHERE id = 3
    SELECT count(*) FROM staffs
    SELECT count(*) FROM folders
    RESET row_security"#;

/// Each would fail if any part of it saw a hidden row.
const PRYING: &str = "
    SELECT id FROM notes WHERE body::int > 0 ORDER BY id
    SELECT id FROM notes WHERE id = 3 AND body::int > 0
    SELECT id FROM notes WHERE folder = 1 AND 1 / (id - 3) < 9 ORDER BY id
    SELECT id FROM notes WHERE amount * amount > 0 ORDER BY id
    SELECT id FROM notes WHERE folder = 1 ORDER BY body::int LIMIT 1
    SELECT sum(body::int) FROM notes
    SELECT id FROM teams WHERE motto::int > 0
    SELECT id FROM teams WHERE id = 3 AND motto::int > 0
    SELECT t.id FROM folders f JOIN teams t ON t.motto::int = f.id
    SELECT id FROM teams WHERE EXISTS (SELECT FROM folders WHERE folders.id = motto::int)
    SELECT id FROM folders WHERE id IN (SELECT motto::int FROM teams)
    SELECT n FROM teams, LATERAL (SELECT motto::int AS n) AS l WHERE n > 0
    SELECT id FROM invoked WHERE body::int > 0 ORDER BY id
    SELECT id FROM staffs WHERE body::int > 0 ORDER BY id";

async fn guarded_company() -> Trio {
    let postgres = Postgres::start_at_least(15, &["wal_level=logical"]).await;
    sql(&postgres.connect().await, include_str!("row_security.sql")).await;
    let mut decoder = decoder_as("reader", &postgres.address, &[]);
    decoder.restart().await;
    Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres }
}

#[tokio::test]
async fn each_role_sees_the_rows_that_it_sees_on_the_source_in_both_executors() {
    let trio = guarded_company().await;
    for role in ["freshet", "ann", "keeper", "bob", "auditor", "aloof", "scanner"] {
        let sessions = trio.sessions_of(role).await;
        for by_row in ["on", "off"] {
            println!("as {role}, with enable_nestloop {by_row}");
            sessions.assert_same(&format!("SET enable_nestloop = {by_row}\n{READS}")).await;
        }
        let copied = async |client: &Client| {
            let rows = client.copy_out("COPY members TO STDOUT").await.unwrap();
            rows.try_collect::<Vec<_>>().await.unwrap().concat()
        };
        assert_eq!(copied(&sessions.replica).await, copied(&sessions.source).await);
    }
    let refusal = answer(&trio.replica_as("bob").await, "TABLE exotic").await.unwrap_err();
    assert_mentions(&refusal, &["0A000", "the policy of table exotic"]);
    assert_eq!(sql(&trio.replica_as("ann").await, "TABLE exotic").await, ["1"]);

    let stranger = trio.replica_as("stranger").await;
    for relation in ["notes", "early", "files", "keepers"] {
        let refusal = answer(&stranger, &format!("SELECT FROM {relation} WHERE id = 1")).await.unwrap_err();
        assert_mentions(&refusal, &["42501", "row security"]);
    }
    assert_eq!(sql(&stranger, "SELECT count(*) FROM folders").await, ["2"]);
}

#[tokio::test]
async fn indexes_serve_a_guarded_table_and_no_error_or_plan_tells_of_a_hidden_row() {
    let trio = guarded_company().await;
    let ann = trio.sessions_of("ann").await;
    for by_row in ["off", "on"] {
        ann.assert_same(&format!("SET enable_nestloop = {by_row}\n{PRYING}")).await;
    }
    let plan = async |query| sql(&ann.replica, &format!("EXPLAIN {query}")).await.join("\n");
    for (query, index) in [
        ("SELECT id FROM notes WHERE folder = 1 ORDER BY id LIMIT 5", "notes_by_folder"),
        ("SELECT id FROM notes WHERE folder = 1 AND body::int > 0", "notes_by_folder"),
        ("SELECT total FROM bills", "bills_by_tenant"),
    ] {
        let plan = wait_for(query, async || Some(plan(query).await).filter(|plan| plan.contains(index))).await;
        assert!(!plan.contains("Sort"), "{plan}");
    }
    sql(&ann.replica, "SET enable_nestloop = off").await;
    let hidden = "SELECT body FROM notes WHERE id = 2999";
    assert_eq!(plan(hidden).await, "Report under row security");
    for by_row in ["off", "on"] {
        let analysis = format!("SET enable_nestloop = {by_row}; EXPLAIN ANALYZE {hidden}");
        assert_mentions(&answer(&ann.replica, &analysis).await.unwrap_err(), &["42501"]);
    }

    // This policy fails for one row, which a report meets unless the condition on the key narrows its scan.
    trio.run("ALTER POLICY of_tenant ON bills USING (1 / (id - 2000) < 9)").await;
    trio.catch_up(&trio.replica).await;
    assert_mentions(&answer(&ann.replica, "SELECT count(*) FROM bills").await.unwrap_err(), &["22012"]);
    assert_eq!(sql(&ann.replica, "SET enable_nestloop = off; SELECT count(*) FROM bills WHERE id < 9").await, ["8"]);
}

#[tokio::test]
async fn set_role_lasts_and_is_allowed_as_on_the_source() {
    const WHO: &str =
        "SELECT current_user, session_user, current_setting('role'), current_setting('is_superuser'), current_schema";
    let trio = guarded_company().await;
    let steps = [
        "SET ROLE staff",
        "SET ROLE keeper",
        "SET ROLE nobody",
        "RESET ALL",
        "RESET ROLE",
        "BEGIN; SET LOCAL ROLE staff",
        "SAVEPOINT s; SET ROLE = 'anon'",
        "ROLLBACK TO s",
        "COMMIT",
        "BEGIN; SELECT set_config('role', 'staff', true), set_config('request.jwt.claims', '{\"tenant\": 1}', true)",
        "COMMIT",
        "SET SESSION ROLE TO anon",
        "SET ROLE NONE",
        "SET ROLE staff; SET SESSION AUTHORIZATION DEFAULT",
        "SET ROLE staff",
        "DISCARD ALL",
    ];
    let reads = "SELECT id FROM notes WHERE id = 4\nSELECT count(*) FROM bills\nTABLE holders
                 SELECT has_table_privilege('holders', 'SELECT'), pg_has_role('staff', 'USAGE')";
    for login in ["gateway", "freshet", "bob"] {
        let sessions = trio.sessions_of(login).await;
        for step in steps {
            println!("as {login}, after {step}");
            sessions.assert_same(&format!("{step}\n{WHO}\n{reads}")).await;
        }
    }
    assert_mentions(&answer(&trio.replica_as("stranger").await, "SET ROLE staff").await.unwrap_err(), &["42501"]);

    let cursor = "BEGIN; SET ROLE staff; DECLARE c CURSOR FOR SELECT * FROM notes; RESET ROLE; FETCH ALL c";
    trio.sessions_of("freshet").await.assert_same(cursor).await;

    trio.run("ALTER ROLE gateway SET role = staff").await;
    let gateway = wait_for("the role's setting", async || {
        let client = trio.replica_as("gateway").await;
        (sql(&client, "SELECT current_user").await == ["staff"]).then_some(client)
    })
    .await;
    trio.run("REVOKE staff FROM gateway").await;
    trio.catch_up(&trio.replica).await;
    assert_mentions(&answer(&gateway, "TABLE holders").await.unwrap_err(), &["42501", "to set role"]);
    assert_eq!(sql(&gateway, "SET ROLE NONE; SELECT current_user").await, ["gateway"]);
}

/// Each takes row 1 of `vault.notes` from ann, and the second gives it back. Those of roles are run in another database.
const LOSSES: [(&str, &str); 8] = [
    ("REVOKE SELECT (body) ON vault.notes FROM staff", "GRANT SELECT (body) ON vault.notes TO staff"),
    ("REVOKE USAGE ON SCHEMA vault FROM PUBLIC", "GRANT USAGE ON SCHEMA vault TO PUBLIC"),
    ("REVOKE staff FROM ann", "GRANT staff TO ann"),
    ("ALTER TABLE vault.notes ENABLE ROW LEVEL SECURITY", "ALTER ROLE ann BYPASSRLS"),
    ("ALTER ROLE ann NOBYPASSRLS", "CREATE POLICY open ON vault.notes USING (true)"),
    ("ALTER POLICY open ON vault.notes USING (id > 1)", "ALTER POLICY open ON vault.notes USING (id > 0)"),
    ("ALTER POLICY open ON vault.notes TO freshet", "ALTER POLICY open ON vault.notes TO staff"),
    ("CREATE POLICY shut ON vault.notes AS RESTRICTIVE USING (false)", "DROP POLICY shut ON vault.notes"),
];

/// The secret is there only while ann may not read it, and she reads all the time.
async fn assert_rights_change_in_commit_order(postgres: Postgres, read: [&str; 2], awaited_log: &str) {
    let schema = "CREATE ROLE staff; CREATE ROLE ann LOGIN IN ROLE staff; CREATE SCHEMA vault;
                  CREATE TABLE vault.notes (id int PRIMARY KEY, body text); INSERT INTO vault.notes VALUES (1, 'open');
                  GRANT USAGE ON SCHEMA vault TO PUBLIC; GRANT SELECT (id, body) ON vault.notes TO staff";
    sql(&postgres.connect().await, schema).await;
    let trio = follow(postgres, &read).await;
    wait_for_log(&trio.decoder, awaited_log).await;
    let (here, elsewhere) =
        (trio.postgres.connect().await, log_in(&trio.postgres.address, "freshet", "template1").await.unwrap());
    let run =
        async |statement: &str| sql(if statement.contains("vault") { &here } else { &elsewhere }, statement).await;
    let (ann, eager, is_done) = (trio.replica_as("ann").await, trio.replica_as("ann").await, AtomicBool::new(false));
    let query = "SELECT body FROM vault.notes WHERE id = 1";
    let changes = async {
        for (loss, restoration) in LOSSES {
            run(loss).await;
            run("UPDATE vault.notes SET body = 'hunter'").await;
            assert_eq!(trio.read(query).await, ["hunter"]);
            let seen = answer(&ann, query).await;
            assert!(seen.as_ref().map_or_else(|error| error.starts_with("42501"), Vec::is_empty), "{loss}: {seen:?}");
            run("UPDATE vault.notes SET body = 'open'").await;
            run(restoration).await;
            trio.catch_up(&trio.replica).await;
            assert_eq!(sql(&ann, query).await, ["open"], "after {restoration}");
        }
        is_done.store(true, Relaxed);
    };
    let reads = async {
        let kept = eager.prepare(query).await.unwrap();
        while !is_done.load(Relaxed) {
            for row in eager.query(&kept, &[]).await.unwrap_or_default() {
                assert_eq!(row.get::<_, &str>(0), "open");
            }
        }
    };
    tokio::join!(changes, reads);
}

#[tokio::test]
async fn rights_change_in_commit_order_with_pgoutput() {
    assert_rights_change_in_commit_order(source_with("").await, PGOUTPUT, "").await;
}

#[tokio::test]
async fn rights_change_in_commit_order_with_the_catalog_from_the_wal() {
    assert_rights_change_in_commit_order(source_with("").await, WAL, "the catalog is taken from the WAL").await;
}

#[tokio::test]
async fn rights_change_in_commit_order_with_the_wal_and_a_polled_catalog() {
    let postgres = Postgres::start_with(&["wal_level=logical", "full_page_writes=off"]).await;
    assert_rights_change_in_commit_order(postgres, WAL, "").await;
}

#[tokio::test]
async fn a_policy_follows_renames_and_an_open_snapshot_does_not_outlast_it() {
    let mut trio = guarded_company().await;
    let ann = trio.sessions_of("ann").await;
    sql(&ann.replica, "TABLE teams").await;
    sql(&ann.replica, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE teams").await;
    trio.run("ALTER POLICY oneself ON members USING (name = 'bob')").await;
    trio.catch_up(&trio.replica).await;
    assert_mentions(&answer(&ann.replica, "TABLE teams").await.unwrap_err(), &["40001"]);
    sql(&ann.replica, "ROLLBACK").await;

    for is_unseen in [false, true] {
        if is_unseen {
            trio.decoder.kill();
        }
        trio.run(
            "ALTER TABLE notes RENAME author TO spare; ALTER TABLE notes RENAME body TO author; ALTER TABLE notes RENAME spare TO body;
             ALTER TABLE members RENAME TO spare; ALTER TABLE holders RENAME TO members; ALTER TABLE spare RENAME TO holders",
        )
        .await;
        if is_unseen {
            trio.run("REVOKE staff FROM ann").await;
            trio.decoder.restart().await;
        }
        trio.catch_up(&trio.replica).await;
        ann.assert_same("SELECT * FROM notes ORDER BY id\nTABLE teams\nSELECT id FROM cards").await;
    }
}

/// The functions and policies are in the manner of Supabase's, and the requests in that of PostgREST's.
#[tokio::test]
async fn policies_call_the_sources_functions() {
    let trio = Trio::start(include_str!("row_security_functions.sql")).await;
    let gateway = trio.sessions_of("authenticator").await;
    for (role, user) in [("authenticated", 1), ("anon", 1), ("authenticated", 2), ("service_role", 3)] {
        for by_row in ["on", "off"] {
            let claims = format!(r#"{{"sub": "00000000-0000-0000-0000-{user:012}", "role": "{role}"}}"#);
            let request = format!(
                "BEGIN READ ONLY; SET LOCAL enable_nestloop = {by_row}
                 SELECT set_config('search_path', 'public', true), set_config('role', '{role}', true), set_config('request.jwt.claims', '{claims}', true)
                 WITH source AS (SELECT id FROM todos ORDER BY id LIMIT 3) SELECT count(t), coalesce(json_agg(t.id), '[]') FROM (SELECT * FROM source) t
                 SELECT count(*) FROM accounts
                 SELECT name FROM accounts WHERE id IN (1, 2) ORDER BY id
                 SELECT todo_count(), all_todo_count(), who()
                 SELECT id FROM my_todos() ORDER BY 1 LIMIT 3
                 SELECT count(*) FROM todos WHERE current_user = 'service_role' OR pry(user_id)
                 SELECT count(*) FROM vault
                 ROLLBACK"
            );
            gateway.assert_same(&request).await;
        }
    }
    let plan = async || sql(&gateway.replica, "SET ROLE authenticated; EXPLAIN SELECT * FROM todos").await.join("\n");
    wait_for("a plan by the index", async || plan().await.contains("todos_by_user").then_some(())).await;
}

#[tokio::test]
async fn a_setting_of_the_servers_own_is_not_taken_for_unset() {
    let postgres = Postgres::start_with(&["wal_level=logical", "app.lockdown=on", "app.region=north"]).await;
    let schema =
        "CREATE ROLE ann LOGIN IN ROLE pg_read_all_data; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
                  CREATE ROLE reader LOGIN REPLICATION; ALTER TABLE t OWNER TO reader, ENABLE ROW LEVEL SECURITY;
                  GRANT CREATE ON DATABASE postgres TO reader;
                  CREATE POLICY p ON t USING (current_setting('app.lockdown', true) IS NULL)";
    sql(&postgres.connect().await, schema).await;
    for (user, query) in [("reader", "TABLE t"), ("freshet", "SELECT current_setting('app.region', true)")] {
        let mut decoder = decoder_as(user, &postgres.address, &["--slot", user]);
        decoder.restart().await;
        let replica = Node::replica(&[&decoder], &[]).await;
        let ann = log_in(&replica.sql_address, "ann", "postgres").await.unwrap();
        assert_mentions(&answer(&ann, query).await.unwrap_err(), &["0A000", "the source's configuration"]);
        // Only a decoder that reads the server's files knows that they do not set it.
        let other = answer(&ann, "SELECT current_setting('app.other', true)").await;
        match user {
            "reader" => assert_mentions(&other.unwrap_err(), &["0A000", "the source's configuration"]),
            _ => assert_eq!(other.unwrap(), ["NULL"]),
        }
    }
}

#[tokio::test]
async fn a_virtual_column_is_computed_for_no_hidden_row() {
    let postgres = Postgres::start_at_least(18, &["wal_level=logical"]).await;
    let schema = "CREATE ROLE ann LOGIN IN ROLE pg_read_all_data; CREATE TABLE shown (id int PRIMARY KEY); INSERT INTO shown VALUES (1);
                  CREATE TABLE t (id int PRIMARY KEY, body text, number int GENERATED ALWAYS AS (body::int) VIRTUAL);
                  INSERT INTO t VALUES (1, '1'), (2, 'hunter'); ALTER TABLE t ENABLE ROW LEVEL SECURITY;
                  CREATE POLICY p ON t USING (id + 0 IN (SELECT id FROM shown))";
    sql(&postgres.connect().await, schema).await;
    let trio = follow(postgres, &[]).await;
    let reads = "TABLE t\nSELECT id FROM t WHERE number > 0\nSELECT id FROM t WHERE id = 2 AND number > 0";
    trio.sessions_of("ann").await.assert_same(&format!("{reads}\nSET enable_nestloop = off\n{reads}")).await;
}

#[tokio::test]
async fn a_policy_is_refused_that_could_rest_on_an_excluded_column() {
    let schema = "
        CREATE ROLE ann IN ROLE pg_read_all_data; CREATE TABLE users (id int PRIMARY KEY, password text);
        INSERT INTO users VALUES (1, 'hunter'); ALTER TABLE users ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON users USING (true);
        CREATE VIEW open AS SELECT id FROM users u WHERE to_jsonb(u) ->> 'password' IS NULL;
        CREATE FUNCTION is_open(u users) RETURNS bool LANGUAGE sql AS $$SELECT to_jsonb(u) ->> 'password' IS NULL$$;
        CREATE FUNCTION has_none(int) RETURNS bool LANGUAGE sql SECURITY DEFINER
            AS $$SELECT to_jsonb(u) ->> 'password' IS NULL FROM users u WHERE id = $1$$";
    let (trio, query) = (
        Trio::start_with(schema, &["--exclude-columns", "password"]).await,
        "SET ROLE ann; SELECT id FROM users WHERE id = 1",
    );
    assert_eq!(trio.read(query).await, ["1"]);
    for condition in [
        "password IS NULL",
        "to_jsonb(users) ->> 'password' IS NULL",
        "id IN (SELECT id FROM open)",
        "is_open(users)",
        "has_none(id)",
    ] {
        trio.run(&format!("ALTER POLICY p ON users USING ({condition})")).await;
        assert_mentions(&answer(&trio.catch_up(&trio.replica).await, query).await.expect_err(condition), &["0A000"]);
    }
}
