//! A host that is behind, or on another history, never passes for the source as it is.

use std::fs;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep_until};

use super::super::Trio;
use super::super::promises::{wait_for_answer, wait_for_log, wait_for_row};
use super::{ON_A_STANDBY, another, flags_for, follow, servers};
use crate::harness::link::{Link, State};
use crate::harness::{Node, Postgres, Shows, connect, expect_failure, sql, wait_for};

const COUNT: &str = "SELECT count(*) FROM orders";

/// The number of orders, or `None` if the replica refuses.
async fn count_under(replica: &Node, setting: &str) -> Option<i64> {
    let reader = connect(&replica.url()).await.ok()?;
    reader.batch_execute(setting).await.ok()?;
    Some(reader.query_one(COUNT, &[]).await.ok()?.get(0))
}

async fn fresh_count(replica: &Node) -> Option<i64> {
    count_under(replica, "SET max_staleness = '2s'").await
}

async fn pause_replay(standby: &Postgres) {
    let session = standby.connect().await;
    sql(&session, "SELECT pg_wal_replay_pause()").await;
    wait_for_row(&session, "SELECT WHERE pg_get_wal_replay_pause_state() = 'paused'").await;
}

/// Starts the decoder, which must say `reason` and copy nothing.
async fn assert_waits(trio: &mut Trio, reason: &str) {
    trio.decoder.start();
    let has_decided = |log: &String| log.contains(reason) || log.contains("afresh");
    let log = wait_for("the decoder to decide", async || Some(trio.decoder.log()).filter(has_decided)).await;
    assert!(!log.contains("copying the source afresh"), "it copies a server that lacks commits");
    wait_for_log(&trio.decoder, reason).await;
}

#[tokio::test]
async fn max_staleness_fails_behind_a_standby_of_the_old_primary() {
    let (primary, mut followed) = servers(&[]).await;
    let new = another(&mut followed, &primary).await;
    let trio = follow(flags_for(&[&primary, &followed, &new], ON_A_STANDBY), primary).await;
    wait_for("a fresh answer", async || fresh_count(&trio.replica).await).await;
    new.promote().await;
    sql(&new.connect().await, "INSERT INTO orders VALUES (1)").await;
    trio.replica.wait_until("is stale", |status| status.lag_seconds > Some(6.0)).await;
    assert_eq!(fresh_count(&trio.replica).await, None);
}

#[tokio::test]
async fn max_staleness_passes_again_after_a_switchover_of_the_standbys_primary() {
    let (primary, mut new) = servers(&[]).await;
    // It streams from the server that is to be promoted, and so follows that with no restart.
    let followed = new.standby().await;
    let mut trio = follow(flags_for(&[&primary, &followed, &new], ON_A_STANDBY), primary).await;
    wait_for("a fresh answer", async || fresh_count(&trio.replica).await).await;
    trio.postgres.stop().await;
    new.promote().await;
    sql(&new.connect().await, "INSERT INTO orders VALUES (1); SELECT pg_sleep(3)").await;
    wait_for("a fresh answer", async || fresh_count(&trio.replica).await.filter(|&count| count == 2)).await;
}

#[tokio::test]
async fn another_standby_is_copied_only_once_it_has_all_that_replicas_show() {
    let (primary, mut first) = servers(&[]).await;
    let second = another(&mut first, &primary).await;
    let mut trio = follow(flags_for(&[&primary, &first, &second], ON_A_STANDBY), primary).await;
    pause_replay(&second).await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    trio.assert_same("orders").await;
    trio.decoder.kill();
    first.crash();
    trio.decoder.flags = flags_for(&[&trio.postgres, &second], ON_A_STANDBY);
    assert_waits(&mut trio, "has yet to replay").await;

    sql(&second.connect().await, "SELECT pg_wal_replay_resume()").await;
    trio.run("INSERT INTO orders VALUES (2)").await;
    let shown = wait_for("another answer", async || count_under(&trio.replica, "").await.filter(|&it| it != 2)).await;
    assert_eq!(shown, 3);
}

