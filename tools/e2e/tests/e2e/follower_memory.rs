//! Decoders and replicas keep to their budgets, whatever the shape and the number of the jobs.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{SinkExt, StreamExt, stream};

use crate::harness::{Budgets, LEAST_REPLICA, Node, Pair, Setting, assert_right_or_refused, rows_or_refusal, sql};

const LEAST_DECODER: [&str; 2] = ["--memory", "64MB"];
/// It only makes large transactions come sooner.
const ALL_ARE_LARGE: &[&str] = &["--large-transaction", "1kB"];

async fn least_replica(primary: &'static [&'static str], setup: &str) -> Pair {
    let budgets = Budgets { primary, decoder: &[], replica: LEAST_REPLICA };
    let pair = Pair::start(budgets, &[(Setting::Processors, 4)]).await;
    pair.write(setup).await;
    pair
}

/// Sixteen sessions share the work.
async fn repeat(primary: &Node, times: usize, transaction: &str) {
    join_all((0..16).map(async |_| {
        let client = primary.connect().await;
        for _ in 0..times / 16 {
            sql(&client, transaction).await;
        }
    }))
    .await;
}

#[tokio::test]
async fn a_job_that_keeps_updating_one_row_fits_a_replica() {
    let table = "CREATE TABLE progress (id int PRIMARY KEY, done bigint, state text);
        INSERT INTO progress VALUES (1, 0, repeat('x', 20000))";
    let pair = least_replica(&[], table).await;
    let (watch, job) = (pair.replica.watch_memory().await, pair.primary.connect().await);
    sql(&job, "BEGIN").await;
    let work = async {
        for _ in 0..44 {
            sql(&job, &"UPDATE progress SET done = done + 1 WHERE id = 1;".repeat(500)).await;
        }
        // The vacuum runs every ten seconds.
        tokio::time::sleep(Duration::from_secs(15)).await;
        sql(&job, "COMMIT").await;
        pair.replica.catch_up_with(&pair.primary).await;
    };
    watch.during(work).await;
}

#[tokio::test]
async fn reports_fit_a_replica_after_many_jobs_with_random_keys() {
    const JOBS: usize = 100;
    const ROWS: usize = 2800;
    let table = "CREATE TABLE t (id uuid PRIMARY KEY, a text, b text, c bigint, d bigint)";
    let pair = least_replica(&["--memory", "2GB"], table).await;
    let watch = pair.replica.watch_memory().await;
    let jobs = join_all((0..JOBS).map(|_| pair.primary.connect())).await;
    join_all(jobs.iter().map(|job| sql(job, "BEGIN"))).await;
    let write = async |part: usize| {
        let keys = format!("generate_series({}::bigint, {}) g", part * ROWS + 1, (part + 1) * ROWS);
        let row = "md5(g::text)::uuid, md5((g + 1)::text), md5((g + 2)::text), g, g * g";
        sql(&jobs[part % JOBS], &format!("INSERT INTO t SELECT {row} FROM {keys}")).await;
    };
    stream::iter(0..JOBS * 3).for_each_concurrent(4, write).await;
    join_all(jobs.iter().map(|job| sql(job, "COMMIT"))).await;
    pair.replica.catch_up_with(&pair.primary).await;

    let reports = join_all((0..6).map(async |_| {
        let report = "SELECT count(*), max(a) < 'g', max(b) < 'g', sum(c) > 0, sum(d) > 0 FROM t";
        let answer = rows_or_refusal(&pair.replica.connect().await, report).await;
        assert_right_or_refused(answer, &[&format!("{}|t|t|t|t", JOBS * 3 * ROWS)], &["53200"]);
    }));
    watch.during(reports).await;
}

#[tokio::test]
async fn a_load_of_many_optional_columns_fits_a_replica() {
    const COLUMNS: usize = 300;
    let columns = String::from_iter((0..COLUMNS).map(|column| format!(", answer{column} text")));
    let pair = least_replica(&[], &format!("CREATE TABLE survey (id bigint PRIMARY KEY{columns})")).await;
    let (watch, job) = (pair.replica.watch_memory().await, pair.primary.connect().await);
    // So that it finds full batches waiting. Each row answers one question.
    pair.replica.pause();
    let line = |id: usize| {
        let (before, after) = ("\t\\N".repeat(id % COLUMNS), "\t\\N".repeat(COLUMNS - 1 - id % COLUMNS));
        Ok(Bytes::from(format!("{id}{before}\tyes{after}\n")))
    };
    let mut copy = pin!(job.copy_in("COPY survey FROM STDIN").await.unwrap());
    copy.send_all(&mut stream::iter(0..150_000).map(line)).await.unwrap();
    copy.finish().await.unwrap();
    pair.replica.resume();
    watch.during(pair.replica.catch_up_with(&pair.primary)).await;
}

