//! A decoder has reached a source that has lost commits. Replicas that can hear it must stop showing them, whatever else they wait for.

use freshet_net::status::{Duty, Role};

use super::lost_in_restores::{LOST, put_back, recycle_wal};
use super::promises::wait_for_log;
use super::right_or_refused::until_lost_order_is_withdrawn;
use super::{ORDERS, Trio, decoder_at, source_with};
use crate::harness::link::{Link, State};
use crate::harness::{Node, promptly, sql};

const BYTES_PER_SECOND: u32 = 50_000;

/// The limit is well short of the 30 s for which a decoder waits for its partner.
async fn until_it_goes(seconds: u64, replica: &Node) {
    promptly(seconds, "the lost order to go", until_lost_order_is_withdrawn(replica)).await;
}

/// A second replica, that shows the lost order and has some minutes of later commits yet to fetch.
async fn fall_behind(trio: &Trio) -> (Node, Link) {
    let link = Link::to(&trio.decoder.peer_address).await;
    let mut behind = Node::new(Role::Replica, &["--upstream", &link.address]);
    behind.restart().await;
    hold_back(trio, &behind, &link).await;
    (behind, link)
}

/// That replica is fed through the link.
async fn hold_back(trio: &Trio, replica: &Node, link: &Link) {
    trio.run(LOST).await;
    trio.assert_same_on(replica, "orders").await;
    link.set(State::Thin(BYTES_PER_SECOND));
    let source = trio.postgres.connect().await;
    for id in 2..1500 {
        let noise = "string_agg(md5(random()::text), '') FROM generate_series(1, 600)";
        sql(&source, &format!("INSERT INTO orders SELECT {id}, {noise}")).await;
    }
}

/// The restored source has more WAL than ever, so the session's first frame can leave at once.
#[tokio::test]
async fn a_replica_that_is_behind_stops_showing_lost_commits_before_it_has_fetched_the_rest() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    let (behind, _link) = fall_behind(&trio).await;
    trio.restore(&backup).await;
    for _ in 0..3 {
        recycle_wal(&trio).await;
    }
    trio.decoder.start();
    wait_for_log(&trio.decoder, "has lost commits").await;

    until_it_goes(10, &behind).await;
}

/// The stream is withdrawn, but in a term that the replica has yet to come to.
#[tokio::test]
async fn so_does_one_that_is_a_whole_session_behind() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    let (behind, _link) = fall_behind(&trio).await;
    trio.reconnect().await;
    trio.restore(&backup).await;
    trio.decoder.start();
    wait_for_log(&trio.decoder, "answer no query").await;

    until_it_goes(10, &behind).await;
}

/// The decoder that found the loss has gone since.
#[tokio::test]
async fn and_one_that_was_cut_off_until_all_was_over() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    let (behind, link) = fall_behind(&trio).await;
    link.set(State::Reset);
    trio.restore(&backup).await;
    trio.decoder.restart().await;
    trio.assert_returns("orders").await;
    trio.decoder.restart().await;
    link.set(State::Thin(BYTES_PER_SECOND));
    // It must first connect, on a link that its backlog fills.
    until_it_goes(20, &behind).await;

    link.set(State::Open);
    trio.assert_same_on(&behind, "orders").await;
}

/// The crash takes its store back to before the loss, and the decoder still reports that.
#[tokio::test]
async fn but_one_that_crashes_after_it_has_recovered_raises_no_second_alarm() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    let source = trio.postgres.connect().await;
    for id in 0..100 {
        sql(&source, &format!("INSERT INTO orders SELECT {id} * 200 + generate_series(1, 200), 'lost'")).await;
    }
    trio.restore(&backup).await;
    trio.decoder.start();
    until_lost_order_is_withdrawn(&trio.replica).await;
    trio.run("INSERT INTO orders VALUES (0, 'later')").await;
    trio.assert_returns("orders").await;
    let alarms = |replica: &Node| replica.log().matches("may have lost commits").count();
    trio.replica.kill();
    let before = alarms(&trio.replica);
    trio.replica.restart().await;
    assert_eq!(alarms(&trio.replica), before);
}

/// The replica has all that its upstream has, and hears of no other.
#[tokio::test]
async fn a_relay_that_is_behind_passes_a_withdrawal_on() {
    for is_a_session_behind in [false, true] {
        let mut trio = Trio::start(ORDERS).await;
        let backup = trio.back_up().await;
        let link = Link::to(&trio.decoder.peer_address).await;
        let mut relay = Node::new(Role::Replica, &["--upstream", &link.address]);
        relay.restart().await;
        let far = Node::replica(&[&relay], &[]).await;
        hold_back(&trio, &far, &link).await;
        if is_a_session_behind {
            trio.reconnect().await;
        }
        trio.restore(&backup).await;
        trio.decoder.start();
        wait_for_log(&trio.decoder, "has lost commits").await;
        until_it_goes(20, &far).await;

        link.set(State::Open);
        trio.assert_same_on(&far, "orders").await;
    }
}

