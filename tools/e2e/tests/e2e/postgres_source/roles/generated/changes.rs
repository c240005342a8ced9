//! After each change of rights, each way to read gives what it gives on the source, in transactions that began before it too.

use futures::TryStreamExt;
use futures::future::join_all;
use tokio_postgres::Client;

use super::{Dice, lines};
use crate::harness::sql;
use crate::postgres_source::Trio;
use crate::postgres_source::locales::{Sessions, answer};

const SCHEMA: &str = "
    CREATE ROLE ann LOGIN; CREATE ROLE staff ROLE ann; CREATE ROLE keeper;
    CREATE SCHEMA app; GRANT USAGE ON SCHEMA app TO staff, keeper;
    CREATE TABLE pulse (id int PRIMARY KEY); GRANT SELECT ON pulse TO PUBLIC;
    CREATE TABLE app.docs (id int PRIMARY KEY, body text) PARTITION BY RANGE (id);
    CREATE TABLE app.part PARTITION OF app.docs DEFAULT; INSERT INTO app.docs VALUES (1, 'open'), (2, 'private');
    CREATE FUNCTION is_shown(int) RETURNS bool STABLE RETURN $1 <> 2;
    CREATE POLICY own ON app.docs USING (is_shown(id));
    CREATE VIEW owned AS TABLE app.docs; CREATE VIEW invoked WITH (security_invoker) AS TABLE app.docs;
    CREATE FUNCTION defined() RETURNS SETOF text STABLE SECURITY DEFINER LANGUAGE sql AS 'SELECT body FROM app.docs';
    CREATE FUNCTION fetched(n int) RETURNS text STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT body FROM app.docs WHERE id = n); END';
    ALTER VIEW owned OWNER TO keeper; ALTER FUNCTION defined OWNER TO keeper;
    GRANT SELECT ON app.docs, app.part, owned, invoked TO staff, keeper";

/// Each is followed by what undoes it.
const CHANGES: &str = "
    REVOKE SELECT ON app.docs FROM staff => GRANT SELECT ON app.docs TO staff
    REVOKE SELECT ON app.docs FROM keeper => GRANT SELECT ON app.docs TO keeper
    REVOKE SELECT ON app.part, {owned|invoked} FROM staff => GRANT SELECT ON app.part, owned, invoked TO staff
    REVOKE SELECT ON app.docs FROM staff; GRANT SELECT ({id|body}) ON app.docs TO ann => REVOKE ALL ON app.docs FROM ann; GRANT SELECT ON app.docs TO staff
    REVOKE USAGE ON SCHEMA app FROM staff => GRANT USAGE ON SCHEMA app TO staff
    REVOKE staff FROM ann => GRANT staff TO ann
    GRANT {pg_read_all_data|keeper} TO ann => REVOKE pg_read_all_data, keeper FROM ann
    ALTER ROLE ann NOINHERIT => ALTER ROLE ann INHERIT
    ALTER ROLE {ann|keeper} BYPASSRLS => ALTER ROLE ann NOBYPASSRLS; ALTER ROLE keeper NOBYPASSRLS
    ALTER ROLE ann SUPERUSER => ALTER ROLE ann NOSUPERUSER
    ALTER TABLE app.docs ENABLE ROW LEVEL SECURITY => ALTER TABLE app.docs DISABLE ROW LEVEL SECURITY
    ALTER TABLE app.part ENABLE ROW LEVEL SECURITY => ALTER TABLE app.part DISABLE ROW LEVEL SECURITY
    ALTER TABLE app.docs OWNER TO {ann|keeper}, ENABLE ROW LEVEL SECURITY, {NO |}FORCE ROW LEVEL SECURITY => ALTER TABLE app.docs OWNER TO freshet; GRANT SELECT ON app.docs TO keeper
    ALTER TABLE app.docs ENABLE ROW LEVEL SECURITY; ALTER POLICY own ON app.docs {TO keeper|USING (id = 2)|USING (pg_has_role('staff', 'MEMBER'))} => ALTER POLICY own ON app.docs TO PUBLIC USING (is_shown(id))
    ALTER TABLE app.docs ENABLE ROW LEVEL SECURITY; CREATE POLICY more ON app.docs AS {PERMISSIVE|RESTRICTIVE} USING (id > 1) => DROP POLICY more ON app.docs
    ALTER TABLE app.docs ENABLE ROW LEVEL SECURITY; CREATE OR REPLACE FUNCTION is_shown(int) RETURNS bool STABLE RETURN $1 = 2 => CREATE OR REPLACE FUNCTION is_shown(int) RETURNS bool STABLE RETURN $1 <> 2
    REVOKE ALL ON FUNCTION is_shown, {defined|fetched} FROM PUBLIC => GRANT ALL ON FUNCTION is_shown, defined, fetched TO PUBLIC
    REVOKE ALL ON FUNCTION initcap FROM PUBLIC => GRANT ALL ON FUNCTION initcap TO PUBLIC
    ALTER FUNCTION defined {SECURITY INVOKER|OWNER TO ann} => ALTER FUNCTION defined SECURITY DEFINER; ALTER FUNCTION defined OWNER TO keeper
    ALTER VIEW owned {SET (security_invoker)|OWNER TO ann} => ALTER VIEW owned RESET (security_invoker), OWNER TO keeper
    CREATE OR REPLACE VIEW owned AS SELECT * FROM app.docs WHERE id = 1 => CREATE OR REPLACE VIEW owned AS TABLE app.docs";