#[tokio::test]
async fn an_open_snapshot_does_not_make_a_replica_grow_with_every_large_transaction() {
    // What is kept of a transaction grows with its tables.
    let each_table = |form: &str| String::from_iter((0..100).map(|table| form.replace('#', &table.to_string())));
    let pair = least_replica(ALL_ARE_LARGE, &each_table("CREATE TABLE t# (a int);")).await;
    let (watch, report) = (pair.replica.watch_memory().await, pair.replica.connect().await);
    sql(&report, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t0").await;
    let work = async {
        // No faster than a replica with no snapshot forgets them.
        let mut pace = tokio::time::interval(Duration::from_secs(1));
        for _ in 0..40 {
            pace.tick().await;
            repeat(&pair.primary, 192, &each_table("INSERT INTO t# VALUES (1);")).await;
            pair.replica.catch_up_with(&pair.primary).await;
        }
    };
    watch.during(work).await;
    assert_eq!(rows_or_refusal(&report, "SELECT count(*) FROM t99").await.unwrap(), ["0"]);
}

#[tokio::test]
async fn retained_spools_fit_a_decoder() {
    let primary = Node::primary(ALL_ARE_LARGE).await;
    // What is kept of a spool grows with its chunks.
    let flags = [LEAST_DECODER, ["--retain", "50GB"], ["--chunk-size", "1kB"]].concat();
    let decoder = Node::decoder(&primary, &flags).await;
    sql(&primary.connect().await, "CREATE TABLE t (a text)").await;
    let watch = decoder.watch_memory().await;
    let work = async {
        for _ in 0..12 {
            repeat(&primary, 96, "INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, 300)").await;
            decoder.catch_up_with(&primary).await;
        }
    };
    watch.during(work).await;
}

/// Each takes a kilobyte, and the commit lane brings them far sooner than the bulk lane does their rows.
#[tokio::test]
async fn a_replica_that_is_behind_by_many_large_transactions_lists_only_those_that_fit() {
    const FITTING: usize = 16_000;
    let primary = Node::primary(ALL_ARE_LARGE).await;
    let decoder = Node::decoder(&primary, &["--memory", "2GB", "--retain", "50GB"]).await;
    let mut replica = Node::replica(&[&decoder], LEAST_REPLICA).await;
    sql(&primary.connect().await, "CREATE TABLE t (a text)").await;
    replica.catch_up_with(&primary).await;
    replica.kill();
    for _ in 0..15 {
        repeat(&primary, 32, &"BEGIN; INSERT INTO t VALUES (repeat('x', 1500)); COMMIT;".repeat(50)).await;
        // So that no frame has many thousands.
        decoder.catch_up_with(&primary).await;
    }

    replica.start();
    let full = replica.wait_until("lists many", |status| status.open_transactions.len() > FITTING * 3 / 4).await;
    let later = replica.wait_until("has gone on", |status| status.totals.chunks > full.totals.chunks + 200).await;
    let listed = later.open_transactions.len();
    assert!(listed < FITTING + 5000, "it lists {listed} of 24,000");
}

async fn write_the_widest_rows(primary: &Node, rows: i32) {
    let (job, mut file) = (primary.connect().await, vec![0_u8; 15_000_000]);
    rand::fill(&mut file[..]);
    sql(&job, "CREATE TABLE t (id int PRIMARY KEY, file bytea)").await;
    sql(&job, "BEGIN").await;
    for id in 0..rows {
        job.execute("INSERT INTO t VALUES ($1, $2)", &[&id, &file]).await.unwrap();
    }
    sql(&job, "COMMIT").await;
}

#[tokio::test]
async fn the_widest_rows_fit_a_decoder_with_several_followers() {
    let primary = Node::primary(&[]).await;
    let decoder = Node::decoder(&primary, &LEAST_DECODER).await;
    let replicas = join_all((0..3).map(async |_| Node::replica(&[&decoder], &[]).await)).await;
    let work = async {
        write_the_widest_rows(&primary, 8).await;
        join_all(replicas.iter().map(|replica| replica.catch_up_with(&primary))).await;
    };
    decoder.watch_memory().await.during(work).await;
    let file = "SELECT md5(file) FROM t WHERE id = 7";
    assert_eq!(sql(&replicas[2].connect().await, file).await, sql(&primary.connect().await, file).await);
}

#[tokio::test]
async fn the_widest_rows_fit_a_replica() {
    let pair = Pair::start(Budgets { primary: &[], decoder: &[], replica: LEAST_REPLICA }, &[]).await;
    let watch = pair.replica.watch_memory().await;
    let work = async {
        write_the_widest_rows(&pair.primary, 16).await;
        pair.replica.catch_up_with(&pair.primary).await;
    };
    watch.during(work).await;
}
