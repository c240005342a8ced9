//! After a restore of the source, a replica shows nothing of the lost history, and none of that history's positions
//! keeps it from answering.

use std::path::{Path, PathBuf};
use std::process::Command;

use freshet_net::status::Role;

use super::lost_in_restores::LOST;
use super::promises::drop_slots;
use super::{ORDERS, Trio, decoder_at, many_orders, source_with};
use crate::harness::link::{Link, State};
use crate::harness::{Node, assert_right_or_refused, output_of, rows_or_refusal, sql, wait_for};

#[tokio::test]
async fn an_open_transaction_or_cursor_reads_no_lost_commit() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    trio.run(LOST).await;
    let reader = trio.catch_up(&trio.replica).await;
    assert_eq!(sql(&reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT note FROM orders").await, ["lost"]);
    let (pager, holder) = (trio.replica.connect().await, trio.replica.connect().await);
    sql(&pager, "BEGIN; DECLARE notes CURSOR FOR SELECT note FROM orders").await;
    sql(&holder, "DECLARE notes CURSOR WITH HOLD FOR SELECT note FROM orders").await;
    trio.restore(&backup).await;
    trio.decoder.restart().await;
    trio.replica.wait_until("has recovered", |status| !status.kept_copies.is_empty() && status.ready).await;
    assert_right_or_refused(rows_or_refusal(&reader, "SELECT note FROM orders").await, &[], &["40001"]);
    for client in [pager, holder] {
        assert_right_or_refused(rows_or_refusal(&client, "FETCH notes").await, &[], &["40001"]);
    }
    assert_eq!(sql(&reader, "ROLLBACK; SELECT count(*) FROM orders").await, ["0"]);
}

#[tokio::test]
async fn a_lost_migration_does_not_show_during_the_fresh_copy() {
    let mut trio = Trio::start(&format!("{ORDERS} CREATE VIEW prices AS SELECT 10")).await;
    let backup = trio.back_up().await;
    trio.run(&format!("CREATE OR REPLACE VIEW prices AS SELECT 0; {LOST}")).await;
    let reader = trio.catch_up(&trio.replica).await;
    wait_for("the migration", async || (sql(&reader, "TABLE prices").await == ["0"]).then_some(())).await;
    trio.restore(&backup).await;
    let writer = trio.begin("LOCK orders IN ROW EXCLUSIVE MODE").await;
    trio.decoder.start();
    let copying = trio.decoder.wait_until("copies", |status| status.base_backup.is_some()).await;
    trio.replica.wait_until("has followed", |status| status.position > copying.position).await;
    assert_right_or_refused(rows_or_refusal(&reader, "TABLE prices").await, &["10"], &["57P03"]);
    drop(writer);
    trio.assert_returns("orders").await;
    assert_eq!(sql(&reader, "TABLE prices").await, ["10"]);
}

/// A trio whose stream has begun well after the backup that is returned.
async fn start_after_a_backup() -> (Trio, PathBuf) {
    let mut postgres = source_with(ORDERS).await;
    let backup = postgres.data.with_extension("backup");
    postgres.stop().await;
    output_of(Command::new("cp").arg("-a").args([&postgres.data, &backup]));
    postgres.restart().await;
    sql(&postgres.connect().await, &format!("SELECT pg_switch_wal(); {LOST}")).await;
    let mut decoder = decoder_at(&postgres.address, &[]);
    decoder.restart().await;
    (Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres }, backup)
}

/// Restores that backup, and loses the decoder's disk. Once that starts, its positions begin again, lower than they were.
async fn lose_the_stream(trio: &mut Trio, backup: &Path) {
    trio.restore(backup).await;
    trio.decoder.wipe();
}

#[tokio::test]
async fn max_staleness_passes_again_after_a_refill_from_another_history() {
    let (mut trio, backup) = start_after_a_backup().await;
    let reader = trio.replica.connect().await;
    sql(&reader, "SET max_staleness = '1s'").await;
    let until_it_counts = async |wanted: &str| {
        let count = async || rows_or_refusal(&reader, "SELECT count(*) FROM orders").await.ok();
        wait_for("a fresh answer", async || count().await.filter(|rows| rows == &[wanted])).await;
    };
    until_it_counts("1").await;
    lose_the_stream(&mut trio, &backup).await;
    trio.decoder.restart().await;
    until_it_counts("0").await;
}

#[tokio::test]
async fn an_upstream_that_wakes_on_the_lost_history_does_not_stop_a_sound_replica() {
    let (mut trio, backup) = start_after_a_backup().await;
    let far = Node::replica(&[&trio.replica, &trio.decoder], &[]).await;
    lose_the_stream(&mut trio, &backup).await;
    trio.replica.pause();
    trio.decoder.restart().await;
    far.wait_until("is filled again", |status| status.totals.base_backups == 2 && status.ready).await;
    trio.replica.resume();
    trio.replica.wait_until("is filled again", |status| status.totals.base_backups == 2 && status.ready).await;
    trio.run("INSERT INTO orders VALUES (2, 'later')").await;
    trio.assert_same_on(&far, "orders").await;
}

