//! With the physical WAL the decoder has a slot on each host. It leaves none that it no longer moves on.

use super::super::lost_in_restores::keep_writing;
use super::super::promises::wait_for_row;
use super::{ON_A_STANDBY, another, flags_for, follow, servers};
use crate::harness::link::{Link, State};
use crate::harness::{Postgres, Shows, assert_mentions, connect, error_of, expect_failure, freshet, sql, wait_for};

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

/// No URL says what kind of server its host is.
#[tokio::test]
async fn a_decoder_whose_only_host_is_changed_leaves_no_slot_on_the_last() {
    let (primary, mut first) = servers(&[]).await;
    let second = another(&mut first, &primary).await;
    // A copy of the primary's logical slot would be in the way of ours.
    first.restart_with("sync_replication_slots=off").await;
    let writer = primary.connect().await;
    let mut trio = follow(flags_for(&[&primary], ""), primary).await;
    let (mut last, hosts) = (&trio.postgres, [&first, &second, &trio.postgres]);
    for (id, host) in (1..).zip(hosts) {
        wait_for_slots(last, 1).await;
        trio.decoder.flags = flags_for(&[host], "");
        tokio::select! { () = trio.decoder.restart() => {}, () = keep_writing(&writer) => unreachable!() }
        wait_for_slots(last, 0).await;
        trio.run(&format!("INSERT INTO orders VALUES ({id})")).await;
        tokio::select! { () = trio.assert_returns("orders") => {}, () = keep_writing(&writer) => unreachable!() }
        last = host;
    }
}

#[tokio::test]
async fn a_standby_keeps_its_slot_if_it_is_only_given_another_address() {
    let (primary, standby) = servers(&[]).await;
    let (writer, link) = (primary.connect().await, Link::to(&standby.address).await);
    let story = async {
        let mut flags = flags_for(&[&standby], "");
        flags[1] = flags[1].replace(&standby.address, &link.address);
        let mut trio = follow(flags, primary).await;
        trio.run("INSERT INTO orders VALUES (1)").await;
        trio.assert_returns("orders").await;
        trio.decoder.flags = flags_for(&[&standby], "");
        trio.decoder.restart().await;
        trio.run("INSERT INTO orders VALUES (2)").await;
        trio.assert_returns("orders").await;
        assert_eq!(trio.copies().await, 0);
    };
    tokio::select! { () = story => {}, () = keep_writing(&writer) => unreachable!() }
}

#[tokio::test]
async fn a_standbys_slot_is_used_while_the_primary_is_idle_and_is_made_again_if_it_has_timed_out() {
    let mut primary = Postgres::start_at_least(18, &["wal_level=logical"]).await;
    sql(&primary.connect().await, super::ORDERS).await;
    let standby = primary.standby().await;
    let mut trio = follow(wal_flags(&[&primary, &standby], ""), primary).await;
    let (session, ours) = (standby.connect().await, "FROM pg_replication_slots WHERE slot_name LIKE 'freshet%'");
    wait_for_slots(&standby, 1).await;
    let mut last: Vec<String> = Vec::new();
    wait_for("a use that does not move it", async || {
        let use_of_it = format!("SELECT unnest(ARRAY[restart_lsn::text, inactive_since::text]) {ours} AND NOT active");
        let before = std::mem::replace(&mut last, sql(&session, &use_of_it).await);
        (before.len() == 2 && last.len() == 2 && before[0] == last[0] && before[1] != last[1]).then_some(())
    })
    .await;

    trio.decoder.kill();
    let set_timeout = async |timeout| {
        sql(&session, &format!("ALTER SYSTEM SET idle_replication_slot_timeout = '{timeout}'")).await;
        sql(&session, "SELECT pg_reload_conf()").await;
    };
    set_timeout("1s").await;
    wait_for("the slot to time out", async || {
        trio.run("CHECKPOINT").await;
        sql(&session, &format!("CHECKPOINT; SELECT {ours} AND invalidation_reason = 'idle_timeout'")).await.pop()
    })
    .await;
    set_timeout("1h").await;
    trio.decoder.start();
    wait_for_row(&session, &format!("SELECT {ours} AND invalidation_reason IS NULL")).await;
}

/// The prepared transaction keeps the slot before both.
#[tokio::test]
async fn two_failovers_within_one_file_of_archived_wal_cost_no_copy() {
    let (primary, mut first) =
        servers(&["archive_mode=on", "archive_command=true", "max_prepared_transactions=1"]).await;
    let mut second = another(&mut first, &primary).await;
    let mut trio = follow(wal_flags(&[&primary, &first, &second], ""), primary).await;
    trio.run("SELECT pg_switch_wal()").await;
    trio.run("BEGIN; INSERT INTO orders VALUES (1); PREPARE TRANSACTION 'order'").await;
    trio.run("INSERT INTO orders VALUES (2)").await;
    trio.assert_returns("orders").await;
    for standby in [&first, &second] {
        wait_for_slots(standby, 1).await;
        standby.wait_until_streamed_from(&trio.postgres).await;
    }
    trio.decoder.kill();
    second.stop().await;
    first.wait_until_streamed_from(&trio.postgres).await;
    trio.postgres.crash();
    trio.promote(&mut first).await;
    second.restart_with(&format!("primary_conninfo={}", trio.postgres.url())).await;
    second.wait_until_streamed_from(&trio.postgres).await;
    trio.postgres.crash();
    trio.promote(&mut second).await;
    trio.run("COMMIT PREPARED 'order'").await;
    trio.decoder.start();
    trio.assert_returns("orders").await;
    let is_kept = async { assert_eq!(trio.copies().await, 0, "copies of all tables") };
    expect_failure("two-failovers-with-archiving-cost-a-copy", Shows::Saying("copies of all tables"), is_kept).await;
}
