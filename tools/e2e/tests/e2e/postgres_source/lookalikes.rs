//! Another history of the source that resembles ours in the very thing that a proof looks at.

use std::fs;
use std::mem::swap;
use std::process::Command;

use super::failover::{follow, servers};
use super::lost_in_restores::{
    LOST, commit_with_an_origin_in_a_new_file, follow_a_standby, keep_writing, recycle_wal, wait_for_a_landmark_after,
};
use super::promises::{drop_slots, is_copy_held_by_a_job};
use super::right_or_refused::{PGOUTPUT, until_lost_order_is_withdrawn};
use super::{ORDERS, Trio, decoder_at, many_orders};
use crate::harness::link::Link;
use crate::harness::{connect, output_of, sql, wait_for};

/// As on a server whose WAL we do not know.
pub(super) const HIDE_THE_WAL: &str = "ALTER FUNCTION pg_catalog.version() RENAME TO real_version;
    CREATE FUNCTION pg_catalog.version() RETURNS text LANGUAGE sql AS $$SELECT '32-bit'$$;";

/// A snapshot is started beside the running source, and both are written to. Then it fails over, and is given the address.
/// So the last commit that it replayed is from while the decoder heard the source. On a slow machine a landmark is left anyway.
async fn move_to_a_twin(has_landmark: bool, is_wal_gone: bool) -> (Trio, impl Sized) {
    let (primary, mut twin) = servers(14).await;
    let address = Link::to(&primary.address).await;
    let mut trio = follow(primary, decoder_at(&address.address, &[])).await;
    trio.catch_up(&trio.replica).await;
    twin.wait_until_streamed_from(&trio.postgres).await;
    twin.stop().await;
    fs::remove_file(twin.data.join("standby.signal")).unwrap();
    twin.restart_with("primary_conninfo=").await;
    let on_the_twin = twin.connect().await;
    sql(&on_the_twin, &many_orders(100)).await;

    let xid = &trio.run(&format!("{LOST} RETURNING pg_current_xact_id()")).await[0];
    sql(&on_the_twin, "INSERT INTO orders VALUES (2, 'in its place')").await;
    if has_landmark {
        wait_for_a_landmark_after(&trio, xid).await;
    }
    trio.catch_up(&trio.replica).await;
    trio.decoder.pause();
    trio.postgres.crash();
    swap(&mut trio.postgres, &mut twin);
    trio.postgres.crash();
    trio.postgres.install("standby.signal", b"");
    trio.postgres.restart().await;
    trio.postgres.promote().await;
    drop_slots(&trio.postgres).await;
    if is_wal_gone {
        recycle_wal(&trio).await;
    }

    let job = trio.begin("INSERT INTO orders VALUES (0, 'a job')").await;
    address.move_to(&trio.postgres.address);
    trio.decoder.resume();
    trio.decoder.wait_until("waits", is_copy_held_by_a_job).await;
    (trio, (address, job))
}

#[tokio::test]
async fn a_twin_that_ran_beside_the_source_lacks_its_landmark() {
    let (trio, _rest) = move_to_a_twin(true, true).await;
    until_lost_order_is_withdrawn(&trio.replica).await;
}

#[tokio::test]
async fn or_has_something_else_in_the_place_of_the_last_commit() {
    let (trio, _rest) = move_to_a_twin(false, false).await;
    until_lost_order_is_withdrawn(&trio.replica).await;
}

#[tokio::test]
async fn nor_does_it_pass_with_neither() {
    let (trio, _rest) = move_to_a_twin(false, true).await;
    until_lost_order_is_withdrawn(&trio.replica).await;
}

/// In a job, which is streamed, the sender does not mention an origin that is taken up late.
#[tokio::test]
async fn the_slot_cannot_tell_two_commits_apart_whose_origin_gives_the_same_time() {
    let marked = "SELECT pg_replication_origin_xact_setup('0/1', '2020-01-01')";
    for is_job in [false, true] {
        let mut trio = Trio::start_with(&format!("{ORDERS} {HIDE_THE_WAL}"), &PGOUTPUT).await;
        trio.run("SELECT pg_replication_origin_create('app')").await;
        let commit = async |trio: &Trio, statement: &str| {
            if !is_job {
                return commit_with_an_origin_in_a_new_file(trio, &format!("{marked}; {statement}")).await;
            }
            trio.run("CHECKPOINT; SELECT pg_switch_wal()").await;
            let late = format!("SELECT pg_replication_origin_session_setup('app'); {marked}");
            let source = trio.postgres.connect().await;
            sql(&source, &format!("BEGIN; {statement}; {}; {late}; COMMIT", many_orders(100))).await;
            sql(&source, "SELECT pg_replication_origin_session_reset()").await;
        };
        let backup = trio.back_up().await;
        trio.decoder.kill();
        commit(&trio, LOST).await;
        trio.decoder.start();
        trio.restore(&backup).await;
        commit(&trio, "INSERT INTO orders VALUES (2, 'kept')").await;
        trio.run("SELECT pg_logical_emit_message(true, 'test', repeat(' ', 2000000))").await;
        trio.decoder.restart().await;
        trio.assert_returns("orders").await;
    }
}

