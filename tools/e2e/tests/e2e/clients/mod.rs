//! PostgreSQL's own clients, and two drivers, work on a primary as they are.

use std::fs;
use std::process::{Command, Stdio};

use futures::future::try_join_all;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio_postgres::error::SqlState;

use crate::harness::needs::lacks;
use crate::harness::{Node, assert_mentions, output_of, sql};

const ACCOUNTS: &str = "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
                        INSERT INTO accounts SELECT g, 100 FROM generate_series(1, 10000) g";

fn psql(node: &Node, commands: &[&str]) -> Command {
    let mut psql = Command::new("psql");
    psql.args(["--no-psqlrc", "--no-align", "--tuples-only", "--set=VERBOSITY=verbose", &node.url()]);
    psql.args(commands.iter().flat_map(|command| ["--command", command])).env("PGCLIENTENCODING", "UTF8");
    psql.stdin(Stdio::null());
    psql
}

#[tokio::test]
async fn psql_copies_a_file_in_and_out() {
    let (primary, directory) = (Node::primary(&[]).await, TempDir::new().unwrap());
    let awkward = "0,\"a, \"\"b\"\"\nc\\d\tü\"\n1,\n2,\"\"\n".to_owned();
    let rows = (3..20_000).fold(awkward, |rows, id| rows + &format!("{id},plain\n"));
    fs::write(directory.path().join("in.csv"), &rows).unwrap();
    let commands = [
        "CREATE TABLE notes (id int PRIMARY KEY, note text); CREATE TABLE copies (id int PRIMARY KEY, note text)",
        "\\copy notes from in.csv csv",
        "\\copy notes to between.txt",
        "\\copy copies from between.txt",
        "\\copy (SELECT * FROM copies ORDER BY id) to out.csv with (format csv)",
    ];
    let said = output_of(psql(&primary, &commands).current_dir(&directory));
    assert_eq!(said.matches("COPY 20000").count(), 4, "{said}");
    assert!(fs::read_to_string(directory.path().join("out.csv")).unwrap() == rows, "the file has changed on its way");
}

#[tokio::test]
async fn ctrl_c_in_psql_cancels_the_statement_and_killing_psql_rolls_it_back() {
    let primary = Node::primary(&[]).await;
    let (holder, other) = (primary.connect().await, primary.connect().await);
    sql(&holder, ACCOUNTS).await;
    sql(&holder, "BEGIN; DELETE FROM accounts WHERE id = 10000").await;
    for signal in [Signal::INT, Signal::KILL] {
        let psql = psql(&primary, &["UPDATE accounts SET balance = 0"]).stderr(Stdio::piped()).spawn().unwrap();
        primary.wait_until("has a blocked session", |status| status.lock_waits == 1).await;
        kill_process(Pid::from_child(&psql), signal).unwrap();
        let complaint = String::from_utf8(psql.wait_with_output().unwrap().stderr).unwrap();
        if signal == Signal::INT {
            assert_mentions(&complaint, &["57014"]);
        }
        assert_eq!(sql(&other, "SELECT balance FROM accounts WHERE id = 1 FOR UPDATE").await, ["100"]);
    }
    assert_eq!(sql(&holder, "ROLLBACK; SELECT sum(balance) FROM accounts").await, ["1000000"]);
}

#[tokio::test]
async fn pgbench_balances_add_up_in_every_protocol() {
    let primary = Node::primary(&[]).await;
    let pgbench = |flags: &[&str]| output_of(Command::new("pgbench").args(flags).arg(primary.url()));
    pgbench(&["--initialize", "--scale=2"]);
    for protocol in ["simple", "extended", "prepared"] {
        let said = pgbench(&["--no-vacuum", "--client=8", "--jobs=2", "--transactions=100", "--protocol", protocol]);
        assert_mentions(&said, &["actually processed: 800/800"]);
    }
    let client = primary.connect().await;
    let counts = "SELECT count(*) FROM pgbench_accounts; SELECT count(*) FROM pgbench_history";
    assert_eq!(sql(&client, counts).await, ["200000", "2400"]);
    for (table, key, balance) in
        [("accounts", "aid", "abalance"), ("tellers", "tid", "tbalance"), ("branches", "bid", "bbalance")]
    {
        let kept = format!("SELECT {key}, {balance} FROM pgbench_{table} WHERE {balance} <> 0 ORDER BY 1");
        let paid =
            format!("SELECT {key}, sum(delta) FROM pgbench_history GROUP BY 1 HAVING sum(delta) <> 0 ORDER BY 1");
        assert_eq!(sql(&client, &kept).await, sql(&client, &paid).await, "{table}");
    }
}

/// One that has psycopg and asyncpg.
pub fn python() -> Command {
    let has_drivers = |python: &&str| {
        Command::new(python)
            .args(["-c", "import psycopg, asyncpg, sqlalchemy, pandas"])
            .output()
            .is_ok_and(|run| run.status.success())
    };
    let python = ["python3", "/usr/bin/python3"].into_iter().find(has_drivers);
    Command::new(python.unwrap_or_else(|| lacks("Python's drivers")))
}

/// A script that uses a primary as an application would.
pub fn psycopg(url: &str) -> Command {
    let mut script = python();
    script.args([concat!(env!("CARGO_MANIFEST_DIR"), "/tests/e2e/clients/psycopg_client.py"), url]);
    script
}

#[tokio::test]
async fn psycopg_works() {
    let primary = Node::primary(&[]).await;
    output_of(&mut psycopg(&primary.url()));
}

#[tokio::test]
async fn tokio_postgres_pipelines_nests_and_pages() {
    let primary = Node::primary(&[]).await;
    let mut client = primary.connect().await;
    sql(&client, ACCOUNTS).await;
    let pay =
        client.prepare("UPDATE accounts SET balance = balance + $1 WHERE id = $2 RETURNING balance").await.unwrap();
    let payments = (0..200).map(async |_| client.query_one(&pay, &[&1i64, &1i32]).await.map(|row| row.get(0)));
    let mut balances: Vec<i64> = try_join_all(payments).await.unwrap();
    balances.sort();
    assert_eq!(balances, Vec::from_iter(101..=300));

    let mut transaction = client.transaction().await.unwrap();
    transaction.execute(&pay, &[&-100i64, &2i32]).await.unwrap();
    let nested = transaction.transaction().await.unwrap();
    let overflow = nested.execute(&pay, &[&i64::MAX, &3i32]).await.unwrap_err();
    assert_eq!(overflow.code(), Some(&SqlState::NUMERIC_VALUE_OUT_OF_RANGE));
    nested.rollback().await.unwrap();
    let portal = transaction.bind("SELECT balance FROM accounts WHERE id <= $1 ORDER BY id", &[&3i32]).await.unwrap();
    for expected in [&[300, 0][..], &[100]] {
        let page = transaction.query_portal(&portal, 2).await.unwrap();
        assert_eq!(page.iter().map(|row| row.get(0)).collect::<Vec<i64>>(), expected);
    }
    transaction.commit().await.unwrap();
    assert_eq!(sql(&client, "SELECT sum(balance) FROM accounts").await, ["1000100"]);
}
