//! With the physical WAL the decoder has a slot on each host. It leaves none that it no longer moves on.

use super::{ON_A_STANDBY, another, flags_for, follow, servers};
use crate::harness::link::{Link, State};
use crate::harness::{Postgres, assert_mentions, connect, error_of, freshet, sql, wait_for};

fn wal_flags(hosts: &[&Postgres], parameters: &str) -> Vec<String> {
    [&flags_for(hosts, parameters)[..2], &["--read".into(), "wal".into()]].concat()
}

async fn wait_for_slots(server: &Postgres, count: usize) {
    let (session, ours) = (server.connect().await, "SELECT FROM pg_replication_slots WHERE slot_name LIKE 'freshet%'");
    wait_for(&format!("{count} slots of ours"), async || (sql(&session, ours).await.len() == count).then_some(()))
        .await;
}

#[tokio::test]
async fn a_decoder_that_moves_to_a_standby_drops_its_slot_on_the_primary() {
    let (primary, standby) = servers(&[]).await;
    let mut trio = follow(wal_flags(&[&primary, &standby], ""), primary).await;
    wait_for_slots(&standby, 1).await;
    trio.decoder.flags = wal_flags(&[&trio.postgres, &standby], ON_A_STANDBY);
    trio.decoder.restart().await;
    wait_for_slots(&trio.postgres, 0).await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn a_standby_that_is_taken_out_of_the_url_loses_our_slot() {
    let (primary, standby) = servers(&[]).await;
    let mut trio = follow(wal_flags(&[&primary, &standby], ""), primary).await;
    wait_for_slots(&standby, 1).await;
    trio.decoder.flags = wal_flags(&[&trio.postgres], "");
    trio.decoder.restart().await;
    wait_for_slots(&standby, 0).await;
}

#[tokio::test]
async fn source_remove_names_a_host_that_it_cannot_reach() {
    let (primary, mut standby) = servers(&[]).await;
    let mut trio = follow(wal_flags(&[&primary, &standby], ""), primary).await;
    trio.decoder.kill();
    standby.crash();
    trio.wait_on_source("count(*) = 0 FROM pg_stat_replication").await;
    let complaint = error_of(freshet().args(["source", "remove"]).args(&trio.decoder.flags));
    wait_for_slots(&trio.postgres, 1).await;
    assert_mentions(&complaint, &[&standby.address, "may still have a slot"]);
}

#[tokio::test]
async fn a_standby_of_another_cluster_gets_no_slot() {
    let ((primary, standby), (_stranger, theirs)) = (servers(&[]).await, servers(&["log_statement=all"]).await);
    let _trio = follow(wal_flags(&[&primary, &standby, &theirs], ""), primary).await;
    wait_for_slots(&standby, 1).await;
    wait_for("two visits", async || theirs.log().matches("pg_replication_slot_advance").nth(1).map(drop)).await;
    let ours = "SELECT count(*) FROM pg_replication_slots WHERE slot_name LIKE 'freshet%'";
    assert_eq!(sql(&theirs.connect().await, ours).await, ["0"]);
}

#[tokio::test]
async fn a_standby_that_lacks_commits_is_not_copied_while_the_followed_one_is_down() {
    let (primary, mut first) = servers(&[]).await;
    let mut second = another(&mut first, &primary).await;
    let flags = |hosts: &[&Postgres]| wal_flags(hosts, ON_A_STANDBY);
    let mut trio = follow(flags(&[&primary, &first]), primary).await;
    let link = Link::to(&trio.postgres.address).await;
    second.restart_with(&format!("primary_conninfo=postgres://freshet@{}/postgres", link.address)).await;
    trio.run("INSERT INTO ticks DEFAULT VALUES").await;
    second.wait_until_streamed_from(&trio.postgres).await;
    link.set(State::Reset);
    trio.run("INSERT INTO orders VALUES (1)").await;
    trio.assert_returns("orders").await;
    trio.decoder.kill();
    trio.decoder.flags = flags(&[&first, &second]);
    trio.decoder.start();
    let on_first = first.connect().await;
    trio.run("INSERT INTO orders VALUES (2)").await;
    wait_for("the second order", async || {
        trio.run("INSERT INTO ticks DEFAULT VALUES").await;
        let replica = connect(&trio.replica.url()).await.ok()?;
        replica.query_opt("SELECT id FROM orders WHERE id = 2", &[]).await.ok()?
    })
    .await;
    let slot = sql(&on_first, "SELECT slot_name FROM pg_replication_slots WHERE slot_name LIKE 'freshet_wal%'").await;
    sql(&second.connect().await, &format!("SELECT pg_create_physical_replication_slot('{}', true)", slot[0])).await;
    first.crash();
    let has_decided = |log: &String| log.contains("has yet to replay") || log.contains("afresh");
    let log = wait_for("the decoder to decide", async || Some(trio.decoder.log()).filter(has_decided)).await;
    assert!(!log.contains("copying the source afresh"), "it copies a server that lacks commits");
}
