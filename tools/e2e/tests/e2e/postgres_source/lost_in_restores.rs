//! The source is put back to an earlier state. Replicas must not go on showing what it has lost.

use std::fs;
use std::mem::swap;
use std::path::Path;
use std::process::Command;

use freshet_net::status::Role;
use freshet_types::Lsn;
use tempfile::TempDir;
use tokio_postgres::Client;

use super::copies::FORGETFUL;
use super::failover::{follow, hosts, servers};
use super::lookalikes::HIDE_THE_WAL;
use super::promises::{drop_slots, is_copy_held_by_a_job, wait_for_log};
use super::right_or_refused::{Answers, PGOUTPUT, assert_right_or_refused, until_lost_order_is_withdrawn};
use super::takeover::wait_until_it_forgets;
use super::{ORDERS, Trio, decoder_at, many_orders, source_with};
use crate::harness::link::Link;
use crate::harness::{
    Node, Postgres, Shows, assert_mentions, connect, expect_failure, only_pgoutput, output_of, sql, wait_for, within,
};

pub(super) const LOST: &str = "INSERT INTO orders VALUES (1, 'lost')";

#[tokio::test]
async fn a_restore_that_loses_only_a_migration_is_noticed() {
    let prices = "CREATE TABLE prices (id int PRIMARY KEY); INSERT INTO prices VALUES (1)";
    let mut trio = Trio::start_with(&format!("{ORDERS} {prices}"), &PGOUTPUT).await;
    trio.run("INSERT INTO prices VALUES (2)").await;
    let backup = trio.back_up().await;
    trio.run("ALTER TABLE prices ADD vat int DEFAULT 200").await;
    trio.assert_returns("prices").await;
    trio.restore(&backup).await;
    trio.run("ALTER TABLE prices ADD vat int DEFAULT 20").await;
    trio.run(&format!("INSERT INTO prices VALUES (3); {}", many_orders(0))).await;
    trio.decoder.restart().await;

    assert_right_or_refused(&[Answers::to(&trio, &["SELECT * FROM prices ORDER BY id"]).await]);
}

/// The table gets the same file both times. Its rows came by a copy, so no commit of ours was lost.
#[tokio::test]
async fn so_is_one_that_loses_only_a_rewrite() {
    let prices = "CREATE TABLE prices (id int PRIMARY KEY, cents int); INSERT INTO prices VALUES (1, 5)";
    let mut trio = Trio::start_with(&format!("{ORDERS} {prices}"), &PGOUTPUT).await;
    let backup = trio.back_up().await;
    trio.run("ALTER TABLE prices ALTER cents TYPE bigint USING cents * 1000").await;
    trio.assert_returns("prices").await;
    trio.restore(&backup).await;
    trio.run("ALTER TABLE prices ALTER cents TYPE bigint USING cents * 100").await;
    trio.run(&many_orders(0)).await;
    trio.decoder.restart().await;
    trio.assert_returns("prices").await;
}

/// Starts the decoder with no slot, and returns once its copy waits for the job.
async fn begin_a_copy_behind_a_job(trio: &mut Trio) -> Client {
    trio.decoder.kill();
    drop_slots(&trio.postgres).await;
    let job = trio.begin("INSERT INTO orders VALUES (0, 'a job')").await;
    trio.decoder.start();
    trio.decoder.wait_until("waits", is_copy_held_by_a_job).await;
    job
}

#[tokio::test]
async fn a_replica_that_must_fill_itself_from_a_new_stream_shows_no_lost_commit() {
    let mut trio = Trio::start(ORDERS).await;
    let far = Node::replica(&[&trio.replica], &[]).await;
    let backup = trio.back_up().await;
    trio.run(LOST).await;
    trio.assert_same_on(&far, "orders").await;
    trio.restore(&backup).await;
    // So the new stream begins beyond the old one's end. Else the replicas would be overruled at once.
    recycle_wal(&trio).await;
    recycle_wal(&trio).await;
    trio.decoder.wipe();
    let _job = begin_a_copy_behind_a_job(&mut trio).await;
    trio.replica.wait_until("follows the new stream", |status| status.totals.base_backups == 2).await;
    far.wait_until("hears of that", |status| status.totals.refills > 0).await;

    let answer = async |replica: &Node| {
        let client = connect(&replica.url()).await.ok()?;
        client.query("SELECT FROM orders", &[]).await.ok().map(|rows| rows.len())
    };
    assert_eq!(answer(&trio.replica).await, None, "its store is empty, so it must refuse");
    assert_eq!(answer(&far).await, None, "the source has lost that order");
}

/// The frame that disowns the rows is long gone. The second upstream might yet serve it, so it takes no base backup for now.
#[tokio::test]
async fn nor_does_one_that_was_away_until_the_stream_had_gone_far_past_the_restore() {
    let mut trio = Trio::start_with(ORDERS, &FORGETFUL).await;
    let mut away = Node::replica(&[&trio.decoder, &Node::new(Role::Decoder, &[])], &[]).await;
    // A replica waits for no other upstream if the one that has just filled it turns it away.
    away.restart().await;
    let backup = trio.back_up().await;
    trio.run(LOST).await;
    let reader = trio.catch_up(&away).await;
    away.pause();
    trio.restore(&backup).await;
    recycle_wal(&trio).await;
    trio.decoder.restart().await;
    wait_until_it_forgets(&trio).await;

    away.resume();
    wait_for("a refusal", async || reader.query("SELECT FROM orders", &[]).await.err()).await;
    assert_eq!(away.status().await.totals.refills, 0, "it showed the lost order until it gave its stream up");
}

