//! The definitions and plans that sessions keep stay within a replica's budget.

use futures::future::join_all;

use crate::harness::{Node, sql};
use crate::postgres_source::Trio;

fn columns(count: usize, name: &str) -> String {
    (1..count).map(|number| format!(", {name}_{number} int")).collect()
}

async fn small_replica(trio: &Trio) -> Node {
    let replica = Node::replica(&[&trio.decoder], &["--memory", "256MB", "--query-memory", "128MB"]).await;
    trio.catch_up(&replica).await;
    replica
}

#[tokio::test]
async fn a_prepared_star_counts_for_all_its_columns() {
    let trio = Trio::start(&format!("CREATE TABLE wide (id int PRIMARY KEY {})", columns(1000, "c"))).await;
    let replica = small_replica(&trio).await;
    let session = replica.connect().await;
    let prepare_until_refused = async {
        for id in 0..u16::MAX {
            session.batch_execute(&format!("PREPARE p{id} AS SELECT * FROM wide WHERE id = {id}")).await?;
        }
        Ok::<_, tokio_postgres::Error>(())
    };
    let refusal = replica.watch_memory().await.during(prepare_until_refused).await.unwrap_err();
    assert_eq!(refusal.code().unwrap().code(), "53200");
}

#[tokio::test]
async fn open_snapshots_and_listings_share_the_definitions() {
    let partitions = (0..60).map(|id| format!("CREATE TABLE part_{id} PARTITION OF wide FOR VALUES IN ({id});"));
    let parent = format!("CREATE TABLE wide (id int PRIMARY KEY {}) PARTITION BY LIST (id);", columns(1000, "c"));
    let trio = Trio::start(&(parent + &String::from_iter(partitions))).await;
    let (replica, mut sessions) = (small_replica(&trio).await, Vec::new());
    let open_snapshots = async {
        for number in 0..40 {
            trio.run(&format!("CREATE TABLE import_{number} (id int PRIMARY KEY)")).await;
            sessions.push(trio.catch_up(&replica).await);
            sql(&sessions[number], "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM wide").await;
        }
        join_all(sessions.iter().map(|session| sql(session, "SELECT count(*) FROM freshet_tables"))).await
    };
    replica.watch_memory().await.during(open_snapshots).await;
}
