//! A primary that is killed loses no acknowledged commit and keeps no part of any other.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use freshet_env::Env;
use freshet_log::inspect_segment;
use freshet_types::{Frame, Record};
use tokio::task::JoinSet;
use tokio_postgres::Client;

use crate::harness::{Node, assert_mentions, sql, wait_for};

const SMALL_PARTS: i64 = 3;
const LARGE_PARTS: i64 = 1500;

/// What the clients know. A transaction is its id and how many rows it writes.
#[derive(Default)]
struct History {
    next_id: i64,
    commit_sent: BTreeSet<(i64, i64)>,
    /// Acknowledged, or seen after an earlier crash.
    durable: BTreeSet<(i64, i64)>,
}

impl History {
    fn durable_of(&self, parts: i64) -> usize {
        self.durable.iter().filter(|(_, written)| *written == parts).count()
    }
}

/// Writes parts `1..=parts` around a savepoint that is rolled back, and counts itself in a hot row,
/// again and again until the connection breaks.
async fn write_until_killed(client: Client, parts: i64, history: Arc<Mutex<History>>) {
    let error = loop {
        let id = {
            let mut history = history.lock().unwrap();
            history.next_id += 1;
            history.next_id
        };
        let insert =
            |from, to| format!("INSERT INTO entries SELECT {id}, g, 'kept' FROM generate_series({from}, {to}) g");
        let work = format!(
            "BEGIN; {}; SAVEPOINT s; UPDATE entries SET note = 'void' WHERE txn = {id}; {}; ROLLBACK TO s; {};
             UPDATE tally SET commits = commits + 1 WHERE id = 1",
            insert(1, parts / 3),
            insert(parts + 1, parts + parts / 3),
            insert(parts / 3 + 1, parts),
        );
        if let Err(error) = client.batch_execute(&work).await {
            break error;
        }
        history.lock().unwrap().commit_sent.insert((id, parts));
        if let Err(error) = client.batch_execute("COMMIT").await {
            break error;
        }
        history.lock().unwrap().durable.insert((id, parts));
    };
    assert!(error.as_db_error().is_none(), "only the kill may stop a writer: {error:?}");
}