/// A reserve that no disk can meet stands in for a full one.
#[tokio::test]
async fn a_decoder_with_a_full_disk_still_withdraws_lost_commits() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    trio.run(LOST).await;
    trio.restore(&backup).await;
    trio.decoder.flags.extend(["--reserve", "1000PB"].map(String::from));
    trio.decoder.start();
    until_lost_order_is_withdrawn(&trio.replica).await;

    trio.decoder.flags.truncate(trio.decoder.flags.len() - 2);
    trio.decoder.restart().await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn a_replica_with_a_full_disk_shows_no_lost_commit() {
    let scratch = TempDir::new().unwrap();
    let [library, is_full] = ["no_room.so", "full"].map(|name| scratch.path().join(name).display().to_string());
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/e2e/voters/no_room.c");
    output_of(Command::new("cc").args(["-shared", "-fPIC", "-o", &library, source]));
    let mut trio = Trio::start(ORDERS).await;
    trio.replica.variables.extend([("LD_PRELOAD", library), ("NO_ROOM", is_full.clone())]);
    trio.replica.restart().await;
    let backup = trio.back_up().await;
    trio.run(LOST).await;
    trio.restore(&backup).await;

    fs::write(&is_full, "").unwrap();
    trio.decoder.restart().await;
    until_lost_order_is_withdrawn(&trio.replica).await;
    fs::remove_file(is_full).unwrap();
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn replicas_go_on_answering_if_only_the_slot_is_lost_even_across_a_restart() {
    for is_restarted in [false, true] {
        let mut trio = Trio::start(ORDERS).await;
        let xid = &trio.run("INSERT INTO orders VALUES (1, 'kept') RETURNING pg_current_xact_id()").await[0];
        if is_restarted {
            // Only a landmark rolls back.
            let since = format!("generate_series({xid}, pg_snapshot_xmax(pg_current_snapshot())::text::int - 1) AS id");
            let is_left = format!("EXISTS (SELECT FROM {since} WHERE pg_xact_status(id::text::xid8) = 'aborted')");
            trio.wait_on_source(&is_left).await;
            trio.catch_up(&trio.replica).await;
        }
        trio.catch_up(&trio.replica).await;
        trio.decoder.kill();
        if is_restarted {
            trio.postgres.restart().await;
        }
        let _job = begin_a_copy_behind_a_job(&mut trio).await;
        let sent = trio.decoder.status().await.position;
        trio.replica.wait_until("has heard the decoder", |status| status.position >= sent).await;
        assert_eq!(sql(&trio.replica.connect().await, "SELECT note FROM orders").await, ["kept"]);
    }
}

/// The decoder is stopped as soon as the replica shows it, so no landmark follows this commit.
async fn stop_the_decoder_just_after(trio: &mut Trio, commit: &str) {
    trio.run(commit).await;
    trio.catch_up(&trio.replica).await;
    trio.decoder.kill();
}

/// The source lets go of all the WAL that no slot holds.
pub(super) async fn recycle_wal(trio: &Trio) {
    for _ in 0..2 {
        trio.run("SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal(); CHECKPOINT").await;
    }
}

async fn assert_goes_on_answering(trio: &Trio) {
    let stored = trio.decoder.status().await.position;
    trio.replica.wait_until("has heard the decoder", |status| status.position > stored).await;
    assert_eq!(sql(&trio.replica.connect().await, "SELECT note FROM orders").await, ["kept"]);
}

/// The second commit is as a subscription makes it. pgoutput then gives the publisher's time.
#[tokio::test]
async fn so_they_do_if_commits_were_flowing() {
    let replayed = "SELECT pg_replication_origin_create('o'), pg_replication_origin_session_setup('o');
                    SELECT pg_replication_origin_xact_setup('0/1', '2020-01-01');";
    for origin in ["", replayed] {
        let mut trio = Trio::start(ORDERS).await;
        stop_the_decoder_just_after(&mut trio, &format!("{origin} INSERT INTO orders VALUES (1, 'kept')")).await;
        trio.postgres.restart().await;
        let _job = begin_a_copy_behind_a_job(&mut trio).await;
        assert_goes_on_answering(&trio).await;
    }
}

#[tokio::test]
async fn and_if_the_source_restarts_before_the_copy_is_whole() {
    let mut trio = Trio::start(ORDERS).await;
    stop_the_decoder_just_after(&mut trio, "INSERT INTO orders VALUES (1, 'kept')").await;
    drop_slots(&trio.postgres).await;
    recycle_wal(&trio).await;
    let _job = begin_a_copy_behind_a_job(&mut trio).await;
    assert_goes_on_answering(&trio).await;

    trio.decoder.kill();
    trio.postgres.restart().await;
    let _job = begin_a_copy_behind_a_job(&mut trio).await;
    assert_goes_on_answering(&trio).await;
}

/// The new timeline begins after all that was passed on, but in another history than ours. If the WAL is gone, a landmark
/// shows that, though commits never paused. If they had no time to leave one, nobody can tell.
#[tokio::test]
async fn a_promotion_does_not_hide_a_restore_before_it() {
    for (is_wal_gone, has_landmark) in [(false, false), (true, true), (true, false)] {
        let mut trio = Trio::start(ORDERS).await;
        let backup = trio.back_up().await;
        if has_landmark {
            let source = trio.postgres.connect().await;
            let xid = &sql(&source, "INSERT INTO orders VALUES (-1) RETURNING pg_current_xact_id()").await[0];
            let flow = wait_for("the landmark", async || sql(&source, "UPDATE orders SET note = ''").await.pop());
            tokio::select! { () = wait_for_a_landmark_after(&trio, xid) => {}, _ = flow => {} }
        }
        stop_the_decoder_just_after(&mut trio, LOST).await;
        restore_and_promote(&mut trio, &backup).await;
        if is_wal_gone {
            drop_slots(&trio.postgres).await;
            recycle_wal(&trio).await;
        }

        let _job = begin_a_copy_behind_a_job(&mut trio).await;
        until_lost_order_is_withdrawn(&trio.replica).await;
    }
}

async fn restore_and_promote(trio: &mut Trio, backup: &Path) {
    put_back(trio, backup).await;
    trio.run(&many_orders(100)).await;
    trio.postgres.install("standby.signal", b"");
    trio.postgres.restart().await;
    trio.postgres.promote().await;
}

#[tokio::test]
async fn not_even_from_a_decoder_that_was_streaming_a_moment_ago() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    trio.run(LOST).await;
    trio.catch_up(&trio.replica).await;
    trio.decoder.pause();
    restore_and_promote(&mut trio, &backup).await;
    drop_slots(&trio.postgres).await;
    recycle_wal(&trio).await;
    let _job = trio.begin("INSERT INTO orders VALUES (0, 'a job')").await;
    trio.decoder.resume();
    until_lost_order_is_withdrawn(&trio.replica).await;
}

