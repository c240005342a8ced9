//! Transfers between accounts on the source, and a reader on a replica that checks every answer, while a test
//! breaks what lies between them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::harness::{Node, connect, wait_for};

pub const ACCOUNTS: &str = "CREATE TABLE accounts (id int PRIMARY KEY, balance int, transfers int);
                            INSERT INTO accounts SELECT g, 0, 0 FROM generate_series(0, 9) g;";
const WRITERS: u32 = 3;
const PAUSE: Duration = Duration::from_millis(2);

pub struct Load {
    writers: JoinSet<()>,
    reader: JoinSet<()>,
    acknowledged: Arc<AtomicU64>,
    shown: Arc<AtomicU64>,
}

impl Load {
    /// `hosts` is a list, of which the writers take the primary. The rows of `orders` must come in whole `job_rows`.
    pub fn start(hosts: &str, replica: &Node, job_rows: i64) -> Load {
        let (writers, reader, acknowledged, shown) = Default::default();
        let mut load = Load { writers, reader, acknowledged, shown };
        let url = format!("postgres://freshet@{hosts}/postgres?target_session_attrs=read-write");
        for writer in 0..WRITERS {
            load.writers.spawn(write(url.clone(), writer, load.acknowledged.clone()));
        }
        load.reader.spawn(read(replica.url(), job_rows, load.shown.clone()));
        load
    }

    /// Waits until the replica shows transfers that were made after this call.
    pub async fn flows(&mut self) {
        let target = self.acknowledged.load(Relaxed).max(self.shown.load(Relaxed)) + 20;
        wait_for("new transfers to show", async || {
            self.reader.try_join_next().transpose().expect("the reader saw only what the source had");
            (self.shown.load(Relaxed) >= target).then_some(())
        })
        .await;
    }

    pub async fn stop(mut self) {
        self.flows().await;
        self.writers.shutdown().await;
    }
}

async fn write(url: String, writer: u32, acknowledged: Arc<AtomicU64>) {
    let (from, to) = (2 * writer, 2 * writer + 1);
    let transfer = format!(
        "UPDATE accounts SET balance = balance - 7, transfers = transfers + 1 WHERE id = {from};
         UPDATE accounts SET balance = balance + 7 WHERE id = {to}"
    );
    loop {
        if let Ok(client) = connect(&url).await {
            while client.batch_execute(&transfer).await.is_ok() {
                acknowledged.fetch_add(1, Relaxed);
                sleep(PAUSE).await;
            }
        }
        sleep(PAUSE).await;
    }
}

async fn read(url: String, job_rows: i64, shown: Arc<AtomicU64>) {
    let query = "SELECT sum(balance), sum(transfers), (SELECT count(*) FROM orders) FROM accounts";
    loop {
        if let Ok(client) = connect(&url).await {
            while let Ok(row) = client.query_one(query, &[]).await {
                let [balance, transfers, orders] = [0, 1, 2].map(|column| row.get::<_, i64>(column));
                assert_eq!((balance, orders % job_rows), (0, 0), "part of a transaction shows");
                assert!(shown.swap(transfers as u64, Relaxed) <= transfers as u64, "the replica has gone back");
                sleep(5 * PAUSE).await;
            }
        }
        sleep(5 * PAUSE).await;
    }
}
