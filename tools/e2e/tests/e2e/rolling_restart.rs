//! The procedure of docs/operate.md: stop a node, start it, and wait for its /health before the next. Here the primary
//! stays up, and so does a job; `voters::membership` restarts voters too.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use freshet_net::status::Role;

use crate::harness::{Budgets, Node, sql, wait_for};

const CLERKS: u32 = 4;
const ROWS_PER_STEP: u32 = 2000;

async fn primary_and_decoders() -> (Node, [Node; 2]) {
    let mut primary = Node::new(Role::Primary, &[&["--init"], Budgets::TINY.primary].concat());
    let flags = [&["--source", &primary.peer_address], Budgets::TINY.decoder].concat();
    let mut decoders = [(); 2].map(|()| Node::new(Role::Decoder, &flags));
    decoders.iter_mut().for_each(Node::start);
    primary.restart().await;
    for decoder in &decoders {
        healthy(decoder).await;
    }
    (primary, decoders)
}

async fn healthy(node: &Node) {
    wait_for("/health", async || node.get("/health").await.filter(|(code, _)| *code == 200)).await;
}

/// A node stays down until more orders have been acknowledged, so a restart that stopped commits would hang.
#[tokio::test]
async fn it_loses_nothing_and_stops_no_commit() {
    let (primary, mut decoders) = primary_and_decoders().await;
    let first = Node::replica(&[&decoders[0], &decoders[1]], Budgets::TINY.replica).await;
    let second = Node::replica(&[&first, &decoders[1], &decoders[0]], Budgets::TINY.replica).await;
    let mut replicas = [first, second];
    let billing = primary.connect().await;
    sql(&billing, "CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE invoices (id int PRIMARY KEY)").await;

    let (begun, taken, closing) =
        (Arc::new(AtomicU32::new(0)), Arc::new(AtomicU32::new(0)), Arc::new(AtomicBool::new(false)));
    let mut clerks = Vec::new();
    for _ in 0..CLERKS {
        let (client, begun, taken, closing) = (primary.connect().await, begun.clone(), taken.clone(), closing.clone());
        clerks.push(tokio::spawn(async move {
            while !closing.load(Relaxed) {
                sql(&client, &format!("INSERT INTO orders VALUES ({})", begun.fetch_add(1, Relaxed) + 1)).await;
                taken.fetch_add(1, Relaxed);
            }
        }));
    }

    sql(&billing, "BEGIN").await;
    let mut invoices = 0;
    for _ in 0..2 {
        for node in decoders.iter_mut().chain(&mut replicas) {
            assert!(node.terminate().await.success());
            let before = begun.load(Relaxed);
            wait_for("orders while a node is down", async || (taken.load(Relaxed) > before + 50).then_some(())).await;
            let rows = format!("generate_series({}, {})", invoices + 1, invoices + ROWS_PER_STEP);
            let undone = format!("SAVEPOINT s; INSERT INTO invoices SELECT -g FROM {rows} g; ROLLBACK TO s");
            sql(&billing, &format!("INSERT INTO invoices SELECT g FROM {rows} g; {undone}")).await;
            invoices += ROWS_PER_STEP;
            node.start();
            healthy(node).await;
        }
    }
    sql(&billing, "COMMIT").await;
    closing.store(true, Relaxed);
    futures::future::try_join_all(clerks).await.unwrap();

    let orders = taken.load(Relaxed);
    for replica in &replicas {
        replica.catch_up_with(&primary).await;
        for (table, rows) in [("orders", orders), ("invoices", invoices)] {
            let found = sql(&replica.connect().await, &format!("SELECT count(*), min(id), max(id) FROM {table}")).await;
            assert_eq!(found, [format!("{rows}|1|{rows}")]);
        }
        assert_eq!(replica.status().await.totals.base_backups, 0, "it went on from its own files");
    }
}
