//! A marker in hidden data is in no byte that a client gets. One in excluded data is in no file either.

use std::cell::RefCell;
use std::process::Command;

use futures::StreamExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::{Client, Config, NoTls};

use super::Dice;
use crate::harness::wait_for;
use crate::postgres_source::Trio;
use crate::postgres_source::protections::assert_has_no_secret;

/// [`assert_has_no_secret`] looks for its first word.
const SECRET: &str = "hunter-zq7x";
const HIDDEN: &str = "hidden-zq7x";
const SHOWN: &str = "shown-zq7x";

const SCHEMA: &str = "
    CREATE ROLE ann LOGIN;
    CREATE TABLE closed (id int PRIMARY KEY, body text); CREATE INDEX ON closed (body);
    INSERT INTO closed SELECT g, CASE g WHEN 1 THEN '$SHOWN' WHEN 3 THEN '3' ELSE '$HIDDEN' END FROM generate_series(0, 99) g;
    CREATE TABLE guarded (LIKE closed INCLUDING ALL); CREATE TABLE narrow (LIKE closed INCLUDING ALL);
    CREATE TABLE parted (LIKE closed INCLUDING ALL) PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF parted DEFAULT;
    INSERT INTO guarded TABLE closed; INSERT INTO narrow TABLE closed; INSERT INTO parted TABLE closed;
    CREATE FUNCTION is_shown(int) RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 IN (1, 3); END';
    CREATE FUNCTION defined() RETURNS SETOF closed STABLE SECURITY DEFINER LANGUAGE sql AS 'SELECT * FROM closed WHERE is_shown(id)';
    CREATE FUNCTION told(text) RETURNS bool IMMUTABLE COST 0.001 LANGUAGE plpgsql
        AS $$BEGIN IF $1 LIKE 'h%' THEN RAISE '%', $1; END IF; RETURN true; END$$;
    ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON guarded USING (is_shown(id));
    ALTER TABLE parted ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON parted USING (id IN (SELECT id FROM guarded));
    CREATE VIEW barred WITH (security_barrier) AS SELECT * FROM closed WHERE body <> (SELECT body FROM closed WHERE id = 2);
    CREATE VIEW invoked WITH (security_invoker) AS TABLE guarded;
    CREATE SCHEMA other; CREATE TABLE vault (id int PRIMARY KEY, body text, note text);
    INSERT INTO vault VALUES (1, '$SECRET', '$SECRET');
    CREATE TABLE people (id int PRIMARY KEY, name text, body text); INSERT INTO people VALUES (1, 'a', '$SECRET');
    GRANT SELECT ON guarded, parted, barred, invoked, vault, people TO ann; GRANT SELECT (id) ON narrow TO ann; ANALYZE";

const MIGRATIONS: &str = "
    INSERT INTO {people|vault} (id, body) SELECT g, '$SECRET' FROM generate_series(2, {9|9000}) g ON CONFLICT DO NOTHING
    UPDATE {people|vault} SET body = concat('$SECRET', (SELECT string_agg(md5(g::text), '') FROM generate_series(1, 400) g)) WHERE id = 1
    ALTER TABLE people REPLICA IDENTITY FULL => UPDATE people SET name = 'b' WHERE id = 1 => DELETE FROM people WHERE id > 5
    ALTER TABLE vault RENAME TO safe => UPDATE safe SET body = '$SECRET' => ALTER TABLE safe RENAME TO vault
    ALTER TABLE vault RENAME TO former; CREATE TABLE vault (LIKE former INCLUDING ALL) => INSERT INTO vault TABLE former
    ALTER TABLE vault SET SCHEMA other => UPDATE other.vault SET body = '$SECRET' => ALTER TABLE other.vault SET SCHEMA public
    ALTER TABLE people RENAME body TO text => UPDATE people SET text = '$SECRET' => ALTER TABLE people RENAME text TO body
    ALTER TABLE people RENAME TO folk => UPDATE folk SET body = '$SECRET' => ALTER TABLE folk RENAME TO people
    ALTER TABLE people ALTER {id TYPE int8|name TYPE text USING upper(name)}
    {VACUUM FULL|ANALYZE} people, vault";

const RELATIONS: [&str; 10] =
    ["guarded", "parted", "barred", "invoked", "defined()", "narrow", "closed", "part", "people", "vault"];

const QUERIES: &str = "
    SELECT {*|id|count(*)|to_json(r)} FROM $FROM r WHERE $TEST
    SELECT * FROM $FROM r WHERE id {= 2|IN (2, 3)|> 1} AND $TEST
    SELECT $TEST FROM $FROM r WHERE id > 1 ORDER BY {id|1|body DESC} LIMIT 1
    SELECT {max(body)|json_agg(r)|string_agg(body, '')|min(body)::int} FROM $FROM r
    SELECT 1 FROM generate_series(2, 3) g {|LEFT|FULL} JOIN $FROM r ON id = g AND $TEST
    SELECT 1 FROM generate_series(2, 3) g WHERE {|NOT} EXISTS (SELECT FROM $FROM r WHERE id = g AND $TEST)
    WITH w AS {|MATERIALIZED} (SELECT * FROM $FROM r UNION ALL SELECT 0, '0') SELECT * FROM w WHERE id > 1 AND $TEST
    SELECT body FROM $FROM r WHERE id > 1 GROUP BY body HAVING $TEST";