#[tokio::test]
async fn nor_on_a_server_with_no_second_sender_for_its_wal() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    stop_the_decoder_just_after(&mut trio, LOST).await;
    restore_and_promote(&mut trio, &backup).await;
    drop_slots(&trio.postgres).await;
    trio.postgres.restart_with("max_wal_senders=1").await;
    let _job = trio.begin("INSERT INTO orders VALUES (0, 'a job')").await;
    trio.decoder.start();
    until_lost_order_is_withdrawn(&trio.replica).await;
}

#[tokio::test]
async fn after_a_switchover_the_old_primary_has_the_wal_for_proof() {
    let (primary, mut other) = servers(14).await;
    let decoder = decoder_at(&hosts(&primary, &other), &[]);
    let mut trio = follow(primary, decoder).await;
    stop_the_decoder_just_after(&mut trio, "INSERT INTO orders VALUES (1, 'kept')").await;
    other.wait_until_streamed_from(&trio.postgres).await;
    trio.postgres.stop().await;
    trio.promote(&mut other).await;
    drop_slots(&trio.postgres).await;
    other.follow(&trio.postgres).await;
    let oldest = "(SELECT min(right(name, 16)) FROM pg_ls_waldir() WHERE length(name) = 24)";
    let current = &trio.run("SELECT right(pg_walfile_name(pg_current_wal_lsn()), 16)").await[0];
    wait_for("the WAL to be recycled", async || {
        recycle_wal(&trio).await;
        trio.run(&format!("SELECT WHERE {oldest} > '{current}'")).await.pop()
    })
    .await;

    let _job = trio.begin("INSERT INTO orders VALUES (0, 'a job')").await;
    trio.decoder.start();
    trio.decoder.wait_until("waits", is_copy_held_by_a_job).await;
    assert_goes_on_answering(&trio).await;
}

/// The old primary does not return, and the decoder is too slow for the new one's first checkpoints.
#[tokio::test]
async fn under_a_running_decoder_the_standby_shows_it_before_it_is_promoted() {
    let (primary, mut other) = servers(14).await;
    let decoder = decoder_at(&hosts(&primary, &other), &[]);
    let mut trio = follow(primary, decoder).await;
    trio.run("INSERT INTO orders VALUES (1, 'kept')").await;
    trio.catch_up(&trio.replica).await;
    trio.postgres.stop().await;
    wait_for_log(&trio.decoder, &format!("{} has the last commit", other.address)).await;
    trio.decoder.pause();
    trio.promote(&mut other).await;
    drop_slots(&trio.postgres).await;
    recycle_wal(&trio).await;

    let _job = trio.begin("INSERT INTO orders VALUES (0, 'a job')").await;
    trio.decoder.resume();
    trio.decoder.wait_until("waits", is_copy_held_by_a_job).await;
    assert_goes_on_answering(&trio).await;
}

/// The decoder is paused only until the checkpoints are over. On a slow machine it leaves a landmark first.
#[tokio::test]
async fn a_promotion_under_a_running_decoder_needs_no_wal_for_proof() {
    let mut trio = Trio::start(ORDERS).await;
    trio.run("INSERT INTO orders VALUES (1, 'kept')").await;
    trio.catch_up(&trio.replica).await;
    trio.decoder.pause();
    trio.postgres.crash();
    trio.postgres.install("standby.signal", b"");
    trio.postgres.restart().await;
    trio.postgres.promote().await;
    drop_slots(&trio.postgres).await;
    recycle_wal(&trio).await;
    let _job = trio.begin("INSERT INTO orders VALUES (0, 'a job')").await;
    trio.decoder.resume();
    trio.decoder.wait_until("waits", is_copy_held_by_a_job).await;
    expect_failure(
        "failover-that-leaves-no-proof-stops-replicas",
        Shows::SometimesSaying("E57P03"),
        assert_goes_on_answering(&trio),
    )
    .await;
}

/// The decoder sees nothing of the standby before it is the primary, nor of the old primary after that.
#[tokio::test]
async fn nor_does_a_switchover_behind_one_address_that_moves() {
    let (primary, mut other) = servers(14).await;
    let address = Link::to(&primary.address).await;
    let mut trio = follow(primary, decoder_at(&address.address, &[])).await;
    let source = trio.postgres.connect().await;
    let flow = wait_for("no end", async || {
        let _ = source.batch_execute("UPDATE orders SET note = note").await;
        source.batch_execute("SELECT pg_current_xact_id()").await.err()
    });
    trio.run("INSERT INTO orders VALUES (1, 'kept')").await;
    let switch = async {
        trio.catch_up(&trio.replica).await;
        trio.postgres.stop().await;
    };
    tokio::join!(flow, switch);
    trio.promote(&mut other).await;
    drop_slots(&trio.postgres).await;
    wait_until_wal_is_recycled(&trio, &trio.postgres).await;

    let _job = trio.begin("INSERT INTO orders VALUES (0, 'a job')").await;
    address.move_to(&trio.postgres.address);
    trio.decoder.wait_until("waits", is_copy_held_by_a_job).await;
    expect_failure(
        "failover-that-leaves-no-proof-stops-replicas",
        Shows::SometimesSaying("E57P03"),
        assert_goes_on_answering(&trio),
    )
    .await;
}

