//! Behind a slow link, the commits of a copy of all tables come long before its rows.

use freshet_net::status::Role;

use super::promises::drop_slots;
use super::{ORDERS, Trio, many_orders};
use crate::harness::link::{Link, State};
use crate::harness::{Node, sql, wait_for};

/// In one range, whose rows take some seconds over [`SLOW`].
async fn start() -> (Trio, Link) {
    let schema = format!("{ORDERS} {} {}", many_orders(0), many_orders(20_000));
    let trio = Trio::start_with(&schema, &["--copy-range", "8MB"]).await;
    let link = Link::to(&trio.decoder.peer_address).await;
    (trio, link)
}

const SLOW: State = State::Thin(150_000);

/// Fails if the replica is ready while it lacks a table's rows. Returns whether it is ready.
async fn is_rightly_ready(replica: &Node) -> bool {
    let status = replica.wait_until("answers", |_| true).await;
    let reasons = Vec::from_iter(status.tables.not_streaming.iter().map(|table| &table.reason));
    assert!(!status.ready || reasons.is_empty(), "it is ready, though {reasons:?}");
    status.ready
}

#[tokio::test]
async fn a_new_replica_is_healthy_only_once_it_has_the_rows() {
    let (mut trio, link) = start().await;
    // With no replica to give it a base backup, the new one begins empty.
    trio.replica.kill();
    link.set(SLOW);
    let mut new = Node::new(Role::Replica, &["--upstream", &link.address]);
    new.start();
    wait_for("its health", async || is_rightly_ready(&new).await.then_some(())).await;
    trio.assert_same_on(&new, "orders").await;
}

#[tokio::test]
async fn a_fresh_copy_replaces_the_old_tables_only_once_its_rows_have_come() {
    let (mut trio, link) = start().await;
    trio.replica.flags = vec!["--upstream".into(), link.address.clone()];
    trio.replica.restart().await;
    trio.assert_returns("orders").await;
    trio.decoder.kill();
    drop_slots(&trio.postgres).await;
    trio.run("INSERT INTO orders VALUES (-1, 'new')").await;
    link.set(SLOW);
    trio.decoder.start();
    let reader = trio.replica.connect().await;
    wait_for("the switch", async || {
        assert!(is_rightly_ready(&trio.replica).await);
        let answer = reader.simple_query("SET statement_timeout = '1s'; SELECT note FROM orders WHERE id = -1").await;
        assert!(is_rightly_ready(&trio.replica).await);
        answer.ok()?;
        sql(&reader, "RESET statement_timeout; SELECT note FROM orders WHERE id = -1").await.pop()
    })
    .await;
}
