//! `--memory` bounds the whole process, however many clients come at once, and waiting for it deadlocks nobody.

use freshet_net::status::Role;
use futures::future::join_all;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::harness::{LEAST_REPLICA, Node, assert_mentions, error_of, sql};

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, v text)";
const CROWD: usize = 600;

async fn small_primary() -> Node {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let primary = Node::primary(&["--memory", "320MB"]).await;
    sql(&primary.connect().await, TABLE).await;
    primary
}

/// Connects them all, and only then lets each do its work.
async fn together(node: &Node, clients: usize, work: impl AsyncFn(usize, &Client)) {
    let mut connected = Vec::new();
    for _ in 0..clients {
        connected.push(node.connect().await);
    }
    join_all(connected.iter().enumerate().map(|(index, client)| work(index, client))).await;
}

async fn assert_within_budget(node: &Node) {
    let memory = node.status().await.memory;
    assert!(memory.peak_bytes <= memory.budget_bytes, "{memory:?}");
}

async fn fill(primary: &Node, rows: usize, row_bytes: usize) {
    let fill = format!("INSERT INTO t SELECT g, repeat('a', {row_bytes}) FROM generate_series(0, {rows} - 1) g");
    sql(&primary.connect().await, &fill).await;
}

fn update_by_list(keys: std::ops::Range<usize>) -> String {
    let keys: Vec<_> = keys.map(|key| key.to_string()).collect();
    format!("UPDATE t SET v = v || 'b' WHERE id IN ({})", keys.join(", "))
}

#[tokio::test]
async fn a_crowd_of_jobs_fits() {
    let primary = small_primary().await;
    fill(&primary, CROWD * 100, 1).await;
    together(&primary, CROWD, async |job, client| {
        sql(client, "BEGIN").await;
        for first in [job * 100, job * 100 + 50] {
            sql(client, &format!("UPDATE t SET v = repeat('b', 8000) WHERE id >= {first} AND id < {first} + 50")).await;
        }
        sql(client, "COMMIT").await;
    })
    .await;
    assert_eq!(sql(&primary.connect().await, "SELECT min(length(v)) FROM t").await, ["8000"]);
    assert_within_budget(&primary).await;
}

#[tokio::test]
async fn long_statements_and_long_messages_wait_their_turn() {
    let primary = small_primary().await;
    fill(&primary, 150 * 2000, 1).await;
    together(&primary, 150, async |job, client| drop(sql(client, &update_by_list(job * 2000..(job + 1) * 2000)).await))
        .await;
    let wide = "c".repeat(3 << 20);
    together(&primary, 60, async |row, client| {
        client.execute("UPDATE t SET v = $1 WHERE id = $2", &[&wide, &(row as i32)]).await.unwrap();
    })
    .await;
    assert_within_budget(&primary).await;
    assert_eq!(sql(&primary.connect().await, "SELECT count(*) FROM t WHERE v = 'ab'").await, ["299940"]);
}

#[tokio::test]
async fn a_locks_holder_goes_on_though_its_waiters_have_all_the_memory() {
    let primary = small_primary().await;
    fill(&primary, 2000, 1).await;
    let (holder, update) = (primary.connect().await, update_by_list(0..2000));
    sql(&holder, "BEGIN; UPDATE t SET v = 'b' WHERE id = 0").await;
    let waiters = together(&primary, 12, async |_, client| drop(sql(client, &update).await));
    let holder = async {
        primary.wait_until("has waiters", |status| status.lock_waits >= 4).await;
        sql(&holder, &format!("{update}; COMMIT")).await
    };
    tokio::join!(waiters, holder);
    assert_eq!(sql(&primary.connect().await, "SELECT min(length(v)), max(length(v)) FROM t").await, ["14|14"]);
}

#[tokio::test]
async fn a_crowd_of_reports_fits_a_replica() {
    let primary = small_primary().await;
    let decoder = Node::decoder(&primary, &[]).await;
    let replica = Node::replica(&[&decoder], &["--memory", "160MB", "--query-memory", "64MB"]).await;
    fill(&primary, 2000, 1000).await;
    replica.catch_up_with(&primary).await;
    together(&replica, CROWD, async |_, client| {
        assert_eq!(sql(client, "SELECT sum(length(v)) FROM t").await, ["2000000"]);
        assert_eq!(sql(client, "SELECT v FROM t WHERE id < 200").await.len(), 200);
    })
    .await;
    assert_within_budget(&replica).await;
}

