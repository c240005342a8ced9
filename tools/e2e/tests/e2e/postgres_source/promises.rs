//! Steps and checks for stories in which a node may stop, or never catch up.

use std::time::Duration;

use freshet_net::status::NodeStatus;
use tokio_postgres::Client;

use super::{Trio, decoder_at};
use crate::harness::{Node, Postgres, connect, reads_wal, sql, wait_for};

pub const PGOUTPUT: [&str; 2] = ["--read", "pgoutput"];
pub const WAL: [&str; 2] = ["--read", "wal"];

pub async fn follow(postgres: Postgres, decoder_flags: &[&str]) -> Trio {
    let mut decoder = decoder_at(&postgres.address, decoder_flags);
    decoder.restart().await;
    Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres }
}

/// The trio's own statements still go to the database `postgres`.
pub async fn follow_database(postgres: Postgres, database: &str, decoder_flags: &[&str]) -> Trio {
    let mut decoder = decoder_at(&postgres.address, decoder_flags);
    decoder.flags[1] = decoder.flags[1].replace("/postgres?", &format!("/{database}?"));
    decoder.restart().await;
    Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres }
}

pub async fn log_in(postgres: &Postgres, user: &str, database: &str) -> Client {
    connect(&format!("postgres://{user}@{}/{database}", postgres.address)).await.unwrap()
}

pub async fn drop_slots(postgres: &Postgres) {
    let source = postgres.connect().await;
    let drop = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots";
    wait_for("the slot to be idle", async || source.simple_query(drop).await.ok()).await;
}

pub async fn wait_for_log(node: &Node, phrase: &str) {
    wait_for(&format!("the {} to say {phrase:?}", node.role), async || node.log().contains(phrase).then_some(())).await;
}

pub async fn wait_for_row(source: &Client, query: &str) {
    wait_for(query, async || sql(source, query).await.pop()).await;
}

/// Gives a node the time to do something that it need not do. Returns whether it did.
pub async fn allow_for(seconds: u64, deed: impl Future<Output = ()>) -> bool {
    tokio::time::timeout(Duration::from_secs(seconds), deed).await.is_ok()
}

/// Until then the replica may refuse the query, or the connection. It writes nothing to the source, and prints each
/// other answer once.
pub async fn wait_for_answer(replica: &Node, query: &str, wanted: &str) {
    let mut last = None;
    wait_for(&format!("{query} to give {wanted}"), async || {
        let ask = async { connect(&replica.url()).await?.query_opt(&format!("SELECT ({query})::text"), &[]).await };
        let answer = match ask.await {
            Ok(row) => row.and_then(|row| row.get::<_, Option<String>>(0)).unwrap_or_default(),
            Err(error) => error.as_db_error().map_or(error.to_string(), |said| said.to_string()),
        };
        if answer != wanted && last.replace(answer.clone()).as_ref() != Some(&answer) {
            println!("{query}: {answer}");
        }
        (answer == wanted).then_some(())
    })
    .await;
}

/// Fails as soon as the node logs an open bug's symptom. Like `within`, it goes with the marker.
pub async fn unless_logged(node: &Node, symptom: &str, work: impl Future<Output = ()>) {
    tokio::select! {
        () = wait_for_log(node, symptom) => panic!("the {} says {symptom:?}", node.role),
        () = work => {}
    }
}

/// Fails as soon as the node's peak has passed its budget.
pub async fn assert_fits(node: &Node, work: impl Future<Output = ()>) {
    let check = async || {
        let memory = node.status().await.memory;
        assert!(memory.peak_bytes <= memory.budget_bytes, "the {}: {memory:?}", node.role);
    };
    let watch = async {
        loop {
            check().await;
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! {
        () = watch => {}
        () = work => check().await,
    }
}

/// Whether a decoder's copy of all tables waits for an open writer, as it then does until that ends. A logical slot
/// cannot be made meanwhile. A physical one can, and then the writer's table waits.
pub(super) fn is_copy_held_by_a_job(status: &NodeStatus) -> bool {
    let words = if reads_wal() { "waits for the open transaction" } else { "a copy must wait" };
    status.cause.iter().any(|cause| cause.contains(words))
}
