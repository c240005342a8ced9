//! Whatever happens inside a streamed transaction, the replicas end equal to the primary, and show
//! nothing of it before then.

use std::time::{Duration, Instant};

use crate::harness::{Budgets, Chain, Node, assert_mentions, error_of, freshet, output_of, sql, wait_for};

const ROWS: &str = "SELECT * FROM t ORDER BY 1, 2";
/// About 3 MB of changes, which is large under any budget.
const FILL: &str = "INSERT INTO t SELECT g, md5(g::text) || repeat('x', 250) FROM generate_series(1, 10000) g";

/// Each is one transaction on `t (id, v)`, which has 10,000 rows, and the number of rows that it leaves.
const STORIES: [(&str, &str, usize); 8] = [
    (
        "savepoints rolled back at every depth",
        "UPDATE t SET v = v || 'a' WHERE id <= 3000;
         SAVEPOINT one; UPDATE t SET v = v || 'b' WHERE id > 1000;
           SAVEPOINT two; DELETE FROM t WHERE id % 2 = 0;
             SAVEPOINT three; UPDATE t SET v = v || 'c'; ROLLBACK TO three;
             UPDATE t SET v = 'd' WHERE id = 7; ROLLBACK TO three;
           ROLLBACK TO two; UPDATE t SET v = v || 'e' WHERE id > 5000; RELEASE two;
           SAVEPOINT four; UPDATE t SET v = v || 'f'; RELEASE four;
         ROLLBACK TO one; DELETE FROM t WHERE id > 9000;
         SAVEPOINT five; UPDATE t SET v = v || 'g'; RELEASE five; COMMIT",
        9000,
    ),
    ("a rollback of all that was written", "SAVEPOINT s; UPDATE t SET v = v || 'a'; ROLLBACK TO s; COMMIT", 10_000),
    ("a whole abort", "UPDATE t SET v = v || 'a'; DELETE FROM t WHERE id > 10; ROLLBACK", 10_000),
    (
        "keys that move, and move back",
        "UPDATE t SET id = id + 20000; SAVEPOINT s; UPDATE t SET id = -id; ROLLBACK TO s;
         UPDATE t SET id = id - 20000 WHERE id % 3 = 0; INSERT INTO t VALUES (2, 'new'); COMMIT",
        10_001,
    ),
    (
        "rows rewritten many times",
        "UPDATE t SET v = v || 'a'; UPDATE t SET v = v || 'b'; DELETE FROM t WHERE id > 5000;
         INSERT INTO t SELECT g, 'again' FROM generate_series(4000, 6000) g ON CONFLICT (id) DO UPDATE SET v = t.v || 'c';
         UPDATE t SET v = v || 'd'; SAVEPOINT s; UPDATE t SET v = v || 'e'; ROLLBACK TO s; COMMIT",
        6000,
    ),
    (
        "TRUNCATE",
        "UPDATE t SET v = v || 'a'; TRUNCATE t; INSERT INTO t SELECT g, repeat('k', 300) FROM generate_series(1, 4000) g;
         SAVEPOINT s; TRUNCATE t; INSERT INTO t SELECT g, repeat('n', 300) FROM generate_series(1, 3000) g;
         ROLLBACK TO s; COMMIT",
        4000,
    ),
    (
        "ADD COLUMN",
        "UPDATE t SET v = v || 'a' WHERE id <= 5000; SAVEPOINT s; ALTER TABLE t ADD COLUMN gone text;
         UPDATE t SET gone = v; ROLLBACK TO s; ALTER TABLE t ADD COLUMN n int DEFAULT 7;
         UPDATE t SET n = id WHERE id > 7000; COMMIT",
        10_000,
    ),
    (
        "a table with no key, and twin rows",
        "DROP TABLE t; CREATE TABLE t (id int, v text);
         INSERT INTO t SELECT g % 100, repeat('t', 300) FROM generate_series(1, 5000) g;
         SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; UPDATE t SET v = v || 'a' WHERE id < 50;
         DELETE FROM t WHERE id >= 90; COMMIT",
        4500,
    ),
];

async fn every_story_ends_equal(budgets: Budgets) {
    let chain = Chain::start(budgets).await;
    let client = chain.primary.connect().await;
    for (name, story, rows) in STORIES {
        sql(&client, &format!("DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, v text); {FILL}")).await;
        let before = chain.agree_on(ROWS).await;
        let chunks = chain.decoder.status().await.totals.chunks;

        let (work, ending) = story.rsplit_once(';').unwrap();
        sql(&client, &format!("BEGIN; {work}")).await;
        chain.decoder.wait_until("seals a chunk", |status| status.totals.chunks > chunks).await;
        assert!(chain.agree_on(ROWS).await == before, "{name}: something showed before the end");
        sql(&client, ending).await;
        assert_eq!(chain.agree_on(ROWS).await.len(), rows, "{name}");
    }
    for replica in &chain.replicas {
        assert_eq!(replica.status().await.totals.base_backups, 1, "no story was settled by starting over");
    }
}

