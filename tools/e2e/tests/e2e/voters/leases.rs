//! A leader that has been replaced never answers as the leader, whatever its own timers say.

use std::time::{Duration, Instant};

use tokio_postgres::{Client, SimpleQueryMessage};

use super::TABLE;
use super::orders::execute;
use crate::harness::{Group, Machine, Setting, connect, wait_for, write_url};

/// Hands the lead to voter 0, and returns a session that began while it led.
async fn session_of_the_first(group: &Group) -> Client {
    wait_for("voter 0 to lead", async || {
        let mut lead = group.change("lead", 0);
        tokio::task::spawn_blocking(move || lead.output().unwrap()).await.unwrap();
        let client = connect(&write_url(&group.voters[..1])).await.ok()?;
        client.batch_execute(&format!("SET statement_timeout = '10s'; {TABLE}")).await.ok().map(|()| client)
    })
    .await
}

async fn order_from_the_others(group: &Group) {
    execute(&write_url(&group.voters[1..]), "INSERT INTO orders VALUES (1) ON CONFLICT DO NOTHING").await;
}

/// It may fail, show the order, or say that it no longer leads.
async fn assert_not_stale(old: &Client) {
    let reply = old.simple_query("SELECT count(*), pg_is_in_recovery() FROM orders WHERE id = 1").await;
    for message in reply.into_iter().flatten() {
        if let SimpleQueryMessage::Row(row) = message {
            assert_ne!([row.get(0), row.get(1)], [Some("0"), Some("f")], "it answers as the leader, without the order");
        }
    }
}

#[tokio::test]
async fn a_leaders_lease_ends_before_voters_with_a_shorter_timeout_replace_it() {
    let mut group = Group::start(3, &[]).await;
    let slow = &mut group.voters[0];
    slow.kill();
    slow.flags.extend(["--election-timeout", "6s"].map(String::from));
    slow.start();
    let is_refused = wait_for("the voter to join, or to refuse to differ", async || {
        let is_refused = slow.log().contains("--election-timeout");
        (is_refused || slow.get("/health").await?.0 == 200).then_some(is_refused)
    });
    if is_refused.await {
        return;
    }
    let old = session_of_the_first(&group).await;
    group.isolate(0);
    order_from_the_others(&group).await;
    assert_not_stale(&old).await;
}

#[tokio::test]
async fn a_leaders_lease_ends_while_its_machine_is_suspended() {
    let mut group = Group::start(3, &[]).await;
    let machine = Machine::under(&mut group.voters[0], &[]);
    group.voters[0].restart().await;
    let old = session_of_the_first(&group).await;
    group.voters[0].pause();
    let paused = Instant::now();
    group.isolate(0);
    order_from_the_others(&group).await;
    machine.set(Setting::SuspendedNanoseconds, paused.elapsed().as_nanos() as u64);

    let wake = async {
        // So that the query is waiting for it.
        tokio::time::sleep(Duration::from_millis(50)).await;
        group.voters[0].resume();
    };
    tokio::join!(assert_not_stale(&old), wake);
}
