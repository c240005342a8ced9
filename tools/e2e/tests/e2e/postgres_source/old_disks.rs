//! Whatever disk a decoder returns with, and whenever it is lost, the other nodes go on by themselves.

use std::cell::Cell;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use freshet_net::status::{Duty, NodeStatus, Role};

use super::promises::{PGOUTPUT, drop_slots, wait_for_answer, wait_for_log};
use super::{ORDERS, Trio, decoder_at, source_with};
use crate::harness::{Node, Postgres, Relay, Shows, Tap, expect_failure, output_of, sql, wait_for};

const COUNT: &str = "SELECT count(*) FROM orders";

fn save(data: &Path) -> PathBuf {
    let saved = data.with_extension("saved");
    output_of(Command::new("cp").arg("-a").args([data, &saved]));
    saved
}

fn put_back(data: &Path, saved: &Path) {
    fs::remove_dir_all(data).unwrap();
    fs::rename(saved, data).unwrap();
}

/// Not yet started.
fn two_decoders(address: &str) -> [Node; 2] {
    let mut decoders = [(); 2].map(|()| decoder_at(address, &PGOUTPUT));
    let both = format!("{},{}", decoders[0].peer_address, decoders[1].peer_address);
    decoders.iter_mut().for_each(|decoder| decoder.flags.extend(["--decoders".into(), both.clone()]));
    decoders
}

/// Waits for a decoder that has its standby in sync, and satisfies `condition`. Returns which it is.
async fn active_among(decoders: &[Node; 2], condition: impl Fn(&NodeStatus) -> bool) -> usize {
    wait_for("an active decoder", async || {
        let statuses = [decoders[0].status().await, decoders[1].status().await];
        statuses.iter().position(|status| status.duty == Some(Duty::Active) && condition(status))
    })
    .await
}

async fn source_with_one_order() -> Postgres {
    source_with(&format!("{ORDERS} INSERT INTO orders VALUES (1)")).await
}

/// From its base backup until the decoder is back, the replica gets no frame.
#[tokio::test]
async fn a_replica_with_an_empty_store_fills_itself_from_a_decoder_on_an_old_disk() {
    let postgres = source_with_one_order().await;
    let mut decoder = decoder_at(&postgres.address, &PGOUTPUT);
    decoder.restart().await;
    decoder.kill();
    let old = save(&decoder.data);
    drop_slots(&postgres).await;
    decoder.start();
    decoder.wait_until("has copied again", |status| status.ready && status.totals.base_backups == 1).await;

    let (relay, is_mended) = (Relay::to(&decoder.peer_address).await, Cell::new(false));
    let mut replica = Node::new(Role::Replica, &["--upstream", &relay.address]);
    replica.start();
    let hold_up = async |_: &str| {
        let passes = || is_mended.get() || !replica.log().contains("copying a base backup");
        wait_for("the link to be mended", async || passes().then_some(())).await;
    };
    let story = async {
        replica.wait_until("has a store", |status| status.totals.base_backups == 1).await;
        decoder.kill();
        put_back(&decoder.data, &old);
        decoder.restart().await;
        is_mended.set(true);
        wait_for_answer(&replica, COUNT, "1").await;
    };
    relay.during(hold_up, story).await;
}

