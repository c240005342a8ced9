//! A plan, and what a replica has decoded of the catalog, outlast DDL on other names. No change that bears on them may be missed.

use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Error, Statement};

use super::Trio;
use super::right_or_refused::try_sql;
use crate::harness::{connect, sql, wait_for};

const SCHEMA: &str = "
    CREATE ROLE clerk LOGIN; CREATE ROLE auditors; CREATE SCHEMA front; CREATE SCHEMA far;
    GRANT USAGE ON SCHEMA front TO PUBLIC; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO clerk;
    CREATE TYPE mood AS ENUM ('calm', 'wild');
    CREATE TABLE notes (id int PRIMARY KEY, words varchar, owner text, mood mood);
    INSERT INTO notes VALUES (1, 'One', 'clerk', 'calm'), (2, 'Two', 'other', 'wild');
    CREATE VIEW shown AS SELECT id, words FROM notes;
    CREATE FUNCTION mark(int) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT 'first ' || $1 $$;
    CREATE FUNCTION noted(wanted int) RETURNS text LANGUAGE plpgsql STABLE AS
        $$ BEGIN RETURN (SELECT mark(id) || words FROM notes WHERE id = wanted); END $$;
    CREATE TABLE days (id int PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE TABLE early PARTITION OF days FOR VALUES FROM (0) TO (10); INSERT INTO days VALUES (1);
";

/// Each gives one column of text, and is run by row.
const QUERIES: [&str; 10] = [
    "SELECT words::text FROM notes WHERE id IN (1, 2) ORDER BY id",
    "SELECT words::text FROM shown WHERE id IN (1, 2) ORDER BY id",
    "SELECT mark(id) FROM notes WHERE id = 1",
    "SELECT noted(id) FROM public.notes WHERE id = 2",
    "SELECT lower(words) FROM notes WHERE id = 1",
    "SELECT words || id FROM notes WHERE id = 1",
    "SELECT (id = 1)::text::text FROM notes WHERE id = 1",
    "SELECT mood::text FROM notes WHERE id = 1",
    "SELECT (mood = 'calm'::mood)::text FROM notes WHERE id = 1",
    "SELECT id::text FROM days WHERE id < 100 ORDER BY id",
];

/// Rows, or a SQLSTATE.
type Answer = Result<Vec<String>, String>;

/// Asks again while the replica says that something is still on its way.
async fn settled(ask: impl AsyncFn() -> Result<Vec<String>, Error>) -> Answer {
    wait_for("an answer", async || match ask().await {
        Ok(rows) => Some(Ok(rows)),
        Err(error) => {
            let state = error.code().expect("the connection lasts");
            (*state != SqlState::OBJECT_IN_USE).then(|| Err(state.code().to_owned()))
        }
    })
    .await
}

async fn clerk_at(url: &str) -> Client {
    let client = connect(&url.replacen("freshet@", "clerk@", 1)).await.unwrap();
    sql(&client, "SET search_path = front, public").await;
    client
}

/// Makes the changes in turn, each among DDL on other names. After each, the statements that a session has kept
/// must answer as new ones do, and those as the source does. A change that begins with `?` may have them refused.
async fn follow(changes: &[&str]) {
    let trio = Trio::start(SCHEMA).await;
    trio.catch_up(&trio.replica).await;
    let replica = clerk_at(&trio.replica.url()).await;
    let mut prepared = Vec::<Statement>::new();
    for query in QUERIES {
        prepared.push(wait_for(query, async || replica.prepare(query).await.ok()).await);
    }
    let mut earlier = Vec::new();
    for (step, change) in ["SELECT"].iter().chain(changes).enumerate() {
        let (may_refuse, change) = (change.starts_with('?'), change.trim_start_matches('?'));
        trio.run(&format!("CREATE VIEW far.before_{step} AS SELECT 1")).await;
        trio.run(change).await;
        trio.run(&format!("CREATE FUNCTION far.after_{step}() RETURNS int LANGUAGE sql AS 'SELECT 1'")).await;
        trio.catch_up(&trio.replica).await;
        // An older session of the source's would keep its functions' plans when a new name hides theirs.
        let (source, mut answers) = (clerk_at(&trio.postgres.url()).await, Vec::new());
        for (query, statement) in QUERIES.iter().zip(&prepared) {
            let texts = async || {
                Ok(replica
                    .query(statement, &[])
                    .await?
                    .iter()
                    .map(|row| row.get::<_, Option<String>>(0).unwrap_or_default())
                    .collect())
            };
            let kept = [settled(texts).await, settled(async || try_sql(&replica, query).await).await];
            let reworded = query.replacen(" FROM ", &format!(" AS step_{step} FROM "), 1);
            let anew = settled(async || try_sql(&replica, &reworded).await).await;
            let theirs = settled(async || try_sql(&source, query).await).await;
            assert_eq!(kept, [anew.clone(), anew.clone()], "{query}, after {change}");
            assert!(anew == theirs || may_refuse && anew.is_err(), "{query}, after {change}: {anew:?}, not {theirs:?}");
            answers.push(theirs);
        }
        assert_ne!(answers, earlier, "no query tells that {change} has been run");
        earlier = answers;
    }
}

#[tokio::test]
async fn kept_plans_follow_what_hides_their_tables_views_and_partitions() {
    follow(&[
        "CREATE VIEW front.notes AS SELECT id, 'viewed'::varchar AS words, mood FROM public.notes",
        "DROP VIEW front.notes",
        "CREATE TABLE front.notes (LIKE notes INCLUDING ALL); INSERT INTO front.notes VALUES (1, 'Near', '', 'wild')",
        "ALTER TABLE front.notes SET SCHEMA far",
        "?CREATE SEQUENCE front.notes",
        "DROP SEQUENCE front.notes",
        "CREATE OR REPLACE VIEW shown AS SELECT id, words FROM notes WHERE id > 1",
        "CREATE TABLE late PARTITION OF days FOR VALUES FROM (10) TO (20); INSERT INTO days VALUES (11)",
        "ALTER TABLE days DETACH PARTITION early",
    ])
    .await;
}

#[tokio::test]
async fn kept_plans_follow_functions_operators_casts_and_types() {
    follow(&[
        "CREATE OR REPLACE FUNCTION mark(int) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT 'second ' || $1 $$",
        "CREATE FUNCTION front.mark(int) RETURNS text LANGUAGE sql AS $$ SELECT 'near' $$",
        "?CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE sql AS $$ SELECT 'lowered' $$",
        "DROP FUNCTION lower(varchar)",
        "?CREATE FUNCTION joined(varchar, int) RETURNS text LANGUAGE sql AS $$ SELECT 'joined' $$;
         CREATE OPERATOR || (LEFTARG = varchar, RIGHTARG = int, FUNCTION = joined)",
        "DROP FUNCTION joined CASCADE",
        "?CREATE FUNCTION spelled(mood) RETURNS text LANGUAGE sql AS $$ SELECT 'spelled' $$;
         CREATE CAST (mood AS text) WITH FUNCTION spelled",
        "DROP FUNCTION spelled CASCADE",
        "?CREATE TYPE front.mood AS ENUM ('calm')",
        "DROP TYPE front.mood",
    ])
    .await;
}

#[tokio::test]
async fn kept_plans_follow_grants_memberships_and_policies() {
    follow(&[
        "REVOKE SELECT ON notes FROM clerk",
        "GRANT SELECT ON notes TO auditors; GRANT auditors TO clerk",
        "ALTER TABLE notes ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY own ON notes USING (owner = current_user)",
        "ALTER POLICY own ON notes USING (owner <> current_user)",
        "ALTER VIEW shown SET (security_invoker)",
        "DROP POLICY own ON notes; ALTER TABLE notes DISABLE ROW LEVEL SECURITY",
        "REVOKE EXECUTE ON FUNCTION mark FROM PUBLIC",
        "REVOKE auditors FROM clerk",
        "REVOKE USAGE ON SCHEMA public FROM PUBLIC",
    ])
    .await;
}

/// A plan that reads a small table whole is not made once the table has grown, so EXPLAIN tells an old plan from a new one.
#[tokio::test]
async fn a_plan_outlasts_ddl_on_other_names() {
    let trio = Trio::start(SCHEMA).await;
    let replica = trio.catch_up(&trio.replica).await;
    let explain = async |alias: &str| {
        let query = format!("EXPLAIN SELECT count(*) AS {alias} FROM notes WHERE owner = 'clerk'");
        replica.prepare(&query).await.unwrap()
    };
    let reads_whole = async |statement: &Statement| {
        replica.query(statement, &[]).await.unwrap().iter().any(|line| line.get::<_, &str>(0).contains("Key Scan"))
    };
    wait_for("the table", async || try_sql(&replica, "SELECT FROM notes").await.ok()).await;
    let kept = explain("kept").await;
    assert!(reads_whole(&kept).await);
    trio.run("INSERT INTO notes SELECT id, md5(id::text), 'other' FROM generate_series(3, 30000) id").await;
    wait_for("a new plan to be a report", async || {
        (!reads_whole(&explain(&format!("anew_{}", rand::random::<u32>())).await).await).then_some(())
    })
    .await;
    trio.run(
        "CREATE TABLE far.rota (id int PRIMARY KEY); CREATE VIEW front.rota AS SELECT 1; CREATE TYPE far.colour AS ENUM ();
         CREATE FUNCTION far.other() RETURNS int LANGUAGE sql AS 'SELECT 1'",
    )
    .await;
    trio.catch_up(&trio.replica).await;
    assert!(reads_whole(&kept).await);
}
