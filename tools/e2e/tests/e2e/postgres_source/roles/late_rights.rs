//! What the stream does not mark, such as a grant on a database, still decides in commit order which rows a role sees.

use std::time::Duration;

use crate::harness::{Shows, expect_failure, sql, wait_for};
use crate::postgres_source::Trio;
use crate::postgres_source::right_or_refused::try_sql;

/// What each table's policy asks, the change that makes it true, and the one that makes it false.
const GUARDS: [(&str, &str, &str); 7] = [
    (
        "has_database_privilege('postgres', 'CREATE')",
        "GRANT CREATE ON DATABASE postgres TO ann",
        "REVOKE CREATE ON DATABASE postgres FROM ann",
    ),
    (
        "has_schema_privilege('acme', 'CREATE')",
        "GRANT CREATE ON SCHEMA acme TO ann",
        "REVOKE CREATE ON SCHEMA acme FROM ann",
    ),
    ("has_sequence_privilege('tickets', 'USAGE')", "GRANT USAGE ON tickets TO ann", "REVOKE USAGE ON tickets FROM ann"),
    (
        "(SELECT rolcreatedb FROM pg_roles WHERE rolname = current_user)",
        "ALTER ROLE ann CREATEDB",
        "ALTER ROLE ann NOCREATEDB",
    ),
    (
        "has_sequence_privilege('seats'::text, 'USAGE')",
        "CREATE SEQUENCE seats_new; GRANT USAGE ON seats TO ann",
        "ALTER SEQUENCE seats RENAME TO seats_old; ALTER SEQUENCE seats_new RENAME TO seats",
    ),
    (
        "has_column_privilege('staging', 'a'::text, 'INSERT')",
        "GRANT INSERT (a) ON staging TO ann",
        "ALTER TABLE staging RENAME a TO old; ALTER TABLE staging RENAME b TO a",
    ),
    ("is_open()", "COMMENT ON SCHEMA acme IS 'open'", "COMMENT ON SCHEMA acme IS 'closed'"),
];

#[tokio::test]
async fn no_policy_shows_a_later_row_by_an_older_catalog() {
    let mut schema = "CREATE ROLE ann LOGIN; CREATE SCHEMA acme; CREATE SEQUENCE tickets; CREATE SEQUENCE seats;
        CREATE UNLOGGED TABLE staging (a int, b int);
        CREATE FUNCTION is_open() RETURNS bool STABLE LANGUAGE plpgsql AS
            $$BEGIN RETURN obj_description('acme'::regnamespace, 'pg_namespace') = 'open'; END$$;"
        .to_owned();
    for (number, (guard, opening, _)) in GUARDS.iter().enumerate() {
        schema += &format!(
            "CREATE TABLE t{number} (id int PRIMARY KEY); INSERT INTO t{number} VALUES (1); GRANT SELECT ON t{number} TO ann;
             ALTER TABLE t{number} ENABLE ROW LEVEL SECURITY; CREATE POLICY guard ON t{number} USING ({guard}); {opening};"
        );
    }
    let trio = Trio::start(&schema).await;
    trio.catch_up(&trio.replica).await;
    let ann = trio.replica_as("ann").await;
    for (number, (guard, _, closing)) in GUARDS.iter().enumerate() {
        let query = format!("SELECT id FROM t{number}");
        assert_eq!(wait_for("the first row", async || try_sql(&ann, &query).await.ok()).await, ["1"], "{guard}");
        trio.run(closing).await;
        trio.run(&format!("INSERT INTO t{number} VALUES (2)")).await;
        trio.catch_up(&trio.replica).await;
        assert_eq!(wait_for("an answer", async || try_sql(&ann, &query).await.ok()).await, [""; 0], "{guard}");
    }
}