/// All that `server` has so far. It is the source, or a standby of that.
async fn wait_until_wal_is_recycled(trio: &Trio, server: &Postgres) {
    let oldest = "(SELECT min(right(name, 16)) FROM pg_ls_waldir() WHERE length(name) = 24)";
    let current = &trio.run("SELECT right(pg_walfile_name(pg_current_wal_insert_lsn()), 16)").await[0];
    let session = server.connect().await;
    wait_for("the WAL to be recycled", async || {
        recycle_wal(trio).await;
        sql(&session, "CHECKPOINT").await;
        sql(&session, &format!("SELECT WHERE {oldest} > '{current}'")).await.pop()
    })
    .await;
}

/// On a slow machine it leaves a landmark first.
#[tokio::test]
async fn nor_does_one_while_the_decoder_is_down() {
    let mut trio = Trio::start(ORDERS).await;
    stop_the_decoder_just_after(&mut trio, "INSERT INTO orders VALUES (1, 'kept')").await;
    trio.postgres.crash();
    trio.postgres.install("standby.signal", b"");
    trio.postgres.restart().await;
    trio.postgres.promote().await;
    drop_slots(&trio.postgres).await;
    recycle_wal(&trio).await;
    let _job = begin_a_copy_behind_a_job(&mut trio).await;
    expect_failure(
        "failover-that-leaves-no-proof-stops-replicas",
        Shows::SometimesSaying("E57P03"),
        assert_goes_on_answering(&trio),
    )
    .await;
}

#[tokio::test]
async fn nor_does_a_server_that_allows_no_sender() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    trio.run(LOST).await;
    trio.restore(&backup).await;
    trio.run(&many_orders(100)).await;
    trio.postgres.restart_with("max_wal_senders=0").await;
    trio.decoder.start();
    until_lost_order_is_withdrawn(&trio.replica).await;

    trio.postgres.restart_with("max_wal_senders=10").await;
    trio.assert_returns("orders").await;
}

/// As an application marks its writes. pgoutput then gives their commits no time.
pub(super) async fn commit_with_an_origin_in_a_new_file(trio: &Trio, statement: &str) {
    let source = trio.postgres.connect().await;
    sql(&source, "SELECT pg_replication_origin_session_setup('app')").await;
    sql(&source, "CHECKPOINT; SELECT pg_switch_wal()").await;
    sql(&source, statement).await;
    sql(&source, "SELECT pg_replication_origin_session_reset()").await;
}

#[tokio::test]
async fn a_commit_that_has_no_time_is_not_taken_for_another_in_its_place() {
    for has_second_sender in [true, false] {
        let mut trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
        trio.run("SELECT pg_replication_origin_create('app')").await;
        let backup = trio.back_up().await;
        trio.decoder.kill();
        commit_with_an_origin_in_a_new_file(&trio, LOST).await;
        trio.decoder.start();
        trio.restore(&backup).await;
        commit_with_an_origin_in_a_new_file(&trio, "INSERT INTO orders VALUES (2, 'kept')").await;
        trio.run(&many_orders(100)).await;
        if !has_second_sender {
            trio.postgres.restart_with("max_wal_senders=1").await;
        }
        trio.decoder.restart().await;
        trio.assert_returns("orders").await;
    }
}

#[tokio::test]
async fn nor_is_one_whose_origin_always_gives_the_same_time() {
    let marked = |statement| format!("SELECT pg_replication_origin_xact_setup('0/1', '2020-01-01'); {statement}");
    let mut trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    trio.run("SELECT pg_replication_origin_create('app')").await;
    let backup = trio.back_up().await;
    trio.decoder.kill();
    commit_with_an_origin_in_a_new_file(&trio, &marked(LOST)).await;
    trio.decoder.start();
    trio.restore(&backup).await;
    commit_with_an_origin_in_a_new_file(&trio, &marked("INSERT INTO orders VALUES (2, 'kept')")).await;
    trio.run(&many_orders(100)).await;
    trio.decoder.restart().await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn yet_it_is_known_again_after_a_restart() {
    let mut trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    trio.run("SELECT pg_replication_origin_create('app')").await;
    commit_with_an_origin_in_a_new_file(&trio, "INSERT INTO orders VALUES (1, 'kept')").await;
    trio.catch_up(&trio.replica).await;
    trio.decoder.kill();
    trio.postgres.crash();
    trio.postgres.restart().await;
    trio.decoder.restart().await;
    trio.run("INSERT INTO orders VALUES (2, 'later')").await;
    trio.assert_same("orders").await;
    assert_eq!(trio.decoder.status().await.totals.base_backups, 0, "all tables were copied again");
}

/// The first sender that is asked for the size of a file of the WAL fails. The slot is no proof for such a commit.
#[tokio::test]
async fn even_if_the_first_try_at_reading_it_fails() {
    let trap = "CREATE SEQUENCE tries START 2; ALTER FUNCTION pg_catalog.pg_size_bytes RENAME TO real_size_bytes;
        CREATE FUNCTION pg_catalog.pg_size_bytes(size text) RETURNS int8 LANGUAGE plpgsql AS $$BEGIN
            IF pg_backend_pid() NOT IN (SELECT pid FROM pg_stat_replication) THEN RETURN real_size_bytes(size); END IF;
            IF nextval('public.tries') = 1 THEN RAISE query_canceled; END IF;
            RETURN real_size_bytes(size);
        END$$;";
    let mut trio = Trio::start_with(&format!("{ORDERS} {trap}"), &PGOUTPUT).await;
    trio.run("SELECT pg_replication_origin_create('app')").await;
    commit_with_an_origin_in_a_new_file(&trio, "INSERT INTO orders VALUES (1, 'kept')").await;
    trio.catch_up(&trio.replica).await;
    trio.decoder.kill();
    trio.postgres.restart().await;
    trio.run("SELECT setval('tries', 1, false)").await;
    trio.decoder.restart().await;
    trio.run("INSERT INTO orders VALUES (2, 'later')").await;
    trio.assert_returns("orders").await;
    assert_eq!(trio.copies().await, 0, "all tables were copied again");
}

pub(super) async fn put_back(trio: &mut Trio, backup: &Path) {
    trio.postgres.crash();
    fs::remove_dir_all(&trio.postgres.data).unwrap();
    fs::rename(backup, &trio.postgres.data).unwrap();
    trio.postgres.restart().await;
}

/// Our tables were idle beside a busy database. The slot is past the lost commit, and not past the stream.
#[tokio::test]
async fn nor_does_a_slot_that_somebody_has_moved_on() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    let xid = &trio.run(&format!("{LOST} RETURNING pg_current_xact_id()")).await[0];
    wait_for_a_landmark_after(&trio, xid).await;
    for _ in 0..2 {
        recycle_wal(&trio).await;
    }
    trio.restore(&backup).await;

    trio.run("INSERT INTO orders VALUES (2, 'in its place')").await;
    recycle_wal(&trio).await;
    trio.run("SELECT pg_logical_emit_message(true, 'test', '')").await;
    trio.run("SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots").await;
    for _ in 0..2 {
        recycle_wal(&trio).await;
    }
    trio.decoder.restart().await;
    trio.assert_returns("orders").await;
}

