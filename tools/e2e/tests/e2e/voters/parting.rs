//! A session's commit has its place in the log before it is durable. What the session lets go of meanwhile must not
//! lead another to take that commit for lost.

use std::time::Duration;

use futures::FutureExt;
use tokio::time::timeout;
use tokio_postgres::Client;

use super::TABLE;
use super::orders::execute;
use crate::harness::{Group, Node, sql, wait_for};

const HOLDER: &str = "FROM pg_stat_activity WHERE application_name = 'holder'";
/// For a wrong answer to come. The right one needs the followers.
const CHANCE: Duration = Duration::from_secs(1);

/// The holder of a lock commits an order while no follower can sync it, and then does `next`. Once `has_let_go` is true
/// for another session, that must see the order.
async fn sees_the_order_after(next: impl AsyncFnOnce(Client, &Client), has_let_go: &str) {
    let group = Group::start(3, &["--election-timeout", "10s"]).await;
    execute(&group.write_url(), TABLE).await;
    let [leader, followers @ ..] = group.roles().await.map(|voter| &group.voters[voter]);
    let (holder, other) = (leader.connect().await, leader.connect().await);
    sql(&holder, "SET application_name = 'holder'; SELECT pg_try_advisory_lock(1)").await;
    followers.into_iter().for_each(Node::pause);
    let commits = leader.status().await.totals.commits;
    // Polled once, it is sent, and nobody awaits its reply.
    holder.simple_query("INSERT INTO orders VALUES (1)").now_or_never();
    leader.wait_until("has logged the commit", |status| status.totals.commits > commits).await;
    next(holder, &other).await;

    let mut orders = Box::pin(async {
        wait_for("the holder to let go", async || (sql(&other, has_let_go).await == ["t"]).then_some(())).await;
        sql(&other, "SELECT count(*) FROM orders").await
    });
    let early = timeout(CHANCE, &mut orders).await;
    followers.into_iter().for_each(Node::resume);
    assert_eq!(if let Ok(early) = early { early } else { orders.await }, ["1"]);
}

async fn terminate(_holder: Client, other: &Client) {
    sql(other, &format!("SELECT pg_terminate_backend(pid) {HOLDER}")).await;
}

#[tokio::test]
async fn the_next_holder_of_an_advisory_lock_sees_what_the_last_has_committed() {
    let (takes, discard) = ("SELECT pg_try_advisory_lock(1)", async |holder: Client, _: &Client| {
        holder.simple_query("DISCARD ALL").now_or_never();
    });
    tokio::join!(sees_the_order_after(terminate, takes), sees_the_order_after(discard, takes));
}

#[tokio::test]
async fn a_session_is_listed_until_its_last_commit_shows() {
    sees_the_order_after(terminate, &format!("SELECT count(*) = 0 {HOLDER}")).await;
}
