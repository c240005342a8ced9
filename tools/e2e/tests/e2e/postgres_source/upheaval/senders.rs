//! The same run with `pgoutput`, behind each release that the tests have, and with the work that leaves its sender with stale caches:
//! savepoints that fail beside migrations, composite and row types, and partitions and tables that come and go. Checkpoints are
//! frequent, so that a sender may begin in the middle of any of that.
//!
//! A transaction locks its tables' names first, and keeps to its writer's own ids. A migration takes the clock before it
//! alters anything, since whoever holds the clock must be able to read any type. So there is no deadlock.

use std::cell::RefCell;
use std::time::Duration;

use futures::future::join_all;
use rand::prelude::*;
use tokio::time::sleep;
use tokio_postgres::{Client, Error};

use super::super::compared_tables::DIFFERS;
use super::nodes::Nodes;
use super::record::{Digest, Record, Rows};
use super::statements::TABLES;
use super::writers::Transaction;
use super::{Run, WRITERS, readers, settings};
use crate::harness::{Node, Postgres, connect, only_pgoutput, sql, wait_for};

/// Of each run in `make test`.
const COMMITS: u64 = 150;
const IDS_PER_WRITER: u64 = 1000;
const ADDED_MAX: usize = 6;

/// Columns come and go in `t0` to `t2`, and `t2`'s row type is in `t3`. `t4` and `t5` have a composite type.
/// `t6` is partitioned, and `t7` is made anew. Jobs' batches go to `batches`.
const SCHEMA: &str = "
    CREATE TABLE clock (id int PRIMARY KEY, tick bigint); INSERT INTO clock VALUES (1, 0);
    CREATE TABLE batches (id bigserial PRIMARY KEY, note text);
    CREATE TYPE place AS (f int);
    CREATE TABLE t0 (id int PRIMARY KEY, n int); INSERT INTO t0 SELECT g, 0 FROM generate_series(0, 3999, 2) g;
    CREATE TABLE t1 (LIKE t0 INCLUDING ALL); INSERT INTO t1 TABLE t0;
    CREATE TABLE t2 (LIKE t0 INCLUDING ALL); INSERT INTO t2 TABLE t0;
    CREATE TABLE t3 (LIKE t0 INCLUDING ALL, was t2 DEFAULT '(1,1)'); INSERT INTO t3 (id, n) TABLE t0;
    CREATE TABLE t4 (LIKE t0 INCLUDING ALL, at place); INSERT INTO t4 (id, n) TABLE t0;
    CREATE TABLE t5 (LIKE t4 INCLUDING ALL); INSERT INTO t5 TABLE t4;
    CREATE TABLE t6 (LIKE t0 INCLUDING ALL) PARTITION BY LIST (id); CREATE TABLE t6_all PARTITION OF t6 DEFAULT;
    CREATE TABLE t7 (LIKE t0 INCLUDING ALL);
    ALTER TABLE t3 ALTER was DROP DEFAULT;";

#[derive(Clone, Copy, PartialEq)]
enum Publication {
    Own,
    /// The user's, from which tables are excepted for a load.
    AllTables,
}

#[tokio::test]
async fn on_14() {
    play(Postgres::start_release(14, &["wal_level=logical"]).await, Publication::Own).await;
}

#[tokio::test]
async fn on_the_usual_server() {
    play(Postgres::start_with(&["wal_level=logical"]).await, Publication::Own).await;
}

#[tokio::test]
async fn on_17() {
    play(Postgres::start_release(17, &["wal_level=logical"]).await, Publication::Own).await;
}

#[tokio::test]
async fn on_18() {
    play(Postgres::start_at_least(18, &["wal_level=logical"]).await, Publication::Own).await;
}

#[tokio::test]
async fn on_19() {
    play(Postgres::start_release(19, &["wal_level=logical"]).await, Publication::AllTables).await;
}