/// Statements that make the commit, and go four files of the WAL past it at once.
fn far_past(commit: &str) -> String {
    let switches = "SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal();".repeat(4);
    format!("BEGIN; {commit}; COMMIT; {switches}")
}

/// After a restore, to two files past the place of the lost commit, which then goes.
async fn move_the_slot_on(trio: &Trio) {
    let advance = "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots";
    trio.run("INSERT INTO orders VALUES (2, 'in its place')").await;
    recycle_wal(trio).await;
    for _ in 0..4 {
        trio.run("SELECT pg_logical_emit_message(true, 'test', '')").await;
        trio.run(advance).await;
        trio.run("CHECKPOINT").await;
    }
    for _ in 0..2 {
        recycle_wal(trio).await;
    }
}

#[tokio::test]
async fn nor_one_that_is_moved_to_before_the_next_landmark() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    stop_the_decoder_just_after(&mut trio, &far_past(LOST)).await;
    put_back(&mut trio, &backup).await;
    move_the_slot_on(&trio).await;
    trio.decoder.restart().await;
    assert_eq!(trio.read("SELECT note FROM orders").await, ["in its place"]);
}

/// After the first landmark, a mere pause in the commits brings none for ten seconds.
#[tokio::test]
async fn a_landmark_is_left_before_the_slot_lets_go_of_the_last_commit() {
    let mut trio = Trio::start(ORDERS).await;
    let xid = &trio.run("INSERT INTO orders VALUES (1, 'first') RETURNING pg_current_xact_id()").await[0];
    wait_for_a_landmark_after(&trio, xid).await;
    let before = &trio.run("SELECT pg_current_wal_insert_lsn()").await[0];
    trio.run(&far_past("UPDATE orders SET note = 'kept'")).await;
    let has_let_go = format!("coalesce(confirmed_flush_lsn, restart_lsn) - '{before}' > pg_size_bytes('32 MB')");
    trio.wait_on_source(&format!("bool_or({has_let_go}) FROM pg_replication_slots")).await;
    trio.decoder.kill();
    drop_slots(&trio.postgres).await;
    recycle_wal(&trio).await;
    trio.postgres.restart().await;
    let _job = begin_a_copy_behind_a_job(&mut trio).await;
    assert_goes_on_answering(&trio).await;
}

/// The slot is moved to just past the lost commit. On a slow machine a landmark follows that.
#[tokio::test]
async fn nor_does_a_moved_slot_hide_a_restore_where_the_wal_cannot_be_read() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    let other_work = "SELECT pg_logical_emit_message(true, 'test', repeat(' ', 2000000))";
    stop_the_decoder_just_after(&mut trio, &format!("BEGIN; {LOST}; COMMIT; {other_work}")).await;
    put_back(&mut trio, &backup).await;
    trio.run("INSERT INTO orders VALUES (2, 'in its place')").await;
    trio.run("SELECT pg_logical_emit_message(true, 'test', repeat(' ', 1000000))").await;
    trio.postgres.restart_with("max_wal_senders=1").await;
    trio.run("SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots").await;
    trio.run(other_work).await;
    trio.decoder.restart().await;
    assert_eq!(trio.read("SELECT note FROM orders").await, ["in its place"]);
}

/// What has taken the commit's place reads as the length of a record, which goes on beyond the end of the WAL.
#[tokio::test]
async fn the_search_for_the_last_commit_does_not_wait_for_wal_that_will_never_come() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    trio.catch_up(&trio.replica).await;
    trio.run("SELECT pg_switch_wal()").await;
    stop_the_decoder_just_after(&mut trio, LOST).await;
    put_back(&mut trio, &backup).await;
    drop_slots(&trio.postgres).await;
    trio.run("SELECT pg_switch_wal()").await;
    trio.run("SELECT pg_logical_emit_message(true, 'test', repeat(chr(1), 7000))").await;
    trio.decoder.restart().await;
    assert_mentions(&trio.decoder.log(), &["has lost commits that it had sent"]);
}

/// The slot is past the last commit, and no landmark follows that.
#[tokio::test]
async fn one_sender_is_enough_to_prove_that_a_restart_was_none() {
    let mut trio = Trio::start(ORDERS).await;
    stop_the_decoder_just_after(&mut trio, "INSERT INTO orders VALUES (1, 'kept')").await;
    drop_slots(&trio.postgres).await;
    trio.postgres.restart_with("max_wal_senders=1").await;
    let _job = begin_a_copy_behind_a_job(&mut trio).await;
    assert_goes_on_answering(&trio).await;
}