/// The mirror follows within a second or so. If it is the first to come each time, the bug does not show.
#[tokio::test]
async fn nor_by_the_older_name_of_an_index() {
    let trio = Trio::start(
        "CREATE ROLE ann LOGIN; CREATE TABLE t (id int PRIMARY KEY); CREATE INDEX is_open ON t (id);
         GRANT SELECT ON t TO ann; ALTER TABLE t ENABLE ROW LEVEL SECURITY; INSERT INTO t VALUES (1);
         CREATE POLICY guard ON t USING (EXISTS (SELECT FROM pg_class WHERE relname = 'is_open'))",
    )
    .await;
    trio.catch_up(&trio.replica).await;
    let ann = trio.replica_as("ann").await;
    let rows = async || wait_for("an answer", async || try_sql(&ann, "SELECT id FROM t").await.ok()).await;
    assert_eq!(rows().await, ["1"]);
    trio.run("ALTER INDEX is_open RENAME TO is_closed").await;
    trio.run("INSERT INTO t VALUES (2)").await;
    trio.catch_up(&trio.replica).await;
    expect_failure("policy-goes-by-an-indexs-older-name", Shows::SometimesSaying("a row leaks"), async {
        assert_eq!(rows().await, [""; 0], "a row leaks");
    })
    .await;
}

#[tokio::test]
async fn the_record_of_statements_is_closed_under_every_name() {
    let trio = Trio::start(
        "CREATE ROLE ann LOGIN; CREATE SCHEMA tools; GRANT USAGE ON SCHEMA tools TO PUBLIC;
         CREATE EXTENSION pg_stat_statements SCHEMA tools",
    )
    .await;
    trio.catch_up(&trio.replica).await;
    let ann = trio.replica_as("ann").await;
    let steps = [
        ("REVOKE SELECT ON tools.pg_stat_statements FROM PUBLIC", Some("42501")),
        ("GRANT SELECT ON tools.pg_stat_statements TO ann", None),
        ("REVOKE EXECUTE ON FUNCTION tools.pg_stat_statements FROM PUBLIC", Some("42501")),
    ];
    for (change, denial) in steps {
        trio.run(change).await;
        let superuser = trio.catch_up(&trio.replica).await;
        for name in
            ["tools.pg_stat_statements", "pg_stat_statements", "pg_catalog.pg_stat_statements", "freshet_statements"]
        {
            let query = format!("SELECT query FROM {name}");
            let error = try_sql(&ann, &query).await.err();
            assert_eq!(error.as_ref().map(|it| it.code().unwrap().code()), denial, "{name} after {change}");
            sql(&superuser, &query).await;
        }
    }
}

#[tokio::test]
async fn a_policy_that_asks_for_a_grant_answers_while_other_tables_change() {
    let trio = Trio::start(
        "CREATE ROLE ann LOGIN; CREATE TABLE staging (id int PRIMARY KEY); CREATE TABLE events (id serial PRIMARY KEY);
         CREATE TABLE posts (id int PRIMARY KEY); INSERT INTO posts VALUES (1); GRANT SELECT, INSERT ON posts TO ann;
         ALTER TABLE posts ENABLE ROW LEVEL SECURITY;
         CREATE POLICY editors ON posts USING (has_table_privilege('posts', 'INSERT'))",
    )
    .await;
    trio.catch_up(&trio.replica).await;
    let ann = trio.replica_as("ann").await;
    let posts = async || wait_for("an answer", async || try_sql(&ann, "SELECT id FROM posts").await.ok()).await;
    let job = async {
        loop {
            trio.run("TRUNCATE staging").await;
            for _ in 0..20 {
                trio.run("INSERT INTO events DEFAULT VALUES").await;
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
    };
    let reader = async {
        for _ in 0..3 {
            trio.catch_up(&trio.replica).await;
            assert_eq!(posts().await, ["1"]);
        }
        trio.run("REVOKE INSERT ON posts FROM ann").await;
        trio.run("INSERT INTO posts VALUES (2)").await;
        trio.catch_up(&trio.replica).await;
        assert_eq!(posts().await, [""; 0]);
    };
    tokio::select! { () = reader => {}, () = job => {} }
}