/// With the decoder out of reach, the replica has only the stale node's word, and must believe that for now.
#[tokio::test]
async fn a_withdrawal_on_such_an_upstreams_word_is_lifted_by_the_decoder() {
    let (mut trio, backup) = start_after_a_backup().await;
    let (stale_link, link) = (Link::to(&trio.decoder.peer_address).await, Link::to(&trio.decoder.peer_address).await);
    trio.replica.flags = vec!["--upstream".into(), stale_link.address.clone()];
    trio.replica.restart().await;
    lose_the_stream(&mut trio, &backup).await;
    stale_link.set(State::Reset);
    trio.decoder.restart().await;
    let upstreams = format!("{},{}", link.address, trio.replica.peer_address);
    let mut sound = Node::new(Role::Replica, &["--upstream", &upstreams]);
    sound.restart().await;
    let far = Node::replica(&[&sound], &[]).await;

    link.set(State::Reset);
    far.wait_until("doubts", |status| !status.ready).await;
    link.set(State::Open);
    trio.run("INSERT INTO orders VALUES (2, 'later')").await;
    trio.assert_same_on(&sound, "orders").await;
    trio.assert_same_on(&far, "orders").await;
}

#[tokio::test]
async fn a_replica_leaves_an_upstream_that_is_cut_off_on_the_lost_history() {
    let (mut trio, backup) = start_after_a_backup().await;
    let link = Link::to(&trio.decoder.peer_address).await;
    trio.replica.flags = vec!["--upstream".into(), link.address.clone()];
    trio.replica.restart().await;
    let far = Node::replica(&[&trio.replica, &trio.decoder], &[]).await;

    trio.assert_same_on(&far, "orders").await;
    far.wait_until("follows the relay", |status| status.upstream.as_ref() == Some(&trio.replica.peer_address)).await;
    lose_the_stream(&mut trio, &backup).await;
    link.set(State::Reset);
    trio.decoder.restart().await;
    far.wait_until("is filled again", |status| status.totals.base_backups == 2 && status.ready).await;
    trio.assert_same_on(&far, "orders").await;
}

/// The job holds the slot back, so only a replica can tell the decoder that its disk is old.
#[tokio::test]
async fn a_lone_decoder_on_an_old_disk_beside_an_open_job_makes_no_history_seem_lost() {
    let mut trio = Trio::start(ORDERS).await;
    let job = trio.begin(&many_orders(10)).await;
    trio.wait_for_staging().await;
    trio.decoder.terminate().await;
    let old = trio.decoder.data.with_extension("old");
    output_of(Command::new("cp").arg("-a").args([&trio.decoder.data, &old]));
    trio.decoder.restart().await;
    trio.run("INSERT INTO orders VALUES (1, 'later')").await;
    trio.assert_same("orders").await;
    trio.decoder.wipe();
    std::fs::rename(old, &trio.decoder.data).unwrap();
    trio.decoder.restart().await;
    sql(&job, "COMMIT").await;
    trio.assert_same("orders").await;
    let status = trio.replica.status().await;
    assert_eq!((status.totals.base_backups, status.kept_copies), (1, Vec::new()));
}

/// The prepared job holds the slot back through the restart.
#[tokio::test]
async fn nor_does_one_whose_source_has_restarted_or_lost_the_slot() {
    for is_slot_lost in [false, true] {
        let mut trio = Trio::start(ORDERS).await;
        trio.postgres.restart_with("max_prepared_transactions=1").await;
        trio.begin(&format!("{} PREPARE TRANSACTION 'job'", many_orders(10))).await;
        trio.catch_up(&trio.replica).await;
        trio.decoder.terminate().await;
        let old = trio.decoder.data.with_extension("old");
        output_of(Command::new("cp").arg("-a").args([&trio.decoder.data, &old]));
        trio.decoder.restart().await;
        trio.run("INSERT INTO orders VALUES (1, 'later')").await;
        trio.assert_same("orders").await;
        trio.decoder.wipe();
        std::fs::rename(old, &trio.decoder.data).unwrap();
        if is_slot_lost {
            drop_slots(&trio.postgres).await;
        } else {
            trio.postgres.restart().await;
        }
        trio.run("COMMIT PREPARED 'job'").await;
        trio.decoder.restart().await;
        trio.assert_returns("orders").await;
        let status = trio.replica.status().await;
        assert_eq!((status.totals.base_backups, status.kept_copies), (1, Vec::new()));
    }
}