pub(super) async fn follow_a_standby(knows_primary: bool) -> (Trio, Postgres) {
    let (primary, standby) = servers(16).await;
    drop_slots(&standby).await;
    let hosts = if knows_primary { hosts(&primary, &standby) } else { standby.address.clone() };
    let url = format!("postgres://freshet@{hosts}/postgres?target_session_attrs=standby");
    let mut decoder =
        Node::new(Role::Decoder, &[&["--source", &url, "--publication", "reports"], &PGOUTPUT[..]].concat());
    decoder.variables.push(("FRESHET_LOG", "info,freshet_postgres::session::waymarks=debug".into()));
    let source = primary.connect().await;
    let trio = tokio::select! { trio = follow(primary, decoder) => trio, () = keep_writing(&source) => unreachable!() };
    (trio, standby)
}

/// For a decoder that cannot reach the primary.
pub(super) async fn keep_writing(source: &Client) {
    let write = "SELECT pg_log_standby_snapshot(), pg_logical_emit_message(true, 'test', '')";
    wait_for("no end", async || source.batch_execute(write).await.err().map(drop)).await
}

/// Such a standby is just like one that was restored with its primary, and whose slot was then moved on. Its WAL is hidden,
/// or any later commit there would be proof.
#[tokio::test]
async fn a_standby_that_has_recycled_the_last_commit_is_trusted_only_for_a_landmark_of_its_primarys() {
    let _front_end = only_pgoutput();
    for knows_primary in [true, false] {
        let (trio, mut standby) = follow_a_standby(knows_primary).await;
        trio.run(HIDE_THE_WAL).await;
        let xid = &trio.run("INSERT INTO orders VALUES (1, 'kept') RETURNING pg_current_xact_id()").await[0];
        if knows_primary {
            wait_for_a_landmark_after(&trio, xid).await;
        }
        wait_until_wal_is_recycled(&trio, &standby).await;
        trio.catch_up(&trio.replica).await;
        standby.stop().await;
        standby.restart().await;
        let source = trio.postgres.connect().await;
        tokio::select! { () = trio.assert_returns("orders") => {}, () = keep_writing(&source) => {} }
        assert_eq!(trio.decoder.log().contains("nothing proves"), !knows_primary);
    }
}

/// Here the WAL can be read, and nobody commits. If autovacuum does, that is proof.
#[tokio::test]
async fn nor_is_it_trusted_because_its_wal_is_gone() {
    let (mut trio, mut standby) = follow_a_standby(false).await;
    trio.run("INSERT INTO orders VALUES (1, 'kept')").await;
    trio.catch_up(&trio.replica).await;
    let end: Lsn = trio.run("SELECT pg_current_wal_insert_lsn()").await[0].parse().unwrap();
    let file = &trio.run("SELECT right(pg_walfile_name(pg_current_wal_insert_lsn()), 16)").await[0];
    let oldest = "(SELECT min(right(name, 16)) FROM pg_ls_waldir() WHERE length(name) = 24)";
    let session = standby.connect().await;
    wait_for("the WAL to be recycled", async || {
        // The server frees no WAL until the oldest transaction that the slot needs has changed too.
        trio.run("BEGIN; SELECT pg_current_xact_id(); ROLLBACK").await;
        trio.run("SELECT pg_log_standby_snapshot(), pg_switch_wal(); CHECKPOINT").await;
        sql(&session, "CHECKPOINT").await;
        sql(&session, &format!("SELECT WHERE {oldest} > '{file}'")).await.pop()
    })
    .await;
    trio.decoder.kill();
    let has_proof = last_waymark(&trio) >= Some(end);
    standby.stop().await;
    standby.restart().await;
    trio.decoder.start();
    let source = trio.postgres.connect().await;
    tokio::select! { () = trio.assert_returns("orders") => {}, () = keep_writing(&source) => {} }
    assert!(trio.decoder.log().contains("nothing proves") || has_proof);
}

#[tokio::test]
async fn a_decoder_with_a_full_disk_withdraws_what_a_standby_has_lost_and_nothing_else() {
    let (mut trio, standby) = restore_a_standby_with_its_primary().await;
    // With one host, a URL need not ask for a standby.
    trio.decoder.flags[1] = format!("postgres://freshet@{}/postgres", standby.address);
    trio.decoder.start();
    until_lost_order_is_withdrawn(&trio.replica).await;
}

#[tokio::test]
async fn so_does_one_whose_standby_has_come_back_unfit() {
    let (mut trio, mut standby) = restore_a_standby_with_its_primary().await;
    standby.restart_with("hot_standby_feedback=off").await;
    trio.decoder.flags.truncate(trio.decoder.flags.len() - 2);
    trio.decoder.start();
    until_lost_order_is_withdrawn(&trio.replica).await;
}

#[tokio::test]
async fn and_one_whose_url_does_not_ask_for_that_standby() {
    for has_room in [false, true] {
        let (mut trio, mut standby) = restore_a_standby_with_its_primary().await;
        standby.restart_with("hot_standby_feedback=off").await;
        trio.decoder.flags[1] = format!("postgres://freshet@{}/postgres", standby.address);
        if has_room {
            trio.decoder.flags.truncate(trio.decoder.flags.len() - 2);
        }
        trio.decoder.start();
        until_lost_order_is_withdrawn(&trio.replica).await;
    }
}

/// The decoder is down afterwards, and its last flags make its disk full.
pub(super) async fn restore_a_standby_with_its_primary() -> (Trio, Postgres) {
    let (mut trio, mut standby) = follow_a_standby(true).await;
    let backup = standby.data.with_extension("backup");
    trio.catch_up(&trio.replica).await;
    standby.stop().await;
    output_of(Command::new("cp").arg("-a").args([&standby.data, &backup]));
    standby.restart().await;
    let primarys_backup = trio.back_up().await;
    trio.run(LOST).await;
    trio.assert_returns("orders").await;
    trio.decoder.kill();
    trio.decoder.flags.extend(["--reserve", "1000PB"].map(String::from));
    trio.decoder.start();
    trio.decoder.wait_until("measures the slot", |status| status.disk.source_retained_bytes > Some(0)).await;
    assert!(!trio.decoder.log().contains("answer no query"));

    standby.stop().await;
    trio.decoder.kill();
    trio.postgres.crash();
    for (server, backup) in [(&mut trio.postgres, primarys_backup), (&mut standby, backup)] {
        fs::remove_dir_all(&server.data).unwrap();
        fs::rename(backup, &server.data).unwrap();
        server.restart().await;
    }
    (trio, standby)
}