const TEST: &str = "{body::int > 0|body::date IS NULL|body::jsonb IS NULL|told(body)|body > 'a'|current_setting(body) = ''|body::regclass IS NULL}";
const STATEMENT: &str = "{$QUERY|$QUERY|$QUERY|EXPLAIN {|VERBOSE|ANALYZE VERBOSE} $QUERY|COPY ($QUERY) TO STDOUT|DECLARE c CURSOR FOR $QUERY; FETCH ALL FROM c}";

fn planted(text: &str) -> String {
    text.replace("$SHOWN", SHOWN).replace("$HIDDEN", HIDDEN).replace("$SECRET", SECRET)
}

/// Runs the statements as `user`, and returns all that the replica has sent. Fails at the first that gives a marker away.
async fn overhear(trio: &Trio, user: &str, statements: &[String], markers: &[&str]) -> String {
    let (heard, (near, far)) = (RefCell::new(String::new()), tokio::io::duplex(1 << 16));
    let (mut replies, mut requests) = TcpStream::connect(&trio.replica.sql_address).await.unwrap().into_split();
    let ((mut from_client, mut to_client), mut buffer) = (tokio::io::split(far), vec![0; 1 << 16]);
    tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut requests).await });
    let record = async {
        while let length @ 1.. = replies.read(&mut buffer).await.unwrap() {
            heard.borrow_mut().push_str(&String::from_utf8_lossy(&buffer[..length]));
            to_client.write_all(&buffer[..length]).await.unwrap();
        }
    };
    let ask = async {
        let (client, connection) = Config::new().user(user).dbname("postgres").connect_raw(near, NoTls).await.unwrap();
        tokio::spawn(connection);
        for statement in statements {
            let before = heard.borrow().len();
            run(&client, statement).await;
            let reply = &heard.borrow()[before..];
            assert!(!markers.iter().any(|marker| reply.contains(marker)), "{statement} tells {user}: {reply:?}");
        }
    };
    tokio::select! { () = record => panic!("the replica has hung up"), () = ask => heard.take() }
}

/// An error is as good as an answer.
async fn run(client: &Client, statement: &str) {
    if !statement.starts_with("COPY") {
        let _ = client.simple_query(statement).await;
    } else if let Ok(rows) = client.copy_out(statement).await {
        rows.take_while(|row| std::future::ready(row.is_ok())).count().await;
    }
}

fn probes(dice: &mut Dice, relations: &[&str], times: usize) -> Vec<String> {
    let catalogs =
        ["pg_stats", "pg_statistic", "pg_attribute WHERE attrelid > 16384", "freshet_tables", "freshet_indexes"];
    let mut all = Vec::from(catalogs.map(|catalog| format!("SELECT * FROM {catalog}")));
    for relation in relations {
        let queries = dice.deal(&QUERIES.replace("$FROM", relation).replace("$TEST", TEST), times);
        all.extend(queries.iter().map(|query| dice.fill(STATEMENT).replace("$QUERY", query)));
    }
    all
}

#[tokio::test]
async fn a_hidden_marker_is_in_no_byte_that_a_client_gets() {
    let trio = Trio::start_with(&planted(SCHEMA), &["--exclude=vault", "--exclude-columns=people.body"]).await;
    trio.assert_returns("guarded").await;
    let heard = overhear(&trio, "ann", &probes(&mut Dice::new(), &RELATIONS, 8), &[HIDDEN, SECRET]).await;
    assert!(heard.contains(SHOWN), "the statements show not even what they may");
}

#[tokio::test]
async fn an_excluded_marker_is_in_no_file_and_reaches_no_superuser() {
    let mut trio = Trio::start_with(&planted(SCHEMA), &["--exclude=vault", "--exclude-columns=people.body"]).await;
    trio.assert_returns("guarded").await;
    let mut dice = Dice::new();
    for step in dice.deal(&planted(MIGRATIONS), 1).iter().flat_map(|steps| steps.split(" => ")) {
        println!("{step}");
        trio.run(step).await;
        trio.catch_up(&trio.replica).await;
        let everything =
            ["people", "folk", "vault", "safe", "former", "other.vault"].map(|table| format!("TABLE {table}"));
        overhear(&trio, "freshet", &everything, &[SECRET]).await;
    }
    // A new session judges every table afresh.
    trio.decoder.restart().await;
    let (replica, names) = (trio.replica.connect().await, "SELECT id, name FROM people ORDER BY id");
    wait_for("the other columns", async || replica.simple_query(names).await.ok()).await;
    assert_eq!(trio.read(names).await, trio.run(names).await);
    overhear(&trio, "freshet", &probes(&mut dice, &["people", "vault", "former"], 2), &[SECRET]).await;
    for node in [&trio.decoder, &trio.replica] {
        assert_has_no_secret(node);
        let files = Command::new("grep").args(["-rlF", SECRET]).arg(&node.data).output().unwrap().stdout;
        assert_eq!((&*String::from_utf8_lossy(&files), node.log().contains(SECRET)), ("", false));
    }
}