#[tokio::test]
async fn a_stale_copy_of_the_primary_is_not_followed_even_while_that_restarts() {
    let (primary, mut copy) = servers(&[]).await;
    copy.crash();
    fs::remove_file(copy.data.join("standby.signal")).unwrap();
    let mut trio = follow(flags_for(&[&copy, &primary], ""), primary).await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    trio.assert_same("orders").await;
    trio.decoder.kill();
    trio.postgres.crash();
    copy.restart().await;
    assert_waits(&mut trio, "has not been promoted").await;

    trio.postgres.restart().await;
    for id in [2, 3] {
        trio.run(&format!("INSERT INTO orders VALUES ({id})")).await;
        trio.assert_returns("orders").await;
        trio.decoder.restart().await;
    }
}

#[tokio::test]
async fn a_commit_shows_only_once_a_standby_has_it_or_has_been_given_up() {
    let (primary, mut standby) = servers(&[]).await;
    let mut trio = follow(flags_for(&[&primary, &standby], ""), primary).await;
    wait_for_log(&trio.decoder, "commits wait until").await;
    standby.crash();
    trio.run("INSERT INTO orders VALUES (1)").await;
    wait_for_answer(&trio.replica, COUNT, "2").await;
    assert!(trio.decoder.log().contains("commits no longer wait for"), "the commit has not waited");
    let is_warning = |cause: &String| cause.contains(&standby.address) && cause.contains("would lose");
    trio.decoder.wait_until("warns of it", |status| status.ready && status.cause.iter().any(is_warning)).await;

    trio.postgres.crash();
    standby.restart().await;
    standby.promote().await;
    let kept = sql(&standby.connect().await, COUNT).await;
    let promise = async { assert!(kept == ["2"], "the replica has shown a commit that the failover lost") };
    expect_failure("failover-loses-commits-that-replicas-showed", Shows::Saying("the failover lost"), promise).await;
}

#[tokio::test]
async fn a_replica_that_starts_behind_a_standby_waits_for_the_primarys_commits() {
    let (primary, standby) = servers(&[]).await;
    let mut trio = follow(flags_for(&[&primary, &standby], ON_A_STANDBY), primary).await;
    trio.replica.kill();
    pause_replay(&standby).await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    trio.replica.start();
    trio.decoder.wait_until("shows the lag", |status| status.lag_seconds > Some(6.0)).await;
    assert_eq!(count_under(&trio.replica, "").await, None);
    sql(&standby.connect().await, "SELECT pg_wal_replay_resume()").await;
    assert_eq!(wait_for("an answer", async || count_under(&trio.replica, "").await).await, 2);
}

#[tokio::test]
async fn a_commit_does_not_wait_for_a_standby_to_receive_a_jobs_wal_through_a_thin_link() {
    let (primary, mut standby) = servers(&[]).await;
    let link = Link::to(&primary.address).await;
    standby.restart_with(&format!("primary_conninfo=postgres://freshet@{}/postgres", link.address)).await;
    let trio = follow(flags_for(&[&primary, &standby], ""), primary).await;
    wait_for_log(&trio.decoder, "commits wait until").await;
    // The standby would need five minutes.
    link.set(State::Thin(200_000));
    trio.run("SELECT count(pg_logical_emit_message(false, 'job', repeat('x', 1000000))) FROM generate_series(1, 60)")
        .await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    wait_for_answer(&trio.replica, COUNT, "2").await;
}

/// A decoder that cannot reach the primary needs its WAL to begin.
async fn amid_ticks<T>(writer: &tokio_postgres::Client, start: impl Future<Output = T>) -> T {
    let ticking = wait_for("the decoder to begin", async || {
        sql(writer, "SELECT pg_log_standby_snapshot()").await;
        sql(writer, "INSERT INTO ticks DEFAULT VALUES").await;
        None
    });
    tokio::select! {
        started = start => started,
        never = ticking => never,
    }
}

#[tokio::test]
async fn a_replica_starts_while_one_of_two_standbys_is_down() {
    let (primary, mut followed) = servers(&[]).await;
    let mut other = another(&mut followed, &primary).await;
    let writer = primary.connect().await;
    let mut trio = amid_ticks(&writer, follow(flags_for(&[&followed, &other], ON_A_STANDBY), primary)).await;
    other.stop().await;
    // No more WAL comes, and so no proof of how far the primary is.
    trio.postgres.stop().await;
    trio.replica.restart().await;
    assert_eq!(wait_for("an answer", async || count_under(&trio.replica, "").await).await, 1);
}