fn last_waymark(trio: &Trio) -> Option<Lsn> {
    trio.decoder.log().rsplit_once("known by its commit at ")?.1.split_whitespace().next()?.parse().ok()
}

/// Returns once the decoder holds a commit that is not ours, in a new file of the standby's WAL.
async fn wait_for_a_waymark(trio: &Trio) {
    let after: Lsn = trio.run("SELECT pg_switch_wal()").await[0].parse().unwrap();
    let source = trio.postgres.connect().await;
    let is_found = async || (last_waymark(trio)? > after).then_some(());
    tokio::select! { () = wait_for("a waymark", is_found) => {}, () = keep_writing(&source) => {} }
    trio.catch_up(&trio.replica).await;
}

/// Returns how many copies there have been then.
async fn restart_the_standby(trio: &Trio, standby: &mut Postgres) -> u64 {
    standby.stop().await;
    standby.restart().await;
    let source = trio.postgres.connect().await;
    trio.run("INSERT INTO orders VALUES (1, 'later')").await;
    tokio::select! { () = trio.assert_returns("orders") => {}, () = keep_writing(&source) => {} }
    trio.copies().await
}

/// No commit of ours has followed the copy.
#[tokio::test]
async fn a_restart_of_a_standby_costs_no_copy_though_its_primary_is_out_of_reach() {
    let (trio, mut standby) = follow_a_standby(false).await;
    wait_for_a_waymark(&trio).await;
    assert_eq!(restart_the_standby(&trio, &mut standby).await, 1);
}

#[tokio::test]
async fn not_even_if_its_wal_cannot_be_read() {
    let _front_end = only_pgoutput();
    let (trio, mut standby) = follow_a_standby(false).await;
    trio.run(HIDE_THE_WAL).await;
    trio.catch_up(&trio.replica).await;
    let copies = restart_the_standby(&trio, &mut standby).await;
    expect_failure("restart-that-leaves-no-proof-costs-a-copy", Shows::Saying("copies of all tables"), async {
        assert_eq!(copies, 1, "copies of all tables")
    })
    .await;
}

/// The decoder may or may not have found a later commit by then.
#[tokio::test]
async fn nor_if_it_restarts_just_after_the_copy() {
    let (trio, mut standby) = follow_a_standby(false).await;
    trio.catch_up(&trio.replica).await;
    let copies = restart_the_standby(&trio, &mut standby).await;
    let is_kept = async { assert_eq!(copies, 1, "copies of all tables") };
    expect_failure(
        "restart-that-leaves-no-proof-costs-a-copy",
        Shows::SometimesSaying("copies of all tables"),
        is_kept,
    )
    .await;
}

/// The backup is started as a primary. In the second case it has that commit, and the lost one came after it.
#[tokio::test]
async fn the_commit_by_which_a_standby_is_known_hides_no_restore() {
    for is_in_the_backup in [false, true] {
        let (mut trio, mut standby) = follow_a_standby(false).await;
        wait_for_a_waymark(&trio).await;
        let backup = standby.data.with_extension("backup");
        standby.stop().await;
        output_of(Command::new("cp").arg("-a").args([&standby.data, &backup]));
        standby.restart().await;
        trio.run(LOST).await;
        let source = trio.postgres.connect().await;
        tokio::select! { () = trio.assert_returns("orders") => {}, () = keep_writing(&source) => {} }
        if !is_in_the_backup {
            wait_for_a_waymark(&trio).await;
        }
        trio.catch_up(&trio.replica).await;
        trio.decoder.kill();
        swap(&mut trio.postgres, &mut standby);
        fs::remove_file(backup.join("standby.signal")).unwrap();
        put_back(&mut trio, &backup).await;
        trio.run(&format!("SELECT pg_switch_wal(); {}", many_orders(100))).await;
        trio.run("SELECT pg_logical_emit_message(true, 'test', repeat(' ', 20000000))").await;
        trio.decoder.restart().await;
        trio.assert_returns("orders").await;
    }
}

/// The first restore loses that commit, and none of ours. One of ours is then made before its place, and the restore is undone.
#[tokio::test]
async fn nor_does_it_hide_that_a_restore_has_been_undone() {
    let (mut trio, mut standby) = follow_a_standby(false).await;
    standby.restart_with("wal_keep_size=1GB").await;
    let source = trio.postgres.connect().await;
    trio.run("INSERT INTO orders VALUES (5, 'kept')").await;
    tokio::select! { () = trio.assert_returns("orders") => {}, () = keep_writing(&source) => {} }
    trio.run("INSERT INTO orders VALUES (6, 'kept')").await;
    trio.catch_up(&trio.replica).await;
    let [earlier, later] = ["earlier", "later"].map(|name| standby.data.with_extension(name));
    let back_up = async |standby: &mut Postgres, backup: &Path| {
        standby.stop().await;
        output_of(Command::new("cp").arg("-a").args([&standby.data, backup]));
        fs::remove_file(backup.join("standby.signal")).unwrap();
        standby.restart().await;
    };
    back_up(&mut standby, &earlier).await;
    wait_for_a_waymark(&trio).await;
    trio.decoder.kill();
    back_up(&mut standby, &later).await;
    swap(&mut trio.postgres, &mut standby);
    trio.decoder.flags[1] = format!("postgres://freshet@{}/postgres", trio.postgres.address);

    put_back(&mut trio, &earlier).await;
    trio.run(LOST).await;
    recycle_wal(&trio).await;
    trio.decoder.start();
    trio.assert_returns("orders").await;
    trio.decoder.kill();

    put_back(&mut trio, &later).await;
    for _ in 0..2 {
        recycle_wal(&trio).await;
    }
    trio.decoder.start();
    trio.assert_returns("orders").await;
}

