//! Writers that follow the leader, and remember which of their commits were acknowledged.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::SeqCst};
use std::time::{Duration, Instant};

use freshet_net::sql_client::Server;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_postgres::Client;

use crate::harness::{DEADLINE, Node, connect, wait_for};

const WRITERS: usize = 3;
const SOME: usize = 30;

/// No two orders of a test share an id, even on two histories.
static LAST_ID: AtomicI32 = AtomicI32::new(0);

pub struct Orders {
    url: String,
    acknowledged: Arc<Mutex<BTreeSet<i32>>>,
    is_closing: Arc<AtomicBool>,
    writers: JoinSet<()>,
}

impl Orders {
    /// Returns once some have been taken.
    pub async fn start(url: &str) -> Orders {
        let (acknowledged, is_closing) = Default::default();
        let mut orders = Orders { url: url.to_owned(), acknowledged, is_closing, writers: JoinSet::new() };
        for _ in 0..WRITERS {
            let (url, acknowledged, is_closing) =
                (url.to_owned(), orders.acknowledged.clone(), orders.is_closing.clone());
            orders.writers.spawn(async move {
                while !is_closing.load(SeqCst) {
                    let client = session(&url).await;
                    while let Some(id) = order(&client).await {
                        acknowledged.lock().insert(id);
                        if is_closing.load(SeqCst) {
                            return;
                        }
                        sleep(Duration::from_millis(2)).await;
                    }
                }
            });
        }
        orders.go_on().await;
        orders
    }

    /// Waits until some that are begun from now on have been acknowledged.
    pub async fn go_on(&self) {
        let before = LAST_ID.load(SeqCst);
        wait_for("more orders", async || (self.acknowledged.lock().range(before + 1..).count() >= SOME).then_some(()))
            .await;
    }

    pub async fn finish(self) -> Taken {
        self.is_closing.store(true, SeqCst);
        self.writers.join_all().await;
        let last = Taken::one(&self.url).await;
        let mut ids = std::mem::take(&mut *self.acknowledged.lock());
        ids.insert(last.last);
        Taken { ids, ..last }
    }
}

pub struct Taken {
    pub ids: BTreeSet<i32>,
    /// It committed after all the others.
    pub last: i32,
}

impl Taken {
    pub async fn one(url: &str) -> Taken {
        let last = wait_for("an order to be taken", async || order(&session(url).await).await).await;
        Taken { ids: [last].into(), last }
    }

    pub async fn are_all_on(&self, node: &Node) {
        let has_last = |shown: &BTreeSet<i32>| shown.contains(&self.last);
        let shown = wait_for("the last order to show", async || shown_by(node).await.filter(has_last)).await;
        assert_eq!(Vec::from_iter(self.ids.difference(&shown)), [&0; 0], "acknowledged orders are lost");
    }
}

/// `None` if the node does not answer.
pub async fn shown_by(node: &Node) -> Option<BTreeSet<i32>> {
    let rows = connect(&node.url()).await.ok()?.query("SELECT id FROM orders", &[]).await.ok()?;
    let ids: BTreeSet<i32> = rows.iter().map(|row| row.get(0)).collect();
    assert!(ids.first().is_none_or(|&id| id > 0), "a row of a job that never committed shows");
    Some(ids)
}

/// Its id, if it was acknowledged.
pub async fn order(client: &Client) -> Option<i32> {
    let id = LAST_ID.fetch_add(1, SeqCst) + 1;
    client.simple_query(&format!("INSERT INTO orders VALUES ({id})")).await.ok().map(|_| id)
}

pub async fn session(url: &str) -> Client {
    let server: Server = url.parse().unwrap();
    let deadline = Instant::now() + DEADLINE;
    loop {
        match server.connect().await {
            Ok((client, _)) => return client,
            Err(error) => assert!(Instant::now() < deadline, "no leader takes a session: {error:#}"),
        }
        sleep(Duration::from_millis(20)).await;
    }
}

/// Runs statements until they succeed, so they must be harmless to repeat. Returns their session.
pub async fn execute(url: &str, statements: &str) -> Client {
    wait_for(statements, async || {
        let client = session(url).await;
        client.simple_query(statements).await.ok().map(|_| client)
    })
    .await
}