async fn play(postgres: Postgres, publication: Publication) {
    let (_pgoutput, (seed, deadline)) = (only_pgoutput(), settings());
    let client = postgres.connect().await;
    let version: u64 = sql(&client, "SHOW server_version_num").await[0].parse().unwrap();
    let dice = |part: u64| StdRng::seed_from_u64((seed * 100 + version / 10_000) * 100 + part);
    let (more, flags): (_, &[_]) = match publication {
        Publication::Own => ("", &[]),
        Publication::AllTables => ("CREATE PUBLICATION given FOR ALL TABLES", &["--publication", "given"]),
    };
    sql(&client, &format!("{SCHEMA} {more}")).await;
    let mut nodes = Nodes::behind(postgres, 2, flags).await;
    let (source, replicas) = (nodes.trio.postgres.url(), nodes.replicas().map(Node::url));

    let run = Run { record: RefCell::new(Record::begin(&client).await), commits: COMMITS, deadline };
    let checkpoints = async {
        while !run.is_over() {
            sql(&client, "CHECKPOINT").await;
            sleep(Duration::from_millis(100)).await;
        }
    };
    let (.., faults) = tokio::join!(
        join_all((0..WRITERS).map(|writer| write(&run, &source, (writer, publication), dice(writer)))),
        join_all((10..).zip(&replicas).map(|(part, url)| readers::read_in_snapshots(&run, url, dice(part)))),
        checkpoints,
        nodes.break_things(&run, dice(30)),
    );
    let lines = ["has been copied", "rolled back a savepoint", "and is replaced"];
    let [copies, after_rollbacks, senders] = lines.map(|line| nodes.count_in_decoders_logs(line));
    println!("{}, {faults} faults", run.record.borrow());
    println!("{copies} copies of one table, {after_rollbacks} asked for after a rollback, {senders} senders replaced");
    run.record.borrow().check();

    for replica in nodes.replicas() {
        let reader = nodes.trio.catch_up(replica).await;
        for table in TABLES {
            let read = async || readers::read_once(&run, &reader, table, 0).await.ok()?.then_some(());
            wait_for(&format!("{table} to answer"), read).await;
        }
        assert!(!replica.log().contains(DIFFERS), "a comparison has found a difference");
    }
    run.record.borrow().check();
    assert_eq!(nodes.count_in_decoders_logs("the copy is whole"), 1, "a whole copy would hide a mistake");
}

async fn write(run: &Run, source: &str, role: (u64, Publication), mut dice: StdRng) {
    let client = connect(source).await.unwrap();
    while !run.is_over() {
        let mut transaction = Transaction::on(&client);
        let outcome = transact(run, &mut transaction, role, &mut dice).await;
        transaction.note_any_failure(run, outcome).await;
        sleep(Duration::from_millis(dice.random_range(0..40))).await;
    }
}

async fn transact(
    run: &Run,
    transaction: &mut Transaction<'_>,
    (writer, publication): (u64, Publication),
    dice: &mut StdRng,
) -> Result<(), Error> {
    let client = transaction.client;
    let pause = |dice: &mut StdRng, most| sleep(Duration::from_millis(dice.random_range(0..most)));
    let (number, migrates) = (dice.random_range(0..TABLES.len()), writer > 0 && dice.random_ratio(1, 5));
    let table = TABLES[number];
    client.batch_execute("BEGIN").await?;
    // The first writer runs only jobs, so one is nearly always open.
    if writer == 0 || dice.random_ratio(1, 12) {
        transaction.run("SAVEPOINT batch; INSERT INTO batches DEFAULT VALUES".into()).await?;
        pause(dice, 600).await;
        transaction
            .run(
                "INSERT INTO batches (note) SELECT 'x' FROM generate_series(1, 2000); ROLLBACK TO batch; RELEASE batch"
                    .into(),
            )
            .await?;
    }
    // A type is altered beside its tables' writers.
    let is_exclusive = migrates && !matches!(table, "t3" | "t4" | "t5");
    let lock = if is_exclusive { "pg_advisory_xact_lock" } else { "pg_advisory_xact_lock_shared" };
    client.batch_execute(&format!("SELECT {lock}({number})")).await?;

    let take_clock = async || Rows::of(client, "UPDATE clock SET tick = tick + 1 RETURNING tick").await;
    let mut tick = if migrates { Some(take_clock().await?) } else { None };
    for step in 0..dice.random_range(1..4) {
        let statement = match migrates && step == 0 {
            true => migration(client, table, publication, dice).await?,
            false => change(client, table, writer, dice).await?,
        };
        transaction.run(statement).await?;
        pause(dice, if migrates || writer == 0 { 150 } else { 10 }).await;
    }
    if tick.is_none() {
        tick = Some(take_clock().await?);
    }
    let tick = tick.unwrap().rows[0][0].as_ref().unwrap().parse().unwrap();
    let tables = match table {
        "t2" if migrates => vec!["t2", "t3"],
        "t4" | "t5" if migrates => vec!["t4", "t5"],
        _ => vec![table],
    };
    for table in tables {
        let contents = Digest::of(&Rows::of(client, &format!("SELECT * FROM {table}")).await?);
        run.record.borrow_mut().note_commit(table, tick, Some(contents), transaction.statements.join("; "));
    }
    transaction.run("COMMIT".into()).await
}