const READS: &str = "
    SELECT * FROM app.docs WHERE id = 2
    SELECT id FROM app.docs WHERE id = 1
    SELECT * FROM app.docs ORDER BY body, id
    SELECT count(*) FROM app.docs
    SELECT initcap(body) FROM app.part WHERE id = 2
    SELECT to_json(d) FROM app.docs d WHERE id = 2
    SELECT EXISTS (SELECT FROM app.docs WHERE body = 'private')
    SELECT * FROM owned WHERE id = 2
    SELECT max(body) FROM owned
    SELECT * FROM invoked WHERE id = 2
    SELECT * FROM defined() ORDER BY 1
    SELECT fetched(2)
    EXECUTE by_key (2)
    COPY (SELECT * FROM app.docs ORDER BY id) TO STDOUT
    COPY app.part TO STDOUT
    DECLARE rows CURSOR FOR SELECT * FROM app.docs ORDER BY id; FETCH ALL FROM rows; CLOSE rows";

const LEVELS: [&str; 2] = ["READ COMMITTED", "REPEATABLE READ"];

/// The rows, or the SQLSTATE. The savepoint lets go of the source's locks, which would hold the next change off.
async fn read(client: &Client, statement: &str) -> Result<Vec<String>, String> {
    let outcome = if statement.starts_with("COPY") {
        let copied = async { client.copy_out(statement).await?.try_collect::<Vec<_>>().await }.await;
        let text = copied.map(|parts| vec![String::from_utf8(parts.concat()).unwrap()]);
        text.map_err(|error| error.code().unwrap().code().to_owned())
    } else {
        answer(client, statement).await.map_err(|error| error[..5].to_owned())
    };
    sql(client, "ROLLBACK TO unlocked").await;
    outcome
}

async fn begin(sessions: &Sessions, level: &str) {
    for client in [&sessions.source, &sessions.replica] {
        sql(client, &format!("ROLLBACK; BEGIN ISOLATION LEVEL {level}; TABLE pulse; SAVEPOINT unlocked")).await;
    }
}

/// Returns how many reads the source has denied.
async fn compare(sessions: &Sessions, level: &str, change: &str) -> usize {
    // Within a transaction, the source hears of a change when it next takes a new lock. A kept plan asks for no schema.
    sql(&sessions.source, "TABLE pg_am; ROLLBACK TO unlocked; DISCARD PLANS").await;
    let may_restart = level == LEVELS[1] && ["POLICY", "FUNCTION", "VIEW"].iter().any(|kind| change.contains(kind));
    let mut denials = 0;
    for statement in lines(READS) {
        let (wanted, given) = (read(&sessions.source, statement).await, read(&sessions.replica, statement).await);
        denials += usize::from(wanted.is_err());
        if !(may_restart && given == Err("40001".into())) {
            assert_eq!(given, wanted, "{statement}, in {level}, after {change}");
        }
    }
    denials
}

#[tokio::test]
async fn every_change_of_rights_holds_for_every_way_to_read() {
    let (trio, mut dice) = (Trio::start(SCHEMA).await, Dice::new());
    trio.assert_returns("app.docs").await;
    let all = [(trio.sessions_of("ann").await, LEVELS[0]), (trio.sessions_of("ann").await, LEVELS[1])];
    for (sessions, _) in &all {
        sessions.assert_same("PREPARE by_key (int) AS SELECT body FROM app.docs WHERE id = $1").await;
    }
    // Each change is undone after the next one, so that it meets two others.
    let (dealt, mut story, mut undoing) = (dice.deal(CHANGES, 1), Vec::new(), None);
    for (change, undo) in dealt.iter().map(|pair| pair.split_once(" => ").unwrap()) {
        story.extend([change].into_iter().chain(undoing.replace(undo)));
    }
    let mut denials = 0;
    for (change, id) in story.iter().zip(3..) {
        println!("{change}");
        // A snapshot that lacks the text of a definition could only start again.
        trio.read("SELECT count(*) FROM pg_class").await;
        join_all(all.iter().map(|(sessions, level)| begin(sessions, level))).await;
        trio.run(&format!("{change}; INSERT INTO app.docs VALUES ({id}, 'later')")).await;
        trio.catch_up(&trio.replica).await;
        for (sessions, level) in &all {
            denials += compare(sessions, level, change).await;
        }
    }
    let reads = story.len() * all.len() * lines(READS).len();
    assert!((1..reads * 3 / 4).contains(&denials), "the source has denied {denials} of {reads} reads");
}
