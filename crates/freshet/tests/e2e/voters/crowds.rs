//! Many jobs at once, on voters with the least memory.

use futures::future::join_all;

use super::orders::execute;
use crate::harness::{Group, Node, Shows, expect_failure, sql, take_turn};

const JOBS: usize = 300;
const STEPS: usize = 4;
/// Of 280 bytes, so a job writes about 1 MB.
const ROWS_IN_A_STEP: usize = 900;

/// The jobs keep in step, so all are open together.
#[tokio::test]
async fn three_hundred_open_jobs_fit_a_leader() {
    let _turn = take_turn().await;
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
    let _turn = take_turn().await;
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
    expect_failure("a-thousand-jobs-take-a-leader-over-its-budget", Shows::Sometimes, async {
        watch.during(jobs).await;
    })
    .await;
}