#[tokio::test]
async fn every_story_ends_equal_with_ordinary_budgets() {
    every_story_ends_equal(Budgets::default()).await;
}

#[tokio::test]
async fn every_story_ends_equal_with_tiny_budgets() {
    every_story_ends_equal(Budgets::TINY).await;
}

#[tokio::test]
async fn an_open_transaction_is_on_the_replicas_disk_unseen_while_small_ones_pass_it() {
    let chain = Chain::start(Budgets::default()).await;
    let (job, orders) = (chain.primary.connect().await, chain.primary.connect().await);
    sql(&job, "CREATE TABLE t (id int PRIMARY KEY, v text)").await;
    sql(&job, &format!("BEGIN; INSERT INTO t VALUES (0, 'not yet committed'); {FILL}")).await;
    chain.streamed().await;

    for replica in &chain.replicas {
        wait_for("the row to be in a synced spool", async || {
            let index = replica.spool_files().into_iter().find(|path| path.extension().unwrap() == "index")?;
            output_of(freshet().args(["inspect", "--rows"]).arg(index)).contains("not yet committed").then_some(())
        })
        .await;
    }
    sql(&orders, "INSERT INTO t VALUES (-1, 'small')").await;
    assert_eq!(chain.agree_on(ROWS).await, ["-1|small"]);

    sql(&job, "COMMIT").await;
    assert_eq!(chain.agree_on("SELECT count(*) FROM t").await, ["10002"]);
}

#[tokio::test]
async fn a_log_can_be_inspected_if_its_node_was_killed_as_it_began_a_segment() {
    let mut chain = Chain::start(Budgets::default()).await;
    sql(&chain.primary.connect().await, "CREATE TABLE t (id int PRIMARY KEY, v text)").await;
    chain.primary.kill();
    let log = chain.primary.data.join("wal");
    for contents in [&[][..], &[0; 4096]] {
        std::fs::write(log.join("7000000000000000.log"), contents).unwrap();
        assert_mentions(&output_of(freshet().arg("inspect").arg(&log)), &["Commit", "has just been begun"]);
    }
    std::fs::write(log.join("7100000000000000.log"), []).unwrap();
    assert_mentions(&error_of(freshet().arg("inspect").arg(&log)), &["7000000000000000.log is damaged"]);
}

#[tokio::test]
async fn the_decoder_writes_the_same_however_many_replicas_follow() {
    let chain = Chain::start(Budgets::default()).await;
    let client = chain.primary.connect().await;
    sql(&client, &format!("CREATE TABLE t (id int PRIMARY KEY, v text); {FILL}")).await;
    chain.agree_on("SELECT count(*) FROM t").await;

    let decoded = chain.decoder.status().await.totals;
    assert!(decoded.chunk_change_bytes < 10_000 * 330, "each change was spooled once: {decoded:?}");
    for replica in &chain.replicas {
        assert_eq!(replica.status().await.totals.chunk_change_bytes, decoded.chunk_change_bytes);
    }
}

/// Its runs are so small that [`FILL`] is a job of a thousand.
async fn waiting_for_staging(limit: &str) -> (Node, Node, Node) {
    let primary = Node::primary(&["--large-transaction", "3kB", "--wait-for-staging", limit]).await;
    let decoder = Node::decoder(&primary, &[]).await;
    let replica = Node::replica(&[&decoder], &[]).await;
    let client = primary.connect().await;
    sql(&client, "CREATE TABLE t (id int PRIMARY KEY, v text)").await;
    let heard = async || sql(&client, "SELECT 1 FROM freshet_nodes WHERE role = 'replica' AND ready").await.pop();
    wait_for("the primary to hear of the replica", heard).await;
    (primary, decoder, replica)
}

#[tokio::test]
async fn a_large_commit_can_be_made_to_wait_for_a_slow_replica_but_only_for_so_long() {
    let (primary, _decoder, replica) = waiting_for_staging("2s").await;
    replica.pause();
    let began = Instant::now();
    sql(&primary.connect().await, FILL).await;
    assert!(began.elapsed() >= Duration::from_secs(2));
    replica.resume();
}

#[tokio::test]
async fn that_wait_ends_once_the_replica_has_staged_the_transaction() {
    let (primary, _decoder, replica) = waiting_for_staging("1h").await;
    let client = primary.connect().await;
    sql(&client, FILL).await;
    replica.catch_up_with(&primary).await;
    assert_eq!(sql(&replica.connect().await, "SELECT count(*) FROM t").await, ["10000"]);
}