/// Returns once the decoder has deleted the first of these 100 commits.
async fn write_past_retention(trio: &Trio, first: u32) {
    let source = trio.postgres.connect().await;
    for id in first..first + 100 {
        let note = "string_agg(md5(random()::text), '') FROM generate_series(1, 2000)";
        sql(&source, &format!("INSERT INTO orders SELECT {id}, {note}")).await;
    }
    let written = &sql(&source, "SELECT pg_current_wal_lsn()").await[0];
    trio.wait_on_source(&format!("confirmed_flush_lsn >= '{written}' FROM pg_replication_slots")).await;
    wait_for("the decoder to delete old commits", async || {
        let usage = Command::new("du").arg("-sb").arg(&trio.decoder.data).output().unwrap().stdout;
        let bytes: u64 = String::from_utf8_lossy(&usage).split_whitespace().next()?.parse().ok()?;
        (bytes < 2_500_000).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_replica_that_is_too_far_behind_fills_itself_from_a_decoder_on_an_old_disk() {
    let flags = [&PGOUTPUT[..], &["--retain", "1MB", "--segment-size", "256kB"]].concat();
    let mut trio = Trio::start_with(ORDERS, &flags).await;
    write_past_retention(&trio, 1).await;
    wait_for_answer(&trio.replica, COUNT, "100").await;
    trio.decoder.terminate().await;
    let old = save(&trio.decoder.data);
    trio.decoder.start();
    trio.run("INSERT INTO orders VALUES (0)").await;
    wait_for_answer(&trio.replica, COUNT, "101").await;
    trio.replica.terminate().await;

    write_past_retention(&trio, 1000).await;
    trio.replica.start();
    wait_for_log(&trio.replica, "taking a new base backup").await;
    trio.decoder.kill();
    put_back(&trio.decoder.data, &old);
    trio.decoder.start();
    wait_for_answer(&trio.replica, COUNT, "201").await;
}

/// The source is restored, and one decoder begins afresh. The other's disk, from before, has higher positions.
#[tokio::test]
async fn a_standby_decoder_on_a_lost_history_does_not_displace_the_good_stream() {
    let mut postgres = source_with_one_order().await;
    postgres.crash();
    let backup = save(&postgres.data);
    postgres.restart().await;
    for _ in 0..2 {
        sql(&postgres.connect().await, "SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal()").await;
    }
    let mut decoders = two_decoders(&postgres.address);
    decoders.iter_mut().for_each(Node::start);
    let replica = Node::replica(&[&decoders[0], &decoders[1]], &[]).await;
    active_among(&decoders, |status| status.ready).await;

    let [mut old, mut new] = decoders;
    old.kill();
    new.wipe();
    postgres.crash();
    put_back(&postgres.data, &backup);
    postgres.restart().await;
    let source = postgres.connect().await;
    sql(&source, "INSERT INTO orders VALUES (2)").await;
    new.start();
    wait_for_answer(&replica, COUNT, "2").await;

    old.start();
    let decoders = [old, new];
    active_among(&decoders, |_| true).await;
    let copies = || decoders.iter().map(|it| it.log().matches("the copy is whole").count()).sum::<usize>();
    let before = copies();
    sql(&source, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_replication").await;
    sql(&source, "INSERT INTO orders VALUES (3)").await;
    wait_for_answer(&replica, COUNT, "3").await;
    assert_eq!(copies(), before, "a reconnect with the standby in sync has cost a copy of all tables");
}

#[tokio::test]
async fn a_standby_decoder_takes_over_at_once_during_a_copy_of_all_tables() {
    let postgres = source_with(ORDERS).await;
    let mut decoders = two_decoders(&postgres.address);
    decoders.iter_mut().for_each(Node::start);
    active_among(&decoders, |status| status.ready).await;
    decoders.iter_mut().for_each(Node::kill);
    drop_slots(&postgres).await;
    let wide = "INSERT INTO orders SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 20000) g";
    sql(&postgres.connect().await, wide).await;

    let tap = Tap::to(&postgres.address).await;
    for decoder in &mut decoders {
        decoder.flags[1] = decoder.flags[1].replace(&postgres.address, &tap.address);
        decoder.start();
    }
    tap.allow(5_000_000);
    let active = active_among(&decoders, |status| status.base_backup.is_some_and(|it| it.total_bytes > 0)).await;
    decoders[active].kill();
    tap.allow(1 << 30);
    let standby = &decoders[1 - active];
    let makes_way = |it: &NodeStatus| it.cause.iter().any(|it| it.contains("lacks the end of the stream"));
    let status = standby.wait_until("has copied", |it| it.totals.base_backups > 0 || makes_way(it)).await;
    assert!(!makes_way(&status), "it was in sync, and leaves the slot to its dead partner");
}

/// One replica holds a lost commit. The other was stopped at the moment of the backup.
#[tokio::test]
async fn a_decoder_that_is_restored_together_with_its_source_copies_nothing() {
    let mut trio = Trio::start(ORDERS).await;
    let mut stopped = Node::replica(&[&trio.decoder], &[]).await;
    trio.run("INSERT INTO orders VALUES (0, 'common')").await;
    trio.catch_up(&stopped).await;
    stopped.terminate().await;
    trio.decoder.terminate().await;
    trio.postgres.stop().await;
    let (backup, old) = (save(&trio.postgres.data), save(&trio.decoder.data));
    trio.postgres.restart().await;
    trio.decoder.restart().await;
    trio.run("INSERT INTO orders VALUES (1, 'lost')").await;
    trio.restore(&backup).await;
    put_back(&trio.decoder.data, &old);
    // The new history's WAL goes beyond all of the lost one's.
    trio.run("INSERT INTO orders VALUES (2), (3); SELECT pg_switch_wal()").await;
    trio.decoder.restart().await;
    stopped.start();
    wait_for_answer(&stopped, COUNT, "3").await;
    wait_for_answer(&trio.replica, COUNT, "3").await;

    let copies = trio.copies().await;
    let promise = async { assert_eq!(copies, 0, "all tables were copied") };
    // It takes a replica that calls within the decoder's first seconds.
    let shows = Shows::SometimesSaying("all tables were copied");
    expect_failure("source-and-decoder-restored-together-now-cost-a-full-copy", shows, promise).await;
}
