//! Why lag does not depend on a transaction's size, in miniature: each story counts the work that is
//! left at a commit or a rollback, or sees what arrives first.

use std::os::unix::fs::MetadataExt;

use freshet_net::status::{NodeStatus, Role};
use futures::future::join_all;
use tokio_postgres::Client;

use crate::harness::{Budgets, Chain, Node, Tap, sql, wait_for};

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, v text)";
const TOTALS: &str = "SELECT count(*), sum(id), min(v), max(v) FROM t";
/// About 1 MB of changes, which compress to half.
const MB: u64 = 3600;

async fn insert(client: &Client, first: u64, rows: u64) {
    let text: Vec<_> = (0..8).map(|part| format!("md5((g * 8 + {part})::text)")).collect();
    let (text, last) = (text.join(" || "), first + rows - 1);
    sql(client, &format!("INSERT INTO t SELECT g, {text} FROM generate_series({first}, {last}) g")).await;
}

fn spool_space(node: &Node) -> u64 {
    node.spool_files().iter().filter_map(|path| path.metadata().ok()).map(|file| file.blocks() * 512).sum()
}

fn has_cause(words: &str) -> impl Fn(&NodeStatus) -> bool {
    move |status| status.cause.iter().any(|cause| cause.contains(words))
}

#[tokio::test]
async fn an_eager_replica_has_nothing_left_to_stage_at_the_commit() {
    let chain = Chain::start(Budgets::default()).await;
    let job = chain.primary.connect().await;
    sql(&job, &format!("{TABLE}; COMMIT; BEGIN")).await;
    insert(&job, 0, 20 * MB).await;
    let logged = chain.streamed().await;

    let [eager, at_commit] = &chain.replicas[..] else { panic!("a replica for each mode") };
    eager.wait_until("has staged it all", |status| status.open_transactions[0].staged_bytes >= logged).await;
    assert_eq!(at_commit.status().await.open_transactions[0].staged_bytes, 0);
    assert_eq!(chain.agree_on("SELECT count(*) FROM t").await, ["0"]);
    sql(&job, "COMMIT").await;
    assert_eq!(chain.agree_on("SELECT count(*) FROM t").await, [(20 * MB).to_string()]);
}

#[tokio::test]
async fn on_a_thin_link_neither_small_nor_modest_commits_wait_for_the_jobs_backlog() {
    let primary = Node::primary(&[]).await;
    let decoder = Node::decoder(&primary, &[]).await;
    let link = Tap::to(&decoder.peer_address).await;
    let mut replica = Node::new(Role::Replica, &["--upstream", &link.address]);
    replica.restart().await;
    let (job, other, reader) = (primary.connect().await, primary.connect().await, replica.connect().await);
    sql(&job, &format!("{TABLE}; COMMIT; BEGIN")).await;
    insert(&job, 1_000_000, 40 * MB).await;

    sql(&other, "INSERT INTO t VALUES (-1, 'small')").await;
    replica.catch_up_with(&primary).await;
    assert_eq!(sql(&reader, "SELECT v FROM t").await, ["small"]);

    insert(&other, 0, 5 * MB).await;
    replica.wait_until("blames the link", has_cause("the link is still delivering")).await;
    link.allow(5_000_000);
    replica.catch_up_with(&primary).await;
    assert_eq!(sql(&reader, "SELECT count(*) FROM t").await, [(5 * MB + 1).to_string()]);
    assert!(
        replica.status().await.open_transactions[0].received_bytes < 10_000_000,
        "most of the job is still to come"
    );

    sql(&job, "COMMIT").await;
    replica.wait_until("blames the link", has_cause("the link is still delivering")).await;
    link.allow(100_000_000);
    replica.catch_up_with(&primary).await;
    assert_eq!(sql(&reader, TOTALS).await, sql(&other, TOTALS).await);
    replica.wait_until("has no complaint", |status| status.cause.is_none()).await;
}

