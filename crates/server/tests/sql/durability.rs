//! What the front does when its node is slow to sync, fails to, or is not ready.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use freshet_primary::Primary;
use freshet_types::database::{Database, Isolation, Transaction};
use freshet_types::{Fault, Lsn, SqlError, SqlResult, SqlState};
use tokio::sync::{Notify, watch};

use crate::node::{Front, Node};
use crate::wire::Wire;

/// The primary, but nothing is durable until the test gives its verdict.
struct Gate {
    primary: Primary,
    asked: Notify,
    verdict: watch::Sender<Option<bool>>,
    ready: AtomicBool,
    has_ended: watch::Sender<bool>,
}

#[async_trait]
impl Database for Gate {
    fn begin(&self, isolation: Isolation) -> SqlResult<Box<dyn Transaction>> {
        match self.ready.load(Ordering::SeqCst) {
            true => self.primary.begin(isolation),
            false => Err(SqlError::new(SqlState::CANNOT_CONNECT_NOW, "catching up")),
        }
    }

    fn is_replica(&self) -> bool {
        false
    }

    fn position(&self) -> SqlResult<Lsn> {
        self.primary.position()
    }

    async fn durable(&self, lsn: Lsn) -> SqlResult<()> {
        self.asked.notify_one();
        let synced = *self.verdict.subscribe().wait_for(Option::is_some).await.unwrap() == Some(true);
        if synced { self.primary.durable(lsn).await } else { Err(Fault::Stopping.into()) }
    }

    async fn ended(&self) {
        self.has_ended.subscribe().wait_for(|&has_ended| has_ended).await.unwrap();
    }
}

async fn gated(node: &Node) -> (Arc<Gate>, Front, Wire) {
    let (asked, verdict) = (Notify::new(), watch::Sender::new(None));
    let gate = Arc::new(Gate {
        primary: node.primary.clone(),
        asked,
        verdict,
        ready: true.into(),
        has_ended: Default::default(),
    });
    let front = node.front_for(gate.clone());
    let wire = Wire::log_in(&front.address).await;
    (gate, front, wire)
}

#[tokio::test]
async fn replies_wait_for_the_log_while_later_transactions_run() {
    let node = Node::start().await;
    let (gate, _front, mut wire) = gated(&node).await;
    wire.query("INSERT INTO t VALUES (4)").send().await;
    gate.asked.notified().await;
    wire.query("INSERT INTO t VALUES (4)").query("INSERT INTO t VALUES (5)").send().await;
    let observer = node.client().await;
    while observer.query("SELECT k FROM t WHERE k = 5", &[]).await.unwrap().is_empty() {}
    assert_eq!(wire.socket.try_read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    gate.verdict.send_replace(Some(true));
    wire.hears("INSERT 0 1; idle; ERROR 23505; idle; INSERT 0 1; idle").await;
}

#[tokio::test]
async fn a_notice_stays_behind_while_its_statement_waits() {
    let node = Node::start().await;
    let (mut holder, mut wire) = (node.wire().await, node.wire().await);
    holder.says("BEGIN; DELETE FROM t", "BEGIN; DELETE 3; open").await;
    wire.says("BEGIN; DROP TABLE IF EXISTS absent, t", "BEGIN").await;
    assert_eq!(wire.socket.try_read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    holder.says("COMMIT", "COMMIT; idle").await;
    wire.hears("NOTICE 00000; DROP TABLE; open").await;
}

#[tokio::test]
async fn a_commit_that_may_not_be_durable_gets_no_answer() {
    let node = Node::start().await;
    let (gate, _front, mut wire) = gated(&node).await;
    gate.verdict.send_replace(Some(false));
    wire.says("INSERT INTO t VALUES (4)", "closed").await;
}

#[tokio::test]
async fn sessions_end_with_the_role_that_they_logged_in_to() {
    let node = Node::start().await;
    let (gate, front, mut idle) = gated(&node).await;
    let (mut holder, mut waiter) = (node.wire().await, Wire::log_in(&front.address).await);
    gate.verdict.send_replace(Some(true));
    holder.says("BEGIN; DELETE FROM t", "BEGIN; DELETE 3; open").await;
    waiter.says("BEGIN; DELETE FROM t", "BEGIN").await;
    gate.has_ended.send_replace(true);
    idle.hears("FATAL 57P01; closed").await;
    let last_words = waiter.listen(|heard, _| heard == "closed").await;
    assert!(["closed", "FATAL 57P01; closed"].contains(&&*last_words), "{last_words}");
}

#[tokio::test]
async fn a_node_that_is_not_ready_refuses_logins_and_statements() {
    let node = Node::start().await;
    let (gate, front, mut wire) = gated(&node).await;
    gate.ready.store(false, Ordering::SeqCst);
    Wire::connect(&front.address).await.startup("").hears("FATAL 57P03; closed").await;
    wire.says("SELECT 1", "ERROR 57P03; idle").await;
    gate.ready.store(true, Ordering::SeqCst);
    wire.says("BEGIN", "BEGIN; open").await;
}

#[tokio::test]
async fn a_commit_is_reported_though_no_transaction_can_be_chained_to_it() {
    let node = Node::start().await;
    let (gate, _front, mut wire) = gated(&node).await;
    gate.verdict.send_replace(Some(true));
    wire.says("BEGIN; INSERT INTO t VALUES (4)", "BEGIN; INSERT 0 1; open").await;
    gate.ready.store(false, Ordering::SeqCst);
    wire.says("COMMIT AND CHAIN", "WARNING 57P03; COMMIT; failed").await;
    gate.ready.store(true, Ordering::SeqCst);
    // The client takes itself to be in a block, so this must not commit by itself.
    wire.says("INSERT INTO t VALUES (5)", "ERROR 25P02; failed").await;
    wire.says("ROLLBACK; DELETE FROM t WHERE k > 3", "ROLLBACK; DELETE 1; idle").await;
}
