//! A standby is promoted that lacks commits. Once a decoder has connected to it, replicas must not show those.

use std::mem::swap;

use freshet_net::status::{Duty, Role};

use super::failover::{follow, hosts, servers, with_failover_slot};
use super::promises::is_copy_held_by_a_job;
use super::right_or_refused::{ask, until_lost_order_is_withdrawn};
use super::{Trio, decoder_at};
use crate::harness::link::{Link, State};
use crate::harness::{Node, Postgres, sql, wait_for};

async fn with_standby() -> (Trio, Postgres) {
    let (primary, standby) = servers(14).await;
    let decoder = decoder_at(&hosts(&primary, &standby), &[]);
    (follow(primary, decoder).await, standby)
}

/// The standby is down afterwards.
async fn show_an_order_that_it_lacks(trio: &Trio, standby: &mut Postgres) {
    standby.crash();
    trio.run("INSERT INTO orders VALUES (1, 'lost')").await;
    trio.assert_returns("orders").await;
}

async fn fail_over(trio: &mut Trio, standby: &mut Postgres) {
    trio.postgres.die_in_silence();
    standby.restart().await;
    trio.promote(standby).await;
}

/// From PostgreSQL 19 a server can be followed at that level. The replica hears of it through another.
#[tokio::test]
async fn lost_commits_are_withdrawn_though_the_new_primary_has_the_wrong_wal_level() {
    let (mut trio, mut standby) = with_standby().await;
    let relaying = Node::replica(&[&trio.replica], &[]).await;
    let relaying = std::mem::replace(&mut trio.replica, relaying);
    standby.restart_with("wal_level=replica").await;
    show_an_order_that_it_lacks(&trio, &mut standby).await;
    fail_over(&mut trio, &mut standby).await;
    trio.decoder.kill();
    trio.decoder.start();

    until_lost_order_is_withdrawn(&relaying).await;
    until_lost_order_is_withdrawn(&trio.replica).await;

    trio.postgres.restart_with("wal_level=logical").await;
    trio.assert_returns("orders").await;
}

/// The bug ends by itself after 30 s, so the decoder must not have waited for its partner.
#[tokio::test]
async fn lost_commits_are_withdrawn_at_once_though_the_active_decoder_is_lost_with_the_primary() {
    let (mut trio, mut standby) = with_failover_slot().await;
    let mut second = decoder_at(&hosts(&trio.postgres, &standby), &["--decoders", &trio.decoder.peer_address]);
    trio.decoder.flags.extend(["--decoders".into(), second.peer_address.clone()]);
    trio.decoder.restart().await;
    second.start();
    trio.replica = Node::replica(&[&trio.decoder, &second], &[]).await;
    wait_for("a standby that is in sync", async || {
        if second.status().await.duty == Some(Duty::Active) {
            swap(&mut trio.decoder, &mut second);
        }
        (trio.decoder.status().await.duty == Some(Duty::Active)).then_some(())
    })
    .await;

    show_an_order_that_it_lacks(&trio, &mut standby).await;
    let made_way = || second.log().matches("lacks the end of the stream").count();
    let before = made_way();
    trio.postgres.die_in_silence();
    trio.decoder.kill();
    standby.restart().await;
    trio.promote(&mut standby).await;
    until_lost_order_is_withdrawn(&trio.replica).await;
    assert_eq!(made_way(), before, "it has left the slot to its dead partner");
}

/// On both servers an open job keeps the copy from beginning.
#[tokio::test]
async fn lost_commits_are_withdrawn_though_a_copy_of_all_tables_was_pending() {
    let job = "INSERT INTO orders VALUES (0, 'a job')";
    let (mut trio, mut standby) = with_standby().await;
    show_an_order_that_it_lacks(&trio, &mut standby).await;
    let _old_job = trio.begin(job).await;
    trio.decoder.kill();
    let slots = "FROM pg_replication_slots WHERE slot_name ~ '^freshet'";
    trio.wait_on_source(&format!("NOT EXISTS (SELECT {slots} AND active)")).await;
    trio.run(&format!("SELECT pg_drop_replication_slot(slot_name) {slots}")).await;
    trio.decoder.start();
    trio.decoder.wait_until("waits", is_copy_held_by_a_job).await;

    trio.decoder.pause();
    fail_over(&mut trio, &mut standby).await;
    let _new_job = trio.begin(job).await;
    trio.decoder.resume();
    trio.wait_on_source("EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'freshet')").await;
    until_lost_order_is_withdrawn(&trio.replica).await;
}

/// Each of two zones has a server and a decoder, and the link between the zones breaks.
#[tokio::test]
async fn a_replica_that_has_shown_the_new_primary_never_goes_back_to_the_old_one() {
    let (primary, mut other) = servers(14).await;
    let (to_old, to_new) = (Link::to(&primary.address).await, Link::to(&other.address).await);
    let mut first = decoder_at(&format!("{},{}", primary.address, to_new.address), &[]);
    let mut second = decoder_at(&format!("{},{}", to_old.address, other.address), &[]);
    let (to_first, to_second) = (Link::to(&first.peer_address).await, Link::to(&second.peer_address).await);
    first.flags.extend(["--decoders".into(), to_second.address.clone()]);
    second.flags.extend(["--decoders".into(), to_first.address.clone()]);
    let from_replica = Link::to(&first.peer_address).await;
    let upstreams = format!("{},{}", second.peer_address, from_replica.address);
    let mut replica = Node::new(Role::Replica, &["--upstream", &upstreams]);
    first.restart().await;
    second.start();
    replica.restart().await;
    wait_for("a standby that is in sync", async || {
        [first.status().await.duty, second.status().await.duty].contains(&Some(Duty::Active)).then_some(())
    })
    .await;

    let mut trio = Trio { replica, decoder: second, postgres: primary };
    [&to_old, &to_new, &to_first, &to_second, &from_replica].iter().for_each(|link| link.set(State::Reset));
    trio.promote(&mut other).await;
    trio.run("INSERT INTO orders VALUES (2, 'on the new primary')").await;
    sql(&other.connect().await, "INSERT INTO orders VALUES (3, 'on the old one')").await;
    let (url, shown) = (trio.replica.url(), vec!["on the new primary".to_owned()]);
    let notes = async || ask(&url, &["SET statement_timeout = '1s'", "SELECT note FROM orders"]).await?.ok();
    wait_for("the new primary's order", async || notes().await.filter(|notes| *notes == shown)).await;

    from_replica.set(State::Open);
    trio.decoder.kill();
    for is_restarted in [false, true] {
        if is_restarted {
            trio.replica.terminate().await;
            trio.replica.start();
        }
        wait_for("the old side to be passed over", async || {
            assert!(notes().await.is_none_or(|notes| notes == shown), "it has gone back to the old primary");
            let cause = trio.replica.status().await.cause;
            cause.filter(|cause| cause.contains("it is on timeline 1, which timeline 2 has replaced"))
        })
        .await;
    }
    trio.decoder.start();
    assert_eq!(wait_for("an answer", notes).await, shown);
}
