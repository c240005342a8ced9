//! Many jobs at once, on voters with the least memory.

use std::cell::Cell;

use futures::future::join_all;
use tokio_postgres::Client;

use super::orders::execute;
use crate::harness::{Group, Node, Shows, assert_right_or_refused, expect_failure, rows_or_refusal, sql};

const JOBS: usize = 300;
const STEPS: usize = 4;
/// Of 280 bytes, so a job writes about 1 MB.
const ROWS_IN_A_STEP: usize = 900;

/// The jobs keep in step, so all are open together.
#[tokio::test]
async fn three_hundred_open_jobs_fit_a_leader() {
    let group = Group::start(3, &["--memory", "256MB"]).await;
    let url = group.write_url();
    execute(&url, "CREATE TABLE IF NOT EXISTS work (id int PRIMARY KEY, body text)").await;
    let leader = &group.voters[group.leader().await];
    let mut clients = Vec::new();
    for _ in 0..JOBS {
        clients.push(leader.connect().await);
    }
    let jobs = async {
        join_all(clients.iter().map(|client| sql(client, "BEGIN"))).await;
        for step in 0..STEPS {
            let steps = clients.iter().enumerate().map(async |(job, client)| {
                let first = (job * STEPS + step) * ROWS_IN_A_STEP;
                let keys = format!("generate_series({first}, {first} + {ROWS_IN_A_STEP} - 1) g");
                sql(client, &format!("INSERT INTO work SELECT g, repeat(md5(g::text), 8) FROM {keys}")).await
            });
            join_all(steps).await;
        }
        join_all(clients.iter().map(|client| sql(client, "COMMIT"))).await;
    };
    let watch = leader.watch_memory().await;
    watch.during(jobs).await;
}

/// Any of them may be refused.
#[tokio::test]
async fn twelve_hundred_jobs_that_write_at_once_fit_a_primary() {
    let primary = Node::primary(&["--memory", "256MB"]).await;
    sql(&primary.connect().await, "CREATE TABLE work (id int PRIMARY KEY, body text)").await;
    let mut clients = Vec::new();
    for _ in 0..4 * JOBS {
        clients.push(primary.connect().await);
    }
    let jobs = join_all(clients.iter().enumerate().map(async |(job, client)| {
        let rows = (0..300).map(|row| format!("({}, '{}')", row * 4 * JOBS + job, "x".repeat(280)));
        let insert = format!("BEGIN; INSERT INTO work VALUES {}", Vec::from_iter(rows).join(", "));
        client.batch_execute(&insert).await.is_ok()
    }));
    let watch = primary.watch_memory().await;
    watch.during(jobs).await;
}

async fn least_primary_and_clients(tables: &str, count: usize) -> (Node, Vec<Client>) {
    let primary = Node::primary(&["--memory", "256MB"]).await;
    sql(&primary.connect().await, tables).await;
    let mut clients = Vec::new();
    for _ in 0..count {
        clients.push(primary.connect().await);
    }
    (primary, clients)
}

/// Their statements are short, so none waits its turn to be parsed. None may be refused.
#[tokio::test]
async fn twelve_hundred_jobs_that_make_their_own_rows_fit_a_primary() {
    let table = "CREATE TABLE work (id int PRIMARY KEY, body text)";
    let (primary, clients) = least_primary_and_clients(table, 4 * JOBS).await;
    let jobs = join_all(clients.iter().enumerate().map(async |(job, client)| {
        let rows = format!("SELECT g * {} + {job}, repeat('x', 600) FROM generate_series(1, 256) g", 4 * JOBS);
        sql(client, &format!("BEGIN; INSERT INTO work {rows}")).await
    }));
    primary.watch_memory().await.during(jobs).await;
}

#[tokio::test]
async fn twelve_hundred_writes_that_wait_do_not_keep_their_trees() {
    let table = "CREATE TABLE work (id int PRIMARY KEY); INSERT INTO work VALUES (0)";
    let (primary, clients) = least_primary_and_clients(table, 4 * JOBS).await;
    let holder = primary.connect().await;
    sql(&holder, "BEGIN; DELETE FROM work").await;
    // Just too short to be counted.
    let sum = vec!["abs(g)"; 130].join("+");
    let insert = format!("INSERT INTO work SELECT {sum} FROM generate_series(0, 0) g ON CONFLICT DO NOTHING");
    let all_wait = async {
        primary.wait_until("has them all", |status| status.lock_waits == clients.len() as u64).await;
        sql(&holder, "ROLLBACK").await
    };
    let writes = join_all(clients.iter().map(|client| sql(client, &insert)));
    primary.watch_memory().await.during(async { tokio::join!(writes, all_wait) }).await;
}

#[tokio::test]
async fn three_hundred_jobs_that_insert_the_rows_of_a_report_fit_a_primary() {
    let tables =
        "CREATE TABLE work (id int PRIMARY KEY, body text); CREATE TABLE source (id int PRIMARY KEY, body text);
        INSERT INTO source SELECT g, repeat('x', 600) FROM generate_series(1, 2000) g";
    let (primary, clients) = least_primary_and_clients(tables, JOBS).await;
    let jobs = join_all(clients.iter().enumerate().map(async |(job, client)| {
        let insert = format!("BEGIN; INSERT INTO work SELECT id * {JOBS} + {job}, body FROM source WHERE id % 2 = 1");
        assert_right_or_refused(rows_or_refusal(client, &insert).await, &[], &["53200"]);
    }));
    primary.watch_memory().await.during(jobs).await;
}