#[tokio::test]
async fn a_crowd_takes_turns_at_wide_rows() {
    const ROWS: usize = 4;
    const ROW_BYTES: usize = 15 << 20;
    let primary = Node::primary(&["--memory", "640MB"]).await;
    let decoder = Node::decoder(&primary, &[]).await;
    let mut replica = Node::replica(&[&decoder], &["--memory", "256MB"]).await;
    sql(&primary.connect().await, TABLE).await;
    fill(&primary, ROWS, ROW_BYTES).await;
    replica.catch_up_with(&primary).await;
    replica.restart().await;
    for node in [&primary, &replica] {
        together(node, 40, async |index, client| {
            let by_key_or_report = ["id", "id + 0"][index / ROWS % 2];
            let query = format!("SELECT v FROM t WHERE {by_key_or_report} = {}", index % ROWS);
            assert_eq!(sql(client, &query).await[0].len(), ROW_BYTES);
        })
        .await;
        assert_within_budget(node).await;
    }
}

#[tokio::test]
async fn ordinary_rows_do_not_wait_for_a_reader_of_wide_ones() {
    let primary = small_primary().await;
    fill(&primary, 2, 8 << 20).await;
    let (mut reader, other) = (primary.connect().await, primary.connect().await);
    let transaction = reader.transaction().await.unwrap();
    let portal = transaction.bind("SELECT v FROM t", &[]).await.unwrap();
    transaction.query_portal(&portal, 1).await.unwrap();

    sql(&other, "INSERT INTO t VALUES (2, 'a'); UPDATE t SET v = 'b' WHERE id = 2").await;
    assert_eq!(sql(&other, "SELECT max(v) FROM t WHERE id >= 2").await, ["b"]);
    let wide_read = "SET statement_timeout = 100; COMMIT; SELECT length(v) FROM t WHERE id = 1";
    assert_eq!(other.batch_execute(wide_read).await.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
    transaction.commit().await.unwrap();
    assert_eq!(sql(&primary.connect().await, "SELECT length(v) FROM t WHERE id = 1").await, ["8388608"]);
}

#[test]
fn a_budget_that_cannot_be_kept_is_refused() {
    for (role, flags, least) in [
        (Role::Primary, ["--memory", "100MB", "--voters", "127.0.0.1:1"], "256MB"),
        (Role::Decoder, ["--memory", "10MB", "--source", "127.0.0.1:1"], "64MB"),
        (Role::Replica, ["--memory", "100MB", "--upstream", "127.0.0.1:1"], "128MB"),
        (Role::Replica, ["--query-memory", "1MB", "--upstream", "127.0.0.1:1"], "32MB"),
    ] {
        assert_mentions(&error_of(&mut Node::new(role, &flags).command()), &[flags[0], least]);
    }
}

#[tokio::test]
async fn a_job_that_empties_a_wide_table_before_each_batch_fits_on_the_primary_and_the_replica() {
    let primary = Node::primary(&["--memory", "256MB"]).await;
    let decoder = Node::decoder(&primary, &[]).await;
    let replica = Node::replica(&[&decoder], LEAST_REPLICA).await;
    let (job, columns) =
        (primary.connect().await, String::from_iter((0..500).map(|it| format!(", attribute_{it} text"))));
    sql(&job, &format!("CREATE TABLE staging (id int PRIMARY KEY {columns})")).await;
    sql(&job, "BEGIN").await;
    for batch in 0..3000 {
        sql(&job, &format!("TRUNCATE staging; INSERT INTO staging VALUES ({batch})")).await;
    }
    assert_within_budget(&replica).await;
    sql(&job, "SAVEPOINT last; TRUNCATE staging; ROLLBACK TO last; INSERT INTO staging VALUES (0); COMMIT").await;
    replica.catch_up_with(&primary).await;
    for node in [&primary, &replica] {
        assert_eq!(sql(&node.connect().await, "SELECT id FROM staging ORDER BY id").await, ["0", "2999"]);
        assert_within_budget(node).await;
    }
}