#[tokio::test]
async fn so_it_does_if_the_decoder_has_restarted_since_that_went_down() {
    let (primary, mut followed) = servers(&[]).await;
    let mut other = another(&mut followed, &primary).await;
    let writer = primary.connect().await;
    let mut trio = amid_ticks(&writer, follow(flags_for(&[&followed, &other], ON_A_STANDBY), primary)).await;
    other.stop().await;
    amid_ticks(&writer, trio.decoder.restart()).await;
    trio.postgres.stop().await;
    wait_for_row(&followed.connect().await, "SELECT WHERE NOT EXISTS (SELECT FROM pg_stat_wal_receiver)").await;
    trio.replica.terminate().await;
    trio.replica.start();
    assert_eq!(wait_for("an answer", async || count_under(&trio.replica, "").await).await, 1);
}

#[tokio::test]
async fn a_standby_that_is_always_a_second_behind_comes_to_be_awaited() {
    let (primary, mut standby) = servers(&[]).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let conninfo =
        format!("primary_conninfo=postgres://freshet@{}/postgres?sslmode=disable", listener.local_addr().unwrap());
    tokio::spawn(relay_a_second_late(listener, primary.address.clone()));
    standby.restart_with(&conninfo).await;
    let writer = primary.connect().await;
    let writing = async {
        loop {
            sql(&writer, "INSERT INTO ticks DEFAULT VALUES; SELECT pg_sleep(0.01)").await;
        }
    };
    let story = async {
        let trio = follow(flags_for(&[&primary, &standby], ""), primary).await;
        wait_for_log(&trio.decoder, "commits wait until").await;
        trio.decoder.wait_until("names it", |it| it.cause.iter().any(|cause| cause.contains(&standby.address))).await;
        trio
    };
    tokio::select! {
        _ = story => {}
        () = writing => {}
    }
}

async fn relay_a_second_late(listener: TcpListener, upstream: String) {
    while let Ok((near, _)) = listener.accept().await {
        let Ok(far) = TcpStream::connect(&upstream).await else { continue };
        let ((mut from_near, mut to_near), (mut from_far, mut to_far)) = (near.into_split(), far.into_split());
        let (hold, mut held) = tokio::sync::mpsc::unbounded_channel();
        tokio::spawn(async move { tokio::io::copy(&mut from_near, &mut to_far).await });
        tokio::spawn(async move {
            let mut bytes = vec![0; 1 << 16];
            while let Ok(length @ 1..) = from_far.read(&mut bytes).await {
                let _ = hold.send((Instant::now() + Duration::from_secs(1), bytes[..length].to_vec()));
            }
        });
        tokio::spawn(async move {
            while let Some((due, bytes)) = held.recv().await {
                sleep_until(due).await;
                let _ = to_near.write_all(&bytes).await;
            }
        });
    }
}

#[tokio::test]
async fn neither_a_wait_nor_a_bound_passes_behind_a_standby_whose_primary_was_restored() {
    let (mut primary, standby) = servers(&[]).await;
    let backup = primary.data.with_extension("backup");
    primary.stop().await;
    crate::harness::output_of(std::process::Command::new("cp").arg("-a").args([&primary.data, &backup]));
    primary.restart().await;
    let mut trio = follow(flags_for(&[&primary, &standby], ON_A_STANDBY), primary).await;
    trio.run("SELECT pg_switch_wal(); INSERT INTO orders VALUES (1)").await;
    let reader = trio.catch_up(&trio.replica).await;
    assert_eq!(sql(&reader, "WAIT FOR LSN '0/1'").await, ["success"]);

    super::super::lost_in_restores::put_back(&mut trio, &backup).await;
    let written = &trio.run("INSERT INTO orders VALUES (2); COMMIT; SELECT pg_current_wal_insert_lsn()").await[0];
    let wait = format!("WAIT FOR LSN '{written}' WITH (TIMEOUT '3s')");
    assert!(reader.simple_query(&wait).await.is_err(), "the replica lacks that write");
    assert_eq!(fresh_count(&trio.replica).await, None);
}