#[tokio::test]
async fn so_does_a_standby_decoder() {
    let postgres = source_with(ORDERS).await;
    let [mut decoder, mut partner] = [(); 2].map(|()| decoder_at(&postgres.address, &[]));
    let (link, partners_link) = (Link::to(&decoder.peer_address).await, Link::to(&postgres.address).await);
    decoder.flags.extend(["--decoders".into(), partner.peer_address.clone()]);
    partner.flags.extend(["--decoders".into(), link.address.clone()]);
    // Or it would find the loss by itself.
    partner.flags[1] = partner.flags[1].replace(&postgres.address, &partners_link.address);
    partners_link.set(State::Reset);
    decoder.restart().await;
    partner.start();
    let mut trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    let far = Node::replica(&[&partner], &[]).await;
    let backup = trio.back_up().await;
    hold_back(&trio, &far, &link).await;
    trio.restore(&backup).await;
    trio.decoder.start();
    wait_for_log(&trio.decoder, "has lost commits").await;
    until_it_goes(20, &far).await;

    link.set(State::Open);
    trio.assert_same_on(&far, "orders").await;
}

async fn with_a_partner() -> (Trio, Node) {
    let postgres = source_with(ORDERS).await;
    let [mut decoder, mut partner] = [(); 2].map(|()| decoder_at(&postgres.address, &[]));
    let both = format!("{},{}", decoder.peer_address, partner.peer_address);
    [&mut decoder, &mut partner].into_iter().for_each(|node| node.flags.extend(["--decoders".into(), both.clone()]));
    decoder.restart().await;
    partner.restart().await;
    partner.wait_until("stands by", |status| status.duty == Some(Duty::Standby)).await;
    (Trio { replica: Node::replica(&[&decoder, &partner], &[]).await, decoder, postgres }, partner)
}

#[tokio::test]
async fn a_decoder_that_has_lost_its_disk_does_not_wait_for_its_partner_to_withdraw_lost_commits() {
    let (mut trio, mut partner) = with_a_partner().await;
    let backup = trio.back_up().await;
    trio.run(LOST).await;
    trio.assert_returns("orders").await;
    partner.kill();
    trio.restore(&backup).await;
    trio.decoder.wipe();
    trio.decoder.start();

    trio.decoder.wait_until("listens", |_| true).await;
    until_it_goes(15, &trio.replica).await;
    wait_for_log(&trio.decoder, "answer no query").await;

    partner.start();
    trio.assert_returns("orders").await;
}

/// Its own stream has nothing that was lost. The replica was filled later, and cannot give it the rest.
#[tokio::test]
async fn nor_does_one_whose_disk_is_old() {
    let (mut trio, mut partner) = with_a_partner().await;
    trio.decoder.wait_until("has its partner in sync", |status| status.duty == Some(Duty::Active)).await;
    trio.decoder.kill();
    let backup = trio.back_up().await;
    trio.run(LOST).await;
    trio.assert_returns("orders").await;
    trio.replica = Node::replica(&[&partner, &trio.decoder], &[]).await;
    partner.kill();
    put_back(&mut trio, &backup).await;
    trio.decoder.start();

    trio.decoder.wait_until("listens", |_| true).await;
    until_it_goes(20, &trio.replica).await;
    wait_for_log(&trio.decoder, "answer no query").await;

    partner.start();
    trio.assert_returns("orders").await;
}

/// The partner goes on from an earlier place than the replica had come to. The decoder that doubts cannot reach it.
#[tokio::test]
async fn its_doubt_does_not_outlast_the_partners_return() {
    let (mut trio, mut partner) = with_a_partner().await;
    trio.decoder.wait_until("has its partner in sync", |status| status.duty == Some(Duty::Active)).await;
    partner.kill();
    let backup = trio.back_up().await;
    // A session's positions begin by the length of the WAL.
    trio.run(&format!("SELECT pg_switch_wal(); {LOST}")).await;
    trio.decoder.restart().await;
    trio.assert_returns("orders").await;
    trio.replica = Node::replica(&[&trio.decoder, &partner], &[]).await;
    trio.restore(&backup).await;
    trio.decoder.wipe();
    let link = Link::to(&partner.peer_address).await;
    link.set(State::Reset);
    *trio.decoder.flags.last_mut().unwrap() = format!("{},{}", trio.decoder.peer_address, link.address);
    trio.decoder.start();
    until_lost_order_is_withdrawn(&trio.replica).await;

    partner.start();
    trio.assert_returns("orders").await;
    // It may have been quicker than its next call on the decoder.
    trio.replica.restart().await;
    trio.run("INSERT INTO orders VALUES (2, 'later')").await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn but_it_stops_no_replica_while_the_source_has_not_restarted() {
    let (mut trio, mut partner) = with_a_partner().await;
    trio.postgres.restart().await;
    trio.run("INSERT INTO orders VALUES (1, 'kept')").await;
    trio.assert_returns("orders").await;
    partner.kill();
    trio.decoder.wipe();
    trio.decoder.start();
    wait_for_log(&trio.decoder, "lacks the end of the stream").await;
    assert!(!trio.decoder.log().contains("answer no query"));
}
