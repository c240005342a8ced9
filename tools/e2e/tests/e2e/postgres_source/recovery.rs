//! No single fault takes a running replica's answers away, or has the source copied again.

use std::time::Duration;

use freshet_net::status::Role;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::copies::FORGETFUL;
use super::load::{ACCOUNTS, Load};
use super::promises::drop_slots;
use super::takeover::wait_until_it_forgets;
use super::{ORDERS, Trio, decoder_at, many_orders};
use crate::harness::link::{Link, State};
use crate::harness::lockstep::Lockstep;
use crate::harness::{Node, assert_mentions, connect, sql, wait_for};

/// Fails if the replica refuses a query during the story.
async fn answering_throughout(replica: Client, story: impl Future<Output = ()>) {
    let reading = async {
        loop {
            assert_eq!(sql(&replica, "SELECT id FROM orders WHERE id = 1").await, ["1"]);
            tokio::time::sleep(Duration::from_millis(5)).await;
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

#[tokio::test]
async fn so_does_the_only_replica_while_a_fresh_copy_fills_its_next_store() {
    let mut trio = Trio::start_with(&format!("{ORDERS} {}", many_orders(0)), &FORGETFUL).await;
    let link = Link::to(&trio.decoder.peer_address).await;
    trio.replica.flags = vec!["--upstream".into(), link.address.clone()];
    trio.replica.restart().await;
    let story = async {
        link.set(State::Reset);
        trio.run("DELETE FROM orders WHERE id % 2 = 0").await;
        wait_until_it_forgets(&trio).await;
        link.set(State::Thin(100_000));
        let stores = || std::fs::read_dir(trio.replica.data.join("store")).unwrap().count();
        trio.replica.wait_until("has an empty store", |status| status.totals.base_backups == 1).await;
        assert!(stores() == 2 || trio.replica.status().await.ready, "the store that answers has been removed");
        link.set(State::Open);
        trio.replica.wait_until("is ready", |status| status.ready).await;
        wait_for("the old store to go", async || (stores() == 1).then_some(())).await;
    };
    answering_throughout(trio.catch_up(&trio.replica).await, story).await;
    trio.assert_same("orders").await;
    assert_eq!(trio.copies().await, 2);
}

/// Readers are then held for a while yet where the copy began: at the old rows, or in a new store at none.
/// The migrations rest only once both replicas show the copy, since a decoder that is short of processors falls behind them.
#[tokio::test]
async fn a_fresh_copy_that_ends_amid_migrations_makes_no_replica_ready_or_fresh_before_it_shows() {
    let mut trio = Trio::start(&format!("{ORDERS} INSERT INTO orders VALUES (1, '0')")).await;
    let (bounded, migrator) = (trio.catch_up(&trio.replica).await, trio.postgres.connect().await);
    sql(&bounded, "SET max_staleness = '500ms'").await;
    let rest = tokio::sync::Mutex::new(());
    let migrating = async {
        loop {
            drop(rest.lock().await);
            sql(&migrator, "CREATE VIEW passing AS SELECT 1").await;
            sql(&migrator, "DROP VIEW passing").await;
        }
    };
    let note_unless_refused = async |replica: &Client| match replica.query_typed("SELECT note FROM orders", &[]).await {
        Err(error) if error.code() == Some(&SqlState::CANNOT_CONNECT_NOW) => None,
        answer => Some(answer.unwrap()[0].get::<_, String>(0)),
    };
    let story = async {
        for round in ["1", "2"] {
            trio.decoder.kill();
            drop_slots(&trio.postgres).await;
            trio.run(&format!("UPDATE orders SET note = '{round}'")).await;
            let bound_passes = tokio::time::sleep(Duration::from_millis(500));
            let writer = trio.begin("LOCK orders IN ROW EXCLUSIVE MODE").await;
            // With no replica to give it a base backup, the new one begins empty.
            trio.replica.pause();
            let mut new = Node::new(Role::Replica, &["--upstream", &trio.decoder.peer_address]);
            trio.decoder.start();
            trio.decoder.wait_until("copies", |status| status.base_backup.is_some()).await;
            new.start();
            new.wait_until("has a store", |status| status.totals.base_backups == 1).await;
            trio.replica.resume();
            bound_passes.await;

            sql(&writer, "COMMIT").await;
            let first = async || note_unless_refused(&connect(&new.url()).await.ok()?).await;
            let fresh = async || note_unless_refused(&bounded).await;
            let any = async || note_unless_refused(&connect(&trio.replica.url()).await.ok()?).await;
            let both_show_it = async {
                assert_eq!(wait_for("a first answer", first).await, round);
                wait_for("the copy to show", async || any().await.filter(|note| note == round)).await;
                rest.lock().await
            };
            let (_resting, answer) = tokio::join!(both_show_it, wait_for("a fresh answer", fresh));
            assert_eq!(answer, round);
        }
    };
    tokio::select! { () = migrating => {}, () = story => {} }
}

#[tokio::test]
async fn a_lone_decoder_that_loses_its_disk_under_load_goes_on_from_a_replicas_stream() {
    for read in ["pgoutput", "wal"] {
        let mut trio = Trio::start_with(&format!("{ORDERS} {ACCOUNTS} {}", many_orders(0)), &["--read", read]).await;
        trio.run("CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (0)").await;
        trio.assert_returns("notes").await;
        let second = Node::replica(&[&trio.decoder], &[]).await;
        let mut load = Load::start(&trio.postgres.address, &trio.replica, 20_000);
        let job = trio.begin(&many_orders(50_000)).await;
        let reader = trio.catch_up(&trio.replica).await;
        let story = async {
            for round in 1..=2 {
                trio.run(&format!("ALTER TABLE notes ADD added_{round} int DEFAULT {round}")).await;
                trio.assert_returns("notes").await;
                load.flows().await;
                trio.decoder.wipe();
                trio.run(&format!("INSERT INTO notes VALUES ({round})")).await;
                trio.decoder.restart().await;
                trio.assert_same("notes").await;
                assert_eq!(trio.copies().await, 0, "{}", trio.decoder.log());
            }
        };
        answering_throughout(reader, story).await;
        sql(&job, "COMMIT").await;
        load.stop().await;
        for replica in [&trio.replica, &second] {
            trio.assert_same_on(replica, "orders").await;
            trio.assert_same_on(replica, "accounts").await;
            assert_eq!(replica.status().await.totals.base_backups, 1);
        }
    }
}

#[tokio::test]
async fn a_stream_from_a_replica_is_held_against_a_restored_source_like_any_other() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    trio.run("INSERT INTO orders VALUES (1, 'lost')").await;
    trio.restore(&backup).await;
    trio.decoder.wipe();
    trio.run(&many_orders(2)).await;
    trio.decoder.restart().await;
    assert_mentions(&trio.decoder.log(), &["takes that of", "has lost commits"]);
    trio.assert_returns("orders").await;
}

/// After a failover to another region, each of them is a fifth of a second with no fresh answer.
#[tokio::test]
async fn a_fresh_copy_makes_few_round_trips_in_turn() {
    let mut trio = Trio::start(&format!("{ORDERS} INSERT INTO orders VALUES (1)")).await;
    trio.decoder.kill();
    drop_slots(&trio.postgres).await;
    let link = Lockstep::to(&trio.postgres.address).await;
    trio.decoder.flags = decoder_at(&link.address, &["--copy-range", "8MB"]).flags.clone();
    trio.decoder.start();
    let is_whole = || trio.decoder.log().matches("the copy is whole").count() == 2;
    let rounds = link.count_rounds(trio.decoder.pid(), is_whole).await;
    assert!(rounds <= 180, "it took {rounds} rounds");
}
