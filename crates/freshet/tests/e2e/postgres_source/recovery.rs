//! No single fault takes a running replica's answers away, or has the source copied again.

use freshet_net::status::Role;
use tokio_postgres::Client;

use super::copies::FORGETFUL;
use super::takeover::wait_until_it_forgets;
use super::{ORDERS, Trio, many_orders};
use crate::harness::link::{Link, State};
use crate::harness::{Node, sql};

/// Fails if the replica refuses a query during the story.
async fn answering_throughout(replica: Client, story: impl Future<Output = ()>) {
    let reading = async {
        loop {
            assert_eq!(sql(&replica, "SELECT id FROM orders WHERE id = 1").await, ["1"]);
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    };
    tokio::select! { () = reading => {}, () = story => {} }
}

#[tokio::test]
async fn a_replica_that_has_missed_too_much_and_a_reconnect_answers_until_it_has_a_newer_store() {
    let trio = Trio::start_with(&format!("{ORDERS} {}", many_orders(0)), &FORGETFUL).await;
    let link = Link::to(&trio.decoder.peer_address).await;
    let mut away = Node::new(Role::Replica, &["--upstream", &link.address]);
    away.restart().await;
    let story = async {
        link.set(State::Reset);
        trio.reconnect().await;
        wait_until_it_forgets(&trio).await;
        link.set(State::Open);
        away.wait_until("has another store", |status| status.totals.base_backups == 2 && status.ready).await;
    };
    answering_throughout(trio.catch_up(&away).await, story).await;
    trio.assert_same_on(&away, "orders").await;
}