/// Until then a restart of the standby would cost a copy. With ten seconds between landmarks, these would take fifty.
#[tokio::test]
async fn a_standby_is_sent_a_landmark_at_once_after_each_migration() {
    let (trio, _standby) = follow_a_standby(true).await;
    let migrate = async {
        for step in 0..6 {
            let migration = format!("ALTER TABLE orders ADD step_{step} int; SELECT pg_current_xact_id()");
            wait_for_a_landmark_after(&trio, &trio.run(&migration).await[0]).await;
        }
    };
    within(45, "a landmark after each", migrate).await;
}

/// Only a landmark rolls back.
pub(super) async fn wait_for_a_landmark_after(trio: &Trio, xid: &str) {
    let since = format!("generate_series({xid}, pg_snapshot_xmax(pg_current_snapshot())::text::int - 1) AS id");
    trio.wait_on_source(&format!("EXISTS (SELECT FROM {since} WHERE pg_xact_status(id::text::xid8) = 'aborted')"))
        .await;
    trio.catch_up(&trio.replica).await;
}

/// A base backup has no slots. The open job keeps the fresh copy from beginning.
#[tokio::test]
async fn lost_commits_are_withdrawn_though_the_restored_source_has_no_slot() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    for slot in fs::read_dir(backup.join("pg_replslot")).unwrap() {
        fs::remove_dir_all(slot.unwrap().path()).unwrap();
    }
    trio.run(LOST).await;
    trio.restore(&backup).await;
    trio.run(&many_orders(100)).await;
    let _job = trio.begin("INSERT INTO orders VALUES (0, 'a job')").await;
    trio.decoder.start();

    until_lost_order_is_withdrawn(&trio.replica).await;
}

#[tokio::test]
async fn lost_commits_are_withdrawn_after_a_restore_that_goes_back_over_a_gigabyte() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    // Segments have 16 MB.
    for _ in 0..9 {
        for _ in 0..8 {
            trio.run("SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal()").await;
        }
        trio.catch_up(&trio.replica).await;
        trio.run("CHECKPOINT").await;
    }
    trio.decoder.restart().await;
    trio.run(LOST).await;
    trio.restore(&backup).await;
    trio.decoder.start();

    until_lost_order_is_withdrawn(&trio.replica).await;
}

#[tokio::test]
async fn lost_commits_are_withdrawn_while_the_decoder_is_down() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    trio.run(LOST).await;
    trio.restore(&backup).await;

    let withdrawn = within(3, "the lost order to go", until_lost_order_is_withdrawn(&trio.replica));
    expect_failure(
        "documented-lost-commits-after-restore",
        Shows::Saying("waiting for the lost order to go"),
        withdrawn,
    )
    .await;
}

/// Nobody may be connected to a database that is copied or renamed.
async fn with_nobody_in_the_shop(trio: &mut Trio, statements: &[&str]) {
    trio.catch_up(&trio.replica).await;
    trio.decoder.kill();
    for statement in statements {
        trio.wait_on_source("NOT EXISTS (SELECT FROM pg_stat_activity WHERE datname IN ('shop', 'other'))").await;
        trio.run(statement).await;
    }
}

/// A release swaps in a migrated copy of the database, and is rolled back.
#[tokio::test]
async fn a_database_that_is_swapped_back_has_its_own_rows_again() {
    let swap = "ALTER DATABASE shop RENAME TO swapping; ALTER DATABASE other RENAME TO shop;
        ALTER DATABASE swapping RENAME TO other";
    let postgres = source_with("CREATE DATABASE shop").await;
    let shop = format!("postgres://freshet@{}/shop", postgres.address);
    let in_shop = async |statements| sql(&connect(&shop).await.unwrap(), statements).await;
    let prices = ["SELECT * FROM prices ORDER BY id"];
    in_shop("CREATE TABLE prices (id int PRIMARY KEY, cents int); INSERT INTO prices VALUES (1, 100), (2, 200)").await;
    let mut trio = follow(postgres, Node::new(Role::Decoder, &["--source", &shop, "--read", "wal"])).await;

    with_nobody_in_the_shop(&mut trio, &["CREATE DATABASE other TEMPLATE shop", swap]).await;
    in_shop("UPDATE prices SET cents = cents * 1000").await;
    trio.decoder.restart().await;
    in_shop("INSERT INTO prices VALUES (3, 300000)").await;
    assert_right_or_refused(&[Answers::at(&shop, &trio, &prices).await]);

    with_nobody_in_the_shop(&mut trio, &[swap]).await;
    trio.decoder.restart().await;
    in_shop("INSERT INTO prices VALUES (4, 400)").await;
    assert_right_or_refused(&[Answers::at(&shop, &trio, &prices).await]);
}

/// The template gives its tables the same oids and files. A database's oid can be chosen from PostgreSQL 15.
#[tokio::test]
async fn so_has_one_that_is_made_again_with_its_old_oid() {
    let postgres = Postgres::start_at_least(15, &["wal_level=logical"]).await;
    let url = |database| format!("postgres://freshet@{}/{database}", postgres.address);
    let (shop, make) = (url("shop"), "CREATE DATABASE shop TEMPLATE template1 OID 50000");
    let template = connect(&url("template1")).await.unwrap();
    sql(&template, "CREATE TABLE prices (id int PRIMARY KEY)").await;
    sql(&template, make).await;
    drop(template);
    sql(&connect(&shop).await.unwrap(), "INSERT INTO prices VALUES (1)").await;
    let mut trio = follow(postgres, Node::new(Role::Decoder, &["--source", &shop, "--read", "wal"])).await;

    with_nobody_in_the_shop(&mut trio, &["DROP DATABASE shop", make]).await;
    sql(&connect(&shop).await.unwrap(), "INSERT INTO prices VALUES (2)").await;
    trio.decoder.restart().await;
    assert_right_or_refused(&[Answers::at(&shop, &trio, &["SELECT * FROM prices ORDER BY id"]).await]);
}