#[tokio::test]
async fn wide_rows_that_values_and_updates_compute_fit_a_primary() {
    let table = format!(
        "CREATE TABLE work (id int PRIMARY KEY, body text); INSERT INTO work SELECT g, '' FROM generate_series(0, {JOBS}) g"
    );
    let (primary, clients) = least_primary_and_clients(&table, JOBS).await;
    for write in [
        "UPDATE work SET body = repeat(md5(id::text), 32000) WHERE id = JOB",
        "INSERT INTO work VALUES (-1 - JOB, repeat(md5('JOB'), 32000))",
    ] {
        let jobs = join_all(clients.iter().enumerate().map(async |(job, client)| {
            sql(client, &format!("BEGIN; {}", write.replace("JOB", &job.to_string()))).await;
            sql(client, "ROLLBACK").await
        }));
        primary.watch_memory().await.during(jobs).await;
    }
}

/// With the client that has run `hold`.
async fn held_primary(hold: &str, count: usize) -> (Node, Vec<Client>, Client) {
    let table = "CREATE TABLE work (id int PRIMARY KEY); INSERT INTO work VALUES (0)";
    let (primary, clients) = least_primary_and_clients(table, count).await;
    let holder = primary.connect().await;
    sql(&holder, hold).await;
    (primary, clients, holder)
}

/// The waiters are let go once all of them wait, or have been refused.
async fn assert_waiters_fit(held: (Node, Vec<Client>, Client), write: impl AsyncFn(&Client) -> bool) {
    let ((primary, clients, holder), ended) = (held, Cell::new(0));
    let all_wait = async {
        primary.wait_until("has them all", |status| status.lock_waits + ended.get() == clients.len() as u64).await;
        sql(&holder, "ROLLBACK").await
    };
    let writes = join_all(clients.iter().map(async |client| {
        let is_done = write(client).await;
        ended.update(|ended| ended + 1);
        is_done
    }));
    let (done, _) = primary.watch_memory().await.during(async { tokio::join!(writes, all_wait) }).await;
    assert!(done.iter().all(|&is_done| is_done), "a write has failed");
}

/// They are all connected beforehand, and so fill their batches at the same time.
#[tokio::test]
async fn inserts_that_come_together_and_wait_with_a_full_batch_fit_a_primary() {
    let insert = "INSERT INTO work SELECT 0, repeat('d', 4000) FROM generate_series(1, 256) ON CONFLICT DO NOTHING";
    let hold = "BEGIN; ALTER TABLE work ADD body text; COMMIT; BEGIN; DELETE FROM work";
    let write = async |client: &Client| {
        assert_right_or_refused(rows_or_refusal(client, insert).await, &[], &["53200"]);
        true
    };
    assert_waiters_fit(held_primary(hold, 4 * JOBS).await, write).await;
}

#[tokio::test]
async fn writes_that_wait_do_not_keep_the_trees_of_the_statements_after_them() {
    let text = format!("DELETE FROM work WHERE id = 0;{}", "(SELECT 1);".repeat(85));
    assert_waiters_fit(held_primary("BEGIN; DELETE FROM work", 100).await, async |client| {
        client.batch_execute(&text).await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn other_short_writes_that_wait_with_their_trees_fit_a_primary() {
    let sum = vec!["abs(g)"; 125].join("+");
    let insert = format!("INSERT INTO work SELECT {sum} FROM generate_series(0, 0) g ON CONFLICT DO NOTHING");
    let with_subquery = insert.replace("SELECT", "SELECT (SELECT min(id) FROM work) +");
    let (row_lock, numbers) = ("BEGIN; DELETE FROM work", Cell::new(0));
    let simple = async |client: &Client, text: &str| client.batch_execute(text).await.is_ok();
    let unnamed = async |client: &Client| {
        numbers.update(|number| number + 1);
        client.query_typed(&insert.replace("SELECT", &format!("SELECT 0 * {} +", numbers.get())), &[]).await.is_ok()
    };
    let behind_ddl = assert_waiters_fit(held_primary("BEGIN; TRUNCATE work", 500).await, async |client| {
        simple(client, &insert).await
    });
    expect_failure("short-statements-wait-with-their-trees", Shows::Saying("the node has held"), behind_ddl).await;
    let with_subquery =
        assert_waiters_fit(held_primary(row_lock, 500).await, async |client| simple(client, &with_subquery).await);
    expect_failure("short-statements-wait-with-their-trees", Shows::Saying("the node has held"), with_subquery).await;
    expect_failure(
        "short-statements-wait-with-their-trees",
        Shows::Saying("the node has held"),
        assert_waiters_fit(held_primary(row_lock, 500).await, unnamed),
    )
    .await;
}

#[tokio::test]
async fn twelve_hundred_jobs_that_each_make_a_wide_row_fit_a_primary() {
    let (primary, clients) =
        least_primary_and_clients("CREATE TABLE work (id int PRIMARY KEY, body text)", 4 * JOBS).await;
    let jobs = join_all(clients.iter().enumerate().map(async |(job, client)| {
        let insert = format!(
            "BEGIN; INSERT INTO work SELECT g, repeat(md5(g::text), 8000) FROM generate_series({job}, {job}) g"
        );
        assert_right_or_refused(rows_or_refusal(client, &insert).await, &[], &["53200"]);
    }));
    primary.watch_memory().await.during(jobs).await;
}