/// The names of the columns or fields that migrations have added to a relation, oldest first.
async fn added(client: &Client, relation: &str) -> Result<Vec<String>, Error> {
    let query = format!(
        "SELECT attname FROM pg_attribute WHERE attrelid = '{relation}'::regclass AND attname ~ '^c[0-9]' ORDER BY attnum"
    );
    Ok(Rows::of(client, &query).await?.rows.into_iter().flatten().flatten().collect())
}

async fn change(client: &Client, table: &str, writer: u64, dice: &mut StdRng) -> Result<String, Error> {
    let (rows, salt) = (*[5, 50, IDS_PER_WRITER].choose(dice).unwrap(), dice.random_range(0..1000));
    let first = writer * IDS_PER_WRITER + dice.random_range(0..=IDS_PER_WRITER - rows);
    let (last, has_place) = (first + rows - 1, matches!(table, "t4" | "t5"));
    let newest = added(client, if has_place { "place" } else { table }).await?.pop();
    let target = match (newest, has_place) {
        (Some(field), true) => format!("at.{field}"),
        (None, true) => "at.f".into(),
        (column, false) => column.unwrap_or("n".into()),
    };
    Ok(match dice.random_range(0..6) {
        0 | 1 => format!(
            "INSERT INTO {table} (id, n) SELECT generate_series({first}, {last}), {salt} ON CONFLICT DO NOTHING"
        ),
        2 => format!("DELETE FROM {table} WHERE id BETWEEN {first} AND {last} AND id % 3 = {salt} % 3"),
        _ => format!("UPDATE {table} SET {target} = {salt} WHERE id BETWEEN {first} AND {last}"),
    })
}

async fn migration(client: &Client, table: &str, publication: Publication, dice: &mut StdRng) -> Result<String, Error> {
    let (serial, alter) = (dice.random::<u32>(), format!("ALTER TABLE {table}"));
    let load =
        |into: &str| format!("INSERT INTO {into} SELECT g, {} FROM generate_series(0, 3999, 5) g", serial % 1000);
    let columns = added(client, table).await?;
    Ok(match (table, dice.random_range(0..4)) {
        ("t0" | "t1", 0) if publication == Publication::AllTables => {
            let all = "ALTER PUBLICATION given SET ALL TABLES";
            format!("{all} EXCEPT (TABLE {table}); UPDATE {table} SET n = {}; {all}", serial % 1000)
        }
        ("t0" | "t1", 1) => format!("TRUNCATE {table}; {}", load(table)),
        ("t0" | "t1" | "t2", draw) if columns.len() >= ADDED_MAX || draw == 2 && !columns.is_empty() => {
            format!("{alter} DROP {}", columns.choose(dice).unwrap())
        }
        ("t0" | "t1" | "t2", _) => {
            format!("{alter} ADD c{serial} int; UPDATE {table} SET c{serial} = id WHERE id % 2 = 0")
        }
        // Writers name only the newest field, so the oldest is out of their way.
        ("t4" | "t5", _) => match &added(client, "place").await?[..] {
            fields @ [oldest, ..] if fields.len() >= ADDED_MAX => format!("ALTER TYPE place DROP ATTRIBUTE {oldest}"),
            _ => format!("ALTER TYPE place ADD ATTRIBUTE c{serial} int"),
        },
        ("t6", 0) => "DROP TABLE t6_all; CREATE TABLE t6_all PARTITION OF t6 DEFAULT".into(),
        ("t6", 1) => "ALTER TABLE t6 DETACH PARTITION t6_all; ALTER TABLE t6 ATTACH PARTITION t6_all DEFAULT".into(),
        ("t6", _) => format!(
            "DROP TABLE t6_all; CREATE TABLE t6_all (LIKE t6 INCLUDING ALL); {}; {alter} ATTACH PARTITION t6_all DEFAULT",
            load("t6_all")
        ),
        ("t7", _) => format!("DROP TABLE t7; CREATE TABLE t7 (id int PRIMARY KEY, n int); {}", load("t7")),
        _ => "SELECT".into(),
    })
}