/// On a standby a landmark is only a place. This one is at the very end of the last commit, which was a migration too.
#[tokio::test]
async fn a_standbys_landmark_does_not_stand_in_for_the_last_commit() {
    let (mut trio, mut standby) = follow_a_standby(false).await;
    trio.run(HIDE_THE_WAL).await;
    standby.wait_until_streamed_from(&trio.postgres).await;
    let (source, backup) = (trio.postgres.connect().await, standby.data.with_extension("backup"));
    tokio::select! { () = trio.assert_returns("orders") => {}, () = keep_writing(&source) => {} }
    sql(&standby.connect().await, "CHECKPOINT").await;
    // A temporary file may vanish under it.
    Command::new("cp").arg("-a").args([&standby.data, &backup]).output().unwrap();

    trio.run(&format!("BEGIN; {LOST}; CREATE VIEW notes AS SELECT note FROM orders; CREATE TABLE later (); COMMIT"))
        .await;
    let shows = async || connect(&trio.replica.url()).await.ok()?.query_one("SELECT FROM notes", &[]).await.ok();
    wait_for("the commit to show", shows).await;
    trio.catch_up(&trio.replica).await;
    trio.decoder.kill();
    standby.crash();
    fs::remove_dir_all(&standby.data).unwrap();
    fs::rename(backup, &standby.data).unwrap();
    for name in ["standby.signal", "postmaster.pid"] {
        fs::remove_file(standby.data.join(name)).unwrap();
    }
    standby.restart().await;
    swap(&mut trio.postgres, &mut standby);
    trio.run(&many_orders(100)).await;
    trio.decoder.restart().await;
    trio.assert_returns("orders").await;
}

/// As when a machine's snapshot is put back. The commit that takes the lost one's place seems older than that.
async fn restore_and_set_the_clock_back(has_landmark: bool, restarts_again: bool) -> Trio {
    let mut trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    trio.run("SELECT pg_replication_origin_create('app')").await;
    let backup = trio.back_up().await;
    trio.decoder.kill();
    commit_with_an_origin_in_a_new_file(&trio, LOST).await;
    let xid = &trio.run("SELECT xmin FROM orders").await[0];
    trio.decoder.start();
    if has_landmark {
        wait_for_a_landmark_after(&trio, xid).await;
    }
    trio.restore(&backup).await;

    let library = trio.postgres.data.with_extension("so").display().to_string();
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/e2e/postgres_source/slow_clock.c");
    output_of(Command::new("cc").args(["-shared", "-fPIC", "-o", &library, source]));
    trio.postgres.variables.push(("LD_PRELOAD", library));
    trio.postgres.restart().await;
    commit_with_an_origin_in_a_new_file(&trio, "INSERT INTO orders VALUES (2, 'kept')").await;
    trio.run(&many_orders(100)).await;
    if restarts_again {
        trio.postgres.variables.pop();
        trio.postgres.restart().await;
    }
    trio.decoder.restart().await;
    trio
}

#[tokio::test]
async fn a_clock_that_is_set_back_does_not_hide_the_loss_of_a_commit_with_an_origin() {
    restore_and_set_the_clock_back(false, false).await.assert_returns("orders").await;
}

#[tokio::test]
async fn nor_if_it_is_put_right_and_the_server_restarts_again() {
    restore_and_set_the_clock_back(true, true).await.assert_returns("orders").await;
}

/// The decoder is killed as soon as the replica shows the commit, before a pause would bring a landmark.
#[tokio::test]
async fn not_even_if_no_landmark_is_lost_with_that_commit() {
    restore_and_set_the_clock_back(false, true).await.assert_returns("orders").await;
}

/// The source is a subscriber that never pauses. Whatever replicas show, a landmark must follow.
#[tokio::test]
async fn a_restart_in_the_midst_of_commits_with_an_origin_costs_no_copy() {
    let mut trio = Trio::start_with(&format!("{ORDERS} {HIDE_THE_WAL}"), &PGOUTPUT).await;
    let source = trio.postgres.connect().await;
    sql(&source, "SELECT pg_replication_origin_create('app'), pg_replication_origin_session_setup('app')").await;
    let reader = trio.replica.connect().await;
    let write = async {
        for id in 1.. {
            sql(&source, &format!("INSERT INTO orders VALUES ({id}, 'applied')")).await;
        }
    };
    let shows_many = async || (sql(&reader, "SELECT count(*) > 500 FROM orders").await == ["t"]).then_some(());
    tokio::select! { () = write => {}, () = wait_for("many commits", shows_many) => {} }
    trio.decoder.kill();
    trio.postgres.restart().await;
    trio.decoder.restart().await;
    trio.assert_same("orders").await;
    assert_eq!(trio.copies().await, 0, "all tables were copied again");
}