#[tokio::test]
async fn many_jobs_at_once_share_one_budget_and_are_written_once() {
    const JOBS: u64 = 150;
    // With no limit on a chunk's age, only the budget can make the reorder buffer give anything up.
    let decoder = &["--memory", "112MB", "--chunk-age", "1h", "--chunk-size", "100MB"];
    let chain = Chain::start(Budgets { decoder, ..Budgets::default() }).await;
    sql(&chain.primary.connect().await, TABLE).await;
    let descriptors = |node: &Node| std::fs::read_dir(format!("/proc/{}/fd", node.pid().as_raw_pid())).unwrap().count();
    let idle = descriptors(&chain.decoder);

    let jobs = join_all((0..JOBS).map(async |job| {
        let client = chain.primary.connect().await;
        sql(&client, "BEGIN").await;
        insert(&client, job * MB, MB).await;
        client
    }))
    .await;
    chain.decoder.catch_up_with(&chain.primary).await;
    let status = chain.decoder.status().await;
    assert_eq!(status.open_transactions.len() as u64, JOBS);
    assert!(status.totals.chunks > JOBS / 2 && status.memory.buffered_bytes < 10_000_000, "{:?}", status.memory);
    assert!(descriptors(&chain.decoder) < idle + 50, "a spool keeps no file open");

    join_all(jobs.iter().map(|job| sql(job, "COMMIT"))).await;
    assert!(chain.agree_on(TOTALS).await[0].starts_with(&format!("{}|", JOBS * MB)));
    for follower in chain.followers() {
        let NodeStatus { totals, memory, .. } = follower.status().await;
        assert!(memory.peak_bytes <= memory.budget_bytes, "{memory:?}");
        assert!(totals.spool_written_bytes < totals.received_bytes / 100 * 101, "{totals:?}");
    }
}

#[tokio::test]
async fn a_deep_rollback_writes_next_to_nothing_and_gives_its_space_back() {
    let small_segments = &["--segment-size", "2MB"];
    let chain = Chain::start(Budgets { decoder: small_segments, replica: small_segments, primary: &[] }).await;
    let job = chain.primary.connect().await;
    sql(&job, &format!("{TABLE}; COMMIT; BEGIN")).await;
    insert(&job, 0, 10 * MB).await;
    sql(&job, "SAVEPOINT deep").await;
    insert(&job, 10 * MB, 30 * MB).await;
    // A statement ends with its last runs still on their way. A cut comes after them all.
    sql(&job, "SAVEPOINT shallow").await;
    insert(&job, 40 * MB, MB).await;
    sql(&job, "ROLLBACK TO shallow").await;

    let before = chain.followers().map(|follower| follower.wait_until("has them all", |it| it.totals.cuts == 1));
    let before = join_all(before).await;
    sql(&job, "ROLLBACK TO deep").await;
    for (follower, before) in chain.followers().zip(before) {
        let after = follower.wait_until("has the cut", |status| status.totals.cuts == 2).await;
        assert!(after.totals.spool_written_bytes - before.totals.spool_written_bytes < 10_000, "{:?}", after.totals);
        assert!(after.open_transactions[0].cut_bytes > 29_000_000);
        let left = before.disk.spool_bytes / 3;
        wait_for("the space to come back", async || (spool_space(follower) < left).then_some(())).await;
    }

    sql(&job, "SAVEPOINT tiny; DELETE FROM t WHERE id < 3; ROLLBACK TO tiny").await;
    insert(&job, 10 * MB, MB).await;
    sql(&job, "COMMIT").await;
    assert!(chain.agree_on(TOTALS).await[0].starts_with(&format!("{}|{}|", 11 * MB, 11 * MB * (11 * MB - 1) / 2)));
}

#[tokio::test]
async fn a_starved_replica_on_a_small_budget_holds_nobody_back_and_then_drains() {
    let budgets = Budgets { replica: &["--memory", "160MB", "--query-memory", "32MB"], ..Budgets::default() };
    let chain = Chain::start(budgets).await;
    let job = chain.primary.connect().await;
    sql(&job, TABLE).await;
    chain.replicas.iter().for_each(Node::pause);
    insert(&job, 0, 250 * MB).await;
    chain.decoder.catch_up_with(&chain.primary).await;

    chain.replicas.iter().for_each(Node::resume);
    for replica in &chain.replicas {
        replica.catch_up_with(&chain.primary).await;
        let NodeStatus { memory, totals, .. } = replica.status().await;
        assert!(memory.peak_bytes <= 160_000_000 && totals.base_backups == 1, "{memory:?} {totals:?}");
    }
    assert!(chain.agree_on(TOTALS).await[0].starts_with(&format!("{}|", 250 * MB)));
}