async fn check(primary: &Node, history: &Mutex<History>) {
    let client = primary.connect().await;
    let mut present = BTreeSet::new();
    for row in sql(&client, "SELECT txn, count(*), min(part), max(part), max(note) FROM entries GROUP BY txn").await {
        let fields: Vec<&str> = row.split('|').collect();
        assert_eq!(fields[2..], ["1", fields[1], "kept"], "a transaction has a gap or a rolled-back row: {row}");
        present.insert((fields[0].parse().unwrap(), fields[1].parse().unwrap()));
    }
    assert_eq!(sql(&client, "SELECT commits FROM tally").await, [present.len().to_string()]);

    let mut history = history.lock().unwrap();
    let lost: Vec<_> = history.durable.difference(&present).collect();
    assert!(lost.is_empty(), "lost (id, rows): {lost:?}");
    let invented: Vec<_> = present.difference(&history.commit_sent).collect();
    assert!(invented.is_empty(), "present in part, or without a COMMIT (id, rows): {invented:?}");
    history.commit_sent = present.clone();
    history.durable = present;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn kill_under_small_and_large_transactions() {
    let mut primary =
        Node::primary(&["--large-transaction", "4kB", "--segment-size", "64kB", "--retain", "256kB"]).await;
    let schema = "CREATE TABLE entries (txn bigint, part bigint, note text, PRIMARY KEY (txn, part));
                  CREATE TABLE tally (id int PRIMARY KEY, commits bigint); INSERT INTO tally VALUES (1, 0)";
    sql(&primary.connect().await, schema).await;
    let history = Arc::new(Mutex::new(History::default()));

    for round in 1..=6 {
        // The same keys in every round: the last round's locks on them must be gone.
        let never_commits = primary.connect().await;
        sql(&never_commits, "BEGIN; INSERT INTO entries SELECT 0, g, 'kept' FROM generate_series(1, 20000) g").await;

        let progress = || [SMALL_PARTS, LARGE_PARTS].map(|parts| history.lock().unwrap().durable_of(parts));
        let [small_before, large_before] = progress();
        let mut writers = JoinSet::new();
        for parts in [[SMALL_PARTS; 6].as_slice(), &[LARGE_PARTS; 2]].concat() {
            writers.spawn(write_until_killed(primary.connect().await, parts, history.clone()));
        }
        wait_for("commits of both sizes", async || {
            assert!(writers.try_join_next().is_none(), "a writer stopped before the kill");
            let [small, large] = progress();
            (small >= small_before + 50 * round && large >= large_before + 2 * round).then_some(())
        })
        .await;
        primary.kill();
        writers.join_all().await;

        primary.restart().await;
        check(&primary, &history).await;
    }
}

fn segments(primary: &Node) -> BTreeSet<PathBuf> {
    let files = fs::read_dir(primary.data.join("wal")).unwrap().map(|entry| entry.unwrap().path());
    files.filter(|path| path.extension().is_some_and(|extension| extension == "log")).collect()
}

/// A killed primary, and the last segment of its WAL, which holds orders 1 to 20 in a commit each.
async fn killed_after_twenty_orders() -> (Node, PathBuf, Vec<(u64, Frame)>) {
    let mut primary = Node::primary(&[]).await;
    // The first segment is closed as soon as a spare is ready, which must not be among the orders.
    let segment = wait_for("the WAL's second segment", async || segments(&primary).into_iter().nth(1)).await;
    let client = primary.connect().await;
    sql(&client, "CREATE TABLE orders (id bigint PRIMARY KEY)").await;
    for id in 1..=20 {
        sql(&client, &format!("INSERT INTO orders VALUES ({id})")).await;
    }
    primary.kill();

    assert_eq!(segments(&primary).last(), Some(&segment));
    let mut frames = Vec::new();
    inspect_segment(&Env::system(), &segment, &mut |offset, frame| frames.push((offset, frame))).unwrap();
    (primary, segment, frames)
}

#[tokio::test]
async fn a_torn_tail_is_cut_off() {
    let (mut primary, segment, frames) = killed_after_twenty_orders().await;
    let [.., (previous_offset, previous), (last_offset, last)] = &frames[..] else { panic!("too few frames") };
    let header_bytes = last_offset - previous_offset - previous.payload.len() as u64;
    let end = last_offset + header_bytes + last.payload.len() as u64;
    // The start of one more frame, as if the machine had stopped in the middle of writing it.
    let torn = &fs::read(&segment).unwrap()[*last_offset as usize..end as usize - 1];
    File::options().write(true).open(&segment).unwrap().write_all_at(torn, end).unwrap();

    primary.restart().await;
    sql(&primary.connect().await, "INSERT INTO orders VALUES (21)").await;
    primary.restart().await;
    assert_eq!(sql(&primary.connect().await, "SELECT count(*), max(id) FROM orders").await, ["21|21"]);
}

#[tokio::test]
async fn damage_before_the_tail_stops_the_node_and_says_where() {
    let (mut primary, segment, frames) = killed_after_twenty_orders().await;
    let is_commit = |stored: &Frame| {
        freshet_consensus::Entry::decode(stored)
            .unwrap()
            .frame
            .records()
            .unwrap()
            .iter()
            .any(|at| matches!(at.record, Record::Commit { .. }))
    };
    let (victim, _) = frames.iter().enumerate().filter(|(_, (_, frame))| is_commit(frame)).nth(10).unwrap();
    let (offset, last_byte) = (frames[victim].0, frames[victim + 1].0 as usize - 1);
    let mut bytes = fs::read(&segment).unwrap();
    bytes[last_byte] ^= 1;
    fs::write(&segment, &bytes).unwrap();

    primary.start();
    assert_eq!(primary.exit().await.code(), Some(1));
    assert_mentions(&primary.log(), &[&format!("{} is damaged at offset {offset}:", segment.display())]);
    assert!(fs::read(&segment).unwrap() == bytes, "the damaged log is left as it was found");
}
